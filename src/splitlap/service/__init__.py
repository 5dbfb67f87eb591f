"""A node as a service of systemd: its units, their installer, and an office's upgrades."""
