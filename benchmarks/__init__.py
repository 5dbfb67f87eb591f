"""The benchmark scenarios and their baselines: `python -m benchmarks --help`."""
