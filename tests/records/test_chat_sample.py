"""The sample of taught chats on which an office counts its right answers."""

import json

import numpy as np
import pytest
import torch
from splitlap.records.chat_sample import chat_sample, repeated_answers

from splitlap.client.scoring import Scoring
from splitlap.job import Job, Model, Train
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.head import Head
from splitlap.protocol import messages as m
from splitlap.records.fixed_text import FixedText
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import open_snapshot
from splitlap.records.tokenising import Tokeniser


def office(tmp_path, answers, micro_batch=1, prose_length=128):
    write_builtin_model(model := tmp_path / "model", layers=2, width=32)
    (data := tmp_path / "data").mkdir()
    (data / "note.txt").write_text("Some prose, which has no answer. " * 20)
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
    sample = chat_sample(text, 16)
    assert chats((each.batch, each.opens) for each in sample) == taught
    assert len(taught) >= 28 and 2 * len(sample) < text.per_epoch
    assert len(chat_sample(text, 2)) == 2


def test_an_office_with_only_prose_has_no_sample(tmp_path):
    assert not chat_sample(office(tmp_path, [])[0], 16)


def test_an_answer_that_several_chats_teach_is_known_to_be_fixed(tmp_path):
    text, tokeniser = office(tmp_path, ["The fee is $12"] * 9 + [f"Day {n}" for n in range(9)])
    (answer,) = repeated_answers(text)
    assert "The fee is $12" in tokeniser.decode(list(answer))


LETTERS = [f"Letter {n} is drafted in words of its own." for n in range(40)]


@pytest.mark.parametrize(
    ("answers", "is_whole", "repeats"),
    [(LETTERS, False, 0), ([*map(str, range(40))], True, 0), ([*LETTERS, *LETTERS[:1]], None, 2)],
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
