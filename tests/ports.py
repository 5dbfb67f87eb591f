"""Loopback addresses that no other test can be given."""

import socket

_reserved = []


def reserved_address():
    """Bound and not listening: the port stays ours, and a server can still take it."""
    _reserved.append(door := socket.socket())
    door.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    door.bind(("127.0.0.1", 0))
    return "{}:{}".format(*door.getsockname())
