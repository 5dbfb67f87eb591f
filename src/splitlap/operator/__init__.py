"""The operator's side: a cluster's folder, control, monitoring, audit and plan."""
