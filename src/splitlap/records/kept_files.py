"""Finds which of a folder's new and changed files hold some text of its snapshot."""

from collections import defaultdict, deque
from collections.abc import Callable, Mapping, Set
from pathlib import Path

from splitlap.records.contents import Contents, Listing, stamp_of
from splitlap.records.document import Chat, Document, Text, Unusable
from splitlap.records.edited_chats import answers
from splitlap.records.families import digest_of
from splitlap.records.folder import read_listed
from splitlap.records.formats.found import Mail
from splitlap.records.lines import digests_of, lines_of
from splitlap.records.old_lines import OldLines
from splitlap.records.presence import Stamp
from splitlap.records.quotations import quoted_by
from splitlap.records.report import Report
from splitlap.records.rewrapping import Wrappings


class KeptFiles:
    """Reads each version of a file once, and none whose bytes the listing has."""

    def __init__(self, listing: Listing, contents: Callable[[], Contents]) -> None:
        self._listing, self._contents = listing, contents
        self._listed = {x.digest: name for name, x in listing.files.items() if x.digest}
        self._stamps: dict[str, Stamp] = {}
        self._read: dict[bytes, set[bytes]] = {}  # by the digest of a file's bytes

    def holders(
        self, sought: set[bytes], files: Mapping[str, Path]
    ) -> dict[str, tuple[Stamp, set[bytes]]]:
        """Returns each that has any of those digests, with all its own. It may stop at enough."""
        if not sought:
            return {}
        now = ((name, stamp_of(path, self._stamps.get(name))) for name, path in files.items())
        self._stamps = stamps = {name: stamp for name, stamp in now if stamp}
        if sought.difference(*map(self._held, stamps.values())):
            known = self._listed.keys() | self._read.keys()
            self._take({name: files[name] for name in stamps if stamps[name].digest not in known})
        return {name: (x, own) for name, x in stamps.items() if sought & (own := self._held(x))}

    def _held(self, stamp: Stamp) -> set[bytes]:
        if stamp.digest in self._listed:
            return self._listing.held_by(self._listed[stamp.digest])
        return self._read.get(stamp.digest, set())

    def _take(self, files: Mapping[str, Path]) -> None:
        if not files:
            return
        wrappings, old = Wrappings(contents := self._contents()), OldLines(contents, {})
        self._read |= {self._stamps[name].digest: set() for name in files}

        def note(name: str, mail: Mail) -> None:
            self._read[self._stamps[name].digest] |= quoted_by(mail)

        for name, _, found in read_listed(files.items(), Report(), self._listing.columns, 1, note):
            if isinstance(found, Text):
                as_read = Text(wrappings.undo(old.undo(found.text)))
                self._read[self._stamps[name].digest] |= _digests(as_read)
            if not isinstance(found, Unusable):
                self._read[self._stamps[name].digest] |= _digests(found)


def quoters(sought: Set[bytes], files: Mapping[str, Path]) -> dict[str, tuple[Stamp, set[bytes]]]:
    """Returns each mail file that quotes any of those digests, with them."""
    found = defaultdict[str, set[bytes]](set)

    def note(name: str, mail: Mail) -> None:
        found[name] |= quoted_by(mail) & sought

    deque(read_listed(files.items(), Report(), (), 1, note), maxlen=0)
    return {x: (at, own) for x, own in found.items() if own and (at := stamp_of(files[x], None))}


def _digests(document: Document) -> set[bytes]:
    if isinstance(document, Chat):
        return {digest_of(document), *(answer.piece for _, answer in answers(document))}
    return {digest_of(document), *digests_of(lines_of(document.text))}
