"""An office's text, tokenised once, so that a micro-batch's index always means the same tokens."""

import hashlib
import logging
import mmap
import os
import sqlite3
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO, Literal, NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.positions import longest_input
from splitlap.lengths import LONGEST_DERIVED, count_long
from splitlap.profiles import ChatCounts
from splitlap.protocol.ledger import Account, Rereads, number
from splitlap.protocol.ranges import Ranges
from splitlap.records import packing
from splitlap.records.contents import Contents, Source, Stamp, differences, stamps
from splitlap.records.documents import Document, Unusable
from splitlap.records.earlier_jobs import History, history_of
from splitlap.records.early import EarlyReading, read_now
from splitlap.records.excluded_later import excluded_among, files_in
from splitlap.records.folder import read_with_skipped_rows
from splitlap.records.formats.found import NEEDS
from splitlap.records.formats.readers import reader
from splitlap.records.held_out import choice_in, report_on, split, with_choice
from splitlap.records.lines import Piece
from splitlap.records.prose_tokens import ProseTokens
from splitlap.records.pseudonyms.options import PSEUDONYMS, Privacy, listed_names
from splitlap.records.report import NoUsableText, Report, some
from splitlap.records.rereading import Earlier, lost
from splitlap.records.segment import BYTES_A_TOKEN, Entry, Segment
from splitlap.records.snapshot_file import ACCEPTED as ACCEPTED
from splitlap.records.snapshot_file import (
    FORMAT,
    NAMES_KEPT,
    Damaged,
    Manifest,
    Recipe,
    Writer,
    insisting,
    open_verified,
    read_accepted,
    shuffled,
)
from splitlap.records.tokenising import NO_LOSS, Encoded, Passage, Tokeniser, Tokens
from splitlap.storage.files import (
    encode_sealed,
    locked,
    make_folder,
    sync_folder,
    write_file,
)
from splitlap.text import counted, printable

T = TypeVar("T")
Reread = Literal["", "changes", "all"]  # "all": none of the folder was learnt under this name
Batch = tuple[NDArray[np.int64], NDArray[np.int64]]

IGNORED_LABEL = -100
ID_BITS = ~(NO_LOSS | packing.OPENS | packing.LEAD | packing.GOES_ON)
SNAPSHOT = Path("snapshot/tokens.bin")
TAGS = SNAPSHOT.with_name("tags.sqlite")
MOST_GAPS = 1500  # in the ledger, which each gap slows. Further empty micro-batches are sent.
SAMPLE_TOKENS = 160
PSEUDONYM_GROWTH = 1.05
TOKENIZER_FILES = ("tokenizer.json", "vocab.json", "merges.txt", "tokenizer.model")
BLIND = (
    "This office has lost its record of what it taught in this job, so it teaches nothing more "
    "until the next. To add the whole folder now, though some of it may then be learnt twice, "
    "start `client` with --reread-all."
)
ONLY_WHOLE = (
    "{} is excluded, but release 0.1.0 made this job's snapshot, so it can only be withdrawn "
    "whole. To do that, start `client` with --reread."
)
NO_HISTORY = (
    "This office has no record of an earlier job, so it cannot tell what the starting model has "
    "learnt of its text. It trains and scores as usual, but a rise over the starting model's loss "
    "ends the job only if it goes beyond the base model's."
)

log = logging.getLogger(__name__)


class Size(NamedTuple):
    """What an office tells the servers of its text before a job's first step."""

    per_epoch: int  # micro-batches
    tokens: int  # with a loss, in one epoch
    long_chats: ChatCounts


class Decoded(NamedTuple):
    text: str
    learnt: str  # the part of the text that has a loss
    marked: str  # safe to print, with the other parts in ⟦brackets⟧
    held_out: bool


class Snapshot:
    def __init__(self, path: Path) -> None:
        self.manifest, self._content = manifest, _ = insisting(lambda: open_verified(path))
        self.recipe, self._made_at = manifest.recipe, path.stat().st_mtime_ns
        self.digest, self.size = manifest.digest, len(self._content)
        self.report, self.privacy = manifest.report, manifest.privacy
        # By kind and original. Only a new snapshot has these: real names are not stored.
        self.replaced: Counter[tuple[str, str]] = Counter()
        self.lots: list[bytes] = []  # of each added document's family; not stored either
        self.is_fresh = False  # just made, with no usable one before it
        self._parts = manifest.training, *manifest.later
        again = self.recipe.chat_epochs - 1
        # With a loss, in one epoch.
        self.tokens = sum(part.tokens + again * part.chat_tokens for part in self._parts)
        self.per_epoch = manifest.micro_batches(manifest.training)
        rows, width = manifest.rows, self.recipe.sequence_length + 1
        self.rows = np.frombuffer(self._content, "<u4", rows * width).reshape(rows, width)
        held = manifest.held_out
        firsts = np.concatenate([part.firsts for part in (*self._parts, held)])
        self._bounds = np.append(np.sort(firsts), rows)  # between sequences, in rows
        self._hold_out(self.rows[held.start : held.start + held.sequences])

    @classmethod
    def load(cls, node_dir: Path) -> "Snapshot":
        try:
            return cls(node_dir / SNAPSHOT)
        except (Damaged, OSError) as error:
            raise UserError(
                f"{node_dir} has no whole snapshot of its text. Start that client to make one."
            ) from error

    def leave_taught_unscored(self, node_dir: Path, job_dir: Path) -> None:
        """Takes the loss off held-out text that earlier jobs may have taught. The file stays."""
        documents = history_of(node_dir, job_dir).taught_among_held_out(self.manifest)
        part, spans = self.manifest.held_out, self.manifest.owners()
        held = self.rows[part.start : part.start + part.sequences].copy()
        for first, end in spans[np.isin(spans[:, 0], documents), 1:] - part.start * held.shape[1]:
            held.reshape(-1)[max(0, first) : max(0, end)] |= NO_LOSS
        self._hold_out(held)

    def _hold_out(self, rows: Tokens) -> None:
        self._held, firsts = rows, self.manifest.held_out.firsts
        every = {at: self._sequence(at) for at in firsts[shuffled(0, len(firsts), 0, 0)]}
        scored = {at: each.tobytes() for at, each in every.items() if (each[1:] < NO_LOSS).any()}
        self._held_at = np.array([*scored], np.int64)
        self.held_out = -(-len(scored) // self.recipe.micro_batch)
        self.held_out_digest = hashlib.sha256(b"".join(scored.values())).hexdigest()[:16]

    def long_chats(self) -> list[int]:
        """Returns the lengths of the chats that fill several rows, with the end of their turn."""
        firsts = self._bounds[:-1][np.diff(self._bounds) > 1]
        return [len(self._sequence(first)) for first in firsts]

    def measure(self) -> Size:
        counts = count_long(self.long_chats(), self.recipe.sequence_length)
        return Size(self.per_epoch, self.tokens, counts)

    def account(self, epochs: int) -> Account:
        """What the servers are told of it."""
        manifest, per_epoch, size = self.manifest, self.per_epoch, self.recipe.micro_batch
        gone, emptied, first = Ranges(), [], 0
        for part in self._parts:
            for epoch in range(epochs if part.lost or (manifest.empty and manifest.rereads) else 0):
                start = number(per_epoch, epoch, first)
                if part.lost:
                    gone |= Ranges((start, start + part.lost))
                empty = np.isin(manifest.order(part, epoch), manifest.empty)
                empty = np.append(empty, np.ones(-len(empty) % size, bool)).reshape(-1, size)
                emptied += (start + np.flatnonzero(empty.all(1))).tolist()
            first += manifest.micro_batches(part)
        withdrawn = gone | Ranges(Ranges.of(emptied).edges[-2 * MOST_GAPS :])
        rereads = Rereads(manifest.rereads, first - per_epoch, withdrawn)
        return Account(self.digest, per_epoch, rereads=rereads)

    def batch(self, epoch: int, index: int) -> Batch:
        """Inputs and shifted labels."""
        return self._gather(self.manifest.rows_of(epoch, index))

    def held_out_batch(self, index: int) -> Batch:
        """The order is shuffled, so the first few batches are a fair sample."""
        return self._gather(self._held_rows(index))

    def opens(self, epoch: int, index: int) -> NDArray[np.bool_]:
        """For each input of that batch, whether a chat begins there. Release 0.1.0 marked none."""
        return self._opens(self.manifest.rows_of(epoch, index))

    def held_out_opens(self, index: int) -> NDArray[np.bool_]:
        return self._opens(self._held_rows(index))

    def owners(self, epoch: int, index: int) -> packing.Indices:
        """Numbers the document of each label in that batch."""
        return self._owners(self.manifest.rows_of(epoch, index))

    def held_out_owners(self, index: int) -> packing.Indices:
        return self._owners(self._held_rows(index))

    def _owners(self, rows: packing.Indices) -> packing.Indices:
        spans, width = self.manifest.owners(), self.rows.shape[1]
        columns = np.arange(1, self._tokens(rows).shape[1])
        places = np.resize(rows, self.recipe.micro_batch)[:, None] * width + columns
        return np.take(spans[:, 0], np.searchsorted(spans[:, 1], places, "right") - 1)

    def differences(self, data: Path, node_dir: Path, exclude: Sequence[str] = ()) -> str:
        """How the folder has changed since it was last read. Empty if that changes nothing."""
        if self.manifest.is_blind:
            return ""
        known = self.manifest.read_contents().files if self.manifest.contents else {}
        try:
            now = stamps(data, node_dir, known, exclude)
        except UserError:
            return f"{printable(str(data))} cannot be read"
        if not self.manifest.contents:  # release 0.1.0 kept only names
            older = {name: each for name, each in now.items() if each.modified <= self._made_at}
            names = filter(reader, [*self.report.read, *self.report.skipped])
            known = {name: older.get(name, Stamp(0, 0, b"")) for name in names}
        return differences(known, now)

    def is_outdated(
        self, data: Path, node_dir: Path, columns: Sequence[str], exclude: Sequence[str] = ()
    ) -> bool:
        if any(why.startswith(NEEDS) for each in self.report.skipped.values() for why in each):
            return True  # that program may have been installed since
        chosen = self.manifest.read_contents().columns if self.manifest.contents else columns
        return tuple(chosen) != tuple(columns) or bool(self.differences(data, node_dir, exclude))

    def note_accepted(self, job_dir: Path) -> None:
        """A copy of the manifest, which tells what was learnt if the snapshot is lost."""
        if self.manifest.contents:
            with suppress(OSError):
                write_file(job_dir / ACCEPTED, encode_sealed(self.manifest))

    def describe(self) -> str:
        """What was read, what was skipped and why, and how much will be trained on."""
        if self.manifest.is_blind:
            return BLIND
        held = self.manifest.held_out
        lines = [str(self.report), *[NO_HISTORY] * self.manifest.lacks_history]
        if self.report.repeats:
            lines.append(f"Dropped {counted(self.report.repeats, 'repeated passage')}.")
        if self.report.replaced is None:
            lines.append("Names and numbers are kept as they are written.")
        else:
            kinds = ", ".join(f"{kind} {count:,}" for kind, count in self.report.replaced.items())
            lines.append(f"Replaced with pseudonyms: {kinds or 'nothing'}.")
        lines.append(
            f"Training on {counted(self.tokens, 'token')} an epoch. Holding out "
            f"{counted(held.documents, 'document')} ({counted(held.tokens, 'token')}) "
            "to measure the loss."
        )
        return "\n".join(lines)

    def describe_replaced(self, most: int | None = None) -> str:
        """The commonest originals of each kind. They are for the office's eyes, never for a log."""
        by_kind = defaultdict(list)
        for (kind, original), count in self.replaced.most_common():
            by_kind[kind].append(printable(original) + f" ({count:,})" * (count > 1))
        lines = []
        for kind, originals in by_kind.items():
            shown = originals[:most]
            more = len(originals) - len(shown)
            lines.append(
                f"Replaced {kind}: {'; '.join(shown)}" + f"; and {more:,} more" * bool(more)
            )
        return "".join(f"{line}\n\n" for line in lines)

    def sequences(self, model_folder: Path) -> Iterator[Decoded]:
        """Every sequence as text, without its padding."""
        tokeniser, held = Tokeniser(model_folder), self.manifest.held_out
        for index in self._filled():
            row = self._sequence(index)
            filled = np.flatnonzero(row != tokeniser.end_of_text | NO_LOSS)
            tokens = row[: filled.max(initial=0) + 1].copy()
            tokens[0] |= NO_LOSS  # nothing comes before it
            yield _decoded(tokens, tokeniser, bool(0 <= index - held.start < held.sequences))

    def sample_text(self, model_folder: Path) -> str:
        """The start of one training sequence. Text that is read but not learnt is in ⟦brackets⟧."""
        if not len(filled := self._filled()):
            return ""
        row = self._sequence(filled[0]).copy()
        row[0] |= NO_LOSS
        learnt = np.flatnonzero(row < NO_LOSS)
        shown = row[max(0, learnt[0] - SAMPLE_TOKENS // 2) : learnt[-1] + 1][:SAMPLE_TOKENS]
        return _decoded(shown, Tokeniser(model_folder), held_out=False).marked

    def _filled(self) -> packing.Indices:
        return np.setdiff1d(self._bounds[:-1], self.manifest.empty)

    def _sequence(self, first: int) -> Tokens:
        """Returns the one that begins in that row. A long chat ends with its last label."""
        end, held = self._bounds[np.searchsorted(self._bounds, first) + 1], self.manifest.held_out
        is_held = 0 <= first - held.start < held.sequences
        rows = (
            self._held[first - held.start : end - held.start] if is_held else self.rows[first:end]
        )
        used = np.flatnonzero(rows < NO_LOSS).max(initial=0) + 1
        return rows.reshape(-1)[: max(used, rows.shape[1])]

    def _held_rows(self, index: int) -> packing.Indices:
        size = self.recipe.micro_batch
        return self._held_at[index * size : (index + 1) * size]

    def _tokens(self, rows: packing.Indices) -> Tokens:
        sequences = [*map(self._sequence, rows)]
        width = max(map(len, sequences), default=self.rows.shape[1])
        tokens = np.full((self.recipe.micro_batch, width), NO_LOSS)
        for row, sequence in zip(tokens, sequences, strict=False):
            row[: len(sequence)] = sequence
        self._content.madvise(mmap.MADV_DONTNEED)  # or resident memory grows to the file's size
        return tokens

    def _opens(self, rows: packing.Indices) -> NDArray[np.bool_]:
        return (self._tokens(rows)[:, :-1] & packing.OPENS).astype(bool)

    def _gather(self, rows: packing.Indices) -> Batch:
        tokens = self._tokens(rows)
        ids = (tokens & ID_BITS).astype(np.int64)
        return ids[:, :-1].copy(), np.where(tokens[:, 1:] < NO_LOSS, ids[:, 1:], IGNORED_LABEL)


def open_snapshot(
    data: Path,
    node_dir: Path,
    model_folder: Path,
    job: Job,
    cores: int | None = None,
    tokeniser: Tokeniser | None = None,
    privacy: Privacy = PSEUDONYMS,
    columns: Sequence[str] = (),
    keep: bool = True,
    on_estimate: Callable[[Size], object] | None = None,
    job_dir: Path | None = None,
    reread: Reread = "",
    other: Account | None = None,
    early: EarlyReading | None = None,
    on_progress: Callable[[], object] = lambda: None,
    choice: str | None = None,
) -> Snapshot:
    """The snapshot in `node_dir`. `data` is read only if there is no good one for this job.

    Without `keep`, a new one lasts only as long as the result, and so does not pin the text.
    `on_estimate` hears an epoch's micro-batches and tokens, roughly, before names are looked for.
    `on_progress` may raise to break off that search, whose work so far is kept.
    With `reread` it is brought up to date with `data`. `other` is the servers' account of this
    office, if they have found that it is of other text than this snapshot. `early` stands in for
    `data` while it is open. `choice` is the one of held-out text that the servers have on record.
    """
    train, job_dir = job.train, job_dir or node_dir
    path, recipe = job_dir / SNAPSHOT, _recipe(job, model_folder)
    with _writing_in(node_dir):
        make_folder(path.parent)
        earlier, kept = None, _kept(path, recipe, train.sequence_length is None)
        if choice and not (kept and choice_in(kept.digest) == choice):
            kept = other = None  # the choice may be all that differs
        else:
            choice = None
        if kept:
            _require_privacy(kept, privacy, path)
            if excluded := excluded_among(files_in(kept.manifest), data, privacy.exclude):
                if kept.manifest.contents:
                    tokeniser = tokeniser or Tokeniser(model_folder)
                    kept = _without_files(kept, excluded, path, tokeniser, keep)
                elif not reread:
                    raise UserError(ONLY_WHOLE.format(min(excluded)))
            if kept.manifest.is_blind and reread == "all":
                other = other or kept.account(train.epochs)
            if not (
                other or (reread and kept.is_outdated(data, node_dir, columns, privacy.exclude))
            ):
                return kept
            if kept.manifest.contents:  # one of release 0.1.0 can only be given up
                earlier = Earlier(kept.manifest, kept.manifest.read_contents(), kept.rows)
        if other:
            earlier = lost(other, train.epochs, read_accepted(job_dir), recipe, reread == "all")
        cores = cores or len(os.sched_getaffinity(0))
        tokeniser = tokeniser or Tokeniser(model_folder)
        goes_on = job.model.start_from or job.model.start_digest
        history = history_of(node_dir, job_dir) if goes_on else History()
        history.is_lacking = bool(job.model.start_is_export) and not (history.taught or choice)
        reading = _Reading(
            data, node_dir, recipe, tokeniser, cores, privacy, columns, early, history, choice
        )
        snapshot, replaced = _written(
            path, keep, lambda to: reading.write(to, path.parent, earlier, on_estimate, on_progress)
        )
        snapshot.replaced, snapshot.lots, snapshot.is_fresh = replaced, reading.lots, not kept
        return snapshot


def _recipe(job: Job, model_folder: Path) -> Recipe:
    """Until the job has its length, a snapshot takes every chat that a derived one might hold."""
    train, tokenizer = job.train, _tokenizer_digest(model_folder)
    most = min(LONGEST_DERIVED, longest_input(model_folder) or LONGEST_DERIVED)
    longest = train.sequence_length or most
    shape = train.length, train.micro_batch, job.seed, longest * (longest > train.length)
    return Recipe(FORMAT, tokenizer, *shape, train.chat_epochs)


def _written(path: Path, keep: bool, write: Callable[[Writer], T]) -> tuple[Snapshot, T]:
    """Opens what `write` writes, and with `keep` puts it in the place of the one at `path`."""
    partial = path.with_suffix(".partial")
    try:
        with _private_file(partial) as file:
            result = write(Writer(file))
        snapshot = Snapshot(partial)
        if keep:
            partial.replace(path)
            sync_folder(path.parent)
        return snapshot, result
    finally:
        partial.unlink(missing_ok=True)


def _without_files(
    kept: Snapshot, files: set[str], path: Path, tokeniser: Tokeniser, keep: bool
) -> Snapshot:
    if keep:
        log.warning(
            "Withdrawing %s (%s). Lines that other files also hold stay, and so does what the "
            "model has learnt.",
            counted(len(files), "excluded file"),
            some(files),
        )
    earlier = Earlier(kept.manifest, kept.manifest.read_contents(), kept.rows)
    return _written(path, keep, lambda to: earlier.write_without(files, to, tokeniser))[0]


def find_names_ahead(
    data: Path, node_dir: Path, cores: int | None, privacy: Privacy, columns: Sequence[str] = ()
) -> Report:
    """Does the slow part of `open_snapshot`, which needs no job and does not pin the text."""
    cores, report = cores or len(os.sched_getaffinity(0)), Report()
    with _writing_in(node_dir), TemporaryFile(dir=node_dir / SNAPSHOT.parent) as texts:
        found = read_with_skipped_rows(data, report, node_dir, columns, cores, privacy.exclude)
        segment = Segment(texts, found, report, Contents(), privacy)
        with closing(segment.documents(node_dir / TAGS, cores)) as documents:
            if next(documents, None) is None:  # the first comes when all have been searched
                raise NoUsableText(data, report)
    return report


@dataclass
class _Reading:
    """One pass over the folder, which makes one segment."""

    data: Path
    node_dir: Path
    recipe: Recipe
    tokeniser: Tokeniser
    cores: int
    privacy: Privacy
    columns: Sequence[str]
    early: EarlyReading | None
    history: History
    choice: str | None  # of held-out text, by a lost snapshot that this one is to equal
    entries: list[Entry] = field(default_factory=list)  # the documents that the model can learn
    lots: list[bytes] = field(default_factory=list)  # of their families
    longest_example: int = 0

    def write(
        self,
        writer: Writer,
        scratch: Path,
        earlier: Earlier | None,
        on_estimate: Callable[[Size], object] | None,
        on_progress: Callable[[], object],
    ) -> Counter[tuple[str, str]]:
        """Returns what was replaced."""
        recipe, contents = self.recipe, earlier.contents if earlier else Contents()
        files, report, found = (self.early and self.early.take()) or read_now(
            self.data, self.node_dir, self.columns, self.cores, contents.files, self.privacy.exclude
        )
        if earlier:
            self.history.add(earlier.manifest, contents)
        if earlier and earlier.manifest.is_blind:
            found = iter(())
        with TemporaryFile(dir=scratch) as texts, TemporaryFile(dir=scratch) as tokens:
            # Before pseudonyms, which would take the word inside a control token for a name.
            screen = self.tokeniser.without_controls
            segment = Segment(texts, found, report, contents, self.privacy, screen)
            contents.take_reading(files, segment.held, segment.unread, self.columns, report)
            size = segment.estimate(recipe.sequence_length, recipe.micro_batch, recipe.chat_epochs)
            if on_estimate and size[0] and not self.privacy.keep_names:
                counts = count_long(self._chat_lengths(segment), recipe.sequence_length)
                on_estimate(Size(*size, counts))
            tags = self.node_dir / TAGS
            with closing(segment.documents(tags, self.cores, on_progress)) as documents:
                encoded = self.tokeniser.encode_all(self._laid_out(segment, documents), self.cores)
                first = len(contents.sources) + 1
                spool = packing.Spool(tokens, self._listed(encoded, segment, contents), first)
            if not (self.entries or earlier):
                raise NoUsableText(self.data, report)
            kept = earlier.sequences if earlier else None
            had = 0 if kept is None else max(1, kept.size)
            sizes = {entry.digest: entry.size // BYTES_A_TOKEN for entry in self.entries}
            sides, choice = split(segment.families, sizes, had, self.history, self.choice)
            report_on(segment.families, self.entries, sides[1], report)
            had *= not segment.families.main  # or the start of a bare note is held out
            rows, held = packing.pack_both(
                spool, sides, had, recipe.sequence_length, recipe.micro_batch, self.tokeniser
            )
            # If the earlier sequences are copied, they take all of `held` with them.
            before = earlier and earlier.copy(contents.present, writer, self.tokeniser, held)
            training, held_out = writer.add_part(rows), writer.add_part(held)
        digest = with_choice(writer.digest(recipe, training), choice)
        made = Manifest(
            recipe,
            digest,
            training,
            held_out,
            report,
            _privacy_mark(self.privacy),
            self.tokeniser.stops,
            lacks_history=self.history.is_lacking,
            longest_example=self.longest_example,
        )
        writer.finish(earlier.joined(before, made) if earlier and before else made, contents)
        return segment.replaced

    def _chat_lengths(self, segment: Segment) -> Iterator[int]:
        """Yields each example's tokens as it is written, with room for longer pseudonyms."""
        for _, chat in segment.chats() if self.recipe.longest_chat else ():
            with suppress(Unusable):
                examples = self.tokeniser.lay_out(chat, self.recipe.longest)
                yield from (int(PSEUDONYM_GROWTH * len(each)) for each in examples)

    def _laid_out(
        self, segment: Segment, documents: Iterable[tuple[Entry, Document]]
    ) -> Iterator[Passage]:
        for entry, document in documents:
            try:
                passage = self.tokeniser.lay_out(document, self.recipe.longest)
            except Unusable as problem:
                segment.skip(entry, str(problem))
            else:
                self.entries.append(entry)
                for example in passage if isinstance(passage, list) else ():
                    self.longest_example = max(self.longest_example, len(example) - 1)
                yield passage

    def _listed(
        self, encoded: Iterable[Encoded], segment: Segment, contents: Contents
    ) -> Iterator[Encoded]:
        """Adds each document to `contents`, and marks the leads and gaps in its tokens."""
        prose = ProseTokens(self.tokeniser)
        for at, tokens in enumerate(encoded):
            entry = self.entries[at]
            pieces = [Piece(answer.piece, 0, True) for answer in entry.answers]
            if not isinstance(tokens, list):
                tokens, pieces = prose.mark(tokens, entry.stretches)
            marks = b"".join(sorted(segment.families.sentences[entry.digest]))
            source = Source(entry.digest, entry.is_chat, pieces, entry.answers, marks)
            contents.sources.append(source)
            self.lots.append(segment.families.of[entry.digest].lot)
            yield tokens


@contextmanager
def _writing_in(node_dir: Path) -> Iterator[None]:
    try:
        make_folder(folder := node_dir / SNAPSHOT.parent)
        with locked(folder):
            yield
    except (OSError, sqlite3.OperationalError) as error:
        cause = error.strerror if isinstance(error, OSError) else error
        raise UserError(
            f"cannot keep a snapshot of the text in {node_dir}: {cause}. "
            "Use a folder that you can write to, with room for 24 bytes a token."
        ) from error


def _kept(path: Path, recipe: Recipe, any_length: bool) -> Snapshot | None:
    """A job file that leaves its length unset may be of a job that has begun at any."""
    try:
        with suppress(FileNotFoundError):
            snapshot = Snapshot(path)
            own = snapshot.recipe
            if any_length:
                recipe = replace(recipe, sequence_length=own.sequence_length)
            if any_length or snapshot.manifest.longest_example <= recipe.longest < own.longest:
                recipe = replace(recipe, longest_chat=own.longest_chat)  # it would be the same
            return snapshot if own == recipe else None
    except Damaged:
        log.warning("%s is damaged. Making it again from the files.", path)
    return None


def _privacy_mark(privacy: Privacy) -> str:
    listed = msgspec.json.encode(listed_names(privacy))
    return NAMES_KEPT if privacy.keep_names else hashlib.sha256(listed).hexdigest()


def _require_privacy(kept: Snapshot, privacy: Privacy, path: Path) -> None:
    """A job goes on with the text that it began with, but real names need consent each time.

    An earlier release's snapshot has no mark. Its office joined knowing that names were sent.
    """
    if kept.privacy == NAMES_KEPT and not privacy.keep_names:
        raise UserError(
            f"{path} was made with --keep-names, and holds real names. To go on with it, give "
            "--keep-names again (for `run`, local.pseudonymise = false). If this office has not "
            "begun to train, you can delete it instead."
        )
    if kept.privacy != _privacy_mark(privacy) and not (privacy.keep_names and not kept.privacy):
        log.warning(
            "Your text was prepared %s. It stays as it is for this job.",
            "with another --names or --keep-names"
            if kept.privacy
            else "by a release that kept names",
        )


def _private_file(path: Path) -> IO[bytes]:
    return open(path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600))


def _decoded(tokens: Tokens, tokeniser: Tokeniser, held_out: bool) -> Decoded:
    ids, has_loss = tokens & ID_BITS, tokens < NO_LOSS
    runs = np.split(np.arange(len(ids)), np.flatnonzero(np.diff(has_loss)) + 1)
    pieces = ((has_loss[run[0]], tokeniser.decode(ids[run].tolist())) for run in runs)
    marked = "".join(text if learnt else f"⟦{text}⟧" for learnt, text in pieces)
    text, learnt = tokeniser.decode(ids.tolist()), tokeniser.decode(ids[has_loss].tolist())
    return Decoded(text, learnt, printable(marked, keep="\n\t\xa0"), held_out)


def _tokenizer_digest(model_folder: Path) -> str:
    files = [model_folder / name for name in TOKENIZER_FILES]
    content = next((file.read_bytes() for file in files if file.exists()), b"")
    return hashlib.sha256(content).hexdigest()
