"""Tracks what this process is doing to get ready to train, and how far it has got, for `status`."""

from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from time import monotonic

from splitlap.protocol.status import Activity, Step

PACE_SAMPLES, SAMPLE_SECONDS = 120, 1.0  # the recent pace, since work that was cached goes quickly


_Samples = deque[tuple[float, float]]  # times, and the share done by each
_under_way: dict[object, tuple[Step, _Samples]] = {}


@contextmanager
def doing(step: Step) -> Iterator[None]:
    _under_way[key := object()] = step, deque(maxlen=PACE_SAMPLES)
    try:
        yield
    finally:
        del _under_way[key]


def advance(step: Step, done: float, total: float) -> None:
    """Notes how much of that step is done, if it is under way. Any thread may call it."""
    now = monotonic()
    for each, samples in list(_under_way.values()):
        if each == step and total and not (samples and now < samples[-1][0] + SAMPLE_SECONDS):
            samples.append((now, min(1, done / total)))


def current() -> Activity | None:
    """Returns the step that began last, of those under way."""
    for step, kept in list(_under_way.values())[-1:]:
        if not (samples := kept.copy()):
            return Activity(step)
        (since, first), (_, last) = samples[0], samples[-1]
        # Up to now, so that the estimate grows while the work is stuck.
        left = (1 - last) * (monotonic() - since) / (last - first) if last > first else None
        return Activity(step, int(100 * last), min(round(left), 2**40) if left else None)
    return None
