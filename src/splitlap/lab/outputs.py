"""What runs and comparisons write, so that none of it is ever taken for an office's text."""

import os
from pathlib import Path

from splitlap.errors import UserError
from splitlap.operator.runs import FAULTS as FAULTS
from splitlap.operator.runs import LOCK as LOCK
from splitlap.operator.runs import RECORD as RECORD
from splitlap.records.documents import is_clutter, reader

SUMMARY = "summary.json"
MADE_BEFORE_NODES = ("cluster", "etcd", "dealt")
MADE_BY_A_RUN = (*MADE_BEFORE_NODES, "nodes", "model", RECORD, SUMMARY, FAULTS)
# Each file that tells whose a folder is, and what that command puts there.
MADE_BESIDE = {
    LOCK: (*MADE_BY_A_RUN, "given"),
    "compare.json": ("compare.json", "report.html"),
    "study.json": ("study.json", "report.html"),
}


def is_for_runs(folder: Path, out: Path) -> bool:
    """Whether a sub-folder of the data holds `out` or another run. It must then hold no text."""
    run, text = out if out.resolve().is_relative_to(folder.resolve()) else None, None
    for parent, folders, files in os.walk(folder):
        if LOCK in files and RECORD in files:
            run = run or Path(parent)
        made = {name for mark in MADE_BESIDE.keys() & files for name in MADE_BESIDE[mark]}
        folders[:] = [x for x in folders if x not in made and not is_clutter(Path(parent, x))]
        readable = (Path(parent, x) for x in files if x not in made and reader(x))
        text = text or next((each for each in readable if not is_clutter(each)), None)
    if run and text:
        raise UserError(
            f"{folder} holds both text, such as {text.name}, and the run's folder {run}, whose "
            "files would be learnt too. Keep runs outside local.data."
        )
    return run is not None


def require_apart(data: str | None, out: Path) -> None:
    if data is not None and Path(data).resolve() == out.resolve():
        raise UserError(f"{out} is local.data, so the results would be learnt. Give another --out.")
