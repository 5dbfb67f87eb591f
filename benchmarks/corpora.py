"""Text and models that scenarios make for themselves, once for each folder."""

import fcntl
import shutil
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import islice
from pathlib import Path

import msgspec

from benchmarks.bench import Bench, path_setting
from benchmarks.random_models import SHAPES, write_random_model
from splitlap.job import Job, with_settings
from splitlap.records.folder import read_documents
from splitlap.records.report import Report
from splitlap.storage.files import write_file

PIECE_CHARACTERS = 1000


def made(path: Path, make: Callable[[Path], None]) -> Path:
    """Calls `make` unless `path` exists. Several commands may ask at once."""
    with path.with_name(f"{path.name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not path.exists():
            draft = path.with_name(f"draft-{path.name}")
            shutil.rmtree(draft, ignore_errors=True)
            make(draft)
            draft.rename(path)
    return path


def texts(corpus: Path) -> Iterator[str]:
    return read_documents(corpus, Report(), lambda document: document.text)


def write_texts(path: Path, documents: Iterable[str]) -> None:
    write_file(path, msgspec.json.Encoder().encode_lines({"text": text} for text in documents))


def equal_data(bench: Bench, characters: int | None = None) -> str:
    """The setting for a corpus in short pieces, which can be dealt evenly to many clients.

    Held-out pieces then have neighbours in training, so it is for timing only.
    """
    pieces = (
        text[start : start + PIECE_CHARACTERS]
        for text in texts(bench.request.corpus)
        for start in range(0, len(text), PIECE_CHARACTERS)
    )
    wanted = islice(pieces, characters and characters // PIECE_CHARACTERS)
    path = bench.request.out / f"pieces-{characters or 'all'}.jsonl"
    return path_setting("local.data", made(path, lambda draft: write_texts(draft, wanted)))


def builtin_model(bench: Bench) -> str:
    """The setting for a random transformer of 4 layers and width 128."""

    def write(draft: Path) -> None:
        from splitlap.learning.builtin import write_builtin_model  # seconds of imports

        write_builtin_model(draft, layers=4, width=128)

    return path_setting("model.name", made(bench.request.out / "builtin-model", write))


def use_random_weights_if_asked(bench: Bench) -> None:
    """`--set model.name=random` stands for phi-1_5's shape, where only speed matters."""
    bench.job = with_random_weights(bench.job, bench.request.corpus, bench.request.out)


def with_random_weights(job: Job, corpus: Path, folder: Path) -> Job:
    """Writes the random model that the job names, if it names one, into `folder`."""
    if job.model.name not in SHAPES:
        return job
    model = made(folder / job.model.name, partial(write_random_model, job.model.name, corpus))
    return with_settings(job, [path_setting("model.name", model)])
