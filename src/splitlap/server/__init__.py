"""One server: its loop, the collective and leadership."""
