"""Tells whether text has been excluded, cheaply enough to be asked before every tensor.

The files of that tensor's own documents are looked at each time, with the ignore files above them.
The whole folder is looked at if one of those has changed, and otherwise as often as is cheap.
"""

import logging
import os
import time
from collections import defaultdict, deque
from collections.abc import Callable, Collection, Iterable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from splitlap.errors import UserError
from splitlap.records.excluded_later import (
    HOLD_FILE,
    REST_A_LOOK,
    Signature,
    placement,
    search_of,
    signature,
)
from splitlap.records.exclusions import IGNORE_FILE
from splitlap.records.folder import list_files
from splitlap.records.report import PLACES_NAMED, Report
from splitlap.records.snapshot_file import Manifest
from splitlap.storage.lookout import Lookout

QUICK_SECONDS = 0.005  # a look at every folder that is this quick is made before each trip
HOLD_SECONDS = 0.05
MOST_HOMES = 64  # of one text, since a letterhead is in every file

_log = logging.getLogger(__name__)


class Share(NamedTuple):
    device: int
    lookout: Lookout


class ExclusionWatch:
    def __init__(
        self, manifest: Manifest, data: Path, patterns: Sequence[str], may_idle: Sequence[str] = ()
    ) -> None:
        """`may_idle` has the patterns that are not named if they exclude nothing here."""
        self._may_idle, self._has_lines = may_idle, bool(manifest.contents)
        self._search, self._files = search_of(manifest, data, patterns), _files_of(manifest)
        self._likely = {self._search.top / IGNORE_FILE}  # and the ignore files that exist
        self._rests_until = self._last_look = self._last_following = 0.0
        self._shares: dict[Path, Share] = {}  # of each folder on another device than the top one
        self.is_settling = False  # some text is in doubt, and must not be sent meanwhile

    def finds_any(self, documents: Iterable[int] | None = ()) -> bool:
        """It is sure to find an exclusion of these documents, or with None of any."""
        while os.path.exists(self._search.top / HOLD_FILE):
            time.sleep(HOLD_SECONDS)
        began, search, moved = time.monotonic(), self._search, dict[Path, Signature]()
        unlocked = search.unlocked()
        if began < self._rests_until and documents is not None and self._has_lines and not unlocked:
            names = {
                x
                for at in documents
                for own in self._files.get(at, ())
                for x in search.first_of(own)
            }
            files = self._look_at((x for name in names for x in search.homes(name)), placement)
            moved = {x: now for x, now in files.items() if now != search.placed.get(x)}
            above = {x for each in files for x in (*each.parents, *Path(files[each][-1]).parents)}
            if not (moved or self._changed(self._likely | {x / IGNORE_FILE for x in above})):
                return False
        changed, looked = self._changed(search.seen), time.monotonic()
        look, self._last_look = min(looked - began, self._last_look), looked - began  # one may hang
        if changed or moved or unlocked:
            if self._excludes({*changed, *unlocked, *(x.parent for x in moved)}):
                return True
            self._take(changed, moved)
            following = time.monotonic() - looked
            look, self._last_following = look + min(following, self._last_following), following
        self._rests_until = began + REST_A_LOOK * look if look > QUICK_SECONDS else 0
        return False

    def _take(self, changed: dict[Path, Signature], moved: dict[Path, Signature]) -> None:
        search = self._search
        search.seen |= changed
        search.placed |= moved
        self._find_shares()
        ignore_files = {x: len(now) > 1 for x, now in changed.items() if x.name == IGNORE_FILE}
        self._likely |= {x for x, exists in ignore_files.items() if exists}
        if any(exists or search.patterns for exists in ignore_files.values()):
            _name_idle_patterns(search.data, search.patterns, self._may_idle)

    def _changed(self, paths: Iterable[Path]) -> dict[Path, Signature]:
        seen = self._search.seen
        found = self._look_at(filter(seen.__contains__, paths), signature)
        return {path: now for path, now in found.items() if now != seen[path]}

    def _look_at(
        self, paths: Iterable[Path], look: Callable[[Path], Signature]
    ) -> dict[Path, Signature]:
        """Leaves out those on a share that hangs, so that the rest are still watched."""
        by_share, shares = defaultdict[Share | None, list[Path]](list), self._shares
        for path in paths:
            by_share[shares.get(path) or shares.get(path.parent) if shares else None].append(path)

        def look_at(own: list[Path]) -> dict[Path, Signature]:
            return {path: look(path) for path in own}

        found = look_at(by_share.pop(None, []))
        for share, own in by_share.items():
            assert share is not None
            found |= share.lookout.ask(partial(look_at, own)) or {}
        return found

    def _find_shares(self) -> None:
        seen, known = self._search.seen, {each.device: each for each in self._shares.values()}
        devices = {x: now[0] for x, now in seen.items() if len(now) > 1 and x.name != IGNORE_FILE}
        own, self._shares = devices.get(self._search.top), {}
        for folder, device in sorted(each for each in devices.items() if each[1] != own):
            self._shares[folder] = known.setdefault(device, Share(device, Lookout(folder)))

    def _excludes(self, changed: Collection[Path]) -> bool:
        (search := self._search).follow(changed, lists_all=self._has_lines)
        if search.named or not self._has_lines:
            return bool(search.named)
        self.is_settling = bool(search.doubted())
        try:
            return search.settle() is not None
        finally:
            self.is_settling = False


def _files_of(manifest: Manifest) -> dict[int, set[tuple[str, ...]]]:
    """Names, by a document's number, the files that hold it, or else each of its pieces."""
    if not manifest.contents:
        return {}
    contents = manifest.read_contents()
    homes: dict[bytes, tuple[str, ...]] = {}
    for name, own in contents.held.items():
        alone = (name,)
        homes |= {x: (*homes[x][1 - MOST_HOMES :], name) if x in homes else alone for x in own}
    return {
        number: {homes[source.digest]}
        if source.digest in homes
        else {homes[x] for piece in source.pieces for x in piece.digests if x in homes}
        for number, source in enumerate(contents.sources, 1)
    }


def _name_idle_patterns(data: Path, patterns: Sequence[str], may_idle: Sequence[str]) -> None:
    report = Report()
    with suppress(UserError):
        deque(list_files(data, report, None, patterns), maxlen=0)
    if idle := [each for each in report.idle_patterns if each not in may_idle]:
        named = ("..., " if len(idle) > PLACES_NAMED else "") + ", ".join(idle[-PLACES_NAMED:])
        _log.warning("Patterns that exclude nothing (case counts): %s", named)
