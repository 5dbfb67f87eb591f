"""A task's payloads as tensors."""

from collections.abc import Callable
from functools import cached_property

import torch
from torch import Tensor

from splitlap.learning.objective import ALL_ROWS
from splitlap.learning.preference import Places, by_place
from splitlap.learning.screening import ends_of_answers
from splitlap.learning.stack import Graph
from splitlap.server.tasks import Task
from splitlap.wire.codec import Codec, output_kind


class Batch:
    """Trips of one cut. A tensor has all their sequences, trip after trip.

    Each payload is decoded once, and only if the pass reads it. A shorter trip is padded at its end
    with places that have no loss, which changes nothing before them.
    """

    def __init__(self, task: Task, codec: Codec, device: str) -> None:
        self.task, self.items, self.trips = task, task.items, len(task.items)
        self._codec, self._device = codec, device
        self.cut = self.items[0].cut
        self.graph: Graph | None = self.items[0].graph  # which its forward pass kept
        payloads = [item.activation for item in self.items]
        self._by_length: dict[int, list[int]] = {}  # the trips' places
        for at, payload in enumerate(payloads):
            self._by_length.setdefault(codec.length_of(1, payload), []).append(at)
        self.activations = self.decode(codec, 1, payloads)
        # Whether a chat begins at each place. On the host
        self.opens = self._padded(lambda alike, _: codec.opens(alike), payloads)
        self._weights: Tensor | None = None
        if any(item.weight != 1 for item in self.items):
            each = self.activations.new_tensor([item.weight for item in self.items])
            self._weights = each.repeat_interleave(len(self.opens) // self.trips).view(-1, 1, 1)
        self.feedback: Places | None = None  # on the host
        if any(item.weights for item in self.items):
            trips = map(by_place, (item.weights for item in self.items), self.each(self.opens))
            self.feedback = Places(*map(torch.cat, zip(*trips, strict=True)))

    @cached_property
    def outputs(self) -> Tensor:
        """Tensor 2, exactly as the offices decoded it."""
        payloads = [item.output for item in self.items]
        return self.decode(self._codec, output_kind(self.task.draft), payloads)

    @cached_property
    def gradients(self) -> Tensor:
        """Tensor 3."""
        return self.decode(self._codec, 3, [item.gradient for item in self.items])

    @cached_property
    def host_mask(self) -> Tensor:
        """Whether each token has a loss. Reading this one makes no GPU wait."""
        return self._padded(self._codec.decode_masks, [item.mask for item in self.items])

    @cached_property
    def mask(self) -> Tensor:
        return self.host_mask.to(self._device)

    @cached_property
    def firm(self) -> Tensor:
        """Whether each token of an anchor is held to its teacher's first choice."""
        masks = [item.firm or bytes(len(item.mask)) for item in self.items]
        return self._padded(self._codec.decode_masks, masks).to(self._device) & self.mask

    def starting_outputs(self, codec: Codec) -> Tensor:
        """Tensor 2 by the job's starting model, and 0 for a trip with no feedback."""
        outputs = torch.zeros_like(self.activations)
        for own, item in zip(self.each(outputs), self.items, strict=True):
            if item.starting_output:
                found = codec.decode(2, [item.starting_output], self._device)
                own[:, : found.shape[1]] = found
        return outputs

    def decode(self, codec: Codec, kind: int, payloads: list[bytes]) -> Tensor:
        """Takes one for each trip."""
        return self._padded(lambda alike, _: codec.decode(kind, alike, self._device), payloads)

    def encode(self, codec: Codec, kind: int, tensor: Tensor) -> list[bytes]:
        """Returns one payload for each trip, of its own length."""
        if len(self._by_length) == 1:
            return codec.encode(kind, tensor)
        payloads = dict[int, bytes]()
        for length, places in self._by_length.items():
            alike = self.each(tensor)[places, :, :length].flatten(0, 1)
            payloads.update(zip(places, codec.encode(kind, alike), strict=True))
        return [payloads[at] for at in range(self.trips)]

    def _padded(self, read: Callable[[list[bytes], int], Tensor], payloads: list[bytes]) -> Tensor:
        """`read` is given payloads of one length, and that length."""
        groups = self._by_length.items()
        parts = [read([payloads[at] for at in places], length) for length, places in groups]
        if len(parts) == 1:
            return parts[0]
        sequences = sum(map(len, parts))
        whole = parts[0].new_zeros(sequences, max(self._by_length), *parts[0].shape[2:])
        for (length, places), part in zip(groups, parts, strict=True):
            self.each(whole)[places, :, :length] = torch.unflatten(part, 0, (len(places), -1))
        return whole

    def each(self, tensor: Tensor) -> Tensor:
        """Views [sequences, ...] as [trips, sequences, ...]."""
        return torch.unflatten(tensor, 0, (self.trips, -1))

    def weighted(self, gradients: Tensor, rows: slice = ALL_ROWS) -> Tensor:
        """Multiplies the gradients of the sequences `rows` by their trips' weights."""
        return gradients if self._weights is None else gradients * self._weights[rows]

    def paddings(self, usual_length: int) -> list[tuple[float, bool]]:
        """Finds for each trip the share of a micro-batch left empty, and if it is plain prose."""
        shares = []
        for mask, opens in zip(self.each(self.host_mask), self.each(self.opens), strict=True):
            is_plain = mask.any() and not (opens.any() or has_prompts(mask))
            used = (mask.flip(1).cumsum(1) > 0).sum(1).clamp_max(usual_length)
            shares.append((1 - float(used.double().mean()) / usual_length, bool(is_plain)))
        return shares


def has_prompts(mask: Tensor) -> bool:
    return not mask.all() and len(ends_of_answers(mask)[0]) > 0
