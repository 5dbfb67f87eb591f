"""Finds the base model's files and identifies them, without the seconds that torch takes."""

import hashlib
import json
from pathlib import Path

from huggingface_hub import snapshot_download

from splitlap.errors import UserError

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


def resolve_model(name: str, *, download: bool = True) -> Path:
    """A folder as it is; a hub model from the cache if it is whole there, else downloaded."""
    if (folder := Path(name).expanduser()).is_dir():
        return folder.resolve()
    for local in (True, False) if download else (True,):
        try:
            folder = Path(snapshot_download(name, allow_patterns=DOWNLOADS, local_files_only=local))
        except Exception as error:  # the hub's client raises its HTTP library's errors too
            problem = str(error).strip().partition("\n")[0]
            continue
        if not local or _is_whole(folder):
            return folder
    raise UserError(
        f"model.name {name!r} is not a folder, and the Hugging Face hub did not supply it "
        f"({problem}). Check the name and the connection, or give the model's folder."
    )


def _is_whole(folder: Path) -> bool:
    """A cache may hold only what another program asked for, such as the tokenizer."""
    try:
        needed = [folder / "config.json", *weight_files(folder)]
    except UserError:
        return False
    vocabularies = ("tokenizer.json", "tokenizer.model", "vocab.json")
    return all(map(Path.is_file, needed)) and any((folder / v).is_file() for v in vocabularies)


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
