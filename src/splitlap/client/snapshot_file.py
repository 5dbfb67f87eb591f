"""The snapshot on disk: one private file, replaced atomically and verified whenever it is opened.

training sequences | held-out sequences | manifest (JSON) | its length | SHA-256 of all before
"""

import hashlib
import mmap
import os
import struct
from collections.abc import Iterable
from pathlib import Path
from typing import IO

import msgspec
import numpy as np

from splitlap.client.report import Report
from splitlap.client.tokenising import NO_LOSS, Tokens

FORMAT = 1
LENGTH = struct.Struct("<Q")
CHECKSUM_BYTES = hashlib.sha256().digest_size


class Damaged(Exception):
    """The file is not a whole snapshot."""


class Recipe(msgspec.Struct, frozen=True):
    """Everything besides the text that decides what a micro-batch holds."""

    format: int
    tokenizer: str
    sequence_length: int
    micro_batch: int
    seed: int


class Part(msgspec.Struct, frozen=True):
    documents: int
    sequences: int
    tokens: int  # those that have a loss


class Manifest(msgspec.Struct, frozen=True):
    recipe: Recipe
    digest: str
    training: Part
    held_out: Part
    report: Report


class Writer:
    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self._checksum = hashlib.sha256()

    def add_part(self, documents: int, tables: Iterable[Tokens]) -> Part:
        sequences = tokens = 0
        for table in tables:
            self._write(table.astype("<u4", copy=False).tobytes())
            sequences += len(table)
            tokens += int(np.count_nonzero(table[:, 1:] < NO_LOSS))
        return Part(documents, sequences, tokens)

    def finish(self, recipe: Recipe, training: Part, held_out: Part, report: Report) -> None:
        # The digest leaves out the report, so renaming a file or adding a scan does not change it.
        shape = [recipe.sequence_length, recipe.micro_batch, recipe.seed, training.sequences]
        digest = hashlib.sha256(self._checksum.digest() + msgspec.json.encode(shape)).hexdigest()
        manifest = msgspec.json.encode(Manifest(recipe, digest, training, held_out, report))
        self._write(manifest + LENGTH.pack(len(manifest)))
        self._file.write(self._checksum.digest())
        self._file.flush()
        os.fsync(self._file.fileno())

    def _write(self, content: bytes) -> None:
        self._file.write(content)
        self._checksum.update(content)


def open_verified(path: Path) -> tuple[Manifest, mmap.mmap]:
    with path.open("rb") as file:
        checked = os.fstat(file.fileno()).st_size - CHECKSUM_BYTES
        if checked < LENGTH.size:
            raise Damaged
        checksum = hashlib.sha256()
        for start in range(0, checked, 2**20):
            checksum.update(file.read(min(2**20, checked - start)))
        if checksum.digest() != file.read():
            raise Damaged
        content = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    end = checked - LENGTH.size
    (length,) = LENGTH.unpack(content[end:checked])
    try:
        return msgspec.json.decode(content[end - length : end], type=Manifest), content
    except msgspec.DecodeError as error:
        raise Damaged from error
