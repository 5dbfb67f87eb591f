"""How long a step is: one pure function, which names each factor of the rate.

Beyond these, SOAP damps and boosts each direction by itself (`soap.py`), and a micro-batch's
weight is already in the sum (`answer_weights.py`).
"""

import math
from dataclasses import dataclass
from typing import NamedTuple

from splitlap.job import Job, Train
from splitlap.planning.pace import trip_tokens
from splitlap.planning.recipe import NOISE_POWER, SMALL_WEIGHTS, noise
from splitlap.planning.schedule import schedule

WARM_UP_STEPS, SOAP_WARM_UP_STEPS = 10, 3
ADAM_WARM_UP_FOR_EACH_LAG = 8  # more steps, since the first ones overshoot most
SHORTER_FOR_EACH_LAG = 0.6  # see journal/shortened-steps.md
SHARED_SHARE = 2.5  # of the rate: B makes up for A, which stays as it is
SPARSE_RANK = 1 / 8  # of the width. An A that sees more of its input leaves less to make up for
UNDECAYED_SHARE = 0.2  # with no decay, the noise of a long step stays in the model
PADDED_TOKENS = 512  # the batch below whose rate padding cuts no step
NOISIEST_TOKENS = 128  # the smallest for which the rate was tuned
# The loss's curvature over one token's variance. It is far above 1 because many tensors move the
# model's output the same way at once.
STIFFNESS = 150
NOISY_TOKENS = 4096  # a larger batch's variance is mostly the gradient's drift, and not its noise
HASTIEST = 1 / 25  # of the weights' size. See journal/steps-of-a-round.md
SHARED_STIFFNESS = 1.5  # for each unit of rank, and each version that a step goes unseen


class Sums(NamedTuple):
    """What a step's summed gradient was made of."""

    tokens: float  # with a loss, but a trip of feedback counts as a whole micro-batch
    batches: float  # its micro-batches, over a batch's
    age: float = 0  # their mean, in versions: the server block's lag, or a merge's lateness
    padding: float = 0  # the share of them that chats left empty
    learnt: float = 1  # the share of those tokens that do have a loss


class Pace(NamedTuple):
    """Where the job stands."""

    progress: float  # from 0 to 1
    fullest: int = 0  # the most tokens with a loss that a batch has had, if they are counted
    share: float = 1  # of the rate, that a leader of release 0.4.0 may ask for
    number: float = math.inf  # of this step, from 1
    haste: float = 1  # of a round: see `leader/round_crew.py`


class Factors(NamedTuple):
    """A step is as long as their product."""

    rate: float = 1  # the job's, for this block
    lag: float = 1  # SOAP's whole step would overshoot on gradients of older weights
    haste: float = 1  # a round with little to undo, in a model whose weights are large
    schedule: float = 1
    shared: float = 1  # LoRA's B makes up for A in the shared block
    undecayed: float = 1  # the shared block, in a job with no decay
    batches: float = 1  # so that a micro-batch has the same weight in a sum of any size
    few_tokens: float = 1  # padding or short answers make the sum noisier than the rate suits
    absent: float = 1  # see `server/opposition.py`
    warm_up: float = 1

    def logged(self) -> dict[str, float]:
        """Returns those that are not 1, as fields of the `step` event."""
        return {f"by_{name}": float(f"{x:.4g}") for name, x in self._asdict().items() if x != 1}


@dataclass(frozen=True)
class Step:
    """How to take one step, from a sum of gradients."""

    scale: float  # of that sum
    rate: float  # before the warm-up, which the optimizer applies by its own count of steps
    damping: float = 0
    tokens: float = 0  # in a merge
    means: float = 1  # mean gradients in the scaled sum


def step_size(
    job: Job, sums: Sums, pace: Pace, shared_width: int | None = None
) -> tuple[Step, Factors]:
    """With `shared_width`, it is a merge of the shared block of a model that wide."""
    factors = Factors(
        schedule=schedule(job.train, pace.progress),
        few_tokens=_share_for_few_tokens(job, sums, pace),
        absent=pace.share,
        warm_up=warm_up(job.train, pace.number, shared=shared_width is not None),
    )
    if shared_width is None:
        return _of_server(job, sums, pace.haste, factors)
    return _of_merge(job, sums, factors, shared_width)


def _of_server(job: Job, sums: Sums, haste: float, factors: Factors) -> tuple[Step, Factors]:
    """Adam's momentum is mostly older gradients, so a long version weighs more in that instead."""
    rate, optimizer = job.server_rate, job.train.optimizer
    means = max(1, sums.batches) if optimizer == "adam" else 1
    lag = 1 / (1 + SHORTER_FOR_EACH_LAG * sums.age) if optimizer == "soap" else 1
    factors = factors._replace(rate=rate, lag=lag, batches=sums.batches / means)
    noisy = min(sums.tokens / sums.batches, NOISY_TOKENS)
    damping = STIFFNESS * rate * max(1, sums.batches) * noisy if optimizer == "soap" else 0
    if damping:  # a few offices' answers are noisy, and the long steps are for flat directions
        factors = factors._replace(haste=min(haste, _borne_haste(job)))
        damping *= factors.haste * haste
    return Step(means / sums.tokens, _warm_rate(factors), damping, means=means), factors


def _borne_haste(job: Job) -> float:
    scale = job.train.weight_scale or 1
    return max(1, scale * min(1, HASTIEST * SMALL_WEIGHTS / job.server_rate))


def _of_merge(job: Job, sums: Sums, factors: Factors, width: int) -> tuple[Step, Factors]:
    factors = factors._replace(rate=job.rate)
    if job.train.optimizer == "sgd":
        return Step(sums.batches / sums.tokens, _warm_rate(factors)), factors
    rank = max(16, job.model.rank)
    if job.model.adapter == "lora":
        sparse = min(rank, max(16, SPARSE_RANK * width))
        factors = factors._replace(shared=SHARED_SHARE * math.sqrt(sparse / rank))
    if job.train.schedule in (None, "constant"):
        factors = factors._replace(undecayed=UNDECAYED_SHARE)
    usual = factors.rate * factors.schedule * factors.shared * factors.undecayed
    damping = SHARED_STIFFNESS * rank * (2 + sums.age) * usual * sums.tokens / sums.batches
    # One root keeps the gradient's noise that of a batch, and the other makes up the weight.
    root = math.sqrt(sums.batches)
    factors = factors._replace(batches=root)
    return Step(root / sums.tokens, _warm_rate(factors), damping, sums.tokens), factors


def _warm_rate(factors: Factors) -> float:
    return math.prod(factors._replace(warm_up=1))


def warm_up(train: Train, number: float, shared: bool) -> float:
    """Returns the share of the rate for a block's step `number`. SGD stays a plain sum."""
    if train.optimizer == "sgd":
        return 1
    if shared or train.optimizer == "soap":
        return min(1.0, number / SOAP_WARM_UP_STEPS)
    return min(1.0, number / (WARM_UP_STEPS + ADAM_WARM_UP_FOR_EACH_LAG * train.lag_bound))


def _share_for_few_tokens(job: Job, sums: Sums, pace: Pace) -> float:
    """A whole step on few tokens would undo the prose in a model whose weights are small.

    It changes one with larger weights that much less, and a short one would half-learn its answers.
    So it would in a round with haste, which has many answers and no other tokens.
    """
    share = min(share_for_padding(job, sums.padding), _share_for_answers(job, sums, pace))
    return min(1, share * (job.train.weight_scale or 1) * pace.haste**2)


def share_for_padding(job: Job, padding: float) -> float:
    """Shortens the step of a batch with this share of padding: the rate suits a full one.

    Chats are padded where they are few, and then have too few steps to be learnt by short ones.
    So SOAP's rate stays at least that of a small batch.
    """
    if job.train.optimizer == "sgd":
        return 1
    share = float((1 - padding) ** NOISE_POWER)
    if job.train.optimizer != "soap":
        return share
    least = noise((job.train.batch or 1) * trip_tokens(job)) / noise(PADDED_TOKENS)
    return min(1, max(share, least))


def _share_for_answers(job: Job, sums: Sums, pace: Pace) -> float:
    """For a batch with few tokens to learn, in a job whose fullest has had more.

    SOAP would step as far for a few short answers as for pages of prose, and undo the prose.
    """
    if job.train.optimizer != "soap" or not pace.fullest:
        return 1
    learnt = sums.learnt * sums.tokens / sums.batches
    return min(1, noise(pace.fullest) / noise(max(learnt, NOISIEST_TOKENS)))
