"""Derives a job's pace again once its text has outgrown what it was resolved from.

Offices that come late, or after a pilot, may have most of the text. Only keys that any `resume`
may change are derived again, and only while they have the values that were last derived.
"""

from collections.abc import Iterable, Mapping
from itertools import cycle
from math import ceil

from msgspec import Struct
from msgspec.structs import replace

from splitlap.job import Job
from splitlap.profiles import Facts
from splitlap.recipe import resolve, teaches_answers

PACE = ("batch", "learning_rate", "max_lag", "merge_every", "window")  # of `train`
GROWTH = 2  # less is within the error of an office's estimate
SAMPLED = 32


class Sizing(Struct, frozen=True):
    facts: Facts  # with only a sample of the offices, since the registry bounds a value
    per_epoch: int  # of all of them
    derived: dict[str, float | None]


def sizing_of(asked: Job, resolved: Job, facts: Facts) -> Sizing:
    unset = (key for key in PACE if getattr(asked.train, key) is None)
    sample = facts.offices[:: ceil(len(facts.offices) / SAMPLED)]
    teaching = [each for each in facts.offices if teaches_answers(resolved, each)]
    sample += tuple(each for each in teaching[:1] if each not in sample)  # it rules out a lag
    per_epoch = sum(each.per_epoch for each in facts.offices)
    derived = {key: getattr(resolved.train, key) for key in unset}
    return Sizing(replace(facts, offices=sample), per_epoch, derived)


def without_pace(job: Job, keys: Iterable[str] = PACE) -> Job:
    return replace(job, train=replace(job.train, **dict.fromkeys(keys)))


def resized(job: Job, sizing: Sizing, sizes: Mapping[str, int]) -> tuple[Job, Sizing] | None:
    """Returns the job for offices with so many micro-batches an epoch, unless it still suits."""
    gathered = sizing.facts.offices
    if sum(sizes.values()) <= GROWTH * sizing.per_epoch:
        return None
    own, offices = {each.name: each for each in gathered}, []
    for (name, size), other in zip(sorted(sizes.items()), cycle(gathered)):
        like = own.get(name, other)  # a latecomer's box and link are never timed
        tokens = like.tokens * size / like.per_epoch
        offices += [replace(like, name=name, per_epoch=size, tokens=tokens)] * bool(size)
    facts = replace(sizing.facts, offices=tuple(offices))
    unset = (key for key, value in sizing.derived.items() if getattr(job.train, key) == value)
    asked = without_pace(job, unset)
    derived = resolve(asked, facts).train
    pace = {key: getattr(derived, key) for key in PACE}
    grown = replace(job, train=replace(job.train, **pace))
    return grown, sizing_of(asked, grown, facts)
