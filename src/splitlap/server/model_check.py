"""No job trains on a model that has not passed this check, whichever command began it.

`init` and `run` check first and leave a mark in the registry. A server that finds no mark for its
own model and its own transformers, as after an upgrade, checks for itself.
"""

from contextlib import suppress
from importlib.metadata import version
from pathlib import Path

from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import Job, Wire
from splitlap.learning.model_files import base_folder, pinned, require_whole
from splitlap.learning.start import require_complete, require_same_base, with_lineage, with_start
from splitlap.storage.registry import Registry, RegistryUnavailable

RESUMED_ERROR = 1e-3


def check_job(folder: Path, job: Job) -> None:
    """Raises `UserError` for a job that cannot be trained, or not to the model that it claims."""
    # Imported here, since the operator's other commands need no torch.
    from splitlap.learning.model import check_split, describe
    from splitlap.learning.start_text import text_folder
    from splitlap.learning.tokenizer import ModelTokenizer
    from splitlap.wire.codec import Codec

    require_whole(folder)
    codec = Codec(job, describe(folder, job).width)
    trip_mib = sum(codec.size(tensor, job.train.longest) for tensor in (1, 2, 3, 4)) / 2**20
    if trip_mib > job.server.memory_mib:
        raise UserError(
            f"server.memory_mib is {job.server.memory_mib:g}, but one micro-batch's tensors take "
            f"{trip_mib:.3g} MiB. Raise it, or lower train.micro_batch or train.sequence_length."
        )
    with text_folder(job, folder) as text:
        ModelTokenizer(text).require_learnable()
    check_split(folder, job)
    check_optimizer(job)


def check_optimizer(job: Job) -> None:
    """Tries the job's optimizer on a small matrix, and again from its saved state.

    Another package's may fail at its first step, or forget something at every rollback.
    """
    import torch

    from splitlap.learning.layout import Layout
    from splitlap.learning.optimizer import BlockOptimizer
    from splitlap.learning.step_size import Step
    from splitlap.storage.tensor_files import read_sealed, to_file

    exact, layout = replace(job, wire=Wire(codec="fp32")), Layout(("matrix",), ((4, 6),))
    weights, *past, last = torch.randn(5, layout.size, generator=torch.Generator().manual_seed(0))
    try:
        unbroken, resumed = BlockOptimizer(layout, exact), BlockOptimizer(layout, exact)
        for gradient in past:
            unbroken.change(gradient, Step(1, 1), weights=weights)
        resumed.load(read_sealed(to_file(unbroken.state())))
        ours, theirs = (x.change(last, Step(1, 1), weights=weights) for x in (unbroken, resumed))
        if not (ours - theirs).norm() <= RESUMED_ERROR * ours.norm():
            raise ValueError("its step changes once its state is saved and loaded")
    except UserError:
        raise
    except Exception as error:  # another package's code can fail in any way
        raise UserError(
            f"train.optimizer cannot be used: {error!r}. docs/extending.md says what it must do."
        ) from error


def check_new_job(job: Job, given: Path | None = None) -> tuple[Job, Path]:
    """Returns it with its base model and its adapter fixed, and the base model's folder."""
    job = with_start(job)
    job, base = (job, base_folder(job, given)) if given else pinned(job)
    return checked_with_start(base, job), base


def checked_with_start(base: Path, job: Job) -> Job:
    """Checks a job that `with_start` gave, and adds what its adapter says about its text."""
    from splitlap.learning.base import Base
    from splitlap.learning.export import require_exportable
    from splitlap.learning.model import initial_weights
    from splitlap.learning.start_text import with_start_text

    if job.model.start_from is not None:
        require_whole(base)
        require_same_base(start := Path(job.model.start_from), job, base)
        initial_weights(base, job, start)
        require_complete(start, Base(base, job).model)
        job = with_start_text(job, base)
    check_job(base, job)
    require_exportable(base, job)
    return with_lineage(job, base)


def mark_checked(registry: Registry, fingerprint: str, job: Job) -> None:
    with suppress(RegistryUnavailable):  # the next server then checks again
        registry.put(_mark(fingerprint, job), b"checked")


def require_checked(registry: Registry, folder: Path, fingerprint: str, job: Job) -> None:
    with suppress(RegistryUnavailable):
        if registry.get(_mark(fingerprint, job)):
            return
    check_job(folder, job)
    mark_checked(registry, fingerprint, job)


def _mark(fingerprint: str, job: Job) -> str:
    return f"checked/{fingerprint}/{job.model.adapter}/{version('transformers')}"
