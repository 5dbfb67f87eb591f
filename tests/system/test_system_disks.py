"""One server's disk hangs for longer than a silence may last."""

import os
import signal
import threading
import time
from contextvars import ContextVar

from altered_nodes import folder_of

from splitlap.cli.main import main
from splitlap.lab.nodes import LOG
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.control import request_stop
from splitlap.protocol.failover_messages import SILENCE_SECONDS
from splitlap.protocol.leader.core import Leader
from splitlap.server.copies import Copies
from splitlap.server.upkeep import Upkeep
from splitlap.storage.events import OTHERS_NAME


def mark_the_repairs_of_upkeep():
    """It copies to all servers once the job has stopped. Any other is a save that downloads."""
    in_upkeep = ContextVar("in_upkeep", default=False)

    async def one_round(self, real=Upkeep.repair):
        token = in_upkeep.set(True)
        await real(self)
        in_upkeep.reset(token)

    def repair(self, reference, files, source, real=Copies._repair):
        return real(self, reference, files, "upkeep" if in_upkeep.get() else source)

    Upkeep.repair, Copies._repair = one_round, repair


def with_a_leaders_disk_that_hangs(words):
    """From its first commit, until it has made three more. Then the job is stopped."""
    folder, working, commits = folder_of(words), threading.Event(), []
    real_committed = Leader.committed

    def hanging(call):
        def wrapped(file, *more):
            path = os.readlink(f"/proc/self/fd/{file}") if isinstance(file, int) else str(file)
            if path.startswith(str(folder)):
                working.wait()
            return call(file, *more)

        return wrapped

    def committed(self, now, *more):
        commits.append(time.monotonic())
        if len(commits) == 1:
            working.clear()
        elif len(commits) > 3 and commits[-1] - commits[0] > SILENCE_SECONDS + 1:
            working.set()
            request_stop(folder.parents[1])
        real_committed(self, now, *more)

    working.set()
    os.write, os.fsync, os.replace = map(hanging, (os.write, os.fsync, os.replace))
    Leader.committed = committed
    mark_the_repairs_of_upkeep()
    return main(words)


def with_a_crash_while_the_leaders_disk_hangs(words):
    """The first leader writes nothing after its first commit, and dies after its third."""
    folder, real_committed, real_write = folder_of(words), Leader.committed, os.write
    commits, crashed = [], folder.parents[1] / "crashed"

    def write(file, data):
        if commits and os.readlink(f"/proc/self/fd/{file}").endswith("/events.jsonl"):
            threading.Event().wait()
        return real_write(file, data)

    def committed(self, now, *more):
        real_committed(self, now, *more)
        if crashed.exists():
            request_stop(folder.parents[1])
            return
        commits.append(now)
        if len(commits) == 3:
            crashed.touch()
            os.kill(os.getpid(), signal.SIGKILL)

    os.write, Leader.committed = write, committed
    return main(words)


def test_a_crash_on_a_disk_that_hangs_loses_no_line_of_saved_work(lab):
    lab.write_notes(offices=4, notes=6)
    job = lab.job("local.servers=4", "train.epochs=10000", "train.max_seconds=120")
    summary = lab.run(job, entry="test_system_disks:with_a_crash_while_the_leaders_disk_hangs")
    assert (summary.ending, lab.failures(summary)) == ("stopped", 1)
    report = audit_folder(lab.out)
    assert (report.violations, report.has_gaps) == ([], False)
    for kept in lab.out.glob(f"nodes/*/{OTHERS_NAME}"):
        kept.unlink()
    assert audit_folder(lab.out).counts["events"] < report.counts["events"]


def test_a_disk_that_hangs_stops_neither_training_nor_saving(lab):
    lab.write_notes(offices=2, notes=6)
    job = lab.job("local.servers=4", "train.epochs=10000", "train.max_seconds=120")
    summary = lab.run(job, entry="test_system_disks:with_a_leaders_disk_that_hangs")
    assert (summary.ending, lab.failures(summary)) == ("stopped", 0)
    assert {line["generation"] for line in lab.events("server-*", "resume")} == {1}
    assert {line["source"] for line in lab.events("server-*", "repair")} <= {"upkeep"}
    assert audit_folder(lab.out).violations == []
    said = [log.read_text() for log in lab.out.glob(f"nodes/client-*/{LOG}")]
    said = [each[each.index("Training with") :] for each in said]  # one may come before its server
    assert said and not any("regrouping" in each for each in said)  # they are told of the end
