"""Tensors to bytes and back. It keeps no state between messages, so a retry is always safe."""

import hashlib
import math
import random
from itertools import product
from typing import TypeVar, cast

import numpy as np
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import Tensor

from splitlap.job import Job, Wire
from splitlap.learning.layout import Layout
from splitlap.learning.rounding import rounded
from splitlap.planning.lengths import trip_lengths
from splitlap.planning.pace import USUAL_BITS, predicted_bits
from splitlap.wire import trellis
from splitlap.wire.long_rows import LongRowQuantiser
from splitlap.wire.predicted import PredictedQuantiser
from splitlap.wire.quantiser import LARGEST, Quantiser, fastest_quantiser

_DRAFT, _DRAFT_BITS = 5, 2  # the kind of a tensor 2 whose error a refresh is sure to cancel
_FINE_OUTPUT_BITS = 6  # with fewer and no refresh, one token can put a gradient a third off
_SAMPLED_A_LAYER = 4  # so that an office with fewer layers can be sent the start of the sample
_CHANGE_BITS = 4
_CHANGE_WIDTH = 128
_CHANGE_ROWS = 4096  # in one piece: bounds the scratch memory for a block of 200 MB

HELD_OUT_BITS = 8

_AnyQuantiser = Quantiser | LongRowQuantiser | PredictedQuantiser


class CodecError(Exception):
    """A payload of the wrong length, or one that holds a NaN or an absurd number."""


class Codec:
    """Codes the four tensors of a trip (kinds 1-4), and the client block in both directions.

    Tensor 1 ends with a bit for each position, which is set where a chat opens. A payload's size
    tells which of the job's few lengths its trip has, and whether its rows are predicted.
    """

    def __init__(self, job: Job, width: int, seed: int | None = None) -> None:
        train = job.train
        bits = job.wire.bits or USUAL_BITS
        self._compact = job.wire.codec == "compact"
        self._sequences, self._usual, self._width = train.micro_batch, train.length, width
        self.mask_bytes = self._tail(1, train.length)
        self._seeds = random.Random(seed)
        self._plain = torch.float32 if job.wire.codec == "fp32" else torch.bfloat16
        # Weights have no use for bf16's range, and a small update would vanish in its rounding.
        self._weights = torch.float32 if job.wire.codec == "fp32" else torch.float16
        is_drawn = job.model.adapter == "lora" and job.model.start_from is None
        self._sampled = _SAMPLED_A_LAYER * job.model.cut if is_drawn else None
        self._job_seed = job.seed
        is_one_size = job.wire.bits and job.wire.drafted is UNSET
        self._bits = *bits, bits[1] if is_one_size else _DRAFT_BITS
        self._quantisers: dict[tuple[int, int], Quantiser | LongRowQuantiser] = {}
        self._sized = {
            (kind, self.size(kind, length)): length
            for kind in (1, 2, 3, 4, _DRAFT)
            for length in trip_lengths(train)
        }
        self.predicts = False  # whether `encode` does. See `office_codec`.
        self._predicted: dict[tuple[int, int], PredictedQuantiser] = {}  # by kind and length
        if self._compact and job.wire.predicted:
            for kind, length in product((1, 3), trip_lengths(train)):
                self._add_predicted(kind, length)
        coarse = self._compact and bits[1] < _FINE_OUTPUT_BITS
        self.cancels_output_error = coarse and train.refreshes

    def _add_predicted(self, kind: int, length: int) -> None:
        rows, tail = self._sequences * length, self._tail(kind, length)
        bits = predicted_bits(kind, self._bits[kind - 1], rows, self._width)
        quantiser = PredictedQuantiser(rows, self._width, bits, activations=kind == 1)
        size = quantiser.size + tail
        saves = bits < self._bits[kind - 1] and size < self.size(kind, length)
        if saves and self._sized.setdefault((kind, size), length) == length:
            self._predicted[kind, length] = quantiser

    @property
    def upload_sizes(self) -> tuple[int, int]:
        """The bytes that `encode` makes of tensors 1 and 3 of a whole micro-batch of prose."""
        if not self._compact:
            return self.size(1), self.size(3)
        first, third = (self._encoder(kind, self._usual).size for kind in (1, 3))
        return first + self.mask_bytes, third

    def size(self, kind: int, length: int | None = None) -> int:
        """Returns a payload's most bytes, by default for a whole micro-batch of prose."""
        length = length or self._usual
        if self._compact:
            return self._quantiser(kind, length).size + self._tail(kind, length)
        values = self._sequences * length * self._width
        return values * self._plain.itemsize + self._tail(kind, length)

    def length_of(self, kind: int, payload: bytes) -> int:
        """Returns the tokens in each of its sequences, or 0 if no trip has a payload that long."""
        return self._sized.get((kind, len(payload)), 0)

    def encode(
        self, kind: int, tensors: Tensor, opens: Tensor | None = None, outputs: Tensor | None = None
    ) -> list[bytes]:
        """One payload for each micro-batch of [N * B, T, D]."""
        length = tensors.shape[-2]
        matrices = tensors.detach().reshape(-1, self._sequences * length, self._width)
        if self._compact and len(matrices):
            encoder = self._encoder(kind, length)
            if isinstance(encoder, PredictedQuantiser) and outputs is not None:
                payloads = encoder.encode(matrices.float(), self._seeds, outputs.view_as(matrices))
            else:
                payloads = encoder.encode(matrices.float(), self._seeds)
        else:
            payloads = [_to_bytes(matrix, self._plain) for matrix in matrices]
        if opens is None:
            return [payload + bytes(self._tail(kind, length)) for payload in payloads]
        bits = np.packbits(opens.numpy().reshape(-1, matrices.shape[1]), axis=1)
        return [payload + own.tobytes() for payload, own in zip(payloads, bits, strict=True)]

    def decode(self, kind: int, payloads: list[bytes], device: str = "cpu") -> Tensor:
        """[N * B, T, D], from payloads of one length."""
        if not payloads:
            return torch.empty(0, self._usual, self._width, device=device)
        if not (length := self.length_of(kind, payloads[0])):
            raise CodecError(f"no trip has a payload of {len(payloads[0])} bytes")
        size = len(payloads[0])
        if any(len(each) != size and self.length_of(kind, each) == length for each in payloads):
            return torch.cat([self.decode(kind, [each], device) for each in payloads])
        payloads = [self._values(kind, payload) for payload in payloads]
        if self._compact:
            matrices = _dequantise(self._decoder(kind, size), payloads, device)
        else:
            count = self._sequences * length * self._width
            matrices = torch.stack([_from_bytes(p, self._plain, count) for p in payloads])
        return matrices.to(device).float().view(-1, length, self._width)

    def opens(self, activations: list[bytes]) -> Tensor:
        length = self.length_of(1, activations[0])
        return self.decode_masks([x[-self._tail(1, length) :] for x in activations], length)

    def decode_masks(self, masks: list[bytes], length: int) -> Tensor:
        """A bit for each position of each micro-batch, as [N * B, T]."""
        packed = np.frombuffer(b"".join(masks), np.uint8).reshape(len(masks), -1)
        bits = np.unpackbits(packed, axis=1, count=self._sequences * length)
        return torch.from_numpy(bits).bool().view(-1, length)

    def is_mask(self, mask: bytes, length: int) -> bool:
        """Tells whether it has a bit for each position of such a trip, and no other set."""
        spare = -self._sequences * length % 8
        return len(mask) == self._tail(1, length) and not int.from_bytes(mask) % 2**spare

    def _encoder(self, kind: int, length: int) -> _AnyQuantiser:
        own = self._predicted.get((kind, length)) if self.predicts else None
        return own or self._quantiser(kind, length)

    def _decoder(self, kind: int, size: int) -> _AnyQuantiser:
        length = self._sized[kind, size]
        is_usual = size == self.size(kind, length)
        return self._quantiser(kind, length) if is_usual else self._predicted[kind, length]

    def _quantiser(self, kind: int, length: int) -> Quantiser | LongRowQuantiser:
        if (kind, length) not in self._quantisers:
            shape = self._sequences * length, self._width, self._bits[kind - 1]
            self._quantisers[kind, length] = (
                LongRowQuantiser(*shape)
                if kind == 1
                else fastest_quantiser(*shape, centred=kind in (2, _DRAFT))
            )
        return self._quantisers[kind, length]

    def _tail(self, kind: int, length: int) -> int:
        return math.ceil(self._sequences * length / 8) if kind == 1 else 0

    def _values(self, kind: int, payload: bytes) -> bytes:
        """Returns a view, since a server's event loop checks every payload."""
        end = -self._tail(kind, self.length_of(kind, payload)) or None
        return cast(bytes, memoryview(payload)[:end])

    def check(self, kind: int, payload: bytes) -> bool:
        """Whether `decode` would take this payload."""
        if not (length := self.length_of(kind, payload)):
            return False
        size, payload = len(payload), self._values(kind, payload)
        if self._compact:
            return self._decoder(kind, size).check(payload)
        try:
            _from_bytes(payload, self._plain, self._sequences * length * self._width)
        except CodecError:
            return False
        return True

    def encode_change(self, flat: Tensor) -> bytes:
        """A client's summed updates. The error is unbiased, and the merge averages it away.

        Its signs seed the rounding. So a server can tell the same direction from a near one,
        which fresh noise would hide.
        """
        if not self._compact:
            return _to_bytes(flat, self._plain)
        signs = np.packbits((flat > 0).cpu().numpy()).tobytes()
        return _quantise_change(flat, random.Random(hashlib.sha256(signs).digest()))

    def decode_change(self, payload: bytes, size: int) -> Tensor:
        if not self._compact:
            return _from_bytes(payload, self._plain, size).float()
        flat, start = torch.empty(size), 0
        for piece in flat.split(_CHANGE_ROWS * _CHANGE_WIDTH):
            quantiser = _change_quantiser(len(piece))
            rows = _dequantise(quantiser, [payload[start : start + quantiser.size]], "cpu")
            piece.copy_(rows.flatten()[: len(piece)])
            start += quantiser.size
        if start != len(payload):
            raise CodecError(f"a change of {len(payload)} bytes, where {start} were expected")
        return flat

    def encode_block(self, flat: Tensor) -> bytes:
        """The shared client block. Servers keep it in fp32, so the rounding never adds up."""
        return _to_bytes(rounded(flat, self._weights), self._weights)

    def decode_block(self, payload: bytes, size: int) -> Tensor:
        return _from_bytes(payload, self._weights, size).float()

    def encode_untrained(self, flat: Tensor) -> bytes:
        """Offices draw a new adapter from the job's seed, so they need only a sample to check."""
        return self.encode_block(flat if self._sampled is None else flat[: self._sampled])

    def decode_whole(self, payload: bytes, layout: Layout) -> Tensor:
        """Whichever of those two it is."""
        if self._sampled is None or len(payload) != self._sampled * self._weights.itemsize:
            return self.decode_block(payload, layout.size)
        flat = layout.untrained_adapter(torch.Generator().manual_seed(self._job_seed))
        if not self.decode_block(payload, self._sampled).allclose(
            flat[: self._sampled], 0.01, 1e-6
        ):
            raise CodecError("its first weights are not those that this box's torch draws")
        return rounded(flat, self._weights).float()

    def encode_news(self, held: Tensor, shared: Tensor) -> tuple[bytes, Tensor]:
        """Brings clients from the block that they hold to the shared one, as nearly as is cheap.

        Also returns the next `held`. What the rounding leaves out is part of the next difference,
        so it never adds up.
        """
        if not self._compact:
            return self.encode_block(shared), shared
        news = _quantise_change(shared - held, self._seeds)
        return news, self.decode_news(held, news)

    def decode_news(self, held: Tensor, payload: bytes) -> Tensor:
        if self._compact:
            return held + self.decode_change(payload, len(held))
        return self.decode_block(payload, len(held))


def office_codec(job: Job, width: int) -> Codec:
    """Returns one for `Job.for_client`'s job. Without its kernel, predicting would be too slow."""
    codec = Codec(job, width)
    codec.predicts = bool(job.wire.predicted and trellis.kernel())
    return codec


def output_kind(draft: bool) -> int:
    return _DRAFT if draft else 2


def _change_quantiser(count: int) -> Quantiser:
    return fastest_quantiser(-(-count // _CHANGE_WIDTH), _CHANGE_WIDTH, _CHANGE_BITS, centred=False)


def _quantise_change(flat: Tensor, seeds: random.Random) -> bytes:
    payloads = []
    for piece in flat.detach().split(_CHANGE_ROWS * _CHANGE_WIDTH):
        rows = torch.constant_pad_nd(piece, (0, -len(piece) % _CHANGE_WIDTH))
        payloads += _change_quantiser(len(piece)).encode(rows.view(1, -1, _CHANGE_WIDTH), seeds)
    return b"".join(payloads)


def _dequantise(quantiser: _AnyQuantiser, payloads: list[bytes], device: str) -> Tensor:
    if not all(map(quantiser.check, payloads)):
        raise CodecError(f"a payload is not {quantiser.size} bytes with finite scales")
    return quantiser.decode(payloads, torch.device(device))


def _to_bytes(tensor: Tensor, dtype: torch.dtype) -> bytes:
    return tensor.detach().to(dtype).contiguous().view(-1).view(torch.uint8).cpu().numpy().tobytes()


def _from_bytes(payload: bytes, dtype: torch.dtype, count: int) -> Tensor:
    if len(payload) != count * dtype.itemsize:
        raise CodecError(f"{len(payload)} bytes, where {count * dtype.itemsize} were expected")
    if not count:
        return torch.empty(0, dtype=dtype)
    values = torch.frombuffer(bytearray(payload), dtype=dtype)
    if not all(abs(end.item()) <= LARGEST for end in values.aminmax()):
        raise CodecError(f"a payload holds a NaN or a number beyond {LARGEST:g}")
    return values


def held_out_codec(job: Job, width: int) -> Codec:
    """For held-out tensors 1 and 2: finer than training's, but far shorter than fp32."""
    wire = job.wire if job.wire.codec == "fp32" else Wire(bits=(HELD_OUT_BITS,) * 4)
    return Codec(replace(job, wire=wire), width)


def encode_news(codec: Codec, held: Tensor, shared: Tensor, layers: int) -> tuple[bytes, Tensor]:
    """A merge's change, layer by layer, for `first_layers`. Also returns the next `held`."""
    pairs = zip(_pieces(held, layers), _pieces(shared, layers), strict=True)
    payloads, pieces = zip(*(codec.encode_news(*pair) for pair in pairs), strict=True)
    return b"".join(payloads), torch.cat(pieces)


def decode_news(codec: Codec, held: Tensor, payload: bytes, layers: int) -> Tensor:
    pieces = _pieces(held, layers)
    size, spare = divmod(len(payload), len(pieces))
    if spare:
        raise CodecError(f"{len(payload)} bytes are no news of {len(pieces)} layers")
    parts = (payload[at * size : (at + 1) * size] for at in range(len(pieces)))
    return torch.cat([codec.decode_news(*pair) for pair in zip(pieces, parts, strict=True)])


_Bytes = TypeVar("_Bytes", bytes, memoryview)


def first_layers(payload: _Bytes, cut: int, layers: int) -> _Bytes:
    """Of news, or of a whole block. Offices have their own cuts only if the layers are alike."""
    return payload[: len(payload) * cut // layers]


def _pieces(flat: Tensor, layers: int) -> tuple[Tensor, ...]:
    return (flat,) if len(flat) % layers else flat.chunk(layers)
