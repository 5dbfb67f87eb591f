"""Finds the base model's files and identifies them, without the seconds that torch takes."""

import glob
import hashlib
import json
import os
import time
from collections.abc import Callable, Iterable
from io import FileIO
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from splitlap import host
from splitlap.errors import RunError, UserError
from splitlap.job import Job
from splitlap.learning import hub

TEXT_FILES = (
    "config.json",
    "tokenizer.json",
    "tokenizer.model",
    "tokenizer_config.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "vocab.json",
    "merges.txt",
    "chat_template.jinja",
)
NAMED_TEMPLATES = "additional_chat_templates/*.jinja"  # all but the default one
PROCESSOR_TEMPLATE = "chat_template.json"  # which `AutoTokenizer` does not read
INDEX = "model.safetensors.index.json"
DOWNLOADS = [*TEXT_FILES, "generation_config.json", "model.safetensors", INDEX]  # and its shards
DOWNLOADS += [NAMED_TEMPLATES, "adapter_config.json"]  # so that an adapter is refused as one
DOWNLOADS += [PROCESSOR_TEMPLATE]
ADAPTER_FILES = ("adapter_config.json", "adapter_model.safetensors")
CATALOGUES = "splitlap-layers-*.json"  # in a folder that has only an office's own tensors
SAMPLES, SAMPLE_BYTES = 4096, 4096
STAMP_SECONDS = 2  # within which some file systems give two writes one time
TRUSTED_SECONDS = 300  # for which a digest stands, since a disk can also rot

_read_digests: dict[tuple[int, ...], tuple[float, bytes]] = {}  # by stamp, with when it was read


def weight_files(folder: Path) -> list[Path]:
    single, index = folder / "model.safetensors", folder / INDEX
    if single.is_file():
        return [single]
    try:
        shards = json.loads(index.read_bytes())["weight_map"].values()
        return [folder / Path(shard).name for shard in sorted(set(shards))]
    except (OSError, ValueError, KeyError, TypeError, AttributeError) as error:
        raise UserError(
            f"{folder} has no model.safetensors and no readable index of shards. "
            "Save the model with save_pretrained(), which writes safetensors."
        ) from error


def resolve_model(
    name: str, revision: str | None = None, *, download: bool = True, patient: bool = True
) -> Path:
    """A folder as it is; a hub model from the cache if it is whole there, else downloaded."""
    if (folder := Path(name).expanduser()).is_dir():
        return folder.resolve()
    if whole := _cached(name, revision, DOWNLOADS):
        return whole
    try:
        if not download:
            raise UserError(f"{name!r} has not been downloaded yet.")
        commit = hub.current_commit(name, revision, patient)
        folder = hub.download(name, commit, DOWNLOADS, patient)
        if shards := _shards(folder):
            hub.download(name, commit, shards, patient)
        hub.remember(revision, folder)
        return folder
    except (UserError, RunError):
        # Another program's cache has no list of the model's files, and the hub cannot give it now.
        needed = [each for each in DOWNLOADS if each != PROCESSOR_TEMPLATE]
        unlisted = _cached(name, revision, needed, listed=False)
        if unlisted and not has_tokenizer_template(unlisted):
            unlisted = _cached(name, revision, DOWNLOADS, listed=False)
        if unlisted is None or not _has_every_part(unlisted):
            raise
        return unlisted


def _cached(
    name: str, revision: str | None, patterns: list[str], listed: bool = True
) -> Path | None:
    folder = hub.cached(name, revision, patterns, listed)
    shards = _shards(folder) if folder else []
    return hub.cached(name, revision, shards, listed) if shards else folder


def _shards(folder: Path) -> list[str]:
    """Patterns for the files that the index names, which may be called anything."""
    if (folder / "model.safetensors").is_file() or not (folder / INDEX).is_file():
        return []
    return [glob.escape(file.name) for file in weight_files(folder)]


def _has_every_part(folder: Path) -> bool:
    """Every tokenizer that transformers saves has a config, and an index names every shard."""
    try:
        parts = [folder / "config.json", folder / "tokenizer_config.json", *weight_files(folder)]
    except UserError:
        return False
    return all(part.is_file() for part in parts)


def json_file(path: Path) -> dict[str, Any]:
    try:
        return dict(json.loads(path.read_bytes())) if path.exists() else {}
    except (ValueError, TypeError) as error:
        raise UserError(f"{path} is not valid JSON. Download the model again.") from error


def has_tokenizer_template(folder: Path) -> bool:
    named = json_file(folder / "tokenizer_config.json").get("chat_template")
    return bool(named) or (folder / "chat_template.jinja").exists()


def processor_template(folder: Path) -> str:
    """The chat template of a model that keeps it only with its processor of images."""
    template = json_file(folder / PROCESSOR_TEMPLATE).get("chat_template")
    return template if isinstance(template, str) and not has_tokenizer_template(folder) else ""


def base_folder(job: Job, given: Path | None = None, *, patient: bool = True) -> Path:
    """The job's base model, unless `--model` has given a folder."""
    if given is None:
        return resolve_model(job.model.name, job.model.revision, patient=patient)
    return resolve_model(str(given))


def name_for_readers(job: Job, folder: Path) -> str:
    """What finds this very model: the hub's name only if the hub is known to have it."""
    name = job.model.name
    is_path = Path(name).is_absolute() or Path(name).expanduser().is_dir()
    on_hub = job.model.revision or folder.parent.name == "snapshots"
    return name if on_hub and not is_path else str(folder.resolve())


def pinned(job: Job) -> tuple[Job, Path]:
    """With `model.revision` as a commit, so that an edit on the hub reaches no node.

    Also returns the base model's folder.
    """
    if Path(job.model.name).expanduser().is_dir():
        return job, base_folder(job)
    fixed = at_revision(job, hub.current_commit(job.model.name, job.model.revision))
    hub.remember(job.model.revision, folder := base_folder(fixed))
    return fixed, folder


def relocated(saved: Job, new: Job) -> Job:
    """`saved`, with its model's and adapter's folders where `new` has them. Check their digests."""
    model = saved.model
    for key in ("name", "start_from"):
        places = getattr(model, key), getattr(new.model, key)
        if all(each and Path(each).is_absolute() for each in places):
            model = replace(model, **{key: places[1]})
    return replace(saved, model=model)


def at_revision(job: Job, revision: str | None) -> Job:
    return replace(job, model=replace(job.model, revision=revision))


def shared_files(folder: Path) -> list[Path]:
    """All that another node needs of a model or an adapter, and nothing else that lies there."""
    if (folder / ADAPTER_FILES[0]).exists():
        return [folder / name for name in ADAPTER_FILES]
    patterns = [*DOWNLOADS, "vocab.txt"]
    return sorted({*weight_files(folder), *(x for each in patterns for x in folder.glob(each))})


def adapter_digest(folder: Path) -> str:
    digest = hashlib.sha256()
    for name in ADAPTER_FILES:
        with (folder / name).open("rb") as file:
            hashlib.file_digest(file, lambda: digest)
    return digest.hexdigest()


def weights_digest(folder: Path) -> str:
    """Of an adapter's or a model's weights alone, whatever is changed or left out beside them."""
    adapter, digests = folder / ADAPTER_FILES[1], []
    for path in [adapter] if adapter.exists() else weight_files(folder):
        with path.open("rb", buffering=0) as file:
            digests.append(_every_byte(file).hex())
    return " ".join(digests)


def require_whole(folder: Path) -> None:
    """transformers would make up missing weights, and put an adapter beside them on top."""
    if any(folder.glob(CATALOGUES)):
        raise UserError(
            f"{folder} has only an office's own layers of the model. Name the whole model."
        )
    if not (folder / ADAPTER_FILES[0]).exists():
        return
    if (folder / "config.json").exists():
        raise UserError(
            f"{folder} holds an adapter beside the model, and an export would be loaded with it. "
            f"Move {' and '.join(ADAPTER_FILES)} away, or give a copy of the folder without them."
        )
    raise UserError(
        f"{folder} is an adapter, not a whole model. Name its base model, or a model that "
        "`splitlap export --merged` wrote."
    )


def has_digest(digest: str, folder: Path) -> bool:
    """An adapter's digest, or a model's fingerprint."""
    try:
        if (folder / ADAPTER_FILES[0]).exists():
            return digest == adapter_digest(folder)
        return is_model(digest, folder)
    except (OSError, UserError):
        return False


def require_unchanged(digest: str, folder: Path) -> None:
    """For a node that has loaded the model, which may be long after it checked the folder."""
    if not has_digest(digest, folder):
        raise RunError(
            f"the base model in {folder} has changed since this node checked it. Put the job's "
            "model back, and start the node again."
        )


class Unwritten:
    """Make it before loading a model. Its weights stay mapped, and some are read again later."""

    def __init__(self, folder: Path) -> None:
        files = [folder / "config.json", *weight_files(folder)]
        self.stamps = {path: _stamp(path) for path in files}

    def require(self) -> None:
        """Call it after computing, and before the result counts. A mapping outlives a removal."""
        for path, stamp in self.stamps.items():
            if _stamp(path) not in (stamp, None):
                raise RunError(
                    f"{path} was written while this node was using it. Make sure that it is the "
                    "job's base model, and start the node again."
                )


def _stamp(path: Path) -> tuple[int, int] | None:
    try:
        found = path.stat()
    except OSError:
        return None
    return found.st_size, found.st_mtime_ns


def is_model(digest: str, folder: Path) -> bool:
    """A job of 0.1.0 knows only a sample of its weights, and one of 0.2.0 no named templates."""
    require_whole(folder)
    return digest in _digests(folder, _sample) or digest in _digests(folder, _every_byte)


def fingerprint(folder: Path, without_processor: bool = False) -> str:
    """Of the config, the tokenizer, its templates and every byte of the weights."""
    return _digests(folder, _every_byte)[-2 if without_processor else -1]


def omits_processor_template(digest: str, folder: Path) -> bool:
    """Whether the job with that fingerprint was taught without it, as up to release 0.3.0."""
    return bool(digest and processor_template(folder)) and digest != fingerprint(folder)


def as_taught(digest: str, folder: Path, view: Path) -> Path:
    """The folder by which that job lays out text. In `view`, it links all but an unused template.

    An office's own part of a model has only what the servers listed for the job.
    """
    if any(folder.glob(CATALOGUES)) or not omits_processor_template(digest, folder):
        return folder
    link_files((x for x in shared_files(folder) if x.name != PROCESSOR_TEMPLATE), folder, view)
    return view


def link_files(files: Iterable[Path], folder: Path, view: Path) -> None:
    for file in files:
        host.link_file(view / file.relative_to(folder), file)


def _every_byte(file: FileIO) -> bytes:
    """Reads a file once for all the checks of a node's start, unless it is written meanwhile."""
    opened, named, now = os.fstat(file.fileno()), host.stat(Path(str(file.name))), time.time()
    stamp = opened.st_dev, opened.st_ino, opened.st_size, opened.st_mtime_ns, named.st_ctime_ns
    read_at, digest = _read_digests.get(stamp, (0.0, b""))
    if not named.st_ctime + STAMP_SECONDS < read_at <= now < read_at + TRUSTED_SECONDS:
        digest = hashlib.file_digest(file, "sha256").digest()
        _read_digests[stamp] = now, digest
    return digest


def _sample(file: FileIO) -> bytes:
    size = os.fstat(file.fileno()).st_size
    offsets = range(0, size, max(SAMPLE_BYTES, size // SAMPLES))
    return b"%d" % size + b"".join(host.read_at(file, SAMPLE_BYTES, at) for at in offsets)


def _digests(folder: Path, of_weights: Callable[[FileIO], bytes]) -> tuple[str, ...]:
    """Hashes the model alone, then with its named templates, then with its processor's too."""
    digest = hashlib.sha256()
    try:
        for name in TEXT_FILES:
            if (folder / name).is_file():
                digest.update(name.encode() + (folder / name).read_bytes())
        for path in weight_files(folder):
            with path.open("rb", buffering=0) as file:
                digest.update(of_weights(file))
        without = digest.hexdigest()
        for path in sorted(folder.glob(NAMED_TEMPLATES)):
            digest.update(path.name.encode() + path.read_bytes())
        with_named = digest.hexdigest()
        digest.update(processor_template(folder).encode())
    except OSError as error:
        raise UserError(
            f"cannot read {error.filename or folder}. Download or copy it again."
        ) from error
    return without, with_named, digest.hexdigest()
