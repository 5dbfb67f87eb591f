"""A cluster's rolling upgrade: one registry entry, across all jobs."""

import time

import msgspec
from msgspec.structs import replace
from packaging.version import Version

from splitlap.errors import UserError
from splitlap.protocol.rollout import Progress, Rollout
from splitlap.protocol.status import Sighting
from splitlap.storage.registry import Registry
from splitlap.storage.roster import RosterView
from splitlap.storage.sightings import age, live_clocks, read_sightings
from splitlap.wire.connect import RELEASE

_KEY = "upgrade"


def read_rollout(registry: Registry) -> Rollout:
    entry = registry.get(_KEY)
    return msgspec.json.decode(entry.value, type=Rollout) if entry else Rollout()


def write_rollout(registry: Registry, rollout: Rollout) -> None:
    registry.put(_KEY, msgspec.json.encode(rollout))


def read_progress(registry: Registry, roster: RosterView) -> Progress | None:
    """Returns None unless an upgrade is under way."""
    if not (rollout := read_rollout(registry)).is_open:
        return None
    seen = read_sightings(registry)
    servers, offices = (
        {name: seen.get(name, Sighting()) for name in names}
        for names in (roster.servers, roster.clients)
    )
    clocks, now = live_clocks(registry), time.time()
    by_our_clock = {name: replace(x, at=now - age(x, clocks, now)) for name, x in offices.items()}
    return Progress.of(rollout.to, servers, by_our_clock, now)


def require_level(registry: Registry) -> None:
    """Refuses a release that would drop what a newer one has stored."""
    if (level := read_rollout(registry).level) and Version(level) > Version(RELEASE):
        raise UserError(
            f"the cluster uses the formats of release {level}, and this machine has {RELEASE}. "
            "Install that release here."
        )
