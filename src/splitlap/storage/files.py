"""Writes that are whole or absent after a crash, and readable by their owner alone."""

import hashlib
import os
import secrets
import shutil
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, TypeVar

import msgspec

from splitlap import host
from splitlap.host import locked as locked
from splitlap.storage.lookout import hangs

T = TypeVar("T")

_OPENING = b'{"checksum":"'


def write_file(path: Path, data: bytes, *, sync: bool = True) -> None:
    """Replaces `path` atomically, with mode 0600. With `sync` it also survives a power loss."""
    with replacing(path, sync=sync) as file:
        file.write(data)


@contextmanager
def replacing(path: Path, *, sync: bool = True) -> Iterator[BinaryIO]:
    """Opens a file that replaces `path` as `write_file` would, to be written in pieces."""
    make_folder(path.parent)
    draft = path.with_name(f".{secrets.token_hex(8)}.draft")
    descriptor = host.open_private(draft, os.O_RDWR | os.O_CREAT | os.O_EXCL)
    try:
        with open(descriptor, "wb") as file:
            yield file
            if sync:
                file.flush()
                os.fsync(descriptor)
        host.replace(draft, path)
    except BaseException:
        draft.unlink(missing_ok=True)
        raise
    if sync:
        sync_folder(path.parent)


def is_away(path: Path) -> bool:
    """Tells whether it is as on a share that is down: out of reach, or an empty mount point."""
    if hangs(path):
        return True
    try:
        with os.scandir(path) as entries:
            return next(entries, None) is None
    except OSError as error:
        return not isinstance(error, NotADirectoryError | PermissionError)


def make_folder(path: Path) -> None:
    """Makes whatever is missing of `path`, durably and with mode 0700."""
    if not path.is_dir():
        make_folder(path.parent)
        host.make_private_folder(path)
        try:
            sync_folder(path.parent)
        except OSError:
            with suppress(OSError):  # or the next call would take it for durable
                path.rmdir()
            raise


def sync_folder(path: Path) -> None:
    """Makes the new names in a folder durable."""
    host.sync(path)


def encode_sealed(value: msgspec.Struct) -> bytes:
    """Encodes JSON with its checksum as one more field, so that damage is never read as a value."""
    return _sealed(msgspec.json.encode(value).removeprefix(b"{"))


def read_sealed(path: Path, kind: type[T]) -> T:
    """Reads JSON, and checks its checksum if it has one. Raises `OSError` or `ValueError`."""
    data = path.read_bytes()
    if data.startswith(_OPENING) and data != _sealed(data.partition(b",")[2]):
        raise ValueError("it fails its checksum")
    return msgspec.json.decode(data, type=kind)


def _sealed(fields: bytes) -> bytes:
    return b'%b%b",%b' % (_OPENING, hashlib.sha256(fields).hexdigest().encode(), fields)


def copy_files(names: Iterable[str], source: Path, to: Path) -> None:
    for name in names:
        with (source / name).open("rb") as file, replacing(to / name) as copy:
            shutil.copyfileobj(file, copy)
