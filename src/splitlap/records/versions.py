"""Follows each document of prose through its edits, copies and renames.

A line such as "Yes" has no identity in itself. It gets one where it first appears, and keeps it
for as long as each new version of its document has a line that stands for it.
"""

import hashlib
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Container, Iterator
from itertools import chain, pairwise

import msgspec
from msgspec import field

from splitlap.records.alignment import Line, aligned, differ_twice
from splitlap.records.edited_chats import DIGEST_BYTES

LEAST_KEPT = 2 / 3  # of a document's lines, by an edit; another copy of a form shares about half
MOST_COMPARED = 32  # documents of its own file, with one that has changed
MOST_COUNTED = 2**24  # shared traits, to choose those; beyond that, only in documents nearby


class Version(msgspec.Struct, array_like=True):
    """A document, and all its exact copies."""

    digest: bytes
    lines: list[Line]
    files: set[str]  # that hold it, or were the last to
    identities: list[bytes] = field(default_factory=list)  # of its lines
    family: bytes = b""  # the digest of its first version
    removed: dict[bytes, bytes] = field(default_factory=dict)  # its forebears' lines, by place
    is_gone: bool = False

    @property
    def keys(self) -> set[bytes]:
        return {line.key for line in self.lines}

    @property
    def traits(self) -> set[bytes]:
        """Its lines, alone and with the one above, since look-alike forms have the same lines."""
        return self.keys | {above.key + line.key for above, line in pairwise(self.lines)}

    def descend_from(self, old: "Version | None", common: Container[bytes] = ()) -> None:
        was, lost, self.family = {}, {}, self.digest
        if old:
            was, self.family = aligned(old.lines, self.lines, common), old.family
            places = set(range(len(old.lines))).difference(was.values())
            lost = {old._place(at): old.identities[at] for at in sorted(places)}
            self.removed = dict(old.removed)
        for at in range(len(self.lines)):
            if old and at in was:
                self.identities.append(old.identities[was[at]])
            else:  # a line that comes back to its place is the one that went
                back = self.removed.pop(self._place(at), None) if self.removed else None
                self.identities.append(back or _digest(b"%b%d" % (self.digest, at)))
        self.removed |= lost

    def _place(self, at: int) -> bytes:
        return _digest(self.lines[at].key + (self.identities[at - 1] if at else b""))


def follow(
    earlier: list[Version], now: dict[bytes, Version]
) -> tuple[list[Version], dict[bytes, Version]]:
    """Gives the lines of `now` their identities.

    Returns the versions to remember, oldest first, and the one that each of `now` comes from.
    """
    origins = {old.digest: old for old in earlier if old.digest in now}
    for digest, old in origins.items():
        same = now[digest]
        if same.lines == old.lines:
            same.identities, same.family, same.removed = old.identities, old.family, old.removed
        else:  # another release read it
            same.descend_from(old)
    new = [each for each in now.values() if each.digest not in origins]
    # A family goes on in one document. Copies that part from it later are documents of their own.
    latest = {old.family: at for at, old in enumerate(earlier) if old.digest in now}
    families: dict[bytes, bytes | None] = {}  # of each line, if only one has it
    for old in earlier if new else ():
        for key in old.keys:
            families[key] = old.family if families.get(key, old.family) == old.family else None
    for at, each in _likely_edits(earlier, now, new, families):
        if each.digest not in origins and latest.get((old := earlier[at]).family, at) <= at:
            origins[each.digest], latest[old.family] = old, len(earlier)
    common = {key for key, family in families.items() if not family}
    for each in new:
        each.descend_from(origins.get(each.digest), common)
    edited = {old.digest for old in origins.values()}
    kept = [
        now.get(old.digest) or msgspec.structs.replace(old, is_gone=True)
        for at, old in enumerate(earlier)
        if old.digest in now or (old.digest not in edited and latest.get(old.family, at) <= at)
    ]
    return kept + new, origins


def _likely_edits(
    earlier: list[Version],
    now: dict[bytes, Version],
    new: list[Version],
    families: dict[bytes, bytes | None],
) -> Iterator[tuple[int, Version]]:
    """Places in `earlier`, each with a document that may be its next version. The best are first.

    In its own file one shared line is enough, unless it has other lines in place of all those that
    no other family had. Elsewhere, or after an absence, it must keep most lines, and most of
    those, since a form's labels prove nothing.
    """
    keys: dict[int, set[bytes]] = {}
    traits: dict[int, set[bytes]] = {}
    changed: dict[str, list[int]] = defaultdict(list)
    owners: dict[bytes, list[int]] = defaultdict(list)
    in_file: dict[tuple[str, bytes], list[int]] = defaultdict(list)
    own: Counter[int] = Counter()
    for at, old in enumerate(earlier if new else ()):
        files = now[old.digest].files if old.digest in now else set()
        if left := old.files - files:
            keys[at], traits[at], has_moved = old.keys, old.traits, bool(files - old.files)
            for key in keys[at]:
                if families[key]:
                    owners[key].append(at)
                    own[at] += 1
            for file in () if old.is_gone or has_moved else left:
                changed[file].append(at)
                for trait in traits[at]:
                    in_file[file, trait].append(at)
    totals = Counter(file for each in new for file in each.files)
    seen: Counter[str] = Counter()
    newest, ranked = {old.family: at for at, old in enumerate(earlier) if not old.is_gone}, []
    for number, each in enumerate(new if keys else ()):
        lines, marks, place = each.keys, each.traits, 0
        found: set[int] = set()
        for file in sorted(each.files & changed.keys()):
            place = changed[file][seen[file] * len(changed[file]) // totals[file]]
            seen[file] += 1
            holders = [in_file[file, x] for x in marks if (file, x) in in_file]
            found.update(_most_alike(holders, place, MOST_COUNTED // len(new)))
        shared = Counter(at for key in lines for at in owners.get(key, ()))
        if not families.keys() >= lines:
            strangers = (at for at in found if own[at] and not shared[at])
            found -= {at for at in strangers if differ_twice(earlier[at].lines, each.lines)}
        for at, count in shared.items():
            is_near = not earlier[at].is_gone or earlier[at].files & each.files
            is_kept = len(keys[at] & lines) >= LEAST_KEPT * len(keys[at])
            if is_near and is_kept and 2 * count > own[at]:
                found.add(at)
        for at in found:
            old, likeness = earlier[at], len(traits[at] & marks) / len(traits[at] | marks)
            is_outdated = newest.get(old.family, at) > at
            is_elsewhere = old.files.isdisjoint(each.files)
            ranked.append((is_outdated, -likeness, is_elsewhere, abs(at - place), at, number))
    return ((at, new[number]) for *_, at, number in sorted(ranked))


def _most_alike(holders: list[list[int]], place: int, budget: int) -> list[int]:
    """The documents that hold most of these traits, and of those the nearest to `place`."""
    reach = max(MOST_COMPARED, budget // max(1, len(holders))) // 2
    middles = ((x, bisect_left(x, place)) for x in holders)
    shared = Counter(chain.from_iterable(x[max(0, at - reach) : at + reach] for x, at in middles))
    return sorted(shared, key=lambda at: (-shared[at], abs(at - place), at))[:MOST_COMPARED]


def _digest(content: bytes) -> bytes:
    return hashlib.sha256(content).digest()[:DIGEST_BYTES]
