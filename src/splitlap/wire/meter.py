"""What the two ends of a channel tell each other about the link, and what follows from it."""

import math
import struct
from collections import deque

# Message bytes received, the reporter's clock, the other end's clock as last heard plus the time
# since, and the rate at which bytes arrive.
_REPORT = struct.Struct("!Qddd")
_RATE_MEMORY_SECONDS = 5.0
_RATE_EVIDENCE_BYTES = 16 * 1024


class LinkMeter:
    """It is measured end to end, because TCP's own figures stop at the first proxy."""

    def __init__(self, rtt: float) -> None:
        self.sent = 0  # these three count the bytes of messages only
        self.received = 0
        self.acknowledged = 0
        self.upload_rate = 0.0
        self._reported = 0
        self._round_trips = deque([rtt], maxlen=32)
        self._clock_offset = math.nan
        self._busy_since: float | None = None
        self._busy_bytes = 0.0
        self._busy_seconds = 0.0

    @property
    def rtt(self) -> float:
        """The least of the recent round trips: the others also waited in a queue."""
        return min(self._round_trips)

    @property
    def one_way_delay(self) -> float:
        """That of the last report, plus the clocks' difference, so only its changes count."""
        return -self._clock_offset

    @property
    def download_rate(self) -> float:
        known = self._busy_bytes >= _RATE_EVIDENCE_BYTES and self._busy_seconds > 0
        return self._busy_bytes / self._busy_seconds if known else 0.0

    @property
    def has_news(self) -> bool:
        return self.received > self._reported

    def arrived(self, size: int, now: float, *, more_coming: bool) -> None:
        """Only the time spent inside a message says how fast the link is."""
        if self._busy_since is not None:
            seconds = now - self._busy_since
            kept = math.exp(-seconds / _RATE_MEMORY_SECONDS)
            self._busy_bytes = self._busy_bytes * kept + size
            self._busy_seconds = self._busy_seconds * kept + seconds
        self._busy_since = now if more_coming else None

    def report(self, now: float) -> bytes:
        self._reported = self.received
        return _REPORT.pack(self.received, now, now + self._clock_offset, self.download_rate)

    def hear(self, report: bytes, now: float) -> bool:
        """Returns whether more of our data has arrived. ValueError if it cannot be true."""
        if len(report) != _REPORT.size:
            raise ValueError("a heartbeat of the wrong size")
        received, clock, echo, rate = _REPORT.unpack(report)
        if not (self.acknowledged <= received <= self.sent and 0 <= rate < math.inf):
            raise ValueError("an impossible heartbeat")
        self._clock_offset = clock - now
        if 0 < echo <= now:
            self._round_trips.append(now - echo)
        self.upload_rate = rate
        advanced: bool = received > self.acknowledged
        self.acknowledged = received
        return advanced
