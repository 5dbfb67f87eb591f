"""What a run asks of its network, and the network that shapes nothing."""

import errno
import random
import socket
from collections.abc import Sequence
from typing import Literal

from splitlap.errors import UserError

Direction = Literal["both", "in", "out"]
"""As the node that is cut off sees it."""

MOST_CLAIMS = 64  # of address blocks; a process's older runs have ended
_claims: list[socket.socket] = []


class Network:
    """Plain loopback. The two shapers override what they can do better."""

    def __init__(self, hosts: dict[str, str]) -> None:
        self._hosts = hosts

    def host(self, name: str) -> str:
        """The address that a server or an extra host binds, and is reached at."""
        return self._hosts[name]

    def proxy(self, client: str) -> str | None:
        """The URL of the proxy that this client must connect through."""
        return None

    def namespace(self, name: str) -> str | None:
        """What this node's process passes to `enter` before it opens a socket."""
        return None

    def can_save(self, name: str) -> bool:
        return False

    def cut(self, name: str, direction: Direction = "both") -> None:
        """Silently swallows a node's traffic until `heal`. Cuts add up."""
        self._fault(name, f"cut-{direction}")

    def heal(self, name: str) -> None:
        self._fault(name, "heal")

    def forget_connections(self, client: str) -> None:
        """Acts as a firewall that lost its table: old connections go silent, new ones work."""
        self._fault(client, "forget")

    def _fault(self, name: str, action: str) -> None:
        raise UserError(
            f'this network cannot cut {name} off. local.shaper = "stream" can cut clients off, '
            'and local.shaper = "packet" any node.'
        )


def loopback_hosts(names: Sequence[str]) -> dict[str, str]:
    """An address for each name, in a block of this run's own so that runs share no port."""
    claim = socket.socket(socket.AF_UNIX)
    while True:
        block = "127.{}.{}".format(*(random.SystemRandom().randrange(1, 255) for _ in range(2)))
        try:
            claim.bind(f"\0splitlap-{block}")  # a name that ends with this process
            break
        except OSError as error:
            if error.errno != errno.EADDRINUSE:
                raise
    _claims.append(claim)
    if len(_claims) > MOST_CLAIMS:
        _claims.pop(0).close()
    return {name: f"{block}.{index}" for index, name in enumerate(names, 1)}
