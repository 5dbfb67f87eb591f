"""Shows that a refactor has changed no result."""
