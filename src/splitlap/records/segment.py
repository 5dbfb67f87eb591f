"""One reading of an office's folder, from its documents as written to those that may be learnt.

- Everything here follows from the segment's own text, and not from the files' names or order. So
  an office that has lost its disk can make the same snapshot again, and a segment that is added
  later changes nothing in this one.
- A document is known by the digest of its original text, which seeds its surrogates together with
  the key. Its family's lot orders it.
- The key is made from all of the original text, and is never stored or sent. Whoever lacks any
  one name in it cannot repeat a draw.
"""

import hashlib
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Generator, Iterable, Iterator, Sequence
from contextlib import closing
from functools import partial
from itertools import chain, repeat
from math import ceil
from pathlib import Path
from typing import IO, NamedTuple, Never

import msgspec
from tqdm import tqdm

from splitlap import activity, host
from splitlap.records.contents import Contents, has_failed, unread_in
from splitlap.records.corrections import Corrections, spellings
from splitlap.records.document import (
    Chat,
    Document,
    Table,
    Text,
    Unusable,
    bare,
    strings,
    with_strings,
)
from splitlap.records.doubtful import AllDoubtful, Doubtful
from splitlap.records.edited_chats import Answer, EditedChats, answers, taught_over
from splitlap.records.exchanges import BadAnswers, phrases
from splitlap.records.families import Families, digest_of
from splitlap.records.folder import NO_TEXT, Placed
from splitlap.records.formats.found import CHECK, DAMAGED
from splitlap.records.formats.readers import TABLES, reader
from splitlap.records.layouts import BAD_ANSWER, MARKED_OFF, NO_ANSWER
from splitlap.records.lines import Line, digests_of, lines_of, split_lines
from splitlap.records.old_lines import OldLines
from splitlap.records.packing import FEWEST_MICRO_BATCHES
from splitlap.records.presence import is_within
from splitlap.records.pseudonyms.cells import Layout
from splitlap.records.pseudonyms.options import Privacy, kept_words, listed_names
from splitlap.records.repeats import Repeats, Stretch
from splitlap.records.report import Report
from splitlap.records.rewrapping import Wrappings, wrapping_of
from splitlap.records.skipped_rows import SkippedRows
from splitlap.records.snapshot_file import Recipe
from splitlap.records.stray_lines import StrayLines
from splitlap.records.vouching import VOUCHED_NAME, Replaced, Rows, where_replaced
from splitlap.records.withheld import Tested
from splitlap.text import printable

NOT_ENGLISH = (
    "has text that is not English, in which names cannot be found; translate it, or teach real "
    "names with --keep-names"
)
RATED_ELSEWHERE = (
    "has an answer that other feedback rates as bad, and so is not learnt as a right one"
)
UNWANTED = BAD_ANSWER, MARKED_OFF, NO_ANSWER, NO_TEXT  # reasons to skip a row that hide no answer
BYTES_A_TOKEN = 4  # of original text, roughly
MOST_FOREIGN = 1 / 3  # of a document's prose; beyond it, what is left is likely foreign too

Stored = tuple[int, int]  # an offset and a count of bytes in the scratch file


class Entry(NamedTuple):
    digest: bytes
    file: str
    place: str | None
    is_chat: bool
    stored: Stored = (0, 0)
    size: int = 0  # bytes that are to be read
    learnt: int = 0  # those of them that have a loss
    stretches: Sequence[Stretch] = ()
    answers: tuple[Answer, ...] = ()
    replaced: Replaced = "nowhere"

    @property
    def named(self) -> str:
        return printable(f"{self.file} {self.place or ''}".rstrip())

    @property
    def pieces(self) -> set[bytes]:
        """The digests of what it is to teach."""
        lines = (piece.digests for each in self.stretches for piece in each.pieces)
        return {answer.piece for answer in self.answers}.union(*lines)

    @property
    def new(self) -> Sequence[tuple[int, int]]:
        return [(each.start, each.end) for each in self.stretches]


class _Changes:
    """What a reading's documents show of those that earlier ones found."""

    def __init__(
        self,
        earlier: Contents,
        indents: dict[bytes, str],
        tested: Tested | None,
        unlearnt: Collection[bytes],
    ) -> None:
        self._earlier, self._tested = earlier, tested
        self.present, self.owed = earlier.present, earlier.owed or set()
        self.due = self.owed.union(unlearnt)
        self.known = self.present & {*(each.digest for each in earlier.sources), *earlier.chats}
        self._has_taught = any(source.pieces for source in earlier.sources)
        earlier.chats = {name: own for name, own in earlier.chats.items() if name in self.present}
        self._wrappings, self.old = Wrappings(earlier), OldLines(earlier, indents)
        self.corrections, self.strays = Corrections(earlier), StrayLines(earlier.sources)

    def unwrap(self, text: str) -> str:
        text = self._wrappings.undo(self.old.undo(text))
        return self._tested.set_apart(text) if self._tested else text

    def as_first_read(self, document: Document) -> tuple[bytes, Document]:
        """Returns it with its digest, and with the line breaks that it was taught with."""
        digest = digest_of(document)
        if isinstance(document, Text) and self._has_taught and digest not in self.present:
            digest = digest_of(document := Text(self.unwrap(document.text)))
        return digest, document

    def note_pieces(self, digest: bytes, pieces: Iterable[bytes]) -> None:
        """A line belongs to all that hold it, and the one that was to teach it may have gone."""
        if self.due and not self.due.isdisjoint(pieces):
            self.known.discard(digest)

    def note_wrapping(self, digest: bytes, text: str, lines: list[Line]) -> None:
        if not (digest in self.known and digest in self._earlier.wrappings):
            self._earlier.wrappings[digest] = wrapping_of(text)
            self.old.note(text, lines)
            if self._earlier.withdrawn:
                self._wrappings.mark_stayed(text, lines)

    def edited_chats(self, staying: set[bytes]) -> tuple[EditedChats, EditedChats]:
        """Returns those of all the earlier readings, and those of the last."""
        sources, chats = self._earlier.sources, self._earlier.chats
        ever = EditedChats((x.answers, not (x.digest in staying and x.pieces)) for x in sources)
        last = {x.digest: x.answers for x in sources if x.digest in self.known} | chats
        return ever, EditedChats((said, name not in staying) for name, said in last.items())


class Segment:
    """Its documents wait in a scratch file.

    Each is judged and searched for names whole. Only then do its repeats go, and what `earlier`
    has. So a document that is skipped takes no other's text, and a new line keeps its context.
    """

    def __init__(
        self,
        scratch: IO[bytes],
        found: Iterable[Placed],
        report: Report,
        earlier: Contents,
        privacy: Privacy,
        screen: Callable[[Document], Document] = lambda document: document,
        on_progress: Callable[[], object] = lambda: None,
        indents: dict[bytes, str] | None = None,
        tested: Tested | None = None,
        is_as_listed: Callable[[str], bool] | None = None,
        unlearnt: Collection[bytes] = (),
    ) -> None:
        """Keeps what `screen` makes of each document, and skips those for which it raises.

        Brings the `chats` and `wrappings` of `earlier` up to date, and `documents` its `doubts`.
        `indents` is for `OldLines`. What is `tested` counts as a repeat.
        What was withdrawn `unlearnt` is taught if it has come back.
        With `is_as_listed` it is the rest of a reading: other files give only what is owed.
        """
        self._scratch, self._report, self._privacy = scratch, report, privacy
        self._on_progress = on_progress
        self.replaced: Counter[tuple[str, str]] = Counter()  # by kind and original
        self.altered: dict[str, list[str]] = {}  # by place: the words replaced in a plain chat
        self._rows, self._screened = Rows(), Counter[str]()  # by file: those that it skipped
        self.held: dict[str, set[bytes]] = {}  # by file: the digests of its documents and pieces
        self._tables: dict[bytes, list[Stored]] = {}  # those of each copy of a document
        self._doubtful = Doubtful(privacy.skip_doubtful)
        self._rated_bad = BadAnswers()
        self._objected: dict[str, BadAnswers] = {}  # a mark that is no feedback holds in its file
        self._usable: list[Entry] = []
        self._lines: dict[bytes, list[Line]] = {}  # by document, and empty if that is known
        self._listed: set[bytes] | None = None
        self.families = Families()
        changes = _Changes(earlier, indents or {}, tested, unlearnt)
        self._partly_taught, self._spellings = earlier.chats, earlier.spellings
        skipped = SkippedRows(earlier, changes.unwrap)
        for file, place, document in found:
            on_progress()
            if isinstance(document, Unusable):
                skipped.add(file, document)
                if document.chat:
                    self._objected.setdefault(file, BadAnswers()).add(document.chat)
                self._doubtful.mark(file, place, document)
            else:
                entry, document = self._enter(file, place, document, screen, changes)
                self._note_text(entry, document, changes, is_rest=bool(is_as_listed))
        changes.old.rename()
        self._doubtful.tell(report)
        self.struck = self._find_struck(earlier, is_rest=bool(is_as_listed))
        self.unread = skipped.still_held()  # like `held`
        self._whole = hashlib.sha256(b"".join(sorted(self._lines))).digest()
        self.searched: list[Entry] = []  # for names that recur
        self.entries: list[Entry] = []
        self._note_rows(tested)
        self._note_unread_chats()
        self._pick_new(self._repeats(earlier, changes, tested, is_as_listed), changes.known)
        self._doubts = earlier.doubts
        self._keep_doubts(earlier, changes.present)

    def _enter(
        self,
        file: str,
        place: str | None,
        document: Document,
        screen: Callable[[Document], Document],
        changes: _Changes,
    ) -> tuple[Entry, Document]:
        tables = document.tables if isinstance(document, Text) else ()
        digest, document = changes.as_first_read(bare(document))
        entry = Entry(digest, file, place, isinstance(document, Chat))
        self._doubtful.enter(digest, file, place)
        if tables and not self._privacy.keep_names:
            self._tables.setdefault(digest, []).append(self._store(tables))
        try:
            document = screen(document)
        except Unusable as problem:
            self.skip(entry, str(problem))
            self._screened[file] += 1
            return entry, document
        if isinstance(document, Chat):
            self._rated_bad.add(document)
        if digest in self._lines:
            self._report.repeats += 1
        else:
            self._usable.append(self.write(entry, document))
        return entry, document

    def _note_text(
        self, entry: Entry, document: Document, changes: _Changes, is_rest: bool
    ) -> None:
        digest = entry.digest
        own = [] if isinstance(document, Chat) else lines_of(document.text)
        said = [x.piece for _, x in answers(document)] if isinstance(document, Chat) else []
        self.held.setdefault(entry.file, set()).update([digest], digests_of(own), said)
        changes.note_pieces(digest, chain(said, *(line.piece.digests for line in own)))
        is_known = digest in changes.known
        if isinstance(document, Chat):
            self._rows.add(entry.file, digest, document, entry.place)
        if isinstance(document, Text):
            if not is_rest:
                is_usable = self._usable and self._usable[-1].digest == digest
                changes.corrections.note(document.text, own, is_known)
                changes.strays.note(digest, own if is_usable else ())
            changes.note_wrapping(digest, document.text, own)
        if digest not in self._lines:
            self.families.enter(digest, document, own, is_known)
            self._lines[digest] = [] if is_known else own

    def _note_rows(self, tested: Tested | None) -> None:
        self.rows = self._rows.by_file(self.struck.union(tested or ()))
        every = [*chain(*self.rows.values())]
        vouched = {row.digest for row in every if row.is_vouched}
        self.insisted = {row.digest for row in every if row.is_insisted}
        self._plain, lone = {row.digest for row in every}, self._rows.short - vouched
        for file, rows in self.rows.items():
            self._report.count_chats(
                file, sum(x.is_vouched for x in rows), sum(x.digest in lone for x in rows)
            )
            for place in self._rows.places_of_shared(file, rows):
                self._report.note_shared(file, place)

    def _note_unread_chats(self) -> None:
        """Counts what the readers have skipped in files of chats, unless the office wanted that."""
        for file, reasons in self._report.skipped.items():
            if file in self.rows or file in self._objected or VOUCHED_NAME.search(file):
                faults = (x for x in reasons if not (x.endswith(CHECK) or x.startswith(UNWANTED)))
                if count := sum(reasons[why].count for why in faults) - self._screened[file]:
                    self._report.unread_chats[file] = count

    def _find_struck(self, earlier: Contents, is_rest: bool) -> set[bytes]:
        """Finds the plain answers that are rated bad elsewhere, with their chats.

        No file counts as holding those. So they go as deleted text does, and come back likewise.
        """
        unread = unread_in(self._report) | earlier.mounts.intersection(self._report.bare_folders)
        is_blind = any(is_within(name, unread) for name in earlier.held.keys() - self.held.keys())
        is_blind |= any(  # a table of ratings, or its folder
            has_failed(name, self._report) or DAMAGED in reasons
            for name, reasons in self._report.skipped.items()
            if reader(name) in (*TABLES, None)
        )
        struck = set(
            earlier.struck if is_blind or is_rest else ()
        )  # a file out of sight may rate them
        judges = defaultdict[bytes, list[BadAnswers]](list)
        for file, objected in self._objected.items():
            for digest in self.held.get(file, ()):
                judges[digest].append(objected)
        for entry in self._usable:
            own = [*judges.get(entry.digest, ()), *filter(None, [self._rated_bad])]
            if own and entry.is_chat and isinstance(chat := self.read(entry), Chat):
                bad = set[int]().union(*(each.plain_in(chat) for each in own))
                struck.update(x.piece for at, x in answers(chat) if at in bad)
                struck.update([entry.digest] if bad else [])
        return struck

    def _repeats(
        self,
        earlier: Contents,
        changes: _Changes,
        tested: Tested | None,
        is_as_listed: Callable[[str], bool] | None,
    ) -> Repeats:
        """Gathers all that is not new."""
        seen = {x for source in earlier.sources for piece in source.pieces for x in piece.digests}
        earlier.shut -= seen | taught_over(x.answers for x in earlier.sources)
        left = {x for file, held in self.held.items() for x in earlier.held.get(file, set()) - held}
        ever, just = changes.edited_chats(self._lines.keys() - left)
        only, present = None, changes.present
        if is_as_listed:
            giving = filter(is_as_listed, self.held.keys() - earlier.sealed_files())
            whole = set[bytes]().union(*(self.held[file] for file in giving))
            only, self._listed = (changes.owed & present) | (whole - present), present | whole
        self.corrected = self._corrected(earlier, changes, seen)
        seen -= self._held_by_unvouched(earlier, changes)
        seen = (seen - self.corrected).union(tested or (), self.struck)
        earlier.withdrawn -= self.corrected
        # What the office has vouched for may be repeated, so it need not wait after an edit.
        due = changes.due.union(*(x.pieces for x in chain(*self.rows.values()) if x.is_insisted))
        return Repeats(seen, ever, earlier.withdrawn, present, just, only, due, earlier.shut)

    def _held_by_unvouched(self, earlier: Contents, changes: _Changes) -> set[bytes]:
        """Finds the answers that it insists on, and that only chats which get no round teach.

        Those are new, as they would be in a first reading.
        """
        rows = [*chain(*self.rows.values())]
        vouched = {name for row in rows if row.is_vouched for name in (row.digest, *row.pieces)}
        taught = [(x.digest, {y.digest for y in x.pieces}) for x in earlier.sources if x.is_chat]
        found = {piece for row in rows if row.is_insisted for piece in row.pieces}
        found &= set[bytes]().union(*(own for _, own in taught))
        found.difference_update(*(own for name, own in taught if name in vouched or own <= vouched))
        changes.known -= {x.digest for x in rows if x.is_insisted and found.intersection(x.pieces)}
        return found

    def _corrected(self, earlier: Contents, changes: _Changes, seen: set[bytes]) -> set[bytes]:
        """Finds the lines that are to be erased, and taught as they now are."""
        corrected = changes.corrections.found() & seen
        homes = dict(changes.strays.found(self._lines))
        corrected.update(*(piece.digests for piece in homes))
        reopened = changes.known.intersection(homes.values())
        for entry in (each for each in self._usable if each.digest in reopened):
            if isinstance(document := self.read(entry), Text):
                self._lines[entry.digest] = lines_of(document.text)
        changes.known -= reopened
        report = self._report
        unread = report.skipped.keys() | earlier.mounts.intersection(report.bare_folders)
        for name in earlier.held.keys() - self.held.keys():
            if is_within(name, unread):  # it may still spell them as they were taught
                corrected -= earlier.held[name]
        return corrected

    def _pick_new(self, repeats: Repeats, known: set[bytes]) -> None:
        """The lowest lots are held out. They come last, so that a repeat is trained on once."""
        usable, lines, self._usable, self._lines = self._usable, self._lines, [], {}
        usable.sort(key=lambda entry: self.families.rank(entry.digest), reverse=True)
        for entry in usable:
            repeats.has_waiting = False
            try:
                new = None if entry.digest in known else repeats
                entry = self._prepared(entry, self.read(entry), lines.pop(entry.digest), new)
            except AllDoubtful:
                self._uncount(entry)
            except Unusable as problem:
                self.skip(entry, str(problem))
            else:
                self.searched.append(entry)
                if repeats.has_waiting:
                    self._report.waiting.append(entry.named)
                if entry.size:
                    self.entries.append(entry)
        self._report.repeats += repeats.dropped
        self.boilerplate = repeats.boilerplate

    def documents(
        self, parts: list[list[Entry]], tags: Path, cores: int
    ) -> Generator[Iterator[tuple[Entry, Document]], None, None]:
        """Yields each part's as they are to be learnt. `tags` keeps the detector's work."""
        privacy = self._privacy
        self._report.replaced = None if privacy.keep_names else {}
        if privacy.keep_names or not self.entries:
            yield from (((x, _new_part(x, self.read(x))) for x in part) for part in parts)
            return
        # These take seconds to import.
        from splitlap.records.pseudonyms.claims_ahead import ClaimsAhead
        from splitlap.records.pseudonyms.detector import Detector, load_tagger
        from splitlap.records.pseudonyms.pseudonymiser import Pseudonymiser, known_names

        def replaced(part: list[Entry], is_shared: bool) -> Iterator[tuple[Entry, Document]]:
            found = helper.of(map(self._layouts, part)) if is_shared else repeat(None)
            for entry, claims in zip(part, found, strict=False):
                own, tables = phrases(document := self.read(entry)), self.tables(entry)
                layouts = [Layout(x.text, tables, x.previous) for x in own]
                shown = [[(x.start, len(x.text))] if entry.is_chat else entry.new for x in own]
                texts = names.replace(layouts, shown, entry.digest, claims)
                for why in names.doubts:
                    self._doubt(entry, why)
                taught = with_strings(document, texts)
                if isinstance(document, Chat) and isinstance(taught, Chat):
                    entry = entry._replace(replaced=where_replaced(document, taught))
                if entry.replaced != "nowhere" and entry.digest in self._plain:
                    self.altered[entry.named] = names.words
                    self._report.skip_judging(entry.file, entry.place)
                yield entry, taught
            kinds = Counter(kind for kind, _ in names.replaced.elements())
            self._report.replaced = dict(kinds.most_common())
            self.replaced.update(names.replaced)
            names.replaced.clear()

        def advance(characters: int) -> None:
            bar.set_postfix_str("" if characters else "looking up rare words", refresh=False)
            bar.update(characters)
            activity.advance("text", bar.n, size)
            self._on_progress()

        tagger, every = load_tagger(privacy.detector), partial(self._texts, self.searched)
        # Slow on purpose: in a very small segment, the few names are all that there is to guess.
        key = hashlib.scrypt(self._whole, salt=b"splitlap pseudonyms", n=2**14, r=8, p=4)
        unstudied, size = {x.digest: x for x in self.searched}, sum(map(len, every()))
        with (
            closing(Detector(tagger, tags)) as detector,
            closing(ClaimsAhead()) as helper,
            _progress_bar(size) as bar,
        ):
            names = Pseudonymiser(
                detector, known_names(listed_names(privacy)), key, kept_words(privacy)
            )
            for part, following in zip(parts, [*parts[1:], []], strict=True):
                # The last also has the documents with nothing new, whose names count.
                own = [*unstudied] if part is parts[-1] else [entry.digest for entry in part]
                texts = partial(self._texts, [*map(unstudied.pop, own)])
                names.study(texts, cores, advance, partial(self._texts, unstudied.values()))
                told = names.keep_labels(self.chats, every) if part is parts[0] else {}
                for entry in (each for each in self.entries if each.digest in told):
                    self._doubt(entry, told[entry.digest])
                # Replacing takes one core. After the first part the office times its box.
                is_shared = part is not parts[0] and cores > 1
                with detector.working_ahead(self._texts(following if is_shared else []), cores - 1):
                    yield replaced(part, is_shared)

    def _keep_doubts(self, earlier: Contents, present: set[bytes]) -> None:
        """Reports again what is to be checked in the documents that have no new text.

        One that was edited has the doubts of those that have left its file.
        """
        left = {file: earlier.held.get(file, set()) - held for file, held in self.held.items()}
        for why, doubted in self._doubts.items():
            edited = {file for file in left if left[file] & doubted}
            for entry in (each for each in self.searched if not each.size):
                inherits = entry.file in edited and entry.digest not in present
                if inherits or entry.digest in doubted:
                    self._doubt(entry, why)

    def _doubt(self, entry: Entry, why: str) -> None:
        self._doubts.setdefault(why, set()).add(entry.digest)
        self._report.skip(entry.file, why, entry.place)

    def _prepared(
        self, entry: Entry, document: Document, lines: list[Line], repeats: Repeats | None
    ) -> Entry:
        """Finds what is to be learnt of it. Without `repeats` that is nothing."""
        left_out = self._doubtful.lines_of(entry.digest, document)
        if isinstance(document, Chat):
            if any(self._in_english([text]) != [text] for _, text in strings(document)):
                raise Unusable(NOT_ENGLISH)
            if entry.digest in self.struck:
                self._report.skip(entry.file, RATED_ELSEWHERE, entry.place)
            part, fresh = repeats.new_answers(document) if repeats else (Chat(()), [])
            if self._is_unlisted(entry.digest):  # its later turns must not even be read
                end = max((at + 1 for at, x in answers(document) if x in fresh), default=0)
                part = Chat(part.messages[:end], part.tools if end else ())
            if repeats and len(fresh) < len(every := [each for _, each in answers(document)]):
                self._partly_taught[entry.digest] = tuple(every)
            entry = entry._replace(answers=tuple(fresh))
            whole: Document = part if part.messages else document
            has_news = bool(strings(part))
        else:
            texts = self._in_english(split_lines(document.text))
            if (whole := Text("".join(texts))) != document:
                if len(whole.text) <= (1 - MOST_FOREIGN) * len(document.text):
                    raise Unusable(NOT_ENGLISH)
                self._report.skip(entry.file, NOT_ENGLISH, f"sentences of {entry.place or 'it'}")
            if left_out:
                texts = ["" if at in left_out else text for at, text in enumerate(texts)]
                whole = Text("".join(texts))
            if self._is_unlisted(entry.digest):  # likewise its new lines
                is_new = (self._is_unlisted(*line.piece.digests) for line in lines)
                texts = ["" if new else text for new, text in zip(is_new, texts, strict=True)]
                whole = Text("".join(texts))
            entry = entry._replace(stretches=repeats.new_stretches(lines, texts) if repeats else ())
            if has_news := bool(entry.stretches):
                spelt = spellings(document.text, lines)
                self._spellings |= {name: spelt[name] for name in entry.pieces & spelt.keys()}
        entry = measured(entry, whole) if has_news else entry
        return entry if whole == document else self.write(entry, whole)

    def _is_unlisted(self, *digests: bytes) -> bool:
        return self._listed is not None and self._listed.isdisjoint(digests)

    def _in_english(self, lines: list[str]) -> list[str]:
        if self._privacy.keep_names:
            return lines
        from splitlap.records.pseudonyms.language import english_lines

        return english_lines(lines)

    def skip(self, entry: Entry, reason: str) -> None:
        """Takes back a document that was counted as read."""
        self._report.skip(entry.file, reason, entry.place)
        self._uncount(entry)

    def _uncount(self, entry: Entry) -> None:
        self._report.read[entry.file] = self._report.read.get(entry.file, 1) - 1
        if not self._report.read[entry.file]:
            del self._report.read[entry.file]

    def _texts(self, entries: Iterable[Entry]) -> Iterator[str]:
        """As the detector reads them."""
        return (layout.punctuated for entry in entries for layout in self._layouts(entry))

    def _layouts(self, entry: Entry) -> list[Layout]:
        tables = self.tables(entry)
        return [Layout(x.text, tables, x.previous) for x in phrases(self.read(entry))]

    def chats(self) -> Iterator[tuple[bytes, Chat]]:
        chats = ((entry.digest, self.read(entry)) for entry in self.searched if entry.is_chat)
        return ((name, each) for name, each in chats if isinstance(each, Chat))

    def read(self, entry: Entry) -> Document:
        self._on_progress()
        return msgspec.json.decode(self._load(entry.stored), type=Chat if entry.is_chat else Text)

    def tables(self, entry: Entry) -> list[Table]:
        """Those that any copy of it has, so that the order of the files decides nothing."""
        copies = map(self._load, self._tables.get(entry.digest, ()))
        return sorted({x for each in copies for x in msgspec.json.decode(each, type=list[Table])})

    def write(self, entry: Entry, document: Document) -> Entry:
        return entry._replace(stored=self._store(document))

    def _store(self, value: object) -> Stored:
        return self._scratch.tell(), self._scratch.write(msgspec.json.encode(value))

    def _load(self, stored: Stored) -> bytes:
        self._scratch.flush()
        return host.read_at(self._scratch, *reversed(stored))


def measured(entry: Entry, document: Document) -> Entry:
    """Fills in its `size` and `learnt`."""
    size = len(msgspec.json.encode(_new_part(entry, document)))
    if isinstance(document, Chat):
        said = strings(Chat(tuple(message for message in document.messages if message.taught)))
        return entry._replace(size=size, learnt=sum(len(text) for _, text in said))
    leads = sum(max(0, each.end - each.start - each.learnt) for each in entry.stretches)
    return entry._replace(size=size, learnt=size - leads)


def estimate(
    entries: list[Entry], recipe: Recipe, fewest: int = FEWEST_MICRO_BATCHES
) -> tuple[int, int, float]:
    """Returns roughly their micro-batches, their tokens that have a loss, and prose's share."""
    chats, row = (
        [entry for entry in entries if entry.is_chat],
        BYTES_A_TOKEN * recipe.sequence_length,
    )
    prose = sum(entry.size for entry in entries if not entry.is_chat) / row
    tight = sum(entry.size for entry in chats) / row
    loose = min(len(chats), fewest * recipe.micro_batch)
    whole = sum(len(entry.answers) for entry in chats)  # a long one is still one sequence
    sequences = prose + recipe.chat_epochs * max(min(tight, whole), loose)
    passes = entries + chats * (recipe.chat_epochs - 1)
    learnt = sum(entry.learnt / BYTES_A_TOKEN + len(entry.answers) for entry in passes)
    return ceil(sequences / recipe.micro_batch), ceil(learnt), prose / (sequences or 1)


def _new_part(entry: Entry, document: Document) -> Document:
    if isinstance(document, Chat):
        return document
    return Text("".join(document.text[start:end] for start, end in entry.new))


def _progress_bar(characters: int) -> "tqdm[Never]":
    seconds = 0.5 if sys.stderr.isatty() else 30  # a log needs few lines
    return tqdm(
        desc="Finding names",
        total=characters,
        unit=" characters",
        unit_scale=True,
        mininterval=seconds,
        miniters=0,
        maxinterval=60,
        delay=seconds,
    )
