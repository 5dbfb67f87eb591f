"""A scenario on separate machines. `python -m benchmarks.apart --help` has the steps."""
