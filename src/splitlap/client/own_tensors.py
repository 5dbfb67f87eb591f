"""Fetches only the tensors of the base model that this office computes with.

A server lists them with their digests. Their bytes come from the hub or, failing that, from the
servers. A file gets its name only once its digest is right, and either source carries on from
where the other broke off.
"""

import asyncio
import errno
import json
import logging
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from threading import Event
from typing import BinaryIO

from splitlap.activity import advance
from splitlap.client.dialler import OfficeOptions
from splitlap.client.requests import ask_for_files
from splitlap.errors import RunError, UserError
from splitlap.learning import hub
from splitlap.learning.catalogue import TENSOR_FILES, Catalogue, catalogue_path
from splitlap.learning.model_files import INDEX
from splitlap.protocol.messages import Settings
from splitlap.storage.files import encode_sealed, locked, make_folder, read_sealed, write_file
from splitlap.wire import transfer as t
from splitlap.wire.channel import Channel, ChannelClosed

HUB_CONNECTIONS = 4  # each tensor is a request, and the others fill its round trips

_log = logging.getLogger(__name__)


def own_tensors(options: OfficeOptions, settings: Settings, on_hub: bool, patience: float) -> Path:
    """Returns a folder with the tensors for this office's cut, every byte of them checked.

    Raises `RunError` once no server has helped for `patience` seconds.
    """
    model = settings.job.model
    folder = options.folder / t.FILES_FOLDER / f"{settings.model}.own"
    wanted = t.WantedTensors(settings.model, model.cut)
    try:
        make_folder(folder)
        with locked(folder):  # `check` may run beside `client`
            try:
                catalogue = read_sealed(catalogue_path(folder, model.cut), Catalogue)
            except (OSError, ValueError):
                ask = partial(t.ask_catalogue, wanted)
                catalogue = asyncio.run(ask_for_files(options, ask, lambda: False, patience))
                write_file(catalogue_path(folder, model.cut), encode_sealed(catalogue))
            download = _Download(folder, catalogue)
            if download.missing and on_hub:
                download.from_hub(model.name, model.revision)
            if download.missing:
                _log.warning("Getting this office's part of the base model from the servers.")
                receive = partial(download.from_server, wanted)
                asyncio.run(ask_for_files(options, receive, download.has_advanced, patience))
            shards = {path.stem: path.name for path in folder.glob(TENSOR_FILES)}
            index, listed = folder / INDEX, {"weight_map": shards}
            if not _holds(index, listed):  # an office that has it all needs no room
                write_file(index, json.dumps(listed).encode())
    except OSError as error:
        raise UserError(f"cannot write to {folder}: {error.strerror}. Make room.") from error
    return folder


def _holds(path: Path, value: object) -> bool:
    try:
        return bool(json.loads(path.read_bytes()) == value)
    except (OSError, ValueError):
        return False


def has_own_tensors(folder: Path, layers: int) -> bool:
    """Tells whether the folder is one of `own_tensors`, and every file is still as listed."""
    try:
        files = read_sealed(catalogue_path(folder, layers), Catalogue).files
        return all(t.sha256(folder / name) == extract.sha256 for name, extract in files.items())
    except (OSError, ValueError):
        return False


class _Download:
    def __init__(self, folder: Path, catalogue: Catalogue) -> None:
        self._folder, self._least_left = folder, 0
        self._take_stock(catalogue)

    def from_hub(self, model: str, revision: str | None) -> None:
        """Whatever the hub does not supply stays missing."""
        ended = Event()

        def fetch(name: str) -> None:
            extract = self.missing[name]
            with self._open(name) as file:
                start = self._next_byte(name)
                for data in hub.read_range(model, revision, extract.source, start, extract.stop):
                    self._count(file.write(data))
                    if ended.is_set():
                        raise RunError("the download was broken off")
            self._finish(name)

        with ThreadPoolExecutor(HUB_CONNECTIONS) as pool:
            try:
                list(pool.map(fetch, list(self.missing)))
            except (RunError, ChannelClosed) as error:
                _log.info("The hub did not supply the base model: %s", error)
            finally:
                ended.set()

    async def from_server(self, wanted: t.WantedTensors, channel: Channel, patience: float) -> None:
        catalogue = await t.ask_catalogue(wanted, channel, patience)
        if catalogue.files != self._catalogue.files:  # in what no fingerprint covers
            write_file(catalogue_path(self._folder, wanted.layers), encode_sealed(catalogue))
            await asyncio.to_thread(self._take_stock, catalogue)
        # One request for all of them saves a round trip for each.
        channel.send(t.Rests({name: self._next_byte(name) for name in self.missing}))
        for name, extract in list(self.missing.items()):
            with self._open(name) as file:
                await t.receive_bytes(channel, file, extract.size, patience, self._count)
            await asyncio.to_thread(self._finish, name)
        channel.send(t.Enough())

    def has_advanced(self) -> bool:
        """Tells whether less is left to fetch than whenever this was asked before."""
        before, self._least_left = self._least_left, min(self._least_left, self._bytes_left())
        return self._least_left < before

    def _take_stock(self, catalogue: Catalogue) -> None:
        """Finds what is missing or damaged. Another cut's tensors are opened too, so they count."""
        folder, tensors = self._folder, set(self._folder.glob(TENSOR_FILES))
        paths = tensors | {folder / name for name in catalogue.files}
        digests = {path: t.sha256(path) for path in paths if path.is_file()}
        for path in tensors:
            if digests[path] not in path.name:
                path.unlink()
        self.missing = {
            name: extract
            for name, extract in catalogue.files.items()
            if digests.get(folder / name) != extract.sha256
        }
        self._catalogue, self._least_left = catalogue, self._bytes_left()
        self._needed, self._received = self._least_left, 0
        if self._least_left > shutil.disk_usage(folder).free:
            raise OSError(errno.ENOSPC, f"it needs {self._least_left / 2**20:,.0f} MiB")

    def _count(self, size: int) -> None:
        self._received += size
        advance("model", self._received, self._needed)

    def _bytes_left(self) -> int:
        return sum(extract.stop - self._next_byte(name) for name, extract in self.missing.items())

    def _draft(self, name: str) -> Path:
        return self._folder / f"{name}.partial"

    def _next_byte(self, name: str) -> int:
        """The offset, in the extract's source, of the first byte that has not come."""
        extract, draft = self.missing[name], self._draft(name)
        had = draft.stat().st_size - len(extract.header) if draft.exists() else 0
        return min(extract.start + max(0, had), extract.stop)

    def _open(self, name: str) -> BinaryIO:
        """Opens a file's draft, to append the rest of its source's bytes."""
        self._draft(name).parent.mkdir(exist_ok=True)
        file = self._draft(name).open("ab")
        file.write(self.missing[name].header[file.tell() :])
        return file

    def _finish(self, name: str) -> None:
        """Gives a draft its name if its digest is right, and otherwise removes it."""
        draft = self._draft(name)
        if t.sha256(draft) != self.missing[name].sha256:
            draft.unlink()
            raise ChannelClosed("its copy fails the check of its digest")
        draft.replace(self._folder / name)
        del self.missing[name]
