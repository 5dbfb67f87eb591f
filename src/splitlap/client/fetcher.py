"""Fetches each finished model for `client --fetch-to`, while the office is between jobs."""

import asyncio
import logging
import math
import os
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from splitlap.client.commentary import Commentary
from splitlap.client.news import Withdrawn, tell
from splitlap.job import job_number
from splitlap.protocol.messages import Settings
from splitlap.protocol.status import LAST_ENDINGS
from splitlap.storage.files import write_file
from splitlap.storage.jobs import job_folder, job_path
from splitlap.wire.channel import Channel, ChannelClosed

FETCHED = "fetched"  # in a job's folder: which ending's model was fetched, and where to
FIRST_RETRY_SECONDS, LONGEST_RETRY_SECONDS = 10.0, 600.0

Greet = Callable[[str], Awaitable[tuple[Channel, Settings]]]

_log = logging.getLogger(__name__)


class Fetcher:
    """Runs `splitlap fetch` with `arguments`, as a process, which gives all its memory back."""

    def __init__(self, to: Path, node: Path, arguments: list[str]) -> None:
        self._to, self._node, self._arguments = to.resolve(), node, arguments
        self._commentary = Commentary()
        self._seen: object = None
        self._due_at, self._gap = -math.inf, FIRST_RETRY_SECONDS

    async def catch_up(self, current: Settings, greet: Greet) -> None:
        """Fetches what is missing of each job so far. It may have slept through any of them."""
        state = current.id, current.resumed_at, current.ending, current.is_withdrawn
        if state != self._seen:
            self._seen, self._due_at, self._gap = state, -math.inf, FIRST_RETRY_SECONDS
        if time.monotonic() < self._due_at:
            return
        numbers = range(1, job_number(current.id) + 1)
        settled = [await self._settle(number, greet) for number in numbers]
        # A removal may yet withdraw any of them.
        self._due_at = time.monotonic() + (LONGEST_RETRY_SECONDS if all(settled) else self._gap)
        self._gap = min(2 * self._gap, LONGEST_RETRY_SECONDS)

    async def _settle(self, number: int, greet: Greet) -> bool:
        """Returns whether nothing is left to fetch of that job."""
        try:
            channel, settings = await greet(job_path(number))
        except ChannelClosed:
            return False
        channel.close()
        if not settings.is_current:
            return False
        out, record = self._to / f"job-{number}", job_folder(self._node, settings.id) / FETCHED
        if job_number(settings.id) == number and settings.is_withdrawn and os.path.exists(out):
            _log.warning("A removal has withdrawn job %d's model. Delete %s.", number, out)
            tell(Withdrawn(number))
        is_offered = settings.is_included and settings.ending in LAST_ENDINGS
        if job_number(settings.id) != number or not is_offered or settings.is_withdrawn:
            return True
        mark = ascii((settings.resumed_at, str(out))).encode()
        with suppress(OSError):
            if record.read_bytes() == mark:
                return True
        if problem := await self._fetch(number, out):
            why = f"Job {number}'s model is not fetched yet. This office keeps trying. {problem}"
            self._commentary.say(why, gap=24 * 3600)
            return False
        _log.info("Fetched job %d's model to %s.", number, out)
        with suppress(OSError):  # it is then only fetched once more
            write_file(record, mark)
        return True

    async def _fetch(self, number: int, out: Path) -> str:
        """Returns what went wrong, if anything."""
        words = ["-P", "-m", "splitlap", "fetch", f"--job={number}", f"--out={out}"]
        process = await asyncio.create_subprocess_exec(
            sys.executable,
            *words,
            *self._arguments,
            stdout=asyncio.subprocess.DEVNULL,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            said = (await process.communicate())[1].decode(errors="replace").strip()
        finally:
            with suppress(ProcessLookupError):
                process.terminate()
        last_line = said.rpartition("\n")[2] or f"It ended with code {process.returncode}."
        return last_line if process.returncode else ""
