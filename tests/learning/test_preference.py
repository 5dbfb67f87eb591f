"""Feedback, from an office's file through both sides of the split, against the unsplit losses."""

import asyncio
import json
import math
from itertools import pairwise

import pytest
import torch
from msgspec.structs import replace
from snapshots import open_snapshot
from tiny_models import Unsplit, job_for, moved_weights, relative_error, write_model
from torch.nn.functional import kl_div, logsigmoid

from splitlap.client.learner import Learner
from splitlap.job import with_settings
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.layout import Learnt
from splitlap.learning.preference import Rewards
from splitlap.learning.tokenizer import ModelTokenizer
from splitlap.protocol import client as c
from splitlap.protocol import messages as m
from splitlap.protocol.shard.conduct import MISFIT
from splitlap.records import packing
from splitlap.records.chat_table import chats_of
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.segment import RATED_ELSEWHERE
from splitlap.server.reference import Reference
from splitlap.server.worker import Item, Task, Worker

BETA = 0.3
ROWS = [{"prompt": f"p{n}", "chosen": "yes", "rejected": "no" * (n % 3 + 1)} for n in range(20)]
ROWS += [{"prompt": f"s{n}", "completion": "good" if n % 2 else "bad"} for n in range(40)]
ROWS = [x | {"label": x["completion"] == "good"} if "completion" in x else x for x in ROWS]
ROWS += [{"prompt": f"c{n // 2}" + "?" * (n % 2), "completion": "plain"} for n in range(20)]


class Office:
    """Its job started from an adapter, and has moved on since."""

    def __init__(self, tmp_path, rows=ROWS, *settings):
        self.folder = folder = write_model(tmp_path / "model", "llama")
        settings = (
            "wire.codec=fp32",
            "train.micro_batch=3",
            f"train.feedback_beta={BETA}",
            *settings,
        )
        self.job = job = with_settings(job_for(folder, 160, client_layers=2), settings)
        (data := tmp_path / "data").mkdir()
        (data / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
        self.text = open_snapshot(data, tmp_path / "node", folder, job, 1, privacy=KEEP_NAMES)
        self.learner = Learner(job, ClientBlock(folder, job), self.text)
        self.worker = Worker(ServerBlock(folder, job), job, "cpu")
        self.start, draws = moved_weights(folder, job), torch.Generator().manual_seed(0)
        moved = (x + 0.03 * torch.randn(x.shape, generator=draws) for x in self.start)
        self.learner.shared, self.upper = moved
        self.block = self.worker.codec.encode_block(self.start[0])
        welcome = m.Welcome(1, 1, 0, None, self.text.account(1), takes_feedback=True)
        self.learner.carry_out(replace(welcome, start=self.block))

    def run(self, task):
        async def fetch():
            return self.block, self.start[1]

        async def run(task, weights):
            return self.worker.run(task, weights)

        if not task.items[0].reference:
            return self.worker.run(task, self.upper)
        return asyncio.run(Reference(fetch).beside(run, task, self.upper))

    def there(self, seq):
        """Returns the item of a backward pass, and whether it had a draft."""
        sent = self.learner.carry_out(c.Forward(seq))
        item = Item(sent.payload, reference=sent.reference, stops=self.text.manifest.stops)
        (out,) = self.run(Task("forward", [item])).outcomes
        back = self.learner.carry_out(c.Loss(seq, out.payload, out.draft, out.fine, out.reference))
        item = replace(item, output=out.payload, gradient=back.payload, reference=b"")
        item = replace(item, mask=back.mask, weights=back.weights, starting_output=out.reference)
        return item, out.draft

    def unsplit(self, seq):
        """The gradients of the losses as written. Chats are told by their text, not their marks."""
        unsplit, tokenizer = Unsplit(self.folder, self.job), ModelTokenizer(self.folder)
        opening, chats = tokenizer.asking("?")[:5], []
        for ids in self.text.batch(0, seq)[0].tolist():
            firsts = [at for at in range(len(ids)) if ids[at : at + 5] == opening]
            for first, end in pairwise([*firsts, len(ids)]):
                text = tokenizer.stock.decode(ids[first:end])
                row = next(x for x in ROWS if _has(ids[first:end], tokenizer.asking(x["prompt"])))
                asked, own = len(tokenizer.asking(row["prompt"])), ids[first:end]
                stop = next(at for at in range(asked, len(own)) if own[at] in tokenizer.stops)
                chats.append((row, torch.tensor(own[: stop + 1]), asked, text))

        def log_odds(weights):
            torch.nn.utils.vector_to_parameters(torch.cat(weights), unsplit.parameters)
            for _, ids, asked, _ in chats:
                logits = unsplit.model(ids[None]).logits[0, asked - 1 : -1]
                yield logits.log_softmax(1)

        def of_answers(each):
            answers = (ids[asked:, None] for _, ids, asked, _ in chats)
            return [x.gather(1, y).sum() for x, y in zip(each, answers, strict=True)]

        before = [each.detach() for each in log_odds(self.start)]
        after, loss, kinds = list(log_odds((self.learner.shared, self.upper))), 0, set()
        then, now = of_answers(before), of_answers(after)
        for at, (row, *_, text) in enumerate(chats):
            reward = BETA * (now[at] - then[at])
            if "label" in row or "chosen" in row:
                loss += kl_div(after[at], before[at], reduction="sum", log_target=True)
            if "label" in row:
                loss += 4 / BETA * (1 - torch.sigmoid(reward if row["label"] else -reward))
            elif "chosen" not in row:
                loss -= now[at]
            elif "yes" in text:
                loss -= 2 / BETA * logsigmoid(reward - BETA * (now[at + 1] - then[at + 1]))
            kinds.add(row.get("label", row["prompt"][0]))
        flat = torch.nn.utils.parameters_to_vector(torch.autograd.grad(loss, unsplit.parameters))
        return *flat.split([len(self.learner.shared), len(self.upper)]), kinds


def _has(ids, asked):
    return ids[: len(asked)] == asked


@pytest.fixture(autouse=True)
def packed_tightly(monkeypatch):
    monkeypatch.setattr(packing, "FEWEST_MICRO_BATCHES", 1)


def test_the_split_gradient_is_that_of_dpo_and_kto_beside_plain_chats(tmp_path):
    office, kinds, sizes = Office(tmp_path), set(), []
    learner = office.learner
    for seq in range(office.text.per_epoch):
        item, draft = office.there(seq)
        done = office.run(Task("backward", [item], draft=draft))
        learner._next_update = None
        learner.carry_out(c.Backward(seq, done.outcomes[0].payload))
        lower, upper, own = office.unsplit(seq)
        assert relative_error(done.gradient, upper) < 1e-3
        evened = Learnt(learner.block.layout, office.job).evened(lower)
        assert relative_error(learner._next_update.total, evened) < 1e-3
        kinds.add(frozenset(own))
        sizes += [abs(each) for each in item.weights if each is not None]
    assert any(each == {"p", "c", True, False} for each in kinds)
    assert min(sizes) < 0.9  # so the reference has mattered


def test_answers_weights_leave_feedback_alone(tmp_path):
    office = Office(tmp_path, ROWS[:60], "train.answer_tokens=4096")
    item, draft = office.there(0)
    done = office.run(Task("backward", [item], draft=draft))
    assert relative_error(done.gradient, office.unsplit(0)[1]) < 1e-3


@pytest.mark.parametrize("first", [(2.5,), (-30.0,), (math.nan,), (math.inf,), (), (1.0, 1.0)])
def test_a_weight_beyond_any_loss_or_for_no_chat_is_refused(tmp_path, first):
    office = Office(tmp_path, ROWS[:60])
    item, draft = office.there(0)
    items = [replace(item, weights=first + item.weights[1:]), item]
    done = office.run(Task("backward", items, draft=draft))
    assert [each.refusal for each in done.outcomes] == [MISFIT, ""]
    assert relative_error(done.gradient, office.unsplit(0)[1]) < 1e-3


def test_feedback_is_no_fixed_answer_and_has_its_own_score(tmp_path):
    office = Office(
        tmp_path, [x | {"prompt": f"{n} {x['prompt']}"} for n in range(6) for x in ROWS[:60]]
    )
    learner, text = office.learner, office.text
    assert not (text.held_out or text.manifest.chats or len(chats_of(text)))
    assert text.feedback_counts() == (120, 120, 120)
    block = office.worker.codec.encode_block(learner.shared)
    sent = learner.carry_out(m.Evaluate((1, 1), block, with_test=True, with_answers=True))
    while isinstance(sent, m.HeldOutActivation):
        (out,) = office.run(
            Task("held out", [Item(sent.payload, reference=sent.reference)])
        ).outcomes
        sent = learner.carry_out(m.HeldOutOutput(out.payload, out.reference))
    marks = sent.marks
    assert not (sent.tokens or marks.held_out or marks.answers or marks.taught)
    assert marks.feedback.pairs + marks.feedback.good + marks.feedback.bad == (
        text.manifest.held_out.documents
    )


def test_a_better_answer_that_has_only_gained_is_not_counted_as_preferred():
    gains, likelihoods = torch.tensor([[1, -1, 1, -1], [-30, -3, -2, -9]]).float()
    counts = Rewards(gains, gains.sign(), torch.ones(4, dtype=torch.bool), likelihoods).counts()
    assert (counts.pairs, counts.pairs_gained, counts.pairs_right) == (2, 2, 1)


def test_some_feedback_is_held_out_though_each_answer_is_short_and_its_own(tmp_path):
    rows = [{"prompt": f"q{n}", "chosen": f"{n}", "rejected": f"not {n}"} for n in range(100)]
    assert Office(tmp_path, rows).text.held_out_feedback


def test_an_answer_that_is_rated_bad_is_learnt_from_no_log_that_has_it_too(tmp_path):
    wrong = {"prompt": "Due?", "completion": "Never"}
    rows = [wrong, wrong | {"correction": "Friday"}, {"prompt": "Fee?", "completion": "Never"}]
    office = Office(tmp_path, rows)
    assert "".join(x.learnt for x in office.text.sequences(office.folder)).count("Never") == 1
    assert [*office.text.report.skipped["rows.jsonl"]] == [RATED_ELSEWHERE]


@pytest.mark.parametrize("length", [48, 160])
def test_a_reread_erases_a_pair_whole_and_turns_a_changed_rating_round(tmp_path, length):
    office = Office(tmp_path, ROWS, f"train.prose_length={length}")
    rows = [*ROWS[5:20], *(x | {"label": True} for x in ROWS[20:60]), *ROWS[60:]]
    (tmp_path / "data/rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    places = tmp_path / "data", tmp_path / "node", office.folder, office.job, 1
    text = open_snapshot(*places, privacy=KEEP_NAMES, reread="changes")
    assert (office.text.feedback_counts(), text.feedback_counts()) == ((20, 20, 20), (15, 40, 0))
    assert (text.per_epoch, text.manifest.chats) == (
        office.text.per_epoch,
        office.text.manifest.chats,
    )
    office.learner.snapshot = office.text = text
    for seq in text.account(1).due(1):
        weights = [each for each in office.there(seq)[0].weights if each is not None]
        assert all(x == -weights[at - 1] for at, x in enumerate(weights) if x < 0)


def test_a_server_that_takes_no_feedback_is_sent_no_bad_answer(tmp_path):
    office = Office(tmp_path, ROWS[:60])
    office.learner.carry_out(m.Welcome(1, 1, 0, None, office.text.account(1)))
    for seq in range(office.text.per_epoch):
        item, _ = office.there(seq)
        good = (office.text.feedback(0, seq).signs > 0).sum()
        assert not item.weights and int.from_bytes(item.mask).bit_count() == good
