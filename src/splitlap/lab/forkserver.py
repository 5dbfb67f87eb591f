"""A process that imports the heavy libraries once, and forks every node from itself.

A node then starts in milliseconds, and shares the libraries' memory with all the others. This
process never starts a thread and never computes, since neither survives a fork. `launcher.py` is
the other end of its socket.
"""

import ctypes
import gc
import importlib
import os
import pkgutil
import signal
import socket
import sys
import time
import traceback
from contextlib import suppress
from multiprocessing.connection import Connection, wait
from typing import NoReturn

import msgspec

from splitlap.lab import signals
from splitlap.lab.network import enter

PR_SET_PDEATHSIG = 1


class Preload(msgspec.Struct, tag=True):
    modules: list[str]


class Launch(msgspec.Struct, tag=True):
    """Calls `entry`, written "module:function", with `arguments`. It returns the exit code."""

    entry: str
    arguments: list[str]
    log: str | None  # None shares the run's standard error
    cores: list[int] = []
    namespace: str | None = None
    environment: dict[str, str] = {}
    clock_skew: float = 0
    shielded: bool = False  # from a signal that is sent to the whole run


class Started(msgspec.Struct, tag=True):
    """Answers the oldest unanswered `Launch`."""

    pid: int


class Exited(msgspec.Struct, tag=True):
    pid: int
    code: int  # negative for a signal


def serve(link: Connection) -> None:
    """Forks on request until the other end closes, however it does, and then kills the children."""
    requests = msgspec.msgpack.Decoder(Preload | Launch)
    children: set[int] = set()
    wakeups, waker = socket.socketpair()
    waker.setblocking(False)
    signal.set_wakeup_fd(waker.fileno(), warn_on_full_buffer=False)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signals.witness()
    gc.disable()  # collecting only slows the imports down
    try:
        while True:
            ready = wait([link, wakeups])
            if wakeups in ready:
                wakeups.recv(4096)
            while children and (exited := os.waitpid(-1, os.WNOHANG))[0]:
                children.discard(exited[0])
                reply = Exited(exited[0], os.waitstatus_to_exitcode(exited[1]))
                link.send_bytes(msgspec.msgpack.encode(reply))
            if link not in ready:
                continue
            request = requests.decode(link.recv_bytes())
            if isinstance(request, Preload):
                _preload(request.modules)
                continue
            parent = os.getpid()
            gc.freeze()  # or each child's first collection would copy every page with an object
            with signals.blocked():
                if (pid := os.fork()) == 0:
                    for end in (link, wakeups, waker):
                        end.close()
                    _run_child(request, parent)
            children.add(pid)
            link.send_bytes(msgspec.msgpack.encode(Started(pid)))
    except (EOFError, ConnectionError):
        pass
    finally:
        for pid in children:
            os.kill(pid, signal.SIGKILL)
        for pid in children:
            os.waitpid(pid, 0)


def execute(command: list[str]) -> NoReturn:
    """The entry for a program that is not Python."""
    os.execvp(command[0], command)


def _preload(modules: list[str]) -> None:
    for name in modules:
        with suppress(Exception):  # a child that needs the module reports the error
            importlib.import_module(name)


def _run_child(launch: Launch, parent: int) -> NoReturn:
    code = 1
    try:
        _set_up_child(launch, parent)
        code = pkgutil.resolve_name(launch.entry)(launch.arguments)
    except SystemExit as exiting:
        code = exiting.code if isinstance(exiting.code, int) else int(exiting.code is not None)
    except BaseException:
        traceback.print_exc()
    finally:
        with suppress(OSError):
            sys.stdout.flush()
            sys.stderr.flush()
        os._exit(code)


def _set_up_child(launch: Launch, parent: int) -> None:
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    if not launch.shielded:
        signals.unblock()
    gc.enable()
    if launch.log is not None:
        log = os.open(launch.log, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        os.dup2(log, sys.stdout.fileno())
        os.dup2(log, sys.stderr.fileno())
        os.close(log)
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    if launch.cores:
        os.sched_setaffinity(0, launch.cores)
    if os.getppid() != parent:
        os._exit(1)
    enter(launch.namespace)
    os.environ.update(launch.environment)
    if launch.clock_skew:
        true_time = time.time
        time.time = lambda: true_time() + launch.clock_skew


if __name__ == "__main__":
    serve(Connection(int(sys.argv[1])))
    os._exit(0)  # unloading torch in good order takes a second
