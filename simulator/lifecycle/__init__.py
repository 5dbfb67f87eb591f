"""Runs the real life cycle through seeded commands, restores, lost disks and rising scores."""
