"""What a job resumes from, after a kill, damage or divergence."""

import os
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import psutil
import pytest
import torch
from whole_job import MANY_IN_FLIGHT, NODE_ENTRY

from splitlap.errors import UserError
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.operator.status import read_status
from splitlap.storage.checkpoints import CheckpointStore
from splitlap.storage.commit import CHECKPOINTS_FOLDER, HEAD_FILE, Commit
from splitlap.storage.contents import WEIGHTS_FILE

PATIENT = "altered_nodes:with_no_deadlines"
RUN = """
import os, pathlib, sys, msgspec
os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])  # more threads would round differently
from splitlap.job import Job
from splitlap.lab import local_cluster
from splitlap.lab.run import run_job
launch = local_cluster.Launch
local_cluster.Launch = lambda entry, *more, **options: launch(sys.argv[3], *more, **options)
run_job(msgspec.json.decode(sys.argv[1], type=Job), pathlib.Path(sys.argv[2]), progress=False)
"""


def tensors(saved):
    return {"client": saved.client, "server": saved.server, **saved.optimizer}


def newest_reference(lab):
    heads = [msgspec.json.decode(p.read_bytes(), type=Commit) for p in lab.out.rglob(HEAD_FILE)]
    return max(heads, key=lambda head: head.next_checkpoint).checkpoints[-1].reference


def store(lab, server):
    return CheckpointStore(lab.out / "nodes" / f"server-{server}" / CHECKPOINTS_FOLDER)


def damage(lab, server, reference):
    path = store(lab, server).path(reference) / WEIGHTS_FILE
    content = bytearray(path.read_bytes())
    content[-1] ^= 1
    path.write_bytes(content)


def signal_all(processes, number):
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def start_run(lab, job, entry):
    words = [sys.executable, "-c", RUN, msgspec.json.encode(job), lab.out, entry]
    return subprocess.Popen(words, env=os.environ | {"PYTHONPATH": Path(__file__).parent})


def is_alive(process):
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def test_a_run_that_alone_is_killed_takes_its_nodes_with_it_and_loses_nothing(lab):
    lab.write_notes(offices=1, notes=8)
    settings = ["train.mode=sync", "checkpoint.every_versions=1", "local.servers=1"]
    settings += ["train.held_out_batches=0"]
    with start_run(lab, lab.job(*settings, "train.epochs=10000"), NODE_ENTRY) as run:
        try:
            while run.poll() is None and len(lab.events("server-0", "commit")) < 12:
                time.sleep(0.02)
            processes = psutil.Process(run.pid).children(recursive=True)
        finally:
            run.kill()
    while any(map(is_alive, processes)):
        time.sleep(0.02)
    told = lab.events("server-0", "commit")[-1]["checkpoint"]
    epochs = len(lab.events("server-0", "apply")) // 32 + 1  # each has over 50 micro-batches

    resumed = lab.complete(lab.job(*settings, f"train.epochs={epochs}"))
    (start,) = {line["checkpoint"] for line in lab.events("*", "resume") if line["generation"] == 2}
    assert told <= start < resumed.checkpoint


def test_a_run_that_is_killed_and_resumed_ends_with_the_tensors_of_one_that_was_not(lab):
    lab.write_notes(offices=1, notes=8)
    exact = ["train.mode=sync", "checkpoint.every_versions=1", "wire.codec=fp32"]
    exact += ["local.servers=1", "train.held_out_batches=0"]
    exact += ["train.merge_every=1"]  # merges that overlap trips depend on the link, by 4e-6
    slow = lab.job(*exact, "local.shaper=stream", "local.rtt_ms=50", "local.loss_percent=0")
    with start_run(lab, slow, PATIENT) as run:
        try:
            while run.poll() is None and len(lab.events("server-0", "commit")) < 12:
                time.sleep(0.02)
            # All at once: a server that outlived its office would rightly commit half a step.
            processes = [psutil.Process(run.pid), *psutil.Process(run.pid).children(recursive=True)]
            signal_all(processes, signal.SIGSTOP)
            with pytest.raises(UserError, match="is running"):
                audit_folder(lab.out)
            signal_all(reversed(processes), signal.SIGKILL)
        finally:
            run.kill()
    told = lab.events("server-0", "commit")[-1]["checkpoint"]

    resumed = lab.complete(lab.job(*exact), entry=PATIENT)
    (start,) = {line["checkpoint"] for line in lab.events("*", "resume") if line["generation"] == 2}
    assert told <= start < resumed.checkpoint
    interrupted = load_checkpoint(lab.out)

    lab.out = lab.folder / "undisturbed"
    lab.complete(lab.job(*exact), entry=PATIENT)
    torch.testing.assert_close(
        tensors(interrupted), tensors(load_checkpoint(lab.out)), rtol=0, atol=0
    )


def test_damaged_copies_are_repaired_and_with_no_good_one_the_job_stops(lab):
    lab.write_notes(offices=2, notes=4)
    settings = ["local.servers=3", "checkpoint.keep=100"]
    lab.complete(lab.job(*settings))
    reference = newest_reference(lab)
    damage(lab, 0, reference)
    damage(lab, 1, reference)
    assert [store(lab, server).has(reference) for server in range(3)] == [False, False, True]

    second = lab.complete(lab.job(*settings, "train.epochs=2"))
    assert all(store(lab, server).has(reference) for server in range(3))
    assert lab.events("server-0", "resume")[-1]["checkpoint"] == reference.number

    reference, applied = newest_reference(lab), lab.events("*", "apply")
    for server in range(3):
        damage(lab, server, reference)
    third = lab.run(lab.job(*settings, "train.epochs=3"))
    assert (third.ending, third.succeeded) == ("failed", False)
    assert f"good copy of checkpoint {second.checkpoint}" in third.notice
    assert read_status(lab.out).ending == "failed"
    assert lab.events("*", "apply") == applied
    assert audit_folder(lab.out).broken == {"saved"}


# SOAP's damping grows with its rate, so at 1,000 it still learns, and a falling rate mends more.
# Under Adam at a million the tensors overflow.
@pytest.mark.parametrize(
    ("optimizer", "rate"), [("adam", 20), ("adam", 100), ("adam", 1e6), ("soap", 1e5)]
)
def test_a_job_that_diverges_stops_at_its_best_checkpoint(lab, rate, optimizer):
    lab.write_notes(offices=3, notes=6)
    good = lab.complete(lab.job("train.learning_rate=1e-2", f"train.optimizer={optimizer}"))
    best = tensors(load_checkpoint(lab.out))
    (exported,) = (lab.out / "model").glob("*.safetensors")
    model = exported.read_bytes()

    wild = ["train.epochs=2", f"train.learning_rate={rate}", "checkpoint.every_versions=5"]
    summary = lab.run(lab.job(*wild, "train.schedule=constant", MANY_IN_FLIGHT))
    assert (summary.ending, summary.succeeded) == ("diverged", False)
    assert str(good.checkpoint) in summary.notice
    assert summary.checkpoint == good.checkpoint
    assert summary.saved == good.saved == sum(each.saved for each in summary.offices.values())
    torch.testing.assert_close(tensors(load_checkpoint(lab.out, "best")), best, rtol=0, atol=0)
    newest = max(line["checkpoint"] for line in lab.events("*", "commit"))
    assert load_checkpoint(lab.out, "last").record.number == newest
    assert exported.read_bytes() == model
    assert audit_folder(lab.out).violations == []

    mended = lab.complete(lab.job("train.epochs=2", "train.learning_rate=2e-3"))
    assert mended.loss_after < good.loss_after
    assert max(line["checkpoint"] for line in lab.events("*", "resume")) == good.checkpoint
