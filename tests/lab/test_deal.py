"""A local run's data reaches its clients whole, in the shares asked for, or is refused at once."""

import json
import os

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from splitlap.errors import UserError
from splitlap.job import Job, Local, Model
from splitlap.lab.deal import prepare_offices, require_same_text
from splitlap.lab.notes import write_case_notes
from splitlap.lab.outputs import LOCK
from splitlap.records.dealing import assign
from splitlap.records.families import digest_of
from splitlap.records.folder import read_documents
from splitlap.records.report import Report
from splitlap.records.vouching import Rows


def job(data, **local):
    return Job(model=Model(name="m"), local=Local(data=str(data), **local))


def documents(*paths):
    return sorted(one for path in paths for one in read_documents(path, Report(), repr))


@pytest.fixture
def corpus(tmp_path):
    lines = [{"text": f"note {n} " * (1 + n % 9)} for n in range(40)]
    lines += [{"prompt": "Due?", "completion": " Now."}]
    lines += [{"messages": [{"role": role, "content": "Hi"} for role in ("user", "assistant")]}]
    file = tmp_path / "flat/corpus.jsonl"
    file.parent.mkdir()
    file.write_text("\n".join(map(json.dumps, lines)))
    return file


@given(st.lists(st.integers(1, 10**6), min_size=1), st.floats(0, 10), st.data())
def test_every_client_gets_a_document(sizes, skew, draw):
    clients = draw.draw(st.integers(1, len(sizes)))
    assert set(assign(np.array(sizes), clients, skew)) == set(range(clients))


@pytest.mark.parametrize("skew", [0, 0.7, 1.2])
def test_shares_follow_zipf(skew):
    sizes = np.random.default_rng(1).integers(2_000, 60_000, 1500)
    dealt = np.bincount(assign(sizes, 16, skew), weights=sizes)
    assert dealt / dealt[0] == pytest.approx(np.arange(1.0, 17) ** -skew, rel=0.02)


def test_a_file_or_a_flat_folder_is_dealt_whole(corpus, tmp_path):
    for data in (corpus, corpus.parent):
        offices = prepare_offices(job(data, clients=12), tmp_path / "run")
        assert list(offices) == [f"client-{number}" for number in range(12)]
        assert documents(*offices.values()) == documents(corpus)
        assert offices["client-0"].stat().st_mode & 0o777 == 0o700


def test_each_share_vouches_for_what_the_corpus_did(tmp_path):
    fees = [(f"Fee {n}{mark}", f"${n}") for n in range(9) for mark in "?."]
    files = {"a.jsonl": [*fees, ("Lone?", "A secret")], "b.vouched.jsonl": [("Hours?", "Nine")]}
    (data := tmp_path / "flat").mkdir()
    for name, pairs in files.items():
        rows = (json.dumps({"prompt": x, "completion": y}) for x, y in pairs)
        (data / name).write_text("\n".join(rows))
    vouched = []
    for share in prepare_offices(job(data, clients=4), tmp_path / "run").values():
        rows = Rows()
        for chat in read_documents(share, Report(), lambda each: each):
            rows.add("share", digest_of(chat), chat)
        vouched += (row.is_vouched for row in rows.by_file()["share"])
    assert sorted(vouched) == [False] + [True] * 19


def test_a_deal_is_fixed_once_nodes_have_started(corpus, tmp_path):
    out = tmp_path / "run"
    prepare_offices(job(corpus, clients=5), out)
    offices, before = prepare_offices(job(corpus, clients=3), out), documents(corpus)
    (out / "nodes").mkdir()
    corpus.write_text('{"text": "edited"}')
    assert prepare_offices(job(corpus, clients=3), out) == offices
    assert (len(offices), documents(*offices.values())) == (3, before)
    with pytest.raises(UserError, match="cannot change"):
        prepare_offices(job(corpus, clients=4), out)


def test_an_excluded_file_is_not_dealt_and_one_that_an_earlier_release_dealt_stops_the_run(
    corpus, tmp_path
):
    data, out, before = corpus.parent, tmp_path / "run", documents(corpus)
    (data / "SEALED").mkdir()
    for name in "SEALED/order.txt", "draft.txt":
        (data / name).write_text("Not for the model.")
    (data / ".splitlapignore").write_text("/SEALED/\ndraft.*")
    assert documents(*prepare_offices(job(data), out).values()) == before
    (out / "nodes").mkdir()
    (data / ".splitlapignore").write_text("/SEALED/\ncorpus.*")
    (out / "dealt/sources.msgpack").unlink()
    with pytest.raises(UserError, match="is excluded, but an earlier release"):
        prepare_offices(job(data), out)


@pytest.mark.parametrize("change", ["renamed", "replaced"])
def test_a_dealt_file_is_judged_by_what_the_kept_files_hold(tmp_path, change):
    for name, text in {"a": "One.", "b": "Two.", "sealed": "Three."}.items():
        (tmp_path / f"{name}.txt").write_text(text)
    (tmp_path / ".splitlapignore").write_text("sealed*")
    prepare_offices(job(tmp_path, clients=1), out := tmp_path / "run")
    (out / "nodes").mkdir()
    (out / LOCK).touch()
    (tmp_path / "sealed.txt").write_text("Three, edited.")
    (tmp_path / "a.txt").rename(tmp_path / ("c.txt" if change == "renamed" else "sealed-a.txt"))
    name, text = ("c.txt", "One.\n\nMore.") if change == "renamed" else ("a.txt", "Another.")
    (tmp_path / name).write_text(text)
    (share,) = prepare_offices(job(tmp_path, clients=1), out).values()
    left = set(read_documents(share, Report(), lambda each: each.text.strip()))
    assert left == ({"One.", "Two."} if change == "renamed" else {"Two."})


def test_a_resumed_run_loses_just_the_documents_that_no_kept_file_gave(tmp_path):
    (data := tmp_path / "data").mkdir()
    for name, text in {"a": "One.", "b": "Two.", "c": "Three.", "copy": "Three."}.items():
        (data / f"{name}.txt").write_text(text)
    prepare_offices(job(data, clients=1), out := tmp_path / "run")
    (out / "nodes").mkdir()
    (data / "a.txt").write_text("One. And more.")
    for patterns, left in ("b.txt\nc.txt", {"One.", "Three."}), ("c*", {"One."}), ("", {"One."}):
        (data / ".splitlapignore").write_text(patterns)
        (share,) = prepare_offices(job(data, clients=1), out).values()
        assert set(read_documents(share, Report(), lambda each: each.text.strip())) == left
        assert not any("Two" in file.read_text() for file in share.iterdir())


def test_sub_folders_are_clients_and_loose_files_are_named(tmp_path, caplog):
    write_case_notes(tmp_path, offices=2, notes=3, seed=1)
    (tmp_path / ".git").mkdir()
    (tmp_path / "run").mkdir()
    (tmp_path / "loose.txt").write_text("note")
    offices = prepare_offices(job(tmp_path), tmp_path / "run")
    assert offices == {name: tmp_path / name for name in ("client-0", "client-1")}
    assert "loose.txt" in caplog.text


def test_mistakes_are_refused_by_name(corpus, tmp_path):
    (tmp_path / "offices/ashford").mkdir(parents=True)
    mistakes = {
        "names no data": Job(model=Model(name="m")),
        "missing: No such file": job(tmp_path / "missing"),
        "42 documents, too few for 43": job(corpus, clients=43),
        "ashford has no usable text": job(tmp_path / "offices"),
    }
    for message, mistake in mistakes.items():
        with pytest.raises(UserError, match=message):
            prepare_offices(mistake, tmp_path / "run")


def test_case_notes_follow_their_seed(tmp_path):
    for name, seed in {"a": 1, "b": 1, "c": 2}.items():
        write_case_notes(tmp_path / name, offices=3, notes=20, seed=seed)
    assert documents(tmp_path / "a") == documents(tmp_path / "b") != documents(tmp_path / "c")
    assert len(set(documents(tmp_path / "a"))) == 60


def leave_a_run(folder):
    write_case_notes(folder / "dealt", offices=1, notes=3, seed=1)
    for name in ("run.lock", "run.json"):
        (folder / name).write_text('{"text": "from a run"}')


def test_no_run_or_report_among_the_files_is_dealt(corpus):
    data, before = corpus.parent, documents(corpus)
    leave_a_run(data / "runs/both/sync")
    (data / "runs/both/async").mkdir()
    for name in ("compare.json", "report.html", "async/run.lock"):
        (data / "runs/both" / name).write_text('{"text": "from a report"}')
    for out in (data / "runs/both/async", data.parent / "elsewhere"):
        assert documents(*prepare_offices(job(data), out).values()) == before
    with pytest.raises(UserError, match=r"is local\.data"):
        prepare_offices(job(data), data)


def test_an_office_whose_folder_holds_a_run_is_not_left_out(tmp_path):
    write_case_notes(data := tmp_path / "offices", offices=2, notes=3, seed=1)
    for out in (data / "client-0", data / "client-0/tuned"):
        with pytest.raises(UserError, match="client-0 holds both text"):
            prepare_offices(job(data), out)
    (data / "client-0/run.lock").touch()  # as that refusal leaves it
    assert len(prepare_offices(job(data), tmp_path / "run")) == 2
    leave_a_run(data / "client-1/tuned")
    with pytest.raises(UserError, match="client-1 holds both text"):
        prepare_offices(job(data), tmp_path / "run")


def test_a_documents_copies_and_versions_go_to_one_client(tmp_path):
    notes = [f"Note {n} is about a lease that ends early in the spring.\n" for n in range(30)]
    longer = [
        f"{note}Reply {n} says that the notice came too late.\n" for n, note in enumerate(notes)
    ]
    form = "This letter is confidential, and is meant only for its addressee.\nRef. "
    texts = [*longer[:15], *notes, *notes, *longer[15:], *(f"{form}{n}" for n in range(99))]
    (tmp_path / "all.jsonl").write_text("\n".join(json.dumps({"text": x}) for x in texts))
    offices = prepare_offices(job(tmp_path / "all.jsonl", skew=0), tmp_path / "run")
    shares = ["".join(documents(each)) for each in offices.values()]
    for n in range(30):
        assert [x.count(f"Note {n} ") for x in shares if f"Note {n} " in x] == [2]
    assert max(map(len, shares)) < 2 * min(map(len, shares))


def test_a_dealt_corpus_may_move_but_not_become_another(corpus, tmp_path, caplog):
    out, began = tmp_path / "run", job(corpus.parent)
    offices = prepare_offices(began, out)
    (out / "nodes").mkdir()
    moved = corpus.parent.rename(tmp_path / "moved")
    require_same_text(job(moved), began, out)
    assert prepare_offices(job(moved), out) == offices and not caplog.text
    (moved / corpus.name).write_text('{"text": "edited"}')
    for other in (moved, tmp_path / "missing"):
        with pytest.raises(UserError, match=r"local\.data can change only"):
            require_same_text(job(other), began, out)
    require_same_text(job(moved), job(moved), out)
    assert "1 file changed (corpus.jsonl)" in caplog.text


def test_every_share_is_on_the_disk_before_the_deal_counts_as_whole(tmp_path, corpus, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    prepare_offices(job(corpus, clients=3), out := tmp_path / "out")
    (record,), shares = out.rglob("deal.json"), list(out.rglob("client-*/*.jsonl"))
    before = synced[: synced.index(record.stat().st_ino)]
    assert len(shares) == 3
    assert all(x.stat().st_ino in before for share in shares for x in (share, *share.parents[:2]))
