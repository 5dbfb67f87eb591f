"""Turns a server's last whole merge into a generation's start. `protocol/salvage.py` has the rules.

The weights are those of the merge, and so is every sum of gradients that waits for a step. No
checkpoint may hold those sums, so the survivors step them first. The optimizers' moments are
sharded, and a dead server's are gone, so all are as last gathered.
"""

import hashlib
import zlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import cast

import msgspec
import numpy as np
import torch
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.optimizer import FromTorch
from splitlap.protocol import failover_messages as f
from splitlap.protocol.ledger import BlockId, Record
from splitlap.protocol.messages import Block
from splitlap.protocol.salvage import Origin, Unsaved
from splitlap.server.collective import Collective
from splitlap.server.peers import Begin, Sealed
from splitlap.server.replica import WAITING
from splitlap.server.shared_block import SharedBlock, holds_sum
from splitlap.storage.checkpoints import RECORD_FILE, Reference
from splitlap.storage.commit import Commit, restore_mark
from splitlap.storage.contents import Contents
from splitlap.storage.events import event_line
from splitlap.storage.migration import read_record
from splitlap.storage.room import Room
from splitlap.storage.tensor_files import read_sealed, to_file

States = tuple[dict[str, Tensor], dict[str, Tensor]]  # of the server block, and of the shared one


@dataclass(frozen=True)
class AtMerge:
    """Both blocks after a merge, and their optimizers' state."""

    job: Job
    server: Tensor
    client: Tensor  # as the offices hold it
    unrounded_client: Tensor  # which is the same on any processor
    gathered: States
    unstepped: States | None  # the sums that wait, if those were gathered at an earlier merge
    news: Mapping[BlockId, Block] = field(default_factory=dict)  # so that offices need no whole one

    @cached_property
    def digests(self) -> tuple[str, str]:
        """Of what every server has alike, and of the block as this one has rounded it."""
        return weights_digest(self.server, self.unrounded_client), weights_digest(self.client)


@dataclass(frozen=True)
class Salvaged:
    """A merge that a generation may begin from."""

    record: Record
    at: AtMerge

    def after(self, base: Contents) -> Contents:
        at, (above, below) = self.at, self.at.gathered
        if at.unstepped:
            above = earlier_moments(above, at.job.train.lag_bound > 0) | at.unstepped[0]
            below = earlier_moments(below) | at.unstepped[1]
        return Contents(self.record, at.job, at.client, at.server, above, base.layouts, below)


def fit_to_save(
    start: Contents, at: AtMerge, begin: Begin, group: Collective, width: int
) -> tuple[Contents, AtMerge]:
    """Steps the sums that wait in a salvage. All members must call it together.

    Its shared block is then one that no office has, so it goes by this generation's number.
    """
    if not holds_sum(start):
        state = {key: x for key, x in start.client_optimizer.items() if not key.startswith(WAITING)}
        return replace(start, client_optimizer=state), at
    shared = SharedBlock(begin.job, start, group, width)
    shared.step_what_waits(begin.job, start)
    record = msgspec.structs.replace(start.record, generation=begin.generation)
    state, weights = shared.replica.optimizer_state(), shared.replica.weights
    start = replace(start, record=record, client=shared.held, client_optimizer=state)
    return start, replace(at, client=shared.held, unrounded_client=weights)


def origin_of(begin: Begin) -> Origin:
    return begin.generation, *begin.marks[-1:], begin.restore


def last_origin(commit: Commit) -> Origin:
    restore = restore_mark(commit.restores, commit.generation + 1)
    return commit.generation, *commit.marks[-1:], restore


def weights_digest(*blocks: Tensor) -> str:
    digest = hashlib.sha256()
    for block in blocks:
        digest.update(block.cpu().numpy().data)
    return digest.hexdigest()


def may_outdate(state: dict[str, Tensor]) -> bool:
    """Nothing tells which of another package's tensors hold gradients."""
    return not any(f"/{FromTorch.PREFIX}" in key for key in state)


def earlier_moments(state: dict[str, Tensor], lags: bool = False) -> dict[str, Tensor]:
    """Takes from an earlier optimizer state what stays true once the weights have moved on.

    Its momentum and its waiting sums have since reached the weights, and must not do so again.
    So have the parts of steps that release 0.5.0 deferred, which are SOAP's `mean` if it `lags`.
    """
    spent = ("/momentum", "/mean") if lags else "/momentum"
    return {
        key: tensor.new_zeros(()).expand_as(tensor) if key.endswith(spent) else tensor
        for key, tensor in state.items()
        if not key.startswith(WAITING)
    }


def make_offer(
    unsaved: Unsaved[AtMerge], commit: Commit, base: Record, job: Job
) -> tuple[f.Offer, Salvaged] | None:
    record, at = unsaved.record(last_origin(commit), base), unsaved.tensors
    if not (record and at) or at.job.model.rank != job.model.rank:
        return None
    ledger = hashlib.sha256(msgspec.json.encode(record.accounts, order="sorted")).hexdigest()
    weights, rounding = at.digests
    return unsaved.offer(record, base, ledger + weights, rounding), Salvaged(record, at)


def superseded_by(
    salvage: f.Salvage | None, last: tuple[Origin, Sealed] | None, commit: Commit
) -> tuple[Reference, ...]:
    """Returns the checkpoint that the record's generation left open, if the salvage has its work.

    Its copies then hold nothing more, even if it was committed and the registry has lost that.
    """
    if not (salvage and last):
        return ()
    origin, sealed = last
    was_open = origin == last_origin(commit) and sealed.reference.number >= commit.next_checkpoint
    is_within = read_record(sealed.files[RECORD_FILE]).version <= salvage.offer.version
    return (sealed.reference,) if was_open and is_within else ()


def shared_out(
    own: Salvaged | None, begin: Begin, base: Contents, group: Collective, room: Room
) -> Salvaged:
    """Gives the salvage to each member that lacks it. Only the two of each pair wait for that."""
    assert begin.salvage
    names, holders = list(begin.members), begin.salvage.holders
    lacking = [name for name in names if name not in holders]
    givers = {name: holders[-1 - at % len(holders)] for at, name in enumerate(lacking)}
    if own and not lacking:
        return own
    file = nothing = torch.empty(0, dtype=torch.uint8)
    if own and names[group.rank] in givers.values():
        file = torch.frombuffer(_to_file(own, base, room), dtype=torch.uint8)
    outgoing = [file if givers.get(name) == names[group.rank] else nothing for name in names]
    sizes = group.exchange([torch.tensor([len(x)]) for x in outgoing], [1] * len(names)).tolist()
    into = torch.frombuffer(room.allocate(sum(sizes)), dtype=torch.uint8)[: sum(sizes)]
    group.exchange(outgoing, sizes, into)
    return own or _from_file(into.numpy().data, begin.job, base)


def _to_file(salvaged: Salvaged, base: Contents, room: Room) -> bytes:
    """Leaves out the server block's moments, two thirds of the bytes, if `base` has the same."""
    at, record = salvaged.at, msgspec.json.encode(salvaged.record)
    above, below = at.gathered
    states = {"below": below}
    if at.unstepped:
        states |= {"waits above": at.unstepped[0], "waits below": at.unstepped[1]}
    if not at.unstepped or int(above.get("steps", 0)) != int(base.optimizer.get("steps", 0)):
        states["above"] = above
    parts = {"record": record, "states": msgspec.json.encode(list(states))}
    tensors = {
        name: torch.from_numpy(np.frombuffer(x, np.int8).copy()) for name, x in parts.items()
    }
    tensors |= {"server": at.server, "client": at.client, "unrounded": at.unrounded_client}
    tensors |= {f"{name}:{key}": x for name, state in states.items() for key, x in state.items()}
    return to_file(tensors, room.allocate)


def _from_file(file: memoryview, job: Job, base: Contents) -> Salvaged:
    tensors = read_sealed(cast(bytes, file))
    names = msgspec.json.decode(tensors["states"].numpy().data, type=list[str])
    states: dict[str, dict[str, Tensor]] = {name: {} for name in names}
    for label, tensor in tensors.items():
        name, _, key = label.partition(":")
        if key:
            states[name][key] = tensor
    gathered = states.get("above", base.optimizer), states["below"]
    unstepped = (states["waits above"], states["waits below"]) if "waits above" in states else None
    blocks = tensors["server"], tensors["client"], tensors["unrounded"]
    record = msgspec.json.decode(tensors["record"].numpy().data, type=Record)
    return Salvaged(record, AtMerge(job, *blocks, gathered, unstepped))


def packed_lines(lines: bytes) -> bytes:
    return zlib.compress(lines, 1)


def lines_up_to(record: Record, lines: Mapping[str, Sequence[bytes]]) -> dict[str, bytes]:
    """Unpacks each server's lines, and ends them with one that shows `audit` a whole log."""
    end = event_line("salvage", record.generation, {"version": record.version})
    return {x: b"".join(map(zlib.decompress, pieces)) + end for x, pieces in lines.items()}
