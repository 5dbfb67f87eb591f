"""One reading of an office's folder, from its documents as written to those that may be learnt.

- Everything here follows from the segment's own text, and not from the files' names or order. So
  an office that has lost its disk can make the same snapshot again, and a segment that is added
  later changes nothing in this one.
- A document is known by the digest of its original text, which seeds its surrogates together with
  the key. Its lot orders it, and decides whether it is held out.
- The key is made from all of the original text, and is never stored or sent. Whoever lacks any
  one name in it cannot repeat a draw.
"""

import hashlib
import os
import sys
from collections import Counter
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing
from math import ceil
from pathlib import Path
from typing import IO, NamedTuple, Never

import msgspec
from tqdm import tqdm

from splitlap.records.contents import Contents
from splitlap.records.documents import Chat, Document, Text, Unusable, strings, with_strings
from splitlap.records.edited_chats import Answer, EditedChats, answers
from splitlap.records.lots import Lots, digest_of
from splitlap.records.packing import FEWEST_MICRO_BATCHES
from splitlap.records.pseudonyms.options import Privacy, listed_names
from splitlap.records.repeats import (
    Part,
    Piece,
    Repeats,
    identified,
    lines_of,
    new_stretches,
    parts_of,
)
from splitlap.records.report import Report
from splitlap.records.unversioned import Unversioned
from splitlap.records.versions import Version, follow

NOT_ENGLISH = (
    "has text that is not English, in which names cannot be found; translate it, or teach real "
    "names with --keep-names"
)
BYTES_A_TOKEN = 4  # of original text, roughly
MOST_FOREIGN = 1 / 3  # of a document's prose; beyond it, what is left is likely foreign too


class Entry(NamedTuple):
    digest: bytes
    file: str
    place: str | None
    is_chat: bool
    stored: tuple[int, int] = (0, 0)  # its offset and bytes in the scratch file
    size: int = 0  # bytes that are to be learnt
    pieces: Sequence[Piece] = ()
    new: Sequence[tuple[int, int]] = ()  # the stretches of prose that are to be learnt
    answers: tuple[Answer, ...] = ()
    answered: int = 0  # characters in a chat's learnt answers
    lot: bytes = b""


class Segment:
    """Its documents wait in a scratch file.

    Each is judged and searched for names whole. Only then do its repeats go, and what `earlier`
    has. So a document that is skipped takes no other's text, and a new line keeps its context.
    """

    def __init__(
        self,
        scratch: IO[bytes],
        found: Iterable[tuple[str, str | None, Document]],
        report: Report,
        earlier: Contents,
        privacy: Privacy,
        screen: Callable[[Document], Document] = lambda document: document,
    ) -> None:
        """Keeps what `screen` makes of each document, and skips those for which it raises."""
        self._scratch, self._report, self._privacy = scratch, report, privacy
        self.replaced: Counter[tuple[str, str]] = Counter()  # by kind and original
        self.held: dict[str, set[bytes]] = {}  # by file: the digests of its documents and pieces
        digests, usable = set(), []
        self._versions: dict[bytes, Version] = {}
        parts: dict[bytes, list[Part]] = {}
        unversioned, lots = Unversioned(earlier), Lots()
        for file, place, document in found:
            digest = digest_of(document)
            entry = Entry(digest, file, place, isinstance(document, Chat))
            try:
                document = screen(document)
            except Unusable as problem:
                self.skip(entry, str(problem))
            else:
                report.repeats += digest in digests
                usable += [self._write(entry, document)] if digest not in digests else []
            digests.add(digest)
            self.held.setdefault(file, set()).add(digest)
            if isinstance(document, Chat):
                pieces = [answer.piece for _, answer in answers(document)]
                self.held[file].update(pieces)
                lots.enter_chat(digest, pieces)
                continue
            if digest not in parts:
                parts[digest] = parts_of(document.text)
                self._versions[digest] = Version(digest, [x.line for x in parts[digest]], set())
                lots.enter_prose(digest, self._versions[digest].lines)
            self._versions[digest].files.add(file)
            unversioned.note(digest, file, document.text)
        earlier.versions, origins = follow(earlier.versions, self._versions)
        unversioned.adopt(self._versions)
        self._taught = self._hold(parts, origins, earlier)
        self._whole = hashlib.sha256(b"".join(sorted(digests))).digest()
        known = {source.digest for source in earlier.sources}
        # What may recur is a repeat only in a new version of its own document.
        seen = {
            digest
            for source in earlier.sources
            for piece in source.pieces
            for digest in piece.digests
            if not piece.may_recur or source.digest not in digests or digest == piece.passage
        }
        left = {x for file, held in self.held.items() for x in earlier.held.get(file, set()) - held}
        chats = (
            (x.answers, x.digest not in digests or x.digest in left or not x.pieces)
            for x in earlier.sources
        )
        repeats = Repeats(seen | earlier.withdrawn, EditedChats(chats))
        self._searched: list[Entry] = []  # for names that recur
        self._entries: list[Entry] = []
        usable = [x._replace(lot=lots.draw(x.digest, each)) for x, each in self._read(usable)]
        # The lowest lots are held out. They come last, so that a repeat is trained on once.
        usable.sort(key=lambda entry: (entry.lot, entry.digest), reverse=True)
        for entry, document in self._read(usable):
            try:
                entry = self._prepared(entry, document, None if entry.digest in known else repeats)
            except Unusable as problem:
                self.skip(entry, str(problem))
            else:
                self._searched.append(entry)
                self._entries += [entry] if entry.size else []
        report.repeats += repeats.dropped

    def estimate(self, length: int, micro_batch: int) -> tuple[int, int]:
        """Roughly its micro-batches, and its tokens that have a loss."""
        chats = [entry for entry in self._entries if entry.is_chat]
        prose = sum(entry.size for entry in self._entries if not entry.is_chat) / BYTES_A_TOKEN
        tight = sum(entry.size for entry in chats) / BYTES_A_TOKEN / length
        sequences = prose / length + max(tight, min(len(chats), FEWEST_MICRO_BATCHES * micro_batch))
        learnt = prose + sum(entry.answered / BYTES_A_TOKEN + len(entry.answers) for entry in chats)
        return ceil(sequences / micro_batch), ceil(learnt)

    def documents(
        self, tags: Path, cores: int, on_progress: Callable[[], object] = lambda: None
    ) -> Generator[tuple[Entry, Document], None, None]:
        """As they are to be learnt. `tags` is a file that keeps the detector's work."""
        privacy = self._privacy
        self._report.replaced = None if privacy.keep_names else {}
        if privacy.keep_names or not self._entries:
            yield from ((e, _new_part(e, each)) for e, each in self._read(self._entries))
            return
        # These take seconds to import.
        from splitlap.records.pseudonyms.detector import Detector, load_tagger
        from splitlap.records.pseudonyms.pseudonymiser import Pseudonymiser, known_names

        tagger = load_tagger(privacy.detector)
        # Slow on purpose: in a very small segment, the few names are all that there is to guess.
        key = hashlib.scrypt(self._whole, salt=b"splitlap pseudonyms", n=2**14, r=8, p=4)
        with closing(Detector(tagger, tags)) as detector:
            names = Pseudonymiser(detector, known_names(listed_names(privacy)), key)
            with _progress_bar(sum(map(len, self._texts()))) as bar:
                names.study(self._texts, cores, lambda done: (bar.update(done), on_progress()))
            told = names.keep_labels(self._chats, self._texts())
            for entry in (each for each in self._entries if each.digest in told):
                self._report.skip(entry.file, told[entry.digest], entry.place)
            for entry, document in self._read(self._entries):
                texts, own = _in_context(document)
                shown = own if entry.is_chat else [entry.new]
                yield entry, with_strings(document, names.replace(texts, shown, entry.digest))
        self.replaced = names.replaced
        kinds = Counter(kind for kind, _ in names.replaced.elements())
        self._report.replaced = dict(kinds.most_common())

    def _hold(
        self, parts: dict[bytes, list[Part]], origins: dict[bytes, Version], earlier: Contents
    ) -> dict[bytes, set[int]]:
        """Fills `held`. Returns the places of each document's lines that it has taught before."""
        taught = {piece.digest for source in earlier.sources for piece in source.pieces}
        places = {}
        for digest, version in self._versions.items():
            own = parts.pop(digest)
            pieces = identified(own, version.identities)
            for file in version.files:
                self.held[file].update(*(piece.digests for piece in pieces))
            had = origins[digest].keys if digest in origins else set()
            places[digest] = {
                at
                for at, (part, piece) in enumerate(zip(own, pieces, strict=True))
                if piece.digest in taught and (part.is_short or part.line.key in had)
            }
        return places

    def _prepared(self, entry: Entry, document: Document, repeats: Repeats | None) -> Entry:
        """Without `repeats` nothing of it is new."""
        pieces: list[Piece] = []
        if isinstance(document, Chat):
            if any(self._in_english([text]) != [text] for _, text in strings(document)):
                raise Unusable(NOT_ENGLISH)
            part, fresh = repeats.new_answers(document) if repeats else (Chat(()), [])
            pieces = [Piece(answer.piece, lines=0, may_recur=True) for answer in fresh]
            said = strings(Chat(tuple(message for message in part.messages if message.learnt)))
            entry = entry._replace(answers=tuple(fresh), answered=sum(len(x) for _, x in said))
            whole: Document = part if part.messages else document
            size = len(msgspec.json.encode(part)) if strings(part) else 0
        else:
            lines = self._in_english(lines_of(document.text))
            if (whole := Text("".join(lines))) != document:
                if len(whole.text) <= (1 - MOST_FOREIGN) * len(document.text):
                    raise Unusable(NOT_ENGLISH)
                self._report.skip(entry.file, NOT_ENGLISH, f"sentences of {entry.place or 'it'}")
            if repeats:
                identities = self._versions[entry.digest].identities
                found = repeats.new_lines(document.text, identities, self._taught[entry.digest])
                new, pieces = new_stretches(lines, list(found))
                entry = entry._replace(new=new)
            size = len(msgspec.json.encode(_new_part(entry, whole))) if pieces else 0
        entry = entry._replace(size=size, pieces=pieces)
        return entry if whole == document else self._write(entry, whole)

    def _in_english(self, lines: list[str]) -> list[str]:
        if self._privacy.keep_names:
            return lines
        from splitlap.records.pseudonyms.language import english_lines

        return english_lines(lines)

    def skip(self, entry: Entry, reason: str) -> None:
        """Takes back a document that was counted as read."""
        self._report.skip(entry.file, reason, entry.place)
        self._report.read[entry.file] -= 1
        if not self._report.read[entry.file]:
            del self._report.read[entry.file]

    def _texts(self) -> Iterator[str]:
        for _, document in self._read(self._searched):
            yield from _in_context(document)[0]

    def _chats(self) -> Iterator[tuple[bytes, Chat]]:
        chats = self._read([entry for entry in self._searched if entry.is_chat])
        return ((entry.digest, each) for entry, each in chats if isinstance(each, Chat))

    def _read(self, entries: list[Entry]) -> Iterator[tuple[Entry, Document]]:
        self._scratch.flush()
        for entry in entries:
            offset, size = entry.stored
            content = os.pread(self._scratch.fileno(), size, offset)
            yield entry, msgspec.json.decode(content, type=Chat if entry.is_chat else Text)

    def _write(self, entry: Entry, document: Document) -> Entry:
        offset = self._scratch.tell()
        return entry._replace(stored=(offset, self._scratch.write(msgspec.json.encode(document))))


def _new_part(entry: Entry, document: Document) -> Document:
    if isinstance(document, Chat):
        return document
    return Text("".join(document.text[start:end] for start, end in entry.new))


def _in_context(document: Document) -> tuple[list[str], list[Sequence[tuple[int, int]]]]:
    """Its strings, and each one's own stretch. A tool's argument is read after its name."""
    texts, label = [], ""
    own: list[Sequence[tuple[int, int]]] = []
    for kind, text in strings(document):
        lead = label if kind == "turn" else ""
        texts.append(lead + text)
        own.append([(len(lead), len(texts[-1]))])
        label = f"{text.replace('_', ' ')}: " if kind == "label" else ""
    return texts, own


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
