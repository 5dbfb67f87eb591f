"""Runs a job in an interpreter of its own.

A run forks its nodes, which is unsafe in a process that has already computed with torch. And a
timed run must pay for its own imports, whatever ran before it.
"""

import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.lab.launcher import RunError
from splitlap.lab.nodes import describe_exit
from splitlap.lab.run import run_job
from splitlap.lab.summary import Summary


class _Request(msgspec.Struct):
    job: Job
    out: str
    progress: bool


class _Answer(msgspec.Struct):
    summary: Summary | None
    error: str = ""
    users_mistake: bool = False


def run_fresh(job: Job, out: Path, *, progress: bool) -> Summary:
    with tempfile.TemporaryDirectory(prefix="splitlap-") as folder:
        exchange = Path(folder)
        (exchange / "request").write_bytes(msgspec.json.encode(_Request(job, str(out), progress)))
        # -P: a file in the user's folder must not stand in for a module.
        command = [sys.executable, "-P", "-m", __name__, folder]
        with subprocess.Popen(command, stdin=subprocess.DEVNULL) as child:
            try:
                child.wait()
            finally:
                child.send_signal(signal.SIGTERM)  # does nothing once the child has ended
                child.wait()
        if child.returncode:
            raise RunError(f"the run in {out} ended with {describe_exit(child.returncode)}.")
        answer = msgspec.json.decode((exchange / "answer").read_bytes(), type=_Answer)
    if answer.summary is None:
        raise (UserError if answer.users_mistake else RunError)(answer.error)
    return answer.summary


def _answer(exchange: Path) -> None:
    request = msgspec.json.decode((exchange / "request").read_bytes(), type=_Request)
    try:
        answer = _Answer(run_job(request.job, Path(request.out), progress=request.progress))
    except (UserError, RunError) as error:
        answer = _Answer(None, str(error), isinstance(error, UserError))
    (exchange / "answer").write_bytes(msgspec.json.encode(answer))


if __name__ == "__main__":
    try:
        _answer(Path(sys.argv[1]))
    except KeyboardInterrupt:
        sys.exit(130)
