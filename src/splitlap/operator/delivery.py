"""Sends the servers what only the operator has: a starting adapter, or a base model's folder."""

import asyncio
import os
from contextlib import closing, suppress
from pathlib import Path

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.model_files import ADAPTER_FILES, has_digest, resolve_model, shared_files
from splitlap.operator.cluster import Cluster, writing
from splitlap.server.peers import SILENCE_SECONDS
from splitlap.storage.commit import WANTS_LEASES
from splitlap.storage.files import copy_files, write_file
from splitlap.storage.jobs import all_jobs
from splitlap.wire import transfer as t
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.connect import dial

SLOWEST_BYTES_A_SECOND = 1e6


def keep_start(cluster: Path, job: Job) -> None:
    """In the cluster's folder, so that the user's own may change or go."""
    if job.model.start_from and job.model.start_digest:
        kept = cluster / t.FILES_FOLDER / job.model.start_digest
        with writing(kept):
            copy_files(ADAPTER_FILES, Path(job.model.start_from), kept)
        if not has_digest(kept.name, kept):
            raise UserError(f"{job.model.start_from} changed while it was read. Run this again.")


def note_given(cluster: Path, model: str, folder: Path) -> None:
    """Where `--model` had the base model with that fingerprint, for commands that lack it."""
    with writing(note := _note(cluster, model)):
        write_file(note, os.fsencode(folder))


def given_folder(cluster: Path, model: str) -> Path | None:
    """Unless it has changed or gone."""
    with suppress(OSError):
        folder = Path(os.fsdecode(_note(cluster, model).read_bytes()))
        return folder if has_digest(model, folder) else None
    return None


def _note(cluster: Path, model: str) -> Path:
    return cluster / t.FILES_FOLDER / f"{model}.path"


def deliver(cluster: Cluster, key: str, folder: Path, path: str = "") -> None:
    """To the first server that takes it, from which the others get it."""
    listing = t.list_files(folder, shared_files(folder))
    size = sum(size for size, _ in listing.files.values())
    patience = t.STALL_SECONDS + size / SLOWEST_BYTES_A_SECOND

    async def send(address: str) -> bool:
        with suppress(ChannelClosed):
            credentials, at = cluster.credentials, t.FILES_PATH
            with closing(await dial(address, credentials, silence=SILENCE_SECONDS, path=at)) as to:
                to.send(t.Offered(key, path))
                await t.send_folder(to, folder, listing)
                return True
        return False

    async def send_to_any(untried: list[str]) -> None:
        """A late server is not given up, but the next is tried beside it: its disk may hang."""
        sending: set[asyncio.Task[bool]] = set()
        while untried or sending:
            if untried:
                sending.add(asyncio.create_task(send(untried.pop(0))))
            done, sending = await asyncio.wait(
                sending, timeout=patience, return_when=asyncio.FIRST_COMPLETED
            )
            if any(each.result() for each in done):
                return

    asyncio.run(send_to_any([*cluster.roster.servers().values()]))


def deliver_wanted(cluster: Cluster) -> str:
    """To servers that have started since. Returns a notice if this machine has no copy either."""
    wanted = {lease.split("/")[1] for lease in cluster.shared.holders(WANTS_LEASES)}
    notices = [(-1, "")]  # that of the latest job is given
    for key in sorted(wanted):
        jobs = all_jobs(cluster.shared)
        needing = [x for x in jobs if key in (x.commit.model, x.job.model.start_digest)]
        model = (last := (needing or jobs)[-1]).job.model
        places = [cluster.folder / t.FILES_FOLDER / key]
        places += filter(None, [given_folder(cluster.folder, key)])
        with suppress(UserError):  # the hub's, which `init` or `submit` downloaded
            places.append(resolve_model(model.name, model.revision, download=False))
        if folder := next((each for each in places if has_digest(key, each)), None):
            deliver(cluster, key, folder)
        else:
            what = model.start_from if key == model.start_digest else model.name
            notice = f"A server has no copy of {what}. Put one in {places[0]}, and run this again."
            notices.append((jobs.index(last), notice))
    return max(notices)[1]
