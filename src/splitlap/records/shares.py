"""Remembers, in an office's own folder, each share that any listing of its data has found files on.

A share is a folder that is mounted or linked. One that is down looks like an empty folder, so a
reading that begins afresh can await it only by this record.
"""

import os
import time
from collections import defaultdict
from collections.abc import Collection
from contextlib import suppress
from functools import cache
from pathlib import Path

import msgspec

from splitlap.host import is_link
from splitlap.records.contents import Listing
from splitlap.records.presence import (
    TOP,
    Stamp,
    folders_of,
    is_replaced,
    is_within,
    path_of,
    top_of,
)
from splitlap.records.report import Report
from splitlap.storage.files import write_file

SHARES = "shares.json"


class Share(msgspec.Struct):
    files: set[str]
    is_mount: bool
    seen: int  # when those were listed, in nanoseconds


def note_shares(data: Path, node_dir: Path, listed: Collection[str], report: Report) -> None:
    """A share is forgotten once it is removed or excluded, or a plain folder has its files."""

    @cache
    def is_share(folder: str) -> bool:
        return folder in report.mounts or (folder != TOP and is_link(path_of(folder, data)))

    found = defaultdict[str, set[str]](set)
    for name in listed:
        for folder in filter(is_share, folders_of(name)):
            found[folder].add(name)
    known, closed = _read(node_dir), {name.rstrip("/") for name in report.excluded}
    now = {x: Share(files, x in report.mounts, time.time_ns()) for x, files in found.items()}
    for name, share in known.get(key := _key(data), {}).items():
        is_gone = listed and not os.path.lexists(path_of(name, data))
        are_there = (x in listed for x in share.files)
        is_there = any(are_there) if name in found else is_replaced(are_there)
        if not (is_there or is_gone or is_within(name, closed)):
            now[name] = share
    if now != known.get(key, {}):
        with suppress(OSError):  # the next listing tries again
            write_file(node_dir / SHARES, msgspec.json.encode(known | {key: now}))


def seen_shares(data: Path, node_dir: Path) -> Listing:
    """Returns them as if one listing had found them all."""
    shares = _read(node_dir).get(_key(data), {})
    files = {name: Stamp(0, 0, b"", x.seen) for x in shares.values() for name in x.files}
    mounts = {name for name, share in shares.items() if share.is_mount}
    return Listing(files, dict.fromkeys(files, msgspec.Raw()), mounts=mounts, top=top_of(data))


def _key(data: Path) -> str:
    return ascii(os.path.abspath(data))


def _read(node_dir: Path) -> dict[str, dict[str, Share]]:
    with suppress(OSError, msgspec.DecodeError):
        content = (node_dir / SHARES).read_bytes()
        return msgspec.json.decode(content, type=dict[str, dict[str, Share]])
    return {}
