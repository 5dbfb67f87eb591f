"""The leader stores a job's new pace once its text has grown. The tier then regroups with it."""

import asyncio
import logging
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import NoReturn

from splitlap.protocol.ledger import Account
from splitlap.server.watch import Watch
from splitlap.sizing import resized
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
    if not (grown := sizing and resized(job, sizing, sizes)):
        return True
    if is_stored := profiles.store_resolved(watch.registry, job, *grown):
        _log.info("The job's text has grown, so its batch is now %s.", grown[0].train.batch)
    return is_stored
