"""Derives the keys that a job leaves unset, from what is measured of its text and machines."""
