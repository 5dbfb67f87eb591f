"""Fits a checkpoint to a job whose rank has grown since. It computes what it did before.

A checkpoint stays as it was saved, at its own rank, and is widened each time that it is used.
"""

from dataclasses import replace

import torch
from torch import Tensor

from splitlap.learning.layout import Layout
from splitlap.learning.rare_steps import SUM
from splitlap.learning.start import first_ranks
from splitlap.server.replica import WAITING
from splitlap.storage.contents import Contents


def widened(saved: Contents, fresh: Contents) -> Contents:
    """`fresh` is an untrained adapter of the larger rank, whose further ranks it takes."""
    blocks = fresh.client.clone(), fresh.server.clone()
    for at, old in enumerate((saved.client, saved.server)):
        views = fresh.layouts[at].views(blocks[at])
        for name, tensor in saved.layouts[at].views(old).items():
            first_ranks(name, views[name], saved.job.model.rank).copy_(tensor)
    rank = saved.job.model.rank
    return replace(
        fresh,
        record=saved.record,
        client=blocks[0],
        server=blocks[1],
        client_optimizer=_carried(saved.client_optimizer, fresh.layouts[0], rank),
        optimizer=_carried(saved.optimizer, fresh.layouts[1], rank),
    )


def _carried(state: dict[str, Tensor], layout: Layout, rank: int) -> dict[str, Tensor]:
    """Keeps the sums that wait for a step, which the ledger has counted. Moments warm up anew."""
    shapes = dict(zip(layout.names, layout.shapes, strict=True))
    sums = {label: name for name in shapes for label in (f"{WAITING}/{name}", f"{name}/{SUM}")}
    carried = {}
    for label, tensor in state.items():
        if name := sums.get(label):
            carried[label] = torch.zeros(shapes[name])
            first_ranks(name, carried[label], rank).copy_(tensor)
        elif label != "steps" and label.rpartition("/")[0] not in shapes:
            carried[label] = tensor
    return carried
