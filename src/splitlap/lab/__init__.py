"""A whole cluster on one machine: shaped links, faults, comparisons and forecasts."""
