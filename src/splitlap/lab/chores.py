"""The steps of a run that need torch. Each is forked, so that `run` itself never imports it."""

import pkgutil
import sys
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TypeVar

import msgspec

from splitlap.errors import RunError, UserError
from splitlap.job import Job
from splitlap.lab.forkserver import Launch
from splitlap.lab.launcher import Launcher
from splitlap.lab.nodes import REFUSED, describe_exit

Result = TypeVar("Result")


class CheckedModel(msgspec.Struct):
    folder: str
    modules: list[str]  # what using it imported, which every node would otherwise import again


def check_model(job_json: bytes) -> CheckedModel:
    imported = set(sys.modules)
    from splitlap.learning.model import check_split, describe
    from splitlap.learning.model_files import resolve_model
    from splitlap.wire.codec import Codec

    job = msgspec.json.decode(job_json, type=Job)
    folder = resolve_model(job.model.name)
    codec = Codec(job, describe(folder, job).width)
    trip_mib = sum(codec.size(slot) for slot in (1, 2, 3, 4)) / 2**20
    if trip_mib > job.server.memory_mib:
        raise UserError(
            f"server.memory_mib is {job.server.memory_mib:g}, but one micro-batch's tensors take "
            f"{trip_mib:.3g} MiB. Raise it, or lower train.micro_batch or train.sequence_length."
        )
    check_split(folder, job)
    return CheckedModel(str(folder), [name for name in list(sys.modules) if name not in imported])


def export_model(out_json: bytes) -> None:
    from splitlap.lab.control import export_checkpoint

    out = Path(msgspec.json.decode(out_json, type=str))
    export_checkpoint(out, out / "model")


def start_chore(
    cleanup: ExitStack,
    launcher: Launcher,
    work: Callable[[bytes], Result],
    argument: object,
    namespace: str | None = None,
) -> Callable[[], Result]:
    """Starts `work` on the JSON of `argument`. Calling the result waits for its answer."""
    folder = Path(cleanup.enter_context(TemporaryDirectory(prefix="splitlap-")))
    (folder / "argument").write_bytes(msgspec.json.encode(argument))
    words = [f"{work.__module__}:{work.__name__}", str(folder)]
    launch = Launch(f"{__name__}:{_do.__name__}", words, str(folder / "log"), namespace=namespace)
    process = launcher.start(launch)

    def answer() -> Result:
        code = process.exit_code.result()
        if code == REFUSED:
            raise UserError((folder / "answer").read_text())
        if code:
            output = (folder / "log").read_text(errors="replace")
            raise RunError(f"{work.__name__} ended with {describe_exit(code)}.\n{output}")
        kind: type[Result] = work.__annotations__["return"]
        return msgspec.json.decode((folder / "answer").read_bytes(), type=kind)

    return answer


def _do(words: list[str]) -> int:
    work, folder = pkgutil.resolve_name(words[0]), Path(words[1])
    try:
        result = work((folder / "argument").read_bytes())
    except UserError as error:
        (folder / "answer").write_text(str(error))
        return REFUSED
    (folder / "answer").write_bytes(msgspec.json.encode(result))
    return 0
