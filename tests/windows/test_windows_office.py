"""An office's commands in Windows' Python, against servers on Linux."""

import json
import shutil
import signal
import subprocess
import sys
import time

import pytest
import torch
from safetensors.torch import load_file
from test_deployment import launcher, site  # noqa: F401
from wine import ROOT, on_windows

from splitlap.cli.main import main
from splitlap.lab.notes import write_case_notes
from splitlap.operator.audit.folder import audit_folder
from splitlap.records.snapshot import Snapshot

SPLITLAP = "-m", "splitlap"
PYTEST = "-m", "pytest", "-q", "-p", "no:cacheprovider"
SNAPSHOT = """
import sys
from pathlib import Path
from splitlap.job import load_job
from splitlap.records.snapshot import Options, open_snapshot
data, state = map(Path, sys.argv[1:])
open_snapshot(data, state, Path("model"), load_job(Path("job.toml"), []), Options(cores=1))
"""
LETTER = (
    "Zoë Brandão of 14 Elm Street wrote to Marcus Whitfield on 3 May 2021 \u2014 about § 12 of the "
    "lease. Her number is (617) 555-0142. Mr Whitfield has not answered Ms Brandão.\n"
)
CHAT = {"prompt": "Who acts for Priya Raman?", "completion": "Daniel Okafor does."}


def test_the_tests_of_files_and_readers_pass_there(wine):
    own = "tests/test_host.py", "tests/windows/test_windows_files.py"
    readers = (f"tests/records/test_{name}.py" for name in ("word", "pdf", "mail"))
    wine.run(*PYTEST, *own, *readers, folder=ROOT)


def test_a_braid_works_on_windows_own_loop(wine):
    stand_ins = on_windows(ROOT / "tests/windows/stand_ins")
    wine.run(*PYTEST, "tests/wire/test_braid.py", folder=ROOT, PYTHONPATH=stand_ins)


@pytest.mark.timeout(900)
def test_the_wheels_kernels_give_what_their_twins_do(wine):
    layers = (f"tests/learning/test_{name}.py" for name in ("kernels", "head", "fusion"))
    codes = (f"tests/wire/test_{name}.py" for name in ("codec", "predicted"))
    no_compiler = "-k", "not (built_again or built_here or no_home or without_a_compiler)"
    assert "compiler" not in wine.run(*PYTEST, *layers, *codes, *no_compiler, folder=ROOT)


def write_office_files(data):
    """Their names sort otherwise on Windows, and have what its own code page lacks."""
    write_case_notes(data / "Notes", offices=1, notes=2, seed=1)
    for name in "Zeta.txt", "alpha.txt", "Bände/租约.txt", "sealed/secret.txt":
        (data / name).parent.mkdir(parents=True, exist_ok=True)
        (data / name).write_text(f"In the file {name[-9:]}, {LETTER}", "utf-8")
    (data / "notepad.txt").write_bytes(f"A copy.\r\n\r\n{LETTER}".encode("cp1252"))
    (data / "chats.jsonl").write_text(json.dumps(CHAT) + "\r\n")
    (data / ".splitlapignore").write_bytes(b"sealed/\r\n")
    for name in "lease.docx", "lease.pdf", "lease.rtf":
        shutil.copy(ROOT / "tests/records/samples" / name, data / "Notes")


@pytest.mark.timeout(900)
def test_both_systems_prepare_the_same_snapshot_from_the_same_files(wine, site):  # noqa: F811
    write_office_files(data := site.folder / "data")
    subprocess.run([sys.executable, "-c", SNAPSHOT, data, "linux"], check=True)
    said = wine.run(*SPLITLAP, "prepare", "--data", on_windows(data), "--dir=windows", "--cores=1")
    assert "Prepared." in said
    wine.run("-c", SNAPSHOT, wine.share(data, "notes"), "windows")
    ours, theirs = (Snapshot.load(site.folder / name) for name in ("linux", "windows"))
    assert [*theirs.report.read] == [*ours.report.read]
    assert {"Bände/租约.txt", "Notes/lease.pdf"} < {*theirs.report.read}
    assert (theirs.report.excluded, theirs.report.skipped) == (["sealed/"], ours.report.skipped)
    assert theirs.digest == ours.digest and (theirs.rows == ours.rows).all()

    shown = wine.run(*SPLITLAP, "preview", "job.toml", "--data", on_windows(data))
    assert "⟦brackets⟧" in shown and "§ 12" in shown and "secret" not in shown


@pytest.mark.timeout(900)
def test_a_windows_office_trains_beside_a_linux_one_through_a_kill(wine, site):  # noqa: F811
    site.run("init job.toml --out cluster --set train.epochs=6")
    site.invite(["s0", "s1"], ["linux", "windows"])
    state = site.cluster / "nodes/windows"
    office = [on_windows(site.folder / "windows.invite"), f"--dir={on_windows(state)}"]
    office += ["--cores=1", "--proxy=none"]
    text = [f"--data={on_windows(site.data['windows'])}", "--keep-names", "--policy=policy.toml"]
    (site.folder / "policy.toml").write_bytes(b"require_consent = true\r\n")
    log = site.folder / "windows.log"

    def saved_here(status):
        assert client.poll() is None, log.read_text()
        return sum(each.saved for each in status.clients if each.name == "windows")

    site.start("s0", "s1")
    while main(["accept", "linux.invite", "--dir=cluster/nodes/linux", "--proxy=none"]):
        time.sleep(0.5)  # until a server answers
    assert "has accepted it" in wine.run(*SPLITLAP, "accept", *office)
    assert "Ready." in wine.run(*SPLITLAP, "check", *office, *text)  # the servers supply the model
    client = wine.start(*SPLITLAP, "client", *office, *text, log=log)
    site.start("linux")
    site.status_once(saved_here)
    client.kill()
    client.wait()

    client = wine.start(*SPLITLAP, "client", *office, *text, "--stay", "--fetch-to=models", log=log)
    done = site.status_once(lambda now: saved_here(now) and now.ending)
    site.status_once(lambda now: saved_here(now) and "Fetched job 1" in log.read_text())
    client.send_signal(signal.SIGINT)  # which Wine turns into Ctrl-C
    assert client.wait() == 0, log.read_text()
    assert (done.ending, done.saved) == ("complete", done.micro_batches)
    report = audit_folder(site.cluster)
    assert not report.violations, report.describe()
    assert report.counts["checked"] == 2
    assert log.read_text().count("Training with") >= 2
    secrets = [state, *state.glob("*.json*"), state / "snapshot/tokens.bin"]
    assert len(secrets) > 3 and not [each for each in secrets if each.stat().st_mode & 0o007]

    site.run("export cluster --out exported")
    outs = "models/job-1", "exported"
    weights = (load_file(f"{out}/adapter_model.safetensors") for out in outs)
    torch.testing.assert_close(*weights, rtol=0, atol=0)
    assert "has left the job" in wine.run(*SPLITLAP, "leave", *office)
