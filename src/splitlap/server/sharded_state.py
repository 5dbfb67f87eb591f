"""Gathers an optimizer's state, of which each server has a part. All must call it together."""

from collections.abc import Mapping
from typing import cast

import msgspec
import numpy as np
import torch
from torch import Tensor

from splitlap.server.collective import Collective
from splitlap.storage.room import Room
from splitlap.storage.tensor_files import Kind, copy_in_turn, header_for, read_sealed, to_file


def gather_parts(own: dict[str, Tensor], group: Collective, room: Room | None) -> dict[str, Tensor]:
    """Swaps a file of each part. Of tensors with one label, it takes the last server's."""
    file = np.frombuffer(to_file(own), np.uint8)
    aligned = np.pad(file, (0, -len(file) % 8))  # for the next rank's
    state: dict[str, Tensor] = {}
    for part in _from_each(aligned.data, group, room):
        state |= read_sealed(cast(bytes, part))
    return state


def gather_file(own: Mapping[str, Tensor], group: Collective, room: Room) -> dict[str, Tensor]:
    """Gathers the same straight into a checkpoint's file. Release 0.5.0 cannot.

    That has the widest type first, and then each server's tensors in turn.
    """
    listing = bytearray(msgspec.json.encode({x: Kind.of(own[x]) for x in sorted(own)}))
    listings = _from_each(memoryview(listing), group, None)
    parts = [msgspec.json.decode(each, type=dict[str, Kind]) for each in listings]
    givers = {label: rank for rank, part in enumerate(parts) for label in part}
    runs: dict[int, list[dict[str, Kind]]] = {}  # by width, and then by rank
    for label, rank in givers.items():
        kind = parts[rank][label]
        runs.setdefault(kind.width, [{} for _ in parts])[rank][label] = kind
    widest_first = [runs[width] for width in sorted(runs, reverse=True)]
    header = header_for(x for by_rank in widest_first for run in by_rank for x in run.items())
    file = room.allocate(len(header) + sum(parts[at][x].nbytes for x, at in givers.items()))
    file.write(header)
    for by_rank in widest_first:
        sizes = [sum(kind.nbytes for kind in run.values()) for run in by_rank]
        place = torch.frombuffer(file, dtype=torch.uint8)[file.tell() :][: sum(sizes)]
        given = place.split_with_sizes(sizes)[group.rank]
        copy_in_turn((own[label] for label in by_rank[group.rank]), given.numpy())
        group.exchange([given] * group.size, sizes, place)
        file.seek(file.tell() + sum(sizes))
    return read_sealed(file.getvalue())


def _from_each(own: memoryview, group: Collective, room: Room | None) -> list[memoryview]:
    sizes = group.exchange([torch.tensor([len(own)])] * group.size, [1] * group.size).tolist()
    into = torch.frombuffer(room.allocate(sum(sizes)), dtype=torch.uint8) if room else None
    whole = group.exchange([torch.frombuffer(own, dtype=torch.uint8)] * group.size, sizes, into)
    return [part.numpy().data for part in whole.cpu().split(sizes)]
