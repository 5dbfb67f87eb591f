"""The offices that have declined a job: one entry each, among that job's keys."""

from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from splitlap.job import Job
from splitlap.protocol.terms import Decline, Objection
from splitlap.storage.files import encode_sealed, read_sealed, write_file
from splitlap.storage.registry import Registry
from splitlap.storage.registry_copy import RegistryCopy

_FOLDER = "declined/"
_FILE = "declines.json"  # in a server's folder

_decode = msgspec.json.Decoder(Decline).decode


class _Kept(msgspec.Struct):
    declines: dict[str, Decline]


def read_declines(registry: Registry, job: Job) -> dict[str, Objection]:
    return objections(stored_declines(registry), job)


def stored_declines(registry: Registry) -> dict[str, Decline]:
    found = registry.scan(_FOLDER).items()
    return {key.removeprefix(_FOLDER): _decode(entry.value) for key, entry in found}


def objections(declines: Mapping[str, Decline], job: Job) -> dict[str, Objection]:
    return {office: each.objection for office, each in declines.items() if each.applies_to(job)}


def add_decline(registry: Registry, office: str, decline: Decline) -> None:
    registry.put(_FOLDER + office, msgspec.json.encode(decline))


def remove_decline(registry: Registry, office: str) -> None:
    registry.delete(_FOLDER + office)


def keep_declines(folder: Path, declines: dict[str, Decline]) -> int:
    """Writes them to a server's folder. Returns the stamp for its copy of the registry."""
    (path := folder / _FILE).unlink(missing_ok=True)  # lest a full disk keep one that is lifted
    if not declines:
        return 0
    write_file(path, encode_sealed(_Kept(declines)))
    return path.stat().st_ctime_ns


def kept_declines(folder: Path, copy: RegistryCopy | None) -> dict[str, Decline]:
    """Reads them, unless the folder was put back from a copy: any may have been lifted since."""
    with suppress(OSError, ValueError):
        if copy and copy.declines_stamp == (folder / _FILE).stat().st_ctime_ns:
            return read_sealed(folder / _FILE, _Kept).declines
    return {}
