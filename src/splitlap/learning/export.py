"""Writes both blocks as one folder that stock transformers and peft load."""

import json
import shutil
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import UNSET
from msgspec.structs import replace
from safetensors import SafetensorError, safe_open
from safetensors.torch import save_file
from torch import Tensor
from transformers import GenerationConfig

from splitlap.errors import UserError
from splitlap.job import Job, Taught, with_text
from splitlap.learning import export_check, hub, older_readers, stock
from splitlap.learning.base import OTHERS, Base, open_weights
from splitlap.learning.card import Provenance, settings_of, write_card
from splitlap.learning.export_folder import export_folder
from splitlap.learning.large_models import is_large, save_merged
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import (
    INDEX,
    fingerprint,
    name_for_readers,
    omits_processor_template,
    require_whole,
    shared_files,
    weight_files,
)
from splitlap.learning.start_text import text_folder
from splitlap.learning.tokenizer import ModelTokenizer
from splitlap.protocol.answers import Standing

BASE_FOLDER = "base-model"


def export(
    folder: Path,
    job: Job,
    client_flat: Tensor,
    server_flat: Tensor,
    out: Path,
    merged: bool = False,
    checkpoint: int = 0,
    steps: dict[str, int] | None = None,
    older_split: bool = False,
    with_base: bool = False,
    snapshots: tuple[str, ...] = (),
    taught: tuple[Taught, ...] | None = None,
    run: Path | None = None,
    trained_on: str = "",
    unlearnt: dict[str, Standing] | None = None,
    earlier: tuple[str, ...] = (),
    recited: int = 0,
    before_release: Callable[[Path], None] = lambda written: None,
) -> None:
    """A PEFT adapter, or a whole fp32 model if `merged` or the job trained in full.

    It replaces an earlier export in `out`, once the new one is on the disk, and no other file.
    `with_base` gives an adapter its own copy of a base model whose folder may go.
    `trained_on` is the base model's fingerprint as the job has it.
    """
    if out.resolve() == folder.resolve():
        raise UserError(f"{out} holds the base model. Export to another folder.")
    require_whole(folder)
    is_adapter, own_base = job.model.adapter == "lora" and not merged, out.resolve() / BASE_FOLDER
    with_base = (with_base and is_adapter) or folder.resolve() == own_base
    name = str(own_base) if with_base else name_for_readers(job, folder)
    job = replace(job, model=replace(job.model, name=name))
    base = Base(folder, job)
    without_processor = omits_processor_template(trained_on, folder)
    model = job.model
    facts = Provenance(
        model.name,
        model.revision,
        fingerprint(folder, without_processor),
        checkpoint,
        steps or {},
        settings_of(with_text(job, UNSET)),
        older_split,
        snapshots,
        taught,
        str(run) if run and run != out.resolve().parent else "",
        unlearnt or {},
        earlier,
        recited,
    )
    try:
        with (
            export_folder(out) as place,
            stock.quiet(),
            text_folder(job, folder, trained_on) as text,
        ):
            weights, cure = (
                (client_flat, server_flat),
                "The checkpoint is kept, and so is any earlier export",
            )
            _write_checked(
                base, ModelTokenizer(text), weights, is_adapter, place.scratch, cure, older_split
            )
            if with_base:
                _copy_base(folder, place.scratch / BASE_FOLDER)
            card = "MODEL_CARD.md" if place.is_users("README.md") else "README.md"
            write_card(facts, is_adapter, place.scratch / card)
            before_release(place.scratch)
            place.replace(folder)
    except Exception as error:
        if not _is_of_disk(error):
            raise
        raise UserError(
            f"cannot write the model to {out}: {error}. Choose a writable folder with room."
        ) from error


def require_exportable(folder: Path, job: Job) -> None:
    """Exports the untrained model in each form, but for a whole model's weights."""
    job = replace(job, model=replace(job.model, lora_rank=1))
    base, cure = Base(folder, job), f"Choose another: {OTHERS}"
    adapter = [initial_weights(folder, job)] if job.model.adapter == "lora" else []
    with stock.quiet(), text_folder(job, folder) as text:
        tokenizer = ModelTokenizer(text)
        for weights in *adapter, None:
            with TemporaryDirectory(prefix="splitlap-") as made:
                _write_checked(base, tokenizer, weights, bool(weights), Path(made), cure)


def _write_checked(
    base: Base,
    tokenizer: ModelTokenizer,
    weights: tuple[Tensor, Tensor] | None,
    is_adapter: bool,
    out: Path,
    cure: str,
    older_split: bool = False,
) -> None:
    """Writes one form of the model into an empty folder, and reads it back."""
    with _reading_back(base, cure):
        if weights and is_adapter:
            _write_adapter(base, *weights, str(out))
        elif weights:
            _write_model(base, *weights, out)
        if not is_adapter:
            _write_config(base, tokenizer.stops, out)
            export_check.check_config(out, base)
        _write_text(tokenizer, out, older_split)
        export_check.check_text(out, tokenizer)
        if weights:
            check = export_check.check_adapter if is_adapter else export_check.check_model
            check(out, base, *weights)


def _is_of_disk(error: Exception) -> bool:
    """`tokenizers` reports a full disk as a plain Exception."""
    return isinstance(error, OSError | SafetensorError) or "(os error" in str(error)


@contextmanager
def _reading_back(base: Base, cure: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:  # each family's code fails in its own way
        if _is_of_disk(error) or isinstance(error, MemoryError):
            raise
        cause = error if isinstance(error, export_check.Unloadable) else repr(error)
        raise UserError(
            f"{base.job.model.name} ({base.config.model_type}) cannot be exported so that stock "
            f"transformers and peft load it: {cause}. {cure}."
        ) from error


def _write_text(tokenizer: ModelTokenizer, out: Path, older_split: bool = False) -> None:
    _generation_config(tokenizer.folder, tokenizer).to_json_file(out / "generation_config.json")
    tokenizer.save(str(out), as_it_came=older_split)  # 0.1.0 taught no template of ours
    older_readers.rewrite_tokenizer_config(out, tokenizer)


def _copy_base(folder: Path, to: Path) -> None:
    for file in shared_files(folder):
        copy = to / file.relative_to(folder)
        copy.parent.mkdir(parents=True, exist_ok=True)
        try:
            copy.hardlink_to(file.resolve())
        except OSError:  # another disk, or one that has no links
            shutil.copyfile(file, copy)


def _generation_config(folder: Path, tokenizer: ModelTokenizer) -> GenerationConfig:
    """The base model's own, but for stopping where training ended its answers and documents."""
    has_own = (folder / "generation_config.json").exists()
    config = GenerationConfig.from_pretrained(folder) if has_own else GenerationConfig()
    config._from_model_config = False  # or transformers may make it afresh from config.json
    config.eos_token_id = tokenizer.stops
    if config.pad_token_id is None:
        config.pad_token_id = tokenizer.end_of_text
    return config


def _write_adapter(base: Base, client: Tensor, server: Tensor, out: str) -> None:
    config = stock.lora_config(base)
    config.inference_mode, config.base_model_name_or_path = True, base.job.model.name
    config.revision = base.job.model.revision
    if _means_another(base.job.model.name, base.folder):
        config.base_model_name_or_path = str(base.folder.resolve())
    config.save_pretrained(out)
    tensors = stock.named_weights(base, client, server)
    tensors = {stock.PEFT_PREFIX + name: tensor.clone() for name, tensor in tensors.items()}
    save_file(tensors, Path(out, "adapter_model.safetensors"), metadata={"format": "pt"})


def _means_another(name: str, folder: Path) -> bool:
    """Tells whether transformers, which ignores an adapter's revision, would load another base."""
    is_from_hub = folder.parent.name == "snapshots" and not Path(name).is_absolute()
    return is_from_hub and hub.has_moved_on(name, folder.name)


def _save_whole(base: Base, client: Tensor, server: Tensor, out: Path) -> None:
    model = stock.load_unsplit(base)
    stock.set_weights(base, model, client, server)
    if base.job.model.adapter == "lora":
        model = model.merge_and_unload()
    model.generation_config = GenerationConfig()  # it refuses to save some that it loads
    model.save_pretrained(out)


def _unused(base: Base) -> dict[str, Tensor]:
    """The stored weights that transformers has no place for, such as a multi-token head."""
    state, files = base.model.state_dict(), open_weights(base.folder)
    layers = tuple(f"{base.names[layer]}." for layer in base.layers)
    layers += tuple(each.removeprefix(f"{base.model.base_model_prefix}.") for each in layers)
    return {
        key: files[key].get_tensor(key).clone()
        for name, keys in base._keys.items()
        # Old files have masks and frequencies in each layer, which every reader computes.
        if name not in state and (name.endswith(".weight") or not name.startswith(layers))
        for key in keys
    }


def _add_shard(tensors: dict[str, Tensor], out: Path) -> None:
    size = sum(file.get_tensor(key).nbytes for key, file in open_weights(out).items())
    size += sum(each.nbytes for each in tensors.values())
    files, places = [*weight_files(out), out / "added.safetensors"], dict[str, str]()
    save_file(tensors, files[-1], metadata={"format": "pt"})
    for number, file in enumerate(files, 1):
        shard = file.rename(out / f"model-{number:05}-of-{len(files):05}.safetensors")
        with safe_open(shard, "pt") as saved:
            places |= dict.fromkeys(saved.keys(), shard.name)
    (out / INDEX).write_text(json.dumps({"metadata": {"total_size": size}, "weight_map": places}))


def _write_model(base: Base, client: Tensor, server: Tensor, out: Path) -> None:
    (save_merged if is_large(base) else _save_whole)(base, client, server, out)
    if unused := _unused(base):  # other programs read them
        _add_shard(unused, out)


def _write_config(base: Base, stops: list[int], out: Path) -> None:
    """The base's own file: transformers renames settings in ways that other programs misread."""
    config = json.loads((base.folder / "config.json").read_bytes())
    config.pop("auto_map", None)  # names code that is not exported
    config |= {"dtype": "float32", "torch_dtype": "float32"} | older_readers.rotary_settings(config)
    config["eos_token_id"] = stops if len(stops) > 1 else stops[0]  # some read only this file
    (out / "config.json").write_text(json.dumps(config, indent=2))
