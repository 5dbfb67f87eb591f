"""Describes and checks the base model before any training starts."""

from pathlib import Path

import msgspec
import torch
from msgspec.structs import replace
from torch import Tensor

from splitlap.job import Job
from splitlap.learning import stock
from splitlap.learning.base import Base
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.learning.layout import Layout
from splitlap.learning.start import put_start

# An exact split differs by fp32 rounding alone: under 1e-4 on every pretrained model measured.
TOLERANCE = 0.02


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
        flat = torch.zeros(layout.size)
        for name, view in layout.views(flat).items():
            module, _, parameter = name.rpartition(".")
            view.copy_(base.stored(base.model.get_submodule(module), parameter))
        return flat

    client, server = base.layouts()
    return filled(client), filled(server)


def check_split(folder: Path, job: Job) -> None:
    """Refuses a model whose split loss or refreshed gradient is not the unsplit model's.

    The numbers come from the real embedding, head and first two layers, so that a model of
    billions of parameters is checked in seconds. Of the rest, every tensor must be present.
    """
    whole = Base(folder, job)
    for module in whole.names:
        for parameter, _ in module.named_parameters(recurse=False):
            whole.stored(module, parameter)
    plain = replace(job.model, client_layers=1, cuts=None, rehearsal=None, precision="fp32")
    job = replace(job, model=plain)
    try:
        error = _split_error(Base(folder, job, depth=2))
    except (TypeError, ValueError, AttributeError, IndexError, KeyError, RuntimeError) as failure:
        raise whole.refusal(f"has layers that do not run apart from it ({failure})") from failure
    if not error <= TOLERANCE:
        raise whole.refusal(f"gives results that differ by {error:.0%} once it is split")


def _split_error(base: Base) -> float:
    """The worst relative error of one trip whose gradient is refreshed after an update."""
    generator = torch.Generator().manual_seed(0)
    length = min(16, base.job.train.sequence_length)
    input_ids, labels = torch.randint(base.head.out_features, (2, 1, length), generator=generator)
    labels[0, 0] = NO_LOSS
    client_weights, old = _initial_weights(base)
    new = old + 1e-3 * torch.randn(len(old), generator=generator)

    client = ClientBlock(base.folder, base.job, depth=2)
    server = ServerBlock(base.folder, base.job, depth=2)
    activation, tape = client.forward(client_weights, input_ids)
    sent, _ = server.forward(old, activation)
    _, stale = client.loss(sent, labels)
    server_gradient, returned = server.backward(
        new, activation, stale, labels != NO_LOSS, server.expected(sent)
    )
    client_gradient = client.backward(tape, returned)
    loss, _ = client.loss(server.forward(new, activation)[0], labels)
    del client, server, tape

    model = stock.load_unsplit(base)
    model.set_attn_implementation("eager")  # see attention.py for what can ail the fused kernel
    stock.set_weights(base, model, client_weights, new)
    true_loss = stock.loss_sum(model, input_ids, labels)
    true_client, true_server = stock.gradients(base, model, true_loss)
    assert server_gradient is not None
    pairs = [
        (torch.tensor(loss), true_loss),
        (client_gradient, true_client),
        (server_gradient, true_server),
    ]
    with torch.no_grad():
        return float(torch.stack([(true - got).norm() / true.norm() for got, true in pairs]).max())
