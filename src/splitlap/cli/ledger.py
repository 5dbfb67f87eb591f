"""`splitlap ledger`: writes the part of an office's log that the operator's audit needs."""

import argparse
from pathlib import Path

from splitlap.errors import UserError
from splitlap.job import job_number
from splitlap.operator.audit.handed_in import SUFFIX, write_ledger
from splitlap.storage.events import LOG_NAME
from splitlap.storage.jobs import job_folders


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("invite", type=Path, metavar="INVITE", help="the file from the operator")
    parser.add_argument("--dir", type=Path, help="the state folder, if `client` was given one")
    parser.add_argument("--job", type=int, metavar="N", help="default: the last that it joined")
    parser.add_argument("--out", type=Path, metavar="FILE", help=f"default: NAME{SUFFIX}")


def run(arguments: argparse.Namespace) -> int:
    state = arguments.dir or arguments.invite.with_suffix(".state")
    logs = {job: each / LOG_NAME for job, each in job_folders(state).items()}
    jobs = [
        j for j, log in logs.items() if log.is_file() and arguments.job in (None, job_number(j))
    ]
    if not jobs:
        raise UserError(f"{state} has no log of that job. Check --dir and --job.")
    job = max(jobs, key=lambda each: logs[each].stat().st_mtime)
    out = arguments.out or Path(arguments.invite.stem + SUFFIX)
    if out.suffix != SUFFIX:
        raise UserError(f"the name given with --out must end in {SUFFIX}.")
    try:
        write_ledger(logs[job].parent, job, out)
    except OSError as error:
        raise UserError(f"cannot write {out}: {error.strerror}. Choose another --out.") from error
    print(
        f"Wrote {out}, for job {job_number(job)}. It holds the numbers of this office's steps, and "
        "no text, file names or times: `zcat` shows it. Send it to the operator."
    )
    return 0
