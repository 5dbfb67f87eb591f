"""A registry and folders in memory. Each also notes which commands it has had a copy of."""

import itertools
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace

from splitlap.protocol.evaluation import History
from splitlap.protocol.lifecycle.sources import Source, Sources
from splitlap.protocol.lifecycle.state import KeptJob, Reference, copy_name
from splitlap.storage.registry import Entry, RegistryUnavailable


class MemoryRegistry:
    def __init__(self) -> None:
        self.entries: dict[str, Entry] = {}
        self.leases: dict[str, str] = {}
        self.clock: Callable[[], float] = float
        self.knows: frozenset[int] = frozenset()
        self.writes_left = -1  # the answer to the last one is lost
        self.before_swap: list[Callable[[], None]] = []  # each runs once, as a rival writer
        self._revisions = itertools.count(1)

    def get(self, key: str) -> Entry | None:
        return self.entries.get(key)

    def scan(self, prefix: str, since: int = 0) -> dict[str, Entry]:
        entries = self.entries.items()
        return {key: x for key, x in entries if key.startswith(prefix) and x.revision >= since}

    def put(self, key: str, value: bytes) -> None:
        self.entries[key] = Entry(value, next(self._revisions))
        self._answer()

    def delete(self, key: str) -> None:
        self.entries.pop(key, None)
        self._answer()

    def swap(self, key: str, revision: int, value: bytes) -> int | None:
        while self.before_swap:
            self.before_swap.pop()()
        if self.entries.get(key, Entry(b"", 0)).revision != revision:
            return None
        self.put(key, value)
        return self.entries[key].revision

    def hold(self, key: str, holder: str, ttl: float) -> str:
        return self.leases.setdefault(key, holder)

    def holders(self, prefix: str) -> dict[str, str]:
        return {key: holder for key, holder in self.leases.items() if key.startswith(prefix)}

    def release(self, key: str, holder: str) -> None:
        if self.leases.get(key) == holder:
            del self.leases[key]

    def try_write(self) -> None:
        """It always takes them."""

    def now(self) -> float:
        return self.clock()

    def barred(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        return ()

    def learn_endpoints(self, known: Sequence[str] = ()) -> tuple[str, ...]:
        return ()

    def _answer(self) -> None:
        self.writes_left -= 1
        if self.writes_left == 0:
            raise RegistryUnavailable("the answer was lost")


@dataclass(frozen=True)
class Checkpoint:
    parent: Reference | None
    files: Mapping[str, bytes]
    history: History
    loss: float
    steps: dict[str, int]  # by office


@dataclass(frozen=True)
class Folder:
    copies: Mapping[str, frozenset[Reference]] = field(default_factory=dict)  # by job
    jobs: tuple[KeptJob, ...] = ()
    strays: tuple[Reference, ...] = ()
    all_kept: dict[str, tuple[int, ...]] = field(default_factory=dict)  # only in a backup
    knows: frozenset[int] = frozenset()

    @property
    def names(self) -> frozenset[str]:
        return frozenset(copy_name(each) for copies in self.copies.values() for each in copies)

    def has(self, reference: Reference) -> bool:
        return any(reference in copies for copies in self.copies.values())

    def with_copy(self, job: str, reference: Reference) -> "Folder":
        more = frozenset({*self.copies.get(job, ()), reference})
        return replace(self, copies={**self.copies, job: more})

    def without(self, reference: Reference) -> "Folder":
        return replace(self, copies={job: x - {reference} for job, x in self.copies.items()})


class MemorySources(Sources):
    def __init__(self, folders: Sequence[Folder], written: Mapping[Reference, Checkpoint]) -> None:
        super().__init__(
            [Source(x.copies, x.jobs, (), x.strays, x.all_kept, bool(x.all_kept)) for x in folders]
        )
        self._folders, self._written = folders, written

    def files(self, reference: Reference) -> Mapping[str, bytes] | None:
        is_here = any(folder.has(reference) for folder in self._folders)
        return self._written[reference].files if is_here else None
