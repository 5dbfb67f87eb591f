"""Opens an office's snapshot, and first makes it or brings it up to date if need be."""

import hashlib
import logging
import os
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import chain
from pathlib import Path
from tempfile import TemporaryFile
from typing import Literal

from msgspec import UNSET
from msgspec.structs import replace

from splitlap import host
from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.positions import longest_input
from splitlap.planning.lengths import LONGEST_DERIVED
from splitlap.protocol.ledger import Account
from splitlap.records.batches import Snapshot
from splitlap.records.contents import Contents, Listing, Withdrawal
from splitlap.records.earlier_jobs import History, history_under
from splitlap.records.early import EarlyReading
from splitlap.records.excluded_later import excluded_among, withdrawal
from splitlap.records.folder import list_files, read_listed, require_text
from splitlap.records.held_out import bits_in, choice_in
from splitlap.records.learnt import REPLAY
from splitlap.records.lost import lost
from splitlap.records.new_names import name_keys, showing_new_names
from splitlap.records.presence import Look, path_of, top_of
from splitlap.records.prose_tokens import ProseTokens
from splitlap.records.pseudonyms.options import PSEUDONYMS, Privacy, listed_names
from splitlap.records.reading import Reading, Size, privacy_mark
from splitlap.records.report import NoUsableText, Report, some
from splitlap.records.rereading import Earlier
from splitlap.records.rest import Rest, Unfinished
from splitlap.records.returns import never_learnt
from splitlap.records.segment import Segment
from splitlap.records.snapshot_file import (
    FORMAT,
    NAMES_KEPT,
    SNAPSHOT,
    TAGS,
    Damaged,
    Manifest,
    Recipe,
    Writer,
    read_accepted,
    writing_in,
)
from splitlap.records.tokenising import Tokeniser
from splitlap.records.withheld import withheld
from splitlap.storage.files import (
    is_away,
    make_folder,
    sync_folder,
)
from splitlap.storage.lookout import hangs
from splitlap.text import counted

Reread = Literal["", "changes", "all"]  # "all": whatever a lost snapshot may have taught


TOKENIZER_FILES = ("tokenizer.json", "vocab.json", "merges.txt", "tokenizer.model")
ONLY_WHOLE = (
    "{} is excluded, but release 0.1.0 made this job's snapshot, so it can only be withdrawn "
    "whole. To do that, start `client` with --reread."
)
EXCLUDED = (
    "Withdrawing %s (%s). Lines that other files also hold stay, and so does what the model has "
    "learnt. A file that was only saved anew may look moved, and loses just its deleted lines."
)
OTHER_FOLDER = (
    "this job's text was read from another folder than {}, so nothing could be excluded from it. "
    "To teach this folder in its place, start `client` with --reread."
)
TESTED = (
    "Withdrawing the test folder's text from %s. What the model has learnt of it stays, so the "
    "test scores may flatter."
)
NEW_NAMES = (
    "Withdrawing %s with a name that is new in --names. What the model has not yet learnt of that "
    "text is prepared again."
)

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Options:
    cores: int | None = None
    tokeniser: Tokeniser | None = None  # if one is loaded already
    privacy: Privacy = PSEUDONYMS
    columns: Sequence[str] = ()
    job_dir: Path | None = None  # of the snapshot, if that is not the node's own folder
    keep: bool = True  # or a new one lasts only as long as the result, and so does not pin the text
    early: EarlyReading | None = None  # stands in for the data while it is open
    rest: Rest | None = None  # takes the later parts, so that the first is returned once ready
    # Hears an epoch's micro-batches and tokens, roughly, before names are looked for.
    on_estimate: Callable[[Size], object] | None = None
    on_progress: Callable[[], object] = lambda: None  # may raise. The names found so far are kept
    reread: Reread = ""  # bring it up to date with the data
    other: Account | None = None  # the servers' account, if that is of other text than the snapshot
    choice: str | None = None  # of held-out text, as the servers have it on record
    max_epochs: int | None = None  # the office's limit, for text that it may have taught already
    marks_feedback: bool = True  # see chats.py


def open_snapshot(
    data: Path, node_dir: Path, model_folder: Path, job: Job, options: Options | None = None
) -> Snapshot:
    """The snapshot in `node_dir`. `data` is read only if there is no good one for this job."""
    return _Opening(data, node_dir, model_folder, job, options or Options()).open()


class _Opening:
    def __init__(
        self, data: Path, node_dir: Path, model_folder: Path, job: Job, options: Options
    ) -> None:
        self.data, self.node_dir, self.model_folder = data, node_dir, model_folder
        self.job, self.options, self.privacy = job, options, options.privacy
        self.job_dir = options.job_dir or node_dir
        self.path, self.recipe = self.job_dir / SNAPSHOT, _recipe(job, model_folder)
        self._kept_manifest: Manifest | None = None

    @cached_property
    def tokeniser(self) -> Tokeniser:
        return self.options.tokeniser or Tokeniser(self.model_folder, self._marks_feedback())

    def _marks_feedback(self) -> bool:
        """A job's text stays as it began, or the same files would not give it again."""
        began = self._kept_manifest or read_accepted(self.job_dir)
        if began and (began.has_feedback or began.is_unmarked):
            return began.has_feedback
        return self.options.marks_feedback

    def open(self) -> Snapshot:
        options, rest = self.options, self.options.rest or Rest()
        with writing_in(self.node_dir):
            make_folder(self.path.parent)
            kept, other, choice = self._starting_point()
            is_due = kept is None or other is not None or self._is_outdated(kept)
            if kept and not is_due and not (options.keep and kept.manifest.pending):
                return kept
            earlier = self._earlier(kept, other) if is_due else None
            history, reading = self._history(choice), self._reading()
            seal = partial(_written, self.path, self.tokeniser)
            unfinished = partial(Unfinished, reading, history, self.job_dir, seal)
            if kept and not is_due:
                snapshot = kept
                if not rest.goes_on_from(kept, self.job_dir, self.recipe):
                    rest.begin(unfinished(kept))
            else:
                rest.close()
                known = earlier.contents.files if earlier else {}
                intake = (options.early and options.early.take()) or reading.intake(known)
                write = partial(seal, lambda _: options.keep)
                parts = reading.parts(intake, write, earlier, history, choice, options.on_estimate)
                snapshot = next(parts)
                rest.begin(unfinished(snapshot), parts)
        if not (options.rest and snapshot.manifest.pending):
            (snapshot,) = deque(chain([snapshot], rest), maxlen=1)
        snapshot.replaced, snapshot.lots = reading.replaced, reading.lots
        snapshot.altered, snapshot.is_fresh = reading.altered, not kept
        return snapshot

    def _starting_point(self) -> tuple[Snapshot | None, Account | None, str | None]:
        """Returns the kept snapshot, the account of other text, and a choice yet to be made."""
        other, choice, train = self.options.other, self.options.choice, self.job.train
        kept = _kept(self.path, self.recipe, train.sequence_length is None)
        self._kept_manifest = kept.manifest if kept else None
        if choice is not None and not (kept and choice_in(kept.digest) == choice):
            return None, None, choice  # that may be all that differs
        if kept:
            _require_privacy(kept, self.privacy, self.path)
            kept = self._withdrawn(kept)
            is_to_teach = self.options.keep and not self.options.reread
            if is_to_teach and _is_of_another_folder(kept, self.data):
                raise UserError(OTHER_FOLDER.format(self.data))
            if self.options.reread and kept.has_given_up and not other:
                given_up = kept.account(train.epochs)
                other = replace(given_up, server_set=given_up.rereads.withdrawn)
        return kept, other, None

    def _is_outdated(self, kept: Snapshot) -> bool:
        if not self.options.reread:
            return False
        columns, exclude = self.options.columns, self.privacy.exclude
        return kept.is_outdated(self.data, self.node_dir, columns, exclude)

    def _earlier(self, kept: Snapshot | None, other: Account | None) -> Earlier | None:
        """Returns what a new reading must go on from."""
        if other is None:  # a snapshot of release 0.1.0 can only be given up
            return kept.as_earlier(self.job_dir) if kept and kept.manifest.contents else None
        copy, limit = None, None
        if self.options.reread != "all":
            copy, limit = read_accepted(self.job_dir), self.options.max_epochs
        unsent = never_learnt(self.job_dir, copy, copy.read_contents()) if copy else set()
        return lost(other, self.job.train.epochs, copy, self.recipe, limit, unsent)

    def _history(self, choice: str | None) -> History:
        history = history_under(self.job.model, self.node_dir, self.job_dir)
        has_record = history.taught and history.learnt is not None and not history.is_lacking
        has_record = bool(has_record or bits_in(choice or ""))
        history.is_lacking = bool(self.job.model.start_is_export) and not has_record
        return history

    def _reading(self) -> Reading:
        options, cores = self.options, self.options.cores or len(host.cores())
        how = self.recipe, self.tokeniser, cores, self.privacy, options.columns, options.on_progress
        reading = Reading(self.data, self.node_dir, *how)
        reading.keeps_old = self.job.train.replay is UNSET
        return reading

    # Text that the office has taken back since the snapshot was made.

    def _withdrawn(self, kept: Snapshot) -> Snapshot:
        data, privacy, rereads = self.data, self.privacy, bool(self.options.reread)
        if not kept.manifest.contents:
            read = dict.fromkeys(kept.report.read)
            if not rereads and (named := excluded_among(read, data, privacy.exclude)):
                raise UserError(ONLY_WHOLE.format(min(named)))
            return kept
        # A share that hangs is as one that is down. Only new patterns must wait for it.
        can_look = privacy.exclude != kept.manifest.read_listing().patterns or not hangs(data)
        look = partial(withdrawal, data=data, patterns=privacy.exclude, before_reread=rereads)
        while can_look and (change := look(kept.manifest)):
            self._warn(EXCLUDED, counted(len(change.files), "excluded file"), some(change.files))
            kept = self._without(kept.as_earlier(), change)
        if privacy.test_data and not is_away(privacy.test_data):
            kept = self._without_tested(kept)
        if privacy.names and kept.privacy not in (NAMES_KEPT, privacy_mark(privacy)):
            kept = self._without_names(kept, data if can_look else None)
        return kept

    def _without_tested(self, kept: Snapshot) -> Snapshot:
        data, exclude = self.data, self.privacy.exclude
        tested = withheld(self.privacy, self.options.columns, self.tokeniser.without_controls)
        earlier = kept.as_earlier()
        earlier.tested, contents = tested, earlier.contents
        if is_new := contents.tested != tested.mark:
            files = {name: path_of(name, data) for name in contents.held}
            with suppress(UserError):  # it is out of reach, and is searched at a later start
                files.update(list_files(data, Report(), self.node_dir, exclude))  # text may move
            found = read_listed(files.items(), Report(), contents.columns, 1)
            deque(tested.noting_copies(found), maxlen=0)
            if not any(map(Look(data, contents.files, contents.mounts).hider, files)):
                contents.tested = tested.mark
        if copies := sum(map(earlier.is_tested, contents.sources)):
            self._warn(TESTED, counted(copies, "document"))
        change = Withdrawal(set(), set(), {}, tested.parted)
        return self._without(earlier, change) if copies or is_new else kept

    def _without_names(self, kept: Snapshot, data: Path | None) -> Snapshot:
        earlier, names = kept.as_earlier(), set(name_keys(listed_names(self.privacy)))
        tags = self.node_dir / TAGS
        earlier.recalled = showing_new_names(earlier, self.privacy, self.tokeniser, data, tags)
        if earlier.recalled:
            self._warn(NEW_NAMES, counted(len(earlier.recalled), "document"))
        if earlier.contents.names >= names:
            return kept
        earlier.contents.names = names
        return self._without(earlier, Withdrawal(set(), set(), {}))

    def _without(self, earlier: Earlier, change: Withdrawal) -> Snapshot:
        write = partial(earlier.write_without, change, tokeniser=self.tokeniser)
        return _written(self.path, self.tokeniser, lambda _: self.options.keep, write)

    def _warn(self, words: str, *values: str) -> None:
        if self.options.keep:
            log.warning(words, *values)


def _written(
    path: Path,
    tokeniser: Tokeniser,
    keeps: Callable[[Snapshot], bool],
    write: Callable[[Writer], None],
) -> Snapshot:
    """Opens what `write` writes, and if it `keeps` that, puts it in the place of `path`."""
    unfinished = path.with_suffix(".partial")
    try:
        with open(unfinished, "wb", opener=host.open_private) as file:
            write(Writer(file, ProseTokens(tokeniser).count, tokeniser.marks_feedback))
        if keeps(snapshot := Snapshot(unfinished)):
            host.replace(unfinished, path)
            sync_folder(path.parent)
        return snapshot
    finally:
        unfinished.unlink(missing_ok=True)


def _recipe(job: Job, model_folder: Path) -> Recipe:
    """Until the job has its length, a snapshot takes every chat that a derived one might hold."""
    train, tokenizer = job.train, _tokenizer_digest(model_folder)
    most = min(LONGEST_DERIVED, longest_input(model_folder) or LONGEST_DERIVED)
    longest = train.sequence_length or most
    shape = train.length, train.micro_batch, job.seed, longest if longest > train.length else 0
    share = REPLAY if train.replay is UNSET else train.replay
    replay = share if train.text == "new" else None
    return Recipe(FORMAT, tokenizer, *shape, train.chat_epochs, replay)


def find_names_ahead(
    data: Path, node_dir: Path, cores: int | None, privacy: Privacy, columns: Sequence[str] = ()
) -> Report:
    """Does the slow part of `open_snapshot`, which needs no job and does not pin the text."""
    cores, report = cores or len(host.cores()), Report()
    with writing_in(node_dir), TemporaryFile(dir=node_dir / SNAPSHOT.parent) as texts:
        files = list_files(data, report, node_dir, privacy.exclude)
        found = read_listed(files, report, columns, cores)
        segment = Segment(texts, found, report, Contents(), privacy)
        require_text(data, report)
        if not segment.entries:
            raise NoUsableText(data, report)
        deque(segment.documents([segment.entries], node_dir / TAGS, cores), maxlen=0)
    return report


def _kept(path: Path, recipe: Recipe, any_length: bool) -> Snapshot | None:
    """A job file that leaves its length unset may be of a job that has begun at any."""
    try:
        with suppress(FileNotFoundError):
            snapshot = Snapshot(path)
            own = snapshot.recipe
            if any_length:
                recipe = replace(recipe, sequence_length=own.sequence_length)
            added = (each - 1 for each in snapshot.long_chats())
            if (
                any_length
                or max(snapshot.manifest.longest_example, 0, *added) <= recipe.longest < own.longest
            ):
                recipe = replace(recipe, longest_chat=own.longest_chat)  # it would be the same
            return snapshot if own == recipe else None
    except Damaged:
        log.warning("%s is damaged. Making it again from the files.", path)
    return None


def _is_of_another_folder(kept: Snapshot, data: Path) -> bool:
    """One that has only moved still has some of the files. One that is away shows nothing."""
    listing = kept.manifest.read_listing() if kept.manifest.contents else Listing()
    if listing.top in (b"", top_of(data)) or is_away(data):
        return False
    return bool(listing.held) and not any(os.path.exists(path_of(x, data)) for x in listing.held)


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
    if (kept.privacy in ("", NAMES_KEPT)) != privacy.keep_names:
        log.warning(
            "Your text was prepared %s. It stays as it is for this job.",
            f"{'without' if privacy.keep_names else 'with'} --keep-names"
            if kept.privacy
            else "by a release that kept names",
        )


def _tokenizer_digest(model_folder: Path) -> str:
    files = [model_folder / name for name in TOKENIZER_FILES]
    content = next((file.read_bytes() for file in files if file.exists()), b"")
    return hashlib.sha256(content).hexdigest()
