"""The operator's hand on a job: look, stop, resume, export. `folder` is a run's or a cluster's."""

import asyncio
import time
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job, require_resumable
from splitlap.lab.operator import CLUSTER_FILE, Cluster, reaching_registry
from splitlap.protocol.ledger import Record
from splitlap.protocol.messages import Message
from splitlap.protocol.status import Status
from splitlap.server import peers
from splitlap.storage import head as keys
from splitlap.storage.checkpoints import RECORD_FILE, BadCopy, CheckpointStore, Reference, verify
from splitlap.storage.head import Head, read_head, read_job, swap_head
from splitlap.storage.registry import RegistryUnavailable
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.connect import dial

if TYPE_CHECKING:
    from splitlap.storage.contents import Saved

T = TypeVar("T")


def read_status(folder: Path) -> Status | None:
    """None while no server leads."""
    if _is_run(folder):
        statuses = _published(folder, keys.STATUS_FILE, Status)
        return max(statuses, key=lambda s: (s.generation, bool(s.ending), s.time), default=None)
    with _cluster(folder) as cluster:
        head, _ = read_head(cluster.registry)
        leader = cluster.registry.holders(keys.LEADER_LEASE).get(keys.LEADER_LEASE, "")
        address = cluster.roster.servers().get(leader)
        if head.final is not None or address is None:
            return head.final
        answer = asyncio.run(_ask(cluster, address, peers.AskStatus()))
        return answer.status if isinstance(answer, peers.TellStatus) else None


def request_stop(folder: Path) -> None:
    with _cluster(folder) as cluster:
        cluster.registry.put(keys.STOP_KEY, b"stop")


def current_job(folder: Path) -> Job:
    with _cluster(folder) as cluster:
        return read_job(cluster.registry)


def resume(folder: Path, job: Job) -> None:
    """Stores the job, and clears a stop or an ending."""
    with _cluster(folder) as cluster:
        registry = cluster.registry
        head, revision = read_head(registry)
        if head.generation:
            require_resumable(read_job(registry), job)
        registry.put(keys.JOB_KEY, msgspec.json.encode(job))
        registry.delete(keys.STOP_KEY)
        if head.final is not None:
            swap_head(registry, revision, replace(head, final=None, resumed_at=time.time()))
    for path in folder.glob(f"nodes/*/{keys.STATUS_FILE}"):
        path.unlink()


def kept_checkpoints(folder: Path) -> list[int]:
    return [each.reference.number for each in _head(folder).checkpoints]


def load_checkpoint(folder: Path, number: int | None = None) -> "Saved":
    from splitlap.storage.contents import Saved  # torch, which `status` does not need

    return Saved.from_files(_good_copy(folder, number))


def load_record(folder: Path, number: int) -> Record:
    return msgspec.json.decode(_good_copy(folder, number)[RECORD_FILE], type=Record)


def _good_copy(folder: Path, number: int | None) -> dict[str, bytes]:
    kept = {each.reference.number: each.reference for each in _head(folder).checkpoints}
    if not kept:
        raise UserError(
            f"the job in {folder} has saved nothing yet. Wait for its first checkpoint."
        )
    number = max(kept) if number is None else number
    listed = ", ".join([str(other) for other in kept if other != number][-20:]) or "none"
    if number not in kept:
        raise UserError(f"checkpoint {number} is not kept. Kept: {listed}.")
    for files in _copies(folder, kept[number]):
        with suppress(BadCopy):
            verify(kept[number], files)
            return files
    raise UserError(
        f"no good copy of checkpoint {number} can be reached. Start the servers that hold it, "
        f"or choose another. Others kept: {listed}."
    )


def export_checkpoint(
    folder: Path,
    out: Path,
    number: int | None = None,
    merged: bool = False,
    model: Path | None = None,
) -> int:
    """Returns the checkpoint's number. `model` is the base model, if not where the job says."""
    from splitlap.learning.export import export
    from splitlap.learning.model import describe
    from splitlap.learning.model_files import fingerprint, resolve_model

    saved = load_checkpoint(folder, number)
    base = resolve_model(str(model or saved.job.model.name))
    if fingerprint(base) != _head(folder).model:
        raise UserError(f"{base} is not the base model of this job. Give that one with --model.")
    shape = describe(base, saved.job)
    saved.require_layouts(shape.client, shape.server)
    export(base, saved.job, saved.client, saved.server, out, merged)
    return saved.record.number


def _is_run(folder: Path) -> bool:
    return (folder / "cluster" / CLUSTER_FILE).exists()


@contextmanager
def _cluster(folder: Path) -> Iterator[Cluster]:
    with reaching_registry():
        yield Cluster.open(folder / "cluster" if _is_run(folder) else folder)


def _head(folder: Path) -> Head:
    with _cluster(folder) as cluster:
        try:
            return read_head(cluster.registry)[0]
        except RegistryUnavailable:
            # A run's etcd stops with the run, and its leaders leave a copy of each commit.
            copies = _published(folder, keys.HEAD_FILE, Head)
            if not copies:
                raise
            return max(copies, key=lambda head: (head.generation, head.next_checkpoint))


def _published(folder: Path, name: str, kind: type[T]) -> list[T]:
    found = []
    for path in folder.glob(f"nodes/server-*/{name}"):
        with suppress(OSError, msgspec.DecodeError):
            found.append(msgspec.json.decode(path.read_bytes(), type=kind))
    return found


def _copies(folder: Path, reference: Reference) -> Iterable[dict[str, bytes]]:
    if _is_run(folder):
        for store in sorted(folder.glob(f"nodes/*/{keys.CHECKPOINTS_FOLDER}")):
            with suppress(BadCopy):
                yield CheckpointStore(store).read(reference)
        return
    with _cluster(folder) as cluster:
        addresses = cluster.roster.servers().values()
    for address in addresses:
        answer = asyncio.run(_ask(cluster, address, peers.Get(0, reference)))
        if isinstance(answer, peers.Answer):
            yield answer.files


async def _ask(cluster: Cluster, address: str, request: Message) -> Message | None:
    with suppress(ChannelClosed):
        channel = await dial(address, cluster.credentials, silence=peers.SILENCE_SECONDS)
        channel.send(request)
        try:
            return await peers.Reader(channel).receive()
        finally:
            channel.close()
    return None
