"""Finds the base model's files and identifies them, without the seconds that torch takes."""

import hashlib
import json
from pathlib import Path

from msgspec.structs import replace

from splitlap.errors import UserError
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
DOWNLOADS = [*TEXT_FILES, "generation_config.json", "model*.safetensors", "model*.index.json"]
DOWNLOADS += ["adapter_config.json"]  # so that an adapter is refused as one
ADAPTER_FILES = ("adapter_config.json", "adapter_model.safetensors")
SAMPLES, SAMPLE_BYTES = 4096, 4096


def weight_files(folder: Path) -> list[Path]:
    single, index = folder / "model.safetensors", folder / "model.safetensors.index.json"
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
    if whole := hub.cached(name, revision, DOWNLOADS):
        return whole
    if not download:
        raise UserError(f"{name!r} has not been downloaded yet.")
    return hub.download(name, revision, DOWNLOADS, patient)


def base_folder(job: Job, given: Path | None = None, *, patient: bool = True) -> Path:
    """The job's base model, unless `--model` has given a folder."""
    if given is None:
        return resolve_model(job.model.name, job.model.revision, patient=patient)
    return resolve_model(str(given))


def pinned(job: Job) -> Job:
    """With `model.revision` as a commit, so that an edit on the hub reaches no node."""
    if Path(job.model.name).expanduser().is_dir():
        return job
    return at_revision(job, hub.current_commit(job.model.name, job.model.revision))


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


def has_digest(digest: str, folder: Path) -> bool:
    """An adapter's digest, or a model's fingerprint."""
    try:
        is_adapter = (folder / ADAPTER_FILES[0]).exists()
        return digest == (adapter_digest if is_adapter else fingerprint)(folder)
    except (OSError, UserError):
        return False


def fingerprint(folder: Path) -> str:
    """Tells models apart by their config, tokenizer and 16 MiB sampled from each weight file.

    It catches another model or revision. It is no checksum: one damaged value can pass.
    """
    digest = hashlib.sha256()
    for name in TEXT_FILES:
        if (folder / name).is_file():
            digest.update(name.encode() + (folder / name).read_bytes())
    try:
        for path in weight_files(folder):
            size = path.stat().st_size
            digest.update(str(size).encode())
            with path.open("rb", buffering=0) as file:
                for offset in range(0, size, max(SAMPLE_BYTES, size // SAMPLES)):
                    file.seek(offset)
                    digest.update(file.read(SAMPLE_BYTES))
    except OSError as error:
        raise UserError(f"cannot read {error.filename}. Download or copy it again.") from error
    return digest.hexdigest()
