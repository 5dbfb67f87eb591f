"""Seeded faults for a job on one machine."""
