"""Gathers the evidence for an audit from a run's folder, or from a cluster's."""

import fcntl
from pathlib import Path

import msgspec

from splitlap.errors import UserError
from splitlap.lab import control
from splitlap.lab.audit import Report, audit_events
from splitlap.lab.run_folder import FAULTS, LOCK, RECORD, RunFolder
from splitlap.storage.events import LOG_NAME, is_complete, read_events

CHECKPOINTS_READ = 3  # the newest; each has the whole ledger


class _Fault(msgspec.Struct):
    kind: str
    nodes: list[str]


def audit_folder(folder: Path) -> Report:
    """Each node's log is in `folder`/nodes/NAME."""
    nodes = {log.parent.name: log.parent for log in sorted(folder.glob(f"nodes/*/{LOG_NAME}"))}
    if not nodes:
        raise UserError(
            f"{folder} has no nodes/NAME/{LOG_NAME}. Give a run's folder, or a cluster's folder "
            "into which you have copied the nodes' logs."
        )
    _require_rest(folder)
    run = RunFolder(folder).record if (folder / RECORD).exists() else None
    job = run.job if run else control.current_job(folder)
    numbers = control.kept_checkpoints(folder)[-CHECKPOINTS_READ:]
    records, unreadable = [], []
    for number in numbers:
        try:
            records.append(control.load_record(folder, number))
        except UserError:
            if run is None and number == numbers[-1]:
                raise  # a cluster's servers may only be down
            unreadable.append(number)
    lost_newest = bool(numbers) and numbers[-1] in unreadable
    status = control.read_status(folder)
    clients, epochs = status.clients if status else [], job.train.epochs
    report = audit_events(
        {name: read_events(node) for name, node in nodes.items()},
        job,
        records,
        ending=status.ending if status and not lost_newest else None,
        roster=[client.name for client in clients],
        partial={name for name, node in nodes.items() if not is_complete(node)} | _filled(folder),
        # A job that diverged may have gone back to its start, and have no checkpoint.
        per_epoch={
            each.name: each.micro_batches // epochs for each in clients if each.micro_batches
        },
    )
    for number in unreadable:
        if number == numbers[-1]:
            report.violate("saved", f"checkpoint {number}, the newest, has no good copy.")
        else:
            report.pass_over(f"Checkpoint {number}: it has no good copy.")
    return report


def _require_rest(folder: Path) -> None:
    """Logs that are read one after another while they grow would contradict each other."""
    if (folder / LOCK).exists():
        with (folder / LOCK).open() as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_SH | fcntl.LOCK_NB)
            except BlockingIOError:
                raise UserError(
                    f"the job in {folder} is running. Wait for it, or use `splitlap stop`."
                ) from None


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
