"""A snapshot predicts every token once, holds out whole documents, and never shifts."""

import errno
import json
import os
import subprocess
import sys
from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from tokenizers import AddedToken, Tokenizer, decoders, models, pre_tokenizers, processors, trainers

from splitlap.client import packing, tokenising, word_cache
from splitlap.client.documents import Chat, Message, Text
from splitlap.client.snapshot import SNAPSHOT, Snapshot, open_snapshot
from splitlap.client.tokenising import NO_LOSS, Tokeniser
from splitlap.errors import UserError
from splitlap.job import Job, Model, with_settings

END = "<|endoftext|>"
NOTES = [f"Note {n}: " + "the rent is due. " * (1 + n % 7) + "End." for n in range(120)]
TEMPLATE = (
    "{% for m in messages %}{% if m.role == 'judge' %}{{ raise_exception('no') }}{% endif %}"
    "<|start|>{{ m.role }}\n{{ m.content }}<|stop|>\n{% endfor %}"
)
TURNS = [("system", "Be brief."), ("user", "Due?"), ("assistant", "Due?")]
TURNS += [("user", "Sure?"), ("assistant", "Yes.")]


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
        return open_snapshot(data, tmp_path / node, model, job, cores)

    return make


def batches(snapshot, epoch=0):
    return [snapshot.batch(epoch, index) for index in range(snapshot.per_epoch)]


def held_out(snapshot):
    return [snapshot.held_out_batch(index) for index in range(snapshot.held_out)]


def predicted(some):
    return Counter(int(label) for _, labels in some for label in labels[labels != -100])


def tokens_of(*texts):
    return Counter(token for text in texts for token in TOKENIZER.encode(text + END).ids)


def chat(turns):
    return {"messages": [{"role": role, "content": content} for role, content in turns]}


@pytest.mark.parametrize(("length", "rows"), [(2, 1), (16, 1), (16, 7), (4096, 3)])
def test_every_token_and_every_end_of_text_is_predicted_once(make, monkeypatch, length, rows):
    monkeypatch.setattr(packing, "WRITE_BYTES", 500)
    monkeypatch.setattr(word_cache, "PIECE_CHARACTERS", 20)
    monkeypatch.setattr(word_cache, "MOST_CHARACTERS", 50)
    monkeypatch.setattr(tokenising, "TASK_CHARACTERS", 300)
    snapshot = make(NOTES, f"train.sequence_length={length}", f"train.micro_batch={rows}")
    training = batches(snapshot)
    assert predicted(training + held_out(snapshot)) == tokens_of(*NOTES)
    assert predicted(training).total() == snapshot.tokens
    assert snapshot.per_epoch == -(-snapshot.tokens // (length * rows))
    for ids, labels in training:
        assert (ids.shape, ids.dtype, labels.dtype) == ((rows, length), np.int64, np.int64)
        assert ((labels[:, :-1] == ids[:, 1:]) | (labels[:, :-1] == -100)).all()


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


def test_a_twentieth_is_held_out_in_whole_documents_with_their_copies(make):
    snapshot = make(NOTES * 2, "train.sequence_length=8192")

    def notes(some):
        ((_, labels),) = some
        text = TOKENIZER.decode(labels[labels >= 0].tolist(), skip_special_tokens=False)
        return text.split(END)[:-1]

    held, trained = notes(held_out(snapshot)), notes(batches(snapshot))
    assert sorted(held + trained) == sorted(NOTES * 2)
    assert not set(held) & set(trained)
    assert 0.04 < tokens_of(*held).total() / tokens_of(*NOTES * 2).total() <= 0.05


def test_the_held_out_text_is_capped_but_two_documents_give_one(make, monkeypatch):
    monkeypatch.setattr(packing, "HELD_OUT_CAP", 50)
    assert 0 < predicted(held_out(make(NOTES))).total() <= 50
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
    snapshot = open_snapshot(data, data / "node", model, Job(model=Model(name="m")))
    assert (snapshot.report.read, snapshot.report.skipped) == ({"a.txt": 1}, {})
    file = data / "node" / SNAPSHOT
    assert (file.stat().st_mode & 0o777, file.parent.stat().st_mode & 0o777) == (0o600, 0o700)


def test_only_the_completion_has_a_loss(make, model):
    snapshot = make([{"prompt": "the rent " * 40 + "is?", "completion": "due."}])
    assert predicted(batches(snapshot)) == tokens_of("due.")
    assert all((labels != -100).any() for _, labels in batches(snapshot))
    short = make([{"prompt": "rent?", "completion": "due\x1b"}], node="short")
    assert short.sample_text(model) == f"⟦rent?\n⟧due\\x1b{END}"


def test_a_chat_follows_the_template_with_a_loss_on_the_answers(make, model):
    (model / "chat_template.jinja").write_text(TEMPLATE)
    refused = [chat([("judge", "x"), *TURNS]), chat([("user", "<|stop|>"), *TURNS])]
    snapshot = make([chat(TURNS), *refused], "train.sequence_length=256")
    assert snapshot.sample_text(model) == (
        "⟦<|start|>system\nBe brief.<|stop|>\n<|start|>user\nDue?<|stop|>\n<|start|>assistant\n⟧"
        "Due?<|stop|>⟦\n<|start|>user\nSure?<|stop|>\n<|start|>assistant\n⟧"
        f"Yes.<|stop|>⟦\n⟧{END}"
    )
    assert all(part in snapshot.describe() for part in ("template", "control token", "line 3"))


def test_a_model_without_a_template_gets_the_roles_by_name(model):
    tokeniser = Tokeniser(model)
    passage = tokeniser.lay_out(Chat(tuple(Message(*turn) for turn in TURNS[1:])))
    assert passage.text == "User: Due?\nAssistant: Due?\nUser: Sure?\nAssistant: Yes."
    assert [passage.text[start:end] for start, end in passage.answers] == ["Due?", "Yes."]


def test_a_control_token_in_a_note_is_only_text(make):
    assert predicted(batches(make([f"a {END} b"])))[0] == 1


def test_a_start_token_is_read_but_not_predicted_and_truncation_is_off(model):
    tokenizer = small_tokenizer()
    tokenizer.post_processor = processors.TemplateProcessing(
        single="<|start|> $A", special_tokens=[("<|start|>", 1)]
    )
    tokenizer.enable_truncation(3)
    tokenizer.save(str(model / "tokenizer.json"))
    tokeniser = Tokeniser(model)
    (tokens,) = tokeniser.encode_all([tokeniser.lay_out(Text(NOTES[0]))], 1)
    assert tokens.tolist() == [1 | NO_LOSS, *TOKENIZER.encode(NOTES[0]).ids, 0]


def test_a_broken_tokenizer_is_named(make, model):
    (model / "tokenizer.json").write_text("{")
    with pytest.raises(UserError, match="cannot load the tokenizer"):
        make(NOTES)


@given(st.lists(st.sampled_from([*"    a1.\n\t\xa0\u0301漢", "'s", "the", " rent"])).map("".join))
def test_the_word_cache_gives_the_tokenizers_own_tokens(text):
    assert word_cache.WordCache(TOKENIZER).encode(text).tolist() == TOKENIZER.encode(text).ids


def test_the_word_cache_is_only_for_tokenizers_that_cut_at_spaces():
    assert word_cache.cuts_at_lone_spaces(TOKENIZER)
    others = [Tokenizer.from_str(TOKENIZER.to_str()) for _ in range(4)]
    others[0].pre_tokenizer = pre_tokenizers.Metaspace()
    others[1].pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
    others[2].add_tokens(["habeas corpus"])
    others[3].add_tokens([AddedToken("§", rstrip=True)])
    assert not any(map(word_cache.cuts_at_lone_spaces, others))


def test_start_up_imports_no_slow_library():
    code = "import sys, splitlap.client.snapshot, splitlap.lab.deal; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"torch", "transformers", "pypdf", "docx"} & set(modules)


def test_tokenising_leaves_the_environment_alone(make, monkeypatch):
    """It runs beside the model's loading, and glibc's setenv can crash another thread's getenv."""
    changed = []
    with monkeypatch.context() as patch:
        patch.setattr(os, "putenv", lambda name, _: changed.append(name))
        make(NOTES)
    assert changed == []
