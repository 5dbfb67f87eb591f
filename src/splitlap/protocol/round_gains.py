"""Tells whether rounds still gain, from the offices' checks of their vouched answers.

1. Weights are compared with the *lowest*: the best that rounds have left since the main pass last
   moved. Only offices that have checked both have a say.
2. They gain if fewer answers are wrong, or if the summed loss is lower. Right answers stay at
   chance for many passes while the loss falls, so a count alone cannot tell. An office that is
   right on both has no say, since to grow surer is only to overfit. A loss may fall by
   `CHANCE_FALL` from one round to the next with nothing learnt, so only the rest counts.
3. They also gain if the loss fell for more offices than it rose for. So no one office's claim ends
   the rounds of several.
4. An office that has taught a whole lesson since the lowest, with no gain, wants no more. Offices
   that contradict each other thus stop, and nothing has to detect that.

See journal/when-rounds-stop.md.
"""

from collections.abc import Mapping, Sequence

from splitlap.protocol.answers import Check, Count

CHANCE_FALL = 1 / 20  # of an office's loss

Checks = Mapping[str, Sequence[Check]]  # by office, oldest first
Pairs = list[tuple[Check, Check]]  # each office's, of the lowest and of later weights


def check_of(checks: Sequence[Check], weights_from: int) -> Check | None:
    return next((each for each in checks if each.checkpoint == weights_from), None)


def gains(checks: Checks, lowest: int, later: int) -> bool:
    """Applies rules 2 and 3. Weights that nobody can compare are taken to gain."""
    if not (pairs := _pairs(checks, lowest, later)):
        return True
    rises = [_rise(then.taught, now.taught) for then, now in pairs]
    fallen, risen = sum(each < 0 for each in rises), sum(each > 0 for each in rises)
    return _more_wrong(pairs) < 0 or sum(rises) < 0 or fallen > risen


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
    return {x for x, then in thens.items() if then and checks[x][-1].passes > then.passes}


def _pairs(checks: Checks, lowest: int, later: int) -> Pairs:
    both = ((check_of(own, lowest), check_of(own, later)) for own in checks.values())
    return [(then, now) for then, now in both if then and now and lowest < later]


def _rise(then: Count, now: Count) -> float:
    if not (then.wrong or now.wrong):
        return 0
    if now.nats > then.nats:
        return now.nats - then.nats
    return min(0, now.nats - (1 - CHANCE_FALL) * then.nats)


def _more_wrong(pairs: Pairs) -> int:
    return sum(now.taught.wrong - then.taught.wrong for then, now in pairs)
