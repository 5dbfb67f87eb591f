"""Runs each chat of a sequence as a sequence of its own, which is how a user will ask it.

A mask would do for attention alone. This also restarts positions, and holds for any kind of layer.
Integer layers that mix tokens only in attention run all chats in one row instead: see `Stack`.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

import torch
from torch import Tensor

MOST_PADDING = 1 / 8  # of the tokens that are run together


def apart(
    run: Callable[[Tensor], Tensor], rows: Tensor, opens: Tensor | None, free_padding: int = 0
) -> Tensor:
    """`run` of [sequences, length, ...], where no place sees past the last one that `opens`.

    `run` must be causal, so that padding at a chat's end changes nothing before it.
    `free_padding` is how many tokens cost less than one more call of it.
    """
    if opens is None or not opens[:, 1:].any():
        return run(rows)
    firsts, lengths = chats_in(opens)
    lengths, order = lengths.sort(descending=True, stable=True)
    flat, sizes = rows.flatten(0, 1), list(_group_sizes(lengths.tolist(), free_padding))
    outputs, sources, done = [], torch.empty(len(flat), dtype=torch.long), 0
    for starts, own in zip(firsts[order].split(sizes), lengths.split(sizes), strict=True):
        steps, last = torch.arange(int(own[0])), own[:, None] - 1
        places, is_real = (starts[:, None] + steps.minimum(last)).flatten(), steps <= last
        chats = flat.index_select(0, places.to(flat.device)).unflatten(0, is_real.shape)
        outputs.append(run(chats).flatten(0, 1))
        real = is_real.flatten().nonzero()[:, 0]
        sources[places[real]] = done + real
        done += len(places)
    joined = torch.cat(outputs).index_select(0, sources.to(flat.device))
    return joined.view(*opens.shape, *joined.shape[1:])


def chats_in(opens: Tensor) -> tuple[Tensor, Tensor]:
    """Where each begins among the places of all sequences, and how long it is."""
    firsts = opens.index_fill(1, torch.tensor(0), True).flatten().nonzero()[:, 0]
    return firsts, firsts.diff(append=torch.tensor([opens.numel()]))


def restarted(value: Any, lengths: Sequence[int]) -> Any:
    """Turns what a layer is told of each place in the longest chat into that for all in a row."""
    if isinstance(value, tuple):
        return tuple(restarted(each, lengths) for each in value)
    if not isinstance(value, Tensor):
        return value
    return torch.cat([value[:, :length] for length in lengths], 1)


def is_by_place(value: Any, length: int) -> bool:
    """Tells whether `restarted` can take it. A mask is by two places."""
    if isinstance(value, tuple):
        return all(is_by_place(each, length) for each in value)
    return not isinstance(value, Tensor) or (value.ndim < 4 and value.shape[:2] == (1, length))


def _group_sizes(falling: list[int], free_padding: int = 0) -> Iterator[int]:
    """Chats of about one length are run together, padded to the longest."""
    longest, count, tokens = falling[0], 0, 0
    for length in falling:
        if longest * (count + 1) > (1 + MOST_PADDING) * (tokens + length) + free_padding:
            yield count
            longest, count, tokens = length, 0, 0
        count, tokens = count + 1, tokens + length
    yield count
