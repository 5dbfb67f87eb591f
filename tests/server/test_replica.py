import pytest
import torch
from msgspec.structs import replace
from tier_helpers import on_tier

from splitlap.job import Job, Model, OwnCut, Train, Wire
from splitlap.learning.layout import Layout
from splitlap.learning.optimizer import BlockOptimizer, server_step
from splitlap.protocol.ledger import Record
from splitlap.protocol.tier_messages import Close
from splitlap.server.replica import Merging, Replica
from splitlap.server.shared_block import PartialMerge, SharedBlock
from splitlap.storage.contents import Contents

pytestmark = pytest.mark.timeout(120, method="thread")

LAYOUT = Layout(("down", "bias", "up"), ((4, 24), (5,), (24, 4)))
GRADIENTS = torch.randn(8, 6, LAYOUT.size, generator=torch.Generator().manual_seed(0)) * 100
TOKENS = [5, 500, 128, 1, 77, 128]


def train(size, job, versions, weights=None, state=None):
    def work(collective):
        start = torch.ones(LAYOUT.size) if weights is None else weights
        replica = Replica(LAYOUT, job, collective, start, state)
        for gradients in versions:
            for index in range(collective.rank, len(TOKENS), size):
                replica.accumulate(gradients[index], TOKENS[index], 1)
            replica.step(batch=len(TOKENS), progress=0)
        return replica.weights, replica.optimizer_state()

    return on_tier(size, work)


def make_job(**train) -> Job:
    return Job(
        model=Model(name="unused"), train=Train(learning_rate=0.1, sequence_length=128, **train)
    )


@pytest.mark.parametrize("size", [1, 2, 7])
@pytest.mark.parametrize("settings", [{}, {"correction": "precondition"}, {"optimizer": "sgd"}])
def test_any_tier_gives_one_optimizers_result_on_identical_replicas(size, settings):
    job, expected = make_job(**settings), torch.ones(LAYOUT.size)
    optimizer = BlockOptimizer(LAYOUT, job)
    for gradients in GRADIENTS:
        expected += optimizer.change(gradients.sum(0), server_step(job, 0, sum(TOKENS), 1))
    results = train(size, job, GRADIENTS)
    torch.testing.assert_close(results[0][0], expected)
    torch.testing.assert_close(results[0][1], optimizer.state())
    assert all(torch.equal(weights, results[0][0]) for weights, _ in results)


def test_the_whole_blocks_norm_clips_every_servers_part():
    scales = torch.tensor([1e-3, 1e-3, 1, 1, 1e-3, 1e-3, 1e19, 1e-3])
    versions = GRADIENTS * scales.view(-1, 1, 1)
    job, expected = make_job(), torch.ones(LAYOUT.size)
    optimizer = BlockOptimizer(LAYOUT, job)
    for gradients in versions:
        expected += optimizer.change(gradients.sum(0), server_step(job, 0, sum(TOKENS), 1))
    for weights, state in train(3, job, versions):
        torch.testing.assert_close(weights, expected)
        torch.testing.assert_close(state, optimizer.state())


def test_an_overflow_in_one_servers_part_stops_them_all_and_spoils_none():
    job, spoilt = make_job(), GRADIENTS[0, 0].clone()
    spoilt[0] = torch.inf

    def work(collective):
        replica = Replica(LAYOUT, job, collective, torch.ones(LAYOUT.size), None)
        replica.accumulate(GRADIENTS[0, 1] if collective.rank else spoilt, 128, 1)
        with pytest.raises(FloatingPointError):
            replica.step(batch=3, progress=0)
        return replica.weights, replica.optimizer_state()

    for results in on_tier(3, work):
        torch.testing.assert_close(results, train(1, job, [])[0], rtol=0, atol=0)


@pytest.mark.parametrize("size", [2, 7])
@pytest.mark.parametrize("scale", [1e-3, 1])  # unclipped and clipped
def test_a_large_block_steps_in_16_bits_on_identical_replicas(size, scale, monkeypatch):
    job, versions = make_job(), GRADIENTS * scale
    exact = train(size, job, versions)[0][0] - 1
    monkeypatch.setattr("splitlap.server.crossing.ROUNDED_FROM", LAYOUT.size)
    results = [weights for weights, _ in train(size, job, versions)]
    assert 0 < (results[0] - 1 - exact).norm() < 0.01 * exact.norm()
    assert all(torch.equal(weights, results[0]) for weights in results)
    in_fp32 = Job(model=job.model, train=job.train, wire=Wire(codec="fp32"))
    assert torch.equal(train(size, in_fp32, versions)[0][0] - 1, exact)


def test_counts_of_tokens_are_not_rounded_with_the_gradients(monkeypatch):
    monkeypatch.setattr("splitlap.server.crossing.ROUNDED_FROM", LAYOUT.size)

    def work(collective):
        start = torch.zeros(LAYOUT.size)
        replica = Replica(LAYOUT, make_job(optimizer="sgd"), collective, start, None)
        replica.accumulate(torch.full_like(start, 10.0), tokens=1, count=257)
        return replica.step(batch=2 * 257, progress=0)

    for weights in on_tier(2, work):
        assert (weights == -1).all()


def test_state_reloads_on_another_number_of_servers():
    job = make_job()
    weights, state = train(3, job, GRADIENTS[:4])[0]
    torch.testing.assert_close(train(2, job, [], weights, state)[1][1], state, rtol=0, atol=0)
    resumed = train(2, job, GRADIENTS[4:], weights, state)[0]
    torch.testing.assert_close(resumed, train(1, job, GRADIENTS)[0])


def test_the_state_of_one_version_is_gathered_after_the_tier_has_stepped_on():
    def work(collective):
        replica = Replica(
            LAYOUT, make_job(optimizer="soap"), collective, torch.ones(LAYOUT.size), None
        )
        states = []
        for gradients in GRADIENTS[:2]:
            replica.accumulate(gradients[collective.rank], 128, 1)
            replica.step(batch=3, progress=0)
            states.append((replica.own_part(), replica.optimizer_state()))
        return replica.gathered_beside(states[0][0], None), states[0][1]

    for later, then in on_tier(3, work):
        torch.testing.assert_close(later, then, rtol=0, atol=0)


def test_a_short_version_steps_short_and_an_empty_one_not_at_all():
    def work(collective):
        start = torch.zeros(LAYOUT.size)
        replica = Replica(LAYOUT, make_job(optimizer="sgd"), collective, start, None)
        replica.accumulate(torch.zeros(LAYOUT.size), tokens=0, count=1)
        assert not replica.step(batch=4, progress=0).any()
        if collective.rank == 1:
            replica.accumulate(torch.full((LAYOUT.size,), 10.0), tokens=10, count=1)
        return start, replica.step(batch=4, progress=0)

    for start, weights in on_tier(2, work):
        assert not start.any()
        torch.testing.assert_close(weights, torch.full_like(weights, -0.1 / 4))


@pytest.mark.parametrize(
    ("width", "ages", "steps"),
    [(None, 0, 30), (128, 2, 30), (None, 2, 120)],  # a lag shortens the step
)
def test_soap_learns_alike_on_any_tier_and_every_server_has_the_same_state(width, ages, steps):
    job, target = make_job(optimizer="soap"), GRADIENTS[0, 0] / 100

    def work(collective):
        replica = Replica(
            LAYOUT, job, collective, torch.zeros(LAYOUT.size), None, shared_width=width
        )
        for _ in range(steps):
            if collective.rank == collective.size - 1:
                replica.accumulate((replica.weights - target) / 100, 1, 8, age_sum=ages)
            replica.step(batch=8, progress=0, share=0.5)
        return replica.weights, replica.optimizer_state()

    ((alone, state),) = on_tier(1, work)
    assert (alone - target).norm() < 0.9 * target.norm()
    for weights, theirs in on_tier(4, work):
        assert torch.equal(weights, alone)
        torch.testing.assert_close(theirs, state, rtol=0, atol=0)


def weights_of_merges(merges, drift=0, **model):
    """In each of three layers. Each token's gradient is 1, so a micro-batch is worth one rate.

    A merge is a list of (server, whether it ran the layers past the cut, cut, tokens, trips).
    A rehearsal's mean gradient is `drift`.
    """
    job = make_job(optimizer="sgd")
    job = replace(job, model=replace(job.model, client_layers=3, **model))
    layout = Layout(("first", "second", "third"), ((4, 6),) * 3)
    nothing = torch.zeros(layout.size)

    def work(collective):
        weights, state = nothing, {}
        for merge in merges:  # with a restart before each
            start = Contents(Record(), job, weights, nothing, {}, (layout, layout), state)
            block = SharedBlock(job, start, collective, 128)
            part = PartialMerge.empty(layout.size, job)
            for server, served, cut, tokens, trips in merge:
                gradient = nothing + tokens * trips
                if server == collective.rank and served:
                    part.add_served(gradient[24 * cut :], [(cut, tokens)] * trips)
                    part.rehearsed += nothing + drift * trips
                elif server == collective.rank:
                    part.add(gradient[: 24 * cut], tokens * trips, trips)
            block.merge(part, 0, Close(1, 0, True, None, 1))
            weights, state = block.replica.weights, block.replica.optimizer_state()
        return weights

    first, second = on_tier(2, work)
    assert torch.equal(first, second)
    return (first.view(3, -1).mean(1) / -job.rate).tolist()


OWN_CUTS = (OwnCut("prose", 1, 4), OwnCut("", 3, 4))
ANSWERS = 1, False, 3, 1, 20
SERVED_PROSE, SENT_PROSE = (0, True, 1, 512, 1), (0, False, 1, 512, 1)


def test_no_micro_batch_counts_more_than_once_beside_an_office_of_short_answers():
    assert weights_of_merges([[ANSWERS, (0, False, 3, 512, 1)]]) == pytest.approx([21] * 3)


@pytest.mark.parametrize(
    ("merges", "expected"),
    [
        ([[ANSWERS, SERVED_PROSE]], [20, 21, 21]),
        ([[ANSWERS, SENT_PROSE]], [21, 20, 20]),
        ([[ANSWERS, SERVED_PROSE, SENT_PROSE]], [21, 21, 21]),
        ([[ANSWERS, SERVED_PROSE], [ANSWERS, SENT_PROSE]], [41, 41, 41]),
        ([[SERVED_PROSE], [ANSWERS]], [20, 21, 21]),  # the first one waits
        ([[SENT_PROSE] * 8], [8, 0, 0]),
    ],
)
def test_with_own_cuts_each_layer_counts_each_of_its_micro_batches_once(merges, expected):
    assert weights_of_merges(merges, cuts=OWN_CUTS) == pytest.approx(expected)


def test_a_rehearsal_for_prose_is_not_divided_by_the_tokens_of_short_answers():
    merges = [[ANSWERS, (0, True, 3, 512, 1)]]
    assert weights_of_merges(merges, drift=0.5, rehearsal=0.5) == pytest.approx([20.5] * 3)


def test_with_own_cuts_too_a_rehearsal_has_its_share_of_each_served_trip_and_shrinks_none():
    merges, model = [[ANSWERS, SERVED_PROSE]], {"cuts": OWN_CUTS, "rehearsal": 0.5}
    assert weights_of_merges(merges, drift=0.5, **model) == pytest.approx([20.5, 21.5, 21.5])


def test_short_answers_count_in_full_while_a_server_that_rehearses_runs_prose():
    prose = 0, True, 3, 512, 1  # its rehearsal adds nothing, as before the model has drifted
    assert weights_of_merges([[ANSWERS, prose]], rehearsal=0.5) == pytest.approx([20] * 3)


def test_a_merge_too_small_to_hide_its_words_waits_for_more_even_across_a_restart():
    job, gradients = make_job(), GRADIENTS[0] / 1000
    assert job.fewest_merged == 8

    def merge(size, gradient, count, state=None, age_sum=0):
        def work(collective):
            replica = Replica(
                LAYOUT, job, collective, torch.zeros(LAYOUT.size), state, shared_width=128
            )
            if collective.rank == 0:
                replica.accumulate(gradient, 128 * count, count, age_sum)
            return replica.step(batch=8, progress=0), replica.optimizer_state()

        return on_tier(size, work)[-1]

    weights, state = merge(7, gradients[0], 7)
    assert not weights.any()
    late, emptied = merge(2, gradients[1], 1, state)
    together, expected = merge(1, gradients[0] + gradients[1], 8, age_sum=7 / 8)
    assert late.all() and torch.equal(late, together) and emptied.keys() == expected.keys()


def test_a_job_of_very_little_text_trains_the_shared_block(monkeypatch):
    monkeypatch.setattr("splitlap.learning.optimizer.filled", lambda gradient, _: gradient)
    trips, job = 57, Job(model=Model(name="unused"), train=Train(sequence_length=512))

    def work(collective):
        replica = Replica(LAYOUT, job, collective, torch.zeros(LAYOUT.size), None, shared_width=128)
        for trip in range(trips):  # each has one short pair
            replica.accumulate(GRADIENTS[0, 0] / 1000, 5, 1, padding=0.95)
            replica.step(1, trip / trips, merging=Merging(steps_all=trip == trips - 1))
        return replica.weights

    assert on_tier(1, work)[0].any()


def test_padding_hides_no_words_even_across_a_restart():
    def merge(count, padding, state=None):
        def work(collective):
            start = torch.zeros(LAYOUT.size)
            replica = Replica(LAYOUT, make_job(), collective, start, state, shared_width=128)
            if collective.rank == 0:
                replica.accumulate(GRADIENTS[0, 0] / 1000, count, count, padding=padding)
            return replica.step(batch=8, progress=0).any(), replica.optimizer_state()

        return on_tier(2, work)[-1]

    assert merge(8, 0.4)[0]
    stepped, state = merge(20, 19)
    assert not (stepped or merge(6, 0, state)[0])
    assert merge(7, 0, state)[0]
