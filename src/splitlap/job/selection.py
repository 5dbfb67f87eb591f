"""Which offices a job takes: those that `clients.only` matches, or else all."""

from collections.abc import Collection, Iterable
from fnmatch import fnmatchcase
from functools import lru_cache
from typing import TypeVar

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.text import first_few

NOT_INCLUDED = "the operator has not included this office in this job. Ask them if it should be."

T = TypeVar("T")


def includes(job: Job, office: str) -> bool:
    return not job.clients.only or any(_matched(each, {office}) for each in job.clients.only)


def included(job: Job, offices: Iterable[str]) -> frozenset[str]:
    return _included(job.clients.only or ("*",), frozenset(offices))


def among(job: Job, offices: dict[str, T]) -> dict[str, T]:
    """Keeps the job's own entries. Refuses a pattern that matches none."""
    require_matched(job, offices)
    own = included(job, offices)
    return {name: each for name, each in offices.items() if name in own}


def unmatched(job: Job, offices: Collection[str], before: Job | None = None) -> str:
    """Names the patterns that match no office, but for those that the job had `before`."""
    old = set(before.clients.only or ()) if before else ()
    idle = [x for x in job.clients.only or () if x not in old and not _matched(x, offices)]
    return f"clients.only has {_listed(idle)}, which no office matches." if idle else ""


def require_matched(job: Job, offices: Collection[str], before: Job | None = None) -> None:
    if problem := unmatched(job, offices, before):
        raise UserError(
            f"{problem} Correct it (case counts), or add that office first. "
            f"The offices are: {_listed(sorted(offices)) or 'none'}."
        )


@lru_cache(maxsize=4)  # a server asks each second
def _included(patterns: tuple[str, ...], offices: frozenset[str]) -> frozenset[str]:
    return frozenset(name for each in patterns for name in _matched(each, offices))


def _matched(pattern: str, offices: Collection[str]) -> list[str]:
    """A name matches itself, even one with brackets."""
    if not set(pattern) & set("*?["):
        return [pattern] if pattern in offices else []
    return [name for name in offices if name == pattern or fnmatchcase(name, pattern)]


def _listed(names: list[str]) -> str:
    return first_few([*map(repr, names)])
