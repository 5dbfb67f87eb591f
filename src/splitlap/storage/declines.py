"""The offices that have declined a job: one entry each, among that job's keys."""

import msgspec

from splitlap.job import Job
from splitlap.protocol.terms import Decline, Objection
from splitlap.storage.registry import Registry

_FOLDER = "declined/"

_decode = msgspec.json.Decoder(Decline).decode


def read_declines(registry: Registry, job: Job) -> dict[str, Objection]:
    found = {key: _decode(entry.value) for key, entry in registry.scan(_FOLDER).items()}
    return {key.removeprefix(_FOLDER): x.objection for key, x in found.items() if x.applies_to(job)}


def add_decline(registry: Registry, office: str, decline: Decline) -> None:
    registry.put(_FOLDER + office, msgspec.json.encode(decline))


def remove_decline(registry: Registry, office: str) -> None:
    registry.delete(_FOLDER + office)
