"""One reading of an office's folder, from its documents as written to those that may be learnt.

- Everything here follows from the segment's own text, and not from the files' names or order. So
  an office that has lost its disk can make the same snapshot again, and a segment that is added
  later changes nothing in this one.
- A document is known by the digest of its original text. That orders it, decides whether it is
  held out, and seeds its surrogates together with the key.
- The key is made from all of the original text, and is never stored or sent. Whoever lacks any
  one name in it cannot repeat a draw.
"""

import hashlib
import os
import sys
from collections import Counter
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing
from pathlib import Path
from typing import IO, NamedTuple, Never

import msgspec
from tqdm import tqdm

from splitlap.records.contents import Contents
from splitlap.records.documents import Chat, Document, Text, Unusable, strings, with_strings
from splitlap.records.pseudonyms.options import Privacy, listed_names
from splitlap.records.repeats import Piece, Repeats, pieces_of
from splitlap.records.report import Report

NOT_ENGLISH = (
    "has text that is not English, in which names cannot be found; translate it, or teach real "
    "names with --keep-names"
)
MOST_FOREIGN = 1 / 3  # of a document's prose; beyond it, what is left is likely foreign too


class Entry(NamedTuple):
    digest: bytes
    file: str
    place: str | None
    is_chat: bool
    offset: int = 0
    size: int = 0
    pieces: Sequence[Piece] = ()


class Segment:
    """Its documents wait in a scratch file, without repeats, and without what `earlier` has."""

    def __init__(
        self,
        scratch: IO[bytes],
        found: Iterable[tuple[str, str | None, Document]],
        report: Report,
        earlier: Contents,
    ) -> None:
        self._scratch, self._report = scratch, report
        self.replaced: Counter[tuple[str, str]] = Counter()  # by kind and original
        entries: dict[bytes, Entry] = {}
        for file, place, document in found:
            digest = hashlib.sha256(msgspec.json.encode(document)).digest()
            if digest in entries:
                report.repeats += 1
            else:
                entry = Entry(digest, file, place, isinstance(document, Chat))
                entries[digest] = self._write(entry, document)
        self._whole = hashlib.sha256(b"".join(sorted(entries))).digest()
        # The lowest digests are held out. They come last, so that a repeat is trained on once.
        self._entries = sorted(entries.values(), reverse=True)
        self.present: set[bytes] = set()  # the digests of the folder's documents and pieces
        if earlier.sources:
            pieces = (pieces_of(each, entry.file) for entry, each in self._read())
            self.present = {*entries, *(piece.digest for own in pieces for piece in own)}
        known = {source.digest for source in earlier.sources}
        self._entries = [entry for entry in self._entries if entry.digest not in known]
        # What may recur is a repeat only in a new version of its own document.
        seen = {
            piece.digest
            for source in earlier.sources
            for piece in source.pieces
            if not piece.may_recur or source.digest not in entries
        }
        repeats = Repeats(seen | earlier.withdrawn)
        parts = ((entry, repeats.new_part(each, entry.file)) for entry, each in self._read())
        self._rewrite((entry._replace(pieces=repeats.pieces), part) for entry, part in parts)
        report.repeats += repeats.dropped

    @property
    def size(self) -> int:
        """Bytes of text."""
        return sum(entry.size for entry in self._entries)

    def screen(self, check: Callable[[Document], Document]) -> None:
        """Keeps what `check` makes of each document, and skips those for which it raises."""
        kept = []
        for entry, document in self._read():
            try:
                checked = check(document)
            except Unusable as problem:
                self.skip(entry, str(problem))
            else:
                kept.append(entry if checked is document else self._write(entry, checked))
        self._entries = kept

    def documents(
        self, privacy: Privacy, tags: Path, cores: int
    ) -> Generator[tuple[Entry, Document], None, None]:
        """As they are to be learnt. `tags` is a file that keeps the detector's work."""
        self._report.replaced = None if privacy.keep_names else {}
        if privacy.keep_names or not self._entries:
            yield from self._read()
            return
        # These take seconds to import.
        from splitlap.records.pseudonyms.detector import Detector, load_tagger
        from splitlap.records.pseudonyms.pseudonymiser import Pseudonymiser, known_names

        tagger = load_tagger(privacy.detector)
        self._rewrite(self._in_english())
        # Slow on purpose: in a very small segment, the few names are all that there is to guess.
        key = hashlib.scrypt(self._whole, salt=b"splitlap pseudonyms", n=2**14, r=8, p=4)
        with closing(Detector(tagger, tags)) as detector:
            names = Pseudonymiser(detector, known_names(listed_names(privacy)), key)
            with _progress_bar(sum(map(len, self._texts()))) as bar:
                names.study(self._texts, cores, bar.update)
            for entry, document in self._read():
                texts = names.replace(*_in_context(document), entry.digest)
                yield entry, with_strings(document, texts)
        self.replaced = names.replaced
        kinds = Counter(kind for kind, _ in names.replaced.elements())
        self._report.replaced = dict(kinds.most_common())

    def _in_english(self) -> Iterator[tuple[Entry, Document]]:
        from splitlap.records.pseudonyms.language import english_only

        for entry, document in self._read():
            texts = [text for _, text in strings(document)]
            english = list(map(english_only, texts))
            if english == texts:
                yield entry, document
            elif not entry.is_chat and len(english[0]) > (1 - MOST_FOREIGN) * len(texts[0]):
                self._report.skip(entry.file, NOT_ENGLISH, f"sentences of {entry.place or 'it'}")
                yield entry, Text(english[0])
            else:
                self.skip(entry, NOT_ENGLISH)

    def skip(self, entry: Entry, reason: str) -> None:
        """Takes back a document that was counted as read."""
        self._report.skip(entry.file, reason, entry.place)
        self._report.read[entry.file] -= 1
        if not self._report.read[entry.file]:
            del self._report.read[entry.file]

    def _texts(self) -> Iterator[str]:
        for _, document in self._read():
            yield from _in_context(document)[0]

    def _read(self) -> Iterator[tuple[Entry, Document]]:
        self._scratch.flush()
        for entry in self._entries:
            content = os.pread(self._scratch.fileno(), entry.size, entry.offset)
            yield entry, msgspec.json.decode(content, type=Chat if entry.is_chat else Text)

    def _rewrite(self, documents: Iterable[tuple[Entry, Document]]) -> None:
        self._entries = [self._write(entry, each) for entry, each in documents if strings(each)]

    def _write(self, entry: Entry, document: Document) -> Entry:
        offset = self._scratch.tell()
        size = self._scratch.write(msgspec.json.encode(document))
        return entry._replace(offset=offset, size=size)


def _in_context(document: Document) -> tuple[list[str], list[int]]:
    """Its strings, and where each truly starts. A tool's argument is read after its name."""
    texts, starts, label = [], [], ""
    for kind, text in strings(document):
        lead = label if kind == "turn" else ""
        texts.append(lead + text)
        starts.append(len(lead))
        label = f"{text.replace('_', ' ')}: " if kind == "label" else ""
    return texts, starts


def _progress_bar(characters: int) -> "tqdm[Never]":
    seconds = 0.5 if sys.stderr.isatty() else 30  # a log needs few lines
    return tqdm(
        desc="Finding names",
        total=characters,
        unit=" characters",
        unit_scale=True,
        mininterval=seconds,
        maxinterval=60,
        delay=seconds,
    )
