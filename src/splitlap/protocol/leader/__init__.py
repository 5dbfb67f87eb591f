"""The leader's rules: versions, checkpoints, placement and the directory of clients."""
