"""Measures what pseudonyms hide and what they cost. docs/privacy.md has the results."""
