"""An excluded file is never opened, and one that is excluded later leaves the snapshot."""

import errno
import math
import os
import random
import shutil
import subprocess
import threading
from itertools import permutations
from pathlib import Path
from time import sleep
from time import time as time_now
from unittest.mock import patch

import pytest
from snapshots import open_snapshot

from splitlap.errors import UserError
from splitlap.job import Job, Model, Train
from splitlap.learning.builtin import write_builtin_model
from splitlap.records import excluded_later
from splitlap.records import watch as watching
from splitlap.records.exclusions import IGNORE_FILE, Exclusions
from splitlap.records.folder import list_files
from splitlap.records.pseudonyms.options import Privacy
from splitlap.records.report import Report
from splitlap.records.snapshot import Snapshot
from splitlap.records.tokenising import Tokeniser
from splitlap.records.watch import ExclusionWatch
from splitlap.storage import lookout

JOB = Job(Model("m"), train=Train(sequence_length=64))
TICK = 0.02  # seconds by which the time that a file is given may be behind
SHARED = "The court will hear both of these matters on the same morning.\n"


def listed(data, *patterns):
    return {name for name, _ in list_files(data, Report(), None, patterns)}


def write(data, files):
    for name, text in files.items():
        (data / name).parent.mkdir(parents=True, exist_ok=True)
        (data / name).write_text(text)


@pytest.fixture
def data(tmp_path):
    write(tmp_path / "data", dict.fromkeys(["a.txt", "SEALED/b.txt", "Müller/c.txt"], "Text."))
    return tmp_path / "data"


@pytest.mark.skipif(not shutil.which("git"), reason="git is the reference")
def test_random_ignore_files_exclude_what_git_does(tmp_path):
    rng, folders = random.Random(1), ["", "a/", "b/", "a/a/", "a/b/", "b/a/"]
    write(tmp_path, {x + name: "" for x in folders for name in ("x.txt", "y.md", "c")})
    git = ["env", "-i", shutil.which("git"), "-C", tmp_path]
    subprocess.run([*git, "init", "-q"], check=True)

    def pattern():
        parts = rng.choices(
            ["a", "b", "c", "*", "**", "*.txt", "y.md", "[ab]"], k=rng.randint(1, 2)
        )
        return rng.choice(["", "", "!", "/", "!/"]) + "/".join(parts) + rng.choice(["", "", "/"])

    for _ in range(400):
        rules = {x: "\n".join(pattern() for _ in range(rng.randint(0, 4))) for x in folders[:2]}
        write(tmp_path, {x + IGNORE_FILE: text for x, text in rules.items()})
        command = [*git, "ls-files", "--others", f"--exclude-per-directory={IGNORE_FILE}"]
        names = subprocess.check_output(command, text=True).split()
        assert listed(tmp_path) == {x for x in names if IGNORE_FILE not in x}, rules


@pytest.mark.parametrize(
    "text",
    [
        "\ufeffSEALED/\nMüller",
        "SEALED/\r\nMüller\r\n",
        "SEALED/\rMüller\r",
        "# By order\n\nSEALED/  \n  \nMu\u0308ller/\n",
    ],
)
def test_an_ignore_file_is_read_as_editors_save_it(data, text):
    (data / IGNORE_FILE).write_bytes(text.encode())
    assert listed(data) == {"a.txt"}


@pytest.mark.parametrize("folder", ["", "SEALED"])
@pytest.mark.parametrize(
    ("spoil", "cause"),
    [
        (lambda x: x.write_text("*", "utf-16"), "not UTF-8"),
        (lambda x: x.write_text("*", "utf-16-le"), "not UTF-8"),
        (lambda x: x.write_text("Müller", "cp1252"), "not UTF-8"),
        (lambda x: x.write_text("SEALED\\b.txt"), "/ between folders"),
        (lambda x: x.write_text('"SEALED"'), "no quotes"),
        (lambda x: x.write_text("  SEALED"), "padding"),
        (lambda x: x.write_text("SEALED\xa0"), "padding"),
        (lambda x: x.write_text("SEALED\\"), "syntax"),
        (lambda x: x.write_text("SEALED [old"), "syntax"),
        (lambda x: x.write_text("[[:upper:]]*"), "as a range"),
        (lambda x: x.write_text("[_[:alpha:]].txt"), "as a range"),
        (lambda x: x.write_text(f"{x.parent}/b.txt"), "Leave out the path"),
        (lambda x: x.write_text("x\n" * 2**20), "at most"),
        (lambda x: x.symlink_to("unmounted"), "cannot be read"),
        (lambda x: x.symlink_to(x), "cannot be read"),
        (lambda x: x.with_name(f"{x.name}.txt").touch(), "Rename"),
        (os.mkdir, "must be a file"),
        (os.mkfifo, "must be a file"),
    ],
)
def test_an_ignore_file_that_cannot_be_obeyed_stops_the_reading(data, folder, spoil, cause):
    spoil(data / folder / IGNORE_FILE)
    with pytest.raises(UserError, match=cause):
        listed(data)


def test_a_pattern_that_excludes_nothing_is_named(data):
    write(data, {IGNORE_FILE: "sealed/\nRe X [2021]\nRe Y \\[2021]"})
    write(data, {"Re X [2021]/a.txt": "", "Re Y [2021]/a.txt": ""})
    undecoded = "Müller".encode().decode("ascii", "surrogateescape")
    list(list_files(data, report := Report(), None, [undecoded]))
    assert report.excluded == ["Müller/", "Re Y [2021]/"]
    assert str(report).endswith("bracket):\n    sealed/\n    Re X [2021]")


def test_no_link_or_other_way_in_reaches_an_excluded_file(data):
    (data / IGNORE_FILE).write_text("/SEALED/\n!a.txt")
    (data / "short.txt").symlink_to("SEALED/b.txt")
    (data / "Recent").symlink_to("SEALED")
    (link := data.with_name("link")).symlink_to(data)
    assert listed(data, "/a.txt") == listed(link, "/a.txt") == {"Müller/c.txt"}
    assert not listed(data / "SEALED") and not listed(data / "SEALED/b.txt")


@pytest.fixture(scope="module")
def tokeniser(tmp_path_factory):
    write_builtin_model(folder := tmp_path_factory.mktemp("model"), layers=2, width=32)
    return folder, Tokeniser(folder)


@pytest.fixture
def start(tmp_path, tokeniser):
    def start(*patterns, **more):
        model, loaded = tokeniser
        folders, privacy = (tmp_path / "data", tmp_path / "node"), Privacy(True, exclude=patterns)
        return open_snapshot(*folders, model, JOB, 1, loaded, privacy, **more)

    return start


@pytest.mark.parametrize("seed", range(4))
def test_exactly_the_lines_of_the_kept_files_stay(tmp_path, start, tokeniser, seed):
    rng, data = random.Random(seed), tmp_path / "data"

    def line():
        return f"Matter {rng.getrandbits(160):x} was adjourned.\n"

    def text_of(snapshot, field, held_out=(False, True)):
        found = snapshot.sequences(tokeniser[0])
        return "".join(getattr(x, field) for x in found if x.held_out in held_out)

    files = {f"f{n % 3}/{n}\xa0.txt": [line() for _ in range(9)] for n in range(30)}
    for lines in rng.sample([*files.values()], 15):
        lines.insert(rng.randrange(9), SHARED)
    write(data, {name: "\n".join(lines) for name, lines in files.items()})
    before = start()
    held = [x for x in files if files[x][-1].strip() in text_of(before, "learnt", [True])]
    assert held
    write(data, {"new.txt": (new := line())})
    (data / rng.choice(sorted(files))).unlink()  # which changes nothing without a reread
    gone = set()
    for more in (held, rng.sample(sorted(files), 10), files):
        gone.update(more)
        (data / IGNORE_FILE).write_text("\n".join(gone))
        after = start()
        learnt, read = text_of(after, "learnt"), text_of(after, "text")
        kept = {x for name in files.keys() - gone for x in files[name]}
        for each in {new}.union(*files.values()):
            assert learnt.count(each.strip()) == (each in kept)
            assert each in kept or not (each[7:20] in read or each[25:40] in read)
        own = after.account(2)
        assert before.account(2).leads_to(own.digest, own.per_epoch, own.rereads)
        assert not own.rereads.added and not after.held_out
        assert start().manifest == after.manifest
    assert not own.total(2)


def test_a_share_that_is_down_is_looked_at_again_when_it_returns(data, start, monkeypatch):
    def stat(path, real=os.stat, **more):
        if str(path).startswith(str(data)):
            raise OSError(errno.EHOSTDOWN, "Host is down")
        return real(path, **more)

    watch = ExclusionWatch(start().manifest, data, ())
    (data / IGNORE_FILE).write_text("SEALED")
    with monkeypatch.context() as outage:
        outage.setattr(os, "stat", stat)
        assert not watch.finds_any()
        with pytest.raises(UserError, match="Host is down"):
            listed(data)
    assert watch.finds_any()


@pytest.mark.parametrize("share", ["", "Müller"])
def test_a_share_that_hangs_holds_up_no_look_at_the_rest(data, start, monkeypatch, share):
    answers, hung = threading.Event(), data / share

    def stat(path, real=os.stat, **more):
        if Path(path).is_relative_to(hung):
            answers.wait()
        return real(path, **more)

    def signature(path, real=excluded_later.signature):
        found = real(path)
        return (-1, *found[1:]) if len(found) > 1 and path.is_relative_to(hung) else found

    monkeypatch.setattr(excluded_later, "signature", signature)
    monkeypatch.setattr(watching, "signature", signature)  # as if on its own device
    monkeypatch.setattr(watching, "REST_A_LOOK", 0)
    monkeypatch.setattr(lookout, "DOUBT_SECONDS", 0.01)
    monkeypatch.setattr(lookout, "HUNG_SECONDS", 0.3)
    watch, office = ExclusionWatch(start().manifest, data, ()), lookout.Lookout(data)
    assert office.ask(watch.finds_any) is False
    monkeypatch.setattr(os, "stat", stat)
    try:
        assert not office.ask(watch.finds_any) and not office.ask(watch.finds_any)
        if share:  # a new pattern is still noticed, and then nothing is sent until it is settled
            (data / IGNORE_FILE).write_text("SEALED")
            settle = watch._excludes
            monkeypatch.setattr(watch, "_excludes", lambda x: answers.set() or settle(x))
            assert office.ask(watch.finds_any)
    finally:
        answers.set()


def test_the_first_releases_snapshot_is_not_used_once_a_file_of_it_is_excluded(data, tmp_path):
    made = Path(__file__).parent / "snapshot-format-1"
    shutil.copytree(made, tmp_path / "snapshot")
    job = Job(Model("m"), train=Train(sequence_length=16))
    with pytest.raises(UserError, match="only be withdrawn whole"):
        open_snapshot(data, tmp_path, made, job, privacy=Privacy(exclude=("a.jsonl",)))


def test_a_check_shows_the_withdrawal_and_does_not_make_it(data, start):
    write(data, {"SEALED/b.txt": SHARED})
    before = start()
    assert start("SEALED", keep=False).tokens < before.tokens
    assert Snapshot.load(data.with_name("node")).manifest == before.manifest
    assert "Excluded by .splitlapignore or --exclude:\n    SEALED/b" in start("SEALED").describe()


@pytest.mark.parametrize(
    "exclude",
    [
        lambda data: (data / IGNORE_FILE).write_text("SEALED\nc.txt"),
        lambda data: (data / "Müller" / IGNORE_FILE).write_text("*"),
        lambda data: (data.parent / IGNORE_FILE).write_text("c.txt"),
        lambda data: (data / "Müller").rename(data / "SEALED/Müller"),
    ],
)
def test_a_running_office_sees_each_way_of_excluding_a_file(data, start, monkeypatch, exclude):
    monkeypatch.setattr(watching, "REST_A_LOOK", 0)
    write(data, {IGNORE_FILE: "SEALED", "Müller/c.txt": SHARED})
    watch = ExclusionWatch(start().manifest, data, ())
    (data / "a.txt").unlink()
    assert not watch.finds_any()
    exclude(data)
    assert watch.finds_any()
    assert [*(after := start()).report.read] == ["a.txt"]
    assert not ExclusionWatch(after.manifest, data, ()).finds_any()


def test_a_link_through_an_excluded_link_is_excluded(data):
    (data / IGNORE_FILE).write_text("SEALED/")
    (data / "SEALED").symlink_to((data / "SEALED").rename(data.with_name("share")))
    (data / "Müller/short.txt").symlink_to("../SEALED/b.txt")
    (data / "Recent").symlink_to("SEALED")
    assert listed(data) == {"a.txt", "Müller/c.txt"}


def test_a_running_office_follows_its_files_through_any_moves(tmp_path, start, monkeypatch):
    def signature(path, real=excluded_later.signature):  # these steps outrun the kernel's clock
        return (*real(path), *(sorted(os.listdir(path)) if path.is_dir() else ()))

    monkeypatch.setattr(excluded_later, "signature", signature)
    monkeypatch.setattr(watching, "signature", signature)
    monkeypatch.setattr(watching, "REST_A_LOOK", 0)
    files = {f"f{n % 2}/g{n % 3}/{n}.txt": "Text." + " More." * n for n in range(8)}
    write(tmp_path / "data", {**files, IGNORE_FILE: "SEALED/", "SEALED/old/x.md": ""})
    manifest = start().manifest
    for seed in range(30):
        rng, data = random.Random(seed), shutil.copytree(tmp_path / "data", tmp_path / str(seed))
        watch = ExclusionWatch(manifest, data, ())
        for step in range(100):
            folders = sorted(x for x in (data, *data.rglob("*")) if x.is_dir())
            is_excluded = sum(x.endswith(".txt") for x in listed(data)) < len(files)
            is_excluded |= any(map(Exclusions(data).excludes, map(data.joinpath, files)))
            assert watch.finds_any() == is_excluded, (seed, step)
            if is_excluded:
                break
            moved, to = rng.choice(folders[1:] + sorted(data.rglob("*.txt"))), rng.choice(folders)
            if (draw := rng.random()) < 0.3:
                (to / f"new{step}").mkdir()
            elif draw < 0.4:
                (to / IGNORE_FILE).write_text("*.txt")
            elif not to.is_relative_to(moved):
                moved.rename(to / f"m{step}{moved.suffix}")


def test_a_saved_or_deleted_file_costs_a_look_at_its_own_folder_alone(data, start, monkeypatch):
    monkeypatch.setattr(watching, "REST_A_LOOK", 0)
    watch = ExclusionWatch(start().manifest, data, ())
    (data / "a.txt").unlink()
    assert not watch.finds_any()
    write(data, {"Müller/~$c.docx": ""})
    with patch("os.stat", wraps=os.stat) as stat, patch("os.scandir", wraps=os.scandir) as scan:
        assert not watch.finds_any()
    assert "b.txt" not in str(stat.mock_calls) and "SEALED" not in str(scan.mock_calls)


def test_one_look_that_hangs_does_not_put_off_the_next(data, start):
    watch = ExclusionWatch(start().manifest, data, ())
    with patch.object(watching, "time") as clock:
        clock.monotonic.side_effect = [0, 0, 0, 1, 61, 62, 62]
        assert not (watch.finds_any() or watch.finds_any())
        (data / "SEALED" / IGNORE_FILE).write_text("*")
        assert watch.finds_any()


@pytest.mark.parametrize("way", ["pattern", "move", "link", "two moves"])
def test_a_tensors_own_files_are_looked_at_while_the_whole_folder_rests(data, start, way):
    write(data, {"Müller/c.txt": SHARED, IGNORE_FILE: "SEALED/"})
    manifest = start().manifest
    watch, folder = ExclusionWatch(manifest, data, ()), data / "Müller"
    every = range(1, len(manifest.read_contents().sources) + 1)
    if way == "two moves":
        folder = folder.rename(data / "Filed")
    assert not watch.finds_any(every)
    watch._rests_until = math.inf
    assert not watch.finds_any(every)
    watch._rests_until = math.inf
    if way == "pattern":
        write(folder, {IGNORE_FILE: "*"})
    else:
        folder.rename(data / "SEALED/Müller")
    if way == "link":
        folder.symlink_to("SEALED/Müller")
    assert not watch.finds_any()
    assert watch.finds_any(every)


@pytest.mark.parametrize("names", ["xy", "yx"])
def test_a_text_is_watched_in_its_other_file_once_a_copy_is_deleted(data, start, names):
    write(data, {"x/n.txt": SHARED, "y/n.txt": SHARED, IGNORE_FILE: "SEALED/"})
    watch = ExclusionWatch(start().manifest, data, ())
    (data / names[0] / "n.txt").unlink()
    assert not watch.finds_any(None)
    watch._rests_until = math.inf
    (data / names[1]).rename(data / "SEALED/moved")
    assert watch.finds_any(range(1, 4))


def test_a_deletion_has_only_its_own_folder_and_the_closed_ones_listed_again(data, start):
    write(data, {f"m{n}/note.txt": f"Note {n}." for n in range(20)} | {IGNORE_FILE: "SEALED/"})
    watch = ExclusionWatch(start().manifest, data, ())
    assert not (watch.finds_any(None) or watch.finds_any(None))
    sleep(TICK)
    (data / "m7/note.txt").unlink()
    with patch.object(os, "scandir", wraps=os.scandir) as scandir:
        assert not watch.finds_any(None)
    assert {call.args[0].name for call in scandir.call_args_list} == {"m7", "SEALED"}


def test_a_running_office_is_told_of_an_exclusion_that_fails(data, start, caplog, monkeypatch):
    monkeypatch.setattr(watching, "REST_A_LOOK", 0)
    watch = ExclusionWatch(start("Müller/").manifest, data, ["Müller/"])
    assert not (watch.finds_any() or caplog.text)
    (data / IGNORE_FILE).write_text("sealed/")
    assert not (watch.finds_any() or watch.finds_any())
    assert caplog.messages == ["Patterns that exclude nothing (case counts): sealed/"]
    (data / f"SEALED/{IGNORE_FILE}.txt").write_text("*")
    with pytest.raises(UserError, match="Rename"):
        watch.finds_any()


def test_a_move_by_copying_is_seen_among_links_that_loop(data, start, monkeypatch):
    monkeypatch.setattr(watching, "REST_A_LOOK", 0)
    (data / "Müller/up").symlink_to("..")
    for time, name in enumerate(["a.txt", "Müller/c.txt"]):
        os.utime(data / name, (time, time))
    watch = ExclusionWatch(start("SEALED").manifest, data, ["SEALED"])
    (data / "a.txt").unlink()
    write(data, {"SEALED/c.txt": "Text."})
    os.utime(data / "SEALED/c.txt", (5, 5))  # a new file might be a.txt, edited
    assert not watch.finds_any()
    shutil.copystat(data / "Müller/c.txt", data / "SEALED/c.txt")
    (data / "Müller/c.txt").unlink()
    assert watch.finds_any()


def save(path, text):
    """Replaces a file as an editor does, with a later time than any that it had."""
    write(path.parent, {".new": text})
    os.utime(path.with_name(".new"), (time_now() + 1,) * 2)
    return path.with_name(".new").replace(path)


@pytest.mark.parametrize("name", ["c.txt", "settled.md"])
@pytest.mark.parametrize("order", ["".join(each) for each in permutations("emx")])
def test_a_file_is_withdrawn_that_is_edited_moved_and_excluded_in_any_order(
    data, start, monkeypatch, order, name
):
    monkeypatch.setattr(watching, "REST_A_LOOK", 0)
    write(data, {"Müller/c.txt": SHARED, "Closed/.keep": ""})
    watch, path = ExclusionWatch(start().manifest, data, ()), data / "Müller/c.txt"
    sleep(TICK)
    for at, step in enumerate(order, 1):
        if step == "e":
            save(path, f"{SHARED} It is settled.")
        elif step == "m":
            path = path.rename(data / "Closed" / name)
        else:
            (data / IGNORE_FILE).write_text("Closed/")
        assert watch.finds_any() == ({*order[:at]} >= {"m", "x"})
    assert "Müller/c.txt" not in start().report.read


def test_a_file_is_not_withdrawn_for_an_excluded_one_that_only_shares_its_name(data, start):
    write(data, {"SEALED/a.txt": SHARED, "SEALED/c.txt": SHARED})
    for time, name in enumerate(["a.txt", "Müller/c.txt", "SEALED/a.txt"]):
        os.utime(data / name, (time, time))
    before = start("SEALED")
    (data / "a.txt").unlink()
    (data / "Müller/c.txt").rename(data / "d.txt")
    assert start("SEALED").manifest == before.manifest


@pytest.mark.parametrize("left", ["c.txt", "c.txt~", "c.bak"])
def test_a_moved_file_is_withdrawn_though_a_stub_or_a_backup_is_left(
    data, start, monkeypatch, left
):
    monkeypatch.setattr(watching, "REST_A_LOOK", 0)
    write(data, {"Müller/c.txt": SHARED})
    watch, path = ExclusionWatch(start("SEALED").manifest, data, ["SEALED"]), data / "Müller/c.txt"
    if is_backup := left != path.name:
        path.rename(path.with_name(left))
        path.write_text(f"{SHARED} It is settled.")
    assert not watch.finds_any()
    path.rename(data / "SEALED/c.txt")
    if not is_backup:
        path.write_text("Sealed.")
    assert watch.finds_any()
    assert start("SEALED").report.read == {"a.txt": 1}


def test_a_moved_file_is_withdrawn_though_a_larger_one_takes_its_place(data, start):
    write(data, {"Müller/c.txt": SHARED})
    start("SEALED")
    (data / "Müller/c.txt").rename(data / "SEALED/c.txt")
    write(data, {"Müller/c.txt": "Another matter. " * 9})
    assert start("SEALED").report.read == {"a.txt": 1}


@pytest.mark.parametrize("name", ["c.txt", "settled.txt", "c.txt.2026", "2026.bak", "9.md"])
@pytest.mark.parametrize("is_edited", [False, True])
def test_a_running_office_sees_a_move_though_a_larger_file_takes_its_place(
    data, start, monkeypatch, is_edited, name
):
    monkeypatch.setattr(watching, "REST_A_LOOK", 0)
    write(data, {"Müller/c.txt": SHARED})
    watch, path = ExclusionWatch(start("SEALED").manifest, data, ["SEALED"]), data / "Müller/c.txt"
    (save(path, "Edited.") if is_edited else path).rename(data / "SEALED" / name)
    save(path, "Another matter. " * 9)
    assert watch.finds_any()
    assert (after := start("SEALED")).report.read == {"a.txt": 1}
    assert not ExclusionWatch(after.manifest, data, ["SEALED"]).finds_any()


def test_a_move_is_judged_once_the_file_in_its_place_can_be_read(data, start, monkeypatch):
    monkeypatch.setattr(watching, "REST_A_LOOK", 0)
    write(data, {"Müller/c.txt": SHARED})
    watch, path = ExclusionWatch(start("SEALED").manifest, data, ["SEALED"]), data / "Müller/c.txt"
    save(path, "Edited.").rename(data / "SEALED/c.txt")
    save(path, "Another matter. " * 9)
    with patch.object(excluded_later, "_can_read", return_value=False):
        assert not watch.finds_any()
    assert watch.finds_any()


def test_another_withdrawal_does_not_settle_a_move_that_cannot_yet_be_judged(data, start):
    write(data, {"Müller/c.txt": SHARED, "d.txt": "Another note.", "e.txt": "A third note."})
    start("SEALED")
    save(path := data / "Müller/c.txt", "Edited.").rename(data / "SEALED/c.txt")
    save(path, "Another matter. " * 9)
    save(data / "d.txt", "Other words.")
    with patch.object(excluded_later, "_can_read", lambda each: each != path):
        assert "Müller/c.txt" in start("SEALED").report.read
    assert "Müller/c.txt" not in start("SEALED").report.read


def test_what_only_an_excluded_backup_still_has_is_withdrawn(data, start, caplog):
    write(data, {"Müller/c.txt": SHARED})
    before = start("SEALED", "*.bak")
    sleep(TICK)
    (data / "Müller/c.txt").rename(data / "Müller/c.bak")
    write(data, {"Müller/c.txt": SHARED[:20], "SEALED/c.txt": "Other."})
    after = start("SEALED", "*.bak").manifest
    assert after.report.read.keys() == before.report.read.keys() - {"Müller/c.txt"}
    assert after.training.tokens + after.held_out.tokens < before.manifest.training.tokens
    assert "Gone" not in caplog.text


@pytest.fixture
def before(data, start):
    """A snapshot, since which a file in the excluded folder has been written."""
    write(data, {"Müller/c.txt": SHARED})
    snapshot = start("SEALED")
    sleep(TICK)
    write(data, {"SEALED/b.txt": "Edited."})
    return snapshot


def test_a_file_is_not_withdrawn_as_it_is_being_saved(data, start, before):
    (data / "Müller/c.txt").unlink()
    with patch.object(excluded_later, "time") as clock:
        clock.sleep.side_effect = lambda _: write(data, {"Müller/c.txt": "Saved."})
        assert start("SEALED").manifest == before.manifest


@pytest.mark.parametrize("is_link", [False, True])
def test_a_file_is_not_withdrawn_while_its_share_is_down(data, start, before, is_link):
    shutil.rmtree(share := data / "Müller")
    if is_link:
        share.symlink_to("../unmounted")
    else:
        share.mkdir()
        os.utime(share, (1, 1))
    assert start("SEALED").manifest == before.manifest


def test_a_reread_keeps_a_file_that_is_edited_and_renamed_in_the_open(data, start, before):
    save(data / "Müller/c.txt", f"{SHARED}\nIt is settled.").rename(data / "d.txt")
    assert start("SEALED", reread="changes").tokens > before.tokens


def test_a_deleted_file_is_only_named_if_no_excluded_one_is_newer(data, start, caplog):
    before = start("SEALED")
    sleep(TICK)
    (data / "a.txt").unlink()
    write(data, {"SEALED/~$b.docx": "", "new.txt": SHARED})
    assert start("SEALED").manifest == before.manifest
    assert "Gone from the folder, and still trained on: a.txt." in caplog.text


def test_a_file_that_leaves_a_folder_before_that_is_excluded_stays(data, start):
    write(data, {"SEALED/b.txt": SHARED})
    before = start()
    (data / "SEALED/b.txt").rename(data / "b.txt")
    assert start("SEALED").tokens == before.tokens
