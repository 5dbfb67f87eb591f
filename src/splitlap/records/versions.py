"""Follows each document of prose through its edits, copies and renames.

A line such as "Yes" has no identity in itself. It gets one where it first appears, and keeps it
for as long as each new version of its document has a line that stands for it.
"""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterator

import msgspec
from msgspec import field

from splitlap.records.alignment import Line, aligned
from splitlap.records.edited_chats import DIGEST_BYTES

LEAST_KEPT = 2 / 3  # of a document's lines, by an edit; another copy of a form shares about half
MOST_COMPARED = 32  # documents of its own file, with one that has changed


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

    def descend_from(self, old: "Version | None") -> None:
        was, self.family = {}, self.digest
        if old:
            was, self.family = aligned(old.lines, self.lines), old.family
            lost = set(range(len(old.lines))).difference(was.values())
            self.removed = old.removed | {old._place(at): old.identities[at] for at in sorted(lost)}
        for at in range(len(self.lines)):
            if old and at in was:
                self.identities.append(old.identities[was[at]])
            else:  # a line that comes back to its place is the one that went
                back = self.removed.pop(self._place(at), None) if self.removed else None
                self.identities.append(back or _digest(b"%b%d" % (self.digest, at)))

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
    for at, each in _likely_edits(earlier, now, new):
        if each.digest not in origins and latest.get((old := earlier[at]).family, at) <= at:
            origins[each.digest], latest[old.family] = old, len(earlier)
    for each in new:
        each.descend_from(origins.get(each.digest))
    edited = {old.digest for old in origins.values()}
    kept = [
        now.get(old.digest) or msgspec.structs.replace(old, is_gone=True)
        for at, old in enumerate(earlier)
        if old.digest in now or (old.digest not in edited and latest.get(old.family, at) <= at)
    ]
    return kept + new, origins


def _likely_edits(
    earlier: list[Version], now: dict[bytes, Version], new: list[Version]
) -> Iterator[tuple[int, Version]]:
    """Places in `earlier`, each with a document that may be its next version. The best are first.

    In its own file, one shared line is enough. Elsewhere, or after an absence, it must keep most
    lines, and most of those that no other family had, since a form's labels prove nothing.
    """
    families: dict[bytes, bytes | None] = {}
    for old in earlier if new else ():
        for key in old.keys:
            families[key] = old.family if families.get(key, old.family) == old.family else None
    keys: dict[int, set[bytes]] = {}
    owners: dict[bytes, list[int]] = defaultdict(list)
    in_file: dict[tuple[str, bytes], list[int]] = defaultdict(list)
    own: Counter[int] = Counter()
    for at, old in enumerate(earlier if new else ()):
        files = now[old.digest].files if old.digest in now else set()
        if left := old.files - files:
            keys[at], has_moved = old.keys, bool(files - old.files)
            for key in keys[at]:
                if families[key]:
                    owners[key].append(at)
                    own[at] += 1
                for file in () if old.is_gone or has_moved else left:
                    in_file[file, key].append(at)
    newest, ranked = {old.family: at for at, old in enumerate(earlier) if not old.is_gone}, []
    for number, each in enumerate(new if keys else ()):
        lines = each.keys
        sharing = (in_file.get((file, key), []) for file in each.files for key in lines)
        found: set[int] = set()
        for holders in sorted((x[:MOST_COMPARED] for x in sharing), key=lambda x: (len(x), x)):
            found.update(holders if len(found) < MOST_COMPARED else ())
        for at, count in Counter(at for key in lines for at in owners.get(key, ())).items():
            is_near = not earlier[at].is_gone or earlier[at].files & each.files
            is_kept = len(keys[at] & lines) >= LEAST_KEPT * len(keys[at])
            if is_near and is_kept and 2 * count > own[at]:
                found.add(at)
        for at in found:
            old, likeness = earlier[at], len(keys[at] & lines) / len(keys[at] | lines)
            is_outdated = newest.get(old.family, at) > at
            ranked.append((is_outdated, -likeness, old.files.isdisjoint(each.files), at, number))
    return ((at, new[number]) for *_, at, number in sorted(ranked))


def _digest(content: bytes) -> bytes:
    return hashlib.sha256(content).digest()[:DIGEST_BYTES]
