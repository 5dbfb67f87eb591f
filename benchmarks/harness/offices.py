"""The offices' packed text, the job that is derived from it, and the order of their trips."""

import random
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

from splitlap.job import Job
from splitlap.learning.base import Base
from splitlap.planning.cuts import choose_cut
from splitlap.planning.profiles import OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import Options, Snapshot, open_snapshot
from splitlap.server.gathering import gathered_facts


class Shift(NamedTuple):
    """Who is present, until they have nothing left or the job has made that share of its trips."""

    offices: frozenset[str]
    until: float = 1

    @classmethod
    def parse(cls, text: str) -> "Shift":
        names, _, until = text.partition(":")
        return cls(frozenset(names.split(",")), float(until or 1))


def pack(data: Path, model: Path, job: Job, scratch: Path) -> dict[str, Snapshot]:
    return {
        each.name: open_snapshot(
            each, scratch / each.name, model, job, Options(1, privacy=KEEP_NAMES)
        )
        for each in sorted(data.iterdir())
    }


def derive(job: Job, model: Path, snapshots: dict[str, Snapshot]) -> Job:
    """Fills the unset keys as the servers would, for machines that were not timed."""
    offices = [
        OfficeProfile(own.per_epoch, name=name, tokens=own.tokens, prose=own.measure().prose)
        for name, own in snapshots.items()
    ]
    facts = gathered_facts(Base(model, job), job, offices, len(offices), [Speed()], 1)
    return resolve(choose_cut(job, facts), facts)


def trips(sizes: dict[str, int], shifts: Sequence[Shift], seed: int) -> Iterator[tuple[str, int]]:
    """Yields each trip's office and number. Those present are paced to finish together."""
    draws, sent = random.Random(seed), dict.fromkeys(sizes, 0)
    for shift in shifts or [Shift(frozenset(sizes))]:
        plan = []
        for office in sorted(shift.offices):
            left, phase = sizes[office] - sent[office], draws.random()
            plan += [((at + phase) / left, office) for at in range(left)]
        room = round(shift.until * sum(sizes.values())) - sum(sent.values())
        for _, office in sorted(plan)[: max(0, room)]:
            yield office, sent[office]
            sent[office] += 1
