"""Gives each client of a local run its test folder: its own sub-folder, or the one of them all."""

import os
from pathlib import Path

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.records.dataset import require_apart, withheld
from splitlap.records.documents import Privacy, Report, list_files


def deal_tests(job: Job, offices: dict[str, Path], out: Path) -> dict[str, Path]:
    """Returns the test folder of each office that has one, once all are found to be usable."""
    if not isinstance(job.local.test_data, str):
        return {}
    top = Path(job.local.test_data)
    require_apart(top, out, Path(str(job.local.data)), *offices.values())
    own = {name: top / name for name in offices if os.path.isdir(top / name)}
    for name, path in list_files(top, Report(), None) if own else ():
        if path.relative_to(top).parts[0] not in own:
            raise UserError(
                f"local.test_data has sub-folders for clients, and {name} is in none of them. "
                "Move it into one that is named after its client."
            )
    for folder in own.values() or [top]:
        withheld(Privacy(test_data=folder))
    return own or dict.fromkeys(offices, top)
