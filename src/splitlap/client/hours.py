"""The hours of the week in which an office takes part."""

import re
import time
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from itertools import count

from splitlap.errors import UserError
from splitlap.protocol.ranges import Ranges

DAYS = ("mon", "tue", "wed", "thu", "fri", "sat", "sun")
DAY, WEEK = 24 * 60, 7 * 24 * 60  # minutes
_FIRST_MONDAY = 4 * DAY  # of Unix time
_DAY = "(?:{})".format("|".join(DAYS))
_PART = re.compile(rf"((?:{_DAY}(?:-{_DAY})?,?)*)(?:([\d:]+)-([\d:]+))?")


@dataclass(frozen=True)
class Hours:
    minutes: Ranges = Ranges.below(WEEK)  # noqa: RUF009 (immutable); from Monday 00:00
    utc_offset: int | None = None  # seconds; None: this machine's

    @classmethod
    def parse(cls, text: str) -> "Hours":
        """A night belongs to the day on which it begins, and equal times mean 24 hours."""
        try:
            parts = "".join(text.lower().split()).split(";")
            return cls(Ranges.of({minute % WEEK for part in parts for minute in _minutes(part)}))
        except ValueError:
            raise UserError(
                f"--hours {text!r}: write two times, such as 19:00-07:00, with or without days, "
                "such as 'Mon-Fri 19:00-07:00; Sat,Sun'."
            ) from None

    def are_now(self) -> bool:
        return self.next_start(now := time.time()) == now

    def next_start(self, now: float) -> float:
        """In Unix time. `now` itself, if that is within them."""
        return next(self._spans_from(now))[0]

    def seconds_left(self, now: float) -> int | None:
        """Returns the time until they next end, or None if they never do."""
        if len(self.minutes) == WEEK:
            return None
        until = now
        for start, end in self._spans_from(now):
            if start > until:
                break
            until = end
        return int(until - now)

    def end_of(self, seconds: float, now: float) -> float:
        """When work of that length, begun `now`, is done."""
        weeks = max(0, seconds // (a_week := 60 * len(self.minutes)) - 1)
        seconds -= weeks * a_week
        for start, end in self._spans_from(now):
            if seconds <= end - start:
                break
            seconds -= end - start
        return start + seconds + weeks * 60 * WEEK

    def _spans_from(self, now: float) -> Iterator[tuple[float, float]]:
        offset = time.localtime(now).tm_gmtoff if self.utc_offset is None else self.utc_offset
        monday = int(now) - (int(now) + offset - 60 * _FIRST_MONDAY) % (60 * WEEK)
        for week in count(monday, 60 * WEEK):
            for start, end in zip(self.minutes.edges[::2], self.minutes.edges[1::2], strict=True):
                if now < week + 60 * end:
                    yield max(now, week + 60 * start), week + 60 * end


def _minutes(part: str) -> Iterator[int]:
    if not (part and (found := _PART.fullmatch(part))):
        raise ValueError(part)
    times = (datetime.strptime(each or "00:00", "%H:%M") for each in found.groups()[1:])
    start, end = (60 * each.hour + each.minute for each in times)
    for days in found[1].rstrip(",").split(",") if found[1] else ["mon-sun"]:
        first, last = (DAYS.index(day) for day in (days.partition("-")[0], days.split("-")[-1]))
        for day in range(first, first + (last - first) % 7 + 1):
            yield from range(day * DAY + start, day * DAY + start + ((end - start) % DAY or DAY))
