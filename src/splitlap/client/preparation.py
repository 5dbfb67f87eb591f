"""From the servers' settings to an office that is ready to train."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from huggingface_hub.errors import HFValidationError
from huggingface_hub.utils import validate_repo_id  # type: ignore[attr-defined]

from splitlap.client.dialler import OfficeOptions
from splitlap.client.learner import Learner
from splitlap.client.records import read_documents
from splitlap.client.report import Report
from splitlap.client.snapshot import SNAPSHOT, open_snapshot
from splitlap.errors import UserError
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.model_files import fingerprint, resolve_model
from splitlap.protocol.messages import Settings


def require_data(options: OfficeOptions) -> None:
    """Finds a wrong folder before anything is dialled. After the first start no file is read."""
    assert options.data is not None
    if not os.path.exists(options.folder / SNAPSHOT):
        next(read_documents(options.data, Report(), bool, ignore=options.folder))


def base_model(options: OfficeOptions, settings: Settings) -> Path:
    """The office's own folder, or a hub model. Never a local path that a server has named."""
    name = settings.job.model.name
    if options.model is not None:
        folder = options.model
    elif _is_hub_name(name):
        folder = resolve_model(name)
    else:
        raise UserError(
            "this job's base model is not on the Hugging Face hub. Get its folder from the "
            "operator, and give it with --model."
        )
    if fingerprint(folder) != settings.model:
        raise UserError(
            f"{folder} is another base model than the servers have. Get theirs from the operator, "
            "and give it with --model."
        )
    return folder


def prepare(options: OfficeOptions, settings: Settings) -> Learner:
    assert options.data is not None
    folder, job = base_model(options, settings), settings.job
    with ThreadPoolExecutor(1) as threads:
        snapshot = threads.submit(
            open_snapshot, options.data, options.folder, folder, job, options.cores
        )
        return Learner(job, ClientBlock(folder, job), snapshot.result(), options.folder)


def _is_hub_name(name: str) -> bool:
    try:
        validate_repo_id(name)
    except HFValidationError:
        return False
    return not Path(name).expanduser().exists()
