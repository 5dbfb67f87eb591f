"""How a starting adapter lays out its text, where that is not as its base model does.

It gives its answers only if it is asked as it was taught. Offices never get the adapter, so the job
itself carries its chat templates and its tokens to stop at. Whoever lays out text reads the base
model through a folder of links in which those stand in for the model's own.
"""

import hashlib
import json
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import NamedTemporaryFile, TemporaryDirectory
from typing import Any

import msgspec
from msgspec import UNSET

from splitlap.errors import UserError
from splitlap.job import SHORT_DIGEST, Job, StartText, with_text
from splitlap.learning.model_files import (
    NAMED_TEMPLATES,
    PROCESSOR_TEMPLATE,
    as_taught,
    json_file,
    link_files,
    processor_template,
    shared_files,
)
from splitlap.learning.start import MERGE, refusal
from splitlap.learning.tokenizer import ModelTokenizer

TOKENIZER, SPECIAL_TOKENS = "tokenizer_config.json", "special_tokens_map.json"
TEMPLATE, GENERATION = "chat_template.jinja", "generation_config.json"
VOCABULARIES = ("tokenizer.json", "tokenizer.model", "vocab.json")
PROBE = " The tenant\u2019s notice,  of 12 May 2025:\n\tis VOID. \u00c9\u6cd5"


def with_start_text(job: Job, base: Path) -> Job:
    """Sets `model.start_text`, if the adapter needs it. Refuses one with other tokens."""
    if job.model.start_from is None:
        return job
    start = Path(job.model.start_from)
    if (text := _read(start)) == StartText():
        return job
    own = ModelTokenizer(base)
    if any((start / name).is_file() for name in VOCABULARIES):
        _require_same_tokens(start, own)
    if text.end_of_text and text.end_of_text not in own.stock.get_vocab():
        raise refusal(start, f"ends text with {text.end_of_text!r}, which its base lacks", MERGE)
    taken = with_text(job, text)
    with text_folder(taken, base) as folder:
        return job if _manner(ModelTokenizer(folder)) == _manner(own) else taken


def taught_folder(job: Job, digest: str, base: Path, view: Path) -> Path:
    """The folder by which the job lays out text. `digest` is its base model's fingerprint."""
    folder = as_taught(digest, base, view)
    if (text := job.model.start_text) is UNSET:
        return folder
    name = hashlib.sha256(msgspec.json.encode(text)).hexdigest()[:SHORT_DIGEST]
    view = view.with_name(f"{view.name}-{name}")
    written = _files(text, folder)
    hidden = {folder / name for name in written}
    if text.templates:
        hidden |= {folder / TEMPLATE, folder / PROCESSOR_TEMPLATE, *folder.glob(NAMED_TEMPLATES)}
    link_files((file for file in shared_files(folder) if file not in hidden), folder, view)
    for name, settings in written.items():
        if json_file(view / name) != settings:
            with NamedTemporaryFile("w", dir=view, delete=False) as draft:
                json.dump(settings, draft)
            Path(draft.name).replace(view / name)
    return view


@contextmanager
def text_folder(job: Job, base: Path, digest: str = "") -> Iterator[Path]:
    """A `taught_folder` for a command that keeps none."""
    with TemporaryDirectory(prefix="splitlap-text-") as scratch:
        folder = taught_folder(job, digest, base, Path(scratch, "text"))
        try:
            yield folder
        except UserError as error:  # which must name the folder that the user can mend
            source = (job.model.start_text and job.model.start_from) or base
            if folder == base or str(folder) not in str(error):
                raise
            raise UserError(str(error).replace(str(folder), str(source))) from error


def probe_ids(tokenizer: ModelTokenizer) -> list[int]:
    """Two tokenizers with one vocabulary that cut this alike are taken to be the same."""
    return list(tokenizer.stock.encode(PROBE, add_special_tokens=False))


def _read(start: Path) -> StartText:
    config = json_file(start / TOKENIZER)
    try:
        files = {file.stem: file for file in sorted(start.glob(NAMED_TEMPLATES))}
        if (start / TEMPLATE).is_file():
            files["default"] = start / TEMPLATE
        templates = {name: file.read_text("utf-8") for name, file in files.items()}
        inline: Any = config.get("chat_template") or processor_template(start) or []
        if not templates and isinstance(inline, str):
            templates = {"default": inline}
        elif not templates:
            templates = {each["name"]: each["template"] for each in inline}
        end = config.get("eos_token") or json_file(start / SPECIAL_TOKENS).get("eos_token") or ""
        generation = json_file(start / GENERATION)
        found = {
            "templates": list(templates.items()),
            "end_of_text": end["content"] if isinstance(end, dict) else end,
            "generation": json.dumps(generation) if generation else "",
        }
        return msgspec.convert(found, StartText)
    except (OSError, ValueError, KeyError, TypeError) as error:
        cause = f"has a chat template or a tokenizer's settings that cannot be read ({error})"
        raise refusal(start, cause, "Save its tokenizer there again") from error


def _files(text: StartText, base: Path) -> dict[str, dict[str, Any]]:
    """The JSON files that take the place of the base model's."""
    files = {name: json_file(base / name) for name in (TOKENIZER, SPECIAL_TOKENS)}
    if text.end_of_text:
        files = {name: each | {"eos_token": text.end_of_text} for name, each in files.items()}
    named = [{"name": name, "template": template} for name, template in text.templates]
    if named:
        is_only_default = [name for name, _ in text.templates] == ["default"]
        files[TOKENIZER]["chat_template"] = named[0]["template"] if is_only_default else named
    if text.generation:
        files[GENERATION] = json.loads(text.generation)
    return files


def _manner(tokenizer: ModelTokenizer) -> tuple[object, ...]:
    """All in which the exports of two jobs on one base model could ask or answer differently."""
    settings = json_file(tokenizer.folder / GENERATION)
    unread = ("_from_model_config", "transformers_version", "use_cache", "output_")
    sampling = {
        key: value
        for key, value in settings.items()
        if value is not None and not (key.startswith(unread) or key.endswith("_token_id"))
    }
    return tokenizer.template, tokenizer.end_of_text, set(tokenizer.stops), sampling


def _require_same_tokens(start: Path, base: ModelTokenizer) -> None:
    """A token that only pads is never read, and many trainers add one."""
    theirs = ModelTokenizer(start)
    ours, pad = base.stock.get_vocab(), theirs.stock.pad_token
    other = [x for x, at in theirs.stock.get_vocab().items() if ours.get(x) != at and x != pad]
    if other:
        raise refusal(start, f"has a token that its base has not ({min(other)!r})", MERGE)
    if probe_ids(theirs) != probe_ids(base):
        raise refusal(start, "has a tokenizer that cuts text otherwise than its base's", MERGE)
