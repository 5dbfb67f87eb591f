"""Shaped links for a cluster on one machine: rate, delay, loss and cuts."""

from splitlap.lab.network.base import Direction, Network
from splitlap.lab.network.links import LinkSettings, draw_links
from splitlap.lab.network.namespaces import enter, inside
from splitlap.lab.network.opening import open_network

__all__ = ["Direction", "LinkSettings", "Network", "draw_links", "enter", "inside", "open_network"]
