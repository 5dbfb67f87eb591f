"""The few lengths that a trip may have, and the longest that a job derives for its chats.

Prose and short chats are packed into sequences of `train.length`. A longer chat is a sequence by
itself, of up to `train.longest`, so only its own trip pays for it. See journal/trip-lengths.md.
"""

from functools import cache
from math import ceil

from splitlap.job import Job, Train, filled
from splitlap.planning.profiles import Facts

SHORTEST_TRIP, HALF_STEPS_FROM = 32, 256
LONGEST_DERIVED = 8192
GRAPH_BYTES = 50  # that a layer keeps for the backward pass, for each value of its input
INPUT_BYTES = 4  # likewise, if its graph is made again
PASS_BYTES = 10 * 2**30  # for the graph of one server's pass
FEWEST_IN_BUDGET = 16  # of the longest trips, in `server.memory_mib`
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


def trip_scale(train: Train, tokens: int) -> int:
    """Counts the trips of prose whose bytes cover a trip of so many tokens, or the longest."""
    return ceil(trip_length(train, min(tokens or train.longest, train.longest)) / train.length)


def with_lengths(job: Job, facts: Facts) -> Job:
    """Fills an unset `train.sequence_length`, and leaves prose at the length that it had.

    No office's text has a say, since offices and chats can come at any time.
    """
    usual = job.train.length
    longest = max(usual, _most_affordable(job, facts))
    is_raised = longest > usual and job.train.sequence_length is None
    prose = usual if is_raised else None
    return filled(job, {"train.sequence_length": longest, "train.prose_length": prose})


def _most_affordable(job: Job, facts: Facts) -> int:
    """An office holds one layer's graph of one long trip, and its window takes the other half."""
    values = min(
        job.clients.memory_mib * 2**20 / 2 / (GRAPH_BYTES + (job.model.cut - 1) * INPUT_BYTES),
        PASS_BYTES / (max(1, facts.layers - job.model.cut) * GRAPH_BYTES),
        job.server.memory_mib * 2**20 / FEWEST_IN_BUDGET / TRIP_BYTES[job.wire.codec],
    )
    tokens = int(values / facts.width / job.train.micro_batch)
    rounded = tokens // HALF_STEPS_FROM * HALF_STEPS_FROM
    return min(rounded, LONGEST_DERIVED, facts.longest_input or rounded)
