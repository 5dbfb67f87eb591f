"""What a rank is worth: the one measure by which a job's rank and cut are chosen.

An adapter holds only so much. With W weights, T tokens teach what 1 / (1/T + 1/(8 W)) would teach
one that had no limit. A job's *worth* is how many of those it gains in a second. A higher rank
wastes less of a long text, but slows each pass, and a deadline then leaves it fewer tokens.

journal/rank.md has the runs behind the constants.
"""

from math import inf

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.planning.pace import Pace
from splitlap.planning.profiles import Facts

NARROW_WIDTH = 512  # below this, a trip's time is in its links and its calls, not its arithmetic
TOKENS_A_WEIGHT = 8  # at which half of a job's text is wasted
RANKS = (16, 32, 64, 128)  # none higher has been scored, or fitted to a server
WIDEST_RANK = 1 / 2  # of the width, likewise
PRICE, NARROW_PRICE = 4, 0.11  # times rank over width: the share that an adapter adds to a trip
BYTES_A_WEIGHT = 160  # of a server's room: copies, checkpoints and sums, and the passes beside them
LEAST_ROOM = 2**28  # that any server is taken to have, since a small job never fills its budget


def ranks(job: Job, facts: Facts) -> list[int]:
    """Returns those that the job may have, the lowest first. Each fits a server's memory."""
    if job.model.lora_rank or job.model.adapter != "lora":
        return [job.model.rank]
    most = int(WIDEST_RANK * facts.width)
    room = inf if facts.server_room is None else facts.server_room
    higher = {min(rank, most) for rank in RANKS}
    fitting = (x for x in higher if BYTES_A_WEIGHT * _weights(x, facts) <= max(LEAST_ROOM, room))
    return [job.model.rank, *sorted(rank for rank in fitting if rank > job.model.rank)]


def slowness(rank: int, job: Job, facts: Facts) -> float:
    """Returns a trip's time at that rank, over its time at the job's own."""
    price = NARROW_PRICE if facts.width < NARROW_WIDTH else PRICE
    return (facts.width + price * rank) / (facts.width + price * job.model.rank)


def at_rank(rank: int, job: Job, facts: Facts) -> Facts:
    """Returns the facts as if the machines had been timed at that rank, and not at the job's."""
    times = slowness(rank, job, facts)
    offices = tuple(replace(each, speed=each.speed.slower(times, 1)) for each in facts.offices)
    return replace(facts, offices=offices, servers=tuple(x.slower(times, 1) for x in facts.servers))


def worth(pace: Pace, rank: int, trips_a_second: float) -> float:
    """Returns how many trips a second the job would learn from, at that rank and pace."""
    return trips_a_second * useful_share(pace.useful_tokens(trips_a_second), rank, pace.facts)


def useful_share(tokens: float, rank: int, facts: Facts) -> float:
    """Returns the share of so many tokens that an adapter of that rank has room to learn from."""
    return 1 / (1 + tokens / (TOKENS_A_WEIGHT * _weights(rank, facts)))


def _weights(rank: int, facts: Facts) -> int:
    """A is about as large as B."""
    return max(1, 2 * facts.learnt_a_rank * rank * facts.layers)
