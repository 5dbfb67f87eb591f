"""The unsplit model in stock transformers and peft: the reference, the scorer, the export."""

import re
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from logging import getLogger
from typing import Any

import torch
from peft import LoraConfig, get_peft_model, set_peft_model_state_dict
from torch import Tensor, nn
from transformers.pytorch_utils import Conv1D
from transformers.utils import logging

from splitlap.learning.base import Base, auto_class, reads_images
from splitlap.learning.model_files import require_whole
from splitlap.learning.start import PEFT_PREFIX as PEFT_PREFIX


@contextmanager
def quiet() -> Iterator[None]:
    """Keeps transformers' progress bars and load reports out of our own progress display."""
    verbosity, bars = logging.get_verbosity(), logging.is_progress_bar_enabled()
    logging.set_verbosity_error()
    logging.disable_progress_bar()
    try:
        yield
    finally:
        logging.set_verbosity(verbosity)
        if bars:
            logging.enable_progress_bar()


def lora_config(base: Base) -> LoraConfig:
    rank = base.job.model.rank
    names = sorted({name for layer in base.layers for name in base.targets(layer)})
    # The layers that read images have matrices of the same names.
    in_text = rf"{re.escape(base.names[base.backbone])}\..*\.({'|'.join(map(re.escape, names))})"
    return LoraConfig(
        task_type="CAUSAL_LM",
        r=rank,
        lora_alpha=rank,
        target_modules=in_text if reads_images(base.config) else names,
        fan_in_fan_out=any(isinstance(module, Conv1D) for module in base.names),
    )


def named_weights(base: Base, client: Tensor, server: Tensor) -> dict[str, Tensor]:
    client_layout, server_layout = base.layouts()
    return client_layout.views(client.cpu()) | server_layout.views(server.cpu())


def load_unsplit(base: Base) -> Any:
    """In fp32 with dropout off, wrapped by peft if the job trains an adapter."""
    return trainable(base, load(base))


def load_lazily(base: Base, resident: int) -> Any:
    """Loads the base model, but reads each layer above the first `resident` only as it runs."""
    if base.is_converted:  # transformers would first write those layers to the disk, in fp32
        return _fill_lazily(Base(base.folder, base.job), resident)
    lazy = [base.names[layer] for layer in base.layers[resident:]]
    above = {name[:at] for name in lazy for at, sign in enumerate(name) if sign == "."}
    rest = [x for x in base.names.values() if x and x.rpartition(".")[0] in {"", *above}]
    places = {name: "disk" if name in lazy else "cpu" for name in rest if name not in above}
    getLogger("accelerate.big_modeling").setLevel("ERROR")  # it warns of what is asked for here
    return load(base, device_map=places)


def _fill_lazily(base: Base, resident: int) -> Any:
    """Gives the base's own model its weights, to the upper layers only while they run."""

    def fill(modules: Iterable[nn.Module], device: str) -> None:
        for module in modules:
            for name, old in list(module.named_parameters(recurse=False)):
                new = old if device == "meta" else base.stored(module, name)
                setattr(module, name, nn.Parameter(new.to(device, torch.float32, copy=True)))
            module._buffers.update(base.stored_buffers(module))
        base.forget_read_pages()

    lazy = nn.ModuleList(base.layers[resident:])
    for layer in lazy:
        layer.register_forward_pre_hook(lambda each, *_: fill(each.modules(), "cpu"))
        layer.register_forward_hook(lambda each, *_: fill(each.modules(), "meta"))
    fill(base.names.keys() - set(lazy.modules()), "cpu")
    return base.model


def load(base: Base, **options: Any) -> Any:
    require_whole(base.folder)
    with quiet():
        return auto_class(base.config).from_pretrained(
            base.folder, dtype=torch.float32, trust_remote_code=False, **options
        )


def trainable(base: Base, model: Any) -> Any:
    if base.job.model.adapter == "lora":
        return get_peft_model(model, lora_config(base)).eval()
    return model.eval()


def set_weights(base: Base, model: Any, client: Tensor, server: Tensor) -> None:
    tensors = named_weights(base, client, server)
    if base.job.model.adapter == "lora":
        set_peft_model_state_dict(model, {PEFT_PREFIX + name: t for name, t in tensors.items()})
    else:
        model.load_state_dict(tensors, strict=False)


def loss_sum(model: Any, input_ids: Tensor, labels: Tensor) -> Tensor:
    """`labels` are already shifted."""
    logits = model(input_ids=input_ids, use_cache=False).logits
    return torch.nn.functional.cross_entropy(
        logits.flatten(0, 1), labels.flatten(), reduction="sum"
    )


def gradients(base: Base, model: Any, loss: Tensor) -> tuple[Tensor, Tensor]:
    """Autograd's gradients of the unsplit model, as the client's and the server's flat vectors."""
    parameters = {
        name.removeprefix(PEFT_PREFIX).replace(".default.", "."): parameter
        for name, parameter in model.named_parameters()
    }
    client, server = base.layouts()
    parts = torch.autograd.grad(loss, [parameters[name] for name in client.names + server.names])
    flat = torch.cat([part.reshape(-1) for part in parts])
    return flat[: client.size], flat[client.size :]
