"""Linux network namespaces with no name, which vanish with the last process that uses them."""

import ctypes
import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

CLONE_NEWNET = 0x40000000
TUNSETIFF, TUNSETOFFLOAD = 0x400454CA, 0x400454D0
IFF_TUN, IFF_NO_PI, IFF_VNET_HDR = 0x1, 0x1000, 0x4000
TUN_F_CSUM, TUN_F_TSO4 = 0x1, 0x2
THIS_THREAD = "/proc/thread-self/ns/net"


def enter(namespace: str | None) -> None:
    """Moves this thread, and the threads and processes that it starts later, to a namespace."""
    if namespace is not None:
        with open(namespace, "rb") as file:
            _call("setns", file.fileno(), CLONE_NEWNET)


@contextmanager
def inside(namespace: str | None) -> Iterator[None]:
    """`enter` for a while. A socket stays in the namespace in which it was made."""
    if namespace is None:
        yield
        return
    with _returning():
        enter(namespace)
        yield


def create_namespace() -> int:
    """Returns a descriptor that keeps the new namespace alive."""
    with _returning():
        _call("unshare", CLONE_NEWNET)
        return os.open(THIS_THREAD, os.O_RDONLY)


def create_device(namespace: int, name: str, address: str, route: str) -> int:
    """Returns the descriptor from which the namespace's packets for `route` can be read."""
    with inside(f"/proc/self/fd/{namespace}"):
        device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
        request = struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI | IFF_VNET_HDR)
        fcntl.ioctl(device, TUNSETIFF, request)
        fcntl.ioctl(device, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4)
        commands = [
            "link set lo up",
            f"link set {name} txqueuelen 10000 up",
            f"address add {address}/32 dev {name}",
            f"route add {route} dev {name}",
        ]
        subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
        return device


@contextmanager
def _returning() -> Iterator[None]:
    with open(THIS_THREAD, "rb") as origin:
        try:
            yield
        finally:
            _call("setns", origin.fileno(), CLONE_NEWNET)


def _call(function: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), function)(*arguments):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
