"""How a gradient becomes a change of a block's weights. `step_size.py` says how long it is.

The server block takes fresh gradients, by the job's optimizer. The shared client block takes sums
of gradients that arrive late and that no refresh can mend, so its rule differs:

- SOAP whatever the optimizer, unless that is plain SGD, and no momentum, which is more lateness.
- A micro-batch has the same weight in a merge of any size.
- Lateness makes a step overshoot only where the loss curves sharply. So age damps those
  directions, and the flat ones keep a long step.
- Every office is sent the change, so it must not list another's words. See `levelled`, and
  `rare_steps.py` for LoRA's A. A sum that cannot wait for enough text has `filling.py`'s noise.
"""

import math
import os
from collections import defaultdict
from functools import partial
from itertools import accumulate, pairwise
from typing import Any

import torch
from torch import Tensor

from splitlap import parts
from splitlap.errors import UserError
from splitlap.job import Job, Train
from splitlap.learning.filling import filled, with_noise_added
from splitlap.learning.layout import Layout, first_layers_a, is_a
from splitlap.learning.rare_steps import COUNTS, RareSteps
from splitlap.learning.soap import EPSILON, TURN_EVERY, Soap
from splitlap.learning.step_size import Pace, Step, Sums, step_size, warm_up
from splitlap.learning.threads import executor
from splitlap.planning.schedule import schedule

BETAS = (0.9, 0.999)
SOAP_MOMENTUM = 0.6
CLIP_NORM = 1.0
LARGEST_STEP = 7  # in rates, for Adam without momentum: what momentum would allow
OWN_SHARE = 5e-5  # of the rate, for an office's own step: longer ones tell servers its answer
RANK_FOR_EACH_STEEP, STEEP_SHARE = 16, 0.25  # see `levelled_apart`
WHOLE_MERGES = 8  # are levelled whole: a few merges' steepest directions show their words
STIFFNESS_NORM = 2  # the longest gradient, before clipping, that a step's damping allows for
LARGE_BLOCK = 2**20  # weights: from here a step's time is in its arithmetic and its bytes
MOST_THREADS = 8
STACKED_WEIGHTS = 2**18


def server_step(job: Job, progress: float, tokens: float, batches: float, lag: float = 0) -> Step:
    """`step_size` for a loop that has no padding and no absent office."""
    return step_size(job, Sums(tokens, batches, lag), Pace(progress))[0]


def shared_step(
    job: Job, progress: float, tokens: float, batches: float, age: float, width: int
) -> Step:
    """Likewise, for a merge."""
    return step_size(job, Sums(tokens, batches, age), Pace(progress), width)[0]


class Adam:
    """For one tensor."""

    def __init__(self, shape: tuple[int, ...], momentum: float, phase: int, device: str) -> None:
        self._beta = momentum
        keys = ("variance", "momentum") if momentum else ("variance",)
        self.state = {key: torch.zeros(shape, device=device) for key in keys}

    def direction(self, gradient: Tensor, steps: int, damping: float) -> Tensor:
        variance = self.state["variance"].lerp_(gradient.square(), 1 - BETAS[1])
        scale = variance.sqrt().div_((1 - BETAS[1] ** steps) ** 0.5)
        scale.addcmul_(scale, scale, value=damping).add_(EPSILON)
        if not self._beta:
            return (gradient / scale).clamp_(-LARGEST_STEP, LARGEST_STEP)
        momentum = self.state["momentum"].lerp_(gradient, 1 - self._beta)
        return (momentum / scale).div_(1 - self._beta**steps)


class Muon:
    """For one matrix. torch.optim.Muon runs in bf16, which most processors only emulate."""

    def __init__(self, shape: tuple[int, ...], momentum: float, phase: int, device: str) -> None:
        self.state = {"momentum": torch.zeros(shape, device=device)}

    def direction(self, gradient: Tensor, steps: int, damping: float) -> Tensor:
        """Newton-Schulz's iteration, scaled to the size of an Adam step."""
        matrix = gradient.lerp(self.state["momentum"].lerp_(gradient, 1 - BETAS[0]), BETAS[0])
        tall = matrix.shape[0] > matrix.shape[1]
        wide = matrix.T if tall else matrix
        wide = wide / wide.norm().clamp_min(1e-12)
        for _ in range(5):
            gram = wide @ wide.T
            wide = 3.4445 * wide + (-4.775 * gram + 2.0315 * gram @ gram) @ wide
        return torch.mul(wide.T if tall else wide, 0.2 * math.sqrt(max(matrix.shape)))


class FromTorch:
    """Any torch optimizer, for one tensor. Its step at a rate of 1 is the direction."""

    PREFIX = "torch."

    def __init__(self, kind: type, shape: tuple[int, ...], device: str) -> None:
        self.weights = torch.zeros(shape, device=device)
        self._optimizer = kind([self.weights], lr=1.0)

    @property
    def state(self) -> dict[str, Tensor]:
        own = self._optimizer.state[self.weights]
        return {self.PREFIX + key: torch.as_tensor(x) for key, x in own.items() if x is not None}

    def load(self, state: dict[str, Tensor]) -> None:
        own = {key.removeprefix(self.PREFIX): tensor.clone() for key, tensor in state.items()}
        self._optimizer.load_state_dict(self._optimizer.state_dict() | {"state": {0: own}})

    def direction(self, gradient: Tensor, steps: int, damping: float) -> Tensor:
        before, self.weights.grad = self.weights.clone(), gradient.clone()
        self._optimizer.step()
        return before - self.weights


def levelled(change: Tensor) -> Tensor:
    """The nearest change of B that is as long, and equally long in every direction of its rank.

    A gradient of B is longest along A times the layer's inputs, and so along the micro-batch's
    tokens. Anyone with the public model could try each token of the vocabulary against that.
    """
    left, lengths, right = torch.linalg.svd(change, full_matrices=False)
    return torch.matmul(left, right * lengths.square().mean(-1).sqrt()[..., None, None])


def levelled_apart(change: Tensor, gram: Tensor) -> Tensor:
    """Levels a change of B in two parts, so that the steepest directions keep a short step.

    Levelling it whole undoes their damping, and they overshoot. They are the first few axes of
    `gram`, the past gradients' Gram matrix: what all tokens' inputs have in common.
    """
    if not (count := change.shape[-1] // RANK_FOR_EACH_STEEP):
        return levelled(change)
    flat, steep = torch.linalg.eigh(gram)[1].tensor_split([-count], dim=-1)
    long, short = (levelled(change @ axes) @ axes.mT for axes in (flat, steep))
    return torch.add(long, short, alpha=STEEP_SHARE)


Rule = Adam | Muon | Soap | FromTorch


def _rules(
    layout: Layout, owned: range, train: Train, shared: bool, device: str
) -> dict[tuple[str, ...], Rule]:
    """By their tensors' names. SOAP stacks small matrices, to make fewer calls."""
    momentum = 0 if shared else SOAP_MOMENTUM if train.optimizer == "soap" else BETAS[0]
    kind = Soap if shared else _rule_for_matrices(train)
    rules: dict[tuple[str, ...], Rule] = {}
    alike = defaultdict(list)
    for index in owned:
        name, shape = layout.names[index], layout.shapes[index]
        if len(shape) != 2:
            rules[name,] = Adam(shape, momentum, index, device)
        elif kind is Soap:
            alike[shape, index % TURN_EVERY, is_a(name)].append(name)
        elif kind in (Adam, Muon):
            rules[name,] = kind(shape, momentum, index, device)
        else:
            rules[name,] = FromTorch(kind, shape, device)
    for (shape, phase, _), names in alike.items():
        most = max(1, STACKED_WEIGHTS // math.prod(shape))
        for stack in (tuple(names[at : at + most]) for at in range(0, len(names), most)):
            boost, lags = train.steady_boost or 1, train.lag_bound > 0
            rules[stack] = Soap((len(stack), *shape), momentum, phase, device, boost, lags)
    return rules


def _rule_for_matrices(train: Train) -> Any:
    instead = parts.correction(train.correction).optimizer if train.mode == "async" else None
    name = instead or train.optimizer or "adam"
    kind = parts.load("optimizer", name)
    is_torchs = isinstance(kind, type) and issubclass(kind, torch.optim.Optimizer)
    if not (is_torchs or kind in (Adam, Muon, Soap)):
        raise UserError(f"the optimizer {name!r} must be a subclass of torch.optim.Optimizer.")
    return kind


def _fits(rule: Rule, saved: dict[str, Tensor]) -> bool:
    if isinstance(rule, FromTorch):
        return all(key.startswith(rule.PREFIX) for key in saved)
    soap = isinstance(rule, Soap)
    return soap == ("left" in saved) and (soap or rule.state.keys() <= saved.keys())


class BlockOptimizer:
    """Steps the tensors `owned` of a block. `shared` says that it is the shared client block."""

    def __init__(
        self,
        layout: Layout,
        job: Job,
        shared: bool = False,
        owned: range | None = None,
        device: str = "cpu",
    ) -> None:
        owned = range(len(layout.names)) if owned is None else owned
        part = slice(owned.start, owned.stop)
        self.layout = Layout(layout.names[part], layout.shapes[part])
        self._plain, self._exact = job.train.optimizer == "sgd", job.wire.codec == "fp32"
        self._rules = {} if self._plain else _rules(layout, owned, job.train, shared, device)
        self._threaded = device == "cpu" and len(owned) > 1 and self.layout.size >= LARGE_BLOCK
        self._decay = job.train.weight_decay
        self._levels = shared and job.model.adapter == "lora"
        has_a = self._levels and any(map(is_a, layout.names))
        self.rare = RareSteps(job, layout, self.layout, device) if has_a else None
        self._frozen = set(first_layers_a(layout) if has_a else ())
        self.steps, self._warm_up = 0, partial(warm_up, job.train, shared=shared)

    def change(
        self,
        gradient_sum: Tensor,
        step: Step,
        norm: float | None = None,
        weights: Tensor | None = None,
        real: float | None = None,
    ) -> Tensor:
        """What to add to the owned `weights`. `norm` is the whole sum's, if that is more.

        With `real`, the share of its cover that a merge has, no gradient is left to wait.
        """
        if weights is None:
            return self._descent(gradient_sum, step, norm, real)
        for name, view in self.layout.views(weights).items():
            if isinstance(rule := self._rules.get((name,)), FromTorch):
                rule.weights.copy_(view)
        change = self._descent(gradient_sum, step, norm, real)
        if self._decay:  # decoupled, and not of norms and biases, as is usual for AdamW
            moved = self.layout.views(change)
            for name, view in self.layout.views(weights).items():
                if view.dim() == 2 and not (self.rare and is_a(name)):
                    moved[name].sub_(view, alpha=step.rate * self._decay)
        return change

    def _descent(
        self, gradient_sum: Tensor, step: Step, norm: float | None, real: float | None
    ) -> Tensor:
        if norm is None:
            norm = math.sqrt(squared_norm(gradient_sum))
        if not math.isfinite(norm):
            # Its parts were each found finite. To skip it would count them as learnt.
            raise FloatingPointError("a summed gradient is not finite")
        if step.rate:
            self.steps += 1
        if self._plain and real and real < 1:
            views = self.layout.views(gradient_sum := gradient_sum.clone())
            for view in views.values():
                view.copy_(with_noise_added(view, real))
        if self._plain or not step.rate:
            return gradient_sum * (-step.rate * step.scale)
        clipping = min(1.0, CLIP_NORM * step.means / (norm * step.scale + 1e-6))
        change = gradient_sum * (step.scale * clipping)
        # Clipping shrinks the variances, but not the curvature that they stand for.
        damping = step.damping * max(1, norm * step.scale / STIFFNESS_NORM)

        views = self.layout.views(change)
        for name in self._frozen & views.keys():  # a contribution's rounding may have reached it
            views[name].zero_()
        of_a = self.rare.gather(views, step.rate, step.tokens, bool(real)) if self.rare else None

        def direct(names: tuple[str, ...], rule: Rule) -> None:
            if self.rare and is_a(names[0]) and not of_a:
                return
            share = of_a.real if of_a and is_a(names[0]) else real or 1
            stack = torch.stack([filled(views[name], share) for name in names])
            if not isinstance(rule, Soap):
                stack = rule.direction(stack[0], self.steps, damping)[None]
            elif of_a and is_a(names[0]):
                stack = rule.direction(stack, of_a.number, damping * of_a.damping)
                stack = levelled(stack.mT).mT * of_a.rate
            else:
                stack = rule.direction(stack, self.steps, damping)
            if self._levels and isinstance(rule, Soap) and not is_a(names[0]):
                is_young = self.steps <= WHOLE_MERGES
                stack = levelled(stack) if is_young else levelled_apart(stack, rule.right_gram())
            for name, direction in zip(names, stack, strict=True):
                torch.mul(direction, math.sqrt(share), out=views[name])

        if self._threaded:  # the passes wait for this step, so their cores are free
            with executor("step", 1, min(MOST_THREADS, len(os.sched_getaffinity(0)))) as pool:
                list(pool.map(direct, self._rules, self._rules.values()))
        else:
            list(map(direct, self._rules, self._rules.values()))
        return change.mul_(-step.rate * self._warm_up(self.steps))

    def gathered(self) -> dict[str, Tensor]:
        """Returns the part of the state that holds A's gradients until its next step."""
        return self.rare.state() if self.rare else {}

    def state(self, is_lean: bool = False) -> dict[str, Tensor]:
        """By tensor name. SOAP's is `packed`, unless the job's codec is exact."""
        state = {"steps": torch.tensor(self.steps)} | self.gathered()
        for names, rule in self._rules.items():
            own = rule.packed(is_lean) if isinstance(rule, Soap) and not self._exact else rule.state
            for key, tensor in own.items():
                pieces = tensor.chunk(len(names)) if isinstance(rule, Soap) else [tensor]
                for name, piece in zip(names, pieces, strict=True):
                    state[f"{name}/{key}"] = piece.to("cpu", copy=True)
        return state

    def load(self, state: dict[str, Tensor]) -> None:
        """Takes its own tensors from the whole block's state.

        State that another rule left, before a change of mode, is given up for a new warm-up.
        """
        saved: dict[str, dict[str, Tensor]] = defaultdict(dict)
        for label, tensor in state.items():
            name, _, key = label.rpartition("/")
            if name:
                saved[name][key] = tensor
        if self.rare and COUNTS in state:
            self.rare.load(state)
        if not all(_fits(rule, saved[x]) for names, rule in self._rules.items() for x in names):
            return
        self.steps = int(state.get("steps", 0))
        for names, rule in self._rules.items():
            own = saved[names[0]]
            if isinstance(rule, Soap):
                own = {key: torch.cat([saved[name][key] for name in names]) for key in own}
            if isinstance(rule, FromTorch):
                rule.load(own)
            elif isinstance(rule, Soap) and "left_gram" not in own:
                rule.unpack(own)
            else:
                for key, tensor in rule.state.items():
                    tensor.copy_(own[key])
            if isinstance(rule, Soap):
                rule.forget_unused_mean()


class OwnSteps:
    """An office's provisional steps on its own copy of the client block, until the next merge."""

    def __init__(self, job: Job, size: int) -> None:
        flat = Layout(("block",), ((size,),))
        self._job, self._optimizer = job, BlockOptimizer(flat, job, shared=True)

    def change(self, mean_gradient: Tensor, progress: float) -> Tensor:
        rate = self._job.rate * schedule(self._job.train, progress) * OWN_SHARE
        return self._optimizer.change(mean_gradient, Step(1, rate))


def owners(layout: Layout, servers: int) -> list[range]:
    """Deals out whole tensors, in runs of near-equal size."""
    offsets = list(accumulate(map(math.prod, layout.shapes), initial=0))
    cuts = [
        min(range(len(offsets)), key=lambda at: abs(offsets[at] * servers - offsets[-1] * server))
        for server in range(servers + 1)
    ]
    return [range(*pair) for pair in pairwise(cuts)]


def squared_norm(gradient: Tensor) -> float:
    """In fp64, which no finite gradient overflows."""
    return float(torch.linalg.vector_norm(gradient, dtype=torch.float64)) ** 2
