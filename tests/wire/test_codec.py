import math
import random

import pytest
import torch
from torch import Tensor

from splitlap.job import Job, Model, Train, Wire
from splitlap.learning.layout import Layout
from splitlap.wire import quantiser
from splitlap.wire.codec import Codec, CodecError, first_layers

SLOTS = (1, 2, 3, 4)
KINDS = ("compact", "bf16", "fp32")
# The least mean squared error of a quantiser of a unit Gaussian (Max, 1960).
LLOYD_MAX = {1: 0.3634, 2: 0.1175, 3: 0.03455, 4: 0.009501, 5: 0.002505, 6: 0.000644, 7: 0.000163}


@pytest.fixture(autouse=True, params=["c", "torch"])
def kernel(request, monkeypatch):
    torch.manual_seed(0)
    if request.param == "torch":
        monkeypatch.setattr(quantiser, "compiled", lambda *_: None)


def make(kind="compact", width=128, bits=None, length=32, micro_batch=1, **train) -> Codec:
    job = Job(
        model=Model(name="unused"),
        train=Train(sequence_length=length, micro_batch=micro_batch, **train),
        wire=Wire(codec=kind, bits=bits and (bits,) * 4),
    )
    return Codec(job, width, seed=0)


def through(codec: Codec, kind: int, tensors: Tensor) -> Tensor:
    return codec.decode(kind, codec.encode(kind, tensors))


def error(decoded: Tensor, original: Tensor) -> float:
    return ((decoded - original).square().sum() / original.square().sum()).item()


@pytest.mark.parametrize("bits", LLOYD_MAX)
@pytest.mark.parametrize("width", [128, 257, 576, 2048])
def test_error_is_that_of_lloyd_max(bits, width):
    tensors = torch.randn(2, 32, width)
    unbiased = LLOYD_MAX[bits] / (1 - LLOYD_MAX[bits])
    for kind in (1, 3):
        assert error(through(make(width=width, bits=bits), kind, tensors), tensors) < 1.1 * unbiased


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("width", "length"), [(1, 2), (7, 3), (33, 5), (195, 9), (768, 4)])
def test_any_shape_has_an_exact_size_and_payloads_stand_alone(kind, width, length):
    codec = make(kind, width, 8, length, micro_batch=2)
    tensors = torch.randn(6, length, width)
    for kind in SLOTS:
        payloads = codec.encode(kind, tensors)
        assert [len(payload) for payload in payloads] == [codec.size(kind)] * 3
        together = codec.decode(kind, payloads)
        assert error(together, tensors) < 1e-3
        torch.testing.assert_close(codec.decode(kind, payloads[1:2]), together[2:4])
        assert codec.encode(kind, tensors[:0]) == []
        assert codec.decode(kind, []).shape == (0, length, width)


def test_side_information_is_small():
    codec = make(bits=4, length=128)
    assert [codec.size(kind) - 128 * 128 // 2 for kind in (1, 2, 3)] == [956 + 16, 408, 140]


@pytest.mark.parametrize("kind", [1, 3])
def test_error_averages_out_over_messages(kind):
    tensors = torch.randn(1, 32, 128)
    copies = through(make(bits=2), kind, tensors.expand(400, -1, -1))
    assert error(copies.mean(0), tensors[0]) < error(copies[0], tensors[0]) / 100


def test_like_tokens_in_one_message_get_unlike_errors():
    token = torch.randn(128)
    decoded = through(make(bits=2), 3, token.expand(1, 32, -1))[0]
    assert error(decoded.mean(0), token) < error(decoded[0], token) / 10


@pytest.mark.parametrize("kind", SLOTS)
def test_zero_rows_stay_zero(kind):
    tensors = torch.randn(3, 32, 128) + 5
    tensors[0, 10:] = tensors[1] = tensors[2, 1:] = 0
    decoded = through(make(bits=4), kind, tensors)
    assert torch.equal(decoded.any(-1), tensors.any(-1))
    assert error(decoded, tensors) < 0.02


@pytest.mark.parametrize("kind", [1, 4])
def test_a_huge_first_token_does_not_cost_the_others(kind):
    tensors = torch.randn(1, 32, 128)
    tensors[0, 0, :3] = 30_000
    assert error(through(make(bits=4), kind, tensors)[0, 1:], tensors[0, 1:]) < 0.012


@pytest.mark.parametrize("bits", [2, 3, 4])
@pytest.mark.parametrize("count", [1, 3, 12])
def test_massive_rows_err_little_more_than_the_others(bits, count):
    tensors, massive = torch.randn(2, 128, 256), torch.randperm(128)[:count]
    direction = 3 * torch.randn(256).index_fill_(0, torch.tensor([7, 90]), 700)
    tensors[0, massive] += direction * torch.linspace(1, 0.1, count).unsqueeze(1)
    errors = (through(make(width=256, bits=bits, length=128), 1, tensors) - tensors).norm(dim=2)
    assert errors[0].max() < 2.5 * errors[1].median()


def test_a_payload_that_names_no_row_is_refused():
    codec = make()
    payload = bytearray(codec.encode(1, torch.randn(1, 32, 128))[0])
    payload[-32 - 128 - 4 - codec.mask_bytes] = 32
    assert not codec.check(1, bytes(payload))


@pytest.mark.parametrize("scale", [1e-12, 1e-6, 1e6])
def test_scale_does_not_matter(scale):
    tensors = torch.randn(1, 32, 128) * scale
    for kind in (1, 3):
        assert error(through(make(bits=4), kind, tensors), tensors) < 0.012


def test_constant_activations_come_back():
    tensors = torch.full((1, 32, 128), 3.0)
    torch.testing.assert_close(through(make(), 1, tensors), tensors)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("bad", [math.nan, math.inf, -1e30])
def test_a_bad_number_spoils_only_its_own_payload(kind, bad):
    codec, tensors = make(kind), torch.randn(2, 32, 128)
    tensors[1, 5, 7] = bad
    for kind in SLOTS:
        payloads = codec.encode(kind, tensors)
        assert [codec.check(kind, payload) for payload in payloads] == [True, False]
        with pytest.raises(CodecError):
            codec.decode(kind, payloads)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.timeout(90)
@pytest.mark.usefixtures("memory_cap")
def test_fuzzed_payloads_are_refused_or_finite(kind):
    codec, draw, outcomes = make(kind, width=12, length=3), random.Random(1), set()
    for _ in range(1500):
        kind = draw.choice(SLOTS)
        payload = bytearray(codec.encode(kind, torch.randn(1, 3, 12))[0])
        start = draw.randrange(len(payload))
        length = draw.choice([1, 4, 20])
        payload[start : start + length] = draw.choice(
            [draw.randbytes(length), bytes(length), b"\xff" * length, b""]
        )
        outcomes.add(accepted := codec.check(kind, bytes(payload)))
        if accepted:
            assert codec.decode(kind, [bytes(payload)]).square().sum().isfinite()
        else:
            with pytest.raises(CodecError):
                codec.decode(kind, [bytes(payload)])
    assert outcomes == {True, False}


@pytest.mark.parametrize("size", [1, 1000, 600_001])
def test_changes_are_small_and_close(size):
    codec, change = make(), torch.randn(size) * 1e-3
    payload = codec.encode_change(change)
    assert len(payload) < 0.52 * size + 100
    assert error(codec.decode_change(payload, size), change) < 0.011
    assert not codec.decode_change(codec.encode_change(change * 0), size).any()


@pytest.mark.parametrize("kind", KINDS)
def test_the_rounding_of_news_does_not_add_up(kind):
    codec, generator = make(kind), torch.Generator().manual_seed(0)
    held = shared = torch.zeros(4096)
    for _ in range(200):
        shared = shared + torch.randn(4096, generator=generator)
        held = codec.decode_news(held, codec.encode_news(held, shared)[0])
        assert (held - shared).square().mean().sqrt() < 0.12


@pytest.mark.parametrize("kind", KINDS)
def test_blocks_and_changes_of_the_wrong_length_are_refused(kind):
    codec, flat = make(kind), torch.randn(1000)
    assert error(codec.decode_block(codec.encode_block(flat), 1000), flat) < 1e-6
    pairs = [(codec.encode_change, codec.decode_change), (codec.encode_block, codec.decode_block)]
    for encode, decode in pairs:
        for payload in (b"", encode(flat)[:-1], encode(flat) + b"\0", encode(flat / 0)):
            with pytest.raises(CodecError):
                decode(payload, 1000)


@pytest.mark.parametrize("kind", KINDS)
def test_an_office_draws_the_untrained_block_and_checks_it_against_a_sample(kind):
    def codec(seed=3, **model):
        return Codec(Job(Model("unused", **model), seed=seed, wire=Wire(codec=kind)), 128)

    def layout(layers):
        return Layout(
            tuple(f"{n}.lora_{x}.weight" for n in range(layers) for x in "AB"),
            ((4, 128), (128, 4)) * layers,
        )

    server, office = codec(client_layers=3), codec(client_layers=2)
    flat = layout(3).untrained_adapter(torch.Generator().manual_seed(3))
    sample, whole = (
        first_layers(x(flat), 2, 3) for x in (server.encode_untrained, server.encode_block)
    )
    assert len(sample) <= 32
    assert torch.equal(*(office.decode_whole(each, layout(2)) for each in (sample, whole)))
    with pytest.raises(CodecError, match="first weights"):
        codec(seed=4, client_layers=2).decode_whole(sample, layout(2))
    for undrawn in (codec(adapter="full"), codec(start_from="an adapter")):
        assert undrawn.encode_untrained(flat) == undrawn.encode_block(flat)


def test_fp32_is_lossless():
    codec, tensors = make("fp32"), torch.randn(2, 128, 32).mT
    flat = tensors.flatten()
    assert torch.equal(through(codec, 1, tensors), tensors)
    assert torch.equal(codec.decode_change(codec.encode_change(flat), len(flat)), flat)
    assert torch.equal(codec.decode_block(codec.encode_block(flat), len(flat)), flat)


def test_only_a_coarse_output_in_a_refreshing_job_needs_cancelling():
    assert make(bits=2).cancels_output_error and make().cancels_output_error
    assert make(bits=2, mode="sync").cancels_output_error
    others = [make(bits=6), make(bits=2, correction="none")]
    assert not any(codec.cancels_output_error for codec in [*others, make("bf16", bits=2)])


@pytest.mark.parametrize("bits", range(1, 9))
@pytest.mark.parametrize("width", [33, 576])
def test_a_node_without_a_compiler_reads_and_writes_the_same_payloads(bits, width, monkeypatch):
    first = make(width=width, bits=bits, length=21)
    monkeypatch.setattr(quantiser, "compiled", lambda *_: None)
    second = make(width=width, bits=bits, length=21)
    tensors = torch.randn(2, 21, width) * torch.rand(width) + torch.randn(width)
    tensors[0, 15:] = 0
    for kind in (1, 3):
        payloads = first.encode(kind, tensors)
        decoded = first.decode(kind, payloads)
        torch.testing.assert_close(second.decode(kind, payloads), decoded)
        assert error(first.decode(kind, second.encode(kind, tensors)), decoded) < 1e-4
