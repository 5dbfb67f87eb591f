"""An office packs its chats anew: to count its right answers, and for its anchors."""

import json
from itertools import chain

import numpy as np
import pytest
import torch
from checks import HEAD, check, pieces, standing_by, texts_of
from snapshots import open_snapshot

from splitlap.client.answer_check import SAMPLED_BATCHES, AnswerCheck
from splitlap.client.commentary import tell_score
from splitlap.client.learner import Learner
from splitlap.client.lessons import Lessons
from splitlap.client.scoring import Scoring
from splitlap.job import Job, Model, Train
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.head import Head
from splitlap.protocol import messages as m
from splitlap.protocol.answers import Count
from splitlap.protocol.client import Recall
from splitlap.records.chat_table import chats_of
from splitlap.records.fixed_text import FixedText
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.tokenising import Tokeniser
from splitlap.wire.codec import held_out_codec


def office(tmp_path, answers, micro_batch=1, prose_length=128, notes=0, file="a.vouched.jsonl"):
    write_builtin_model(model := tmp_path / "model", layers=2, width=32)
    (data := tmp_path / "data").mkdir()
    (data / "note.txt").write_text("Some prose, which has no answer. " * 20)
    for number in range(notes):
        (data / f"{number}.txt").write_text(
            " ".join(map(str, range(99 * number, 99 * number + 99)))
        )
    rows = ({"prompt": f"Case {at}?", "completion": x} for at, x in enumerate(answers))
    (data / file).write_text("\n".join(map(json.dumps, rows)))
    train = Train(sequence_length=512, prose_length=prose_length, micro_batch=micro_batch)
    job = Job(Model(str(model)), train=train)
    text = open_snapshot(data, tmp_path / "node", model, job, 1, privacy=KEEP_NAMES)
    return text, Tokeniser(model)


def chats(batches):
    found = []
    for (ids, labels), opens in batches:
        for row in range(len(ids)):
            starts = np.flatnonzero(opens[row])
            for x, y in zip(*(np.split(z[row], starts)[1:] for z in (ids, labels)), strict=True):
                end = np.flatnonzero(y >= 0)[-1] + 1
                found.append((tuple(x[:end]), tuple(y[:end])))
    return sorted(found)


@pytest.mark.parametrize("micro_batch", [1, 3])
def test_a_small_office_checks_every_chat_just_as_it_teaches_it_in_fewer_trips(
    tmp_path, micro_batch
):
    text, _ = office(tmp_path, ["Yes", "No"] * 15 + ["A long answer. " * 15], micro_batch)
    taught = chats((text.batch(0, at), text.opens(0, at)) for at in range(text.per_epoch))
    sample = [*map(chats_of(text).packed, chats_of(text).sample(16))]
    assert chats((each.batch, each.opens) for each in sample) == taught
    assert len(taught) >= 28 and 2 * len(sample) < text.per_epoch
    assert len(chats_of(text).sample(2)) == 2


def test_an_office_reports_the_share_of_its_micro_batches_that_are_prose(tmp_path):
    text, _ = office(tmp_path, ["Yes", "No"] * 15, notes=10)
    prose = sum(not text.opens(0, at).any() for at in range(text.per_epoch))
    assert 0 < text.measure().prose == prose / text.per_epoch < 1


def test_an_office_with_only_prose_has_no_sample(tmp_path):
    assert not chats_of(office(tmp_path, [])[0]).sample(16)


@pytest.mark.parametrize("other", ["Letter {} is drafted in words of its own.", "Room"])
def test_a_few_facts_among_many_letters_or_labels_are_all_checked(tmp_path, other):
    facts = "$120", "$475", "$310"
    text, tokeniser = office(tmp_path, [*map(other.format, range(900)), *facts])
    table = chats_of(text)
    texts = texts_of(table, tokeniser)
    assert all(any(fact in texts[x] for x in chain(*table.sample(4))) for fact in facts)


@pytest.mark.parametrize("micro_batch", [1, 3])
def test_a_few_full_anchors_hold_every_chat_once(tmp_path, micro_batch):
    text, _ = office(tmp_path, [*map(str, range(60))], micro_batch, prose_length=512)
    table, indices = chats_of(text), text.manifest.first_chats
    anchors = [table.packed(table.anchors[at]) for at in indices if table.anchors[at]]
    taught = chats((text.batch(0, at), text.opens(0, at)) for at in indices)
    assert chats((each.batch, each.opens) for each in anchors) == taught
    assert 5 * len(anchors) < len(indices)


def test_a_repeated_chat_never_stands_in_as_prose(tmp_path):
    """Servers bound the weight in a merge only of those anchors that they know to be chats."""
    office(tmp_path, [*map(str, range(6))])
    job = Job(Model(str(model := tmp_path / "model")), train=Train(chat_epochs=3))
    text = open_snapshot(tmp_path / "data", tmp_path / "other", model, job, 1, privacy=KEEP_NAMES)
    learner, named = Learner(job, ClientBlock(model, job), text), text.manifest.first_chats
    others = {at for at in range(text.per_epoch) if at not in named}
    prose = {at for at in others if not text.opens(0, at).any()}
    assert {at for at in others if learner.carry_out(Recall(at)).payload} == prose < others
    assert prose


def checked(text, wrong, lessons, has_taught_all):
    """Counts the wrong answers in a check of a model that fails only on these examples."""
    return Count.of(check(text, wrong, lessons, has_taught_all)[0].answers).wrong


def test_a_check_counts_what_a_scoring_does_and_sends_no_prose(tmp_path):
    text, _ = office(tmp_path, [*map(str, range(200))], notes=60)

    def score(is_check):
        order = m.Evaluate((0, 0), with_test=True, with_answers=True, is_check=is_check)
        train, prose = Train(held_out_batches=64), 0
        scoring = Scoring(order, torch.empty(0), HEAD, train, text, FixedText(), m.Texts(), ())
        scoring.check = AnswerCheck(order, text, HEAD, Lessons())
        for marker, ((_, labels), opens, owners, *_) in scoring.batches:
            losses = torch.tensor(owners % 3 // 2 * 5.0)[..., None]
            marker.add(losses, *map(torch.tensor, (labels, opens, owners)))
            prose += not opens.any()
        own = scoring.score()
        return own.tokens, prose, Count.of(own.marks.answers), Count.of(own.marks.held_out)

    (tokens, prose, *counts), of_check = score(False), score(True)
    assert tokens and prose and counts[0].right
    assert of_check == (0, 0, *counts)


def beyond_the_sample(text):
    table = chats_of(text)
    return sorted({*range(len(table))} - {*chain(*table.sample(SAMPLED_BATCHES))})


def test_an_office_that_has_taught_all_finds_answers_that_were_undone_beyond_its_sample(tmp_path):
    text, _ = office(tmp_path, [*map(str, range(600))], prose_length=512)
    (lessons := Lessons()).note(chats_of(text), dict.fromkeys(range(600), 0.1))
    wrong = beyond_the_sample(text)[::200]
    assert checked(text, wrong, lessons, has_taught_all=False) == 0
    assert checked(text, wrong, lessons, has_taught_all=True) == len(wrong) == 3
    assert checked(text, [], lessons, has_taught_all=False) == 0


def test_an_answer_that_was_wrong_counts_so_until_a_check_has_had_room_for_it(tmp_path):
    text, _ = office(tmp_path, [*map(str, range(1500))], prose_length=512)
    (lessons := Lessons()).note(chats_of(text), dict.fromkeys(range(1500), 1))
    wrong = beyond_the_sample(text)[-1:]
    first, second = (checked(text, wrong, lessons, has_taught_all=True) for _ in range(2))
    assert first > second == 1


@pytest.mark.parametrize("has_taught_all", [False, True])
@pytest.mark.parametrize("in_sample", [0, 1])
def test_an_answer_that_was_undone_is_found_among_thousands(tmp_path, has_taught_all, in_sample):
    text, _ = office(tmp_path, [*map(str, range(1500))], prose_length=512)
    (lessons := Lessons()).note(table := chats_of(text), dict.fromkeys(range(1500), 0.001))
    wrong = [beyond_the_sample(text)[-1], *table.sample(SAMPLED_BATCHES)[0][:in_sample]]
    *_, (marks, _) = pieces(text, wrong, lessons, has_taught_all)
    own = standing_by(marks)
    assert (own.state, own.wrong, own.right) == ("learning", len(wrong), 1500 - len(wrong))
    assert marks.answers.others_missed == 1
    lessons.begin(table, 1, has_sent_some=False)
    taught = (lessons.batch(table, at).owners for at in range(marks.answers.lesson))
    assert {*wrong} <= {*chain(*(each.ravel().tolist() for each in taught))}


@pytest.mark.parametrize("file", ["a.jsonl", "a.vouched.jsonl"])
def test_an_office_of_thousands_is_learnt_once_each_chat_has_been_asked_once(tmp_path, file):
    text, _ = office(tmp_path, [*map(str, range(1500))], prose_length=512, file=file)
    (first, *_, last), sent = zip(*pieces(text), strict=True)
    own = standing_by(first)
    assert own.state == "free-form" and own.right + own.not_judged.not_asked == 1500 > own.right
    assert standing_by(last).state == "learnt"
    assert sum(sent) < 1.1 * len(chats_of(text).in_batches(range(1500)))


def test_the_office_is_told_only_of_a_checks_last_piece(tmp_path, caplog):
    text, _ = office(tmp_path, [*map(str, range(1500))], prose_length=512)
    with caplog.at_level("INFO"):
        for marks, _ in pieces(text):
            tell_score(m.Evaluate((1, 1), is_check=True), m.Score(0, 0, marks=marks))
    assert [x for x in caplog.messages if "office's chats" in x] == [
        "This office's chats: 1,500 of 1,500 right."
    ]


def test_no_more_is_asked_where_most_of_the_sample_is_wrong(tmp_path):
    text, _ = office(tmp_path, [*map(str, range(1500))], prose_length=512)
    assert [sent for _, sent in pieces(text, range(1500))] == [SAMPLED_BATCHES]


def test_a_learner_goes_on_with_its_check_only_on_the_same_weights(tmp_path, monkeypatch):
    monkeypatch.setattr("splitlap.client.scoring.CHECKED_BATCHES", SAMPLED_BATCHES)
    monkeypatch.setattr(Head, "ranks_first", lambda _, __, labels: labels >= 0)
    text, _ = office(tmp_path, [*map(str, range(90))])
    job = Job(Model(str(tmp_path / "model")), train=Train(sequence_length=512, prose_length=128))
    learner = Learner(job, ClientBlock(tmp_path / "model", job), text)
    block = learner.codec.encode_block(learner.shared)

    def checked(merges):
        order = m.Evaluate((1, merges), block, with_answers=True, is_check=True, may_go_on=True)
        answer = learner.carry_out(order)
        while isinstance(answer, m.HeldOutActivation):
            (output,) = codec.encode(2, codec.decode(1, [answer.payload]))
            answer = learner.carry_out(m.HeldOutOutput(output))
        return answer.marks.census.right

    codec = held_out_codec(job, learner.block.width)
    first, again, later = map(checked, (1, 1, 2))
    assert 0 < first == later < again


def test_a_check_of_letters_ends_early_and_has_asked_the_facts_among_them(tmp_path):
    letters = [f"Letter {n} is drafted in words of its own." for n in range(900)]
    text, tokeniser = office(tmp_path, [*letters, "$120"], prose_length=256, file="a.jsonl")
    texts = texts_of(chats_of(text), tokeniser)
    marks, sent = check(text, [at for at, each in enumerate(texts) if "Letter" in each])
    assert (marks.answers, marks.census.right, sent) == (None, 1, SAMPLED_BATCHES)
