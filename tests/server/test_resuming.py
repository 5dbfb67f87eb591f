"""A job that stops, saves and resumes, on any number of servers, trains as if it had not."""

import random
from itertools import pairwise

import pytest
import torch
from tier_helpers import on_tier

from splitlap.job import Job, Model, Train, Wire
from splitlap.learning.layout import Layout
from splitlap.server.replica import Replica
from splitlap.storage.tensor_files import read_sealed, to_file

pytestmark = pytest.mark.timeout(120, method="thread")

NAMES = tuple(f"layers.{layer}.q.lora_{side}.weight" for layer in range(2) for side in "AB")
LAYOUT = Layout(NAMES, ((16, 64), (64, 16)) * 2)
STEPS, BATCH, LENGTH = 60, 32, 64
KINDS = {
    "soap": {"optimizer": "soap"},
    "boosted": {"optimizer": "soap", "steady_boost": 4},
    "lagged": {"optimizer": "soap", "max_lag": 2},
    "shared": {"optimizer": "soap"},
    "adam": {"optimizer": "adam"},
    "muon": {"correction": "precondition"},
}


def trained(kind: str, codec: str, seed: int, stops=0, dtype=torch.float32) -> torch.Tensor:
    """The gradients drift, are steady in part, and span two powers of ten. Batches vary."""
    train = Train(learning_rate=2e-3, sequence_length=LENGTH, **KINDS[kind])
    model = Model("unused", client_layers=2, lora_rank=16, learns_a=True)
    job, draw = Job(model, train=train, wire=Wire(codec)), random.Random(seed)
    torch.manual_seed(seed)
    mixing = torch.linalg.qr(torch.randn(16, 16))[0] * torch.logspace(-3, -1, 16)[:, None]
    noise, drift = torch.randn(2, STEPS, LAYOUT.size // 16, 16)
    gradients = ((noise + 2 * drift[0] + 0.2 * drift.cumsum(0)) @ mixing).flatten(1)
    gradients = gradients.to(dtype).float()
    counts = [draw.randint(BATCH // 2, BATCH) for _ in range(STEPS)]
    weights, file = torch.zeros(LAYOUT.size), to_file({})

    def generation(collective):
        width = 64 if kind == "shared" else None
        replica = Replica(LAYOUT, job, collective, weights, read_sealed(file), shared_width=width)
        for at in steps:
            if collective.rank == at % collective.size:
                tokens = counts[at] * LENGTH
                replica.accumulate(gradients[at] * tokens, tokens, counts[at])
            replica.step(BATCH, at / STEPS)
        return replica.weights, to_file(replica.optimizer_state())

    for ends in pairwise([0, *sorted(draw.sample(range(1, STEPS), stops)), STEPS]):
        steps = range(*ends)
        weights, file = draw.choice(on_tier(draw.randint(1, 5) if stops else 1, generation))
    return weights


def distance(one: torch.Tensor, other: torch.Tensor) -> float:
    return float((one - other).norm() / other.norm())


@pytest.mark.parametrize("kind", KINDS)
def test_eight_stops_change_nothing_with_the_exact_codec(kind):
    assert distance(trained(kind, "fp32", 0, stops=8), trained(kind, "fp32", 0)) < 1e-4


@pytest.mark.parametrize("kind", KINDS)
def test_eight_stops_change_about_as_much_as_gradients_in_16_bits_do(kind):
    """SOAP's bases amplify any rounding, so the measure is one that every tier has anyway."""
    expected, rounded, resumed = (
        torch.cat([trained(kind, "compact", seed, **how) for seed in range(3)])
        for how in ({}, {"dtype": torch.bfloat16}, {"stops": 8})
    )
    assert distance(resumed, expected) < 2.5 * distance(rounded, expected)
    assert abs(resumed @ expected / (expected @ expected) - 1) < 0.04
