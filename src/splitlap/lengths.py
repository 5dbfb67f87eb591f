"""The few lengths that a trip may have, and the longest that a job derives for its chats.

Prose and short chats are packed into sequences of `train.length`. A longer chat is a sequence by
itself, of up to `train.longest`, so only its own trip pays for it. See journal/trip-lengths.md.
"""

from collections import Counter
from collections.abc import Iterable
from functools import cache
from math import ceil

from msgspec.structs import replace

from splitlap.job import Job, Train, filled
from splitlap.profiles import ChatCounts, Facts

SHORTEST_TRIP, HALF_STEPS_FROM = 32, 256
LONGEST_DERIVED = 8192
FEWEST_LONG = 3  # chats that must need a length, so that no outlier sets it
GRAPH_BYTES = 50  # that a layer keeps for the backward pass, for each value of its input
PASS_BYTES = 10 * 2**30  # for the graph of one server's pass
FEWEST_IN_BUDGET = 16  # of the longest trips, in `server.memory_mib`
LATECOMERS_SHARE = 1 / 4  # of that, which all trips in flight may reserve for their sake
TRIP_BYTES = {"compact": 2, "bf16": 6, "fp32": 12}  # for each value, that a server reserves


def trip_lengths(train: Train) -> tuple[int, ...]:
    """Returns 32, 64, 128, 256, 384, 512, 768 and so on, with the job's own two lengths."""
    return _ladder(train.length, train.longest)


@cache
def _ladder(usual: int, longest: int) -> tuple[int, ...]:
    powers = [SHORTEST_TRIP << each for each in range(longest.bit_length())]
    halves = [each * 3 // 2 for each in powers if each >= HALF_STEPS_FROM]
    return tuple(sorted({usual, longest, *(each for each in powers + halves if each < longest)}))


def trip_length(train: Train, tokens: int) -> int:
    """Returns the shortest of the job's trip lengths that holds so many tokens."""
    return next(each for each in trip_lengths(train) if each >= tokens)


def count_long(lengths: Iterable[int], usual: int) -> ChatCounts:
    """Counts the chats of over `usual` tokens, by the power of two that would hold each."""
    counts = Counter(1 << (each - 1).bit_length() for each in lengths if each > usual)
    return tuple(sorted(counts.items()))


def with_lengths(job: Job, facts: Facts) -> Job:
    """Fills an unset `train.sequence_length`, and leaves prose at the length that it had."""
    usual, most = job.train.length, _most_affordable(job, facts)
    counts = Counter[int]()
    for office in set(facts.offices):  # those that have not come are copies of those that have
        counts.update({size: count for size, count in office.long_chats if size // 2 < most})
    longest, needing = usual, 0
    for size in sorted(counts, reverse=True):
        needing += counts[size]
        if needing >= FEWEST_LONG:
            longest = max(longest, min(size, most))
    is_raised = longest > usual and job.train.sequence_length is None
    prose = usual if is_raised else None
    return filled(job, {"train.sequence_length": longest, "train.prose_length": prose})


def with_room_for_latecomers(job: Job, facts: Facts) -> Job:
    """Raises a derived length as far as memory is spare, for chats that nobody has counted yet.

    Every trip reserves the bytes of the longest. A deep cut has used the offices' spare memory.
    """
    trips = ceil(len(facts.offices) / len(facts.servers)) * (job.train.most_in_flight + 1)
    values = LATECOMERS_SHARE * job.server.memory_mib * 2**20 / trips / TRIP_BYTES[job.wire.codec]
    spare = int(values / facts.width / job.train.micro_batch) // HALF_STEPS_FROM * HALF_STEPS_FROM
    longest = min(spare, _most_affordable(job, facts))
    if job.model.cut > 1 or longest <= job.train.longest:
        return job
    train = replace(job.train, sequence_length=longest, prose_length=job.train.length)
    return replace(job, train=train)


def _most_affordable(job: Job, facts: Facts) -> int:
    """An office holds one long trip's graph at a time, and its window takes the other half."""
    values = min(
        job.clients.memory_mib * 2**20 / 2 / (job.model.cut * GRAPH_BYTES),
        PASS_BYTES / (max(1, facts.layers - job.model.cut) * GRAPH_BYTES),
        job.server.memory_mib * 2**20 / FEWEST_IN_BUDGET / TRIP_BYTES[job.wire.codec],
    )
    tokens = int(values / facts.width / job.train.micro_batch)
    rounded = tokens // HALF_STEPS_FROM * HALF_STEPS_FROM
    return min(rounded, LONGEST_DERIVED, facts.longest_input or rounded)
