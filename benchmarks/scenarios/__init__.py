"""One module for each scenario. Its `measure` runs the arms and judges their figures."""
