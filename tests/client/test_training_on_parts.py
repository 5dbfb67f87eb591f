"""An office trains while it prepares, through the real commands, and survives a kill or a wipe."""

import re
import shutil
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest
from test_office_commands import started, wait_until_listening

from splitlap.cli.main import main
from splitlap.operator.status import read_status
from splitlap.records.snapshot import Snapshot

# Its detector hangs once the second part is sealed, until the file `go` exists.
OFFICE = """
import pathlib, re, sys, time
from splitlap.cli.main import main
from splitlap.client import preparation
from splitlap.records import reading, snapshot
from splitlap.records.pseudonyms import detector

def tag(window):
    while len(sealed) > 1 and not pathlib.Path("go").exists():
        time.sleep(0.05)
    return [detector.Tag(x.start(), 0, 99, 0, 0, False) for x in re.finditer("zqorla", window)]

def written(*given, real=snapshot._written):
    sealed.append(real(*given))
    return sealed[-1]

sealed, reading.FIRST_PART, snapshot._written = [], 2000, written
detector.load_tagger, preparation.find_detector = lambda _: tag, lambda _: None
sys.exit(main(sys.argv[1:]))
"""
MARKS = [f"<{a} {b}>" for a in range(10) for b in range(16)]


@contextmanager
def office(site, first=""):
    words = site.words("client", "--data", str(site.options.data))
    words.remove("--keep-names")
    with subprocess.Popen(
        [sys.executable, "-c", first + OFFICE, *words], cwd=site.folder
    ) as process:
        try:
            yield process
        finally:
            process.kill()


def has_saved_a_later_part(site):
    status = read_status(site.cluster.folder)
    return status and status.saved and status.saved > Snapshot.load(site.options.folder).per_epoch


def write_notes(site):
    shutil.rmtree(notes := site.options.data)
    notes.mkdir()
    for at, mark in enumerate(MARKS):
        text = f"We told zqorla that the hearing of matter {mark} is put off until the spring."
        (notes / f"{at}.txt").write_text(text)
    site.cluster.revoke("server-1")


def test_an_office_whose_preparation_hangs_uses_up_its_grace(site):
    write_notes(site)
    hasty = "from splitlap.client import parts; parts.STUCK_SECONDS = 3"
    with started("server", site.folder / "server-0.invite", "--cores=1") as server:
        wait_until_listening(server, site.addresses[0])
        with office(site, hasty) as hung:
            while not has_saved_a_later_part(site):
                assert hung.poll() is None
                time.sleep(0.2)
            assert main(["resume", str(site.cluster.folder), "--set=clients.grace_seconds=8"]) == 0
            while not ((status := read_status(site.cluster.folder)) and status.ending):
                assert hung.poll() is None
                time.sleep(0.2)
        assert status.ending == "incomplete" and status.saved


@pytest.mark.parametrize("fault", ["kill", "wipe"])
def test_each_note_is_learnt_once_after_a_fault_in_mid_preparation(site, capsys, fault):
    write_notes(site)
    with started("server", site.folder / "server-0.invite", "--cores=1") as server:
        wait_until_listening(server, site.addresses[0])
        with office(site) as first:
            while not has_saved_a_later_part(site):
                assert first.poll() is None
                time.sleep(0.2)
        assert Snapshot.load(site.options.folder).manifest.pending
        if fault == "wipe":
            shutil.rmtree(site.options.folder)
            site.options.invite.unlink()
            site.cluster.invite_client("office", site.options.invite)
        (site.folder / "go").touch()
        with office(site) as second:
            assert second.wait() == 0
        status, snapshot = read_status(site.cluster.folder), Snapshot.load(site.options.folder)
        assert (status.ending, status.saved) == ("complete", snapshot.account(1).size(1))
        assert not snapshot.account(1).rereads.was_reread
        text = "".join(each.learnt for each in snapshot.sequences(site.options.model))
        assert sorted(re.findall(r"<\d+ \d+>", text)) == sorted(MARKS) and "zqorla" not in text
        nodes, changing = site.cluster.folder / "nodes", shutil.ignore_patterns(".*", "checkpoints")
        shutil.copytree(site.folder / "server-0.state", nodes / "server-0", ignore=changing)
        assert main(["ledger", str(site.options.invite), "--out", str(nodes / "a.ledger")]) == 0
        assert main(["audit", str(site.cluster.folder)]) == 0
        assert "once      held" in capsys.readouterr().out
