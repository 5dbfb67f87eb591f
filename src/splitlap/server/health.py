"""Tries this machine's disk and resolver. The tier works round both, which hides their faults."""

import asyncio
import errno
import logging
import os
import shutil
import socket
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from ipaddress import ip_address
from pathlib import Path
from typing import NoReturn

from splitlap.server.copies import Copies
from splitlap.server.poller import first_of
from splitlap.server.watch import Watch
from splitlap.wire.sockets import split_address

GAP_SECONDS, HUNG_SECONDS = 5.0, 20.0
CHECKPOINTS_BEYOND_KEEP = 4
HUNG = "its disk does not answer"
GONE = "its folder is not the one that it started with, so it may have lost its disk"
NO_NAMES = "it can look up no other server's name"

_log = logging.getLogger(__name__)


class Health:
    def __init__(self, watch: Watch, copies: Copies, folder: Path) -> None:
        self._watch, self._copies, self._folder = watch, copies, folder
        self._first = folder.stat()
        self._problems: dict[str, str] = {}
        self.disk_hangs = asyncio.Event()

    async def run(self) -> None:
        await first_of(self._keep(self._try_disk, HUNG), self._keep(self._try_names, NO_NAMES))

    def bytes_to_spare(self) -> int | None:
        """Counts what this job's checkpoints may yet take of the disk. None until that is known."""
        if not (size := self._copies.room.checkpoint_bytes):
            return 0 if self._watch.commit.final else None
        most = self._watch.job.checkpoint.keep + CHECKPOINTS_BEYOND_KEEP
        return size * max(1, most - len(self._copies.store.names()))

    async def _keep(self, trial: Callable[[], str], if_silent: str) -> NoReturn:
        thread = ThreadPoolExecutor(1, "health")
        while True:
            trying = asyncio.wrap_future(thread.submit(trial))
            if not (await asyncio.wait([trying], timeout=HUNG_SECONDS))[0]:
                self._note(if_silent, if_silent)
            self._note(if_silent, await trying)
            await asyncio.sleep(GAP_SECONDS)

    def _note(self, trial: str, problem: str) -> None:
        if problem == self._problems.get(trial, ""):
            return
        self._problems[trial], server = problem, self._watch.server
        server.sightings.own["ailment"] = ", and ".join(filter(None, self._problems.values()))
        server.sightings.note(server.name, ailment=server.sightings.own["ailment"])
        (self.disk_hangs.set if HUNG in self._problems.values() else self.disk_hangs.clear)()
        if problem:
            _log.warning("This server needs mending: %s.", problem)

    def _try_disk(self) -> str:
        store = self._copies.store.folder
        try:
            if not (self._folder.exists() and os.path.samestat(self._first, self._folder.stat())):
                return GONE
            place = store if store.is_dir() else self._folder
            with tempfile.TemporaryFile(dir=place) as file:
                os.write(file.fileno(), bytes(4096))
                os.fsync(file.fileno())
            # Pruning soon frees a little of a full disk.
            needed = self.bytes_to_spare() if self._copies.has_failed_to_write else 0
            if shutil.disk_usage(place).free < (needed or 0):
                raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
            if needed:
                self._copies.has_failed_to_write = False
        except OSError as error:
            return f"it cannot write to its disk ({error.strerror})"
        return ""

    def _try_names(self) -> str:
        others = {*self._watch.roster.servers.values()} - {self._watch.server.address}
        problem = ""
        for host, port in map(split_address, sorted(others)):
            with suppress(ValueError):
                ip_address(host)
                continue
            with suppress(OSError):
                socket.getaddrinfo(host, port)
                return ""
            problem = NO_NAMES
        return problem
