"""From the servers' settings to an office that is ready to train."""

import asyncio
import logging
import os
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

from huggingface_hub.errors import HFValidationError
from huggingface_hub.utils import validate_repo_id  # type: ignore[attr-defined]

from splitlap.activity import doing
from splitlap.client.dialler import OfficeOptions
from splitlap.client.learner import Learner
from splitlap.client.lessons import Lessons
from splitlap.client.own_tensors import has_own_tensors, own_tensors
from splitlap.client.pacing import pace
from splitlap.client.policy import epochs_left
from splitlap.client.requests import ask_folder
from splitlap.client.scoring import (
    figures_of,
    public_prose,
    speller_of,
    texts_to_score,
    with_chats,
)
from splitlap.client.trouble import blaming
from splitlap.errors import RunError, UserError
from splitlap.job import FIRST_JOB, Job
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.model_files import has_digest, require_unchanged, resolve_model
from splitlap.learning.start_text import taught_folder
from splitlap.protocol.ledger import Account
from splitlap.protocol.messages import Settings
from splitlap.records.dataset import (
    SNAPSHOT,
    EarlyReading,
    FixedText,
    Options,
    Size,
    Snapshot,
    choice_in,
    history_of,
    open_fixed_text,
    open_snapshot,
    own_split,
)
from splitlap.records.documents import Report, read_documents
from splitlap.records.names import (
    detector_from_servers,
    find_detector,
    is_detector,
    load_tagger,
)
from splitlap.storage.jobs import job_folders
from splitlap.text import counted
from splitlap.wire.transfer import DETECTOR, FILES_FOLDER

SERVERS_SECONDS = 60.0  # they may still be getting it themselves

_log = logging.getLogger(__name__)


class OutOfHours(Exception):
    """Waiting in the search for names would hold its memory and its lock, so it is broken off."""


def _require_leave_to_work(options: OfficeOptions) -> None:
    if not options.hours.are_now():
        raise OutOfHours
    if options.parts:
        options.parts.require_running()
        pace(options.cores).rest()


def require_data(options: OfficeOptions) -> None:
    """Finds a wrong folder, or no detector, before anything is dialled. Only at the first start."""
    assert options.data is not None
    if _is_first_start(options):
        columns, exclude = options.columns, options.privacy.exclude
        next(read_documents(options.data, Report(), bool, options.folder, columns, 1, exclude))
        require_detector(options)


@contextmanager
def reading_at_once(options: OfficeOptions) -> Iterator[OfficeOptions]:
    """What is filed while the office waits, for its hours or for a server, is not learnt."""
    assert options.data is not None
    if not (options.reread or _is_first_start(options)):
        yield options
        return
    early = EarlyReading(
        options.data, options.folder, options.columns, options.cores, options.privacy.exclude
    )
    with closing(early):
        yield replace(options, early=early)


def end_early_reading(options: OfficeOptions) -> None:
    """Once a job has accepted it or passed, any later snapshot is of the folder as it is then."""
    if options.early:
        options.early.close()


def _is_first_start(options: OfficeOptions) -> bool:
    return not any(os.path.exists(each / SNAPSHOT) for each in job_folders(options.folder).values())


@blaming("detector")
def require_detector(options: OfficeOptions) -> None:
    """The digests are this release's own, so the servers cannot pass off a blind one."""
    try:
        if not options.privacy.keep_names:
            find_detector(options.privacy.detector)
    except UserError as error:
        if options.privacy.detector is not None:
            raise
        _log.warning("The hub did not supply the detector of names. Asking the servers.")
        try:
            asyncio.run(ask_folder(options, DETECTOR, detector_from_servers(), is_detector))
        except RunError as failure:
            raise UserError(f"{error} Nor did the servers: {failure}") from error


@blaming("model")
@doing("model")
def base_model(options: OfficeOptions, settings: Settings, whole: bool = False) -> Path:
    """The office's own folder, the hub's, or the servers'. Never a path that a server has named.

    Unless `whole`, it downloads only the tensors for the office's own cut.
    """
    model, is_right = settings.job.model, partial(has_digest, settings.model)
    kept = options.folder / FILES_FOLDER / settings.model
    if options.model is not None:
        if is_right(options.model):
            return options.model
        if settings.id == FIRST_JOB:  # later, it may be an earlier job's
            raise UserError(
                f"{options.model} is another base model than the servers have. Leave out --model, "
                "and this box gets theirs."
            )
    needs_hub = options.policy.lists_only_name(settings)
    if not needs_hub and is_right(kept):
        return kept
    if folder := _from_hub(settings, download=False):
        return folder
    # Only all of a model shows that it is the one that a policy lists, or a person has accepted.
    if not (whole or options.policy.models is not None or options.policy.require_consent):
        try:
            return own_tensors(options, settings, _is_hub_name(model.name), SERVERS_SECONDS)
        except RunError as error:
            _log.warning("Getting the whole base model, since %s", error)
    if folder := _from_hub(settings, download=True):
        return folder
    if needs_hub:
        raise RunError(
            f"the policy lists {model.name}, but the hub did not supply the servers' model under "
            "that name. Give your own copy with --model. Or, to take the servers' word, add "
            f"its fingerprint to `models`: {settings.model}."
        )
    _log.warning("Getting the base model from the servers.")
    try:
        asyncio.run(ask_folder(options, settings.model, kept, is_right, SERVERS_SECONDS))
    except RunError as error:
        raise RunError(
            f"neither the hub nor the servers supplied the base model: {error} Try again, or get "
            "its folder from the operator and give it with --model."
        ) from error
    return kept


@blaming("model")
def text_model(options: OfficeOptions, settings: Settings, base: Path) -> Path:
    """The base model's files, with the chat template that this job teaches."""
    view = options.folder / FILES_FOLDER / f"{settings.model}.text"
    return taught_folder(settings.job, settings.model, base, view)


def _from_hub(settings: Settings, download: bool) -> Path | None:
    """The whole model in the hub's cache, if it is the servers' model."""
    model = settings.job.model
    if _is_hub_name(model.name):
        with suppress(UserError, RunError):
            folder = resolve_model(model.name, model.revision, download=download, patient=False)
            return folder if has_digest(settings.model, folder) else None
    return None


@blaming("files")
@doing("text")
def office_snapshot(
    options: OfficeOptions,
    model: Path,
    job: Job,
    keep: bool = True,
    on_estimate: Callable[[Size], object] | None = None,
    other: Account | None = None,
    choice: str | None = None,
) -> Snapshot:
    """Pseudonyms follow the office's options alone. `job.local` is the operator's to write."""
    assert options.data is not None
    if not (options.job_folder / SNAPSHOT).exists():
        require_detector(options)
    if options.parts:
        options.parts.stop()
    try:
        return open_snapshot(
            options.data,
            options.folder,
            model,
            job,
            Options(
                options.cores,
                marks_feedback=options.marks_feedback,
                privacy=options.privacy,
                columns=options.columns,
                keep=keep,
                job_dir=options.job_folder,
                on_estimate=on_estimate,
                reread=options.reread,
                other=other,
                choice=choice,
                early=options.early,
                on_progress=partial(_require_leave_to_work, options),
                rest=options.parts.rest if options.parts else None,
                max_epochs=epochs_left(options.policy, options.job_folder, other),
            ),
        )
    finally:
        load_tagger.cache_clear()  # training needs its memory


@blaming("files")
def office_test(options: OfficeOptions, model: Path, job: Job) -> FixedText:
    """Prepares the test folder, if there is one, and says what it holds."""
    folders, leave = (options.folder, options.job_folder), partial(_require_leave_to_work, options)
    given = *folders, model, job, options.cores, options.privacy, options.columns, leave
    test = open_fixed_text(*given, options.marks_feedback)
    if test.snapshot:
        _log.info("%s", test.describe())
        taught = history_of(*folders).taught if job.model.start_digest else set()
        if known := sum(x.digest in taught for x in test.snapshot.manifest.read_contents().sources):
            _log.warning(
                "An earlier job taught %s of the test folder, so the test scores may flatter.",
                counted(known, "document"),
            )
    return test


def outdated(options: OfficeOptions, snapshot: Snapshot) -> str:
    """What to tell an office whose folder has changed since it was read. Otherwise empty."""
    assert options.data is not None
    changes = snapshot.differences(options.data, options.folder, options.privacy.exclude)
    cure = (
        "To withdraw what is gone and add what is new"
        if snapshot.manifest.contents
        else "An earlier release made it, so it can only be withdrawn whole. To do that"
    )
    return changes and (
        f"The folder differs from this job's snapshot: {changes}. The job goes on with the text as "
        f"it was. {cure}, start `client` with --reread."
    )


def prepare(options: OfficeOptions, settings: Settings, other: Account | None = None) -> Learner:
    folder, job, options = base_model(options, settings), settings.job, options.under(settings)
    choice = choice_in(other.digest) if other else None
    other = other if options.reread else None  # giving a snapshot up takes the office's consent
    words = text_model(options, settings, folder)
    snapshot = office_snapshot(options, words, job, other=other, choice=choice)
    test = office_test(options, words, job)

    def finish(each: Snapshot) -> None:
        if job.model.start_digest:
            each.leave_taught_unscored(options.folder, options.job_folder)
        load_tagger.cache_clear()

    finish(snapshot)
    with doing("layers"):
        block = ClientBlock(folder, job)
    learner = Learner(job, block, snapshot)
    with blaming("model"):
        if not has_own_tensors(folder, job.model.cut):
            require_unchanged(settings.model, folder)
        learner.time_a_trip()
    learner.lessons = Lessons(snapshot.digest, options.job_folder)
    learner.test, learner.spell = test, speller_of(words)
    if (
        test.batches
        or snapshot.manifest.pending
        or with_chats(learner.texts, snapshot).chat_batches
    ):
        learner.figures = figures_of(words)
    if snapshot.has_feedback:
        learner.public = public_prose(job.train, words)
    split = own_split(snapshot.manifest)
    learner.texts = texts_to_score(job.train, snapshot, test, split, learner.public)
    if options.parts and snapshot.manifest.pending:
        require_detector(options)
        options.parts.start(finish)
    return learner


def _is_hub_name(name: str) -> bool:
    try:
        validate_repo_id(name)
    except HFValidationError:
        return False
    return not Path(name).expanduser().exists()
