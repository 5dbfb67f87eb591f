"""The checkpoints of the jobs that the cluster has moved on from.

A server keeps those that it had, and also gets the last one of each job. So every job's model
outlives the machines that trained it.
"""

import asyncio
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from splitlap.errors import UserError
from splitlap.server import peers
from splitlap.server.watch import Watch
from splitlap.storage.checkpoints import BadCopy, CheckpointStore, Reference
from splitlap.storage.commit import CHECKPOINTS_FOLDER
from splitlap.storage.jobs import job_folder
from splitlap.wire.channel import ChannelClosed

FIRST_GAP_SECONDS, LONGEST_GAP_SECONDS = 5.0, 24 * 3600.0


class Archive:
    def __init__(self, watch: Watch, folder: Path) -> None:
        self._watch = watch
        self._stores = {
            kept.reference: CheckpointStore(job_folder(folder, x.commit.job) / CHECKPOINTS_FOLDER)
            for x in watch.other_jobs
            for kept in x.commit.checkpoints
        }

    def lists(self, reference: Reference) -> bool:
        return reference in self._stores

    async def lend(self, reference: Reference) -> dict[str, bytes] | None:
        with suppress(BadCopy, UserError):
            return await asyncio.to_thread(self._stores[reference].read, reference)
        return None

    async def keep_filled(self) -> NoReturn:
        """Often at first, while the other servers are starting too, and then daily."""
        gap = FIRST_GAP_SECONDS
        while True:
            await asyncio.sleep(gap)
            commits = [each.commit for each in self._watch.other_jobs]
            had = [await self._fill(kept.reference) for x in commits for kept in x.checkpoints[-1:]]
            gap = LONGEST_GAP_SECONDS if all(had) else min(2 * gap, LONGEST_GAP_SECONDS)

    async def _fill(self, reference: Reference) -> bool:
        if await self.lend(reference):
            return True
        for address in self._watch.roster.servers.values():
            with suppress(ChannelClosed, BadCopy, OSError, UserError):
                answer = await peers.download(address, self._watch.server.credentials, reference)
                await asyncio.to_thread(self._stores[reference].write, reference, answer.files)
                return True
        return False
