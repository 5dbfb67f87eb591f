"""What a server tells the operator: the status while it leads, and a line when that has news."""

import logging
import time

from splitlap.protocol.status import Status
from splitlap.server.watch import Watch
from splitlap.storage.head import STATUS_FILE
from splitlap.text import printable

NOTICE_GAP_SECONDS = 15.0

_log = logging.getLogger(__name__)


class Notices:
    def __init__(self, watch: Watch) -> None:
        self.watch = watch
        self.status: Status | None = None  # only while leading
        self._notice, self._said_at = "", float("-inf")

    def publish(self, status: Status) -> None:
        status.time = time.time()
        self.say(status.notice)
        self.status = status
        self.watch.publish(STATUS_FILE, status)

    def say(self, notice: str) -> None:
        if notice != self._notice and time.monotonic() > self._said_at + NOTICE_GAP_SECONDS:
            self._notice, self._said_at = notice, time.monotonic()
            _log.info("%s", printable(notice) or "All is well.")
