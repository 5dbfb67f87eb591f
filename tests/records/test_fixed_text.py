"""A test folder is the same in every job, and no copy of it is learnt."""

import json
import re
import textwrap
from dataclasses import replace
from itertools import product
from random import Random

import pytest
from snapshots import open_snapshot
from test_snapshot import TOKENIZER, model  # noqa: F401

from splitlap.cli.main import main
from splitlap.job import Job, Model, Train
from splitlap.records.fixed_text import open_fixed_text
from splitlap.records.pseudonyms import detector
from splitlap.records.pseudonyms.options import Privacy

JOB = Job(Model("unused"), train=Train(sequence_length=256))
LINE = "Orla Venkatrell of flat <{}> wrote to say that the rent is due, and will be paid on Friday."


def write(file, rows):
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text("\n".join(map(json.dumps, rows)))


def document(n):
    return {"text": LINE.format(n)} if n % 2 else {"prompt": f"Flat {n}?", "completion": f"<{n}>"}


def numbers(text):
    return set(map(int, re.findall(r"<(\d+)>", text)))


def scored(text):
    labels = (text.batch(at).batch[1] for at in range(text.batches))
    return "".join(TOKENIZER.decode(each[each >= 0].tolist()) for each in labels)


@pytest.mark.parametrize("seed", range(12))
def test_no_copy_is_learnt_whenever_the_folder_is_given_and_all_else_is(tmp_path, model, seed):  # noqa: F811
    draws, data, tested, taught = Random(seed), tmp_path / "data", set(), set()
    tests = draws.choice([data, tmp_path]) / "tests"
    for step in range(3):
        for n in range(20 * step, 20 * step + 20):
            copy = document(n)
            if n % 4 == 1:  # within another note, and wrapped
                copy["text"] = f"{LINE.format(n + 100)}\n\n{textwrap.fill(copy['text'], 50)}"
                taught.add(n + 100)
            write(data / f"{n}.jsonl", [copy])
            taught.add(n)
        if step >= seed % 2:
            tested |= set(draws.sample(range(60), 12))
            write(tests / "all.jsonl", map(document, tested))
        privacy = Privacy(keep_names=True, test_data=tests if tested else None)
        for reread in "", "changes":
            text = open_snapshot(
                data, tmp_path / "node", model, JOB, 1, privacy=privacy, reread=reread
            )
            learnt = numbers("".join(each.learnt for each in text.sequences(model)))
            assert learnt and not learnt & tested
        assert learnt == taught - tested


def test_it_is_the_same_in_any_job_and_at_a_new_disk_until_it_is_edited(
    tmp_path,
    model,  # noqa: F811
    monkeypatch,
):
    monkeypatch.setattr(detector, "load_tagger", lambda folder: lambda window: [])
    (tmp_path / "names.txt").write_text("Orla Venkatrell")
    privacy = Privacy(names=tmp_path / "names.txt", test_data=(tests := tmp_path / "tests"))
    write(tests / "open.jsonl", map(document, range(0, 60, 2)))
    write(tests / "sealed.jsonl", [{"text": "Orla Venkatrell has left the country."}])

    def opened(node="node", job=JOB, **changes):
        folders = tmp_path / node, tmp_path / node
        return open_fixed_text(*folders, model, job, 1, replace(privacy, **changes))

    first, train = opened(), Train(sequence_length=1024, prose_length=256, chat_epochs=3)
    assert numbers(scored(first)) == set(range(0, 60, 2))
    assert "left the country" in scored(first) and "Venkatrell" not in scored(first)
    later = opened("new", Job(Model("unused", start_from="earlier"), 9, train))
    assert (later.digest, scored(later)) == (first.digest, scored(first))
    tests.rename(tmp_path / "away")
    assert opened().digest == first.digest
    (tmp_path / "away").rename(tests)
    assert "left the country" not in scored(opened(exclude=("sealed*",)))
    assert (last := opened()).digest == first.digest and not last.has_excluded_file()
    (tests / ".splitlapignore").write_text("sealed.jsonl")
    assert last.has_excluded_file() and "left the country" not in scored(opened())
    assert "30 documents in open.jsonl" in opened().copies_in(first.snapshot)


def test_each_mistake_exits_2_with_its_cause(tmp_path, capsys):
    write(tmp_path / "data/a.jsonl", [document(1)])
    write(tmp_path / "large/a.jsonl", map(document, range(1, 12_000, 2)))
    write(tmp_path / "data/own/a.jsonl", [document(3)])
    (tmp_path / "empty").mkdir()
    for folder, cause in [
        ("missing", "cannot read"),
        ("empty", "no usable text"),
        ("large", "over 512 KiB"),
        ("data", "test text alone"),
        ("state", "test text alone"),
        ("data/own", "by its path in --data"),
    ]:
        words = "--data", tmp_path / "data", "--dir", tmp_path / "state"
        words += "--exclude", "/own/a.jsonl", "--test-data"
        assert main([*map(str, ["client", tmp_path / "invite", *words, tmp_path / folder])]) == 2
        assert cause in capsys.readouterr().err


def exchange(n, *before):
    turns = [*before, ("user", f"Flat {n}?"), ("assistant", f"<{n}>")]
    return {"messages": [{"role": role, "content": text} for role, text in turns]}


@pytest.mark.parametrize("is_given_late", [False, True])
def test_an_exchange_that_stands_alone_on_either_side_is_a_copy(tmp_path, model, is_given_late):  # noqa: F811
    system, other = [("system", "Lease A.")], [("system", "Lease B.")]
    greeting = [("user", "Hello"), ("assistant", "Good morning.")]
    pairs = [([], system), ([], greeting), (system, []), (greeting, []), (system, other)]
    for side, folder in enumerate(["tests", "data"]):
        for n, pair in enumerate(pairs):
            write(tmp_path / folder / f"{n}.jsonl", [exchange(n, *pair[side])])
    write(tmp_path / "data/rest.jsonl", map(exchange, range(5, 30)))
    node, privacy = tmp_path / "node", Privacy(keep_names=True, test_data=tmp_path / "tests")
    for each in [replace(privacy, test_data=None)] * is_given_late + [privacy]:
        text = open_snapshot(tmp_path / "data", node, model, JOB, 1, privacy=each)
    assert numbers("".join(each.learnt for each in text.sequences(model))) == set(range(4, 30))
    notice = open_fixed_text(node, node, model, JOB, 1, privacy).copies_in(text)
    assert "may flatter: 4.jsonl." in notice


def test_a_pattern_for_the_data_is_not_said_to_exclude_nothing(tmp_path, model, caplog):  # noqa: F811
    write(tmp_path / "tests/a.jsonl", map(document, range(9)))
    (tmp_path / "tests/.splitlapignore").write_text("drafts/")
    privacy = Privacy(keep_names=True, test_data=tmp_path / "tests", exclude=("SEALED/",))
    text = open_fixed_text(tmp_path / "node", tmp_path / "node", model, JOB, 1, privacy)
    assert not text.has_excluded_file()
    for said in text.describe(), caplog.text:
        assert "drafts/" in said and "SEALED/" not in said


def test_a_copy_may_open_its_messages_with_a_space(tmp_path, model):  # noqa: F811
    for n, gaps in enumerate(product(product(["", " "], repeat=2), repeat=2)):
        for folder, (a, b) in zip(["tests", "data"], gaps, strict=True):
            row = {"prompt": f"{a}Flat {n}?", "completion": f"{b}<{n}>"}
            write(tmp_path / folder / f"{n}.jsonl", [row])
    write(tmp_path / "data/rest.jsonl", map(exchange, range(16, 30)))
    privacy = Privacy(keep_names=True, test_data=tmp_path / "tests")
    text = open_snapshot(tmp_path / "data", tmp_path / "node", model, JOB, 1, privacy=privacy)
    assert numbers("".join(each.learnt for each in text.sequences(model))) == set(range(16, 30))
