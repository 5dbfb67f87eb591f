"""How a gradient becomes a change of a block's flat weights, and how large that step is."""

import logging
import math
from itertools import accumulate

import torch
from torch import Tensor

from splitlap.job import Job, Train
from splitlap.learning.layout import Layout

WARM_UP_STEPS = 10
BETAS = (0.9, 0.999)
EPSILON = 1e-8
CLIP_NORM = 1.0
LARGEST_STEP = 7  # in learning rates: what momentum allows, and so what a merge finds plausible
# How far a client's weight may move while a gradient is in flight: in full steps, and at most.
# Twice that distance made training unstable, whatever the delay.
BLIND_STEPS, BLIND_DISTANCE = 4, 2.5e-3
# Adam divides by the gradient's noise, so below this many tokens a weight may move further.
QUIET_TOKENS, LARGEST_ALLOWANCE, LARGEST_NOISY_RATE = 2048, 3.5, 5e-4

_log = logging.getLogger(__name__)


class Optimizer:
    """Adam, or Muon on the matrices when preconditioning, or plain SGD.

    With `span` it steps only that part of the block, which `spans` chose.
    """

    def __init__(
        self, layout: Layout, job: Job, span: slice | None = None, device: str = "cpu"
    ) -> None:
        self._span = span or slice(0, layout.size)
        self._plain = job.train.optimizer == "sgd"
        start, stop = self._span.start, self._span.stop
        self._matrices = [
            (slice(offset - start, offset - start + math.prod(shape)), shape)
            for offset, shape in zip(_offsets(layout), layout.shapes, strict=False)
            if _orthogonalises(job.train) and len(shape) == 2 and start <= offset < stop
        ]
        self.betas = BETAS
        self._steps = 0
        self._momentum = torch.zeros(stop - start, device=device)
        self._variance = torch.zeros(stop - start, device=device)

    def change(
        self, mean_gradient: Tensor, rate: float, norm: float | None = None, momentum: bool = True
    ) -> Tensor:
        """What to add to the weights. `norm` is the whole block's, if this is only a span of it."""
        if norm is None:
            norm = math.sqrt(squared_norm(mean_gradient))
        if not math.isfinite(norm):
            _log.warning("A gradient overflowed, so this update leaves the weights as they are.")
            return torch.zeros_like(mean_gradient)
        if self._plain:
            return mean_gradient * -rate
        self._steps += 1
        gradient = mean_gradient * clip_factor(norm)
        # New tensors each step, so a copy, or a state that was handed out, stays as it was.
        self._momentum = self._momentum.lerp(gradient, 1 - self.betas[0])
        self._variance = self._variance.lerp(gradient.square(), 1 - self.betas[1])
        first, second = (1 - beta**self._steps for beta in self.betas)
        scale = self._variance.sqrt().div_(second**0.5).add_(EPSILON)
        if momentum:
            direction = (self._momentum / scale).div_(first)
        else:
            direction = (gradient / scale).clamp_(-LARGEST_STEP, LARGEST_STEP)
        for part, shape in self._matrices:
            ahead = gradient[part].lerp(self._momentum[part], self.betas[0])
            direction[part] = _orthogonalised(ahead.view(shape)).flatten()
        return direction.mul_(-rate * min(1.0, self._steps / WARM_UP_STEPS))

    def state(self) -> dict[str, Tensor]:
        steps = torch.tensor(self._steps)
        return {"steps": steps, "momentum": self._momentum.cpu(), "variance": self._variance.cpu()}

    def load(self, state: dict[str, Tensor]) -> None:
        """Takes its own span from the whole block's state."""
        self._steps = int(state["steps"])
        self._momentum = state["momentum"][self._span].to(self._momentum.device, copy=True)
        self._variance = state["variance"][self._span].to(self._variance.device, copy=True)


def spans(layout: Layout, train: Train, parts: int) -> list[slice]:
    """Cuts a block into near-equal spans that can be stepped apart from each other."""
    cuts = [layout.size * part // parts for part in range(parts + 1)]
    if _orthogonalises(train):
        offsets = _offsets(layout)
        cuts = [min((abs(offset - cut), offset) for offset in offsets)[1] for cut in cuts]
    return [slice(cuts[part], cuts[part + 1]) for part in range(parts)]


def squared_norm(gradient: Tensor) -> float:
    return gradient.square().sum().item()


def clip_factor(norm: float) -> float:
    return min(1.0, CLIP_NORM / (norm + 1e-6))


def server_rate(train: Train, progress: float, fill: float) -> float:
    """A version that closed short takes a step as short."""
    rate = train.learning_rate if train.server_learning_rate is None else train.server_learning_rate
    return rate * _schedule(train, progress) * fill


def client_rate(train: Train, progress: float, delay: float) -> float:
    """`delay` is the update's age in the client's own versions."""
    rate = max(min(train.learning_rate, _blind_rate(train, delay)), _noisy_rate(train, delay))
    return rate * _schedule(train, progress)


def client_keeps_momentum(train: Train, delay: float) -> bool:
    """Momentum is more delay, so a step that uses the allowance for noise goes without."""
    return _noisy_rate(train, delay) <= _blind_rate(train, delay)


def _blind_rate(train: Train, delay: float) -> float:
    if not delay or train.optimizer == "sgd":
        return math.inf
    return min(BLIND_STEPS * train.learning_rate, BLIND_DISTANCE) / delay


def _noisy_rate(train: Train, delay: float) -> float:
    if _orthogonalises(train):
        return 0.0
    noise = math.sqrt(QUIET_TOKENS / (train.micro_batch * train.sequence_length))
    allowed = min(noise, LARGEST_ALLOWANCE) * _blind_rate(train, delay)
    return min(allowed, train.learning_rate, LARGEST_NOISY_RATE)


def _schedule(train: Train, progress: float) -> float:
    if train.schedule == "constant":
        return 1.0
    # It ends at a tenth, so that text which arrives after the expected end still counts.
    return 0.55 + 0.45 * math.cos(math.pi * min(1.0, max(0.0, progress)))


def _orthogonalises(train: Train) -> bool:
    return train.mode == "async" and train.correction == "precondition"


def _offsets(layout: Layout) -> list[int]:
    return list(accumulate(map(math.prod, layout.shapes), initial=0))


def _orthogonalised(matrix: Tensor) -> Tensor:
    """Muon's Newton-Schulz iteration, scaled to the size of an Adam step.

    torch.optim.Muon runs it in bf16, which most office processors only emulate.
    """
    tall = matrix.shape[0] > matrix.shape[1]
    wide = matrix.T if tall else matrix
    wide = wide / wide.norm().clamp_min(1e-12)
    for _ in range(5):
        gram = wide @ wide.T
        wide = 3.4445 * wide + (-4.775 * gram + 2.0315 * gram @ gram) @ wide
    return torch.mul(wide.T if tall else wide, 0.2 * math.sqrt(max(matrix.shape)))
