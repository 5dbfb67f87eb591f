"""One job in both modes, and the report of the difference."""
