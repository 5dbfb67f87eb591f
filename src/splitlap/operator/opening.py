"""Opens the folder that the operator names, which is a run's or a cluster's.

Throughout the package, `job` is a job's number, and the current job's by default.
"""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from pathlib import Path
from typing import TypeVar

from splitlap.errors import UserError
from splitlap.operator.cluster import CLUSTER_FILE, Cluster, reaching_registry
from splitlap.storage import commit as keys
from splitlap.storage.commit import read_ahead, read_commit, read_job
from splitlap.storage.etcd_reads import read_once

T = TypeVar("T")
_opened: ContextVar[dict[Path, Cluster]] = ContextVar("opened")


def is_run(folder: Path) -> bool:
    return (folder / "cluster" / CLUSTER_FILE).exists()


def cluster_folder(folder: Path) -> Path:
    return folder / "cluster" if is_run(folder) else folder


@contextmanager
def one_look() -> Iterator[None]:
    """All that is read of a cluster in here is read of it once, and so as it was at one moment."""
    token = _opened.set({})
    try:
        with read_once():
            yield
    finally:
        _opened.reset(token)


@contextmanager
def open_cluster(folder: Path, job: int | None = None) -> Iterator[Cluster]:
    with reaching_registry():
        opened = _opened.get({})
        cluster = opened[folder] = opened.get(folder) or Cluster.open(cluster_folder(folder))
        if job is not None:
            cluster.select(job)
        yield cluster


@contextmanager
def commanding(folder: Path, job: int | None = None) -> Iterator[Cluster]:
    """Opens a cluster to change it. A copy of a run is a run, which starts servers of its own."""
    with open_cluster(folder, job) as cluster:
        if not is_run(folder):
            cluster.require_obeyed()
        yield cluster


def require_current(cluster: Cluster) -> None:
    """Refuses a registry that is lost, or that a server knows to be outdated."""
    read_job(cluster.registry)
    for name in read_ahead(cluster.shared, read_commit(cluster.shared)[0]):
        raise UserError(
            f"the registry is older than what {name!r} has seen of it, so the job waits. "
            f"{keys.RECOVER}."
        )


def published(folder: Path, name: str, read: Callable[[Path], T]) -> list[T]:
    found = []
    for path in folder.glob(f"nodes/server-*/{name}"):
        try:
            found.append(read(path))
        except OSError:
            continue
        except ValueError as error:
            # An older commit of another server would be exported as the newest.
            if name == keys.HEAD_FILE:
                raise UserError(
                    f"{path} is damaged ({error}). Remove it, or export from {path.parent}."
                ) from error
    return found
