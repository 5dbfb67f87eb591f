"""A run's progress: a bar on a terminal, and a plain line now and then anywhere else."""

import time
from contextlib import suppress
from typing import Self, TextIO

from tqdm import tqdm

from splitlap.operator.monitoring.words import settings
from splitlap.protocol.status import Status
from splitlap.text import printable

LINE_SECONDS = 10
START_SECONDS = 20  # that nodes are still absent is no news before this


class Progress:
    """Shows nothing if `stream` is None. A stream that fails never ends the run."""

    def __init__(self, stream: TextIO | None) -> None:
        self._stream = stream
        self.reader_left = False  # it was a pipe, as under `| head`
        self._line_due = 0.0
        self._notice = self._settings = ""
        self._settled_at = time.monotonic() + START_SECONDS
        self._bar = None
        if stream and stream.isatty():
            layout = "{percentage:3.0f}% |{bar:20}| {desc}"
            self._bar = tqdm(total=1, file=stream, bar_format=layout, dynamic_ncols=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self._bar is not None:
            with suppress(OSError):
                self._bar.close()

    def say(self, message: str) -> None:
        try:
            if self._stream:
                tqdm.write(printable(message), file=self._stream)
                self._stream.flush()
        except OSError as error:
            self.reader_left |= isinstance(error, BrokenPipeError)

    def show(self, status: Status) -> None:
        if status.chosen and self._settings != settings(status):
            self._settings = settings(status)
            self.say(self._settings)
        if self._bar is not None:
            self._bar.n = min(1.0, status.progress)
            self._bar.set_description_str(describe(status))
        elif status.ending or time.monotonic() >= self._line_due:
            self._line_due = time.monotonic() + LINE_SECONDS
            self.say(f"{status.progress:4.0%} {describe(status)}")
        else:
            return  # a notice that changes every second must not flood a log
        if status.ending or time.monotonic() < self._settled_at:
            return
        if status.notice and status.notice != self._notice:
            self.say(status.notice)
        self._notice = status.notice


def describe(status: Status) -> str:
    parts = []
    if status.seconds_left is not None and not status.ending:
        parts.append(f"{tqdm.format_interval(status.seconds_left)} left")
    parts.append(f"{status.tokens_saved:,} tokens saved")
    if status.tokens_per_second:
        parts.append(f"{status.tokens_per_second:,.0f}/s")
    if status.losses:
        parts.append(f"loss {status.losses[-1].loss:.3f}")
    parts.append(f"version {status.version}")
    return ", ".join(parts)
