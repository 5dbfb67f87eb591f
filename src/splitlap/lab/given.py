"""Writes data and models that a Python program holds in memory where the nodes can read them.

Each folder is named by its content. So a call that resumes finds the same job, and one with other
data or weights is refused as any changed job is.
"""

import hashlib
import json
import re
import tempfile
from collections.abc import Callable, Iterable, Mapping
from copy import deepcopy
from pathlib import Path
from typing import Any

import msgspec

from splitlap.errors import UserError
from splitlap.learning.older_readers import rotary_settings
from splitlap.records.documents import as_json, names_a_document
from splitlap.storage.files import make_folder

Records = Iterable[Mapping[str, Any] | str]
Data = Records | Mapping[str, Records]


def write_data(data: Data, out: Path) -> Path:
    """A mapping has each office's records. Anything else is dealt out like one file."""
    if isinstance(data, Mapping) and ("train" in data or names_a_document(dict(data))):
        raise UserError(
            f"data is a mapping, which must be by office, but its keys are {list(data)}. "
            'Give one split, such as data["train"], or a list of records.'
        )

    def write(folder: Path) -> None:
        if not isinstance(data, Mapping):
            _write_records(data, folder)
            return
        for office, records in data.items():
            if not re.fullmatch(r"\w[\w .-]{0,99}", str(office)):
                raise UserError(f"{office!r} cannot name an office. Use letters and digits.")
            _write_records(records, folder / str(office))

    return _by_content(out, "data", write)


def write_model(model: Any, tokenizer: Any, out: Path) -> Path:
    if not all(hasattr(each, "save_pretrained") for each in (model, tokenizer)):
        raise UserError("give both a transformers model and its tokenizer, or set model.name.")

    def write(folder: Path) -> None:
        model.save_pretrained(folder)
        _as_if_unused(tokenizer).save_pretrained(folder)
        if (path := folder / "config.json").exists():  # an adapter names this copy as its base
            config = json.loads(path.read_bytes())
            path.write_text(json.dumps(config | rotary_settings(config), indent=2))

    return _by_content(out, Path(model.name_or_path).name or "model", write)


def _as_if_unused(tokenizer: Any) -> Any:
    """It keeps the truncation and padding of its last call, and would save them."""
    unused = deepcopy(tokenizer)
    if backend := getattr(unused, "backend_tokenizer", None):
        backend.no_truncation()
        backend.no_padding()
    return unused


def _write_records(records: Any, folder: Path) -> None:
    if hasattr(records, "iterrows"):  # iterating a data frame gives only its columns' names
        records = records.to_dict("records")
    if isinstance(records, str | bytes) or not isinstance(records, Iterable):
        raise UserError(
            f"data cannot be a {type(records).__name__}. Give records, or a path as local.data."
        )
    folder.mkdir(exist_ok=True)
    with (folder / "records.jsonl").open("wb") as file:
        for number, record in enumerate(records):
            try:
                row = {"text": record} if isinstance(record, str | bytes) else dict(record)
                line = msgspec.json.encode(as_json(row))
            except (TypeError, ValueError, AttributeError) as error:
                raise UserError(
                    f"record {number} is neither text nor a mapping of plain values ({error}). "
                    "Keep only the columns that hold the text."
                ) from error
            file.write(line + b"\n")


def _by_content(out: Path, kind: str, write: Callable[[Path], None]) -> Path:
    given = out.resolve() / "given"
    try:
        make_folder(given)
        with tempfile.TemporaryDirectory(dir=given) as scratch:
            folder, digest = Path(scratch, kind), hashlib.sha256()
            folder.mkdir(mode=0o700)
            write(folder)
            for path in sorted(filter(Path.is_file, folder.rglob("*"))):
                with path.open("rb") as file:
                    digest.update(bytes(path.relative_to(folder)))
                    digest.update(hashlib.file_digest(file, "sha256").digest())
            named = given / f"{kind}-{digest.hexdigest()[:12]}"
            return named if named.exists() else folder.rename(named)
    except OSError as error:
        raise UserError(f"cannot write to {given}: {error}.") from error
