"""Records a real cluster under faults, and checks the record against docs/promises.md.

Run `python -m benchmarks.record SEED FEATURE...`. See journal/records-under-faults.md.
"""
