"""Linux network namespaces that have no name, and so vanish with the last process that uses them."""

import ctypes
import os

CLONE_NEWNET = 0x40000000


def enter(namespace: str | None) -> None:
    """Moves this thread, and the threads and processes that it starts later, to a namespace."""
    if namespace is not None:
        with open(namespace, "rb") as file:
            _call("setns", file.fileno(), CLONE_NEWNET)


def _call(function: str, *arguments: int) -> None:
    if getattr(ctypes.CDLL(None, use_errno=True), function)(*arguments):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
