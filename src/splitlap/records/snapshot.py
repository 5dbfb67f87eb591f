"""Opens an office's snapshot, and first makes it or brings it up to date if need be."""

import dataclasses
import hashlib
import logging
import os
import sqlite3
from collections import deque
from collections.abc import Callable, Collection, Generator, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from functools import partial
from itertools import chain
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO, Literal

from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.positions import longest_input
from splitlap.lengths import LONGEST_DERIVED
from splitlap.protocol.ledger import Account
from splitlap.records.batches import Snapshot as Snapshot
from splitlap.records.contents import Contents, Listing, Withdrawal, differences
from splitlap.records.earlier_jobs import History, history_under
from splitlap.records.early import EarlyReading
from splitlap.records.excluded_later import excluded_among, withdrawal
from splitlap.records.folder import list_files, read_listed, require_text
from splitlap.records.held_out import choice_in
from splitlap.records.intake import Spooled
from splitlap.records.presence import Look
from splitlap.records.prose_tokens import ProseTokens
from splitlap.records.pseudonyms.options import PSEUDONYMS, Privacy
from splitlap.records.reading import Reading, Size, privacy_mark
from splitlap.records.report import NoUsableText, Report, some
from splitlap.records.rereading import lost
from splitlap.records.segment import Segment
from splitlap.records.snapshot_file import (
    FORMAT,
    NAMES_KEPT,
    TAGS,
    Damaged,
    Recipe,
    Writer,
    read_accepted,
)
from splitlap.records.snapshot_file import SNAPSHOT as SNAPSHOT
from splitlap.records.tokenising import Tokeniser
from splitlap.records.withheld import withheld
from splitlap.storage.files import (
    locked,
    make_folder,
    sync_folder,
)
from splitlap.text import counted

Reread = Literal["", "changes", "all"]  # "all": none of the folder was learnt under this name


TOKENIZER_FILES = ("tokenizer.json", "vocab.json", "merges.txt", "tokenizer.model")
ONLY_WHOLE = (
    "{} is excluded, but release 0.1.0 made this job's snapshot, so it can only be withdrawn "
    "whole. To do that, start `client` with --reread."
)

log = logging.getLogger(__name__)


class Rest:
    """The parts of a reading that are still to come. Iterating seals each, and yields the whole.

    That ends early if files are out of reach. After that or an error, it can be iterated again.
    """

    def __init__(self) -> None:
        self._paused: tuple[Reading, History, Path, Snapshot] | None = None
        self._parts: Generator[Snapshot, None, None] | None = None

    @property
    def is_pending(self) -> bool:
        return self._paused is not None

    def awaited(self) -> Collection[str]:
        """Names the files that it cannot go on without."""
        listing = self._paused[3].manifest.read_listing() if self._paused else Listing()
        return listing.awaited or listing.unread.union(listing.held)

    def is_out_of_reach(self) -> bool:
        """Tells, without reading them, whether all of those are."""
        if not (self._paused and (names := self.awaited())):
            return False
        reading, _, _, last = self._paused
        listing = last.manifest.read_listing()
        look = Look(reading.data, dict.fromkeys(listing.unread) | listing.files, listing.mounts)
        return all(map(look.hider, names))

    def begin(
        self,
        reading: Reading,
        history: History,
        path: Path,
        first: Snapshot,
        parts: Generator[Snapshot, None, None] | None = None,
    ) -> None:
        """Takes the `parts` that follow `first`. Without them, it reads the files for those."""
        self.close()
        self._paused, self._parts = (reading, history, path, first), parts
        if not first.manifest.pending:
            self.close()

    def goes_on_from(self, kept: Snapshot, path: Path, recipe: Recipe) -> bool:
        """Tells whether it does, and then takes `recipe`: the job may have been resolved since."""
        if self._paused and (self._paused[2], self._paused[3].checksum) == (path, kept.checksum):
            self._paused[0].recipe = recipe
            return True
        return False

    def __iter__(self) -> Iterator[Snapshot]:
        if not self._paused or (not self._parts and self.is_out_of_reach()):
            return
        reading, history, path, _ = self._paused
        parts, self._parts = self._parts or _resumed(path, reading, history), None
        with closing(parts):
            while self._paused:
                with _writing_in(reading.node_dir):
                    if not (snapshot := next(parts, None)):
                        return
                is_pending = snapshot.manifest.pending
                self._paused = (reading, history, path, snapshot) if is_pending else None
                yield snapshot

    def close(self) -> None:
        parts, self._paused, self._parts = self._parts, None, None
        if parts:
            parts.close()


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
            if not kept.manifest.contents:
                named = excluded_among(dict.fromkeys(kept.report.read), data, privacy.exclude)
                if named and not reread:
                    raise UserError(ONLY_WHOLE.format(min(named)))
            elif change := withdrawal(kept.manifest, data, privacy.exclude):
                tokeniser = tokeniser or Tokeniser(model_folder)
                kept = _without_files(kept, change, path, tokeniser, keep)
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
                own.begin(reading, history, path, kept)
        else:
            seal = partial(_written, path, tokeniser, lambda _: keep)
            own.close()
            known = earlier.contents.files if earlier else {}
            intake = (early and early.take()) or reading.intake(known)
            parts = reading.parts(intake, seal, earlier, history, choice, on_estimate)
            own.begin(reading, history, path, snapshot := next(parts), parts)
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


def _resumed(path: Path, reading: Reading, history: History) -> Generator[Snapshot, None, None]:
    """Yields the parts that are left of a reading that was broken off, on that reading's terms.

    Unchanged files give the same parts again. Otherwise what is owed is looked for in all files.
    """
    kept = Snapshot(path)
    own, listing = kept.account(1), kept.manifest.read_listing()
    keep_names = reading.privacy.keep_names and kept.privacy == NAMES_KEPT
    privacy = dataclasses.replace(reading.privacy, keep_names=keep_names)
    reading.privacy, reading.columns = privacy, listing.columns

    def is_later(snapshot: Snapshot) -> bool:
        return own.precedes(snapshot.account(1))

    def goes_on() -> bool:
        reading.on_progress()
        return True

    with TemporaryFile(dir=path.parent) as file:
        read = Spooled(reading.intake(listing.files), file, goes_on)
        if not (
            own.rereads.was_reread
            or listing.unread
            or read.listed.missed
            or differences(listing.files, read.listed.files)
        ):
            history.is_lacking = kept.manifest.lacks_history
            seal = partial(_written, path, reading.tokeniser, is_later)
            parts = reading.parts(read.take(), seal, None, history, choice_in(kept.digest))
            with closing(parts) as again:
                for snapshot in again:
                    if is_later(snapshot):
                        yield from chain([snapshot], again)
                        return
                    if (now := snapshot.account(1)) != own and not now.precedes(own):
                        break
        seal = partial(_written, path, reading.tokeniser, lambda _: True)
        (earlier := kept.as_earlier()).is_current = True
        yield from reading.parts(read.take(), seal, earlier, history, is_rest=True)


def _without_files(
    kept: Snapshot, change: Withdrawal, path: Path, tokeniser: Tokeniser, keep: bool
) -> Snapshot:
    if keep:
        log.warning(
            "Withdrawing %s (%s). Lines that other files also hold stay, and so does what the "
            "model has learnt.",
            counted(len(change.files), "excluded file"),
            some(change.files),
        )
    write = partial(kept.as_earlier().write_without, change, tokeniser=tokeniser)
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
    write = partial(earlier.write_without, Withdrawal(set(), set(), {}), tokeniser=tokeniser)
    return _written(path, tokeniser, lambda _: keep, write)


def find_names_ahead(
    data: Path, node_dir: Path, cores: int | None, privacy: Privacy, columns: Sequence[str] = ()
) -> Report:
    """Does the slow part of `open_snapshot`, which needs no job and does not pin the text."""
    cores, report = cores or len(os.sched_getaffinity(0)), Report()
    with _writing_in(node_dir), TemporaryFile(dir=node_dir / SNAPSHOT.parent) as texts:
        files = list_files(data, report, node_dir, privacy.exclude)
        found = read_listed(files, report, columns, cores)
        segment = Segment(texts, found, report, Contents(), privacy)
        require_text(data, report)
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


def _tokenizer_digest(model_folder: Path) -> str:
    files = [model_folder / name for name in TOKENIZER_FILES]
    content = next((file.read_bytes() for file in files if file.exists()), b"")
    return hashlib.sha256(content).hexdigest()
