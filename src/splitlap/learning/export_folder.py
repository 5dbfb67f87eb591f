"""Puts an export in its folder. Only files that an earlier one listed, unchanged, are removed."""

import hashlib
import json
import logging
import os
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory, mkdtemp

import msgspec

from splitlap import host
from splitlap.errors import UserError
from splitlap.learning.model_files import ADAPTER_FILES, TEXT_FILES, fingerprint, has_digest

LIST_FILE = "export-files.json"
SCRATCH = ".splitlap-export-"
CONFIGS = (ADAPTER_FILES[0], "config.json")  # a folder with neither does not load
# transformers would load any of these in place of the new files, or on top of them.
LOADED = (
    *ADAPTER_FILES,
    *TEXT_FILES,
    *("generation_config.json", "chat_template.json", "additional_chat_templates/*.jinja"),
    *("model.safetensors", "model.safetensors.index.json", "model-?????-of-?????.safetensors"),
)

Listing = set[tuple[str, str]]  # each file's name and SHA-256

_log = logging.getLogger(__name__)


class ExportFolder:
    def __init__(self, out: Path, scratch: Path) -> None:
        self.out, self.scratch = out, scratch
        self.own = {
            (name, digest)
            for name, digest in _read_list(out)
            if (out / name).is_file() and _digest(out / name) == digest
        }

    def is_users(self, name: str) -> bool:
        return os.path.lexists(self.out / name) and name not in dict(self.own)

    def replace(self, base: Path) -> None:
        """Whenever it is cut short, the folder's list covers what it has put there."""
        out, scratch = self.out, self.scratch
        files = sorted(filter(Path.is_file, scratch.rglob("*")))
        new = {file.relative_to(scratch).as_posix(): _digest(file) for file in files}
        loaded = {x.relative_to(out).as_posix() for pattern in LOADED for x in out.glob(pattern)}
        unlisted = loaded if _is_from_first_release(out, base) else set()
        for name in filter(self.is_users, sorted({*new, *loaded} - unlisted)):
            raise UserError(
                f"{out / name} is not from an export, or has been changed since, and the model "
                "cannot share a folder with it. Move it away, or export to another folder."
            )
        mode = self._write_list(self.own | set(new.items()))
        for file in files:
            file.chmod(mode)  # safetensors ignores the umask
            host.sync(file)
        if unlisted:
            _set_aside(out, unlisted)
        # A mixture of two jobs' files must not load, so a config that changes goes first.
        for name, digest in sorted(self.own, key=lambda each: each[0] not in CONFIGS):
            if name not in new or (name in CONFIGS and new[name] != digest):
                (out / name).unlink()
        for name in sorted(new, key=CONFIGS.__contains__):
            (out / name).parent.mkdir(parents=True, exist_ok=True)
            (scratch / name).replace(out / name)
        for folder in {(out / name).parent for name in new}:
            host.sync(folder)
        self._write_list(set(new.items()))

    def _write_list(self, listing: Listing) -> int:
        """Returns the mode that a new file gets."""
        draft = self.scratch / LIST_FILE
        draft.write_bytes(msgspec.json.format(msgspec.json.encode(sorted(listing))))
        host.sync(draft)
        mode = draft.replace(self.out / LIST_FILE).stat().st_mode
        host.sync(self.out)
        return mode


@contextmanager
def export_folder(out: Path) -> Iterator[ExportFolder]:
    """Waits for any other export to `out`, and clears what one that was killed has left."""
    missing = [each for each in (out, *out.parents) if not each.exists()]
    out.mkdir(parents=True, exist_ok=True)
    for folder in missing:
        host.sync(folder.parent)
    with ExitStack() as held:
        with suppress(OSError):  # some network file systems cannot lock a folder
            held.enter_context(host.locked(out))
            for left in out.glob(f"{SCRATCH}*"):
                shutil.rmtree(left)
        with TemporaryDirectory(prefix=SCRATCH, dir=out) as scratch:
            yield ExportFolder(out, Path(scratch))


def _read_list(out: Path) -> Listing:
    try:
        listing = msgspec.json.decode((out / LIST_FILE).read_bytes(), type=Listing)
    except FileNotFoundError:
        return set()
    except msgspec.DecodeError as error:
        raise UserError(
            f"{out / LIST_FILE} is damaged, so nothing says which files there are an export's. "
            "Export to another folder."
        ) from error
    # An export may have come from someone else.
    return {each for each in listing if out.resolve() in (out / each[0]).resolve().parents}


def _is_from_first_release(out: Path, base: Path) -> bool:
    """Release 0.1.0 listed nothing, so this is only likely, and its files are kept."""
    if (out / LIST_FILE).exists() or not (out / "tokenizer_config.json").is_file():
        return False
    with suppress(OSError, ValueError, KeyError, TypeError):
        if (out / ADAPTER_FILES[1]).exists():
            ours, card = json.loads((out / ADAPTER_FILES[0]).read_bytes()), out / "README.md"
            is_pefts = card.exists() and b"library_name: peft" in card.read_bytes()
            return ours["r"] == ours["lora_alpha"] and not (is_pefts or (out / CONFIGS[1]).exists())
        ours, theirs = (json.loads((each / CONFIGS[1]).read_bytes()) for each in (out, base))
        is_like_base = (ours["model_type"], ours["dtype"]) == (theirs["model_type"], "float32")
        return is_like_base and not has_digest(fingerprint(base), out)
    return False


def _set_aside(out: Path, names: set[str]) -> None:
    aside = Path(mkdtemp(prefix="earlier-export-", dir=out))
    for name in sorted(names, key=lambda each: each not in CONFIGS):
        (aside / name).parent.mkdir(exist_ok=True)
        (out / name).rename(aside / name)
    host.sync(aside)
    _log.warning("The model that was in %s is now in %s. Remove it if you wish.", out, aside)


def _digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
