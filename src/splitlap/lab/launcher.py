"""Starts processes through a fork server, and follows them. They end when this process does."""

import os
import signal
import subprocess
import sys
import threading
from collections import deque
from collections.abc import Iterable
from concurrent.futures import Future, wait
from contextlib import suppress
from multiprocessing import Pipe
from typing import Self

import msgspec

from splitlap.errors import RunError
from splitlap.lab import forkserver
from splitlap.lab.forkserver import Exited, Launch, Preload, Started
from splitlap.server.allocator import allocator_environment

FORK_SAFE_ENVIRONMENT = {
    "OMP_NUM_THREADS": "1",  # each node sets its own count after the fork
    "OPENBLAS_NUM_THREADS": "1",  # numpy starts this pool as it is imported
    "PYTORCH_NVML_BASED_CUDA_CHECK": "1",  # asks for a GPU without starting CUDA
    "PYTHONUNBUFFERED": "1",
    "PYTHONFAULTHANDLER": "1",
}


class Process:
    def __init__(self) -> None:
        self.pid: Future[int] = Future()
        self.exit_code: Future[int] = Future()

    @property
    def running(self) -> bool:
        return not self.exit_code.done()

    def send(self, number: signal.Signals) -> None:
        wait([self.pid, self.exit_code], return_when="FIRST_COMPLETED")
        if self.running:
            with suppress(ProcessLookupError):
                os.kill(self.pid.result(), number)

    def kill(self) -> None:
        """Returns once the process is gone."""
        self.send(signal.SIGKILL)
        wait([self.exit_code])


class Launcher:
    """No call waits for the fork server, which takes requests in order."""

    def __init__(self) -> None:
        self._link, theirs = Pipe()
        self._server = subprocess.Popen(
            [sys.executable, "-P", "-m", forkserver.__name__, str(theirs.fileno())],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            pass_fds=[theirs.fileno()],
            env=os.environ | FORK_SAFE_ENVIRONMENT | allocator_environment(),
            start_new_session=True,  # Ctrl-C is for the run, which then stops at a checkpoint
        )
        theirs.close()
        self._unanswered: deque[Process] = deque()
        self._reader = threading.Thread(target=self._read_replies, daemon=True)
        self._reader.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        # The group holds the fork server and all that it started, and is ours until the wait.
        with suppress(ProcessLookupError):
            os.killpg(self._server.pid, signal.SIGKILL)
        self._server.wait()
        self._reader.join()
        self._link.close()

    def preload(self, modules: Iterable[str]) -> None:
        self._request(Preload(list(modules)))

    def start(self, launch: Launch) -> Process:
        process = Process()
        self._unanswered.append(process)
        self._request(launch)
        return process

    def _request(self, request: Preload | Launch) -> None:
        try:
            self._link.send_bytes(msgspec.msgpack.encode(request))
        except ConnectionError as error:
            raise _lost() from error

    def _read_replies(self) -> None:
        replies = msgspec.msgpack.Decoder(Started | Exited)
        running: dict[int, Process] = {}
        with suppress(EOFError, ConnectionError):
            while True:
                match replies.decode(self._link.recv_bytes()):
                    case Started(pid):
                        running[pid] = self._unanswered.popleft()
                        running[pid].pid.set_result(pid)
                    case Exited(pid, code):
                        running.pop(pid).exit_code.set_result(code)
        for process in [*running.values(), *self._unanswered]:
            process.exit_code.set_exception(_lost())


def _lost() -> RunError:
    return RunError("the process that starts the nodes was killed, perhaps for lack of memory.")
