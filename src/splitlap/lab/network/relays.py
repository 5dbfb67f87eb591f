"""The processes that carry a shaper's traffic. Each answers a line of text with a line."""

import math
import os
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from splitlap.lab.signals import blocked

END = signal.SIGALRM  # SIGTERM is blocked


class Relay:
    def __init__(self, process: "subprocess.Popen[str]") -> None:
        assert process.stdin and process.stdout
        self._commands, self._answers = process.stdin, process.stdout
        self.pid = process.pid
        self._lock = threading.Lock()

    def ask(self, command: str) -> str:
        """Returns once the command is in force."""
        with self._lock:
            print(command, file=self._commands, flush=True)
            answer = self._answers.readline()
        if not answer:
            raise RuntimeError("a link shaper's relay process has died")
        return answer


@contextmanager
def start_relay(
    module: str, cores: Sequence[int] | None, descriptors: Sequence[int] = ()
) -> Iterator[Relay]:
    """Runs a module with our process id as its argument, so that it can end when we have died.

    The links outlast a Ctrl-C or a SIGTERM, until the nodes have saved.
    """
    with blocked():
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", module, str(os.getpid())],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            pass_fds=descriptors,
            start_new_session=True,
        )
    with process:
        try:
            if cores:
                os.sched_setaffinity(process.pid, cores)
            yield Relay(process)
        finally:
            process.send_signal(END)


def share_out(names: Sequence[str]) -> list[Sequence[str]]:
    """A share for each relay: 2 of them for 16 nodes, 10 for 400 and 16 for 1,000."""
    count = math.ceil(math.sqrt(len(names)) / 2)
    return [names[index::count] for index in range(count)]
