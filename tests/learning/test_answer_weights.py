"""Short answers weigh more in the server block, and no more than before in the shared one."""

import random
from itertools import pairwise

import pytest
import torch
from msgspec.structs import replace
from test_packed_neighbours import Office
from tiny_models import relative_error

from splitlap.job import Job, Model, OwnCut, continued, with_settings
from splitlap.learning.answer_weights import answer_weights, prominence
from splitlap.learning.blocks import ServerBlock
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.protocol import client as c
from splitlap.server.worker import Item, Task, Worker


@pytest.mark.parametrize("seed", range(50))
def test_each_chat_is_raised_to_its_share_and_prose_never(seed):
    draws, chats = random.Random(seed), []
    rows, tokens = draws.randint(1, 4), draws.randint(1, 300)
    mask, opens = torch.ones(rows, 64, dtype=torch.bool), torch.zeros(rows, 64, dtype=torch.bool)
    for row in (with_chats := draws.sample(range(rows), draws.randint(0, rows))):
        edges = [0, *sorted(draws.sample(range(2, 64, 2), draws.randint(0, 5))), 64]
        for first, end in pairwise(edges):
            opens[row, first], mask[row, first : draws.randrange(first + 1, end)] = True, False
            chats.append((row, slice(first, end)))
    weights = answer_weights(mask, opens, tokens)
    assert (weights[~opens.any(1)] == 1).all()
    for at in chats:
        due = max(int(mask[at].sum()), tokens * len(with_chats) / rows / len(chats))
        assert len(weights[at].unique()) == 1
        assert float(weights[at][mask[at]].square().sum()) == pytest.approx(due, rel=1e-4)


@pytest.fixture
def trip(tmp_path):
    office = Office(tmp_path)
    learner, weights = office.learner, torch.cat([office.learner.shared, office.upper])
    job = replace(office.job, model=replace(office.job.model, cuts=(OwnCut("", 1, 1),)))
    block, activation = ServerBlock(office.folder, job), learner.carry_out(c.Forward(5)).payload

    def trip(tokens):
        worker = Worker(block, with_settings(job, [f"train.answer_tokens={tokens}"]), "cpu")
        (output,) = worker.run(Task("forward", [Item(activation, cut=1)]), weights).outcomes
        answer = learner.carry_out(c.Loss(5, output.payload, output.draft))
        item = Item(activation, output.payload, answer.payload, answer.mask, cut=1)
        done = worker.run(Task("backward", [item, item], draft=output.draft), weights)
        returned = worker.codec.decode(4, [done.outcomes[0].payload])
        return answer.tokens, returned, *done.gradient.tensor_split([-len(office.upper)])

    return trip


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a merge would show its words")
def test_a_deep_cuts_own_layers_weigh_a_short_answer_too(trip):
    tokens, plain, *_ = trip(0)
    assert trip(36 * tokens)[1].norm() > 2 * plain.norm()


def test_only_the_server_blocks_gradient_grows_even_where_it_runs_shared_layers(trip):
    tokens, *plain = trip(0)
    # The last job is mostly prose, so its deep cut doubles the weight.
    for times, weight in (4, 2), (36, 12):
        weighted = trip(times * tokens)[1:]
        for ours, theirs, factor in zip(weighted, plain, (1, 1, weight), strict=True):
            assert relative_error(ours, factor * theirs) < 1e-3


@pytest.mark.parametrize(
    ("settings", "due"),
    [
        ([], 1),
        (["train.batch=16"], 2),
        (["model.client_layers=3"], 1.5),
        (["model.client_layers=5"], 3),
        (["model.client_layers=6", "train.answer_tokens=20"], 1),
        (["model.client_layers=6", "train.batch=128"], 4),
        (["train.batch=128", "train.answer_tokens=400"], 2),  # a fifth are chats
        (["train.batch=128", "train.answer_tokens=200"], 1),
        (["train.batch=128", "train.max_seconds=60"], 1),
    ],
)
def test_answers_stand_out_more_in_a_large_batch_of_prose_or_at_a_deep_cut(settings, due):
    usual = "train.sequence_length=500", "train.answer_tokens=500", "train.batch=8"
    assert prominence(with_settings(Job(Model("unused")), [*usual, *settings]), 7) == due


@pytest.mark.parametrize(("learnt", "due"), [(1, 8 * 3), (16, 2 * 2), (64, 1), (100, 1)])
def test_prominence_gives_no_chat_more_than_its_share_of_the_tokens(learnt, due):
    places = torch.arange(128)[None]
    assert answer_weights(places >= 128 - learnt, places == 0, 64, prominence=3).max() == due


def test_a_new_job_derives_its_mean_micro_batch_and_one_that_has_begun_stays_unweighted():
    offices = OfficeProfile(30, tokens=30 * 512), OfficeProfile(10, tokens=10 * 8)
    job = Job(Model("unused"))
    assert resolve(job, Facts(512, 4, 1000, offices, (Speed(),))).train.answer_tokens == 386
    assert not continued(job, job).train.answer_tokens
