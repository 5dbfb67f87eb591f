"""Bounds the connections that offices hold open, so that a server always has files for itself."""

from splitlap.host import allow_most_open_files
from splitlap.wire.channel import Channel, ChannelClosed
from splitlap.wire.credentials import Identity
from splitlap.wire.revocation import SERVERS_PATH

MOST_CONNECTIONS_A_GUEST = 4


def is_guest(peer: Identity, path: str) -> bool:
    """Tells an office, or a caller who may have been revoked, from the tier and its operator."""
    return peer.role in ("client", "invite") or path == SERVERS_PATH


class Guests:
    def __init__(self) -> None:
        # Handshakes may take a quarter. The last is for other servers, the disk and the registry.
        self._room = allow_most_open_files() // 2
        self._open: dict[Identity, list[Channel]] = {}  # oldest first

    def require_room(self) -> None:
        if self._room <= 0:
            raise ChannelClosed("the server has as many offices as its limit of open files allows")

    def add(self, channel: Channel) -> None:
        """Counts a connection until it closes. A guest that has too many loses its oldest."""
        theirs = self._open.setdefault(channel.peer, [])
        theirs.append(channel)
        self._room -= 1
        channel.ended.add_done_callback(lambda _: self._remove(channel))
        for oldest in theirs[:-MOST_CONNECTIONS_A_GUEST]:
            oldest.close("too many connections")

    def _remove(self, channel: Channel) -> None:
        self._room += 1
        self._open[channel.peer].remove(channel)
        if not self._open[channel.peer]:
            del self._open[channel.peer]
