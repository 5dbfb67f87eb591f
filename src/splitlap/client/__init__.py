"""One office: its records, its snapshot and its training loop."""
