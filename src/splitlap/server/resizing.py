"""The leader stores the derived keys that a job has outgrown. The tier then regroups."""

import asyncio
import logging
from collections.abc import Callable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from msgspec import UNSET
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job, with_rank
from splitlap.learning.base import Base
from splitlap.planning.cuts import with_cover
from splitlap.planning.sizing import RANK, resized
from splitlap.protocol.ledger import Account
from splitlap.server.gathering import facts_of_shape
from splitlap.server.watch import GenerationOver, Watch
from splitlap.server.worker import require_room
from splitlap.storage import profiles
from splitlap.storage.registry import RegistryUnavailable

LOOK_SECONDS = 1.0

_log = logging.getLogger(__name__)


async def keep_sized(watch: Watch, accounts: Callable[[], Mapping[str, Account]]) -> NoReturn:
    checked: dict[str, int] = {}
    while True:
        await asyncio.sleep(LOOK_SECONDS)
        sizes = {name: own.whole_epoch for name, own in accounts().items() if name in watch.offices}
        if sizes and sizes != checked:
            with suppress(RegistryUnavailable):
                checked = sizes if await asyncio.to_thread(_resize, watch, sizes) else {}


def _resize(watch: Watch, sizes: dict[str, int]) -> bool:
    """Tells whether the job suits those sizes now. The operator may just have changed it."""
    job, sizing = watch.job, profiles.read_sizing(watch.registry)
    if not (sizing and (grown := resized(job, sizing, sizes))):
        return True
    if grown[0].model.rank > job.model.rank and not _has_room(watch, grown[0]):
        kept = {key: value for key, value in sizing.derived.items() if key != RANK}
        grown = resized(job, replace(sizing, derived=kept), sizes) or grown
    if is_stored := profiles.store_resolved(watch.registry, job, *grown):
        chosen = grown[0].train.batch, grown[0].model.rank
        _log.info("The job's text has grown, so its batch is now %s, and its rank %s.", *chosen)
    return is_stored


def _has_room(watch: Watch, wider: Job) -> bool:
    """Whether the budget has room for the offices' block, by the shape that the job runs with."""
    if not (shape := watch.commit.shape):
        return False
    try:
        require_room(wider, shape[0], shape[1] * wider.model.rank // watch.job.model.rank)
    except UserError:
        return False
    return True


async def require_rank(watch: Watch, job: Job, saved: Job) -> None:
    """A recovery may have put back the job as it was before the rank of its checkpoint."""
    if saved.model.rank > job.model.rank:
        wider = with_rank(job, saved.model.rank)
        await asyncio.to_thread(profiles.store_resolved, watch.registry, job, wider)
        raise GenerationOver("the job's rank has grown")


async def require_cover(watch: Watch, job: Job, saved: Job, base: Path) -> None:
    """Gives a job that began without one its cover, once every node can follow that."""
    if watch.server.current.is_set() and UNSET in (job.model.cover, saved.model.cover):
        facts = await asyncio.to_thread(lambda: facts_of_shape(Base(base, job), job))
        if (covered := with_cover(job, facts)) != job:
            await asyncio.to_thread(profiles.store_resolved, watch.registry, job, covered)
            raise GenerationOver("the job's merges now have their cover")
