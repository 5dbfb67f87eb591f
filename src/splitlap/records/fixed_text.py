"""An office's test folder, which is scored whole in every job, so that jobs compare.

It has a snapshot of its own, so the key of its pseudonyms follows from its own text. Nothing that
a job derives, nor its seed, changes what is scored.
"""

import hashlib
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitlap.errors import UserError
from splitlap.job import Job, Model, Train
from splitlap.records.batches import Batch, Feedback, Snapshot
from splitlap.records.packing import Indices
from splitlap.records.pseudonyms.options import Privacy
from splitlap.records.reading import privacy_mark
from splitlap.records.report import some
from splitlap.records.snapshot import Options, open_snapshot
from splitlap.records.snapshot_file import SNAPSHOT
from splitlap.records.watch import ExclusionWatch
from splitlap.records.withheld import withheld
from splitlap.storage.files import is_away
from splitlap.text import counted, printable

FOLDER = "test"  # within the job's
MOST_NAMED = 10
IN_OTHER_CONTEXT = (
    "These teach a test's question and answer under another system prompt or after other turns, so "
    "the test scores may flatter: {}."
)

_log = logging.getLogger(__name__)


class Scored(NamedTuple):
    batch: Batch
    opens: NDArray[np.bool_]
    owners: Indices
    feedback: Feedback | None = None


def held_out_batch(text: Snapshot, index: int) -> Scored:
    opens = text.held_out_opens(index)
    owners = text.held_out_owners(index) if text.manifest.spans else np.zeros_like(opens, int)
    return Scored(text.held_out_batch(index), opens, owners)


def held_out_feedback(text: Snapshot, index: int) -> Scored:
    batch, opens, feedback = text.held_out_rated(index)
    return Scored(batch, opens, np.zeros_like(opens, int), feedback)


def other_batch(text: Snapshot, index: int) -> Scored:
    at = 0, index
    return Scored(text.batch(*at), text.opens(*at), text.owners(*at), text.feedback(*at))


class FixedText:
    """Both sides of a snapshot as one list of micro-batches. Without a snapshot it is empty."""

    def __init__(
        self, snapshot: Snapshot | None = None, watch: Callable[[], ExclusionWatch] | None = None
    ) -> None:
        """The `watch` is made at the first look, since its share may hang."""
        self.snapshot, self._watch = snapshot, cache(watch) if watch else None
        if snapshot:  # it is scored whole, so what it holds out is no news
            report = snapshot.report
            report.held_families = report.main_family = []
            report.vouched, report.lone = {}, {}  # nor is any of it taught
            report.shared, report.altered = {}, {}
        self._plain = snapshot.held_out + snapshot.per_epoch if snapshot else 0
        self.batches = self._plain + (snapshot.held_out_feedback if snapshot else 0)
        self.has_feedback = bool(snapshot and snapshot.has_feedback)
        self.digest = hashlib.sha256(snapshot.rows.data).hexdigest()[:12] if snapshot else ""

    def batch(self, index: int) -> Scored:
        assert self.snapshot is not None
        if index < self.snapshot.held_out:
            return held_out_batch(self.snapshot, index)
        if index < self._plain:
            return other_batch(self.snapshot, index - self.snapshot.held_out)
        return held_out_feedback(self.snapshot, index - self._plain)

    def has_excluded_file(self, is_scored: bool = True) -> bool:
        return bool(self._watch and self._watch().finds_any(None if is_scored else ()))

    def copies_in(self, data: Snapshot) -> str:
        """Names the files to learn that hold whole test documents, or teach a test's exchange."""
        if not (self.snapshot and data.manifest.contents):
            return ""
        tests, contents = self.snapshot.manifest.read_contents(), data.manifest.read_contents()
        own, held, lines = {each.digest for each in tests.sources}, contents.held, []
        if copies := {name: both for name in held if (both := own & held[name])}:
            count = counted(len(set().union(*copies.values())), "document")
            lines += [f"Not learnt, since the test folder has the same: {count} in {some(copies)}."]
        asked = {x.exchange for each in tests.sources for x in each.answers}
        taught = (x for each in contents.sources if each.pieces for x in each.answers)
        alike = {x.piece for x in taught if x.exchange in asked}
        if files := [name for name in held if alike & held[name]]:
            lines += [IN_OTHER_CONTEXT.format(some(files))]
        return "\n".join(lines)

    def describe(self) -> str:
        assert self.snapshot is not None
        tokens = self.snapshot.tokens + self.snapshot.manifest.held_out.tokens
        first = f"The test folder has {counted(tokens, 'token')} to score in every job."
        return "\n".join([first, *self.snapshot.report.lines(MOST_NAMED)])


def open_fixed_text(
    node_dir: Path,
    job_dir: Path,
    model_folder: Path,
    job: Job,
    cores: int,
    privacy: Privacy,
    columns: Sequence[str] = (),
    on_progress: Callable[[], object] = lambda: None,
    marks_feedback: bool = True,
) -> FixedText:
    """Opens `privacy.test_data` as it is now, or as it last was if it cannot be reached."""
    if (folder := privacy.test_data) is None:
        return FixedText()
    own = job_dir / FOLDER
    if not is_away(folder):
        if not withheld(privacy, columns):  # which refuses one that has grown too large
            _log.warning("Every file of the test folder is excluded, so it is not scored.")
            (own / SNAPSHOT).unlink(missing_ok=True)
            return FixedText()
        with suppress(UserError):
            kept = Snapshot.load(own)
            has_changed = kept.is_outdated(folder, node_dir, columns, privacy.exclude)
            if has_changed or kept.privacy != privacy_mark(privacy):
                (own / SNAPSHOT).unlink()  # no ledger counts it, so it needs no reread
    train = Train(sequence_length=job.train.length, micro_batch=job.train.micro_batch)
    snapshot = open_snapshot(
        folder,
        node_dir,
        model_folder,
        Job(Model(job.model.name), train=train),
        Options(
            cores,
            marks_feedback=marks_feedback,
            privacy=replace(privacy, test_data=None),
            columns=columns,
            job_dir=own,
            on_progress=on_progress,
        ),
    )
    report, of_data = snapshot.report, [*map(printable, privacy.exclude)]
    report.idle_patterns = [each for each in report.idle_patterns if each not in of_data]
    watch = partial(ExclusionWatch, snapshot.manifest, folder, privacy.exclude, of_data)
    return FixedText(snapshot, watch)
