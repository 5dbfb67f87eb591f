"""Runs a whole job on this machine, from its checks to the exported model."""

import os
import signal
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

from splitlap.errors import UserError
from splitlap.job import Job, keeping_budget, keeping_length, keeping_replay, with_text
from splitlap.job.selection import among
from splitlap.lab.cores import plan_cores, usable_cores
from splitlap.lab.deal import own_folders, prepare_offices, require_same_text
from splitlap.lab.faults.injector import Injector
from splitlap.lab.faults.plan import FaultPlan
from splitlap.lab.fixed_texts import deal_tests
from splitlap.lab.forked_steps import (
    CheckedModel,
    check_begun_model,
    check_model,
    export_model,
    start_step,
)
from splitlap.lab.launcher import Launcher
from splitlap.lab.local_cluster import LocalCluster, name_nodes
from splitlap.lab.nodes import Supervisor
from splitlap.lab.office_texts import prepare_texts
from splitlap.lab.outputs import FAULTS
from splitlap.lab.run_folder import RunFolder, claim_folder
from splitlap.lab.signals import StopRequest, leave
from splitlap.lab.summary import Summary, summarise
from splitlap.learning.model_files import at_revision, is_model
from splitlap.learning.start_text import taught_folder
from splitlap.operator import control
from splitlap.operator.checkpoints import kept_checkpoints, last_commit
from splitlap.operator.monitoring.progress import Progress
from splitlap.operator.opening import cluster_folder
from splitlap.operator.serials import last_serial
from splitlap.operator.status import read_status
from splitlap.protocol.status import Status
from splitlap.records.dataset import following_exclusions
from splitlap.storage.registry import RegistryUnavailable

HEAVY_MODULES = ["splitlap.learning.model", "splitlap.wire.codec"]
NODE_MODULES = ["splitlap.cli.main", "splitlap.cli.server", "splitlap.cli.client"]
SLOW_CHECK_SECONDS = 15
TICK_SECONDS = 0.05
STATUS_SECONDS = 0.2
CLIENT_EXIT_SECONDS = 1  # they exit by themselves once they hear that the job has ended


class _Start(NamedTuple):
    at: float
    serial: int  # of the last command before it


def run_job(
    job: Job,
    out: Path,
    *,
    faults: FaultPlan | None = None,
    progress: bool = True,
    stop: StopRequest | None = None,
) -> Summary:
    """Starts the job in `out`, or resumes it, and returns however it ended.

    Raises `UserError` for a mistake, and `RunError` if a node cannot be kept alive. Nodes are
    forked from a new interpreter, so the caller may have used threads and torch. `stop`
    tells a caller with more to do of a signal that came too late to change the ending.
    """
    started = _Start(time.time(), last_serial(cluster_folder(out)))
    with stop or StopRequest() as stop, claim_folder(out.resolve()) as folder:
        if folder.record:
            job = keeping_budget(folder.record.job, keeping_length(folder.record.job, job))
            job = keeping_replay(folder.record.job, job)
            require_same_text(job, folder.record.job, folder.path)
        if summary := folder.finished(job, own_folders(job, folder.path)):
            return summary
        folder.require_same_job(job)
        with ExitStack() as cleanup:
            display = cleanup.enter_context(Progress(sys.stderr if progress else None))
            summary = _run(cleanup, job, folder, faults or FaultPlan(), display, stop, started)
        folder.end(summary)
        return summary


def _run(
    cleanup: ExitStack,
    job: Job,
    folder: RunFolder,
    faults: FaultPlan,
    display: Progress,
    stop: StopRequest,
    started: _Start,
) -> Summary:
    out = folder.path
    cores = plan_cores(job.local, usable_cores())
    # The imports and the model's check take longest, so all else is done while they run.
    launcher = cleanup.enter_context(Launcher())
    launcher.preload(HEAVY_MODULES)
    check = check_begun_model if folder.record else check_model
    checked_model = start_step(cleanup, launcher, check, at_revision(job, folder.revision(job)))
    launcher.preload(NODE_MODULES)

    every_office = prepare_offices(job, out, folder.make)
    tests = deal_tests(job, every_office, out)
    names, offices = name_nodes(job, every_office), among(job, every_office)
    folder.require_same_nodes(names)
    if job.local.registry == "etcd":
        folder.make("etcd")
    folder.make("cluster")
    cluster = LocalCluster(cleanup, job, out, every_office, cores, launcher, tests)
    supervisor = cluster.supervisor
    injector = Injector(faults, supervisor.nodes, cluster.network, out / FAULTS)
    if not (resuming := folder.record is not None):
        cluster.invite_all()
    reminder = threading.Timer(SLOW_CHECK_SECONDS, display.say, ["Getting and checking the model."])
    cleanup.callback(reminder.cancel)
    reminder.start()
    model = checked_model()
    reminder.cancel()
    if resuming:
        _require_own_base(out, model)
    launcher.preload(model.modules)
    cluster.use_model(model.folder)

    verb = "Resuming" if resuming else "Starting"
    display.say(f"{verb} {job.train.mode}: servers {job.local.servers}, clients {len(offices)}.")
    record = folder.record or folder.begin(job, names, started.at, model.revision, model.start_text)
    known = (last_commit(out).model if resuming else "") or model.fingerprint
    taught, view = with_text(job, record.start_text), cluster_folder(out) / f"{known}.text"
    words = taught_folder(taught, known, Path(model.folder), view)
    try:
        prepare_texts(launcher, job, str(words), offices, out / "nodes", tests)
    except UserError:
        if not resuming:
            folder.unbegin()
        raise
    control.resume(out, at_revision(taught, model.revision), since=started.serial)
    if resuming:  # only now, so that a refusal above leaves the job as it was
        record = folder.begin(job, names, started.at, model.revision)
        cluster.invite_all()
    control.note_checked(out, model.fingerprint)
    cluster.start_servers()
    stop.put_off()
    with injector, following_exclusions(Path(job.local.data or ""), out / "dealt"):
        status = _watch(folder, supervisor, injector, display, stop)
        ended = time.time()
        exported = None
        if status.ending != "failed" and kept_checkpoints(out):
            here = f"/proc/{os.getpid()}/task/{threading.get_native_id()}/ns/net"
            namespace = here if job.local.shaper == "packet" else None
            exported = start_step(
                cleanup, launcher, export_model, (str(out), model.folder), namespace
            )
        supervisor.stop("client", CLIENT_EXIT_SECONDS)
        supervisor.stop("server")
    summary = summarise(status, out / "nodes", record.starts, ended)
    if exported:
        exported()
    return summary


def _require_own_base(out: Path, model: CheckedModel) -> None:
    """Before the offices' text is read again with another model's tokenizer."""
    known = last_commit(out).model
    if known not in ("", model.fingerprint) and not is_model(known, Path(model.folder)):
        raise UserError(
            f"{model.folder} is damaged, or is not the base model that this job began with. "
            "Set model.name to a good copy of that one, or use a new folder."
        )


def _watch(
    folder: RunFolder,
    supervisor: Supervisor,
    injector: Injector,
    display: Progress,
    stop: StopRequest,
) -> Status:
    out, status, status_due, stopping = folder.path, None, 0.0, False
    while True:
        now = time.monotonic()
        if now >= status_due:
            status, status_due = read_status(out) or status, now + STATUS_SECONDS
            if status:
                folder.note_chosen(status.chosen)
                display.show(status)
        if status and status.ending and status.scoring != "under way":
            return status
        if stop.received and status is None:  # there is nothing to save yet
            if signal.SIGINT in stop.received:
                raise KeyboardInterrupt
            leave(min(stop.received))
        if (stop.received or display.reader_left) and status and not stopping:
            display.say("Stopping at a checkpoint. Press Ctrl-C again to leave at once.")
            stopping = _request_stop(out)
        injector.tick(now, status)
        supervisor.tend(now)
        time.sleep(TICK_SECONDS)


def _request_stop(out: Path) -> bool:
    """False while the registry is away, as when the signal has reached it too."""
    try:
        control.request_stop(out)
    except UserError as error:
        if not isinstance(error.__cause__, RegistryUnavailable):
            raise
        return False
    return True
