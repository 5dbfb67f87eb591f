"""The event loop, and TCP's options."""

import asyncio
import resource
import signal
import socket
from collections.abc import Callable, Coroutine
from typing import Any

# A Python built on old headers, as conda's is, lacks the names.
TCP_INFO, TCP_NOTSENT_LOWAT, SO_MAX_PACING_RATE = 11, 25, 47
WITHOUT_BBR = (
    "BBR congestion control is not available, so a link that loses packets may be many times "
    "slower. On Linux, run `modprobe tcp_bbr` and add bbr to the sysctl "
    "net.ipv4.tcp_allowed_congestion_control."
)


def run_loop(work: Coroutine[Any, Any, Any]) -> Any:
    import uvloop  # which a reader of files has no time for

    return uvloop.run(work)


def on_terminate(action: Callable[[], None]) -> None:
    """Has the running loop call it when the system asks this process to end."""
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, action)


def allow_most_open_files() -> int:
    """Raises this process's limit, often 1,024, as far as it may. Returns the new one."""
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    return most


def listen_on_loopback() -> socket.socket:
    """At a free port, which no other user's program can share."""
    return socket.create_server(("127.0.0.1", 0))


def use_bbr(sock: socket.socket) -> None:
    """Raises `OSError` if it cannot."""
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")


def limit_unsent(sock: socket.socket, size: int) -> None:
    """Bounds what the kernel holds beyond the bytes in flight. 0 lifts the bound."""
    sock.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, size)


def tcp_info(sock: socket.socket, size: int) -> bytes:
    """Returns the start of Linux's `struct tcp_info`, or raises `OSError`."""
    return sock.getsockopt(socket.IPPROTO_TCP, TCP_INFO, size)


def limit_rate(sock: socket.socket, bytes_a_second: int) -> None:
    """Raises `OSError` if it cannot."""
    sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, bytes_a_second)
