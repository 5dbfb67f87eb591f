"""Servers as quick as a GPU's, with real TLS and protocol. `__main__.py` has the commands."""
