"""Weighs short answers, so that prose in the same steps does not drown them.

A sum of n tokens' gradients is about √n long. A micro-batch of one-word answers has 5 to 30 tokens
to learn, and one of prose has 512, so the optimizer's step would follow the prose's noise. The
weights make the first as long as the job's mean micro-batch, times the job's `prominence`.
See journal/exact-answers.md and journal/bugs/answers-drowned-in-a-step.md.
"""

from math import sqrt

from torch import Tensor

from splitlap.job import Job
from splitlap.planning.pace import trip_tokens

AUDIBLE_BATCH = 8  # micro-batches, among which one of the mean length is learnt
MOST_PROMINENCE = 4


def prominence(job: Job, layers: int) -> float:
    """Makes up for much prose, and for a deep cut, which leaves the weights fewer layers.

    A job's noise grows with the root of its tokens, as its batch does. That never gives all of its
    short answers together more than its other text. A limit leaves their share unknown.
    """
    if job.train.has_limit:
        return 1
    for_noise = max(1, (job.train.batch or 1) / AUDIBLE_BATCH)
    for_depth = min(MOST_PROMINENCE, (layers - 1) / (layers - job.model.cut))
    learnt = job.train.answer_tokens or 0
    parity = sqrt(learnt / max(1, trip_tokens(job) - learnt))
    return max(1, min(min(for_noise, parity) * for_depth, MOST_PROMINENCE))


def answer_weights(mask: Tensor, opens: Tensor, tokens: int, prominence: float = 1) -> Tensor:
    """Returns a weight for each place of one micro-batch: 1 for prose, and at least 1 for a chat.

    Its chats get equal shares of `tokens`. One with fewer to learn is weighted by the ratio's root,
    and by at most that again for `prominence`. So long answers stay like prose.
    """
    in_chat = opens.cumsum(1) > 0
    chats = opens.flatten().cumsum(0).view_as(opens) * in_chat
    learnt = chats[mask].bincount(minlength=int(opens.sum()) + 1)
    share = tokens * in_chat.any(1).float().mean() / opens.sum().clamp_min(1)
    roots = (share / learnt.clamp_min(1)).sqrt()
    weights = roots.clamp_min(1) * roots.clamp(1, prominence)
    return weights[chats].where(in_chat, 1)
