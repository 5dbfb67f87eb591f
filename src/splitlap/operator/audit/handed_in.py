"""The part of an office's log that an audit needs: numbers, with no times, reasons or file names.

The file is gzipped JSON lines, of which the first names the job.
"""

import gzip
import zlib
from collections.abc import Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import msgspec

from splitlap.errors import UserError
from splitlap.storage.events import is_complete, read_events
from splitlap.storage.files import replacing

SUFFIX = ".ledger"
LONGEST_LINE = 2**22
EVENTS = {"resume", "apply", "contribute", "discard", "withdraw", "adopt", "lost"}
NUMBERS = ["generation", "checkpoint", "epoch", "index", "computed_at", "applied_at", "size"]
NUMBERS += ["merge", "merges", "base", "made_in"]
FIELDS: dict[str, type] = {"seqs": list, "whole": bool, **dict.fromkeys(NUMBERS, int)}
FIELDS |= dict.fromkeys(["event", "client", "side", "digest"], str)


def write_ledger(job_folder: Path, job: str, out: Path) -> None:
    lost = [] if is_complete(job_folder) else [{"event": "lost", "generation": 0}]
    with replacing(out) as file, gzip.GzipFile("", "wb", fileobj=file, mtime=0) as packed:
        for lines in [{"job": job}], lost, _ledger_part(read_events(job_folder)):
            packed.writelines(msgspec.json.encode(line) + b"\n" for line in lines)


def read_ledger(path: Path) -> tuple[object, Iterator[dict[str, Any]]]:
    """Its job, and its events. Whatever it holds, it cannot speak for a server."""
    lines = _lines(path)
    return next(lines, {}).get("job"), _ledger_part(lines)


def _ledger_part(events: Iterable[dict[str, Any]]) -> Iterator[dict[str, Any]]:
    for event in events:
        if event.get("event") in EVENTS and event.get("side", "client") == "client":
            yield {name: value for name, value in event.items() if name in FIELDS}


def _lines(path: Path) -> Iterator[dict[str, Any]]:
    try:
        with gzip.open(path) as file:
            for line in iter(partial(file.readline, LONGEST_LINE), b""):
                event = msgspec.json.decode(line, type=dict[str, Any])
                if wrong := [x for x in event if not isinstance(event[x], FIELDS.get(x, object))]:
                    raise ValueError(f"its {wrong[0]} is of the wrong type")
                yield event
    except (OSError, EOFError, ValueError, RecursionError, zlib.error) as error:
        raise UserError(
            f"{path} is not a whole ledger ({error}). Ask for it again, or remove it."
        ) from error
