"""Tells whether rounds still gain, from the offices' checks of their vouched answers.

1. Weights are compared with the *lowest*: the best that rounds have left since the main pass last
   moved. Only offices that have checked both have a say.
2. They gain if fewer answers are wrong, or if the summed loss is lower. Right answers stay at
   chance for many passes while the loss falls, so a count alone cannot tell. An office that is
   right on both has no say, since to grow surer is only to overfit. Near a tie, loss moves from
   one office to another with nothing learnt. So the sum leaves out a `CHANCE_FALL` of each.
3. They also gain if the loss fell for more offices than it rose for. So no one office's claim ends
   the rounds of several.
4. An office that has taught a whole lesson since the lowest, with no gain, wants no more. Offices
   that contradict each other thus stop, and nothing has to detect that. But numbers rest on their
   way down. So one that gained by a lesson, and still has most wrong, may have two in vain.

See journal/when-rounds-stop.md.
"""

from collections.abc import Mapping, Sequence

from splitlap.protocol.answers import Check

CHANCE_FALL = 1 / 20  # of an office's loss

Checks = Mapping[str, Sequence[Check]]  # by office, oldest first
Pairs = list[tuple[Check, Check]]  # each office's, of the lowest and of later weights


def check_of(checks: Sequence[Check], weights_from: int) -> Check | None:
    return next((each for each in checks if each.checkpoint == weights_from), None)


def gains(checks: Checks, lowest: int, later: int) -> bool:
    """Applies rules 2 and 3. Weights that nobody can compare are taken to gain."""
    if not (pairs := _pairs(checks, lowest, later)):
        return True
    counts = ((then.taught, now.taught) for then, now in pairs)
    losses = [(then.nats, now.nats) for then, now in counts if then.wrong or now.wrong]
    falls = [max(0, (1 - CHANCE_FALL) * then - now) for then, now in losses if now < then]
    rises = [now - then for then, now in losses if now > then]
    return _more_wrong(pairs) < 0 or sum(falls) > sum(rises) or len(falls) > len(rises)


def undone(checks: Checks, lowest: int, later: int) -> list[str]:
    """Names those who have fewer answers right on the later weights."""
    return sorted(x for x in checks if _more_wrong(_pairs({x: checks[x]}, lowest, later)) > 0)


def is_worse(checks: Checks, lowest: int, later: int) -> bool:
    """Tells whether a job had better hand over the lowest than those later weights."""
    return not gains(checks, lowest, later) and bool(undone(checks, lowest, later))


def taught_in_vain(checks: Checks, lowest: int) -> set[str]:
    """Applies rule 4, to the newest weights that any office has checked."""
    newest = max((own[-1].checkpoint for own in checks.values() if own), default=0)
    if gains(checks, lowest, newest):
        return set()
    thens = {office: check_of(own, lowest) for office, own in checks.items()}
    return {x for x, then in thens.items() if then and _has_tried(then, checks[x][-1])}


def _has_tried(then: Check, now: Check) -> bool:
    is_under_way = then.passes > 1 and then.taught.is_mostly_wrong and now.taught.is_mostly_wrong
    return now.passes - then.passes >= (2 if is_under_way else 1)


def _pairs(checks: Checks, lowest: int, later: int) -> Pairs:
    both = ((check_of(own, lowest), check_of(own, later)) for own in checks.values())
    return [(then, now) for then, now in both if then and now and lowest < later]


def _more_wrong(pairs: Pairs) -> int:
    return sum(_wrong(now) - _wrong(then) for then, now in pairs)


def _wrong(check: Check) -> int:
    return check.taught.wrong + check.taught.more_wrong
