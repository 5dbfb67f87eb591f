"""Gives each client of a local run its data: its own sub-folder, or a share of one corpus."""

import logging
from collections.abc import Callable
from contextlib import suppress
from itertools import islice
from pathlib import Path

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.lab.outputs import is_for_runs, require_apart
from splitlap.learning.card import earlier_run
from splitlap.records.dataset import (
    SNAPSHOT,
    Deal,
    Snapshot,
    changes_since_deal,
    dealt_folders,
    is_dealt,
)
from splitlap.records.documents import (
    Exclusions,
    Report,
    is_clutter,
    read_documents,
)
from splitlap.text import printable

log = logging.getLogger(__name__)


def prepare_offices(
    job: Job, out: Path, make: Callable[[str], object] = lambda _: None
) -> dict[str, Path]:
    """Each client's data folder. `out` is the run's folder; dealt shares go into `out/dealt`.

    `make` is given that folder's name first.
    """
    if job.local.data is None:
        raise UserError("the job names no data. Set local.data to a folder or a file of text.")
    data = Path(job.local.data)
    try:
        offices, runs, files = _sort_out(data, out)
        for folder in offices.values():
            next(read_documents(folder, Report(), bool))  # raises if the office has no usable text
        for path in files if offices else []:
            log.warning("Skipped %s: it is in no client's sub-folder.", printable(str(path)))
        if offices:
            return offices
        make("dealt")
        deal = Deal(str(data), job.local.clients, job.local.skew)
        earlier = earlier_run(job) if job.train.text == "new" else None
        return dealt_folders(deal, out, runs, earlier)
    except msgspec.DecodeError as error:
        raise UserError(f"{out / 'dealt/deal.json'} is damaged ({error}). Restore it.") from error
    except OSError as error:
        raise UserError(
            f"cannot prepare the data: {error.strerror} ({error.filename or out}). "
            "Check that folder's permissions and free space."
        ) from error


def own_folders(job: Job, out: Path) -> dict[str, Path]:
    """The offices that have a sub-folder. There are none if the data is dealt, or is gone."""
    with suppress(OSError):
        return _sort_out(Path(job.local.data), out)[0] if job.local.data else {}
    return {}


def changes(job: Job, out: Path, moved: bool = False) -> dict[Path, str]:
    """How each office's folder, or the corpus, differs from what the run in `out` has read.

    Once they have `moved`, only digests can tell that files are the same.
    """
    found = {}
    for name, folder in (offices := own_folders(job, out)).items():
        node = out / "nodes" / name
        with suppress(UserError):  # a damaged one is made again
            if (node / SNAPSHOT).exists():
                snapshot = Snapshot.load(node)
                if moved and not snapshot.manifest.contents:
                    found[folder] = "release 0.1.0 kept no digests to check its files by"
                else:
                    found[folder] = snapshot.differences(folder, node)
    if job.local.data and not offices and is_dealt(out):
        data = Path(job.local.data)
        try:
            found[data] = changes_since_deal(data, out, _sort_out(data, out)[1])
        except (OSError, UserError, msgspec.DecodeError):
            found[data] = "its files cannot be checked"
    return {folder: how for folder, how in found.items() if how}


def require_same_text(job: Job, began: Job, out: Path) -> None:
    """Clients go on with what they have read, so `local.data` may only follow a move."""
    changed = changes(job, out, moved := job.local.data != began.local.data)
    if not moved:
        for folder, how in changed.items():
            log.warning(
                "%s has changed since this job read it: %s. The job keeps the text as it was.",
                printable(str(folder)),
                how,
            )
    elif changed or not (own_folders(job, out) or is_dealt(out)):
        how = "".join(f" {folder}: {how}." for folder, how in islice(changed.items(), 3))
        raise UserError(
            f"the run in {out} has read {began.local.data}, and local.data can change only to the "
            f"same files in another place.{how} Change it back, or use a new folder."
        )


def _sort_out(data: Path, out: Path) -> tuple[dict[str, Path], Path, list[Path]]:
    """The offices' folders, the folder of runs that is not to be read, and the loose files."""
    require_apart(str(data), out)
    entries = [x for x in sorted(data.iterdir()) if not is_clutter(x)] if data.is_dir() else []
    exclusions = Exclusions(data)
    entries = [path for path in entries if not exclusions.excludes(path)]
    runs = [path for path in entries if path.is_dir() and is_for_runs(path, out)]
    offices = {path.name: path for path in entries if path.is_dir() and path not in runs}
    if len(runs) > 1 and not offices:
        raise UserError(
            f"{runs[0]} and {runs[1]} both hold runs, among the files to be learnt. Keep all runs "
            "in one sub-folder, or outside local.data."
        )
    return offices, runs[0] if runs else out, [path for path in entries if not path.is_dir()]
