"""Windows sets TCP's behaviour for the whole machine, and not for one socket."""

import asyncio
import errno
import signal
import socket
import sys
from collections.abc import Callable, Coroutine
from typing import Any

assert sys.platform == "win32"

MOST_HANDLES = 2**24
WITHOUT_BBR = ""  # no user can mend it, and an office braids its connections


def run_loop(work: Coroutine[Any, Any, Any]) -> Any:
    return asyncio.run(work)


def on_terminate(action: Callable[[], None]) -> None:
    """Ctrl-Break, which is also how another program asks."""
    loop = asyncio.get_running_loop()
    signal.signal(signal.SIGBREAK, lambda *_: loop.call_soon_threadsafe(action))


def allow_most_open_files() -> int:
    return MOST_HANDLES


def listen_on_loopback() -> socket.socket:
    sock = socket.socket()
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_EXCLUSIVEADDRUSE, 1)
    sock.bind(("127.0.0.1", 0))
    sock.listen()
    return sock


def use_bbr(sock: socket.socket) -> None:
    raise _unsupported()


def limit_unsent(sock: socket.socket, size: int) -> None:
    """Windows sizes a socket's buffer by what is in flight, unless a program sets it."""


def tcp_info(sock: socket.socket, size: int) -> bytes:
    raise _unsupported()


def limit_rate(sock: socket.socket, bytes_a_second: int) -> None:
    raise _unsupported()


def _unsupported() -> OSError:
    return OSError(errno.ENOPROTOOPT, "Windows has no such option")
