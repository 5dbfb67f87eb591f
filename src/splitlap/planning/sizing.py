"""Derives a job's pace and rank again once its text has outgrown what it was resolved from.

Offices that come late, or after a pilot, may have most of the text. A key is derived again only
while it has the value that was last derived. The rank only grows: see server/widening.py.
"""

from collections.abc import Iterable, Mapping
from itertools import cycle
from math import ceil

from msgspec import UNSET, Struct
from msgspec.structs import replace

from splitlap.job import Job, with_rank
from splitlap.planning.pace import learnt_an_epoch
from splitlap.planning.profiles import Facts, OfficeProfile
from splitlap.planning.recipe import resolve

PACE = ("batch", "learning_rate", "max_lag", "merge_every", "window")  # of `train`
RANK = "lora_rank"  # of `model`
GROWTH = 2  # less is within the error of an office's estimate
SAMPLED = 32


class Sizing(Struct, frozen=True):
    facts: Facts  # with only a sample of the offices, since the registry bounds a value
    per_epoch: int  # of all of them
    derived: dict[str, float | None]


def value_of(job: Job, key: str) -> float | None:
    """Of one of the keys that may be derived again."""
    value: float | None = getattr(job.model if key == RANK else job.train, key)
    return value


def sizing_of(asked: Job, resolved: Job, facts: Facts) -> Sizing:
    # Plain SGD's weights must stay the sum of its gradients.
    may_widen = resolved.model.adapter == "lora" and resolved.train.optimizer != "sgd"
    keys = (*PACE, RANK) if may_widen and facts.upgraded else PACE
    sample = facts.offices[:: ceil(len(facts.offices) / SAMPLED)]
    per_epoch = sum(each.per_epoch for each in facts.offices)
    derived = {key: value_of(resolved, key) for key in keys if value_of(asked, key) is None}
    return Sizing(replace(facts, offices=sample), per_epoch, derived)


def without_pace(job: Job, keys: Iterable[str] = (*PACE, RANK)) -> Job:
    unset = dict.fromkeys(keys)
    job = with_rank(job, unset.pop(RANK, job.model.lora_rank))
    return replace(job, train=replace(job.train, **unset))


def as_expected(job: Job, facts: Facts) -> Facts:
    """Gives the offices the text that the operator expects, in their present shares."""
    if job.train.expected_tokens is UNSET:
        return facts
    times = max(1, job.train.expected_tokens / learnt_an_epoch(job, facts))
    offices = (_like(each, each.name, round(times * each.per_epoch)) for each in facts.offices)
    return replace(facts, offices=tuple(offices))


def resized(job: Job, sizing: Sizing, sizes: Mapping[str, int]) -> tuple[Job, Sizing] | None:
    """Returns the job for offices with so many micro-batches an epoch, unless it still suits."""
    gathered = sizing.facts.offices
    if sum(sizes.values()) <= GROWTH * sizing.per_epoch:
        return None
    own = {each.name: each for each in gathered}
    offices = tuple(
        _like(own.get(name, other), name, size)  # a latecomer's box and link are never timed
        for (name, size), other in zip(sorted(sizes.items()), cycle(gathered))
        if size
    )
    facts = replace(sizing.facts, offices=offices)
    unset = (key for key, value in sizing.derived.items() if value_of(job, key) == value)
    asked = without_pace(job, unset)
    rank = max(job.model.rank, resolve(asked, facts).model.rank)
    derived = resolve(with_rank(asked, rank), facts).train
    pace = {key: getattr(derived, key) for key in PACE}
    grown = replace(with_rank(job, rank), train=replace(job.train, **pace))
    return grown, sizing_of(asked, grown, facts)


def _like(office: OfficeProfile, name: str, per_epoch: int) -> OfficeProfile:
    tokens = office.tokens * per_epoch / office.per_epoch
    return replace(office, name=name, per_epoch=per_epoch, tokens=tokens)
