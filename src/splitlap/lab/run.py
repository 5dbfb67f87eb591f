"""Runs a whole job on this machine, from its checks to the exported model."""

import os
import signal
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from splitlap.job import Job
from splitlap.lab import control
from splitlap.lab.chores import check_model, export_model, start_chore
from splitlap.lab.cores import plan_cores, usable_cores
from splitlap.lab.deal import prepare_offices
from splitlap.lab.fault_plan import FaultPlan
from splitlap.lab.faults import Injector
from splitlap.lab.head_start import HeadStart
from splitlap.lab.launcher import Launcher
from splitlap.lab.local_cluster import LocalCluster, name_nodes
from splitlap.lab.monitoring.progress import Progress
from splitlap.lab.nodes import Supervisor
from splitlap.lab.run_folder import DRAFT_NODES, FAULTS, RunFolder, claim_folder
from splitlap.lab.summary import Summary, summarise
from splitlap.protocol.status import Status

HEAVY_MODULES = ["splitlap.learning.model", "splitlap.wire.codec"]
NODE_MODULES = ["splitlap.cli.main", "splitlap.cli.server", "splitlap.cli.client"]
SLOW_CHECK_SECONDS = 15
TICK_SECONDS = 0.05
STATUS_SECONDS = 0.2
CLIENT_EXIT_SECONDS = 1  # they exit by themselves once they hear that the job has ended


def run_job(
    job: Job, out: Path, *, faults: FaultPlan | None = None, progress: bool = True
) -> Summary:
    """Starts the job in `out`, or resumes it, and returns however it ended.

    Raises `UserError` for a mistake, and `RunError` if a node cannot be kept alive. Nodes are
    forked from a new interpreter, so the caller may have used threads and torch.
    """
    started = time.time()
    with claim_folder(out.resolve()) as folder:
        if summary := folder.finished(job):
            return summary
        folder.require_same_job(job)
        with ExitStack() as cleanup:
            display = cleanup.enter_context(Progress(sys.stderr if progress else None))
            summary = _run(cleanup, job, folder, faults or FaultPlan(), display, started)
        folder.end(summary)
        return summary


def _run(
    cleanup: ExitStack,
    job: Job,
    folder: RunFolder,
    faults: FaultPlan,
    display: Progress,
    started: float,
) -> Summary:
    out = folder.path
    cores = plan_cores(job.local, usable_cores())
    # The imports and the model's check take longest, so all else is done while they run.
    launcher = cleanup.enter_context(Launcher())
    launcher.preload(HEAVY_MODULES)
    checked_model = start_chore(cleanup, launcher, check_model, job)
    launcher.preload(NODE_MODULES)
    until_checked = cleanup.enter_context(ExitStack())
    head_start = HeadStart(until_checked)

    offices = prepare_offices(job, out)
    names = name_nodes(job, offices)
    folder.require_same_nodes(names)
    nodes = out / ("nodes" if folder.record else DRAFT_NODES)
    if not folder.record:
        head_start.tokenise(job, offices, nodes, len(usable_cores()))
    cluster = LocalCluster(cleanup, job, out, offices, cores, launcher)
    supervisor = cluster.supervisor
    injector = Injector(faults, supervisor.nodes, cluster.network, out / FAULTS)
    cluster.invite_all()
    head_start.enrol(cluster.enrolment(nodes))
    reminder = threading.Timer(SLOW_CHECK_SECONDS, display.say, ["Getting and checking the model."])
    until_checked.callback(reminder.cancel)
    reminder.start()
    model = checked_model()
    until_checked.close()
    launcher.preload(model.modules)
    cluster.use_model(model.folder)

    verb = "Resuming" if folder.record else "Starting"
    display.say(f"{verb} {job.train.mode}: servers {job.local.servers}, clients {len(offices)}.")
    record = folder.begin(job, names, started)
    control.resume(out, job)
    cluster.start_servers()
    with injector:
        status = _watch(out, supervisor, injector, display)
        ended = time.time()
        exported = None
        if status.ending != "failed" and control.kept_checkpoints(out):
            here = f"/proc/{os.getpid()}/task/{threading.get_native_id()}/ns/net"
            namespace = here if job.local.shaper == "packet" else None
            exported = start_chore(cleanup, launcher, export_model, str(out), namespace)
        supervisor.stop("client", CLIENT_EXIT_SECONDS)
        supervisor.stop("server")
    summary = summarise(status, out / "nodes", record.starts, ended)
    if exported:
        exported()
    return summary


def _watch(out: Path, supervisor: Supervisor, injector: Injector, display: Progress) -> Status:
    status, status_due, stopping = None, 0.0, False
    with _first_interrupt_caught() as interrupted:
        while True:
            now = time.monotonic()
            if now >= status_due:
                status, status_due = control.read_status(out) or status, now + STATUS_SECONDS
                if status:
                    display.show(status)
            if status and status.ending:
                return status
            if interrupted.is_set() and not stopping:
                if status is None:
                    raise KeyboardInterrupt  # there is nothing to save yet
                stopping = True
                display.say("Stopping at a checkpoint. Press Ctrl-C again to leave at once.")
                control.request_stop(out)
            injector.tick(now, status)
            supervisor.tend(now)
            time.sleep(TICK_SECONDS)


@contextmanager
def _first_interrupt_caught() -> Iterator[threading.Event]:
    interrupted = threading.Event()
    if threading.current_thread() is not threading.main_thread():
        yield interrupted
        return

    def on_interrupt(*_: object) -> None:
        if interrupted.is_set():
            raise KeyboardInterrupt
        interrupted.set()

    before = signal.signal(signal.SIGINT, on_interrupt)
    try:
        yield interrupted
    finally:
        signal.signal(signal.SIGINT, before)
