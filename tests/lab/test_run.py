"""`splitlap run` with real nodes."""

import json
import pickle
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress

import msgspec
import psutil
import pytest

from splitlap.errors import UserError
from splitlap.job import Job, Model, Train, load_job
from splitlap.lab.forked_steps import check_model
from splitlap.lab.notes import write_case_notes
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.status import read_status

JOB = """
[model]
name = "model"
[train]
sequence_length = 64
[checkpoint]
every_seconds = 1
[local]
pseudonymise = false
data = "offices"
rtt_ms = 20
"""
FAULTS = """
[[fault]]
kind = "wipe"
target = "client-0"
"""


@pytest.fixture(scope="module")
def job(tmp_path_factory):
    folder = tmp_path_factory.mktemp("job")
    write_builtin_model(folder / "model", layers=2, width=32)
    write_case_notes(folder / "offices", offices=2, notes=30, seed=1)
    (folder / "job.toml").write_text(JOB)
    (folder / "faults.toml").write_text(FAULTS)
    return folder / "job.toml"


def command(job, out, *more):
    return [sys.executable, "-m", "splitlap", "run", job, "--out", out, *more]


def is_training(out, versions=0):
    status = read_status(out) if (out / "nodes").exists() else None
    return status is not None and status.version > versions


def until(condition):
    """With no limit but pytest's, since a busy machine may be slow to start a run."""
    while not condition():
        time.sleep(0.02)


def test_a_job_is_stopped_moved_resumed_and_reported_again(job, tmp_path):
    first, moved = tmp_path / "first", tmp_path / "moved"
    with subprocess.Popen(command(job, first, "--set", "train.epochs=1000")) as run:
        try:
            until(lambda: run.poll() is not None or is_training(first))
            run.send_signal(signal.SIGINT)
            assert run.wait() == 0
        finally:
            run.kill()
    stopped = json.loads((first / "summary.json").read_text())
    assert (stopped["ending"], (first / "model/adapter_config.json").exists()) == ("stopped", True)

    first.rename(moved)
    again = command(job, moved, "--set", "train.epochs=2", "--faults", job.with_name("faults.toml"))
    subprocess.run(again, check=True)
    written = (moved / "summary.json").read_text()
    summary = json.loads(written)
    assert (summary["ending"], summary["saved"]) == ("complete", summary["micro_batches"])
    assert summary["checkpoint"] > stopped["checkpoint"]
    assert json.loads((moved / "faults.jsonl").read_text().splitlines()[0])["event"] == "begin"
    assert not first.exists()

    assert "complete" in subprocess.check_output(again, text=True)
    assert (moved / "summary.json").read_text() == written


def test_a_project_is_renamed_and_gains_an_office_but_keeps_its_text_and_base(job, tmp_path):
    def run(project, *more):
        words = command(project / "job.toml", project / "out", *more)
        done = subprocess.run(words, capture_output=True, text=True)
        return done.returncode, done.stderr

    first = shutil.copytree(job.parent, tmp_path / "first")
    (first / "offices/client-0/archive").symlink_to(tmp_path / "not-mounted")
    code, said = run(first)
    assert code == 0 and "archive" in said

    write_case_notes(tmp_path / "more", offices=2, notes=30, seed=2)
    code, said = run(first, "--set", f"local.data={tmp_path / 'more'}")
    assert code == 2 and "local.data can change only" in said
    write_builtin_model(tmp_path / "other", layers=2, width=64)
    code, said = run(first, "--set", f"model.name={tmp_path / 'other'}")
    assert code == 2 and "not the base model" in said

    (first / "out/nodes/.DS_Store").touch()
    moved = first.rename(tmp_path / "moved")
    assert run(moved)[0] == 0
    adapter = json.loads((moved / "out/model/adapter_config.json").read_text())
    assert adapter["base_model_name_or_path"] == str(moved / "model")

    (tmp_path / "more/client-0").rename(moved / "offices/newcomer")
    assert run(moved)[0] == 0
    newcomer = json.loads((moved / "out/summary.json").read_text())["offices"]["newcomer"]
    assert newcomer["saved"] == newcomer["micro_batches"] > 0


def signal_every_process(run):
    for process in [psutil.Process(run.pid), *psutil.Process(run.pid).children(True)]:
        with suppress(psutil.NoSuchProcess):
            process.terminate()


def hang_up(run):
    run.stdout.close()
    run.send_signal(signal.SIGHUP)
    run.send_signal(signal.SIGTERM)


@pytest.mark.parametrize("ask", [signal_every_process, hang_up])
def test_a_scheduler_or_a_lost_terminal_stops_a_run_as_ctrl_c_does(job, tmp_path, ask):
    never = ["--set", "train.epochs=1000", "--set", "checkpoint.every_seconds=9999"]
    pipe = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    with subprocess.Popen(command(job, tmp_path, *never), **pipe) as run:
        try:
            until(lambda: run.poll() is not None or is_training(tmp_path, versions=20))
            ask(run)
            assert run.wait() == 0
        finally:
            run.kill()
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert (summary["ending"], summary["saved"] > 0) == ("stopped", True)
    assert (tmp_path / "model/adapter_config.json").exists()


def test_a_python_program_gets_its_signal_once_the_run_has_saved():
    program = """
import signal
from splitlap.lab.signals import StopRequest
signal.signal(signal.SIGHUP, signal.SIG_IGN)
with StopRequest() as stop:
    stop.put_off()
    signal.raise_signal(signal.SIGHUP)
    signal.raise_signal(signal.SIGTERM)
    print(*map(int, stop.received), flush=True)
"""
    done = subprocess.run([sys.executable, "-c", program], capture_output=True)
    assert (done.returncode, int(done.stdout)) == (-signal.SIGTERM, signal.SIGTERM)


@pytest.mark.parametrize(
    ("setting", "named"),
    [
        ("local.data=nowhere", "nowhere"),
        ("local.server_cores=99999", "local.server_cores"),
    ],
)
def test_a_mistake_exits_2_before_any_node_starts(job, tmp_path, setting, named):
    run = subprocess.run(command(job, tmp_path, "--set", setting), capture_output=True, text=True)
    assert run.returncode == 2
    assert named in run.stderr.splitlines()[-1]
    assert "Traceback" not in run.stderr
    assert not (tmp_path / "nodes").exists()


def test_a_budget_too_small_for_one_micro_batch_is_refused(job):
    with pytest.raises(UserError, match=r"server\.memory_mib"):
        check_model(msgspec.json.encode(load_job(job, ["server.memory_mib=0.0001"])))


def test_whole_layers_get_a_lower_rate_unless_the_job_sets_one(tmp_path):
    path = tmp_path / "job.toml"
    path.write_text('[model]\nname = "any"\n')
    cases = [[], ["model.adapter=full"], ["model.adapter=full", "train.learning_rate=5e-4"]]
    assert [load_job(path, each).rate for each in cases] == [5e-4, 2e-5, 5e-4]
    made = Job(model=Model(name="any", adapter="full"))
    assert pickle.loads(pickle.dumps(made)).rate == 2e-5
    chosen = Job(model=made.model, train=Train(learning_rate=5e-4))
    assert chosen.rate == 5e-4
