"""Drives the real protocol cores through seeded faults in virtual time, with symbolic weights."""
