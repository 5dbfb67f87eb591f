"""What a plan holds, as `splitlap plan --json` prints it."""

from msgspec import Struct

from splitlap.job.choices import Choices
from splitlap.lab.network.links import LinkSettings
from splitlap.protocol.status import Stage


class Traffic(Struct):
    name: str
    link: LinkSettings
    tokens: int
    bytes_up: int
    bytes_down: int

    def scaled(self, share: float) -> "Traffic":
        counts = (round(share * count) for count in (self.tokens, self.bytes_up, self.bytes_down))
        return Traffic(self.name, self.link, *counts)


class Deadline(Struct):
    seconds: float
    share: float  # of the tokens that the whole job has
    offices_cut_short: int


class Needs(Struct):
    """Of one machine, in bytes."""

    memory: int
    disk: int
    sends: int
    receives: int


class Forecast(Struct):
    mode: str
    chosen: Choices  # keys of a job file
    by_office: Choices  # sums up what each office is given for itself
    seconds: float  # from the first update to the last
    tokens: int
    share: float  # of the tokens of all its epochs
    offices_cut_short: int
    tokens_per_second: float
    bottleneck: Stage
    slowest_office: str
    server_busy_share: float
    client_seconds: float  # for one micro-batch, as are the next
    server_seconds: float
    merge_bytes: int  # the part of the offices' traffic
    deadlines: list[Deadline]  # for a job that has no limit
    offices: list[Traffic]
    tier_bytes: int = 0  # that each server sends to the others, and receives from them
    server: Needs | None = None
    largest_office: Needs | None = None
    calendar_seconds: float | None = None  # from now, if the offices keep hours


class Plan(Struct):
    server_cores: int
    office_cores: int
    timed_server_cores: int  # with fewer than those above, the times are scaled
    timed_office_cores: int
    pseudonym_seconds: float  # at the largest office, unless it has prepared ahead
    forecasts: list[Forecast]  # which leave out the rounds of answers
    most_rounds: int = 0
    round_micro_batches: int = 0  # if every office with chats needs one
    round_seconds: float = 0
