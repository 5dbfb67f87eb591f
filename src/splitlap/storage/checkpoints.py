"""One server's copies of checkpoints. A copy is whole and verified, or it is not a copy.

The registry's commit record holds a `Reference`. Its digest covers the manifest, and the manifest
covers every file, so any server's copy can be checked against the commit alone.
"""

import hashlib
import os
import re
import shutil
import tempfile
import threading
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta, Struct

from splitlap import host
from splitlap.errors import UserError
from splitlap.protocol.lifecycle.retention import Holding, may_delete
from splitlap.protocol.lifecycle.state import JOB_FILE as JOB_FILE
from splitlap.protocol.lifecycle.state import RECORD_FILE as RECORD_FILE
from splitlap.protocol.lifecycle.state import Digest, Number
from splitlap.protocol.lifecycle.state import Reference as Reference
from splitlap.protocol.lifecycle.state import copy_name as copy_name
from splitlap.storage.files import make_folder, replacing, sync_folder
from splitlap.storage.room import Allocate, is_mapped, on_heap

FORMAT = 3  # the one that is written; every earlier one is read
MANIFEST = "manifest.json"
MANIFEST_LIMIT = 1 << 20
PIECE_BYTES = 1 << 20
TENSORS = ".safetensors"
WEIGHTS_FILE = "weights.safetensors"
OPTIMIZER_FILE = "optimizer.safetensors"
CLIENT_OPTIMIZER_FILE = "client-optimizer.safetensors"  # from format 2
COPY_NAME = re.compile(r"(\d+)-(\d+)-([0-9a-f]{16})")
PARTIAL = ".draft-"

T = TypeVar("T")

FileName = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9_][A-Za-z0-9_.-]{0,127}\Z")]


class BadCopy(Exception):
    """This copy is missing or damaged. Another server's may be good."""


class Format(Struct):
    """The one field that every version of the manifest has."""

    format: Annotated[int, Meta(ge=1)]


class Listing(Struct):
    size: Number
    sha256: Digest


class Manifest(Format):
    number: Number
    generation: Number
    files: dict[FileName, Listing]


def seal(
    number: int, generation: int, files: Mapping[str, bytes]
) -> tuple[Reference, dict[str, bytes]]:
    """Adds the manifest to `files`, and names the result."""
    manifest = msgspec.json.encode(Manifest(FORMAT, number, generation, listings_of(files)))
    reference = Reference(number, generation, _listing(manifest).sha256)
    return reference, {**files, MANIFEST: manifest}


def verify(reference: Reference, files: Mapping[str, bytes], but: Collection[str] = ()) -> None:
    """Raises `BadCopy` unless `files` are those that `reference` was sealed over, `but` some."""
    listings = _read_manifest(reference, files.get(MANIFEST, b"")).files
    if not {MANIFEST, *listings}.difference(but) <= files.keys() <= {MANIFEST, *listings}:
        raise BadCopy(f"checkpoint {reference.number} has other files than its manifest lists")
    for name, listing in listings_of(files).items():
        if listing != listings[name]:
            raise BadCopy(f"{name} of checkpoint {reference.number} fails its checksum")


def listings_of(files: Mapping[str, bytes]) -> dict[str, Listing]:
    names = sorted(files.keys() - {MANIFEST})
    return dict(zip(names, _side_by_side(lambda x: _listing(files[x]), names), strict=True))


def _side_by_side(work: Callable[[str], T], names: Iterable[str]) -> list[T]:
    """After a death the whole tier waits for a save. Hashing and writing free the interpreter."""
    with ThreadPoolExecutor(thread_name_prefix="disk") as threads:
        return list(threads.map(work, names))


class CheckpointStore:
    """One process writes and prunes, from any thread. Any process may read."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.allocate: Allocate = on_heap  # for the tensor files that are read
        self._changing = threading.Lock()

    def path(self, reference: Reference) -> Path:
        return self.folder / copy_name(reference)

    def write(self, reference: Reference, files: Mapping[str, bytes]) -> None:
        verify(reference, files)
        self.write_verified(reference, files)

    def write_verified(self, reference: Reference, files: Mapping[str, bytes]) -> None:
        """Returns once the copy would survive a power loss. Replaces a damaged copy."""
        _read_manifest(reference, files[MANIFEST])  # which refuses a newer format
        with self._changing:
            make_folder(self.folder)
            for leftover in self.folder.glob(f"{PARTIAL}*"):  # of a crash
                shutil.rmtree(leftover, ignore_errors=True)
            if self.has(reference):
                sync_folder(self.folder)
            else:
                self._publish(self.path(reference), files)

    def take(self, reference: Reference, source: "CheckpointStore") -> None:
        """Moves a good copy here from a store on the same disk, if that has one."""
        if source.has(reference):
            with self._changing:
                make_folder(self.folder)
                shutil.rmtree(self.path(reference), ignore_errors=True)  # a damaged one
                source.path(reference).rename(self.path(reference))
                sync_folder(self.folder)

    def read(
        self, reference: Reference, on_piece: Callable[[], object] | None = None, keep: bool = True
    ) -> dict[str, bytes]:
        """Reads and verifies a copy. It calls `on_piece` whenever the disk has given some more.

        Without `keep`, it holds one piece at a time, and only the manifest comes back whole.
        """
        copy = self.path(reference)
        try:
            files = {MANIFEST: _read_at_most(copy / MANIFEST, MANIFEST_LIMIT)}
            for name, listing in _read_manifest(reference, files[MANIFEST]).files.items():
                allocate = self.allocate if keep and name.endswith(TENSORS) else on_heap
                whole, digest = allocate(listing.size), hashlib.sha256()
                for piece in _pieces(copy / name, listing.size):
                    digest.update(piece)
                    whole.write(piece if keep else b"")
                    if on_piece:
                        on_piece()
                if digest.hexdigest() != listing.sha256:
                    raise BadCopy(f"{name} of checkpoint {reference.number} fails its checksum")
                files[name] = whole.getvalue()
        except OSError as error:
            raise BadCopy(f"cannot read checkpoint {reference.number}: {error}") from error
        return files

    def size(self, reference: Reference) -> int:
        """Adds up the sizes of a copy's files, without reading them."""
        with suppress(OSError):
            return sum(each.stat().st_size for each in self.path(reference).iterdir())
        return 0

    def names(self) -> set[str]:
        """Lists the copies' names, without reading any."""
        with suppress(OSError):
            return set(filter(COPY_NAME.fullmatch, os.listdir(self.folder)))
        return set()

    def references(self) -> list[Reference]:
        """Lists the copies whose manifests match their names. `read` checks their other files.

        One that cannot be read may yet be good. It has a stand-in with its name, to spare it by.
        """
        found = []
        for copy in self.folder.iterdir() if self.folder.is_dir() else ():
            if name := COPY_NAME.fullmatch(copy.name):
                try:
                    digest = _listing(_read_at_most(copy / MANIFEST, MANIFEST_LIMIT)).sha256
                except (FileNotFoundError, NotADirectoryError, BadCopy):
                    continue
                except OSError:
                    digest = name[3].ljust(64, "0")
                reference = Reference(int(name[1]), int(name[2]), digest)
                found += [reference] if self.path(reference) == copy else []
        return found

    def has(self, reference: Reference) -> bool:
        try:
            self.read(reference, None, False)
        except BadCopy:
            return False
        return True

    def prune(self, holding: Holding) -> None:
        """Removes each copy that `may_delete` lets go."""
        with self._changing:
            for name in self.names():
                number, generation, digest = name.split("-")
                if may_delete(holding, Reference(int(number), int(generation), digest)):
                    shutil.rmtree(self.folder / name, ignore_errors=True)

    def _publish(self, copy: Path, files: Mapping[str, bytes]) -> None:
        shutil.rmtree(copy, ignore_errors=True)  # a damaged one, whose space may be needed
        partial = Path(tempfile.mkdtemp(dir=self.folder, prefix=PARTIAL))
        try:
            _side_by_side(lambda name: _write(partial / name, files[name]), files)
            partial.rename(copy)
            sync_folder(self.folder)
        except OSError:
            shutil.rmtree(copy, ignore_errors=True)  # or it would count as durably stored
            raise
        finally:
            shutil.rmtree(partial, ignore_errors=True)


def _write(path: Path, data: bytes) -> None:
    with replacing(path) as file:
        written = host.write_uncached(file.fileno(), data) if is_mapped(data) else 0
        file.write(memoryview(data)[written:])


def _listing(data: bytes) -> Listing:
    return Listing(len(data), hashlib.sha256(data).hexdigest())


def _pieces(path: Path, limit: int) -> Iterator[bytes]:
    with path.open("rb") as file:
        while piece := file.read(PIECE_BYTES):
            if file.tell() > limit:
                raise BadCopy(f"{path} is longer than it should be")
            yield piece


def _read_at_most(path: Path, limit: int) -> bytes:
    return b"".join(_pieces(path, limit))


def _read_manifest(reference: Reference, data: bytes) -> Manifest:
    # The digest comes first, so that damage is never mistaken for a newer format.
    if len(data) > MANIFEST_LIMIT or _listing(data).sha256 != reference.digest:
        raise BadCopy(f"the manifest of checkpoint {reference.number} fails its checksum")
    try:
        version = msgspec.json.decode(data, type=Format).format
        if version > FORMAT:
            raise UserError(
                f"checkpoint {reference.number} has format {version}, and this splitlap reads "
                f"up to format {FORMAT}. Upgrade splitlap on this machine."
            )
        manifest = msgspec.json.decode(data, type=Manifest)
    except (ValueError, RecursionError) as error:
        raise BadCopy(f"checkpoint {reference.number} has no valid manifest: {error}") from error
    if (manifest.number, manifest.generation) != (reference.number, reference.generation):
        raise BadCopy(f"the manifest is not that of checkpoint {reference.number}")
    return manifest
