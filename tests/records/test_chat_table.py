"""An office packs its chats anew: to count its right answers, and for its anchors."""

import json
from itertools import chain

import numpy as np
import pytest
import torch
from snapshots import open_snapshot

from splitlap.client.scoring import Scoring
from splitlap.job import Job, Model, Train
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.head import Head
from splitlap.protocol import messages as m
from splitlap.records.chat_table import chats_of
from splitlap.records.fixed_text import FixedText
from splitlap.records.pseudonyms.options import KEEP_NAMES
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
    sample = [*map(chats_of(text).packed, chats_of(text).sample(16))]
    assert chats((each.batch, each.opens) for each in sample) == taught
    assert len(taught) >= 28 and 2 * len(sample) < text.per_epoch
    assert len(chats_of(text).sample(2)) == 2


def test_an_office_with_only_prose_has_no_sample(tmp_path):
    assert not chats_of(office(tmp_path, [])[0]).sample(16)


def test_a_repeated_answer_and_a_short_one_are_known_to_be_fixed(tmp_path):
    repeated, short = "The fee for a will is $12, with tax.", "On Mondays"
    text, tokeniser = office(tmp_path, [repeated] * 9 + [short, *LETTERS])
    first, second = (tokeniser.decode([*x]) for x in sorted(chats_of(text).fixed, key=len))
    assert short in first and repeated in second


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
