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
from splitlap.job import Job, StartText
from splitlap.lab.forkserver import Launch
from splitlap.lab.launcher import Launcher
from splitlap.lab.nodes import REFUSED, describe_exit
from splitlap.learning.model_files import base_folder
from splitlap.learning.start import job_fingerprint
from splitlap.server.model_check import check_job, check_new_job

Result = TypeVar("Result")


class CheckedModel(msgspec.Struct):
    folder: str
    revision: str | None
    fingerprint: str
    modules: list[str]  # what using it imported, which every node would otherwise import again
    start_text: StartText | msgspec.UnsetType = msgspec.UNSET


def check_model(job_json: bytes) -> CheckedModel:
    """For a new job, which is pinned to the hub's commit of today."""
    imported = set(sys.modules)
    return _checked(*check_new_job(msgspec.json.decode(job_json, type=Job)), imported)


def check_begun_model(job_json: bytes) -> CheckedModel:
    imported = set(sys.modules)
    job = msgspec.json.decode(job_json, type=Job)
    check_job(folder := base_folder(job), job)
    return _checked(job, folder, imported)


def _checked(job: Job, folder: Path, imported: set[str]) -> CheckedModel:
    if job.local.device != "cpu":  # a server would be started again and again
        from splitlap.server.gpu import require_gpu

        require_gpu()
    modules = [name for name in list(sys.modules) if name not in imported]
    model, fingerprint = job.model, job_fingerprint(job, folder)
    return CheckedModel(str(folder), model.revision, fingerprint, modules, model.start_text)


def export_model(folders_json: bytes) -> None:
    from splitlap.operator.checkpoints import export_checkpoint, last_commit

    out, base = map(Path, msgspec.json.decode(folders_json, type=tuple[str, str]))
    if (commit := last_commit(out)).preferred and not commit.is_doubted:
        export_checkpoint(out, out / "model", model=base)


def start_step(
    cleanup: ExitStack,
    launcher: Launcher,
    work: Callable[[bytes], Result],
    argument: object,
    namespace: str | None = None,
    quiet: bool = True,
) -> Callable[[], Result]:
    """Starts `work` on the JSON of `argument`. Calling the result waits for its answer."""
    folder = Path(cleanup.enter_context(TemporaryDirectory(prefix="splitlap-")))
    (folder / "argument").write_bytes(msgspec.json.encode(argument))
    words = [f"{work.__module__}:{work.__name__}", str(folder)]
    log = str(folder / "log") if quiet else None
    launch = Launch(f"{__name__}:{_do.__name__}", words, log, namespace=namespace, shielded=True)
    process = launcher.start(launch)
    cleanup.callback(process.kill)  # before its folder is removed, in which it may still write

    def answer() -> Result:
        code = process.exit_code.result()
        if code == REFUSED:
            raise UserError((folder / "answer").read_text())
        if code:
            output = (folder / "log").read_text(errors="replace") if quiet else ""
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
    except RunError as error:
        print(error, file=sys.stderr)
        return 1
    (folder / "answer").write_bytes(msgspec.json.encode(result))
    return 0
