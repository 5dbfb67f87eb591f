"""Asks each of etcd's members by itself, for a server that has yet to believe any.

One of them may be a revoked machine, which runs its old data as an etcd of its own. Of two machines
one is honest, and it has the root key's word against the other.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

import msgspec

from splitlap.storage.etcd_gateway import FAILURES, MEMBER_LIST, Gateway, Shown, host_of
from splitlap.storage.etcd_reads import Answer, MemberList, Read
from splitlap.storage.interface import RegistryUnavailable

FEWEST_FOR_A_SECOND = 3  # machines. A sound etcd of that many always has two that are up


class Said(NamedTuple):
    shown: Shown
    members: set[str]  # their endpoints
    revoked: set[str]  # the certificates that it has a signed word against


def survey(
    gateway: Gateway, revoked: Read, known: Sequence[str], signed: Callable[[bytes], str]
) -> None:
    """Bars the revoked members, or raises `RegistryUnavailable` for want of a second machine.

    `signed` gives the certificate that an entry under `revoked` is the root key's word against.
    """
    said, problems = dict[str, Said](), dict[str, str]()

    def ask(endpoint: str) -> None:
        try:
            said[endpoint] = _ask(gateway, endpoint, revoked, signed)
        except FAILURES as error:
            problems[endpoint] = str(error)

    for _ in "known", "named by those":
        named = [url for each in said.values() for url in each.members]
        gateway.use([*known, *gateway.endpoints, *named])
        unasked = {*gateway.endpoints}.difference(said, problems)
        with ThreadPoolExecutor(len(gateway.endpoints)) as threads:
            list(threads.map(ask, unasked))
    # A member whose own certificate is listed may be the only one, until it has its new files.
    listed = {number for each in said.values() for number in each.revoked}
    sound = {at: each for at, each in said.items() if each.shown.serial not in listed}
    gateway.barred |= {number for each in sound.values() for number in each.revoked}
    in_order = [each for each in gateway.endpoints if each in sound]
    if endpoint := max(in_order, key=partial(_backing, said), default=None):
        gateway.begin_with(endpoint)
    if not _suffices(gateway.given, {at: each.shown for at, each in said.items()}):
        silent = "; ".join(f"{at}: {why}" for at, why in sorted(problems.items()))
        if not said:
            raise RegistryUnavailable(f"no etcd member answered ({silent})")
        raise RegistryUnavailable(
            f"only etcd's member at {min(said)} answers, which may be a revoked machine "
            f"({silent}). Start a second. If etcd now has no other, invite this server again"
        )


def _ask(gateway: Gateway, endpoint: str, revoked: Read, signed: Callable[[bytes], str]) -> Said:
    """Neither request needs a quorum."""
    members = gateway.ask(endpoint, MEMBER_LIST, {}, MemberList).members
    request = msgspec.to_builtins(revoked) | {"serializable": True}
    entries = gateway.ask(endpoint, "kv/range", request, Answer).kvs
    urls = {url for each in members for url in each.urls}
    return Said(gateway.shown[endpoint], urls, {signed(each.value) for each in entries} - {""})


def _backing(said: Mapping[str, Said], endpoint: str) -> tuple[bool, bool]:
    """Whether another machine lists it, and whether any other host does: some share a key."""
    naming = [at for at, each in said.items() if endpoint in each.members]
    others = {*map(host_of, naming)} - {host_of(endpoint)}
    return not all(map(said[endpoint].shown.covers, naming)), bool(others)


def _suffices(given: Iterable[str], heard: Mapping[str, Shown]) -> bool:
    """Whether two machines have answered, or the invite names too few for that to be asked."""
    machines = {host_of(each): each for each in given if each.startswith("https:")}.values()
    if len(machines) < FEWEST_FOR_A_SECOND:
        return True

    def has_a_second(shown: Shown) -> bool:
        others = [each for each in machines if not shown.covers(each)]
        return len(others) < FEWEST_FOR_A_SECOND - 1 or not all(map(shown.covers, heard))

    return bool(heard) and all(map(has_a_second, heard.values()))
