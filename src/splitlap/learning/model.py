"""Describes and checks the base model before any training starts."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
import torch
from msgspec.structs import replace
from torch import Tensor

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning import stock
from splitlap.learning.base import Base, backbone_of
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.learning.capped_head import capped
from splitlap.learning.layout import Layout
from splitlap.learning.stack import Stack, Stem
from splitlap.learning.start import put_start

# An exact split differs by fp32 rounding alone: under 1e-4 on every pretrained model measured.
LOGITS_TOLERANCE, TOLERANCE = 0.002, 0.02
PROBE_TOKENS, PADDING = 16, 4
TRIP_LAYERS = 2
ROWS_AT_ONCE = 4096  # of the head, in fp32
FAILURES = (TypeError, ValueError, AttributeError, IndexError, KeyError, RuntimeError)


class Shape(msgspec.Struct, frozen=True):
    width: int
    client: Layout
    server: Layout


def describe(folder: Path, job: Job) -> Shape:
    base = Base(folder, job)
    return Shape(base.width, *base.layouts())


def initial_weights(folder: Path, job: Job, start: Path | None = None) -> tuple[Tensor, Tensor]:
    """The client's and the server's flat vectors. They compute the base model, or `start`."""
    base = Base(folder, job)
    client, server = _initial_weights(base)
    if start is not None:
        put_start(start, stock.named_weights(base, client, server))
    return client, server


def base_weights(folder: Path, job: Job, like: Tensor) -> Tensor:
    """With which a server's pass, whose weights are `like`, computes the base model."""
    if job.model.adapter == "lora":
        return torch.zeros_like(like)
    return torch.cat(initial_weights(folder, job))[-len(like) :].to(like.device)


def _initial_weights(base: Base) -> tuple[Tensor, Tensor]:
    generator = torch.Generator().manual_seed(base.job.seed)

    def filled(layout: Layout) -> Tensor:
        if base.job.model.adapter == "lora":
            return layout.untrained_adapter(generator)
        return base.untrained(layout)

    client, server = base.layouts()
    return filled(client), filled(server)


def check_split(folder: Path, job: Job) -> None:
    """Refuses a model that, once split, does not compute what stock transformers does.

    The logits come from every layer, and the gradients from the first two. Neither side holds more
    than those two and one other, so a model of billions of parameters is checked in seconds.
    """
    whole = Base(folder, job)
    for module in whole.names:
        for parameter, _ in module.named_parameters(recurse=False):
            whole.stored(module, parameter)
    _require_one_rotary_table(whole)
    plain = replace(job.model, client_layers=1, cuts=None, rehearsal=None, precision="fp32")
    short = Base(folder, replace(job, model=replace(plain, lora_targets=None)), TRIP_LAYERS)
    generator = torch.Generator().manual_seed(0)
    length = min(PROBE_TOKENS, job.train.length)
    input_ids, labels = torch.randint(whole.head.out_features, (2, 1, length), generator=generator)
    labels[0, 0] = NO_LOSS
    # Stock transformers does not see the last tokens, which stand for a sequence's padding.
    real = max(1, length - PADDING)
    try:
        logits = _split_logits(whole, input_ids)[:, :real]
        trip_error = _trip(short, input_ids, labels, generator)
    except FAILURES as failure:
        reason = "has layers that do not run apart, each on only the output of the one below"
        raise whole.refusal(f"{reason} ({failure!r})") from failure
    try:
        model = stock.load_lazily(whole, TRIP_LAYERS)
        with torch.no_grad():
            true = model(input_ids=input_ids[:, :real], use_cache=False).logits
        error = _error(*(each - each.mean(-1, keepdim=True) for each in (logits, true)))
        if not error <= LOGITS_TOLERANCE:
            raise whole.refusal(
                f"gives logits that differ by {error:.1%} from those of transformers, once its "
                "layers run apart and its input is padded"
            )
        del getattr(backbone_of(model), whole.layers_key)[TRIP_LAYERS:]
        if not (error := trip_error(stock.trainable(short, model))) <= TOLERANCE:
            raise whole.refusal(f"gives gradients that differ by {error:.0%} once it is split")
    except FAILURES as failure:
        raise whole.refusal(f"fails as transformers and peft check it ({failure!r})") from failure


def _require_one_rotary_table(base: Base) -> None:
    """LongRoPE chooses its table by the input's length, which packing and padding change."""
    rope = getattr(base.text_config, "rope_parameters", None) or {}
    length = base.job.train.longest
    for each in (rope, *rope.values()):
        if isinstance(each, dict) and each.get("rope_type") == "longrope":
            most = each["original_max_position_embeddings"]
            if length > most:
                raise UserError(
                    f"train.sequence_length is {length}, but {base.job.model.name} encodes "
                    f"positions in another way in inputs of over {most} tokens, so shorter texts "
                    f"would not be learnt as they are asked. Set it to {most} or less."
                )


def _split_logits(base: Base, input_ids: Tensor) -> Tensor:
    """Runs the base model a layer at a time, as if it were cut at each."""
    stem, cpu = Stem(base), torch.device("cpu")
    hidden = stem.embed(input_ids)
    for index in range(len(base.layers)):
        stem.calls.cache_clear()  # a layer may leave something in its arguments for a later one
        span, is_last = range(index, index + 1), index == len(base.layers) - 1
        layer = Stack(base, stem, span, Layout((), ()), torch.float32, cpu, final_norm=is_last)
        hidden = layer.run(torch.empty(0), hidden)
    rows = base.stored(base.head, "weight").split(ROWS_AT_ONCE)
    logits = torch.cat([hidden @ each.float().T for each in rows], -1)
    bias = 0 if base.head.bias is None else base.stored(base.head, "bias")
    base.forget_read_pages()
    return capped(logits + bias, base.logit_cap)


@torch.no_grad()
def _error(got: Tensor, true: Tensor) -> float:
    return float((true - got).norm() / true.norm())


def _trip(
    base: Base, input_ids: Tensor, labels: Tensor, generator: torch.Generator
) -> Callable[[Any], float]:
    """Runs one trip whose gradient is refreshed after an update.

    Returns a function that gives its worst relative error against an unsplit model.
    """
    client_weights, old = _initial_weights(base)
    new = old + 1e-3 * torch.randn(len(old), generator=generator)

    client = ClientBlock(base.folder, base.job, depth=TRIP_LAYERS)
    server = ServerBlock(base.folder, base.job, depth=TRIP_LAYERS)
    activation, tape = client.forward(client_weights, input_ids)
    sent, _ = server.forward(old, activation)
    _, stale = client.loss(sent, labels)
    server_gradient, returned = server.backward(
        new, activation, stale, labels != NO_LOSS, server.expected(sent)
    )
    client_gradient = client.backward(tape, returned)
    loss, _ = client.loss(server.forward(new, activation)[0], labels)
    assert server_gradient is not None
    split = torch.tensor(loss), client_gradient, server_gradient

    def error(model: Any) -> float:
        model.set_attn_implementation("eager")  # see attention.py for what can ail the fused kernel
        stock.set_weights(base, model, client_weights, new)
        true_loss = stock.loss_sum(model, input_ids, labels)
        true = true_loss, *stock.gradients(base, model, true_loss)
        return float(torch.tensor(list(map(_error, split, true))).max())

    return error
