"""Whether the job held out the documents that a folder's reading holds out today.

Which those are depends on every document's text, so any edit can change them. The export has the
digest of each office's split, and only that office's files give the same one again. An export of
release 0.2.0 has only those of the snapshots, so there the folder is prepared again, names and all.
"""

from collections.abc import Sequence
from pathlib import Path

import msgspec

from splitlap.job import Job, Model, Train
from splitlap.learning.card import Provenance
from splitlap.records.dataset import Options, Snapshot, is_among, open_snapshot, trains_on_held_out
from splitlap.records.documents import NoUsableText, Privacy

NOTE = (
    "No document is called held out, since any may have been trained on. That takes an office's "
    "folder as the job first read it, never reread, with the options that its client "
    "read it by, and a job with no model.start_from."
)


def is_an_offices(
    today: Snapshot,
    facts: Provenance | None,
    base: Path,
    data: Path,
    columns: Sequence[str],
    privacy: Privacy,
    scratch: Path,
) -> bool:
    if facts is None or facts.older_split or not facts.snapshots:
        return False
    if "model.start_digest" in facts.settings:  # that model may have learnt any of them
        return False
    if (is_same := is_among(today.manifest, facts.snapshots)) is not None:
        return is_same
    keys = "sequence_length", "prose_length", "micro_batch"
    shape = {key: facts.settings.get(f"train.{key}") for key in keys}
    train = msgspec.convert(shape, Train)
    job = Job(Model(facts.base_model), train=train, seed=facts.settings["seed"])
    for each in dict.fromkeys([privacy.with_names, privacy]):  # the quick one first
        try:
            theirs = open_snapshot(
                data,
                scratch / "office",
                base,
                job,
                Options(privacy=each, columns=columns, keep=False),
            )
        except NoUsableText:
            return False
        if theirs.digest in facts.snapshots:
            # Pseudonyms leave foreign text out, which can move the split.
            return not trains_on_held_out(theirs.manifest, today.manifest)
    return False
