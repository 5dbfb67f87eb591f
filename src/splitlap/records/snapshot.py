"""An office's text, tokenised once, so that a micro-batch's index always means the same tokens."""

import hashlib
import logging
import mmap
import os
import sqlite3
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Generator, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO, Literal, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.positions import longest_input
from splitlap.lengths import LONGEST_DERIVED, count_long
from splitlap.protocol.ledger import Account, Rereads, number
from splitlap.protocol.ranges import Ranges
from splitlap.records import packing
from splitlap.records.contents import Contents, Stamp, differences, stamps
from splitlap.records.earlier_jobs import History, history_of, history_under
from splitlap.records.early import EarlyReading
from splitlap.records.excluded_later import excluded_among, files_in
from splitlap.records.folder import read_with_skipped_rows
from splitlap.records.formats.found import NEEDS
from splitlap.records.formats.readers import reader
from splitlap.records.held_out import choice_in
from splitlap.records.prose_tokens import ProseTokens
from splitlap.records.pseudonyms.options import PSEUDONYMS, Privacy
from splitlap.records.reading import Reading, Size, privacy_mark
from splitlap.records.report import NoUsableText, Report, some
from splitlap.records.rereading import Earlier, lost
from splitlap.records.segment import Segment
from splitlap.records.snapshot_file import ACCEPTED as ACCEPTED
from splitlap.records.snapshot_file import (
    CHECKSUM_BYTES,
    FORMAT,
    NAMES_KEPT,
    TAGS,
    Damaged,
    Recipe,
    Writer,
    insisting,
    open_verified,
    read_accepted,
    shuffled,
)
from splitlap.records.snapshot_file import SNAPSHOT as SNAPSHOT
from splitlap.records.tokenising import NO_LOSS, Tokeniser, Tokens
from splitlap.records.withheld import withheld
from splitlap.storage.files import (
    encode_sealed,
    locked,
    make_folder,
    sync_folder,
    write_file,
)
from splitlap.text import counted, printable

Reread = Literal["", "changes", "all"]  # "all": none of the folder was learnt under this name
Batch = tuple[NDArray[np.int64], NDArray[np.int64]]

IGNORED_LABEL = -100
ID_BITS = ~(NO_LOSS | packing.OPENS | packing.LEAD | packing.GOES_ON)
MOST_GAPS = 1500  # in the ledger, which each gap slows. Further empty micro-batches are sent.
SAMPLE_TOKENS = 160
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
        self.checksum = self._content[-CHECKSUM_BYTES:]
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
        ready = sum(map(self.manifest.micro_batches, self._parts))
        whole = ready + self.manifest.pending
        return Size(whole, self.tokens * whole // (ready or 1), counts)

    def as_earlier(self) -> Earlier:
        return Earlier(self.manifest, self.manifest.read_contents(), self.rows)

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
        added = first - per_epoch
        rereads = Rereads(manifest.rereads, added, withdrawn, manifest.parts, manifest.pending)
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
        known = self.manifest.read_listing().files if self.manifest.contents else {}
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
        chosen = self.manifest.read_listing().columns if self.manifest.contents else columns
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
        if steps := self.manifest.pending:
            lines.append(f"About {counted(steps, 'more step')} an epoch are yet to be prepared.")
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


class Rest:
    """The parts of a reading that are still to come. Iterating seals each, and yields the whole."""

    def __init__(self) -> None:
        self._paused: tuple[Reading, Generator[Snapshot, None, None], object] | None = None

    def begin(
        self,
        reading: Reading,
        parts: Generator[Snapshot, None, None],
        path: Path,
        first: Snapshot | None = None,
    ) -> Snapshot:
        """Takes the parts that follow `first`, or else makes the first of them."""
        self.close()
        first = first or next(parts)
        self._paused = reading, parts, (path, first.checksum)
        if not first.manifest.pending:
            self.close()
        return first

    def goes_on_from(self, kept: Snapshot, path: Path, recipe: Recipe) -> bool:
        """Tells whether it does, and then takes `recipe`: the job may have been resolved since."""
        if self._paused and self._paused[2] == (path, kept.checksum):
            self._paused[0].recipe = recipe
            return True
        return False

    def __iter__(self) -> Iterator[Snapshot]:
        while self._paused:
            reading, parts, _ = self._paused
            with _writing_in(reading.node_dir):
                if not (snapshot := next(parts)).manifest.pending:
                    self.close()
            yield snapshot

    def close(self) -> None:
        paused, self._paused = self._paused, None
        if paused:
            paused[1].close()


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
    rest: Rest | None = None,
) -> Snapshot:
    """The snapshot in `node_dir`. `data` is read only if there is no good one for this job.

    Without `keep`, a new one lasts only as long as the result, and so does not pin the text.
    `on_estimate` hears an epoch's micro-batches and tokens, roughly, before names are looked for.
    `on_progress` may raise to break off that search, whose work so far is kept.
    With `reread` it is brought up to date with `data`. `other` is the servers' account of this
    office, if they have found that it is of other text than this snapshot. `early` stands in for
    `data` while it is open. `choice` is the one of held-out text that the servers have on record.
    Given `rest`, it returns as soon as a part is ready, and leaves the others there.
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
            if kept.manifest.contents and privacy.test_data and privacy.test_data.exists():
                tokeniser = tokeniser or Tokeniser(model_folder)
                kept = _without_tested(kept, withheld(privacy, columns), path, tokeniser, keep)
            if kept.manifest.is_blind and reread == "all":
                other = other or kept.account(train.epochs)
            is_due = other or (
                reread and kept.is_outdated(data, node_dir, columns, privacy.exclude)
            )
            if not (is_due or (keep and kept.manifest.pending)):
                return kept
            if is_due and kept.manifest.contents:  # one of release 0.1.0 can only be given up
                earlier = kept.as_earlier()
        if other:
            earlier = lost(other, train.epochs, read_accepted(job_dir), recipe, reread == "all")
        cores = cores or len(os.sched_getaffinity(0))
        tokeniser = tokeniser or Tokeniser(model_folder)
        history = history_under(job.model, node_dir, job_dir)
        history.is_lacking = bool(job.model.start_is_export) and not (history.taught or choice)
        reading = Reading(data, node_dir, recipe, tokeniser, cores, privacy, columns, on_progress)
        own = rest or Rest()
        if kept and not is_due:
            if not own.goes_on_from(snapshot := kept, path, recipe):
                own.begin(reading, _resumed(kept, path, reading, history), path, kept)
        else:
            seal = partial(_written, path, tokeniser, lambda _: keep)
            parts = reading.parts(seal, earlier, history, choice, early, on_estimate)
            snapshot = own.begin(reading, parts, path)
    if not (rest and snapshot.manifest.pending):
        (snapshot,) = deque(chain([snapshot], own), maxlen=1)
    snapshot.replaced, snapshot.lots, snapshot.is_fresh = reading.replaced, reading.lots, not kept
    return snapshot


def _recipe(job: Job, model_folder: Path) -> Recipe:
    """Until the job has its length, a snapshot takes every chat that a derived one might hold."""
    train, tokenizer = job.train, _tokenizer_digest(model_folder)
    most = min(LONGEST_DERIVED, longest_input(model_folder) or LONGEST_DERIVED)
    longest = train.sequence_length or most
    shape = train.length, train.micro_batch, job.seed, longest * (longest > train.length)
    replay = train.replay if train.text == "new" else None
    return Recipe(FORMAT, tokenizer, *shape, train.chat_epochs, replay)


def _written(
    path: Path,
    tokeniser: Tokeniser,
    keeps: Callable[[Snapshot], bool],
    write: Callable[[Writer], None],
) -> Snapshot:
    """Opens what `write` writes, and if it `keeps` that, puts it in the place of `path`."""
    unfinished = path.with_suffix(".partial")
    try:
        with _private_file(unfinished) as file:
            write(Writer(file, ProseTokens(tokeniser).count))
        if keeps(snapshot := Snapshot(unfinished)):
            unfinished.replace(path)
            sync_folder(path.parent)
        return snapshot
    finally:
        unfinished.unlink(missing_ok=True)


def _resumed(
    kept: Snapshot, path: Path, reading: Reading, history: History
) -> Generator[Snapshot, None, None]:
    """Yields the parts that are left of a reading that was broken off.

    An unchanged folder gives the same parts again. What is left of any other is taken as a reread.
    """
    own = kept.account(1)

    def is_later(snapshot: Snapshot) -> bool:
        return own.precedes(snapshot.account(1))

    changes = partial(kept.differences, reading.data, reading.node_dir, reading.privacy.exclude)
    if not (own.rereads.was_reread or changes()):
        history.is_lacking = kept.manifest.lacks_history
        seal = partial(_written, path, reading.tokeniser, is_later)
        with closing(reading.parts(seal, None, history, choice_in(kept.digest))) as again:
            for snapshot in again:
                if is_later(snapshot):
                    yield from chain([snapshot], again)
                    return
                if (now := snapshot.account(1)) != own and not now.precedes(own):
                    break
    seal = partial(_written, path, reading.tokeniser, lambda _: True)
    yield from reading.parts(seal, kept.as_earlier(), history)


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
    write = partial(kept.as_earlier().write_without, files, tokeniser=tokeniser)
    return _written(path, tokeniser, lambda _: keep, write)


def _without_tested(
    kept: Snapshot, tested: set[bytes], path: Path, tokeniser: Tokeniser, keep: bool
) -> Snapshot:
    (earlier := kept.as_earlier()).tested = tested
    if not (copies := sum(map(earlier.is_tested, earlier.contents.sources))):
        return kept
    if keep:
        log.warning(
            "Withdrawing the test folder's text from %s. What the model has learnt of it stays, so "
            "the test scores may flatter.",
            counted(copies, "document"),
        )
    write = partial(earlier.write_without, (), tokeniser=tokeniser)
    return _written(path, tokeniser, lambda _: keep, write)


def find_names_ahead(
    data: Path, node_dir: Path, cores: int | None, privacy: Privacy, columns: Sequence[str] = ()
) -> Report:
    """Does the slow part of `open_snapshot`, which needs no job and does not pin the text."""
    cores, report = cores or len(os.sched_getaffinity(0)), Report()
    with _writing_in(node_dir), TemporaryFile(dir=node_dir / SNAPSHOT.parent) as texts:
        found = read_with_skipped_rows(data, report, node_dir, columns, cores, privacy.exclude)
        segment = Segment(texts, found, report, Contents(), privacy)
        if not segment.entries:
            raise NoUsableText(data, report)
        deque(segment.documents([segment.entries], node_dir / TAGS, cores), maxlen=0)
    return report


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
    if kept.privacy != privacy_mark(privacy) and not (privacy.keep_names and not kept.privacy):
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
