"""A real model's trips through a server's passes: the faulty are refused, and no honest one is."""

import inspect
import math
import random
import textwrap
from functools import cache

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from tiny_models import job_for, random_batch, relative_error, write_model
from tokenizers import Tokenizer

from splitlap.job import Job, Model, with_settings
from splitlap.lab.faults import nonsense
from splitlap.lab.faults.plan import Fault
from splitlap.learning.base import Base
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.learning.head import Head
from splitlap.learning.known_answer import KnownAnswer
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.screening import (
    ABSURD,
    REPEAT,
    SURPRISE,
    ContributionScreen,
    TripScreen,
    follows_text,
    tokens_to_fit,
)
from splitlap.protocol.shard.conduct import MISFIT, OVERFLOW
from splitlap.server.worker import Item, Sizes, Task, Worker
from splitlap.wire.codec import office_codec, output_kind

JOB = Job(model=Model(name="EleutherAI/pythia-14m"))
LENGTH = JOB.train.length
WAYS = {
    "drafts": [],
    "two bits": ["wire.bits=[2,2,2,2]"],
    "predicted rows": ['wire.predicted=["any"]'],
    "lockstep": ["train.mode=sync"],
    "bf16": ["wire.codec=bf16", "train.correction=none"],
    "kept graphs": ["wire.codec=fp32"],
}


@cache
def pythia():
    folder = resolve_model(JOB.model.name)
    tokenizer = Tokenizer.from_file(str(folder / "tokenizer.json"))
    # An office in fp32 and a server in int16, so that they round differently.
    client = ClientBlock(folder, with_settings(JOB, ["model.precision=fp32"]))
    return client, ServerBlock(folder, JOB), initial_weights(folder, JOB), tokenizer


def text(number):
    """Code and its prose."""
    ids = torch.tensor(pythia()[3].encode(inspect.getsource(textwrap)).ids)
    row = ids[number * LENGTH :][: LENGTH + 1]
    return row[None, :-1], row[None, 1:]


def one_word_answers(number):
    encode, draws, ids, labels = pythia()[3].encode, random.Random(number), [], []
    while len(ids) <= LENGTH:
        question = encode(f"User: Was appeal {draws.randrange(999)} allowed?\nAssistant:").ids
        answer = [*encode(draws.choice([" Yes", " No"])).ids, 0]
        ids, labels = ids + question + answer, labels + [NO_LOSS] * len(question) + answer
    return torch.tensor([ids[:LENGTH]]), torch.tensor([labels[1 : LENGTH + 1]])


def answered(*answers):
    """One micro-batch of these answers, each after a question."""
    ids, labels = [], []
    for answer in answers:
        question = pythia()[3].encode("User: What became of the appeal?\nAssistant:").ids
        ids, labels = ids + question + answer, labels + [NO_LOSS] * len(question) + answer
    ids, labels = ids + [0] * LENGTH, labels + [NO_LOSS] * LENGTH
    return torch.tensor([ids[:LENGTH]]), torch.tensor([labels[1 : LENGTH + 1]])


@cache
def sure_of_short_answers():
    """The server's weights once it has seen nothing but answers that end at once."""
    client, server, (lower, start), _ = pythia()
    ids, _ = text(0)
    ids, weights = ids[:, :64], start.clone().requires_grad_()
    activation, adam = client.run(lower, ids), torch.optim.Adam([weights], 5e-3)
    for _ in range(12):
        now = weights.detach().clone()
        output, graph = server.forward(now, activation, keep=True)
        weights.grad = graph.backward(client.answer(output, 0 * ids, False), True)[0]
        adam.step()
    return weights.detach()


class Desk:
    tiers_calmest = math.inf

    def __init__(self, way, blocks=None, job=JOB):
        self.client, server, self.weights = blocks or pythia()[:3]
        self.worker = Worker(server, with_settings(job, WAYS[way]), "cpu")
        self.worker.codec._seeds.seed(0)
        self.worker.codec.predicts = office_codec(self.worker.job, server.width).predicts
        torch.manual_seed(0)  # for the random labels
        self.stops = (0,) if job is JOB else ()  # the other jobs' labels are made up
        self.spare = 2**30 * (way == "kept graphs")
        self.worker.pass_size = 1 if self.spare else 8

    def run(self, batches, kinds=(), examine=True, scale=1):
        """One pass, in which the first trips have these kinds of fault."""
        codec, kinds = self.worker.codec, [*kinds, *[None] * len(batches)]
        inputs = [self.client.forward(self.weights[0], ids)[0] * scale for ids, _ in batches]
        # A batch that opens with a question is marked as one chat.
        opens = [(x == NO_LOSS) & (torch.arange(x.shape[1]) == 0) for _, x in batches]
        items = [
            Item(*codec.encode(1, each, marks), examine=examine, stops=self.stops)
            for each, marks in zip(inputs, opens, strict=True)
        ]
        outputs = self.worker.run(Task("forward", items, self.spare), self.weights[1]).outcomes
        for item, output, (_, labels), kind in zip(items, outputs, batches, kinds, strict=False):
            received = codec.decode(output_kind(output.draft), [output.payload])
            fault = kind and Fault(kind=kind)
            draft = output.draft and not codec.opens([item.activation]).any()
            answer = nonsense.answer(
                self.client, received, labels, draft, current=lambda f=fault: f
            )
            item.output, item.graph = output.payload, output.graph
            (item.gradient,) = codec.encode(3, answer, outputs=received)
            item.mask = np.packbits((labels != NO_LOSS).numpy()).tobytes()
        task = Task("backward", items, draft=outputs[0].draft, calmest=self.tiers_calmest)
        return self.worker.run(task, self.weights[1])

    def refusal(self, batch, *kinds, **options):
        return self.run([batch], kinds, **options).outcomes[0].refusal


@pytest.mark.parametrize("way", WAYS)
def test_each_kind_of_nonsense_is_refused_and_no_honest_trip(way):
    desk = Desk(way)
    for number in range(3):
        assert desk.refusal(text(number)) == desk.refusal(one_word_answers(number)) == ""
    assert desk.refusal(text(3), "bias") == desk.refusal(text(3), "negated") == MISFIT
    for kind, reason in [
        ("stuck", MISFIT),
        ("random_labels", SURPRISE),
        ("shifted_labels", SURPRISE),
    ]:
        assert desk.refusal(text(4), kind, examine=False) == reason, kind
    assert desk.refusal(one_word_answers(5), "stuck") == MISFIT


@pytest.mark.parametrize("way", ["drafts", "lockstep"])
def test_a_rare_long_answer_is_learnt_in_full_by_a_model_that_is_sure_of_short_ones(way):
    client, server, (lower, _), _ = pythia()
    desk = Desk(way, (client, server, (lower, sure_of_short_answers())))
    common, rare = answered([0], [0]), answered([0], text(1)[0][0, :80].tolist())
    assert [desk.refusal(answered([0] * 100)), desk.refusal(common)] == ["", ""]
    done = desk.run([rare])
    assert done.outcomes[0].refusal == ""

    output, graph = server.forward(desk.weights[1], client.run(lower, rare[0]), keep=True)
    exact, _ = graph.backward(client.answer(output, rare[1], False), True)
    assert done.length == pytest.approx(float(exact.norm()), rel=0.3)
    assert desk.refusal(text(2), "random_labels") == SURPRISE


def test_answers_that_are_lists_of_unlikely_tags_are_not_refused():
    desk, draws = Desk("drafts"), random.Random(0)
    tags = answered(*([*draws.sample(range(1000, 40000), 6), 0] for _ in range(25)))
    assert [desk.refusal(text(0)), desk.refusal(tags)] == ["", ""]


def keywords(count, seed):
    """Whole words in no order, which surprise any model."""
    words = sorted((x, id) for x, id in pythia()[3].get_vocab().items() if len(x) > 6)
    return random.Random(seed).sample([id for x, id in words if x.startswith("Ġ")], count)


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("layers", [1, 3, 5])
def test_long_lists_of_keywords_are_learnt_unless_their_labels_are_wrong(way, layers):
    job = with_settings(JOB, [f"model.client_layers={layers}"])
    folder = resolve_model(job.model.name)
    blocks = ClientBlock(folder, job), ServerBlock(folder, job), initial_weights(folder, job)
    desk = Desk(way, blocks, job)
    desk.stops, row = (0,), torch.tensor([keywords(LENGTH + 1, 0)])
    prose, answers = (row[:, :-1], row[:, 1:]), [[*keywords(50, seed), 0] for seed in range(7)]
    assert desk.refusal(text(0)) == ""
    for batch in prose, answered(*answers), answered(answers[0]):
        assert desk.refusal(batch) == ""
        assert desk.refusal(batch, "random_labels") == SURPRISE
        assert desk.refusal(batch, "shifted_labels") == SURPRISE
    ids, labels = text(1)
    assert desk.refusal((ids, labels.roll(-1))) == desk.refusal((ids, prose[1])) == SURPRISE
    if desk.worker.pass_size > 1:
        outcomes = desk.run([text(2), prose], ["shifted_labels"]).outcomes
        assert [outcome.refusal for outcome in outcomes] == [SURPRISE, ""]


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("kind", ["random_labels", "shifted_labels"])
def test_an_office_whose_short_answers_have_wrong_labels_is_noticed(way, kind):
    desk = Desk(way)
    for batch in *map(one_word_answers, range(4)), answered([6279, 0]):
        assert desk.refusal(batch, examine=False) == ""
        assert desk.refusal(batch, kind, examine=False) == SURPRISE


@pytest.mark.parametrize("way", WAYS)
def test_a_negated_rare_answer_among_short_ones_is_refused(way):
    client, server, (lower, _), _ = pythia()
    desk = Desk(way, (client, server, (lower, sure_of_short_answers())))
    batch = answered(*[[0]] * 20, [6279, 0])
    refusals = [desk.refusal(batch, kind, examine=False) for kind in (None, "negated")]
    assert refusals == ["", MISFIT]


@pytest.mark.parametrize("doubt", [0.003, 0.03, 0.2])
def test_a_negated_trip_of_answers_that_are_nearly_certain_is_refused(doubt):
    head = pythia()[1].head
    common, rare = head.rows([642, 4754])
    expected = common.lerp(rare, doubt).repeat(20, 1)
    screen, negated = TripScreen(head, 0.01), common - expected
    assert screen.each_fits(-negated, expected) and not screen.each_fits(negated, expected)


@pytest.mark.parametrize("way", WAYS)
def test_the_shortest_negated_trips_are_refused_and_no_honest_one(way):
    client, server, (lower, start), _ = pythia()
    desks = [
        Desk(way, (client, server, (lower, start.lerp(sure_of_short_answers(), share))))
        for share in (0, 0.2, 1)
    ]
    certain, tags = answered(*[[0]] * 20), [*keywords(6, 0), 0]
    for desk in desks:
        for batch in certain, answered([0]), one_word_answers(0), answered([0], tags):
            assert desk.refusal(batch) == ""
    assert desks[1].refusal(certain, "negated", examine=False) == MISFIT


@pytest.mark.parametrize("is_rounded", [(False, False), (False, True), (True, True)])
@pytest.mark.parametrize("apart", [0, 0.001, 0.01, 0.03, 1])
def test_no_label_looks_negated_however_near_another_row_and_however_certain(apart, is_rounded):
    """Tokens that a base model never saw, such as the end of a turn, have nearly equal rows."""
    draws = torch.Generator().manual_seed(0)
    rows = torch.randn(512, 128, generator=draws)
    rows[1] = rows[0] + apart * torch.randn(128, generator=draws)
    office, server = (Head(rows, None, torch.device("cpu"), each) for each in is_rounded)
    screen, between = TripScreen(server, 0.01), rows[0] - rows[1]
    for sureness in 0.05, 0.1, 0.2, 1:
        for log_odds in torch.linspace(-4, 4, 17):
            hidden = sureness * rows[:2].mean(0, keepdim=True)
            hidden += (log_odds - hidden @ between) * between / (between @ between + 1e-12)
            sent = office.gradient(hidden, torch.tensor([0]))
            assert screen.each_fits(sent, server.expected(hidden)[0]), (sureness, log_odds)


@pytest.mark.parametrize("bits", [2, 3, 4, 8])
def test_a_lone_token_that_the_codec_rounds_worst_still_fits(bits):
    sizes, head = (
        Sizes(with_settings(JOB, [f"wire.bits=[4,4,{bits},2]"]), 128, "cpu"),
        pythia()[1].head,
    )
    sizes.codec._seeds.seed(0)
    true = (
        1.5
        * head.mean_square**0.5
        * torch.nn.functional.normalize(
            torch.randn(400 * LENGTH, 128, generator=torch.Generator().manual_seed(0))
        )
    )
    sent = sizes.codec.decode(3, sizes.codec.encode(3, true.view(400, LENGTH, 128))).flatten(0, 1)
    worst, screen = (sent - true).norm(dim=1).argmax(), TripScreen(head, sizes.codec_errors()[0])
    given = sent[worst, None], true[worst] + head.rows([0])
    assert screen.fits(*given) and screen.each_fits(*given) and screen.ends_in([0], *given)


def test_text_that_need_not_end_in_a_stop_token_is_not_refused():
    desk, (ids, labels) = Desk("drafts"), text(0)
    shortened = labels.clone()  # by a reread, with a start token between two documents
    shortened[0, 40] = shortened[0, 60:] = NO_LOSS
    assert desk.refusal((ids, shortened)) == ""
    unended = answered([6279], [1621])
    assert desk.refusal(unended) == SURPRISE
    desk.stops = ()  # as in a snapshot of release 0.1.0
    assert desk.refusal(unended) == ""
    desk.stops = 0, 1, 2**40
    assert desk.refusal(answered([6279, 1], [1621, 0], [1621, 1])) == ""


def test_bf16_is_not_used_where_it_would_ruin_the_gradients():
    folder, weights = resolve_model(JOB.model.name), pythia()[2]
    job, (ids, labels) = with_settings(JOB, ["model.precision=bf16"]), text(0)

    def gradient(server):
        output, graph = server.forward(weights[1], pythia()[0].run(weights[0], ids), keep=True)
        return graph.backward(pythia()[0].answer(output, labels, False), True)[0]

    assert relative_error(gradient(ServerBlock(folder, job)), gradient(pythia()[1])) < 0.05


def test_a_refused_trip_leaves_nothing_in_its_neighbours_gradient():
    desk, batches = Desk("bf16"), [text(number) for number in range(3)]
    done = desk.run(batches, ["stuck"])
    assert [outcome.refusal for outcome in done.outcomes] == [MISFIT, "", ""]
    assert relative_error(done.gradient, desk.run(batches[1:]).gradient) < 0.02


def test_a_trip_whose_gradient_blows_up_is_refused_and_not_rescaled(tmp_path):
    write_model(tmp_path, "llama")
    job = job_for(tmp_path)
    blocks = ClientBlock(tmp_path, job), ServerBlock(tmp_path, job), initial_weights(tmp_path, job)
    desk = Desk("bf16", blocks, job)
    assert [desk.refusal(random_batch(seed, 1)) for seed in range(3)] == [""] * 3
    done = desk.run([random_batch(3, 1)], scale=1e-4)  # which the first norm magnifies
    assert (done.outcomes[0].refusal, done.gradient) == (OVERFLOW, None)


def test_a_model_that_every_text_surprises_is_trained(tmp_path):
    write_model(tmp_path, "llama", initializer_range=1.0)
    job = job_for(tmp_path, length=LENGTH)
    blocks = ClientBlock(tmp_path, job), ServerBlock(tmp_path, job), initial_weights(tmp_path, job)
    desk, batches = Desk("drafts", blocks, job), [random_batch(s, 1, LENGTH) for s in range(4)]
    outputs = blocks[1].forward(blocks[2][1], blocks[0].forward(blocks[2][0], batches[0][0])[0])[0]
    assert blocks[0].loss(outputs, batches[0][1])[0] / LENGTH > 12
    assert [desk.refusal(batch) for batch in batches] == [""] * 4


@pytest.mark.parametrize("codec", ["compact", "fp32"])
def test_a_repeated_contribution_is_noticed_only_within_an_epoch(codec):
    sizes = Sizes(with_settings(JOB, [f"wire.codec={codec}"]), 128, "cpu")
    screen, codec = ContributionScreen(sizes.codec_errors()[1]), sizes.codec
    fixed, other = torch.randn(2, 20_000, generator=torch.Generator().manual_seed(0))

    def repeats(flat, epoch, office="a"):
        received = codec.decode_change(codec.encode_change(flat), 20_000)
        if not (refusal := screen.refusal(office, received, epoch, 1)):
            screen.take(office, received, epoch, 1, 1)
        return refusal == REPEAT

    assert [repeats(fixed * scale, 0) for scale in (1, 3, 1)] == [False, True, True]
    assert not repeats(fixed, 0, office="b")
    assert not repeats(fixed, 1)  # which may be the same text again
    assert not repeats(fixed + 0.3 * other, 1)
    # An office with one standard answer: its sums differ by less than the codec's noise.
    assert not repeats(fixed + 0.03 * other, 2)
    assert not repeats(fixed - 0.03 * other, 2)


def test_a_long_contribution_is_cut_to_four_times_the_usual():
    screen, unit = ContributionScreen(0), torch.tensor([0.6, 0.8])
    assert [screen.take(name, unit, 0, 1, 128) for name in "abcde"] == [1] * 5
    assert screen.take("f", 40 * unit, 0, 1, 128) == pytest.approx(0.1)
    assert screen.take("large", 30 * unit, 0, 100, 12_800) == 1
    assert screen.take("short answers", 2 * unit, 0, 1, 2) == 1


def test_a_long_contribution_is_whole_if_the_servers_own_gradient_for_its_text_was_long():
    screen, unit = ContributionScreen(0), torch.tensor([0.6, 0.8])

    def share(office, ours, theirs):
        screen.note_pass(ours, [(office, 7)])
        return screen.take(office, theirs * unit, 0, 1, 128, [7])

    assert [share(name, 3, 1) for name in "abcde"] == [1] * 5
    assert share("rare answer", 3000, 1000) == 1
    assert share("faulty", 3, 1000) == pytest.approx(0.004)


def test_a_gradient_that_overflows_after_its_pass_takes_its_trips_with_it():
    """As a package's own correction, or a rehearsal, might make it."""
    done = Desk("bf16").run([text(0), text(1)])
    spoilt = done.with_gradient(done.gradient * torch.inf)
    assert [outcome.refusal for outcome in spoilt.outcomes] == [OVERFLOW] * 2
    assert spoilt.gradient is None


def test_the_first_contribution_is_bounded_by_the_servers_own_gradients():
    screen = ContributionScreen(0)
    screen.note_pass(2)
    refusals = [screen.refusal("a", torch.tensor([length]), 0, 3) for length in (599.0, 601.0)]
    assert refusals == ["", ABSURD]


@pytest.mark.parametrize("precision", ["auto", "bf16"])
@pytest.mark.parametrize("adapter", ["lora", "full"])
def test_damaged_weights_give_a_wrong_answer(adapter, precision, monkeypatch):
    job = replace(JOB, model=replace(JOB.model, adapter=adapter, precision=precision))
    folder, fault = resolve_model(job.model.name), Fault(kind="damaged_weights")
    known, honest = KnownAnswer(folder, job), ClientBlock(folder, job).known_answer
    monkeypatch.setattr(Base, "stored", lambda *given: nonsense.stored(*given, lambda: fault))
    assert known.accepts(honest)
    assert not known.accepts(ClientBlock(folder, job).known_answer)
    assert not known.accepts(honest[:-4])
    assert not known.accepts(np.full(len(honest) // 4, np.nan, "<f4").tobytes())


@pytest.mark.parametrize("distinct", [12, 256])
def test_true_labels_are_seen_to_follow_a_layer_that_a_few_directions_dominate(distinct):
    """As pythia-70m's middle layers are. Those directions say nothing of the token."""
    torch.manual_seed(0)
    ids, rows = torch.randint(distinct, (257,)), torch.randn(distinct, 128)
    loud = 20 * torch.randn(256, 3) @ torch.randn(3, 128)
    activations, at = (rows[ids[:-1]] + loud)[None], tokens_to_fit(torch.ones(1, 256))
    labels = ids[1:], ids[:-1], ids[1:].roll(-1), torch.randint(distinct, (256,))
    assert [follows_text(rows[x], activations, at) for x in labels] == [True, False, False, False]


@pytest.mark.parametrize(("words", "filler"), [(30, " ." * 10), (12, " | 0" * 4), (12, " no" * 4)])
def test_a_list_of_keywords_with_leaders_is_learnt_beside_other_offices_prose(words, filler):
    desk, run = Desk("drafts"), pythia()[3].encode(filler).ids
    row = torch.tensor([[x for line in range(40) for x in keywords(words, line) + run]])
    index = row[:, :LENGTH], row[:, 1 : LENGTH + 1]
    assert [desk.refusal(text(0)), desk.refusal(index)] == ["", ""]
    assert desk.refusal(index, "random_labels") == SURPRISE
