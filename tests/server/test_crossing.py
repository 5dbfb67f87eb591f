"""A large block crosses between servers in bytes."""

import pytest
import torch
from tier_helpers import on_tier

from splitlap.job import Job, Model, with_settings
from splitlap.learning.kernels.builds import PORTABLE
from splitlap.learning.kernels.loader import compiled
from splitlap.learning.layout import Layout
from splitlap.server.checksums import Term, checksum, step_event
from splitlap.server.crossing import IN_BYTES_FROM, InBytes, crossing_for
from splitlap.server.replica import Replica

pytestmark = pytest.mark.timeout(120, method="thread")

JOB = with_settings(Job(Model("unused")), ["train.optimizer=soap", "train.learning_rate=0.01"])
LAYOUT = Layout(("down", "bias", "up"), ((8, 250), (5,), (250, 8)))
GRADIENTS = torch.randn(6, 7, LAYOUT.size, generator=torch.Generator().manual_seed(0))


@pytest.fixture(autouse=True, params=["kernel", "torch"])
def each_way(request, monkeypatch):
    if request.param == "torch":
        monkeypatch.setattr("splitlap.server.crossing.compiled", lambda *_: None)


@pytest.fixture
def small_is_large(monkeypatch):
    for name in "ROUNDED_FROM", "IN_BYTES_FROM":
        monkeypatch.setattr(f"splitlap.server.crossing.{name}", LAYOUT.size)


def train(servers, versions, upgraded):
    def work(collective):
        replica = Replica(
            LAYOUT, JOB, collective, torch.zeros(LAYOUT.size), None, upgraded=upgraded
        )
        events = []
        for number, gradients in enumerate(versions):
            replica.accumulate(own := gradients[collective.rank], 501, 1)
            replica.step(servers, 0)
            terms = [Term(checksum(own))]
            events.append(step_event(b"secret", "server", number, terms, replica.summed))
        return replica.weights, events

    return on_tier(servers, work)


@pytest.mark.usefixtures("small_is_large")
@pytest.mark.parametrize("servers", [2, 7])  # some of the seven have no piece
def test_replicas_stay_identical_and_near_and_their_checksums_add_up(servers):
    weights, events = zip(*train(servers, GRADIENTS, upgraded=True), strict=True)
    usual = train(servers, GRADIENTS, upgraded=False)[0][0]
    assert all(torch.equal(each, weights[0]) for each in weights)
    assert 0 < (weights[0] - usual).norm() < 0.1 * usual.norm()
    for step in zip(*events, strict=True):
        missing = sum(sum(each["terms"]) - each["sum"] for each in step)
        assert abs(missing) <= sum(each["tolerance"] for each in step)


@pytest.mark.usefixtures("small_is_large")
@pytest.mark.parametrize("value", [torch.inf, torch.nan])
def test_a_gradient_that_is_not_finite_stops_every_server(value):
    def work(collective):
        replica = Replica(LAYOUT, JOB, collective, torch.zeros(LAYOUT.size), None, upgraded=True)
        gradient = GRADIENTS[0, 0].clone()
        gradient[300] = 1 if collective.rank else value
        replica.accumulate(gradient, 128, 1)
        with pytest.raises(FloatingPointError):
            replica.step(3, 0)
        return replica.weights

    assert not any(weights.any() for weights in on_tier(3, work))


@pytest.mark.parametrize("scale", [0, 1e-20, 1, 1e30])
def test_one_large_value_leaves_the_rest_of_its_row(scale):
    values, crossing = scale * GRADIENTS[0, 0, :200].double(), InBytes([200])
    values[0] = scale * 300
    back = crossing.changed(torch.zeros(200), crossing.coded(values.float())).double()
    assert (back - values)[1:128].norm() <= 0.1 * values[1:128].norm()
    assert (back - values)[128:].norm() <= 0.01 * values[128:].norm()


@pytest.mark.parametrize(
    ("setting", "upgraded", "dtype"),
    [
        ("wire.codec=compact", True, torch.uint8),
        ("wire.codec=compact", False, torch.bfloat16),
        ("wire.codec=bf16", True, torch.bfloat16),
        ("wire.codec=fp32", True, torch.float32),
        ("train.optimizer=sgd", True, torch.bfloat16),
    ],
)
def test_only_a_tier_with_no_older_server_uses_bytes(setting, upgraded, dtype):
    job = with_settings(JOB, [setting])
    assert crossing_for(job, [IN_BYTES_FROM // 2] * 2, upgraded).dtype == dtype


@pytest.mark.parametrize("flags", [(), PORTABLE["AVX2"], None])
def test_every_build_adds_a_change_to_the_same_bits(flags, monkeypatch):
    crossing, (weights, step) = InBytes([LAYOUT.size]), GRADIENTS[0, :2]
    expected = crossing.changed(weights, sent := crossing.coded(step / 3))
    kernel = None if flags is None else compiled("crossing", *flags)
    monkeypatch.setattr("splitlap.server.crossing.compiled", lambda *_: kernel)
    assert torch.equal(crossing.changed(weights, sent), expected)
