"""The list of what an office needs of a base model, by which it fetches and checks only that.

Each tensor becomes a safetensors file of its own, named by its SHA-256. So a deeper cut only adds
files, and a tensor that was never fetched is an error to read.
"""

import hashlib
import json
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from splitlap.learning.model_files import CATALOGUES, INDEX, shared_files, weight_files
from splitlap.protocol.messages import Number

TENSOR_FILES = "model-*.safetensors"
READ_BYTES = 2**20
_PART = "[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}"
Name = Annotated[str, Meta(pattern=rf"\A{_PART}(/[^/\x00]{{1,127}}\.jinja)?\Z")]


class Extract(Struct, frozen=True):
    """One file of an office's: `header`, then bytes `start` to `stop` of the model's `source`."""

    source: Name
    start: Number
    stop: Number
    header: bytes = b""
    sha256: str = ""

    @property
    def size(self) -> int:
        return len(self.header) + self.stop - self.start

    def read(self, model: Path, start: int) -> Iterator[bytes]:
        """Yields the source's bytes from `start` to the extract's end."""
        with (model / self.source).open("rb") as file:
            file.seek(start)
            while data := file.read(min(READ_BYTES, self.stop - file.tell())):
                yield data
            if file.tell() != self.stop:
                raise OSError(f"{self.source} has been cut short")


class Catalogue(Struct, frozen=True):
    files: dict[Name, Extract]
    int8: bool  # whether it spares the model's predictions. That probe needs every layer.


def list_extracts(model: Path, tensors: Collection[str]) -> dict[str, Extract]:
    """Lists the model's config and tokenizer, and the tensors with these keys."""
    files, weights = {}, weight_files(model)
    for path in shared_files(model):
        name = str(path.relative_to(model))
        if path in weights:
            for extract in _tensors_in(path, tensors):
                hashed = _hashed(model, extract)
                files[TENSOR_FILES.replace("*", hashed.sha256)] = hashed
        elif name != INDEX and path.suffix != ".safetensors":
            files[name] = _hashed(model, Extract(name, 0, path.stat().st_size))
    return files


def catalogue_path(folder: Path, layers: int) -> Path:
    return folder / CATALOGUES.replace("*", str(layers))


def kept_catalogue(folder: Path, layers: int) -> Catalogue | None:
    """Reads an office's catalogue for that many layers. A whole model has none."""
    try:
        return msgspec.json.decode(catalogue_path(folder, layers).read_bytes(), type=Catalogue)
    except (OSError, msgspec.DecodeError):
        return None


def _tensors_in(path: Path, wanted: Collection[str]) -> Iterator[Extract]:
    with path.open("rb") as file:
        entries = json.loads(file.read(int.from_bytes(file.read(8), "little")))
        data_start = file.tell()
    for key in sorted(entries.keys() & wanted):
        start, stop = entries[key]["data_offsets"]
        header = json.dumps({key: entries[key] | {"data_offsets": [0, stop - start]}}).encode()
        header += b" " * (-(8 + len(header)) % 64)  # aligns the tensor
        header = len(header).to_bytes(8, "little") + header
        yield Extract(path.name, data_start + start, data_start + stop, header)


def _hashed(model: Path, extract: Extract) -> Extract:
    digest = hashlib.sha256(extract.header)
    for data in extract.read(model, extract.start):
        digest.update(data)
    return replace(extract, sha256=digest.hexdigest())
