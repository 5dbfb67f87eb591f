"""The rules of a rolling upgrade: which offices are told of a release, and when it may finish.

The operator upgrades the servers. Then they name the release to the offices in waves, each as large
as three times the offices that have kept it. A release that fails at many offices goes no further.
"""

import hashlib
from collections.abc import Mapping
from typing import Self

from msgspec import Struct
from packaging.version import InvalidVersion, Version

from splitlap.protocol.status import Sighting
from splitlap.text import counted, first_few

GROWTH = 3
LARGEST_WAVE = 1 / 4  # of the offices
PRESENT_SECONDS = 300  # an office that was seen within this time can take a place in a wave
NEWEST_FORMATS = "0.6.0"  # the last release that added a message, a job key or a stored format
FORMATS_BEFORE = "0.5.0"
OLDEST_SERVER = "0.4.0"
FIRST_TO_FILL_SUMS = "0.6.0"


class Rollout(Struct, frozen=True):
    to: str = ""
    level: str = ""  # the newest release whose formats the cluster may use
    serial: int = 0  # of the command that set them

    @property
    def is_open(self) -> bool:
        return self.to != self.level

    @property
    def is_upgraded(self) -> bool:
        """Whether the formats of `FORMATS_BEFORE` may be used. Older nodes are then turned away."""
        return has_formats(self.level, FORMATS_BEFORE)

    @property
    def is_current(self) -> bool:
        """Likewise for `NEWEST_FORMATS`."""
        return has_formats(self.level, NEWEST_FORMATS)

    @property
    def recency(self) -> tuple[Version, int, bool]:
        """The key by which a recovery orders copies. The level never goes down."""
        return Version(self.level or "0"), self.serial, bool(self.to)


class Progress(Struct, frozen=True):
    to: str
    old_servers: list[str]
    kept: list[str]  # the rest are offices
    on_trial: list[str]
    untried: list[str]  # it has had no work there, which shows nothing and holds nobody up
    failed: list[str]
    ready: list[str]  # present and with a timer, in the order of their turns
    others: list[str]
    silent: list[str]  # since its trial began: it frees its place, but the release may be the cause

    @classmethod
    def of(
        cls, to: str, servers: Mapping[str, Sighting], offices: Mapping[str, Sighting], now: float
    ) -> Self:
        to = next((x.release for x in servers.values() if _is_same(x.release, to)), to)
        old_servers = sorted(name for name, seen in servers.items() if seen.release != to)
        progress = cls(to, old_servers, [], [], [], [], [], [], [])
        # Another office goes first in each upgrade.
        for name in sorted(offices, key=lambda x: hashlib.sha256(f"{to} {x}".encode()).digest()):
            seen = offices[name]
            is_present = now < seen.at + PRESENT_SECONDS
            if seen.release == to:
                trial = progress.on_trial if is_present else progress.silent
                groups = {"trial": trial, "untried": progress.untried}
                groups.get(seen.timer, progress.kept).append(name)
            elif seen.timer in (f"rejected {to}", f"missing {to}"):
                progress.failed.append(name)
            elif seen.timer and is_present and _precedes(seen.release, to):
                progress.ready.append(name)
            else:
                progress.others.append(name)
        return progress

    @property
    def is_halted(self) -> bool:
        return len(self.failed + self.silent) > max(1, len(self.kept) // 4)

    @property
    def wave(self) -> list[str]:
        """Lists the offices that are to upgrade now."""
        if self.old_servers or self.is_halted:
            return []
        size = max(1, min(GROWTH * len(self.kept), int(LARGEST_WAVE * self._offices)))
        return self.ready[: max(0, size - len(self.on_trial))]

    @property
    def lacking(self) -> int:
        return len(self.failed + self.ready + self.others)

    @property
    def _offices(self) -> int:
        return len(self.kept + self.on_trial + self.untried + self.silent) + self.lacking

    def __str__(self) -> str:
        done = self._offices - self.lacking
        said = [f"Upgrading to {self.to}: it runs at {done} of {counted(self._offices, 'office')}."]
        if self.old_servers:
            said.append(f"First upgrade these servers, one at a time: {_listed(self.old_servers)}.")
        if self.failed:
            said.append(f"It could not be installed, or did not train, at {_listed(self.failed)}.")
        if self.silent:
            said.append(f"These went silent while they tried it: {_listed(self.silent)}.")
        if self.is_halted:
            said.append("So no more offices are told of it.")
        elif not (self.old_servers or self.ready or self.on_trial):
            if self.others:
                said.append(f"These are away, newer, or have no timer: {_listed(self.others)}.")
            said.append("`splitlap upgrade --finish` ends the upgrade.")
        return " ".join(said)


def has_formats(release: str, of: str) -> bool:
    return _is_same(release, of) or _precedes(of, release)


def can_train_beside(release: str) -> bool:
    """Tells whether a server of that release steps as ours do."""
    return not _precedes(release, OLDEST_SERVER)


def can_fill_sums(release: str) -> bool:
    """Tells whether a server of that release steps a thin sum, with noise, for a checkpoint."""
    return has_formats(release, FIRST_TO_FILL_SUMS)


def _is_same(release: str, to: str) -> bool:
    try:
        return Version(release) == Version(to)  # as 0.3.0 and 0.3 are
    except InvalidVersion:
        return False


def _precedes(release: str, to: str) -> bool:
    try:
        return Version(release) < Version(to)
    except InvalidVersion:
        return False


def _listed(names: list[str]) -> str:
    return first_few([*map(repr, sorted(names))])
