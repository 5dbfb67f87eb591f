"""Decrypts many TLS records in one call, by the OpenSSL connection that Python's `ssl` has made.

`SSLObject.read` gives one record, and lets go of the GIL for each. Beside busy lanes, getting that
back takes longer than the record. See journal/saves-and-exchanges.md.
"""

import _ssl
import ctypes
import ssl
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from typing import Any, cast

from splitlap.learning.kernels.loader import compiled

Reader = Callable[[memoryview], int]  # fills what it can, and returns that many bytes


class _Connection(ctypes.Structure):
    """The first fields of CPython's `PySSLSocket`."""

    _fields_ = [(name, ctypes.c_void_p) for name in ("socket", "ssl", "context")]


def reader_of(tls: ssl.SSLObject) -> Reader:
    """Its errors are `OSError`s."""
    own = _Connection.from_address(id(cast(Any, tls)._sslobj) + object.__basicsize__)
    is_as_expected = own.socket is None and own.context == id(tls.context)
    if is_as_expected and (kernel := _kernel()):
        return partial(_read_together, partial(kernel, own.ssl), tls)
    return partial(read_singly, tls)


def read_singly(tls: ssl.SSLObject, into: memoryview) -> int:
    filled = 0
    with suppress(ssl.SSLWantReadError):
        while filled < len(into):
            if not (size := cast(int, tls.read(len(into) - filled, cast(Any, into[filled:])))):
                raise ConnectionError("the connection was closed")
            filled += size
    return filled


def _read_together(kernel: Callable[..., int], tls: ssl.SSLObject, into: memoryview) -> int:
    filled = kernel(ctypes.byref(ctypes.c_char.from_buffer(into)), len(into))
    return filled + read_singly(tls, into[filled:])  # which raises whatever stopped the kernel


@cache
def _kernel() -> Callable[..., int] | None:
    """A Python that has OpenSSL built in does not show its functions."""
    try:
        read = ctypes.CDLL(_ssl.__file__).SSL_read_ex
    except AttributeError:
        return None
    if not (library := compiled("records")):
        return None
    library.read_records.argtypes = *[ctypes.c_void_p] * 3, ctypes.c_size_t
    library.read_records.restype = ctypes.c_size_t
    return partial(library.read_records, read)
