"""Writes both blocks as one folder that stock transformers and peft load."""

import shutil
from pathlib import Path
from tempfile import TemporaryDirectory

from safetensors import SafetensorError
from safetensors.torch import save_file
from torch import Tensor
from transformers import AutoTokenizer

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning import stock
from splitlap.learning.base import Base

ADAPTER_FILES = ("adapter_config.json", "adapter_model.safetensors")
MODEL_FILES = ("config.json", "generation_config.json", "model*.safetensors*")


def export(
    folder: Path,
    job: Job,
    client_flat: Tensor,
    server_flat: Tensor,
    out: Path,
    merged: bool = False,
) -> None:
    """A PEFT adapter, or a whole fp32 model if `merged` or the job trained in full.

    It replaces an earlier export in `out`, once the new one is complete, and no other file.
    """
    if out.resolve() == folder.resolve():
        raise UserError(f"{out} holds the base model. Export to another folder.")
    base = Base(folder, job)
    try:
        out.mkdir(parents=True, exist_ok=True)
        with TemporaryDirectory(prefix=".export-", dir=out) as scratch, stock.quiet():
            if job.model.adapter == "lora" and not merged:
                _write_adapter(base, client_flat, server_flat, scratch)
            else:
                _write_model(base, client_flat, server_flat, scratch)
            AutoTokenizer.from_pretrained(folder, trust_remote_code=False).save_pretrained(scratch)
            # transformers would load a leftover adapter in place of, or on top of, a whole model.
            for pattern in ADAPTER_FILES + MODEL_FILES:
                for old in out.glob(pattern):
                    old.unlink()
            for new in Path(scratch).iterdir():
                if new.is_dir():
                    shutil.rmtree(out / new.name, ignore_errors=True)
                new.replace(out / new.name)
    except (OSError, SafetensorError) as error:
        raise UserError(
            f"cannot write the model to {out}: {error}. Choose a writable folder with room."
        ) from error


def _write_adapter(base: Base, client: Tensor, server: Tensor, out: str) -> None:
    config = stock.lora_config(base)
    config.inference_mode, config.base_model_name_or_path = True, base.job.model.name
    config.save_pretrained(out)
    tensors = stock.named_weights(base, client, server)
    tensors = {stock.PEFT_PREFIX + name: tensor.clone() for name, tensor in tensors.items()}
    save_file(tensors, Path(out, "adapter_model.safetensors"), metadata={"format": "pt"})


def _write_model(base: Base, client: Tensor, server: Tensor, out: str) -> None:
    model = stock.load_unsplit(base)
    stock.set_weights(base, model, client, server)
    if base.job.model.adapter == "lora":
        model = model.merge_and_unload()
    model.save_pretrained(out)
