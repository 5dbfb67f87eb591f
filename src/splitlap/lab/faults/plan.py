"""A fault plan: its file, its checks, and the seeded draw that turns it into a list of faults."""

import math
import random
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Annotated, Literal, get_args

import msgspec
from msgspec import Meta

from splitlap.errors import UserError
from splitlap.job import NonNegative, Positive, Section
from splitlap.lab.network import Direction
from splitlap.lab.nodes import Role
from splitlap.toml_files import convert, read_toml

Kind = Literal[
    "kill",
    "pause",
    "cut",
    "slow",
    "vanish",
    "late",
    "absent",
    "wipe",
    "restore",
    "damage",
    "full_disk",
    "skew",
    "twin",
    "firewall",
    "reconnect",
    "stuck",
    "bias",
    "negated",
    "random_labels",
    "shifted_labels",
    "fixed_contribution",
    "damaged_weights",
]
Target = Literal["server", "leader", "client", "etcd"]
Event = Literal["accept", "refuse", "apply", "drop", "commit", "resume", "round"]

# What a faulty office sends, and how strongly unless the plan says.
NONSENSE: dict[Kind, float] = {
    "stuck": 3,
    "bias": 0.05,
    "negated": 1,
    "random_labels": 1,
    "shifted_labels": 1,
    "fixed_contribution": 10,
    "damaged_weights": 0.1,
}
FAULT_FILE = "fault.json"  # in the folder of an office, while it is to send nonsense
ROLES: dict[Kind, tuple[Role, ...]] = {
    **dict.fromkeys(("kill", "pause", "cut", "slow", "vanish"), get_args(Role)),
    **dict.fromkeys(("late", "wipe", "restore", "full_disk", "skew"), ("server", "client")),
    **dict.fromkeys(("absent", "twin", "firewall", "reconnect", *NONSENSE), ("client",)),
    "damage": ("server",),
}
NETWORK_KINDS = ("cut", "firewall", "reconnect")
START_LATE = ("late", "absent")
OVER_AT_ONCE = ("kill", "wipe", "damage", *START_LATE, "firewall", "reconnect")
LOSES_COPIES = ("wipe", "restore", "damage")
# The others change which data a job ends with, or make the logs' times hard to read.
DRAWN_BY_DEFAULT = tuple(
    kind for kind in get_args(Kind) if kind not in ("vanish", "skew", *START_LATE, *NONSENSE)
)
DEFAULT_SECONDS = 10


class Fault(Section, frozen=True):
    kind: Kind
    target: str = "client"  # a `Target`, of which one is drawn, or a node's name
    share: Annotated[float, Meta(gt=0, le=1)] | None = None  # of the role; default: one node
    at: NonNegative = 0  # seconds after the first update, or after the event
    on: Event | None = None
    nth: Annotated[int, Meta(ge=1)] = 1
    every: Annotated[float, Meta(ge=0.1, le=1e12)] | None = None
    seconds: NonNegative | None = None
    direction: Direction = "both"
    offset: Annotated[float, Meta(ge=-1e9, le=1e9)] = 3600
    size: Annotated[float, Meta(gt=0, le=1e6)] | None = None

    @property
    def strength(self) -> float:
        return self.size or NONSENSE[self.kind]

    @property
    def duration(self) -> float:
        if self.kind == "vanish" or (self.kind in NONSENSE and self.seconds is None):
            return math.inf
        if self.seconds is not None:
            return self.seconds
        return 0 if self.kind in OVER_AT_ONCE else DEFAULT_SECONDS


class Draw(Section, frozen=True):
    count: Annotated[int, Meta(ge=1, le=100_000)]
    seconds: Positive  # over which they are spread
    longest: Positive = DEFAULT_SECONDS
    kinds: tuple[Kind, ...] = DRAWN_BY_DEFAULT
    targets: tuple[Target, ...] = get_args(Target)


class FaultPlan(Section, frozen=True):
    seed: int = 1
    fault: tuple[Fault, ...] = ()
    random: Draw | None = None


def load_fault_plan(path: Path) -> FaultPlan:
    table = read_toml(path, "the fault plan")
    return convert(table, FaultPlan, str(path), "docs/local-runs.md describes the plan")


def role_of(target: str, roles: Mapping[str, Role]) -> Role | None:
    groups: dict[str, Role] = {role: role for role in get_args(Role)} | {"leader": "server"}
    return groups.get(target) or roles.get(target)


def obstacle(
    fault: Fault, roles: Mapping[str, Role], can_save: Callable[[str], bool]
) -> str | None:
    """Why a run with these nodes cannot suffer this fault, if it cannot."""
    role = role_of(fault.target, roles)
    members = [name for name in roles if roles[name] == role]
    if role == "etcd" and not members:
        return 'this run has no etcd. Set local.registry = "etcd"'
    if not members:
        return f"this run has no such node. Give one of {', '.join(get_args(Target))}, or a name"
    if role not in ROLES[fault.kind]:
        return f"that happens only to a {' or '.join(ROLES[fault.kind])}. Change the target"
    if fault.kind in NETWORK_KINDS and not can_save(members[0]):
        return 'local.shaper = "stream" can do that to clients, and "packet" to any node'
    if fault.share and fault.target != role:
        return "a share needs a role as its target. Remove it, or change the target"
    if fault.kind in START_LATE and (fault.target == "leader" or fault.every):
        return "a node joins only once, and not as the leader. Remove `every`, or name a node"
    return None


def check_faults(
    plan: FaultPlan, roles: Mapping[str, Role], can_save: Callable[[str], bool]
) -> None:
    for fault in plan.fault:
        if problem := obstacle(fault, roles, can_save):
            raise UserError(f"the fault plan has {fault.kind} on {fault.target!r}, but {problem}.")


def draw_faults(
    plan: FaultPlan, roles: Mapping[str, Role], can_save: Callable[[str], bool]
) -> list[Fault]:
    """The plan's random faults, of the kinds that this run can suffer and outlive."""
    if plan.random is None:
        return []
    servers = sum(role == "server" for role in roles.values())
    possible = [
        Fault(kind=kind, target=target)
        for kind in plan.random.kinds
        for target in plan.random.targets
        if kind not in START_LATE
        and (servers > 1 or target == "client" or kind not in LOSES_COPIES)
    ]
    possible = [fault for fault in possible if not obstacle(fault, roles, can_save)]
    if not possible:
        raise UserError(
            "this run can suffer none of the fault plan's random kinds on its targets. "
            "Leave out random.kinds and random.targets to draw from all that it can."
        )
    draws = random.Random(f"faults {plan.seed}")
    times = sorted(draws.uniform(0, plan.random.seconds) for _ in range(plan.random.count))
    return [
        msgspec.structs.replace(
            draws.choice(possible),
            at=at,
            seconds=draws.uniform(0.1, 1) * plan.random.longest,
            direction=draws.choice(get_args(Direction)),
        )
        for at in times
    ]
