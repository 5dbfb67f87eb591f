"""Opens an office's snapshot, and first makes it or brings it up to date if need be."""

import hashlib
import logging
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import cache, partial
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
from splitlap.records.batches import Snapshot as Snapshot
from splitlap.records.contents import Contents, Withdrawal
from splitlap.records.earlier_jobs import history_under
from splitlap.records.early import EarlyReading
from splitlap.records.excluded_later import excluded_among, withdrawal
from splitlap.records.folder import list_files, read_listed, require_text
from splitlap.records.held_out import bits_in, choice_in
from splitlap.records.learnt import REPLAY
from splitlap.records.lost import lost
from splitlap.records.new_names import name_keys, showing_new_names
from splitlap.records.presence import Look, path_of
from splitlap.records.prose_tokens import ProseTokens
from splitlap.records.pseudonyms.options import PSEUDONYMS, Privacy, listed_names
from splitlap.records.reading import Reading, Size, privacy_mark
from splitlap.records.report import NoUsableText, Report, some
from splitlap.records.rest import Rest as Rest
from splitlap.records.rest import Unfinished
from splitlap.records.returns import never_learnt
from splitlap.records.segment import Segment
from splitlap.records.snapshot_file import (
    FORMAT,
    NAMES_KEPT,
    TAGS,
    Damaged,
    Recipe,
    Writer,
    read_accepted,
    writing_in,
)
from splitlap.records.snapshot_file import SNAPSHOT as SNAPSHOT
from splitlap.records.tokenising import Tokeniser
from splitlap.records.withheld import Tested, withheld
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
NEW_NAMES = (
    "Withdrawing %s with a name that is new in --names. What the model has not yet learnt of that "
    "text is prepared again."
)

log = logging.getLogger(__name__)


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
    max_epochs: int | None = None,
) -> Snapshot:
    """The snapshot in `node_dir`. `data` is read only if there is no good one for this job.

    Without `keep`, a new one lasts only as long as the result, and so does not pin the text.
    `on_estimate` hears an epoch's micro-batches and tokens, roughly, before names are looked for.
    `on_progress` may raise to break off that search, whose work so far is kept.
    With `reread` it is brought up to date with `data`. `other` is the servers' account of this
    office, if they have found that it is of other text than this snapshot. `early` stands in for
    `data` while it is open. `choice` is the one of held-out text that the servers have on record.
    Given `rest`, it returns as soon as a part is ready, and leaves the others there.
    `max_epochs` is the office's limit on passes over text that it may have taught already.
    """
    train, job_dir = job.train, job_dir or node_dir
    path, recipe = job_dir / SNAPSHOT, _recipe(job, model_folder)
    loaded = cache(lambda: tokeniser or Tokeniser(model_folder))
    with writing_in(node_dir):
        make_folder(path.parent)
        earlier, kept = None, _kept(path, recipe, train.sequence_length is None)
        if choice is not None and not (kept and choice_in(kept.digest) == choice):
            kept = other = None  # the choice may be all that differs
        else:
            choice = None
        if kept:
            _require_privacy(kept, privacy, path)
            if kept.manifest.contents:
                # A share that hangs is as one that is down. Only new patterns must wait for it.
                are_new = privacy.exclude != kept.manifest.read_listing().patterns
                can_look = are_new or not hangs(data)
                look = partial(withdrawal, data=data, patterns=privacy.exclude)
                while can_look and (change := look(kept.manifest, before_reread=bool(reread))):
                    kept = _without_files(kept, change, path, loaded(), keep)
                if privacy.test_data and not is_away(privacy.test_data):
                    tested = withheld(privacy, columns, loaded().without_controls)
                    listed = partial(list_files, data, Report(), node_dir, privacy.exclude)
                    kept = _without_tested(kept, tested, data, listed, path, loaded(), keep)
                if kept.privacy not in (NAMES_KEPT, privacy_mark(privacy)) and privacy.names:
                    sources = data if can_look else None, node_dir / TAGS
                    kept = _without_names(kept, privacy, *sources, path, loaded(), keep)
            elif not reread and (
                named := excluded_among(dict.fromkeys(kept.report.read), data, privacy.exclude)
            ):
                raise UserError(ONLY_WHOLE.format(min(named)))
            if reread and kept.has_given_up:
                given_up = kept.account(train.epochs)
                other = other or replace(given_up, server_set=given_up.rereads.withdrawn)
            is_due = other or (
                reread and kept.is_outdated(data, node_dir, columns, privacy.exclude)
            )
            if not (is_due or (keep and kept.manifest.pending)):
                return kept
            if is_due and kept.manifest.contents:  # one of release 0.1.0 can only be given up
                earlier = kept.as_earlier(job_dir)
        if other:
            copy, limit = (None, None) if reread == "all" else (read_accepted(job_dir), max_epochs)
            unsent = never_learnt(job_dir, copy, copy.read_contents()) if copy else set()
            earlier = lost(other, train.epochs, copy, recipe, limit, unsent)
        cores = cores or len(host.cores())
        history = history_under(job.model, node_dir, job_dir)
        has_record = history.taught and history.learnt is not None and not history.is_lacking
        has_record = bool(has_record or bits_in(choice or ""))
        history.is_lacking = bool(job.model.start_is_export) and not has_record
        reading = Reading(data, node_dir, recipe, loaded(), cores, privacy, columns, on_progress)
        reading.keeps_old = train.replay is UNSET
        own, seal = rest or Rest(), partial(_written, path, loaded())
        unfinished = partial(Unfinished, reading, history, job_dir, seal)
        if kept and not is_due:
            if not own.goes_on_from(snapshot := kept, job_dir, recipe):
                own.begin(unfinished(kept))
        else:
            own.close()
            known = earlier.contents.files if earlier else {}
            intake = (early and early.take()) or reading.intake(known)
            how = partial(seal, lambda _: keep), earlier, history, choice, on_estimate
            parts = reading.parts(intake, *how)
            own.begin(unfinished(snapshot := next(parts)), parts)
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
    share = REPLAY if train.replay is UNSET else train.replay
    replay = share if train.text == "new" else None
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
        with open(unfinished, "wb", opener=host.open_private) as file:
            write(Writer(file, ProseTokens(tokeniser).count))
        if keeps(snapshot := Snapshot(unfinished)):
            host.replace(unfinished, path)
            sync_folder(path.parent)
        return snapshot
    finally:
        unfinished.unlink(missing_ok=True)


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
    kept: Snapshot,
    tested: Tested,
    data: Path,
    listed: Callable[[], Iterable[tuple[str, Path]]],
    path: Path,
    tokeniser: Tokeniser,
    keep: bool,
) -> Snapshot:
    (earlier := kept.as_earlier()).tested = tested
    if is_new := (contents := earlier.contents).tested != tested.mark:
        files = {name: path_of(name, data) for name in contents.held}
        with suppress(UserError):  # the folder is out of reach, and is searched at a later start
            files.update(listed())  # text may have moved since it was read
        deque(tested.noting_copies(read_listed(files.items(), Report(), contents.columns, 1)), 0)
        if not any(map(Look(data, contents.files, contents.mounts).hider, files)):
            contents.tested = tested.mark
    if not ((copies := sum(map(earlier.is_tested, contents.sources))) or is_new):
        return kept
    if keep and copies:
        log.warning(
            "Withdrawing the test folder's text from %s. What the model has learnt of it stays, so "
            "the test scores may flatter.",
            counted(copies, "document"),
        )
    change = Withdrawal(set(), set(), {}, tested.parted)
    write = partial(earlier.write_without, change, tokeniser=tokeniser)
    return _written(path, tokeniser, lambda _: keep, write)


def _without_names(
    kept: Snapshot,
    privacy: Privacy,
    data: Path | None,
    tags: Path,
    path: Path,
    tokeniser: Tokeniser,
    keep: bool,
) -> Snapshot:
    earlier, names = kept.as_earlier(), listed_names(privacy)
    earlier.recalled = showing_new_names(earlier, privacy, tokeniser, data, tags)
    if keep and earlier.recalled:
        log.warning(NEW_NAMES, counted(len(earlier.recalled), "document"))
    is_new = not earlier.contents.names.issuperset(name_keys(names))
    earlier.contents.names = set(name_keys(names))
    write = partial(earlier.write_without, Withdrawal(set(), set(), {}), tokeniser=tokeniser)
    return _written(path, tokeniser, lambda _: keep, write) if is_new else kept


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
