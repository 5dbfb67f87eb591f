"""A snapshot predicts every token once, holds out whole documents, and never shifts."""

import errno
import json
import os
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from snapshots import open_snapshot
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, trainers

from splitlap.errors import UserError
from splitlap.job import Job, Model, with_settings
from splitlap.protocol.ranges import Ranges
from splitlap.records import packing, tokenising
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import SNAPSHOT, Snapshot
from splitlap.records.snapshot_file import ACCEPTED

END = "<|endoftext|>"
NOTES = [f"Note {n}: " + "the rent is due. " * (1 + n % 7) + "End." for n in range(120)]


def small_tokenizer():
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    trainer = trainers.BpeTrainer(
        special_tokens=[END, "<|start|>", "<|stop|>"],
        initial_alphabet=pre_tokenizers.ByteLevel.alphabet(),
        show_progress=False,
    )
    tokenizer.train_from_iterator([*NOTES, "a  a   a \n a\n\n's 'll"], trainer)
    return tokenizer


TOKENIZER = small_tokenizer()


@pytest.fixture
def model(tmp_path):
    folder = tmp_path / "model"
    folder.mkdir()
    TOKENIZER.save(str(folder / "tokenizer.json"))
    (folder / "tokenizer_config.json").write_text(json.dumps({"eos_token": END}))
    return folder


@pytest.fixture
def make(tmp_path, model):
    def make(lines, *settings, node="node", file="notes.jsonl", cores=2):
        data = tmp_path / f"{node}-data"
        data.mkdir(exist_ok=True)
        lines = [{"text": line} if isinstance(line, str) else line for line in lines]
        (data / file).write_text("\n".join(map(json.dumps, lines)))
        job = with_settings(Job(model=Model(name="m")), ["train.sequence_length=16", *settings])
        return open_snapshot(data, tmp_path / node, model, job, cores, privacy=KEEP_NAMES)

    return make


def batches(snapshot, epoch=0):
    return [snapshot.batch(epoch, index) for index in range(snapshot.per_epoch)]


def held_out(snapshot):
    return [snapshot.held_out_batch(index) for index in range(snapshot.held_out)]


def predicted(some):
    return Counter(int(label) for _, labels in some for label in labels[labels != -100])


def tokens_of(*texts):
    return Counter(token for text in texts for token in TOKENIZER.encode(text + END).ids)


@pytest.mark.parametrize(("length", "rows"), [(2, 1), (16, 1), (16, 7), (4096, 3)])
def test_every_token_and_every_end_of_text_is_predicted_once(make, monkeypatch, length, rows):
    monkeypatch.setattr(tokenising, "TASK_SIZE", 300)
    snapshot = make(NOTES, f"train.sequence_length={length}", f"train.micro_batch={rows}")
    training = batches(snapshot)
    assert predicted(training + held_out(snapshot)) == tokens_of(*NOTES)
    assert predicted(training).total() == snapshot.tokens
    assert snapshot.per_epoch == -(-snapshot.tokens // (length * rows))
    for ids, labels in training:
        assert (ids.shape, ids.dtype, labels.dtype) == ((rows, length), np.int64, np.int64)
        assert ((labels[:, :-1] == ids[:, 1:]) | (labels[:, :-1] == -100)).all()


def test_each_label_is_owned_by_its_document(make):
    snapshot = make(NOTES, "train.micro_batch=3")
    owners = [snapshot.owners(0, at) for at in range(snapshot.per_epoch)]
    owners += [snapshot.held_out_owners(at) for at in range(snapshot.held_out)]
    labels = np.array([labels for _, labels in batches(snapshot) + held_out(snapshot)])
    found = (labels[(np.array(owners) == n + 1) & (labels >= 0)] for n in range(len(NOTES)))
    assert sorted(map(sorted, found)) == sorted(sorted(tokens_of(x).elements()) for x in NOTES)


def test_padding_has_no_loss_and_a_lone_document_is_not_held_out(make):
    snapshot = make(["the rent"])
    (ids,), (labels,) = snapshot.batch(0, 0)
    text = TOKENIZER.encode("the rent").ids
    assert ids.tolist()[: len(text) + 1] == [0, *text]
    assert labels.tolist() == [*text, 0] + [-100] * (15 - len(text))
    assert (snapshot.per_epoch, snapshot.held_out) == (1, 0)
    with pytest.raises(IndexError):
        snapshot.batch(0, 1)


def test_each_epoch_and_each_seed_has_its_own_order(make):
    def order(snapshot, epoch):
        return [ids.tobytes() for ids, _ in batches(snapshot, epoch)]

    snapshot, reseeded = make(NOTES), make(NOTES, f"seed={2**62}", node="other")
    for other in (order(snapshot, 1), order(reseeded, 0)):
        assert other != order(snapshot, 0)
        assert sorted(other) == sorted(order(snapshot, 0))


def original_size(notes):
    """In tokens, as it is judged before pseudonyms: from the bytes."""
    return sum(len(f'{{"text":"{note}"}}') // 4 for note in notes)


def test_a_twentieth_is_held_out_in_whole_documents_and_copies_are_dropped(make):
    snapshot = make(NOTES * 2, "train.sequence_length=8192")

    def notes(some):
        ((_, labels),) = some
        text = TOKENIZER.decode(labels[labels >= 0].tolist(), skip_special_tokens=False)
        return text.split(END)[:-1]

    held, trained = notes(held_out(snapshot)), notes(batches(snapshot))
    assert sorted(held + trained) == sorted(NOTES)
    assert not set(held) & set(trained)
    assert 0.04 < original_size(held) / original_size(NOTES) <= 0.05


def test_the_held_out_text_is_capped_but_two_documents_give_one(make, monkeypatch):
    monkeypatch.setattr(packing, "HELD_OUT_CAP", 50)
    ((_, labels),) = held_out(make(NOTES, "train.sequence_length=8192"))
    held = TOKENIZER.decode(labels[labels >= 0].tolist(), skip_special_tokens=False).split(END)
    assert 0 < original_size(held[:-1]) <= 50
    assert predicted(held_out(make(NOTES[:2], node="two"))) == tokens_of(NOTES[0])


def test_the_digest_follows_the_text_and_nothing_else(make):
    digest = make(NOTES).digest
    assert make(NOTES[::-1], "train.mode=sync", node="a", file="x.jsonl", cores=1).digest == digest
    assert make(NOTES[1:], node="b").digest != digest
    assert make(NOTES, "seed=2", node="c").digest != digest


def test_edited_files_do_not_shift_a_snapshot_but_a_new_job_does(make, tmp_path):
    digest = make(NOTES).digest
    assert make(["edited"]).digest == Snapshot.load(tmp_path / "node").digest == digest
    assert make(["edited"], "train.sequence_length=32").report.documents == 1


@pytest.mark.parametrize("damage", [lambda b: b"", lambda b: b[:-1], lambda b: b"\1" + b[1:]])
def test_a_damaged_snapshot_is_noticed_and_made_again(make, tmp_path, damage):
    digest, file = make(NOTES).digest, tmp_path / "node" / SNAPSHOT
    file.write_bytes(damage(file.read_bytes()))
    with pytest.raises(UserError, match="no whole snapshot"):
        Snapshot.load(tmp_path / "node")
    assert make(NOTES).digest == digest


def fail_to_read(monkeypatch, path, code, times):
    real, left = Path.open, [code] * times

    def open_it(self, *arguments, **options):
        if self == path and left:
            raise OSError(left.pop(), os.strerror(code))
        return real(self, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_it)


@pytest.mark.parametrize("code", [errno.EIO, errno.EBADMSG, errno.EUCLEAN])
def test_a_snapshot_on_a_bad_sector_is_made_again(make, tmp_path, monkeypatch, code):
    digest = make(NOTES).digest
    fail_to_read(monkeypatch, tmp_path / "node" / SNAPSHOT, code, 1000)
    assert make(NOTES).digest == digest


def test_one_read_error_does_not_cost_a_snapshot_whose_files_have_changed(
    make, tmp_path, monkeypatch
):
    digest = make(NOTES).digest
    fail_to_read(monkeypatch, tmp_path / "node" / SNAPSHOT, errno.EIO, 1)
    assert make(["edited"]).digest == digest
    fail_to_read(monkeypatch, tmp_path / "node" / SNAPSHOT, errno.EACCES, 1)
    with pytest.raises(UserError, match="Permission denied"):
        make(["edited"])
    assert make(["edited"]).digest == digest


@pytest.mark.parametrize("fault", ["none", "a changed digit", "a bad sector"])
def test_a_damaged_record_of_what_was_taught_counts_as_lost(
    make, model, tmp_path, monkeypatch, fault
):
    node, first = tmp_path / "node", make(NOTES)
    first.note_accepted(node)
    (node / SNAPSHOT).unlink()
    if fault == "a changed digit":
        (node / ACCEPTED).write_bytes((node / ACCEPTED).read_bytes().replace(b":16,", b":17,", 1))
    fail_to_read(monkeypatch, node / ACCEPTED, errno.EIO, 1000 * (fault == "a bad sector"))
    account = replace(first.account(1), server_set=Ranges((0, 1)))
    job = with_settings(Job(model=Model(name="m")), ["train.sequence_length=16"])
    again = open_snapshot(
        tmp_path / "node-data", node, model, job, 1, privacy=KEEP_NAMES, other=account
    )
    assert again.manifest.is_blind == (fault != "none")


def test_a_full_disk_leaves_the_earlier_snapshot_and_nothing_else(make, tmp_path, monkeypatch):
    def full(_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    digest, file = make(NOTES).digest, tmp_path / "node" / SNAPSHOT
    monkeypatch.setattr(os, "fsync", full)
    with pytest.raises(UserError, match="No space left"):
        make(NOTES, "seed=2")
    assert list(file.parent.iterdir()) == [file]
    assert Snapshot.load(tmp_path / "node").digest == digest


def test_a_snapshot_is_private_and_is_not_its_own_data(model, tmp_path):
    data = tmp_path / "data"
    (data / "node").mkdir(parents=True)
    (data / "a.txt").write_text("note")
    (data / "node/events.jsonl").write_text('{"text": "event"}')
    job = Job(model=Model(name="m"))
    snapshot = open_snapshot(data, data / "node", model, job, privacy=KEEP_NAMES)
    assert (snapshot.report.read, snapshot.report.skipped) == ({"a.txt": 1}, {})
    file = data / "node" / SNAPSHOT
    assert (file.stat().st_mode & 0o777, file.parent.stat().st_mode & 0o777) == (0o600, 0o700)


def test_a_chat_is_whole_or_is_named_with_the_length_that_it_needs(make, model):
    pairs = [("the rent " * 40 + "is?", "due."), ("rent?", "due\x1b")]
    lines = [{"prompt": prompt, "completion": answer} for prompt, answer in pairs]
    snapshot = make(lines, "train.sequence_length=32")
    assert snapshot.sample_text(model) == f"⟦User: rent?\nAssistant:⟧ due\\x1b{END}"
    assert "train.sequence_length raised to 128" in snapshot.describe()
    assert make(lines, "train.sequence_length=128").report.documents == 2


def test_a_broken_tokenizer_is_named(make, model):
    (model / "tokenizer.json").write_text("{")
    with pytest.raises(UserError, match="cannot load the tokenizer"):
        make(NOTES)


def test_start_up_imports_no_slow_library():
    code = "import sys, splitlap.records.snapshot, splitlap.lab.deal; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"torch", "transformers", "pypdfium2", "openpyxl", "faker", "eyecite"} & set(modules)


def test_tokenising_leaves_the_environment_alone(make, monkeypatch):
    """It runs beside the model's loading, and glibc's setenv can crash another thread's getenv."""
    changed = []
    with monkeypatch.context() as patch:
        patch.setattr(os, "putenv", lambda name, _: changed.append(name))
        make(NOTES)
    assert changed == []


def test_an_office_finishes_on_the_snapshot_that_the_first_release_made(tmp_path):
    made = Path(__file__).parent / "snapshot-format-1"
    (tmp_path / SNAPSHOT).parent.mkdir()
    shutil.copy(made / "tokens.bin", tmp_path / SNAPSHOT)
    job = with_settings(Job(model=Model(name="m")), ["train.sequence_length=16"])
    snapshot = open_snapshot(tmp_path / "no-files", tmp_path, made, job)
    found = [[each.tolist() for each in pair] for pair in batches(snapshot, 1) + held_out(snapshot)]
    reference = json.loads((made / "reference.json").read_text())
    assert {"digest": snapshot.digest, "batches": found} == reference
    assert "a.jsonl: line 7" in snapshot.describe()


def test_a_stored_snapshot_that_was_reread_keeps_its_meaning():
    snapshot = Snapshot(Path(__file__).parent / "snapshot-format-1" / "reread.bin")
    rereads, (_, labels) = snapshot.account(1).rereads, snapshot.batch(0, 13)
    assert (rereads.added, list(rereads.withdrawn)) == (1, [2, 4, 7, 10])
    assert labels[labels >= 0].tolist() == [84, 72, 69, 221, 82, 69, 78, 84, 0]
    assert list(snapshot.manifest.read_contents().files) == ["2.txt", "3.txt", "new.txt"]


@pytest.mark.parametrize("rows", [1, 2])
@pytest.mark.parametrize("pairs", [10, 70, 600, 9000])
def test_few_pairs_still_reach_many_steps_and_many_are_packed_tightly(make, pairs, rows):
    lines = [{"prompt": f"{1000 + number}?", "completion": "due"} for number in range(pairs)]
    snapshot = make(lines, "train.sequence_length=512", f"train.micro_batch={rows}")
    chats = [int(snapshot.opens(0, index).sum()) for index in range(snapshot.per_epoch)]
    assert len(chats) >= min(128, sum(chats) / rows)
    assert len(chats) < 256 or np.median(chats) >= 512 // 32 * rows
    held = [int(snapshot.held_out_opens(index).sum()) for index in range(snapshot.held_out)]
    assert sum(chats) + sum(held) == pairs
    assert len(held) <= 1 + sum(held) // 16


def test_the_check_for_recital_leaves_out_a_footer_though_its_repeats_were_dropped(make):
    footer = "\n\nThis note is privileged, and is meant for its addressee alone."
    snapshot = make(
        [f"Note {n}: the rent is due and so is the fee, {n}.{footer}" for n in range(30)]
    )

    def text_of(labels):
        return TOKENIZER.decode([token for each in labels for token in each.tolist()])

    taught = text_of(labels[labels >= 0] for _, labels in batches(snapshot))
    tried = text_of(batch[1][owners > 0] for batch, _, owners in snapshot.own_prose())
    assert snapshot.report.repeats == 29 and len(taught) > len(tried) > 0.9 * len(taught) - len(
        footer
    )
    assert "," in tried and not set("vmb") & set(tried) and set("vm") < set(taught)


def test_a_phrase_is_elsewhere_only_if_another_document_has_it(make):
    snapshot = make([f"A, {letter} and {letter}: the rent is due." for letter in "BCDFGHJKLM"])
    (_, labels), _, owners = next(snapshot.own_prose())
    at = np.isin(labels, TOKENIZER.encode("BCDFGHJKLM").ids).argmax()
    rare, own, usual = labels.flat[at], owners.flat[at], TOKENIZER.encode(" rent is due").ids
    assert snapshot.has_elsewhere(usual, own) and not snapshot.has_elsewhere(usual[::-1], own)
    assert snapshot.has_elsewhere([rare], own + 1) and not snapshot.has_elsewhere([rare], own)
