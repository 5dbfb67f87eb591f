"""What outlives a process: checkpoints, the registry and event logs."""
