"""A round of a large adapter trains only its first ranks."""

import pytest
import torch
from tier_helpers import on_tier

from splitlap.job import Job, Model, Train, Wire, with_settings
from splitlap.learning.first_ranks import FirstRanks, ranks_of_round
from splitlap.learning.layout import Layout
from splitlap.server.replica import Replica
from splitlap.server.round_replica import RoundReplica
from splitlap.storage.tensor_files import read_sealed, to_file

pytestmark = pytest.mark.timeout(120, method="thread")

WIDTH, RANK, RANKS, RATE = 512, 128, 32, 1e-3


def layout_of(rank, width=WIDTH, layers=2):
    names = tuple(f"layers.{layer}.q.lora_{x}.weight" for layer in range(layers) for x in "AB")
    return Layout(names, ((rank, width), (width, rank)) * layers)


def job_of(rank=RANK, rate=RATE):
    train = Train(learning_rate=rate, optimizer="soap", sequence_length=64)
    return Job(Model("unused", lora_rank=rank), train=train, wire=Wire("fp32"))


LAYOUT = layout_of(RANK)
FIRST = FirstRanks(LAYOUT, RANKS)


def drawn(*shape):
    return torch.randn(*shape, generator=torch.Generator().manual_seed(sum(shape))) / 50


def generation(servers, make, gradients):
    """Returns the whole block after those steps, and the state as a checkpoint would give it."""

    def run(collective):
        replica = make(collective)
        for gradient in gradients:
            if not collective.rank:
                replica.accumulate(gradient, 64, 1)
            replica.step(1, 0)
        weights = replica.weights
        whole = replica.whole(weights, weights[:0]) if hasattr(replica, "whole") else weights
        return whole, read_sealed(to_file(replica.optimizer_state()))

    return on_tier(servers, run)[-1]


def main_pass(servers, gradients, weights, state):
    return generation(servers, lambda x: Replica(LAYOUT, job_of(), x, weights, state), gradients)


def round_(servers, gradients, weights, state):
    def make(collective):
        return RoundReplica(FIRST, job_of(), collective, weights, state, WIDTH)

    return generation(servers, make, gradients)


def test_only_a_block_that_is_slow_to_exchange_is_cut_down():
    of_phi = layout_of(128, 2048, 198)
    assert ranks_of_round(job_of(), of_phi) == 32
    assert ranks_of_round(job_of(), LAYOUT) == 0
    assert ranks_of_round(job_of(), layout_of(128, 8192, 500)) == 16
    assert ranks_of_round(job_of(16), layout_of(16, 8192, 500)) == 0
    for key in "train.optimizer=sgd", "train.correction=none":
        assert ranks_of_round(with_settings(job_of(), [key]), of_phi) == 0


def test_the_first_ranks_learn_as_an_adapter_of_their_own_and_the_rest_stay():
    start, gradients = drawn(LAYOUT.size), drawn(4, FIRST.layout.size)
    after, _ = round_(3, gradients, start, {})

    def small(collective):
        return Replica(layout_of(RANKS), job_of(RANKS, 2 * RATE), collective, FIRST.take(start), {})

    expected, _ = generation(3, small, gradients)
    assert torch.equal(FIRST.take(after), expected)
    assert (after != start).sum() == (expected != FIRST.take(start)).sum() > 0.9 * len(expected)
    views = LAYOUT.views(after - start)
    assert not views[LAYOUT.names[0]][RANKS:].any()
    assert not views[LAYOUT.names[1]][:, RANKS:].any()


def test_a_round_that_is_stopped_goes_on_as_it_would_have():
    before, gradients = main_pass(2, drawn(2, LAYOUT.size), drawn(LAYOUT.size), {}), drawn(6, 65536)
    whole, state = round_(2, gradients, *before)
    resumed, same = round_(3, gradients[3:], *round_(1, gradients[:3], *before))
    assert (resumed - whole).norm() < 1e-3 * (whole - before[0]).norm()
    assert int(state["steps"]) == int(same["steps"]) == 8


def test_the_main_pass_gets_its_moments_back_but_not_its_old_momentum():
    weights, state = main_pass(2, drawn(3, LAYOUT.size), drawn(LAYOUT.size), {})
    _, after = main_pass(2, [], *round_(3, drawn(2, FIRST.layout.size), weights, state))
    assert after.keys() == state.keys()
    for label in state.keys() - {"steps"}:
        if label.endswith("/momentum"):
            assert state[label].any()
            assert not after[label].any()
        else:
            assert torch.equal(after[label], state[label])


def test_only_the_rounds_own_state_crosses_for_a_checkpoint():
    weights, state = main_pass(2, drawn(2, LAYOUT.size), drawn(LAYOUT.size), {})

    def parts(collective):
        replica = RoundReplica(FIRST, job_of(), collective, weights, state, WIDTH)
        return replica.own_part(), replica.optimizer_state()

    for own, whole in on_tier(2, parts):
        assert own.keys() & state.keys() == {"steps", "fullest"}
        assert whole.keys() > state.keys()
