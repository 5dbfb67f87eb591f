"""One pass over an office's folder, which writes its snapshot a part at a time.

Finding the names in a large folder takes hours, so the office trains on the parts that are ready.
The key, the held-out families and each part's documents are fixed before any name is looked for,
and follow from the text alone. The first part has all the held-out text. Each later one is added
as a reread's text is, so no number ever changes its meaning.
"""

import hashlib
from collections import Counter
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import partial
from itertools import chain
from math import ceil
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO, NamedTuple, Protocol, TypeVar

import msgspec
from msgspec.structs import replace

from splitlap.protocol.ledger import MOST_ADDED, Parts
from splitlap.records import packing
from splitlap.records.contents import Contents, Source
from splitlap.records.document import Document, Unusable
from splitlap.records.earlier_jobs import History
from splitlap.records.folder import Placed, require_text
from splitlap.records.held_out import Split, with_choice
from splitlap.records.intake import Intake, read_now
from splitlap.records.learnt import as_spelt, respelt, said, unlearnt
from splitlap.records.lines import Piece
from splitlap.records.new_names import name_keys
from splitlap.records.presence import Stamp, is_within
from splitlap.records.prose_tokens import ProseTokens
from splitlap.records.pseudonyms.options import Privacy, listed_names
from splitlap.records.report import NoUsableText, Report
from splitlap.records.rereading import Earlier
from splitlap.records.segment import Entry, Segment, estimate
from splitlap.records.shares import seen_shares
from splitlap.records.snapshot_file import NAMES_KEPT, TAGS, Manifest, Recipe, Writer
from splitlap.records.tokenising import Encoded, Passage, Tokeniser, Tokens
from splitlap.records.withheld import Tested, withheld

FIRST_PART = 2**20  # bytes to train on. Up to twice as many are not divided.
LARGEST_SHARE = 1 / 8  # of a later part, which is otherwise as large as all before it
SOME_NAMES = "some names"
PARTLY_LEARNT = (
    "has lines that a lost snapshot taught in part, which `max_epochs` leaves to a later job"
)


class Size(NamedTuple):
    """What an office tells the servers of its text before a job's first step."""

    per_epoch: int  # micro-batches
    tokens: int  # with a loss, in one epoch
    prose: float  # its share of the micro-batches


class Sealed(Protocol):
    manifest: Manifest
    rows: Tokens


S = TypeVar("S", bound=Sealed)


def privacy_mark(privacy: Privacy) -> str:
    listed = msgspec.json.encode(listed_names(privacy))
    return NAMES_KEPT if privacy.keep_names else hashlib.sha256(listed).hexdigest()


def divided(entries: list[Entry], split: Split, fits: Callable[[Entry], bool]) -> list[list[Entry]]:
    """Deals the documents by their digests, so that each part is a fair sample.

    The first must have something to train on, so it goes on until a document `fits` a sequence.
    """
    parts = [[entry for entry in entries if split.holds_out(entry)]]
    most, done, end = LARGEST_SHARE * sum(entry.size for entry in entries), 0, float(FIRST_PART)
    has_text = False
    for entry in sorted(entry for entry in entries if not split.holds_out(entry)):
        if done >= end and has_text:
            parts.append([])
            end = done + max(FIRST_PART, min(done, most))
        parts[-1].append(entry)
        done, has_text = done + entry.size, has_text or fits(entry)
    return parts


def _is_cut(chat: Source, struck: set[bytes]) -> bool:
    """A chat is erased whole, so its other answers must be prepared again."""
    return 0 < sum(piece.digest in struck for piece in chat.pieces) < len(chat.pieces)


@dataclass
class Reading:
    data: Path
    node_dir: Path
    recipe: Recipe
    tokeniser: Tokeniser
    cores: int
    privacy: Privacy
    columns: Sequence[str]
    on_progress: Callable[[], object]
    keeps_old: bool = False  # however little is new, when a file is first read in the job
    mark: str = ""  # of the names that all of the text was searched for
    lots: list[bytes] = field(default_factory=list)  # of each added document's family
    replaced: Counter[tuple[str, str]] = field(default_factory=Counter)  # by kind and original
    altered: dict[str, list[str]] = field(default_factory=dict)  # as in `Segment`

    def intake(self, known: dict[str, Stamp]) -> Intake:
        exclude = self.privacy.exclude
        return read_now(self.data, self.node_dir, self.columns, self.cores, known, exclude)

    def parts(
        self,
        intake: Intake,
        seal: Callable[[Callable[[Writer], None]], S],
        earlier: Earlier | None,
        history: History,
        choice: str | None = None,
        on_estimate: Callable[[Size], object] | None = None,
        is_rest: bool = False,
    ) -> Generator[S, None, None]:
        """Yields what `seal` makes of each part, which is written together with all before it.

        `choice` is that of held-out text, by a snapshot that this one is to equal.
        If it `is_rest` of the reading of `earlier`, it erases nothing and adds only what that owes.
        """
        return _Pass(self, intake, earlier, history, choice, is_rest).parts(seal, on_estimate)


class _Pass:
    def __init__(
        self,
        reading: Reading,
        intake: Intake,
        earlier: Earlier | None,
        history: History,
        choice: str | None,
        is_rest: bool,
    ) -> None:
        self.reading, self.earlier, self.history = reading, earlier, history
        self.listed, self.report, self.found = intake
        self.choice, self.is_rest = choice, is_rest
        self.contents = earlier.contents if earlier else Contents()
        self.had = 0  # tokens that were there before this reading
        if earlier and earlier.sequences is not None:
            self.had = max(1, earlier.sequences.size)
        self.split: Split | None = None  # it is chosen as late as it can be

    def parts(
        self,
        seal: Callable[[Callable[[Writer], None]], S],
        on_estimate: Callable[[Size], object] | None,
    ) -> Generator[S, None, None]:
        reading, folder = self.reading, (self.reading.node_dir / TAGS).parent
        with TemporaryFile(dir=folder) as texts, TemporaryFile(dir=folder) as tokens:
            self._read(texts)
            reading.replaced, is_slow = self.segment.replaced, not reading.privacy.keep_names
            reading.altered = self.segment.altered
            has_given = self._split_the_unread()
            entries, taught = self._without_learnt()
            if on_estimate and is_slow and (size := estimate(taught, reading.recipe))[0]:
                on_estimate(Size(*size))
            parts = [entries]
            if is_slow and sum(entry.size for entry in entries) > 2 * FIRST_PART:
                self.split = self.split or self._choose(entries)
                parts = divided(entries, self.split, self._fits)
            yield from self._written(parts, tokens, seal, 0 if has_given else self.had)

    def _read(self, texts: IO[bytes]) -> None:
        """Reads the folder into `segment`, and brings the contents up to date with it."""
        reading, earlier, contents = self.reading, self.earlier, self.contents
        tested = self._begin()
        spellings = self.history.spellings
        if self.had and contents.learnt:
            spellings = dict(contents.spellings)
        self.back = earlier.unlearnt if earlier else set()  # withdrawn before it was learnt
        found = tested.noting_copies(self.found)
        segment = self.segment = Segment(
            texts,
            found if self.is_rest else self._required(found),
            self.report,
            contents,
            reading.privacy,
            reading.tokeniser.without_controls,  # or pseudonyms would take a word in one for a name
            reading.on_progress,
            earlier.indents(reading.tokeniser) if earlier and contents.unrecorded else {},
            tested,
            partial(contents.is_as_listed, listed=self.listed) if self.is_rest else None,
            self.back,
        )
        self.owed = contents.owed or set()  # which includes old text that was drawn for replay
        self.unread, finds = contents.unread, (self.listed, segment.held, segment.unread)
        contents.take_reading(reading.data, *finds, reading.columns, self.report, self.is_rest)
        contents.strike(segment.struck)
        contents.rows = {x: own for x, own in contents.rows.items() if x in contents.held}
        contents.rows |= {x: own for x, own in segment.rows.items() if self._takes_rows_of(x)}
        self.is_afresh = not (self.had or contents.sources)
        if self.is_afresh:
            for before in self.history.last, seen_shares(reading.data, reading.node_dir):
                contents.await_shares(before, reading.data, self.report)
        if earlier:
            earlier.corrected = segment.corrected
            earlier.recalled = {x.digest for x in contents.sources if _is_cut(x, segment.struck)}
            for name in (x for x, own in segment.held.items() if own & earlier.begun):
                self.report.skip(name, PARTLY_LEARNT)
        contents.learnt = self._still_learnt(spellings)
        if earlier and self.is_rest:
            self.report.go_on_from(earlier.manifest.report, contents.held)

    def _takes_rows_of(self, file: str) -> bool:
        """The rest of a reading goes by the files as they were listed."""
        return not self.is_rest or file not in self.contents.rows

    def _begin(self) -> Tested:
        reading, contents, privacy = self.reading, self.contents, self.reading.privacy
        tested = withheld(privacy, reading.columns, reading.tokeniser.without_controls)
        if self.earlier:
            self.earlier.tested = tested
            self.history.add(self.earlier.manifest, contents)
            self.history.is_blind = self.earlier.manifest.is_blind
        if not self.is_rest:
            contents.tested, contents.patterns = tested.mark, privacy.exclude
        names = set(name_keys(listed_names(privacy)))
        contents.names = names & contents.names if self.had else names
        # The list may be edited during the search, or have been since an earlier part.
        is_whole = privacy.keep_names or contents.names == names
        reading.mark = privacy_mark(privacy) if is_whole else SOME_NAMES
        return tested

    def _still_learnt(self, spellings: dict[bytes, int]) -> set[bytes]:
        """What has left the folder may be taught over, so it is new if it comes back."""
        contents, history, segment = self.contents, self.history, self.segment
        learnt = contents.learnt - segment.corrected if self.had else history.learnt or set()
        spellings = as_spelt(segment, () if self.had else history.old_spellings) | spellings
        learnt = learnt - respelt(segment.entries, spellings, contents.spellings)
        awaited = (x for x in history.last.held if is_within(x, contents.unread))
        homes = chain(contents.held.values(), map(history.last.held_by, awaited))
        return {name for own in homes for name in own & learnt}

    def _choose(self, entries: list[Entry]) -> Split:
        families, insisted = self.segment.families, self.segment.insisted
        return Split(families, self.had, self.history, self.choice, self.report, entries, insisted)

    def _split_the_unread(self) -> bool:
        """Text that was read before has given its held-out share. Tells whether there is any."""
        entries = self.segment.entries
        if self.is_rest:
            first = [x for x in entries if is_within(x.file, self.unread)]
        elif self.had and self.owed:
            first = [x for x in entries if self.owed.isdisjoint(x.pieces)]
        else:
            return False
        self.split = self._choose(first)
        was_held = {name for name in self.back if not self.contents.erased[name][1]}
        self.split.hold_out(x for x in entries if was_held and x.pieces <= was_held)
        return len(first) < len(entries)

    def _without_learnt(self) -> tuple[list[Entry], list[Entry]]:
        """Leaves out what the starting model knows. Returns all that stays, and what is taught."""
        segment, contents, history = self.segment, self.contents, self.history
        entries, replay = segment.entries, self.reading.recipe.replay
        if replay is None or not history.start:
            return entries, entries
        # What is held out is a sample of the old text too, so scores count its fading.
        split = self.split = self.split if self.had else self._choose(entries)
        held = [each for each in entries if split and split.holds_out(each)]
        rest = [each for each in entries if not (split and split.holds_out(each))]
        firsts = {x.digest for x in rest if self.is_afresh or is_within(x.file, self.unread)}
        how = replay, history.start, firsts if self.reading.keeps_old else ()
        taught, sizes = unlearnt(segment, rest, contents.learnt - self.owed, *how)
        if not self.had:
            self.report.novelty = sizes
        contents.common |= set(said(segment, held)).intersection(said(segment, rest))
        self.report.lacks_record = history.learnt is None
        return taught + held, taught

    def _written(
        self,
        parts: list[list[Entry]],
        tokens: IO[bytes],
        seal: Callable[[Callable[[Writer], None]], S],
        had: int,
    ) -> Generator[S, None, None]:
        reading, contents, report = self.reading, self.contents, self.report
        chats, is_first = [sum(x.is_chat for x in each) for each in parts], not self.earlier
        replaced = self.segment.documents(parts, reading.node_dir / TAGS, reading.cores)
        with closing(replaced):
            for at, documents in enumerate(replaced):
                waiting = [entry for each in parts[at + 1 :] for entry in each]
                share = chats[at] / max(1, sum(chats))
                part = _Part(reading, self.segment, contents, report, waiting, share, self.history)
                spool = packing.Spool(tokens, part.encode(documents), len(contents.sources) + 1)
                split = self.split = self.split or self._choose(part.entries)
                has_other = self.earlier or (report.novelty and report.novelty[-1])
                if not has_other and all(map(split.holds_out, part.entries)):
                    raise NoUsableText(reading.data, report)
                yield (last := seal(partial(part.write, spool, split, had, self.earlier, is_first)))
                self.earlier, had = Earlier(last.manifest, contents, last.rows, is_current=True), 0

    def _required(self, found: Iterator[Placed]) -> Iterator[Placed]:
        yield from found
        require_text(self.reading.data, self.report)

    def _fits(self, entry: Entry) -> bool:
        tokeniser, length = self.reading.tokeniser, self.reading.recipe.sequence_length
        with suppress(Unusable):
            return bool(tokeniser.lay_out(self.segment.read(entry), length))
        return False


@dataclass
class _Part:
    reading: Reading
    segment: Segment
    contents: Contents
    report: Report
    waiting: list[Entry]  # the documents of later parts
    share_of_chats: float
    history: History
    entries: list[Entry] = field(default_factory=list)  # its own that the model can learn
    longest_example: int = 0

    def encode(self, documents: Iterable[tuple[Entry, Document]]) -> Iterator[Encoded]:
        """Adds each document to the contents, and marks the leads and gaps in its tokens."""
        tokeniser, families = self.reading.tokeniser, self.segment.families
        prose = ProseTokens(tokeniser)
        for at, tokens in enumerate(
            tokeniser.encode_all(self._laid_out(documents), self.reading.cores)
        ):
            entry = self.entries[at]
            pieces = [Piece(answer.piece, 0, True) for answer in entry.answers]
            if not isinstance(tokens, list):
                tokens, pieces = prose.mark(tokens, entry.stretches)
            marks = b"".join(sorted(families.sentences[entry.digest]))
            self.contents.sources.append(
                Source(entry.digest, entry.is_chat, pieces, entry.answers, marks, entry.replaced)
            )
            self.reading.lots.append(families.of[entry.digest].lot)
            yield tokens

    def _laid_out(self, documents: Iterable[tuple[Entry, Document]]) -> Iterator[Passage]:
        for entry, document in documents:
            try:
                passage = self.reading.tokeniser.lay_out(document, self.reading.recipe.longest)
            except Unusable as problem:
                self.segment.skip(entry, str(problem))
            else:
                self.entries.append(entry)
                if reason := self.reading.tokeniser.left_out_of(document):
                    self.report.skip(entry.file, reason, entry.place)
                for example in passage if isinstance(passage, list) else ():
                    self.longest_example = max(self.longest_example, len(example) - 1)
                yield passage

    def write(
        self,
        spool: packing.Spool,
        split: Split,
        had: int,
        earlier: Earlier | None,
        is_first: bool,
        writer: Writer,
    ) -> None:
        """Writes it after `earlier`, which `had` so many tokens before this reading."""
        recipe, tokeniser = self.reading.recipe, self.reading.tokeniser
        if self.segment.families.main or self.history.is_blind:
            had = 0  # or the start of a bare note is held out
        fewest = ceil(packing.FEWEST_MICRO_BATCHES * recipe.micro_batch * self.share_of_chats) or 1
        sides = split.sides(self.entries)
        rows, held = packing.pack_both(spool, sides, had, recipe.sequence_length, fewest, tokeniser)
        # If the earlier sequences are copied, they take all of `held` with them.
        before = earlier and earlier.copy(writer, tokeniser, held)
        training, held_out = writer.add_part(rows), writer.add_part(held)
        digest = writer.digest(recipe, training)
        digest = digest if earlier else self.history.ordered(digest, recipe.chat_epochs)
        made = Manifest(
            recipe,
            with_choice(digest, split.choice),
            training,
            held_out,
            self.report,
            self.reading.mark,
            tokeniser.stops,
            lacks_history=split.lacks_history,
            longest_example=self.longest_example,
        )
        if self.waiting:
            own = estimate([self.entries[at] for at in sides[0]], recipe, 0)[0]
            error = (made.micro_batches(training) + 1) / (own + 1)
            made = replace(made, pending=ceil(error * estimate(self.waiting, recipe, 0)[0]) or 1)
        elif (awaited := self.contents.awaited) or self.contents.recalled:
            ready = [training, *([before.training, *before.later] if before else [])]
            each = sum(map(made.micro_batches, ready)) / max(1, len(self.contents.held))
            made = replace(made, pending=min(ceil(each * len(awaited)) or 1, MOST_ADDED - 1))
        if earlier and before:
            made = earlier.joined(before, made)
        if is_first:
            added = sum(map(made.micro_batches, made.later))
            made = replace(made, parts=Parts(len(made.rereads), added))
        # A chat that is listed there counts as taught, if this reading is broken off.
        unsealed, chats = {entry.digest for entry in self.waiting}, self.contents.chats
        chats = {name: each for name, each in chats.items() if name not in unsealed}
        owed = (self.contents.owed or set()).union(*(entry.pieces for entry in self.waiting))
        awaited = set() if self.waiting else self.contents.awaited
        for number, source in enumerate(self.contents.sources, 1):
            if any(piece.digests & self.segment.boilerplate for piece in source.pieces):
                self.contents.stock.add(number)
        contents = replace(self.contents, chats=chats, owed=owed, awaited=awaited)
        writer.finish(replace(made, start=self.history.start), contents)
