"""Gathers the evidence for an audit from a run's folder, or from a cluster's."""

from pathlib import Path

import msgspec

from splitlap.errors import UserError
from splitlap.job import FIRST_JOB
from splitlap.operator import control
from splitlap.operator.audit import Report, audit_events
from splitlap.operator.audit.handed_in import SUFFIX, read_ledger
from splitlap.operator.audit.report import listed
from splitlap.operator.checkpoints import kept_checkpoints, last_commit, load_record
from splitlap.operator.monitoring.words import is_running
from splitlap.operator.runs import FAULTS, is_in_use, read_run
from splitlap.operator.status import read_status
from splitlap.storage.events import LOG_NAME, is_complete, read_together
from splitlap.storage.jobs import job_folder

CHECKPOINTS_READ = 3  # the newest; each has the whole ledger


class _Fault(msgspec.Struct):
    kind: str
    nodes: list[str]


def audit_folder(folder: Path, which: int | None = None) -> Report:
    """Each node's logs are in `folder`/nodes/NAME. `which` is a job's number."""
    job_id = last_commit(folder, which).job if any(folder.glob("nodes/*")) else FIRST_JOB
    pattern = job_folder(Path("nodes/*"), job_id) / LOG_NAME
    logs = sorted(folder.glob(str(pattern)))
    nodes = {log.relative_to(folder).parts[1]: log.parent for log in logs}
    if not nodes:
        raise UserError(
            f"{folder} has no {str(pattern).replace('*', 'NAME')}. Give a run's folder, or a "
            "cluster's folder into which you have copied the nodes' logs."
        )
    run, status = read_run(folder), read_status(folder, which)
    # Logs and checkpoints that are read in turn while they grow would contradict each other.
    if is_in_use(folder) or (not run and status and is_running(status)):
        raise UserError(f"the job in {folder} is running. Wait for it, or use `splitlap stop`.")
    job = run.resolved if run else control.current_job(folder, which)
    numbers = kept_checkpoints(folder, which)[-CHECKPOINTS_READ:]
    records, unreadable = [], []
    for number in numbers:
        try:
            records.append(load_record(folder, number, which))
        except UserError:
            if run is None and number == numbers[-1]:
                raise  # a cluster's servers may only be down
            unreadable.append(number)
    lost_newest = bool(numbers) and numbers[-1] in unreadable
    clients, epochs = status.clients if status else [], job.train.epochs
    handed_in = {path.stem: read_ledger(path) for path in sorted(folder.glob(f"nodes/*{SUFFIX}"))}
    ledgers = {name: events for name, (its_job, events) in handed_in.items() if its_job == job_id}
    commit = last_commit(folder, which)
    # A `submit` or a recovery may have ended it, with no leader to bring it to rest.
    has_ended = not (lost_newest or commit.running)
    report = audit_events(
        {**ledgers, **read_together(nodes)},
        job,
        records,
        ending=status.ending if status and has_ended else None,
        roster=[client.name for client in clients if client.state != "removed"],
        partial={name for name, node in nodes.items() if not is_complete(node)},
        filled=_filled(folder),
        gone_back_to=commit.gone_back_to,
        restores=commit.restores,
        # A job that diverged may have gone back to its start, and have no checkpoint.
        per_epoch={
            each.name: each.micro_batches // epochs for each in clients if each.micro_batches
        },
    )
    if others := handed_in.keys() - ledgers.keys():
        report.pass_over(f"The ledgers of {listed(others)}: they are of another job.")
    for number in unreadable:
        if number == numbers[-1]:
            report.violate("saved", f"checkpoint {number}, the newest, has no good copy.")
        else:
            report.pass_over(f"Checkpoint {number}: it has no good copy.")
    return report


def _filled(folder: Path) -> set[str]:
    """Nodes whose disks a fault plan filled: one that exits meanwhile cannot log its loss."""
    path = folder / FAULTS
    try:
        faults = msgspec.json.Decoder(_Fault).decode_lines(path.read_bytes())
    except FileNotFoundError:
        return set()
    except msgspec.DecodeError as error:
        raise UserError(f"{path} is damaged ({error}). Restore it, or remove it.") from error
    return {node for fault in faults if fault.kind == "full_disk" for node in fault.nodes}
