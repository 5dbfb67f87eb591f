"""The code that predicts rows: its error, its twin in torch, and what it makes of bad payloads."""

import math
import random
import zlib

import pytest
import torch

from splitlap.learning.kernels.builds import AVX2
from splitlap.learning.kernels.loader import compiled
from splitlap.wire import trellis
from splitlap.wire.predicted import CRC_BYTES, PredictedQuantiser

CPU = torch.device("cpu")

pytestmark = pytest.mark.skipif(not trellis.kernel(), reason="torch alone codes too slowly")


@pytest.fixture(autouse=True)
def seeded():
    torch.manual_seed(0)


def wordy(rows, width):
    """Rows that repeat a few words, each time a little changed."""
    words = torch.randn(rows // 4 + 1, width)
    return (words[torch.randint(len(words), (rows,))] + 0.2 * torch.randn(rows, width))[None]


def through(matrices, bits, outputs=None, centred=False):
    quantiser = PredictedQuantiser(*matrices.shape[1:], bits, activations=centred)
    payloads = quantiser.encode(matrices, random.Random(0), outputs)
    assert all(map(quantiser.check, payloads))
    return quantiser.decode(payloads, CPU)


def error(decoded, original):
    return float((decoded - original).square().sum() / original.square().sum())


@pytest.mark.parametrize("bits", [0.5, 1, 1.7, 3, 4.4, 7])
def test_noise_is_coded_within_a_quarter_of_a_bit_of_the_bound_for_each_stage(bits):
    noise, lost = torch.randn(1, 64, 1024), bits / 65 + 0.25 * math.ceil(bits / 4.5) * min(1, bits)
    assert error(through(noise, bits), noise) < 1 / (4 ** (bits - lost - 0.05) - 1)


def test_rows_that_repeat_cost_little():
    rows, noise = wordy(256, 256), torch.randn(1, 256, 256)
    assert error(through(rows, 2), rows) < error(through(noise, 2), noise) / 4


@pytest.mark.parametrize("cancels", [False, True])
def test_the_error_averages_out_over_messages(cancels):
    rows = wordy(32, 128) * torch.logspace(0, -2, 32)[:, None]
    outputs = wordy(32, 128).expand(200, -1, -1) if cancels else None
    copies = through(rows.expand(200, -1, -1), 2, outputs)
    assert error(copies.mean(0), rows[0]) < error(copies[0], rows[0]) / 100


def test_the_errors_of_tokens_with_like_outputs_cancel():
    rows, outputs = torch.randn(1, 128, 256), torch.randn(4, 256).repeat(32, 1)[None]
    plain, mixed = ((through(rows, 2, x) - rows).view(32, 4, -1).sum(0) for x in (None, outputs))
    assert mixed.norm() < plain.norm() / 2


@pytest.mark.parametrize("count", [1, 3, 12])
def test_massive_rows_err_little_more_than_the_others(count):
    rows, massive = torch.randn(1, 128, 256), torch.randperm(128)[:count]
    direction = 3 * torch.randn(256).index_fill_(0, torch.tensor([7, 90]), 700)
    rows[0, massive] += direction * torch.linspace(1, 0.1, count).unsqueeze(1)
    errors = (through(rows, 3, centred=True) - rows).norm(dim=2)
    assert errors.max() < 2.5 * errors.median() < 2.5 * 4


@pytest.mark.parametrize("seed", range(40))
def test_any_rows_come_back_and_zeros_stay_zero(seed):
    draw = random.Random(seed)
    count, width = draw.choice([1, 2, 7, 33, 513, 1030]), draw.choice([64, 67, 130])
    rows = draw.choice([wordy(count, width), torch.randn(width).repeat(1, count, 1)])
    rows *= 10 ** (draw.uniform(-9, 3) + draw.choice([0, 1, 4]) * torch.rand(count, 1))
    rows *= torch.rand(count, 1) < draw.choice([0, 0.05, 0.7, 1, 1])
    is_first = draw.random() < 0.5
    outputs = None if is_first else draw.choice([0, 1]) * wordy(count, width)
    decoded = through(rows, 3 + 20 / count, outputs, is_first)
    assert torch.equal(decoded.any(-1), rows.any(-1))
    assert not rows.any() or error(decoded, rows) < 0.12


@pytest.mark.parametrize("bad", [math.nan, math.inf, -1e30, 1e14])
@pytest.mark.parametrize("activations", [False, True])
def test_a_bad_number_spoils_only_its_own_payload(bad, activations):
    quantiser, rows = PredictedQuantiser(32, 64, 3, activations=activations), torch.randn(2, 32, 64)
    rows[1, 5, 7] = bad
    assert [*map(quantiser.check, quantiser.encode(rows, random.Random(0)))] == [True, False]


@pytest.mark.parametrize("bits", [1.3, 3, 7])
@pytest.mark.parametrize("build", [None, AVX2])
def test_torch_and_each_build_write_and_read_the_same_code(monkeypatch, bits, build):
    rows = wordy(40, 131) * torch.logspace(0, -2, 40)[:, None]
    quantiser, outputs = PredictedQuantiser(40, 131, bits, activations=False), wordy(40, 131)
    ours = quantiser.encode(rows, random.Random(0), outputs)
    with monkeypatch.context() as other:
        other.setattr(trellis, "compiled", lambda name, *_: build and compiled(name, *build))
        other.setattr(trellis, "kernel", trellis.kernel.__wrapped__)
        both = ours + quantiser.encode(rows, random.Random(0), outputs)
        theirs = quantiser.decode(both, CPU)
    torch.testing.assert_close(quantiser.decode(both, CPU), theirs)
    assert error(theirs[1], rows) == pytest.approx(error(theirs[0], rows), rel=0.1)


def test_a_damaged_payload_is_refused_and_one_with_a_true_checksum_is_harmless(monkeypatch):
    quantiser, draw, taken = PredictedQuantiser(24, 64, 4, activations=True), random.Random(0), []
    (whole,) = quantiser.encode(wordy(24, 64), draw)
    assert not quantiser.check(whole[:-1]) and not quantiser.check(whole + b"\0")
    for _ in range(400):
        payload, at = bytearray(whole), draw.randrange(CRC_BYTES, len(whole))
        for place in range(at, min(len(whole), at + draw.choice([1, 4, 1000]))):
            payload[place] ^= draw.randrange(1, 256)
        assert not quantiser.check(bytes(payload))
        payload[:CRC_BYTES] = zlib.crc32(payload[CRC_BYTES:]).to_bytes(CRC_BYTES)
        taken += filter(quantiser.check, [bytes(payload)])
    assert 300 < len(taken) < 400
    decoded = quantiser.decode(taken, CPU)
    assert decoded.square().sum((1, 2)).isfinite().all()
    monkeypatch.setattr(trellis, "kernel", lambda: None)
    assert max(map(error, quantiser.decode(taken[:40], CPU), decoded)) < 1e-8
