"""The rest of a reading: its later parts, and the files whose share dropped out before their turn.

It can be broken off at any point, by a fault or a kill. What goes on from the stored snapshot takes
the text that the reading listed, from whichever files hold it now, and no other.
"""

from collections.abc import Callable, Collection, Generator, Iterator
from contextlib import closing
from dataclasses import dataclass, replace
from functools import partial
from itertools import chain
from pathlib import Path
from tempfile import TemporaryFile

from splitlap.records.batches import Snapshot
from splitlap.records.contents import differences
from splitlap.records.earlier_jobs import History
from splitlap.records.held_out import choice_in
from splitlap.records.intake import Spooled
from splitlap.records.presence import Look, path_of
from splitlap.records.reading import Reading
from splitlap.records.returns import lacks_ledger
from splitlap.records.snapshot_file import NAMES_KEPT, SNAPSHOT, Recipe, Writer, writing_in
from splitlap.storage.files import is_away

Snapshots = Generator[Snapshot, None, None]


@dataclass
class Unfinished:
    reading: Reading
    history: History
    job_dir: Path
    # Opens what its second argument writes, and stores that if the first says so.
    seal: Callable[[Callable[[Snapshot], bool], Callable[[Writer], None]], Snapshot]
    last: Snapshot

    def awaited(self) -> Collection[str]:
        listing = self.last.manifest.read_listing()
        return listing.awaited or listing.unread.union(listing.held)

    def awaits_servers(self) -> bool:
        manifest = self.last.manifest
        return bool(manifest.read_listing().recalled) and lacks_ledger(self.job_dir, manifest)

    def is_out_of_reach(self) -> bool:
        listing, names = self.last.manifest.read_listing(), self.awaited()
        files = dict.fromkeys(listing.unread | listing.expected) | listing.files
        look = Look(data := self.reading.data, files, listing.mounts, listing.strays)
        bare = {x for x in listing.mounts.intersection(names) if is_away(path_of(x, data))}
        bare |= look.still_unmounted(listing.unread if listing.expected else ())
        return bool(names) and all(x in bare or look.hider(x) for x in names)

    def parts(self) -> Snapshots:
        """Reads the files again, on the reading's own terms."""
        reading, kept = self.reading, Snapshot(path := self.job_dir / SNAPSHOT)
        listing = kept.manifest.read_listing()
        keep_names = reading.privacy.keep_names and kept.privacy == NAMES_KEPT
        reading.privacy = replace(reading.privacy, keep_names=keep_names)
        reading.columns = listing.columns

        def goes_on() -> bool:
            reading.on_progress()
            return True

        with TemporaryFile(dir=path.parent) as file:
            read = Spooled(reading.intake(listing.files), file, goes_on)
            is_partial = listing.unread or read.listed.missed or kept.account(1).rereads.was_reread
            if not (is_partial or differences(listing.files, read.listed.files)):
                with closing(self._same_parts(kept, read)) as same:
                    if first := next(same, None):
                        yield from chain([first], same)
                        return
            (earlier := kept.as_earlier(self.job_dir)).is_current = True
            seal = partial(self.seal, lambda _: True)
            yield from reading.parts(read.take(), seal, earlier, self.history, is_rest=True)

    def _same_parts(self, kept: Snapshot, read: Spooled) -> Snapshots:
        """Yields the parts that an unbroken reading has after `kept`, if it leads through that."""
        own = kept.account(1)

        def is_later(snapshot: Snapshot) -> bool:
            return own.precedes(snapshot.account(1))

        self.history.is_lacking = kept.manifest.lacks_history
        how = partial(self.seal, is_later), None, self.history, choice_in(kept.digest)
        with closing(self.reading.parts(read.take(), *how)) as again:
            for snapshot in again:
                if is_later(snapshot):
                    yield from chain([snapshot], again)
                elif (now := snapshot.account(1)) != own and not now.precedes(own):
                    return


class Rest:
    """Iterating seals each part that is still to come, and yields the whole snapshot.

    That ends early if files are out of reach. After that or an error, it can be iterated again.
    """

    def __init__(self) -> None:
        self.unfinished: Unfinished | None = None
        self._parts: Snapshots | None = None

    def begin(self, unfinished: Unfinished, parts: Snapshots | None = None) -> None:
        """Takes the `parts` that follow, if the reading has not been broken off."""
        self.close()
        self.unfinished, self._parts = unfinished, parts
        if not unfinished.last.manifest.pending:
            self.close()

    def goes_on_from(self, kept: Snapshot, job_dir: Path, recipe: Recipe) -> bool:
        """Tells whether it does, and then takes `recipe`: the job may have been resolved since."""
        own = self.unfinished
        if own and (own.job_dir, own.last.checksum) == (job_dir, kept.checksum):
            own.reading.recipe = recipe
            return True
        return False

    def must_wait(self) -> bool:
        """Tells, without reading any file, whether iterating would be in vain."""
        own = None if self._parts else self.unfinished
        return bool(own and (own.awaits_servers() or own.is_out_of_reach()))

    def __iter__(self) -> Iterator[Snapshot]:
        if not (own := self.unfinished) or self.must_wait():
            return
        parts, self._parts = self._parts or own.parts(), None
        with closing(parts):
            while self.unfinished:
                with writing_in(own.reading.node_dir):
                    if not (snapshot := next(parts, None)):
                        return
                own.last, self.unfinished = snapshot, own if snapshot.manifest.pending else None
                yield snapshot

    def close(self) -> None:
        parts, self.unfinished, self._parts = self._parts, None, None
        if parts:
            parts.close()
