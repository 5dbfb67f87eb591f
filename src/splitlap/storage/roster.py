"""Who may take part: one registry entry for each office and server.

A name only moves on: to a later invite, or within one invite to a key and then to an end. So any
two rosters merge, and a reader writes back what it knows and the registry has forgotten. That keeps
a revoked member out when the registry is restored.
"""

import threading
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import cached_property
from typing import Literal

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.storage.registry import Entry, Registry
from splitlap.wire.credentials import Identity
from splitlap.wire.revocation import Revocation

# Rewritten after each change, so that a reader can tell with one small read that nothing changed.
_CHANGES = "roster/changes"
_FOLDERS = {"client": "roster/clients/", "server": "roster/servers/"}
UNISSUED = "unissued-"  # begins a serial that no invite has, which keeps a server's place
_WRITERS = 16  # a write to etcd is mostly waiting
_RESCAN_SECONDS = 30  # in case a writer died between its change and the marker


class Removal(msgspec.Struct, frozen=True, order=True):
    """A request that no model which an office has taught be used."""

    at: float  # by the registry's clock
    by: Literal["office", "operator"]


class Member(msgspec.Struct, frozen=True, omit_defaults=True):
    role: Literal["client", "server"]
    name: str
    serial: str  # of the one invite that counts
    state: Literal["active", "revoked", "left"] = "active"
    address: str = ""  # a server's
    key: str = ""  # an office's, once it has enrolled
    invited_at: float = 0  # by the registry's clock. It orders one name's invites
    revocations: tuple[Revocation, ...] = ()  # of this name's invites that have ended
    revoked_at: float = 0  # ends each invite up to then, also one that the revoker had forgotten
    site: str = ""  # a server's failure domain
    removal: Removal | None = None  # of an office's text. It is for good

    @property
    def is_signed_off(self) -> bool:
        return any(each.serial == self.serial for each in self.revocations)

    @property
    def invites(self) -> set[str]:
        """The serials of all that this name was given."""
        serials = self.serial, *(each.serial for each in self.revocations)
        return {each for each in serials if not each.startswith(UNISSUED)}


def _merged(known: Member | None, other: Member | None) -> Member | None:
    if known is None or other is None:
        return known or other
    if known.serial != other.serial:
        merged = other if other.invited_at > known.invited_at else known
    else:
        state = max(known.state, other.state, key=("active", "left", "revoked").index)
        merged = replace(
            known, state=state, key=known.key or other.key, site=known.site or other.site
        )
    revoked_at = max(known.revoked_at, other.revoked_at)
    merged = replace(merged, revocations=_all_revocations(known, other), revoked_at=revoked_at)
    merged = replace(
        merged, removal=min(filter(None, [known.removal, other.removal]), default=None)
    )
    has_ended = merged.is_signed_off or revoked_at > merged.invited_at
    return replace(merged, state="revoked") if has_ended else merged


def _all_revocations(*members: Member) -> tuple[Revocation, ...]:
    """Joins their revocations in one order, so that equal rosters compare equal."""
    return tuple(sorted({each for member in members for each in member.revocations}))


_decode = msgspec.json.Decoder(Member).decode


def _role(identity: Identity) -> str:
    return "client" if identity.role == "invite" else identity.role


def _objection(member: Member | None, identity: Identity) -> str | None:
    """Says why a peer is turned away. Its key is judged apart, as enrolment changes no view."""
    if identity.role == "operator":
        return None
    if member is None or member.role != _role(identity):
        cause = "is not in this cluster"
    elif member.removal:
        return (
            f"{identity.name!r} has had its text removed, and cannot come back under this name. "
            "Delete the models that it has fetched."
        )
    elif member.serial != identity.serial:
        cause = "was invited again, which ended this credential"
    elif member.state == "revoked":
        cause = "was revoked"
    elif member.state == "left":
        cause = "has left the job"
    else:
        return None
    return f"{identity.name!r} {cause}. Ask the operator for a new invite."


def _full_objection(member: Member | None, identity: Identity) -> str | None:
    if objection := _objection(member, identity):
        return objection
    if member and identity.role == "client" and member.key != identity.key:
        return f"{identity.name!r} did not enrol with this key. Ask the operator for a new invite."
    return None


@dataclass(frozen=True)
class RosterView:
    members: dict[str, Member] = field(default_factory=dict)

    @cached_property
    def clients(self) -> frozenset[str]:
        """Names the offices that are invited or enrolled, and neither revoked nor gone."""
        return frozenset(member.name for member in self.active("client"))

    @cached_property
    def servers(self) -> dict[str, str]:
        return {member.name: member.address for member in self.active("server")}

    @cached_property
    def sites(self) -> dict[str, str]:
        return {member.name: member.site for member in self.active("server")}

    @cached_property
    def revocations(self) -> list[Revocation]:
        return [each for member in self.members.values() for each in member.revocations]

    @cached_property
    def removed(self) -> dict[str, Removal]:
        return {name: each.removal for name, each in self.members.items() if each.removal}

    def allows(self, identity: Identity) -> bool:
        """Tells whether a connection that was admitted may stay."""
        return _objection(self.members.get(identity.name), identity) is None

    def active(self, role: str) -> list[Member]:
        return [m for m in self.members.values() if m.role == role and m.state == "active"]


class Mirror:
    """Follows the registry's roster, and reads only the entries written since it last did.

    Those must begin with the newest one that it has, or else the registry may have been restored.
    """

    def __init__(self) -> None:
        self._last: tuple[dict[str, Member], str, Entry] = {}, "", Entry(b"", 0)

    def read(self, registry: Registry) -> dict[str, Member]:
        members, key, newest = self._last
        entries = registry.scan("roster/", newest.revision)
        if key and entries.get(key) != newest:
            members, entries = {}, registry.scan("roster/")
        entries.pop(_CHANGES, None)
        members = members | {(each := _decode(x.value)).name: each for x in entries.values()}
        key = max(entries, key=lambda key: entries[key].revision, default="")
        self._last = members, key, entries.get(key, Entry(b"", 0))
        return members


class Roster:
    """Calls block, and may raise `RegistryUnavailable`.

    `vouches_for`, `last_read` and `doubt` do neither.
    """

    def __init__(self, registry: Registry, mirror: Mirror | None = None) -> None:
        self._registry = registry
        self._stored = mirror or Mirror()
        self._known: dict[str, Member] = {}
        self._heard: dict[str, Revocation] = {}  # by serial
        self._doubted: set[str] = set()
        self._learning = threading.Lock()
        self._scanned: tuple[Entry | None, float, RosterView] = (
            None,
            -_RESCAN_SECONDS,
            RosterView(),
        )

    def read(self) -> RosterView:
        doubted = set(self._doubted)  # a later doubt may be of a change that this read misses
        marker = self._registry.get(_CHANGES)
        seen, seen_at, view = self._scanned
        if marker != seen or time.monotonic() - seen_at > _RESCAN_SECONDS:
            stored = self._stored.read(self._registry)
            news = (each for each in stored.values() if each != self._known.get(each.name))
            view = RosterView(self._learn(news))
            if forgotten := [m for m in view.members.values() if m != stored.get(m.name)]:
                with ThreadPoolExecutor(_WRITERS) as writers:
                    list(writers.map(self._write_back, forgotten))
                self._mark_change()
            with self._learning:
                if self._known == view.members:
                    self._scanned = (marker, time.monotonic(), view)
                else:  # another thread has learnt more meanwhile
                    view = RosterView(dict(sorted(self._known.items())))
                    self._scanned = (None, -_RESCAN_SECONDS, view)
        self._doubted -= doubted
        return view

    def doubt(self, told: Iterable[Member]) -> set[str]:
        """Returns whose invites another server says have ended, and doubts those until a `read`.

        Its word is not kept: that server may itself have been revoked.
        """
        known, ended = self.last_read().members, set()
        for each in told:
            if (ours := known.get(each.name)) and ours.state == "active":
                merged = _merged(ours, each) or ours
                if (merged.serial, merged.state) != (ours.serial, "active"):
                    ended.add(each.name)
        self._doubted |= ended
        return ended

    def remember(self, members: Iterable[Member]) -> dict[str, Member]:
        """Merges in another copy of this roster, which the next `read` passes on."""
        known = self._learn(members)
        with self._learning:
            if known != self._scanned[2].members:
                self._scanned = (None, -_RESCAN_SECONDS, self._scanned[2])
        return known

    def take_revocations(self, told: Iterable[Revocation], root: str) -> None:
        """Ends the invites that the root key has signed off, whoever brings its word and when."""
        known = {each.serial for each in self.last_read().revocations} | self._heard.keys()
        news = {x.serial: x for x in told if x.serial not in known and x.is_signed_by(root)}
        if news:
            with self._learning:
                self._heard = self._heard | news
                ended = [each for each in self._known.values() if each.serial in news]
            self.remember(ended)
            self._doubted |= {each.name for each in ended}

    @property
    def heard(self) -> list[Revocation]:
        """Those that `take_revocations` was the first to bring."""
        return sorted(self._heard.values())

    @property
    def has_unstored(self) -> bool:
        """Whether any of them ends an invite that the last `read` still had."""
        active = (each for each in self.last_read().members.values() if each.state == "active")
        return any(each.serial in self._heard for each in active)

    def last_read(self) -> RosterView:
        return self._scanned[2]

    def servers(self) -> dict[str, str]:
        return self._scan(_FOLDERS["server"]).servers

    def changes(self) -> int:
        marker = self._registry.get(_CHANGES)
        return int(marker.value) if marker else 0

    def vouches_for(self, identity: Identity) -> bool:
        """Tells whether the last `read` is enough to admit this peer. If not, use `objection`."""
        member = self._scanned[2].members.get(identity.name)
        return identity.name not in self._doubted and _full_objection(member, identity) is None

    def objection(self, identity: Identity) -> str | None:
        """Says why the registry, as it is now, does not admit this peer."""
        return _full_objection(self._get(_role(identity), identity.name)[0], identity)

    def ending(self, identity: Identity) -> str | None:
        """Returns the `objection` only if this very invite has ended, which nothing can undo."""
        member = self._get(_role(identity), identity.name)[0]
        serials = [member.serial, *(x.serial for x in member.revocations)] if member else []
        return _objection(member, identity) if identity.serial in serials else None

    def claim(self, identity: Identity, key: str) -> str | None:
        """Spends an invite on `key`, or returns why not. The same key may ask again."""
        while True:
            member, revision = self._get("client", identity.name)
            if objection := _objection(member, identity):
                return objection
            assert member is not None
            if member.key == key:
                return None
            if member.key or identity.role != "invite":
                return (
                    f"the invite of {identity.name!r} was already used. Start with the folder "
                    "(--dir) that used it, or ask the operator for a new invite."
                )
            if self._swap(replace(member, key=key), revision):
                self._mark_change()
                return None

    def restore_key(self, identity: Identity, issuer: str) -> None:
        """Restores an enrolment that the registry has forgotten, from the office's certificate.

        Only a server of the roster is believed: one that was revoked can still sign.
        """
        member, revision = self._get("client", identity.name)
        if identity.role != "client" or member is None or member.key:
            return
        issuers = {each.serial for each in self.read().active("server")}
        if issuer in issuers and not _objection(member, identity):
            if self._swap(replace(member, key=identity.key), revision):
                self._mark_change()
            else:
                self.restore_key(identity, issuer)

    def require_free(self, role: str, names: Iterable[str]) -> None:
        """Refuses a name that an office and a server would share, or whose text was removed."""
        for name in self.read().removed.keys() & set(names):
            raise UserError(f"the text of {name!r} was removed, for good. Choose another name.")
        other = "server" if role == "client" else "client"
        for name in self._scan(_FOLDERS[other]).members.keys() & set(names):
            raise UserError(f"{name!r} is the name of a {other}. Choose another name.")

    def add(self, members: Iterable[Member]) -> None:
        """Ends any earlier credentials of the same names."""
        now = self._registry.now()

        def put(member: Member) -> None:
            earlier = self._get(member.role, member.name)[0] or member
            at = max(now, earlier.invited_at + 1, earlier.revoked_at)
            member = replace(member, invited_at=at, revocations=_all_revocations(earlier, member))
            member = replace(member, revoked_at=earlier.revoked_at, removal=earlier.removal)
            self._registry.put(_FOLDERS[member.role] + member.name, msgspec.json.encode(member))

        with ThreadPoolExecutor(_WRITERS) as writers:
            added = len(list(writers.map(put, members)))
        self._mark_change(added)

    def revoke(self, name: str) -> None:
        self._end(name, "revoked")

    def leave(self, name: str) -> None:
        self._end(name, "left")

    def note_removal(self, name: str, by: Literal["office", "operator"]) -> None:
        """The first request stands."""
        while True:
            member, revision = self._get("client", name)
            if member is None:
                raise UserError(f"no office named {name!r} was invited. Check the spelling.")
            removal = member.removal or Removal(self._registry.now(), by)
            if self._swap(replace(member, removal=removal), revision):
                self._mark_change()
                return

    def _end(self, name: str, state: Literal["revoked", "left"]) -> None:
        while True:
            member, revision = self._get("client", name)
            if member is None:
                member, revision = self._get("server", name)
            if member is None:
                raise UserError(f"nobody named {name!r} was invited. Check the spelling.")
            if state == "revoked":
                member = replace(member, revoked_at=max(self._registry.now(), member.revoked_at))
            if self._swap(replace(member, state=state), revision):
                self._mark_change()
                return

    def _get(self, role: str, name: str) -> tuple[Member | None, int]:
        entry = self._registry.get(_FOLDERS[role] + name) if role in _FOLDERS else None
        member = _merged(self._known.get(name), _decode(entry.value) if entry else None)
        return member if member and member.role == role else None, entry.revision if entry else 0

    def _learn(self, members: Iterable[Member]) -> dict[str, Member]:
        with self._learning:
            for member in members:
                known = _merged(self._known.get(member.name), member) or member
                if not known.is_signed_off and (word := self._heard.get(known.serial)):
                    known = _merged(known, replace(known, revocations=(word,))) or known
                self._known[member.name] = known
            return dict(sorted(self._known.items()))

    def _write_back(self, known: Member) -> None:
        while True:
            member, revision = self._get(known.role, known.name)
            if member is None or self._swap(member, revision):
                return

    def _swap(self, member: Member, revision: int) -> bool:
        key = _FOLDERS[member.role] + member.name
        return self._registry.swap(key, revision, msgspec.json.encode(member)) is not None

    def _scan(self, prefix: str) -> RosterView:
        entries = self._registry.scan(prefix)
        members = [_decode(entries[key].value) for key in sorted(entries)]
        return RosterView({member.name: member for member in members})

    def _mark_change(self, count: int = 1) -> None:
        """Rewrites the marker, in one try: whoever wins a race has written after our change."""
        marker = self._registry.get(_CHANGES) or Entry(b"0", 0)
        self._registry.swap(_CHANGES, marker.revision, b"%d" % (int(marker.value) + count))
