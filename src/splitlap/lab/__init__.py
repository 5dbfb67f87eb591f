"""A whole cluster on one machine: shaped links, faults, the simulator and the audit."""
