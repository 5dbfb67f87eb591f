"""Corrects BBR where it misjudges a light flow on a far link.

An office sends a few tensors and waits for the answers, so every pause lengthens a trip. BBR
expects a sender that always has more. A flow that is heavy enough to be one is left to it.
"""

import contextlib
import math
import socket
import struct
from typing import NamedTuple

SO_MAX_PACING_RATE = 47  # Linux's. Python lacks the name
NO_LIMIT = 2**32 - 1
FAR_SECONDS = 0.01  # on a shorter round trip, pacing delays nothing that matters
LIGHT_WINDOW_BYTES = 256 * 1024
HEAVY_SECONDS = 30.0  # after the socket was last full: large tensors come with gaps
RESTART_SECONDS = 5.0  # after 10 s, BBR would stop for a round trip and 200 ms to time the link
_PROBING_WINDOW = 4  # packets, during that stop

# While a queue stands on the link:
HARMLESS_QUEUE_PACKETS = 3  # sending and delayed acknowledgements take nearly as long
DRAIN_SECONDS = 2.0
LEAST_SHARE = 0.9  # of the best rate that the link has shown
PATIENCE_SECONDS, RETRY_SECONDS = 5.0, 30.0
# And once it has gone:
FIRST_RAISE, DOUBLING_SECONDS, FREE_SECONDS = 0.01, 0.5, 4.0

_TCP_INFO = struct.Struct("xB14xI48xI8xI20xQ36xI")


class TcpState(NamedTuple):
    """The fields of Linux's tcp_info that `_TCP_INFO` picks."""

    recovering: int  # ca_state
    packet_bytes: int  # snd_mss
    rtt_microseconds: int
    window_packets: int  # snd_cwnd
    pace: int
    least_rtt_microseconds: int

    @classmethod
    def of(cls, sock: socket.socket) -> "TcpState":
        info = sock.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return cls._make(_TCP_INFO.unpack(info))


class Pacer:
    def __init__(self, sock: socket.socket, now: float) -> None:
        self._sock = sock
        self._sent = 0
        self._adjusted_at = self._restarted_at = now
        self._full_at = -math.inf
        self._crowded = False
        self._changed_at = -math.inf  # when `_crowded` last did
        self._limit = NO_LIMIT

    def socket_full(self, now: float) -> None:
        self._full_at = now

    def adjust(self, now: float, sent: int, proven_rate: float) -> None:
        """Call about twice a second, with all bytes sent and the best rate at which any arrived."""
        news, seconds = sent - self._sent, now - self._adjusted_at
        self._sent, self._adjusted_at = sent, now
        if not news:
            return
        tcp = TcpState.of(self._sock)
        far = tcp.least_rtt_microseconds > FAR_SECONDS * 1e6
        wide = tcp.window_packets * tcp.packet_bytes > LIGHT_WINDOW_BYTES
        if not far or wide or now - self._full_at < HEAVY_SECONDS:
            self._set_limit(math.inf)
            return
        queue = _excess_queue(tcp, proven_rate or math.inf)
        if proven_rate:
            filling = news > seconds * proven_rate / 2
            self._set_limit(proven_rate * self._share(now, queue if filling else 0))
        # BBR comes to take the flow's own average for the link's rate.
        sunk = tcp.pace < proven_rate / 2
        # A restart forgets the window that a recovery or a probe would have returned to.
        whole = not tcp.recovering and tcp.window_packets > _PROBING_WINDOW
        # It also sizes the window for an empty link, which would starve behind a long queue.
        clear = queue < tcp.least_rtt_microseconds / 1e6
        if whole and clear and (sunk or now - self._restarted_at > RESTART_SECONDS):
            self._restart(now)

    def _share(self, now: float, queue: float) -> float:
        """How much of the proven rate to send at, so that bytes wait here and not on the link.

        A packet that is sent again passes those that wait here, and so do our acknowledgements.
        """
        if self._crowded != (queue > 0):
            self._crowded, self._changed_at = queue > 0, now
        lasted = now - self._changed_at
        if not self._crowded:  # the link may have more to give
            if lasted >= FREE_SECONDS:
                return math.inf
            return 1 + FIRST_RAISE * 2 ** (lasted / DOUBLING_SECONDS)
        if lasted % RETRY_SECONDS > PATIENCE_SECONDS:  # the queue is of other traffic
            return math.inf
        return max(LEAST_SHARE, 1 - queue / DRAIN_SECONDS)

    def _set_limit(self, bytes_per_second: float) -> None:
        limit = int(min(bytes_per_second, NO_LIMIT))
        if limit != self._limit:
            self._limit = limit
            self._sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, struct.pack("I", limit))

    def _restart(self, now: float) -> None:
        self._restarted_at = now
        with contextlib.suppress(PermissionError):  # the sysctl may allow BBR alone
            for name in b"reno", b"bbr":  # only a change starts it afresh
                self._sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, name)


def _excess_queue(tcp: TcpState, rate: float) -> float:
    """Seconds that a round trip spends waiting, beyond what keeps the link busy."""
    waiting = (tcp.rtt_microseconds - tcp.least_rtt_microseconds) / 1e6
    return waiting - max(FAR_SECONDS, HARMLESS_QUEUE_PACKETS * tcp.packet_bytes / rate)
