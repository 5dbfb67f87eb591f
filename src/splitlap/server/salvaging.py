"""Turns a server's last whole merge into a checkpoint. `protocol/salvage.py` has the rules.

The weights are those of the merge, and so is every sum of gradients that waits for a step. The
optimizers' moments are sharded, and a dead server's are gone, so all are as last gathered.
"""

import hashlib
import zlib
from dataclasses import dataclass

import msgspec
import torch
from msgspec.structs import replace
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.optimizer import FromTorch
from splitlap.protocol import failover_messages as f
from splitlap.protocol.salvage import Origin, Unsaved
from splitlap.server.peers import Begin
from splitlap.server.replica import WAITING
from splitlap.storage.commit import Commit, restore_mark
from splitlap.storage.contents import Contents, in_room
from splitlap.storage.events import event_line
from splitlap.storage.room import Room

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


def earlier_moments(state: dict[str, Tensor]) -> dict[str, Tensor]:
    """Takes from an earlier optimizer state what stays true once the weights have moved on.

    Its momentum and its waiting sums have since reached the weights, and must not do so again.
    """
    return {
        key: torch.zeros_like(tensor) if key.endswith("/momentum") else tensor
        for key, tensor in state.items()
        if not key.startswith(WAITING)
    }


def make_offer(
    unsaved: Unsaved[AtMerge], commit: Commit, base: Contents, room: Room
) -> tuple[f.Offer, Contents, dict[str, bytes]] | None:
    """Seals the merge as the checkpoint after `base`. Returns it with its contents and files."""
    before, at, merged = commit.updated(base.record), unsaved.tensors, unsaved.merged
    history = before.history.among((x.number for x in commit.checkpoints), before.candidate)
    number = commit.next_checkpoint
    record = unsaved.record(last_origin(commit), replace(before, history=history), number)
    if not (record and at and merged):
        return None
    above, below = at.gathered
    if at.unstepped:
        if any(f"/{FromTorch.PREFIX}" in key for key in above):
            return None  # nothing tells which of another package's tensors hold gradients
        above = in_room(earlier_moments(above) | at.unstepped[0], room)
        below = in_room(earlier_moments(below) | at.unstepped[1], room)
    blocks = in_room({"client": at.client, "server": at.server}, room)
    saved = Contents(record, at.job, blocks["client"], blocks["server"], above, base.layouts, below)
    reference, files = saved.sealed(commit.timeline, room)
    ledger = hashlib.sha256(msgspec.json.encode(record.accounts, order="sorted")).hexdigest()
    digest = ledger + weights_digest(at.server, at.unrounded_client)
    more = merged.score_in_seconds, unsaved.lines(), record.seconds - before.seconds
    return f.Offer(record.version, digest, reference, unsaved.servers, *more), saved, files


def packed_lines(lines: bytes) -> bytes:
    return zlib.compress(lines, 1)


def lines_up_to(offer: f.Offer) -> dict[str, bytes]:
    """Unpacks each server's lines, and ends them with the `cut` that shows `audit` a whole log."""
    reference = offer.reference
    barrier = event_line("cut", reference.generation, {"checkpoint": reference.number})
    return {
        x: b"".join(map(zlib.decompress, pieces)) + barrier for x, pieces in offer.lines.items()
    }
