"""A folder of large files crosses one connection, from disk to disk, checked by digest.

The receiver asks for what it lacks of each file, so a transfer that broke off carries on. The
folder gets its name only once all of it is right.
"""

import asyncio
import errno
import hashlib
import os
import shutil
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Executor
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any, BinaryIO, TypeVar

import msgspec
from msgspec import Meta

from splitlap.activity import advance
from splitlap.errors import UserError
from splitlap.learning.catalogue import Catalogue, Name
from splitlap.protocol.messages import Message, Number
from splitlap.wire.channel import DEFAULT_LIMIT, PIECE_BYTES, Channel, ChannelClosed

FILES_PATH = "/files"
FILES_FOLDER = "files"  # in a node's or the operator's folder, with a folder for each key
DETECTOR = "detector"  # any other key is a digest
STALL_SECONDS = 20.0  # at first: a large model on a sound disk may need longer to be listed

T = TypeVar("T")

Key = Annotated[str, Meta(pattern=r"\A([0-9a-f]{64}|detector)\Z")]


class Stalled(ChannelClosed):
    """The sender is there, but sends nothing. Its disk may hang, or only be slow."""


class Wanted(Message, frozen=True):
    key: Key


class WantedTensors(Message, frozen=True):
    """By an office with that many layers. The answer is a `Catalogue`."""

    key: Key
    layers: Annotated[int, Meta(ge=1)]


class Offered(Message, frozen=True):
    """By the operator. The server may have it already, at `path`."""

    key: Key
    path: str = ""


class Listing(Message, frozen=True):
    files: dict[Name, tuple[Number, str]]  # size and SHA-256


class Rest(Message, frozen=True):
    name: str
    start: Number


class Rests(Message, frozen=True):
    starts: dict[str, Number]  # for each file of a catalogue, an offset in its source


class Bytes(Message, frozen=True):
    data: bytes


class Enough(Message, frozen=True):
    pass


Count = Callable[[int], None]  # is told the size of each piece that has come

OPENING = msgspec.msgpack.Decoder(Wanted | WantedTensors | Offered)
_LISTING, _BYTES = msgspec.msgpack.Decoder(Listing), msgspec.msgpack.Decoder(Bytes)
_ANSWER = msgspec.msgpack.Decoder(Rest | Enough)
_CATALOGUE, _RESTS = msgspec.msgpack.Decoder(Catalogue), msgspec.msgpack.Decoder(Rests)


def list_files(folder: Path, paths: Iterable[Path]) -> Listing:
    named = {each.relative_to(folder).as_posix(): each for each in paths}
    return Listing({name: (x.stat().st_size, sha256(x)) for name, x in named.items()})


async def send_folder(
    channel: Channel, folder: Path, listing: Listing, threads: Executor | None = None
) -> None:
    """Returns once the other end has it all. Raises `ChannelClosed` or `OSError`."""
    channel.send(listing)
    while isinstance(rest := await channel.receive(_ANSWER), Rest):
        if rest.name not in listing.files:
            raise ChannelClosed("it asked for a file that is not listed")
        await _send_pieces(channel, _read_rest(folder, rest, listing.files[rest.name][0]), threads)


def _read_rest(folder: Path, rest: Rest, size: int) -> Iterator[bytes]:
    with (folder / rest.name).open("rb") as file:
        file.seek(rest.start)
        while data := file.read(PIECE_BYTES):
            yield data
        if file.tell() != size:  # or each end would wait for the other
            raise ChannelClosed(f"{rest.name} has changed since it was listed")


async def _send_pieces(channel: Channel, pieces: Iterator[bytes], threads: Executor | None) -> None:
    """Only `threads` touch the disk, and a read is awaited no longer than its receiver stays."""
    while True:
        reading = asyncio.get_running_loop().run_in_executor(threads, next, pieces, b"")
        either: list[asyncio.Future[Any]] = [reading, channel.ended]
        try:
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
        finally:
            is_given_up = reading.cancel()
        if is_given_up:
            raise channel.ended.result()
        if not (data := reading.result()):
            return
        await channel.send_and_wait(Bytes(data))


async def receive_folder(
    channel: Channel,
    folder: Path,
    is_right: Callable[[Path], bool],
    patience: float | None = None,
    spare_bytes: int = 0,
) -> None:
    """`is_right` judges by what was known beforehand. Raises `ChannelClosed` or `UserError`."""
    channel.limit = PIECE_BYTES + DEFAULT_LIMIT
    files, partial = (
        (await _next(channel, _LISTING, patience)).files,
        folder.with_suffix(".partial"),
    )
    needed, had = sum(size for size, _ in files.values()), 0

    def begin() -> int:
        partial.mkdir(parents=True, exist_ok=True)
        had = sum(path.stat().st_size for path in _files_in(partial))
        if needed + spare_bytes > had + shutil.disk_usage(partial).free:
            raise OSError(errno.ENOSPC, f"it needs {(needed + spare_bytes) / 2**20:,.0f} MiB")
        return had

    def count(size: int) -> None:
        nonlocal had
        advance("model", had := had + size, needed)

    def finish() -> None:
        if not (list_files(partial, _files_in(partial)).files == files and is_right(partial)):
            shutil.rmtree(partial)
            raise ChannelClosed("its copy fails the check of its digest")
        shutil.rmtree(folder, ignore_errors=True)  # a damaged one
        partial.rename(folder)

    try:
        had = await asyncio.to_thread(begin)
        for name, (size, _) in files.items():
            await _receive_file(channel, partial, name, size, patience, count)
        await asyncio.to_thread(finish)
    except OSError as error:
        raise UserError(f"cannot write to {partial}: {error.strerror}. Make room.") from error
    channel.send(Enough())


async def ask_catalogue(wanted: WantedTensors, channel: Channel, patience: float) -> Catalogue:
    channel.limit = PIECE_BYTES + DEFAULT_LIMIT
    channel.send(wanted)
    return await _next(channel, _CATALOGUE, patience)


async def send_extracts(
    channel: Channel, model: Path, catalogue: Catalogue, threads: Executor
) -> None:
    """Sends the catalogue, then what the office asks for. Raises `ChannelClosed` or `OSError`."""
    channel.limit = PIECE_BYTES  # a request is shorter than its catalogue
    channel.send(catalogue)
    for name, start in (await channel.receive(_RESTS)).starts.items():
        extract = catalogue.files.get(name)
        if extract is None or not extract.start <= start <= extract.stop:
            raise ChannelClosed("it asked for bytes that are not listed")
        await _send_pieces(channel, extract.read(model, start), threads)
    await channel.receive(_ANSWER)  # closing would drop what is unsent


async def require_listed(channel: Channel, key: str) -> None:
    """Raises `ChannelClosed` unless the other end offers those files. None is sent."""
    channel.send(Wanted(key))
    await decline(channel)


async def decline(channel: Channel) -> None:
    """For a receiver that has it already."""
    await channel.receive(_LISTING)
    channel.send(Enough())


async def _receive_file(
    channel: Channel, folder: Path, name: str, size: int, patience: float | None, count: Count
) -> None:
    path = folder / name
    path.parent.mkdir(exist_ok=True)
    with path.open("ab") as file:
        if file.tell() < size:
            channel.send(Rest(name, file.tell()))
        await receive_bytes(channel, file, size, patience, count)


async def receive_bytes(
    channel: Channel, file: BinaryIO, size: int, patience: float | None, count: Count
) -> None:
    """Appends to the file until it has `size` bytes, and syncs it."""
    while file.tell() < size:
        count(await asyncio.to_thread(file.write, (await _next(channel, _BYTES, patience)).data))
    file.flush()
    await asyncio.to_thread(os.fsync, file.fileno())


async def _next(channel: Channel, decoder: msgspec.msgpack.Decoder[T], patience: float | None) -> T:
    """On a slow link, one piece may take far longer than `patience`."""
    if patience is None:
        return await channel.receive(decoder)
    began = time.monotonic()
    while (left := max(began, channel.last_progress) + patience - time.monotonic()) > 0:
        with suppress(TimeoutError):
            async with asyncio.timeout(left):
                return await channel.receive(decoder)
    raise Stalled("its disk does not answer")


def _files_in(folder: Path) -> Iterable[Path]:
    return filter(Path.is_file, folder.rglob("*"))


def sha256(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
