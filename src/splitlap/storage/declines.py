"""The offices that have declined a job: one entry each, among that job's keys."""

from collections.abc import Mapping

import msgspec

from splitlap.job import Job
from splitlap.protocol.terms import Decline, Objection
from splitlap.storage.registry import Registry

_FOLDER = "declined/"

_decode = msgspec.json.Decoder(Decline).decode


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
