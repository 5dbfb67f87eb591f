"""Replaces the names and numbers in an office's text before any of it is tokenised."""
