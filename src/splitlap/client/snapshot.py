"""An office's text, tokenised once, so that a micro-batch's index always means the same tokens."""

import fcntl
import hashlib
import logging
import mmap
import os
import tempfile
from contextlib import suppress
from functools import lru_cache
from itertools import groupby
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from splitlap.client import packing
from splitlap.client.records import read_documents
from splitlap.client.report import Report
from splitlap.client.snapshot_file import FORMAT, Damaged, Recipe, Writer, open_verified
from splitlap.client.tokenising import NO_LOSS, Tokeniser
from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.storage.files import make_folder
from splitlap.text import counted, printable

Batch = tuple[NDArray[np.int64], NDArray[np.int64]]

IGNORED_LABEL = -100
SNAPSHOT = Path("snapshot/tokens.bin")
SAMPLE_TOKENS = 160
TOKENIZER_FILES = ("tokenizer.json", "vocab.json", "merges.txt", "tokenizer.model")

log = logging.getLogger(__name__)


class Snapshot:
    def __init__(self, path: Path) -> None:
        manifest, self._content = open_verified(path)
        self._manifest = manifest
        self.recipe = manifest.recipe
        self.digest = manifest.digest
        self.report = manifest.report
        self.tokens = manifest.training.tokens  # with a loss, in one epoch
        self.per_epoch = -(-manifest.training.sequences // self.recipe.micro_batch)
        self.held_out = -(-manifest.held_out.sequences // self.recipe.micro_batch)
        rows = manifest.training.sequences + manifest.held_out.sequences
        width = self.recipe.sequence_length + 1
        self._sequences = np.frombuffer(self._content, "<u4", rows * width).reshape(rows, width)
        self._order = lru_cache(maxsize=3)(_shuffled)

    @classmethod
    def load(cls, node_dir: Path) -> "Snapshot":
        try:
            return cls(node_dir / SNAPSHOT)
        except (Damaged, OSError) as error:
            raise UserError(
                f"{node_dir} has no whole snapshot of its text. Start that client to make one."
            ) from error

    def batch(self, epoch: int, index: int) -> Batch:
        """Inputs and shifted labels. Each epoch covers every sequence once, in its own order."""
        order = self._order(self._manifest.training.sequences, self.recipe.seed, epoch)
        return self._gather(order, index)

    def held_out_batch(self, index: int) -> Batch:
        """The order is shuffled, so the first few batches are a fair sample."""
        order = self._order(self._manifest.held_out.sequences, 0, 0)
        return self._gather(order + self._manifest.training.sequences, index)

    def describe(self) -> str:
        """What was read, what was skipped and why, and how much will be trained on."""
        held = self._manifest.held_out
        return (
            f"{self.report}\nTraining on {counted(self.tokens, 'token')} an epoch. Holding out "
            f"{counted(held.documents, 'document')} ({counted(held.tokens, 'token')}) "
            "to measure the loss."
        )

    def sample_text(self, model_folder: Path) -> str:
        """The start of one training sequence. Text that is read but not learnt is in ⟦brackets⟧."""
        tokens = self._sequences[0, 1:]
        learnt = np.flatnonzero(tokens < NO_LOSS)
        start = max(0, learnt[0] - SAMPLE_TOKENS // 2)
        shown = tokens[start : learnt[-1] + 1][:SAMPLE_TOKENS]
        decode = Tokeniser(model_folder).decode
        pieces = []
        for has_loss, run in groupby(shown, lambda token: token < NO_LOSS):
            text = decode([int(token & ~NO_LOSS) for token in run])
            pieces.append(text if has_loss else f"⟦{text}⟧")
        return printable("".join(pieces), keep="\n\t\xa0")

    def _gather(self, order: NDArray[np.int64], index: int) -> Batch:
        size = self.recipe.micro_batch
        if not 0 <= index * size < len(order):
            raise IndexError(f"the snapshot has no micro-batch {index}")
        rows = order[index * size : (index + 1) * size]
        tokens = np.full((size, self._sequences.shape[1]), NO_LOSS)
        tokens[: len(rows)] = self._sequences[rows]
        self._content.madvise(mmap.MADV_DONTNEED)  # or resident memory grows to the file's size
        ids = (tokens & ~NO_LOSS).astype(np.int64)
        return ids[:, :-1].copy(), np.where(tokens[:, 1:] < NO_LOSS, ids[:, 1:], IGNORED_LABEL)


def open_snapshot(
    data: Path,
    node_dir: Path,
    model_folder: Path,
    job: Job,
    cores: int | None = None,
    tokeniser: Tokeniser | None = None,
) -> Snapshot:
    """The snapshot in `node_dir`. `data` is read only if there is no good one for this job."""
    train, path = job.train, node_dir / SNAPSHOT
    tokenizer = _tokenizer_digest(model_folder)
    recipe = Recipe(FORMAT, tokenizer, train.sequence_length, train.micro_batch, job.seed)
    try:
        make_folder(path.parent)
        folder = os.open(path.parent, os.O_RDONLY)
        try:
            fcntl.flock(folder, fcntl.LOCK_EX)
            if kept := _kept(path, recipe):
                return kept
            cores = cores or len(os.sched_getaffinity(0))
            _build(data, node_dir, tokeniser or Tokeniser(model_folder), recipe, cores)
            os.fsync(folder)
            return Snapshot(path)
        finally:
            os.close(folder)
    except OSError as error:
        raise UserError(
            f"cannot keep a snapshot of the text in {node_dir}: {error.strerror}. "
            "Use a folder that you can write to, with room for 8 bytes a token."
        ) from error


def _kept(path: Path, recipe: Recipe) -> Snapshot | None:
    try:
        with suppress(FileNotFoundError):
            snapshot = Snapshot(path)
            return snapshot if snapshot.recipe == recipe else None
    except Damaged:
        log.warning("%s is damaged. Making it again from the files.", path)
    return None


def _build(data: Path, node_dir: Path, tokeniser: Tokeniser, recipe: Recipe, cores: int) -> None:
    path, report = node_dir / SNAPSHOT, Report()
    partial = path.with_suffix(".partial")
    passages = read_documents(data, report, tokeniser.lay_out, ignore=node_dir)
    try:
        with (
            tempfile.TemporaryFile(dir=path.parent) as scratch,
            open(partial, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file,
        ):
            spool = packing.Spool(scratch, tokeniser.encode_all(passages, cores))
            writer = Writer(file)
            training, held_out = (
                writer.add_part(
                    len(documents),
                    packing.pack(spool, documents, recipe.sequence_length, tokeniser.end_of_text),
                )
                for documents in packing.split_held_out(spool)
            )
            writer.finish(recipe, training, held_out, report)
        partial.replace(path)
    finally:
        partial.unlink(missing_ok=True)


def _shuffled(count: int, seed: int, epoch: int) -> NDArray[np.int64]:
    # RandomState is frozen, where Generator may shuffle differently in another NumPy release.
    return np.random.RandomState([*divmod(seed, 2**32), epoch]).permutation(count)


def _tokenizer_digest(model_folder: Path) -> str:
    files = [model_folder / name for name in TOKENIZER_FILES]
    content = next((file.read_bytes() for file in files if file.exists()), b"")
    return hashlib.sha256(content).hexdigest()
