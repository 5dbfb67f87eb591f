"""Shares drop out and files change while they are read. No text is lost, or taught unasked."""

import errno
import html
import json
import os
import re
import shutil
import subprocess
import sys
from collections import Counter
from contextlib import closing, nullcontext
from pathlib import Path
from textwrap import fill
from time import sleep
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace
from snapshots import open_snapshot

from splitlap.client import parts
from splitlap.errors import UserError
from splitlap.host import birth
from splitlap.job import Taught, Train
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard.kept import text_of
from splitlap.records import excluded_later, intake, reading, rereading
from splitlap.records.contents import Contents, stamps
from splitlap.records.early import EarlyReading
from splitlap.records.formats import readers
from splitlap.records.pseudonyms.options import KEEP_NAMES, Privacy
from splitlap.records.snapshot import Rest, Snapshot
from splitlap.records.snapshot_file import Writer
from splitlap.storage.jobs import job_folder

NOUNS = ["roof", "door", "fence", "drain", "boiler", "window", "garden", "ceiling"]
MATTERS = [f"<{a} {b}>" for a in NOUNS for b in NOUNS]
LOCAL, SHARED, LATER = MATTERS[:10], MATTERS[10:40], MATTERS[40:]
TICK = 0.02  # seconds by which the times of files may lag


class Site:
    def __init__(self, office):
        self.office, self.share = office, office.folder / "share"
        self.data, self.node = office.folder / "data", office.folder / "node"
        office.job = replace(office.job, train=Train(sequence_length=128))
        for folder in self.data, self.share:
            folder.mkdir()
        (self.data / "share").symlink_to(self.share)
        for at, matter in enumerate(LOCAL + SHARED):
            self.write(f"{'local' if matter in LOCAL else 'share'}/{at}.txt", matter)

    def write(self, name, *matters, who="Orla"):
        (self.data / name).parent.mkdir(exist_ok=True)
        lines = (f"We told {who} about the {x} and what is owed for it." for x in matters)
        (self.data / name).write_text("\n\n".join(lines))

    def toggle_share(self):
        down = self.share.with_name("down")
        down.rename(self.share) if down.exists() else self.share.rename(down)

    def open(self, *how, **more):
        model, job, tokeniser = self.office.model, self.office.job, self.office._tokeniser
        return open_snapshot(self.data, self.node, model, job, 1, tokeniser, *how, **more)

    def half_prepare(self):
        with closing(rest := Rest()):
            first = self.open(rest=rest)
        assert first.manifest.pending
        return first

    def taught(self, snapshot):
        return Counter(re.findall(r"<\w+ \w+>", "".join(self.office.texts(snapshot))))

    def read(self, snapshot):
        tokens = snapshot.rows.reshape(-1) % 2**28
        return self.office._tokeniser.decode(tokens.tolist())

    def join(self, snapshot, taken=()):
        snapshot.note_ledger(self.node, replace(snapshot.account(1), server_set=Ranges.of(taken)))


@pytest.fixture
def site(office, tagged, monkeypatch):
    monkeypatch.setattr(reading, "FIRST_PART", 400)
    monkeypatch.setattr(excluded_later, "SAVE_SECONDS", 0)
    return Site(office)


def at_the_first_file(act):
    acts, read = [act], readers.parts

    def acting(*given):
        while acts:
            acts.pop()()
        return read(*given)

    return patch.object(readers, "parts", acting)


@pytest.mark.parametrize("is_whole", [False, True])
def test_later_parts_wait_for_a_share_that_is_away_at_a_restart(site, is_whole):
    site.half_prepare()
    away = (place := site.data if is_whole else site.share).rename(site.data.with_name("away"))
    place.mkdir()
    assert site.open().manifest.pending
    away.replace(place)
    assert site.taught(whole := site.open()) == Counter(LOCAL + SHARED)
    assert not whole.manifest.pending


def test_files_whose_share_drops_out_during_the_reading_are_awaited(site):
    with at_the_first_file(site.toggle_share):
        assert site.open(KEEP_NAMES).manifest.pending
    site.toggle_share()
    site.write("share/later.txt", LATER[0])
    assert site.taught(whole := site.open(KEEP_NAMES)) == Counter(LOCAL + SHARED)
    assert not whole.manifest.pending


def test_an_awaited_share_can_be_given_up_by_excluding_it(site):
    site.half_prepare()
    site.toggle_share()
    assert site.open().manifest.pending
    whole = site.open(Privacy(exclude=("share",)))
    assert site.taught(whole) == Counter(LOCAL) and not whole.manifest.pending


def test_a_share_that_returns_during_a_reread_keeps_its_text(site):
    site.open(KEEP_NAMES)
    site.toggle_share()
    with at_the_first_file(site.toggle_share):
        assert site.taught(site.open(KEEP_NAMES, reread="changes")) == Counter(LOCAL + SHARED)


def test_a_mount_that_is_empty_keeps_its_text(site, monkeypatch):
    monkeypatch.setattr(os.path, "ismount", lambda path: str(path).endswith("local"))
    site.open(KEEP_NAMES)
    for path in site.data.glob("local/*"):
        path.unlink()
    assert site.taught(site.open(KEEP_NAMES, reread="changes")) == Counter(LOCAL + SHARED)


@pytest.mark.parametrize("by", ["its mode", "an ACL of Windows"])
@pytest.mark.parametrize("place", ["SEALED", "SEALED/2026"])
def test_a_move_into_an_excluded_folder_that_cannot_be_listed_withdraws(
    site, monkeypatch, place, by
):
    def scandir(path, real=os.scandir):
        if str(path).endswith("SEALED"):
            raise PermissionError
        return real(path)

    def stat(path, real=os.stat, **more):
        if "SEALED/" in str(path):
            raise PermissionError(errno.EACCES, "Permission denied")
        return real(path, **more)

    (site.data / place).mkdir(parents=True)
    monkeypatch.setattr(os, "scandir", scandir)
    monkeypatch.setattr(os, "stat", stat)
    if by == "its mode":
        monkeypatch.setattr(os, "access", lambda path, *_: not str(path).endswith("SEALED"))
    site.open(privacy := Privacy(keep_names=True, exclude=("SEALED",)))
    (site.data / "local/0.txt").rename(site.data / place / "0.txt")
    os.utime(site.data / place, (1, 1))  # the kernel's clock may not have moved
    assert site.taught(site.open(privacy)) == Counter(LOCAL[1:] + SHARED)


def test_a_move_through_an_excluded_link_that_cannot_be_followed_withdraws(site, monkeypatch):
    class Unfollowed:
        def __init__(self, entry):
            self.name, self.path = entry.name, entry.path

        def __fspath__(self):
            return self.path

        def is_dir(self):
            raise PermissionError

    def scandir(path, real=os.scandir):
        with real(path) as entries:
            return nullcontext([Unfollowed(x) if x.name == "SEALED" else x for x in entries])

    (sealed := site.data.with_name("partners")).mkdir()
    (site.data / "SEALED").symlink_to(sealed)
    site.open(privacy := Privacy(keep_names=True, exclude=("SEALED",)))
    (site.data / "local/0.txt").rename(sealed / "0.txt")
    monkeypatch.setattr("splitlap.records.tree.os", Mock(wraps=os, path=os.path, scandir=scandir))
    assert site.taught(site.open(privacy)) == Counter(LOCAL[1:] + SHARED)


def test_a_file_that_is_rotated_into_an_excluded_folder_is_withdrawn(site):
    (site.data / "SEALED").mkdir()
    site.open(privacy := Privacy(keep_names=True, exclude=("SEALED",)))
    (site.data / "local/0.txt").rename(site.data / "SEALED/0.txt.2026")
    site.write("local/0.txt", *LATER[:2])
    assert site.taught(site.open(privacy)) == Counter(LOCAL[1:] + SHARED)


def test_a_saved_file_that_cannot_be_read_for_a_while_is_not_withdrawn(site, monkeypatch):
    def open_(path, *words, real=Path.open, **more):
        if path == kept:
            raise PermissionError
        return real(path, *words, **more)

    (site.data / ".Trash").mkdir()
    monkeypatch.setattr("splitlap.records.tree.is_shut", lambda path: path.name == ".Trash")
    site.open(KEEP_NAMES)
    kept = site.data / "local/0.txt"
    sleep(TICK)  # for a new time of birth
    shutil.copyfile(kept, saved := kept.with_name("saved"))
    saved.replace(kept)
    monkeypatch.setattr(Path, "open", open_)
    assert site.taught(site.open(KEEP_NAMES)) == Counter(LOCAL + SHARED)


def test_another_folder_takes_the_place_of_a_whole_share(site, monkeypatch):
    whole = site.data
    monkeypatch.setattr(os.path, "ismount", lambda path: str(path) == str(whole))
    site.open(KEEP_NAMES)
    site.data = whole / "local"
    with pytest.raises(UserError, match="another folder"):
        site.open(KEEP_NAMES)
    assert site.taught(site.open(KEEP_NAMES, reread="changes")) == Counter(LOCAL)


def test_a_reread_withdraws_a_file_that_may_now_conceal_some_of_its_text(site):
    (page := site.data / "page.html").write_text(f"<p>We wrote about the {html.escape(LATER[0])}.")
    assert LATER[0] in site.taught(site.open(KEEP_NAMES))
    page.write_text(f'<link rel="stylesheet" href="hides.css">{page.read_text()}')
    assert LATER[0] not in site.taught(site.open(KEEP_NAMES, reread="changes"))


def test_a_share_that_is_down_loses_nothing_to_an_excluded_namesake(site):
    before = site.open(privacy := Privacy(True, exclude=("SEALED",)))
    site.write("SEALED/10.txt", LATER[0])
    site.toggle_share()
    assert site.open(privacy).manifest == before.manifest


@pytest.mark.parametrize("is_deleted", [False, True])
def test_kept_files_teach_the_lines_that_unprepared_drafts_were_to(site, is_deleted):
    for at, matter in enumerate(LATER):
        site.write(f"share/{10 + at}.txt", SHARED[at], matter)
        site.write(f"drafts/{at}.txt", matter, f"draft {matter[1:-1]}")
    site.half_prepare()
    if is_deleted:
        shutil.rmtree(site.data / "drafts")
    assert site.taught(site.open(Privacy(exclude=("drafts",) * (not is_deleted)))) == Counter(
        MATTERS
    )


def test_a_file_that_is_saved_during_the_reading_can_be_excluded(site):
    with at_the_first_file(lambda: site.write("share/sealed.txt", LATER[0])):
        site.open(KEEP_NAMES)
    assert LATER[0] not in site.taught(site.open(Privacy(True, exclude=("sealed.txt",))))


@pytest.mark.parametrize("to", ["SEALED/other.txt", ".private/0.txt", "local/.0.txt"])
def test_an_edited_file_is_withdrawn_whatever_its_twins_and_its_clock(site, to):
    for path in site.data.glob("local/*"):
        os.utime(path, (9, 9))
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    site.write(to, LOCAL[0], LATER[0])
    os.utime(site.data / to, (5, 5))
    (site.data / "local/0.txt").unlink()
    assert site.taught(site.open(privacy)) == Counter(LOCAL[1:] + SHARED)


@pytest.mark.parametrize("other", ["SEALED/old.txt", "SEALED/0.txt", ".todo.txt", ".app/new.txt"])
def test_a_note_that_is_written_over_stays_whatever_closed_file_is_saved(site, other):
    if not birth(str(site.data)):
        pytest.skip("this file system keeps no times of birth")
    site.write("SEALED/old.txt", LATER[0])
    before = site.open(privacy := Privacy(True, exclude=("SEALED",)))
    site.write("local/0.txt", LATER[1])
    site.write(other, *LATER[2:4])
    assert site.open(privacy).manifest == before.manifest


def test_a_note_that_is_saved_anew_stays_if_no_closed_file_has_come(site):
    site.write("SEALED/old.txt", LATER[0])
    (site.data / "SEALED/0.txt").symlink_to("../local/0.txt")
    before = site.open(privacy := Privacy(True, exclude=("SEALED",)))
    (site.data / "local/0.txt").unlink()
    site.write("local/0.txt", LATER[1])
    site.write("SEALED/old.txt", *LATER[2:4])
    assert site.open(privacy).manifest == before.manifest


def test_a_moved_form_is_withdrawn_though_its_blank_takes_its_place(site):
    site.write("local/form.txt", *LATER[:6])
    site.write("SEALED/old.txt", LATER[7])
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    site.write("local/form.txt", *LATER[:7])
    (site.data / "local/form.txt").rename(site.data / "SEALED/filled.txt")
    site.write("local/form.txt", *LATER[:5])
    assert site.taught(after := site.open(privacy)) == Counter(LOCAL + SHARED + LATER[:5])

    (site.data / "local/0.txt").unlink()  # one move does not make every later edit cost a reread
    site.write("local/0.txt", LATER[8])
    assert site.open(privacy).manifest == after.manifest


@pytest.mark.parametrize("link", [os.link, os.symlink])
def test_a_moved_file_is_withdrawn_though_a_hidden_folder_has_a_link_to_it(site, link):
    site.write("SEALED/old.txt", LATER[0])
    (site.data / ".recent").mkdir()
    for path in site.share.iterdir():
        link(path, site.data / ".recent" / path.name)
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    (site.data / "share").rename(site.data / "SEALED/share")
    assert site.taught(site.open(privacy)) == Counter(LOCAL)


def test_a_hidden_link_to_a_share_does_not_make_its_files_closed(site):
    (site.data / "share").rename(site.data / "local/share")
    (site.data / ".short").symlink_to(site.share)
    before = site.open(KEEP_NAMES)
    (site.share / "10.txt").rename(site.share / "renamed.txt")
    assert site.open(KEEP_NAMES).manifest == before.manifest


@pytest.mark.parametrize("prefix", ["", "renamed "])
def test_a_reread_withdraws_files_whose_move_emptied_their_share(site, prefix):
    site.write("SEALED/old.txt", LATER[0])
    for at, path in enumerate(site.share.iterdir()):
        os.utime(path, (at, at))
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    for path in [*site.share.iterdir()]:
        path.rename(site.data / "SEALED" / f"{prefix}{path.name}")
    assert site.taught(site.open(privacy, reread="changes")) == Counter(LOCAL)


def test_a_reread_in_an_outage_does_not_forget_that_a_closed_file_has_come(site):
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    (site.share / "10.txt").unlink()
    site.write("SEALED/edited.txt", SHARED[0], LATER[0])
    site.toggle_share()
    site.open(privacy, reread="changes")
    site.toggle_share()
    assert site.taught(site.open(privacy)) == Counter(LOCAL + SHARED[1:])


def test_text_that_moves_in_the_open_stays_and_can_be_excluded_there(site):
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    shutil.copytree(site.data / "local", site.data / "moved", copy_function=shutil.copyfile)
    shutil.rmtree(site.data / "local")
    site.write("moved/0.txt", LOCAL[0], LATER[0])
    site.write("SEALED/new.txt", LATER[1])
    (site.data / "moved/1.txt").rename(site.data / "SEALED/1.txt")
    assert site.taught(site.open(privacy)) == Counter(LOCAL[:1] + LOCAL[2:] + SHARED)
    assert site.taught(site.open(Privacy(True, exclude=("SEALED", "moved")))) == Counter(SHARED)


def test_the_rest_of_a_reading_takes_nothing_that_was_filed_later(site):
    first = site.half_prepare()
    site.write("later.txt", LATER[0], who="privileged")
    for at, matter in enumerate(LOCAL):
        path = site.data / f"local/{at}.txt"
        path.write_text(f"What we advised of {matter[1:-1]} is privileged.\n\n{path.read_text()}")
    (site.data / "local").rename(site.data / "renamed")
    whole = site.open(KEEP_NAMES)
    assert site.taught(whole) == Counter(LOCAL + SHARED)
    assert not re.search("privileged|Orla", site.read(whole))
    assert whole.held_out_digest == first.held_out_digest


def test_excluded_text_that_comes_back_is_taught_unless_it_was_learnt(site):
    first = site.open(KEEP_NAMES)
    site.join(site.open(Privacy(True, exclude=("share",))), range(5))
    back = site.taught(site.open(KEEP_NAMES, reread="changes"))
    sources, owners = first.manifest.read_contents(), [first.owners(0, at) for at in range(5)]
    begun = {sources.sources[x - 1].digest for each in owners for x in each.reshape(-1)}
    waiting = [x for n, x in enumerate(SHARED, 10) if begun & sources.held[f"share/{n}.txt"]]
    assert waiting and back.keys().isdisjoint(waiting) and max(back.values()) == 1
    assert len(back) >= len(LOCAL + SHARED) - len(waiting) - 5  # a row opens with the token before


def test_a_name_that_is_listed_later_is_no_longer_sent(site):
    for at, matter in enumerate(SHARED, 10):
        site.write(f"share/{at}.txt", matter, who="zqpember")
    assert "zqpember" in site.read(first := site.open())
    (names := site.data.with_name("names.txt")).write_text("Ada Zqpember")
    recalled = site.open(Privacy(names=names))
    assert "zqpember" not in site.read(recalled) and recalled.manifest.pending
    site.join(recalled)
    whole = site.open(Privacy(names=names))
    assert "zqpember" not in site.read(whole) and not whole.manifest.pending
    assert site.taught(whole) == Counter(LOCAL + SHARED)
    assert whole.manifest.held_out.documents == first.manifest.held_out.documents


@pytest.mark.parametrize("who", ["Garden", "the Gardens"])
def test_a_later_name_withdraws_no_text_that_has_it_as_an_ordinary_word(site, who):
    site.write("local/0.txt", LOCAL[0], who=who)
    assert "Garden" in site.read(site.open())
    (names := site.data.with_name("names.txt")).write_text(
        "Ada Garden\nZqpember Roof Ltd\nAda and Ivo Zqpember"
    )
    for _ in "share is up", "share is down":
        assert site.taught(site.open(Privacy(names=names))) == Counter(LOCAL[1:] + SHARED)
        site.toggle_share()


def test_a_longer_list_withdraws_nothing_for_names_that_the_third_release_had(site, monkeypatch):
    (names := site.data.with_name("names.txt")).write_text("Orla Garden\nBank of Roof\n")
    with monkeypatch.context() as then:
        then.setattr(reading, "name_keys", lambda _: {})
        site.open(Privacy(names=names))
    names.write_text(f"{names.read_text()}Ada Zqpember")
    assert site.taught(site.open(Privacy(names=names))) == Counter(LOCAL + SHARED)


def test_a_later_name_is_withdrawn_if_its_file_cannot_clear_it(site):
    site.write("share/10.txt", SHARED[0], who="Garden")
    site.open()
    (names := site.data.with_name("names.txt")).write_text("Ada Garden")
    site.toggle_share()
    assert "Garden" not in site.read(site.open(Privacy(names=names)))


def test_parts_are_tried_again_after_a_full_disk(site, monkeypatch):
    monkeypatch.setattr(parts, "LOOK_SECONDS", 0)
    first, faults = site.open(rest=(later := parts.LaterParts()).rest), [errno.ENOSPC] * 2

    def finish(*given, real=Writer.finish):
        if faults:
            raise OSError(faults.pop(), "No space left on device")
        real(*given)

    monkeypatch.setattr(Writer, "finish", finish)
    later.start(lambda _: None)
    later._work.result()
    assert site.taught(later.newest(first)) == Counter(LOCAL + SHARED)


@pytest.mark.parametrize("change", ["none", "outage", "filing"])
def test_a_snapshot_that_the_third_release_left_half_prepared_is_finished(site, change):
    """That release stored it for this fixture's files, with `half_prepare`."""
    shutil.copytree(Path(__file__).parent / "half-prepared", site.node / "snapshot")
    old = Snapshot.load(site.node)
    if change == "outage":
        site.toggle_share()
        assert site.open().manifest.pending
        site.toggle_share()
    elif change == "filing":
        site.write("later.txt", LATER[0])
    whole = site.open()
    assert site.taught(whole) == Counter(LOCAL + SHARED) and not whole.manifest.pending
    assert old.account(1).precedes(whole.account(1))

    whole.note_accepted(site.node)
    site.write("later.txt", LATER[0])
    job, last = site.office.job, whole.manifest.rereads[-1]
    taught = Taught("a", "", whole.digest, last, saved=(0, 10**6))
    model = replace(job.model, start_digest="0" * 64, start_taught=(taught,))
    site.office.job = replace(job, model=model, train=replace(job.train, text="new", replay=0))
    held = re.findall(r"<\w+ \w+>", "".join(site.office.texts(whole, held_out=[True])))
    second = site.open(job_dir=job_folder(site.node, "2-abcdef"))
    assert site.taught(second) == Counter([LATER[0], *held])


def test_files_that_the_third_release_read_and_did_not_list_are_finished_too(site, monkeypatch):
    def unlist(contents):
        for name in [x for x in contents.held if contents.owed is None and "local" in x]:
            del contents.held[name], contents.files[name]

    monkeypatch.setattr(Contents, "upgrade", unlist)
    shutil.copytree(Path(__file__).parent / "half-prepared", site.node / "snapshot")
    site.write("later.txt", LATER[0])
    assert site.taught(site.open()) == Counter(LOCAL + SHARED)


def test_a_file_that_left_a_share_can_be_excluded_while_that_is_down(site):
    site.write("local/copy.txt", SHARED[1])
    site.open(KEEP_NAMES)
    (site.share / "10.txt").rename(site.data / "local/moved.txt")
    site.toggle_share()
    site.open(KEEP_NAMES, reread="changes")
    site.join(without := site.open(privacy := Privacy(True, exclude=("local",))))
    assert site.taught(without) == Counter(SHARED[2:]) and without.manifest.pending
    site.toggle_share()
    assert site.taught(whole := site.open(privacy)) == Counter(SHARED[1:])
    assert not whole.manifest.pending


def test_a_replaced_file_is_withdrawn_though_its_backup_lies_beside_it(site):
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    (site.data / "local/0.txt").rename(site.data / "local/0.bak")
    site.write("SEALED/0.txt", LOCAL[0], LATER[0])
    sleep(TICK)
    site.write("local/0.txt", LATER[1])
    assert LOCAL[0] not in site.taught(site.open(privacy))


def test_a_dealt_run_sees_a_file_that_is_edited_renamed_and_excluded(site):
    dealt = stamps(site.data, site.node, {})
    (site.data / "local/0.txt").unlink()
    assert not excluded_later.excluded_among(dealt, site.data, ["SEALED"])
    site.write("SEALED/other.txt", LOCAL[0], LATER[0])
    os.utime(site.data / "SEALED/other.txt", (2**32, 2**32))  # this outruns the kernel's clock
    assert excluded_later.excluded_among(dealt, site.data, ["SEALED"])


def test_a_list_of_names_counts_again_after_a_reread_that_lacked_it(site):
    (names := site.data.with_name("names.txt")).write_text("Ada Zqpember")
    site.open(Privacy(names=names))
    site.write("later.txt", LATER[0], who="zqpember")
    assert "zqpember" in site.read(site.open(reread="changes"))
    assert "zqpember" not in site.read(site.open(Privacy(names=names)))


@pytest.mark.parametrize("left", ["broken link", "mount point", "emptied"])
def test_a_later_job_awaits_a_share_that_the_last_one_read(site, left):
    site.open().note_accepted(site.node)
    site.write("share/later.txt", LATER[0])
    down, second = site.share.rename(site.data.with_name("down")), job_folder(site.node, "2-abcdef")
    if left != "broken link":
        site.share.mkdir()
        os.utime(site.share, (1, 1) if left == "mount point" else (2**32, 2**32))
    for _ in range(2):
        assert bool(site.open(job_dir=second).manifest.pending) == (left != "emptied")
    down.replace(site.share)
    whole = site.open(job_dir=second)
    assert site.taught(whole) == Counter(LOCAL + (SHARED + LATER[:1]) * (left != "emptied"))
    assert not (whole.manifest.pending or whole.report.skipped)


def test_a_bind_mount_is_a_mount(tmp_path):
    if subprocess.run(["unshare", "-Urm", "true"], check=False).returncode:
        pytest.skip("this user may make no mounts")
    ask = "from splitlap.host import is_mount; print(is_mount('a'), is_mount('.'))"
    script = 'mkdir a && mount --bind a a && exec "$0" -c "$1"'
    command = ["unshare", "-Urm", "sh", "-c", script, sys.executable, ask]
    assert subprocess.check_output(command, cwd=tmp_path).split() == [b"True", b"False"]


def later_job(site, *how, **more):
    return site.open(*how, job_dir=job_folder(site.node, "2-abcdef"), **more)


def test_a_later_job_awaits_no_folder_that_was_emptied_before_a_withdrawal(site):
    site.write("inbox/a.txt", LATER[0])
    site.write("inbox/b.txt", LATER[1])
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    sleep(TICK)
    (site.data / "inbox/a.txt").rename(site.data / "local/a.txt")
    (site.data / "inbox/b.txt").unlink()
    site.write("SEALED/b.txt", *LATER[1:3])
    site.open(privacy).note_accepted(site.node)
    assert not later_job(site, privacy).manifest.pending


def test_a_later_job_awaits_no_blank_folder_that_was_copied_with_its_time(site):
    site.open().note_accepted(site.node)
    sleep(TICK)
    (site.data / "local").rename(site.data / "closed")
    (site.data / "local").mkdir()
    os.utime(site.data / "local", (1, 1))
    assert not later_job(site).manifest.pending


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_later_job_awaits_a_shortcut_only_if_its_folder_may_be_unmounted(site, is_renamed):
    (site.data / "years").mkdir()
    year = (site.data / "local").rename(site.data / "years/2025")
    (site.data / "current").symlink_to("years/2025")
    site.open().note_accepted(site.node)
    year.rename(year.with_name("closed") if is_renamed else site.data.with_name("down"))
    assert bool(later_job(site).manifest.pending) != is_renamed


def test_a_pattern_for_folders_gives_up_the_link_to_a_share_that_is_gone(site):
    site.open().note_accepted(site.node)
    site.toggle_share()
    assert not later_job(site, Privacy(exclude=("share/",))).manifest.pending


def test_a_note_that_is_saved_anew_stays_though_its_closed_namesake_is_written_over(site):
    if not birth(str(site.data)):
        pytest.skip("this file system keeps no times of birth")
    site.write("SEALED/0.txt", LATER[0])
    before = site.open(privacy := Privacy(True, exclude=("SEALED",)))
    site.write("local/new.txt", LATER[1])
    (site.data / "local/new.txt").replace(site.data / "local/0.txt")
    site.write("SEALED/0.txt", *LATER[2:4])
    assert site.open(privacy).manifest == before.manifest


def test_a_file_that_is_edited_and_moved_over_a_closed_one_is_withdrawn(site):
    if not birth(str(site.data)):
        pytest.skip("this file system keeps no times of birth")
    site.write("SEALED/old.txt", LATER[0])
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    site.write("local/0.txt", LOCAL[0], LATER[1])
    (site.data / "local/0.txt").replace(site.data / "SEALED/old.txt")
    site.write("local/0.txt", LATER[2])
    assert site.taught(site.open(privacy)) == Counter(LOCAL[1:] + SHARED)


@pytest.mark.parametrize("has_backup", [False, True])
def test_a_file_that_is_saved_moved_and_replaced_in_one_tick_is_withdrawn(site, has_backup):
    site.write("SEALED/old.txt", LATER[0])
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    site.write("local/new.txt", LOCAL[0], LATER[1])
    if has_backup:
        (site.data / "local/0.txt").rename(site.data / "local/0.bak")
    saved = (site.data / "local/new.txt").replace(site.data / "local/0.txt")
    saved.replace(site.data / ("SEALED/0.txt" if has_backup else "SEALED/old.txt"))
    site.write("local/0.txt", LATER[2])
    assert LOCAL[0] not in site.taught(site.open(privacy))


@pytest.mark.parametrize("has_backup", [False, True])
@pytest.mark.parametrize("is_moved", [True, False])
def test_a_file_keeps_only_the_lines_that_it_has_if_it_may_have_moved(site, has_backup, is_moved):
    site.write("SEALED/old.txt", LATER[0])
    site.write("local/a.txt", *LATER[1:3])
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    for name, marks in ("SEALED/old", LATER[1:4]), ("local/a", [LATER[4 if is_moved else 1]]):
        site.write("local/new.txt", *marks)
        if has_backup and name == "local/a":
            (site.data / "local/a.txt").rename(site.data / "local/a.bak")
        (site.data / "local/new.txt").replace(site.data / f"{name}.txt")
    kept = [] if is_moved else LATER[1:2]
    assert site.taught(site.open(privacy)) == Counter(LOCAL + SHARED + kept)


def test_a_renamed_file_keeps_all_its_lines_through_two_exclusions(site):
    site.write("SEALED/old.txt", LATER[0])
    site.write("draft.txt", LATER[1])
    site.write("final.txt", *LATER[1:3])
    site.open(Privacy(True, exclude=("SEALED",)))
    (site.data / "final.txt").rename(site.data / "signed.txt")
    site.write("SEALED/new.txt", LATER[3])
    for patterns in ("local",), ("local", "draft.txt"):
        snapshot = site.open(Privacy(True, exclude=("SEALED", *patterns)))
        assert site.taught(snapshot) == Counter([*SHARED, *LATER[1:3]])


@pytest.mark.parametrize("is_saved_again", [False, True])
def test_a_file_that_is_saved_anew_and_moved_over_a_closed_one_is_withdrawn(site, is_saved_again):
    if not birth(str(site.data)):
        pytest.skip("this file system keeps no times of birth")
    site.write("SEALED/old.txt", LATER[0])
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    site.write("local/new.txt", LOCAL[0], LATER[1])
    saved = (site.data / "local/new.txt").replace(site.data / "local/0.txt")
    saved.replace(site.data / "SEALED/old.txt")
    if is_saved_again:
        site.write("SEALED/new.txt", LOCAL[0], LATER[3])
        (site.data / "SEALED/new.txt").replace(site.data / "SEALED/old.txt")
    site.write("local/0.txt", LATER[2])
    assert site.taught(site.open(privacy)) == Counter(LOCAL[1:] + SHARED)
    site.write("local/new.txt", LATER[4])
    (site.data / "local/new.txt").replace(site.data / "local/1.txt")
    assert LOCAL[1] in site.taught(site.open(privacy)), "one move put a later save in doubt"


@pytest.mark.parametrize("change", ["none", "reread", "renamed"])
@pytest.mark.parametrize("width", [100, 1000])
def test_a_later_test_folder_takes_only_its_own_words_from_a_line(site, width, change):
    site.write("../tests/one.txt", LATER[1])
    site.write("a.txt", *LATER[:3])
    path = site.data / "a.txt"
    path.write_text(fill(path.read_text().replace("\n\n", " "), width))
    site.open(KEEP_NAMES)
    if change == "renamed":
        path.rename(site.data / "b.txt")
    privacy = Privacy(True, test_data=site.data.with_name("tests"))
    site.join(without := site.open(privacy, reread="changes" * (change == "reread")))
    assert LATER[1] not in site.taught(without) and not site.open(privacy).manifest.pending
    whole = site.open(privacy, reread="changes" * (change == "renamed"))
    assert site.taught(whole) == Counter([*LOCAL, *SHARED, LATER[0], LATER[2]])


def test_a_copy_in_capitals_corrects_no_line_of_a_share_that_is_down(site):
    site.open(KEEP_NAMES)
    (site.data / "copy.txt").write_text((site.share / "10.txt").read_text().upper())
    site.toggle_share()
    assert site.taught(site.open(KEEP_NAMES, reread="changes")) == Counter(LOCAL + SHARED)


def test_a_pattern_that_starts_as_a_windows_path_is_refused(site):
    with pytest.raises(UserError, match="/ between folders"):
        site.open(Privacy(True, exclude=(r".\*.txt",)))


def test_an_escaped_apostrophe_is_no_windows_path(site):
    site.write("local's/a.txt", LATER[0])
    assert site.taught(site.open(Privacy(True, exclude=(r"local\'s",)))) == Counter(LOCAL + SHARED)


@pytest.mark.parametrize("litter", ["scans", "NOT_MOUNTED"])
def test_a_later_job_awaits_a_mount_point_that_is_not_empty(site, monkeypatch, litter):
    def is_mount(path):
        return (path / "10.txt").exists()

    for module in "folder", "presence":
        monkeypatch.setattr(f"splitlap.records.{module}.is_mount", is_mount)
    site.open(KEEP_NAMES).note_accepted(site.node)
    site.toggle_share()
    site.share.mkdir()
    (site.share / litter).mkdir() if litter == "scans" else (site.share / litter).touch()
    for _ in range(2):
        assert later_job(site, KEEP_NAMES).manifest.pending
    shutil.rmtree(site.share)
    site.toggle_share()
    whole = later_job(site, KEEP_NAMES)
    assert site.taught(whole) == Counter(LOCAL + SHARED) and not whole.manifest.pending


@pytest.mark.parametrize("is_later", [False, True])
def test_a_note_under_a_bare_mount_point_is_not_taken_for_its_share(site, monkeypatch, is_later):
    for module in "folder", "presence":
        monkeypatch.setattr(
            f"splitlap.records.{module}.is_mount", lambda x: (x / "10.txt").exists()
        )
    site.open(KEEP_NAMES).note_accepted(site.node)
    site.toggle_share()
    site.share.mkdir()
    site.write("share/stray.txt", LATER[0])
    for matter in LATER[1:3]:
        site.write("local/new.txt", matter)
        if is_later:
            assert later_job(site, KEEP_NAMES).manifest.pending
        else:
            assert site.taught(site.open(KEEP_NAMES, reread="changes")) >= Counter(SHARED)


@pytest.mark.parametrize("end", ["comes back", "another folder"])
@pytest.mark.parametrize("has_taught", [False, True])
@pytest.mark.parametrize("stray", ["stray.txt", "11.txt"])
def test_a_new_job_awaits_a_whole_share_that_has_a_stray_note(
    site, monkeypatch, has_taught, end, stray
):
    for module in "folder", "presence":
        monkeypatch.setattr(
            f"splitlap.records.{module}.is_mount", lambda x: (x / "10.txt").exists()
        )
    local, site.data = site.data / "local", site.share
    first = site.open(KEEP_NAMES)
    if has_taught:
        first.note_accepted(site.node)
    site.toggle_share()
    site.write(stray, *LATER[:3])
    for _ in range(2):
        assert later_job(site, KEEP_NAMES).manifest.pending
    site.write(stray, *LATER[:2])
    assert later_job(site, KEEP_NAMES, reread="changes").manifest.pending
    if end == "comes back":
        shutil.rmtree(site.share)
        site.toggle_share()
        whole, taught = later_job(site, KEEP_NAMES), SHARED + LATER[:2]
    else:
        site.data = local
        whole, taught = later_job(site, KEEP_NAMES, reread="changes"), LOCAL
    assert site.taught(whole) == Counter(taught) and not whole.manifest.pending


def test_the_learnt_text_of_an_awaited_share_is_not_new(site):
    (first := site.open(KEEP_NAMES)).note_accepted(site.node)
    job, taught = site.office.job, Taught("a", "", first.digest, "", saved=(0, 10**6))
    model = replace(job.model, start_digest="0" * 64, start_taught=(taught,))
    site.office.job = replace(job, model=model, train=replace(job.train, text="new", replay=0))
    site.write("share/later.txt", LATER[0])
    site.toggle_share()
    assert later_job(site, KEEP_NAMES).manifest.pending
    site.toggle_share()
    held = re.findall(r"<\w+ \w+>", "".join(site.office.texts(first, held_out=[True])))
    assert site.taught(later_job(site, KEEP_NAMES)) == Counter([LATER[0], *held])


def test_a_file_that_moved_to_a_share_outlives_a_doubt_in_an_outage_and_can_be_excluded(site):
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    (site.data / "local/0.txt").rename(site.share / "archived.txt")
    (site.data / "local/1.txt").unlink()
    site.toggle_share()
    site.write("SEALED/new.txt", LOCAL[1], LATER[0])
    site.join(site.open(privacy))
    assert (waiting := site.open(privacy)).manifest.pending
    assert site.taught(waiting) == Counter(LOCAL[2:] + SHARED)
    site.toggle_share()
    assert not (whole := site.open(privacy)).manifest.pending
    assert site.taught(whole) == Counter([LOCAL[0], *LOCAL[2:], *SHARED])
    assert LOCAL[0] not in site.taught(site.open(Privacy(True, exclude=("SEALED", "archived.*"))))


def test_files_that_moved_to_a_share_before_their_part_are_awaited_with_it(site):
    ready = next(iter(site.taught(site.half_prepare())))
    shutil.rmtree(site.node)
    for name in site.share.iterdir():
        name.rename(site.data / "local" / name.name)
    site.write("share/copy.txt", ready)  # so the share itself owes nothing
    site.half_prepare()
    with closing(rest := Rest()):
        for name in (site.data / "local").iterdir():
            name.rename(site.share / f"archived-{name.name}")
        site.write("stays.txt", LATER[0])
        site.toggle_share()
        site.open(rest=rest)
        assert all(each.manifest.pending for each in rest)
    site.toggle_share()
    assert site.taught(site.open()) == Counter(LOCAL + SHARED)


def test_what_kept_mail_quotes_of_an_excluded_message_is_still_taught(site):
    said = [f"We told Orla about the {x} and what is owed for it." for x in LATER[:2]]
    head = "From: a@example.com\nTo: b@example.com\nSubject: Repairs\n\n"
    (site.data / "in.eml").write_text(head + "\n\n".join(said))
    (site.data / "out.eml").write_text(f"{head}Thank you for this.\n\n> {said[0]}\n")
    site.open(KEEP_NAMES)
    site.write("later.txt", LATER[2])
    site.join(site.open(privacy := Privacy(True, exclude=("in.eml",))))
    assert site.taught(whole := site.open(privacy)) == Counter(LOCAL + SHARED + LATER[:1])
    assert not whole.manifest.pending


@pytest.mark.parametrize("gap", [" ", "\n> "])
@pytest.mark.parametrize("is_read_again", [False, True])
def test_a_quoted_paragraph_keeps_its_place_until_no_kept_mail_has_it(site, gap, is_read_again):
    said = f"We told Orla about the {LATER[0]} and what is owed for it."
    head = "From: a@example.com\nTo: b@example.com\nSubject: Repairs\n\n"
    (site.data / "in.eml").write_text(f"{head}{said}\n\nYours.")
    for n in 1, 2:
        quoted = said.replace(" and", f"{gap}and")
        (site.data / f"re{n}.eml").write_text(f"{head}Reply {n}.\n\n> {quoted}\n")
    site.open(KEEP_NAMES)
    for patterns in ("in.eml",), ("in.eml", "re1.eml"), ("*.eml",):
        now = site.open(privacy := Privacy(True, exclude=patterns))
        if is_read_again:
            site.join(now)
            now = site.open(privacy)
        assert site.taught(now)[LATER[0]] == ("in.eml" in patterns)


@pytest.mark.parametrize("cure", ["comes back", "is removed", "is excluded"])
def test_a_first_job_awaits_a_share_that_a_waiting_client_has_seen(site, cure):
    site.node.mkdir()
    for is_down in False, True:
        if is_down:
            site.toggle_share()
        with closing(EarlyReading(site.data, site.node, (), 1)) as waiting:
            assert waiting.take()
    assert site.open(KEEP_NAMES).manifest.pending
    if cure == "comes back":
        site.toggle_share()
    if cure == "is removed":
        (site.data / "share").unlink()
    whole = site.open(Privacy(True, exclude=("share",) * (cure == "is excluded")))
    assert site.taught(whole) == Counter(LOCAL + SHARED * (cure == "comes back"))
    assert not whole.manifest.pending


AWAITS_QUOTATIONS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the first epoch waits for what the share may quote"
)


@pytest.mark.parametrize("excluded", ["0.txt", pytest.param("in.eml", marks=AWAITS_QUOTATIONS)])
def test_an_exclusion_makes_no_office_wait_for_a_share(site, excluded):
    head = "From: a@example.com\nTo: b@example.com\nSubject: Repairs\n\n"
    for name, matter in ("in.eml", LATER[0]), ("share/other.eml", LATER[1]):
        (site.data / name).write_text(f"{head}We told Orla about the {matter} last week.")
    site.join(site.open(KEEP_NAMES))
    site.toggle_share()
    assert not site.open(Privacy(True, exclude=(excluded,))).manifest.pending


def test_an_office_that_has_used_up_its_rereads_still_withdraws_and_trains(site, monkeypatch):
    monkeypatch.setattr(rereading, "MOST_REREADS", 1)
    then = site.open(KEEP_NAMES).account(1)
    for count in 1, 2, 3:
        snapshot = site.open(Privacy(True, exclude=(f"local/[0-{count - 1}].txt",)))
        site.join(snapshot)
        assert site.taught(snapshot) == Counter(LOCAL[count:] + SHARED)
        now = snapshot.account(1)
        assert then.leads_to(now.digest, now.per_epoch, now.rereads)
        assert not now.leads_to(then.digest, then.per_epoch, then.rereads)
        assert text_of(now) != text_of(then), "the servers would keep its anchors"
        then = now


def test_what_the_third_release_prepared_is_not_added_again_as_it_is_read_today(site, monkeypatch):
    def otherwise(*given, read=intake.read_listed):
        for name, place, found in read(*given):
            yield name, place, replace(found, text=found.text.replace("owed", "due"))

    monkeypatch.setattr(intake, "read_listed", otherwise)
    shutil.copytree(Path(__file__).parent / "half-prepared", site.node / "snapshot")
    site.toggle_share()
    site.open()
    site.toggle_share()
    assert site.taught(site.open()) == Counter(LOCAL + SHARED)


def test_the_last_reread_leaves_nothing_pending_that_could_not_be_added(site, monkeypatch):
    monkeypatch.setattr(rereading, "MOST_REREADS", 1)
    for name, matter in ("in.eml", LATER[0]), ("other.eml", LATER[1]):
        (site.data / name).write_text(f"Subject: Repairs\n\nWe told Orla about the {matter}.")
    site.open(KEEP_NAMES)
    site.join(site.open(privacy := Privacy(True, exclude=("in.eml",))))
    assert site.taught(whole := site.open(privacy)) == Counter([*LOCAL, *SHARED, LATER[1]])
    assert not whole.manifest.pending


def test_withdrawals_use_up_no_rereads_and_can_each_be_undone(site, monkeypatch):
    monkeypatch.setattr(rereading, "MOST_REREADS", 2)
    site.open(privacy := Privacy(True, exclude=("SEALED",)))
    for at in range(4):
        site.write(f"SEALED/invoice {at}.txt", LATER[at])
        site.write("local/new.txt", LATER[4 + at])
        (site.data / "local/new.txt").replace(site.data / f"local/{at}.txt")
        site.join(without := site.open(privacy))
        assert site.taught(without) == Counter(LOCAL[at + 1 :] + SHARED)
    site.join(without, range(without.per_epoch))
    site.write("back.txt", *LOCAL[:4])
    assert site.taught(site.open(privacy, reread="changes")) == Counter(LOCAL + SHARED + LATER[4:8])


def test_a_restored_folder_that_withdraws_more_does_not_pass_for_the_same_text(site):
    site.open(KEEP_NAMES)
    site.open(Privacy(True, exclude=("local/0.txt",)))
    shutil.copytree(site.node, backup := site.node.with_name("backup"))
    then = site.open(Privacy(True, exclude=("local/[01].txt",))).account(1)
    shutil.rmtree(site.node)
    backup.rename(site.node)
    now = site.open(Privacy(True, exclude=("local/[012].txt",))).account(1)
    assert then.leads_to(now.digest, now.per_epoch, now.rereads)
    assert text_of(now) != text_of(then), "the servers would keep its anchors"


@pytest.mark.parametrize("is_taught_over", [False, True])
def test_short_text_that_is_left_out_and_put_back_is_not_taught_twice(site, is_taught_over):
    def write(name, answer):
        (site.data / name).write_text(json.dumps({"prompt": "What leaks?", "completion": answer}))

    write("a.jsonl", LATER[0])
    (site.data / "a.txt").write_text(f"What else is there that leaks, by her account?\n{LATER[2]}")
    site.open(KEEP_NAMES)
    without = site.open(privacy := Privacy(True, exclude=("a.*",)))
    site.join(without, range(without.per_epoch))
    if is_taught_over:
        write("b.jsonl", LATER[1])
        site.open(privacy, reread="changes")
        (site.data / "b.jsonl").unlink()
    back = site.taught(site.open(KEEP_NAMES, reread="changes"))
    assert back == Counter(LOCAL + SHARED + LATER[:is_taught_over])


def test_a_word_that_only_ends_like_a_new_names_plural_withdraws_nothing(site):
    site.write("share/10.txt", SHARED[0], who="one who does know. This one has asked")
    site.open()
    (names := site.data.with_name("names.txt")).write_text("Jane Doe\nLan Thi Ha")
    site.toggle_share()
    assert site.taught(site.open(Privacy(names=names))) == Counter(LOCAL + SHARED)
