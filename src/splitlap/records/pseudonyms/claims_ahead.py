"""Lays the patterns over the next documents in another process.

They are most of the Python that replacing takes, and one interpreter would hold up the detector's
threads. See journal/sieve.md.
"""

from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import BrokenExecutor, Future

from splitlap.records.processes import Pool
from splitlap.records.pseudonyms.cells import Layout
from splitlap.records.pseudonyms.shapes import Claims, claims_in

AHEAD = 16  # documents


class ClaimsAhead:
    """The process starts when it is first needed."""

    def __init__(self) -> None:
        self._pool = Pool(1, prepare=lambda: None)

    def close(self) -> None:
        self._pool.close()

    def of(self, documents: Iterable[list[Layout]]) -> Iterator[list[Claims] | None]:
        """Yields each one's, or None if the process died on it."""
        running = deque[Future[list[Claims]]]()
        for layouts in documents:
            running.append(self._pool.submit(claims_in, layouts))
            if len(running) > AHEAD:
                yield _result(running.popleft())
        yield from map(_result, running)


def _result(claims: Future[list[Claims]]) -> list[Claims] | None:
    try:
        return claims.result()
    except BrokenExecutor:
        return None
