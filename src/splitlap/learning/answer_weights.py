"""Weighs short answers, so that prose in the same steps does not drown them.

A sum of n tokens' gradients is about √n long. A micro-batch of one-word answers has 5 to 30 tokens
to learn, and one of prose has 512, so the optimizer's step would follow the prose's noise. The
weights make the first as long as the job's mean micro-batch, and never longer. So whatever
screening lets through can do no more harm than prose could. See journal/exact-answers.md.
An office that joins late gets twice that length, for the steps that it has missed.
"""

from torch import Tensor

LATE_WEIGHT = 2


def answer_weights(mask: Tensor, opens: Tensor, tokens: int, is_late: bool = False) -> Tensor:
    """Returns a weight for each place of one micro-batch: 1 for prose, and at least 1 for a chat.

    Its chats get equal shares of `tokens`. One with fewer to learn is weighted by the ratio's root.
    """
    tokens *= LATE_WEIGHT**2 if is_late else 1
    in_chat = opens.cumsum(1) > 0
    chats = opens.flatten().cumsum(0).view_as(opens) * in_chat
    learnt = chats[mask].bincount(minlength=int(opens.sum()) + 1)
    share = tokens * in_chat.any(1).float().mean() / opens.sum().clamp_min(1)
    weights = (share / learnt.clamp_min(1)).clamp_min(1).sqrt()
    return weights[chats].where(in_chat, 1)
