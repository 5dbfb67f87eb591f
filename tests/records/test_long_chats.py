"""Chats that fill several rows, and chats that an epoch repeats."""

import json
import random
from collections import Counter, defaultdict

import numpy as np
import pytest
from snapshots import open_snapshot
from test_snapshot import model  # noqa: F401

from splitlap.job import Job, Model, Train
from splitlap.protocol.ledger import chat_epoch, place
from splitlap.records.chat_table import chats_of
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.tokenising import Tokeniser


@pytest.fixture
def office(tmp_path, model):  # noqa: F811
    def read(sizes, reread="", **train):
        rows = [{"prompt": f"<{n} {'?!' * x}>", "completion": f"#{n}."} for n, x in sizes.items()]
        (data := tmp_path / "data").mkdir(exist_ok=True)
        (data / "chats.jsonl").write_text("\n".join(map(json.dumps, rows)))
        (data / "note.txt").write_text(" ".join(map(str, range(200))))
        job = Job(Model("unused"), train=Train(**train))
        return open_snapshot(
            data, tmp_path / "node", model, job, 1, privacy=KEEP_NAMES, reread=reread
        )

    return read


@pytest.mark.parametrize("seed", range(12))
def test_each_chat_is_taught_whole_once_a_pass_and_keeps_its_number(office, model, seed):  # noqa: F811
    draws, decode = random.Random(seed), Tokeniser(model).decode
    passes, rows = draws.randint(1, 4), draws.choice([1, 1, 2])
    train = {"sequence_length": 400, "prose_length": 64, "chat_epochs": passes, "micro_batch": rows}
    sizes = {n: draws.choice([0, draws.randrange(180)]) for n in range(80)}

    def chats_in(batch, opens):
        for ids, labels, marks in zip(*batch, opens, strict=True):
            cuts = np.flatnonzero(marks)
            for asked, said in zip(
                np.split(ids, cuts)[1:], np.split(labels, cuts)[1:], strict=True
            ):
                if answer := decode(said[said >= 0].tolist()):
                    n = int(answer.partition("#")[2].partition(".")[0])
                    assert f"<{n} {'?!' * sizes[n]}>" in decode(asked.tolist())
                    yield n

    def places(text, present):
        found = defaultdict(list)
        for seq in text.account(1).due(1):
            at = place(text.per_epoch, seq)
            for n in chats_in(text.batch(*at), text.opens(*at)):
                found[n].append(seq)
        batches = ((text.held_out_batch(x), text.held_out_opens(x)) for x in range(text.held_out))
        held = [n for each in batches for n in chats_in(*each)]
        assert Counter([*found, *held]) == Counter(present)
        assert {len(seqs) for seqs in found.values()} == {passes}
        table = chats_of(text)
        again = [*map(table.packed, table.in_batches(table.unvouched()))]
        taught = [n for each in again for n in chats_in(each.batch, each.opens)]
        assert sorted(taught) == sorted(found)  # a check can have each chat, and no prose
        assert all(each.opens[0, 0] for each in again)
        labels = (text.batch(*place(text.per_epoch, seq))[1] for seq in text.account(1).due(1))
        assert sum((each >= 0).sum() for each in labels) == text.tokens
        return found

    first = office({n: sizes[n] for n in range(50)}, **train)
    before = places(first, range(50))
    for seqs in before.values() if rows == 1 else ():
        assert [chat_epoch(first.per_epoch, passes, seq) for seq in seqs] == [*range(passes)]
    kept = [*draws.sample(range(50), 25), *range(50, 80)]
    after = places(office({n: sizes[n] for n in kept}, "changes", **train), kept)
    assert all(after[n] == before[n] for n in after.keys() & before.keys())


def test_a_snapshot_is_made_again_only_if_the_derived_length_leaves_a_chat_out(office):
    sizes = {1: 10, 2: 400, 3: 800}
    first = office(sizes)
    shorter, longer = sorted(first.long_chats())
    assert 512 < shorter <= 1024 < longer <= first.longest + 1 < longer + 513
    assert not office(sizes, sequence_length=2048, prose_length=512).is_fresh
    shorter = office(sizes, sequence_length=1024, prose_length=512)
    assert (shorter.report.too_long.chats, shorter.report.too_long.needed) == (1, 1664)
    assert office(sizes).digest == shorter.digest  # as when a run is resumed


def test_a_chat_that_a_reread_added_is_held_to_the_derived_length(office):
    office({1: 10, 2: 20})
    office(sizes := {1: 10, 2: 20, 3: 800}, "changes")
    assert not office(sizes, sequence_length=512).long_chats()


@pytest.mark.parametrize(("passes", "rows"), [(1, 1), (3, 1), (1, 2)])
def test_an_office_names_the_micro_batches_of_its_first_epoch_that_have_chats(office, passes, rows):
    sizes = {n: n % 3 * 60 for n in range(12)}
    text = office(sizes, sequence_length=400, prose_length=64, chat_epochs=passes, micro_batch=rows)
    with_chats = [at for at in range(text.per_epoch) if text.opens(0, at).any()]
    named = list(text.manifest.first_chats)
    assert named == with_chats[: len(named)] != [*range(text.manifest.chats)]
    assert len(named) == len(with_chats) // passes
