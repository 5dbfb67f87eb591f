"""Short visits to the servers. They work beside a running client."""

import asyncio
import io
import random
import time
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress
from pathlib import Path
from types import UnionType
from typing import TypeVar

from msgspec.structs import replace

from splitlap.client.dialler import FROM_SERVER, SILENCE_SECONDS, Dialler, OfficeOptions, Refusal
from splitlap.client.enrol import enrol
from splitlap.client.policy import JobDeclined
from splitlap.client.trouble import kind_of
from splitlap.errors import Outage, UserError
from splitlap.job import FIRST_JOB, job_number
from splitlap.job.selection import NOT_INCLUDED
from splitlap.protocol import messages as m
from splitlap.protocol.ledger import Account
from splitlap.records.documents import NoUsableText, Report
from splitlap.storage.files import locked
from splitlap.storage.jobs import job_path
from splitlap.wire.channel import DEFAULT_LIMIT, PIECE_BYTES, Channel, ChannelClosed
from splitlap.wire.transfer import FILES_PATH, STALL_SECONDS, Stalled, Wanted, receive_folder

RETRY_SECONDS = 5.0
LEDGER_BYTES = 2**24
CALL_SECONDS = 10.0
LEFT_FILE = "left"  # for a client that no server can tell, since it waits for its hours
REACH_CURE = (
    "Let this box out through the firewall to the servers' ports, or give your proxy with "
    "--proxy. If the way is open, ask the operator whether the servers are running."
)

T = TypeVar("T")


async def open_dialler(options: OfficeOptions) -> Dialler:
    """Raises `ChannelClosed` if the office has yet to enrol and no server answers."""
    enrolled = await enrol(options.invite, options.folder, options.proxy, keep_trying=False)
    dialler = Dialler(options, *enrolled)
    await dialler.ask_around(SILENCE_SECONDS)
    return dialler


async def ask_settings(options: OfficeOptions, number: int | None = None) -> m.Settings:
    answer = await _first_answer(options, None, m.Settings, number=number)
    assert isinstance(answer, m.Settings)
    if number not in (None, current := job_number(answer.id)):
        raise UserError(f"there is no job {number}. The current one is job {current}.")
    if not answer.is_included:
        raise UserError(NOT_INCLUDED)
    return answer


async def ask_weights(options: OfficeOptions, most_bytes: int, job: str = FIRST_JOB) -> m.Weights:
    answer = await _first_answer(
        options, m.Fetch(job), m.Weights | m.Refused, most_bytes, job_number(job)
    )
    if isinstance(answer, m.Refused):
        raise UserError(answer.reason)
    assert isinstance(answer, m.Weights)
    return answer


async def ask_account(options: OfficeOptions) -> Account | None:
    """This office's, as it was last saved in the current job."""
    answer = await _first_answer(options, m.AskAccount(), m.TellAccount, LEDGER_BYTES)
    assert isinstance(answer, m.TellAccount)
    return answer.account


async def ask_folder(
    options: OfficeOptions,
    key: str,
    folder: Path,
    is_right: Callable[[Path], bool],
    patience: float = 0,
) -> None:
    async def receive(channel: Channel, stall_seconds: float) -> None:
        channel.send(Wanted(key))
        await receive_folder(channel, folder, is_right, stall_seconds)

    try:
        folder.parent.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise UserError(f"cannot write to {folder.parent}: {error.strerror}.") from error
    with locked(folder.parent):  # the offices of one box share a cache, and so does `check`
        if not (folder.is_dir() and is_right(folder)):
            await ask_for_files(options, receive, folder.with_suffix(".partial").exists, patience)


async def ask_for_files(
    options: OfficeOptions,
    receive: Callable[[Channel, float], Awaitable[T]],
    has_kept: Callable[[], bool],
    patience: float,
) -> T:
    """Tries `receive` on each server in turn, with the seconds for which that one may stall.

    Raises `Outage` once no server has sent anything that was kept for `patience` seconds.
    One that stalls may have the only copy, so it is given twice as long after the others' turn.
    """
    until, stall_seconds = time.monotonic() + patience, STALL_SECONDS
    while True:
        try:
            dialler = await open_dialler(options)
        except ChannelClosed as closed:
            raise Outage(f"no server answers ({closed.reason}).") from closed
        progressed = stalled = False
        for address in dialler.servers:
            channel = None
            try:
                with closing(channel := await dialler.dial(address, FILES_PATH)):
                    return await receive(channel, stall_seconds)
            except ChannelClosed as closed:
                problem = closed.reason
                stalled |= isinstance(closed, Stalled)
                # What fails its digest is thrown away, and is no progress.
                kept = has_kept()
                progressed |= bool(kept and channel and channel.bytes_received > 2 * PIECE_BYTES)
        if progressed:
            until = time.monotonic() + max(patience, RETRY_SECONDS)
        elif stalled:
            stall_seconds *= 2
        elif time.monotonic() >= until:
            raise Outage(f"no server has a good copy to give ({problem}).")
        await asyncio.sleep(RETRY_SECONDS * random.random())


async def leave(options: OfficeOptions, removes_text: bool = False) -> None:
    answer = await _first_answer(options, m.Leave(removes_text), m.Refused)
    if answer == m.Refused(m.REMOVAL_TOO_EARLY):
        raise UserError(m.REMOVAL_TOO_EARLY)
    with suppress(OSError):  # the servers will say so when its hours begin
        (options.folder / LEFT_FILE).touch()
    if removes_text and answer != m.Refused(m.REMOVAL_NOTED):
        raise UserError(
            "this office has left, but the server did not note the request to remove its text. "
            "Ask the operator for `splitlap remove`."
        )


async def _first_answer(
    options: OfficeOptions,
    request: m.Message | None,
    expected: type[m.Message] | UnionType,
    most_bytes: int = DEFAULT_LIMIT,
    number: int | None = None,
) -> m.Message:
    """Asks each server once. One that cannot help, such as one with no copy, hangs up."""
    try:
        dialler = await open_dialler(options)
    except ChannelClosed as closed:
        raise UserError(f"no server answers ({closed.reason}). {REACH_CURE}") from closed
    problems: dict[str, str] = {}
    while address := next((each for each in dialler.servers if each not in problems), None):
        try:
            channel, settings = await dialler.greet(address, job_path(number))
            with closing(channel):
                if not settings.is_current:
                    raise ChannelClosed("it cannot reach its registry, so it may be out of date")
                if request is None:
                    return settings
                channel.limit = most_bytes
                channel.send(request)
                answer = await _whole_answer(channel)
            if isinstance(answer, expected):
                return answer
            problems[address] = f"an unexpected {type(answer).__name__}"
        except ChannelClosed as closed:
            problems[address] = closed.reason
    listed = "".join(f"\n  {address}: {problem}" for address, problem in problems.items())
    raise UserError(f"no server could do this. {REACH_CURE}{listed}")


async def _whole_answer(channel: Channel) -> m.Message:
    """Weights come in pieces, up to a short one."""
    payload = io.BytesIO()
    while isinstance(answer := await channel.receive(FROM_SERVER), m.Weights):
        payload.write(answer.payload)
        if payload.tell() > channel.limit:
            raise ChannelClosed(f"weights larger than the limit of {channel.limit} bytes")
        if len(answer.payload) != PIECE_BYTES:
            return replace(answer, payload=payload.getvalue())
    return answer


async def report(dialler: Dialler, error: Exception) -> None:
    """Tells a server the error's kind, in one try on a new connection: the old may have ended."""
    if isinstance(error, Refusal | JobDeclined):  # the servers know
        return
    skipped = error.report if isinstance(error, NoUsableText) else Report()
    with suppress(ChannelClosed, UserError, TimeoutError):
        async with asyncio.timeout(CALL_SECONDS):
            channel, _ = await dialler.greet(dialler.address)
            channel.send(m.Trouble(kind_of(error), too_long=skipped.too_long))
            await channel.finish()
