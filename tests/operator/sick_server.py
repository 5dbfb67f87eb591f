"""A server whose machine falls sick once a file beside its invite says how."""

import asyncio
import builtins
import errno
import http.client
import io
import os
import socket
import threading
import time
from pathlib import Path

import uvloop

from splitlap.cli.main import main

WRITES = "write", "fsync", "mkdir", "posix_fallocate"
CALLS = *WRITES, "open", "stat", "fstat", "statvfs", "listdir", "scandir", "rename", "replace"


class Machine:
    def __init__(self, words):
        self.folder = next(x for x in words if x.startswith("--dir=")).removeprefix("--dir=")
        self.order, self.fault = Path(words[1]).with_suffix(".fault"), ""
        self.read_order()

    def read_order(self):
        if self.order.is_symlink():
            self.fault = str(self.order.readlink())
            if self.fault == "vanished disk" and os.path.isdir(self.folder):
                os.rename(self.folder, f"{self.folder}.unmounted")
            self.order.unlink()

    def keep_reading(self):
        while True:
            time.sleep(0.02)
            self.read_order()

    def on_disk(self, real, writes):
        def call(file=".", *more, **options):
            if self.fault.endswith("disk") and self._is_ours(file):
                while self.fault == "hung disk":
                    time.sleep(0.1)
                if writes and self.fault in ("full disk", "vanished disk"):
                    number = errno.ENOSPC if self.fault == "full disk" else errno.EIO
                    raise OSError(number, os.strerror(number))
            return real(file, *more, **options)

        return call

    def _is_ours(self, file):
        path = os.readlink(f"/proc/self/fd/{file}") if isinstance(file, int) else str(file)
        return path.startswith(self.folder)

    def without_names(self, real):
        def look_up(*words, **options):
            if self.fault == "no DNS" and "localhost" in words:
                raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
            return real(*words, **options)

        return look_up

    def without_etcd(self, real):
        def request(connection, *words, **options):
            if self.fault == "no etcd":
                time.sleep(connection.timeout)
                raise TimeoutError("timed out")
            return real(connection, *words, **options)

        return request


def liable_to_faults(words):
    machine, run = Machine(words), uvloop.run
    for name in CALLS:
        setattr(os, name, machine.on_disk(getattr(os, name), name in WRITES))
    builtins.open = io.open = machine.on_disk(io.open, False)
    asyncio.open_connection = machine.without_names(asyncio.open_connection)
    socket.getaddrinfo = machine.without_names(socket.getaddrinfo)
    uvloop.Loop.getaddrinfo = machine.without_names(uvloop.Loop.getaddrinfo)
    http.client.HTTPConnection.request = machine.without_etcd(http.client.HTTPConnection.request)

    def once_lanes_have_forked(work):
        threading.Thread(target=machine.keep_reading, daemon=True).start()
        return run(work)

    uvloop.run = once_lanes_have_forked
    return main(words)
