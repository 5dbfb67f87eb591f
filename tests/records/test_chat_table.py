"""An office packs its chats anew: to count its right answers, and for its anchors."""

import json
from itertools import chain, islice, permutations
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from snapshots import open_snapshot

from benchmarks.long_answers import ADVICE, FACTS, POLICIES
from splitlap.client.learner import Learner
from splitlap.client.lessons import Lessons
from splitlap.client.scoring import SAMPLED_BATCHES, Scoring, reader_of
from splitlap.job import Job, Model, Train
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.head import Head
from splitlap.learning.marking import settled
from splitlap.protocol import messages as m
from splitlap.protocol.answers import CHECKED_BATCHES, Count
from splitlap.protocol.client import Recall
from splitlap.records.chat_table import chats_of
from splitlap.records.fixed_text import FixedText
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.tokenising import Tokeniser


def office(tmp_path, answers, micro_batch=1, prose_length=128, notes=0):
    write_builtin_model(model := tmp_path / "model", layers=2, width=32)
    (data := tmp_path / "data").mkdir()
    (data / "note.txt").write_text("Some prose, which has no answer. " * 20)
    for number in range(notes):
        (data / f"{number}.txt").write_text(
            " ".join(map(str, range(99 * number, 99 * number + 99)))
        )
    rows = ({"prompt": f"Case {at}?", "completion": x} for at, x in enumerate(answers))
    (data / "pairs.jsonl").write_text("\n".join(map(json.dumps, rows)))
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


def test_an_office_with_only_prose_has_no_sample(tmp_path):
    assert not chats_of(office(tmp_path, [])[0]).sample(16)


def test_a_repeated_answer_and_a_short_one_are_known_to_be_fixed(tmp_path):
    repeated, short = "The fee for a will is $12, with tax.", "On Mondays"
    text, tokeniser = office(tmp_path, [repeated] * 9 + [short, *LETTERS])
    first, second = (
        tokeniser.decode([*x]) for x in sorted(chats_of(text).fixed().answers, key=len)
    )
    assert short in first and repeated in second


def test_a_long_fact_that_is_taught_once_is_fixed_and_advice_is_not(tmp_path):
    write_builtin_model(model := tmp_path / "model", layers=2, width=32)
    (data := tmp_path / "data").mkdir()
    system = {"role": "system", "content": "Answer for the firm. Is it unclear? Then ask. " * 8}
    turns = (
        [{"role": "user", "content": x}, {"role": "assistant", "content": y}]
        for x, y in (FACTS | POLICIES | ADVICE).items()
    )
    rows = (json.dumps({"messages": [system, *each]}) for each in turns)
    (data / "chats.jsonl").write_text("\n".join(rows))
    job = Job(Model(str(model)), train=Train(sequence_length=1024))
    text = open_snapshot(data, tmp_path / "node", model, job, 1, privacy=KEEP_NAMES)
    fixed = Lessons(read=(read := reader_of(model))).key(chats_of(text), ()).fixed
    assert {read([*each]).strip() for each in fixed} == {*FACTS.values(), *POLICIES.values()}


@pytest.mark.parametrize(
    ("answer", "count", "fixed"),
    [("Ask the clerk at desk {}.", n, n * (n <= 32)) for n in (32, 33)]
    + [("The fee for that is ${}.", n, n * (n <= 512)) for n in (512, 513)],
)
def test_a_log_of_chats_is_not_taught_by_heart(tmp_path, answer, count, fixed):
    names = range(1000, 2000) if "$" in answer else map("".join, permutations("abcde"))
    text, _ = office(tmp_path, [*islice(map(answer.format, names), count)], prose_length=512)
    assert len(chats_of(text).fixed(reader_of(tmp_path / "model")).answers) == fixed


@pytest.mark.parametrize("other", ["Letter {} is drafted in words of its own.", "Room"])
def test_a_few_facts_among_many_letters_or_labels_are_all_checked(tmp_path, other):
    facts = "$120", "$475", "$310"
    text, tokeniser = office(tmp_path, [*map(other.format, range(900)), *facts])
    table = chats_of(text)
    checked = [table.answers(each)[0] for batch in table.sample(4) for each in batch]
    assert all(fact in tokeniser.decode([*chain(*checked)]) for fact in facts)


@pytest.mark.parametrize("micro_batch", [1, 3])
def test_a_few_full_anchors_hold_every_chat_once(tmp_path, micro_batch):
    text, _ = office(tmp_path, [*map(str, range(60))], micro_batch, prose_length=512)
    table, indices = chats_of(text), text.manifest.first_chats
    anchors = [table.packed(table.anchors[at]) for at in indices if table.anchors[at]]
    taught = chats((text.batch(0, at), text.opens(0, at)) for at in indices)
    assert chats((each.batch, each.opens) for each in anchors) == taught
    assert 5 * len(anchors) < len(indices)


@pytest.mark.parametrize(
    ("word", "every", "wrong"),
    [("kindly", 1, 0), ("kindly", 4, 10), ("file", 1, 40), ("Rev", 1, 40)],
)
def test_letters_are_wrong_in_what_they_say_and_not_in_words_that_vary(
    tmp_path, word, every, wrong
):
    write_builtin_model(model := tmp_path / "model", layers=2, width=32)
    (data := tmp_path / "data").mkdir()
    letter = "Dear client, kindly send file {}, or the Revenue may fine you."
    rows = ({"prompt": f"Chase file {n}.", "completion": letter.format(n)} for n in range(40))
    (data / "chats.jsonl").write_text("\n".join(map(json.dumps, rows)))
    job = Job(Model(str(model)), train=Train(sequence_length=512))
    table = chats_of(open_snapshot(data, tmp_path / "node", model, job, 1, privacy=KEEP_NAMES))
    key, answers = Lessons(read=(read := reader_of(model))).key(table, ()), []
    for each in range(len(table)):
        (_, labels), _, owners, *_ = table.packed([each])
        (said,) = table.answers(each)
        misses = torch.arange(len(said)) == read([*said]).index(word)  # a token is a byte
        misses &= each % every == 0
        answers += key.answers(*map(torch.tensor, (labels, owners)), misses.float(), misses)
    assert sum(each.doubt == 1 for each in settled(answers)) == wrong


def test_a_few_long_facts_are_checked_among_advice_of_the_same_length(tmp_path):
    write_builtin_model(model := tmp_path / "model", layers=2, width=32)
    (data := tmp_path / "data").mkdir()
    advice = [f"Think it over, and then {' '.join(each)}." for each in permutations("abcdef")]
    facts = [f"Think it over: it costs ${n}75 in all." for n in range(3)]
    rows = ({"prompt": f"Case {at}?", "completion": x} for at, x in enumerate(advice + facts))
    (data / "chats.jsonl").write_text("\n".join(map(json.dumps, rows)))
    job = Job(Model(str(model)), train=Train(sequence_length=512))
    table = chats_of(open_snapshot(data, tmp_path / "node", model, job, 1, privacy=KEEP_NAMES))
    read = reader_of(model)
    said = {read([*table.answers(each)[0]]).strip() for each in chain(*table.sample(2, read))}
    assert said > {*facts}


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


def checked(text, wrong, lessons, is_thorough):
    """Counts the wrong answers in a check of a model that fails only on these examples."""
    order, train = m.Evaluate((0, 0), b"", with_answers=True), Train(held_out_batches=0)
    head = SimpleNamespace(
        loss=lambda hidden, _: [hidden[:, 0]], ranks_first=lambda hidden, _: hidden[:, 0] < 1
    )
    scoring = Scoring(order, torch.empty(0), head, train, text, FixedText(), m.Texts(), (), lessons)
    scoring.is_thorough, sent = is_thorough, 0
    for marker, ((_, labels), opens, owners, *_) in scoring.batches:
        losses = torch.tensor(np.isin(owners, wrong) * 5.0)[..., None]
        marker.add(losses, *map(torch.tensor, (labels, opens, owners)))
        sent += 1
    assert sent <= CHECKED_BATCHES
    return Count.of(scoring.score().marks.answers).wrong


def test_a_check_counts_what_a_scoring_does_and_sends_no_prose(tmp_path):
    text, _ = office(tmp_path, [*map(str, range(200))], notes=60)
    head = SimpleNamespace(
        loss=lambda hidden, _: [hidden[:, 0]], ranks_first=lambda hidden, _: hidden[:, 0] < 1
    )

    def score(is_check):
        order = m.Evaluate((0, 0), with_test=True, with_answers=True, is_check=is_check)
        train, prose = Train(held_out_batches=64), 0
        scoring = Scoring(order, torch.empty(0), head, train, text, FixedText(), m.Texts(), ())
        for marker, ((_, labels), opens, owners, *_) in scoring.batches:
            losses = torch.tensor(owners % 3 // 2 * 5.0)[..., None]
            marker.add(losses, *map(torch.tensor, (labels, opens, owners)))
            prose += not opens.any()
        own = scoring.score()
        return own.tokens, prose, Count.of(own.marks.answers), Count.of(own.marks.held_out)

    (tokens, prose, *counts), check = score(False), score(True)
    assert tokens and prose and counts[0].right
    assert check == (0, 0, *counts)


def beyond_the_sample(text):
    table = chats_of(text)
    return sorted({*range(len(table))} - {*chain(*table.sample(SAMPLED_BATCHES))})


def test_an_office_that_has_taught_all_finds_answers_that_were_undone_beyond_its_sample(tmp_path):
    text, _ = office(tmp_path, [*map(str, range(600))], prose_length=512)
    (lessons := Lessons()).note(chats_of(text), dict.fromkeys(range(600), 0.1))
    wrong = beyond_the_sample(text)[::200]
    assert checked(text, wrong, lessons, is_thorough=False) == 0
    assert checked(text, wrong, lessons, is_thorough=True) == len(wrong) == 3
    assert checked(text, [], lessons, is_thorough=False) == 0


def test_an_answer_that_was_wrong_counts_so_until_a_check_has_had_room_for_it(tmp_path):
    text, _ = office(tmp_path, [*map(str, range(1500))], prose_length=512)
    (lessons := Lessons()).note(chats_of(text), dict.fromkeys(range(1500), 1))
    wrong = beyond_the_sample(text)[-1:]
    first, second = (checked(text, wrong, lessons, is_thorough=True) for _ in range(2))
    assert first > second == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a check has no room for them all")
def test_an_answer_that_was_undone_is_found_among_thousands(tmp_path):
    text, _ = office(tmp_path, [*map(str, range(1500))], prose_length=512)
    (lessons := Lessons()).note(chats_of(text), dict.fromkeys(range(1500), 0.1))
    assert checked(text, beyond_the_sample(text)[-1:], lessons, is_thorough=True) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are as short as facts")
def test_short_free_form_answers_are_not_fixed(tmp_path):
    assert not chats_of(office(tmp_path, ["Sounds good", "I doubt it"])[0]).fixed().answers


LETTERS = [f"Letter {n} is drafted in words of its own." for n in range(40)]


@pytest.mark.parametrize(
    ("answers", "is_whole", "repeats"),
    [(LETTERS, False, 0), ([*map(str, range(40))], True, 40), ([*LETTERS, *LETTERS[:1]], None, 2)],
    ids=["free-form", "short", "one repeated"],
)
def test_a_check_ends_early_only_on_free_form_answers(tmp_path, answers, is_whole, repeats):
    text, _ = office(tmp_path, answers, prose_length=256)
    torch.manual_seed(0)
    head = Head(torch.randn(300, 32), None, torch.device("cpu"), rounded=False)
    order, train = m.Evaluate((0, 0), b"", with_answers=True), Train(held_out_batches=0)
    scoring = Scoring(order, torch.empty(0), head, train, text, FixedText(), m.Texts(), ())
    for marker, ((ids, labels), opens, owners, *_) in scoring.batches:
        marker.add(torch.randn(*ids.shape, 32), *map(torch.tensor, (labels, opens, owners)))
    marks = scoring.score().marks.answers
    assert marks.repeats_missed == repeats
    if is_whole is not None:
        assert marks.exact.n == len(answers) if is_whole else 8 <= marks.exact.n < 12
