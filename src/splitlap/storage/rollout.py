"""A cluster's rolling upgrade: one registry entry, across all jobs."""

import time

import msgspec
from msgspec.structs import replace
from packaging.version import Version

from splitlap.errors import UserError
from splitlap.protocol.rollout import NEWEST_FORMATS, Progress, Rollout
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


def use_newest_formats(registry: Registry) -> None:
    """For a cluster that has no older node: a new one, or one whose nodes all start together."""
    if not (rollout := read_rollout(registry)).is_current:
        write_rollout(registry, replace(rollout, to=NEWEST_FORMATS, level=NEWEST_FORMATS))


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


def upgrade_notice(registry: Registry, roster: RosterView) -> str:
    if progress := read_progress(registry, roster):
        return str(progress)
    if read_rollout(registry).is_current:
        return ""
    return (
        "The cluster keeps to an earlier release's rules until its upgrade is finished: "
        f"run `splitlap upgrade` with --to {RELEASE}, and then with --finish."
    )


def require_level(registry: Registry) -> None:
    """Refuses a release that would drop what a newer one has stored."""
    if (level := read_rollout(registry).level) and Version(level) > Version(RELEASE):
        raise UserError(
            f"the cluster uses the formats of release {level}, and this machine has {RELEASE}. "
            "Install that release here."
        )
