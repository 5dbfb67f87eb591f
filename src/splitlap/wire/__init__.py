"""Codec, credentials and connections."""
