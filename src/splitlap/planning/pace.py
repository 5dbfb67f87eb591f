"""How long a job's trips take: the one estimate by which all of its keys are derived.

It is a formula, since it runs for every rank, office and cut. `splitlap plan` runs the real rules
on a virtual clock instead, and tests/planning/test_pace.py holds the two together.
"""

from functools import cached_property
from math import inf, log2
from statistics import fmean
from typing import NamedTuple

from splitlap.job import Job
from splitlap.planning.profiles import Facts, Layer, OfficeProfile

USUAL_BYTES_A_SECOND, USUAL_RTT_SECONDS = 35e6 / 8, 0.19  # of a link that was not measured
USUAL_BITS = (4, 4, 4, 2)  # tensor 4 trains only the client block, whose gain falls under 1%
EFFICIENCY = 0.6  # what jobs reach of the pace that their links and servers allow
SERVER_DUTY = 0.85  # of its time that a server is counted on to compute, when overlapped
WAITING_SECONDS = 0.3  # of a trip, for its turn at the server
LEAST_PACE = 0.1  # seconds between one office's trips: below this, links are not the limit
RESENDING_BYTES = 2**18  # a tensor this long often loses a packet, and so takes a round trip more
USEFUL_EPOCHS = 4  # a job with more may be at its best by then, so its rank and versions suit that

# What the merges of a deep cut cost. See journal/cuts.md.
TOKENS_A_MERGE = 3072  # of all offices, at least
MERGES_A_JOB = 20_000  # a longer job's merges are rarer than that
CHANGE_BYTES, CHANGE_SECONDS = 0.5, 3e-8  # for each weight that learns: coded, and worked on
OFFICES_A_MERGE, MERGES_A_BLOCK = 16, 8  # trips between merges; news as long as the whole block
SERVER_BYTES_A_SECOND = 70e6  # of a gigabit
MERGING_SECONDS = 1e-8  # that a server loses for each byte of contributions and news

# What predicting rows saves at the usual code's error, and costs. See journal/predicted-rows.md.
MATCHED_BITS = 4, 5  # of the usual code. Fewer were not scored, and 8 were too noisy to judge.
SAVED_BITS = {1: 1.2, 3: 1.95}  # by tensor
FULL_ROWS, LOST_A_HALVING = 512, 0.15  # fewer rows predict each other less well
FULL_WIDTH, LOST_A_NARROWING = 512, 0.25  # and a narrow row's sources cost more of it
CODING_SECONDS = 6e-8  # for each value, with four cores


class Stages(NamedTuple):
    """An office's seconds for one trip."""

    computing: float
    uploading: float


class Pace:
    """Where a method takes a `cut`, the default is the one that the job gives."""

    def __init__(self, job: Job, facts: Facts) -> None:
        self.job, self.facts = job, facts
        self.per_epoch = sum(office.per_epoch for office in facts.offices)
        self.largest = max(facts.offices, key=lambda office: office.per_epoch)
        self.lanes = sum(server.lanes for server in facts.servers)
        self._bears_int8 = all(server.int8 for server in facts.servers)
        self._trips_a_merge = max(TOKENS_A_MERGE / trip_tokens(job), self.trips(inf) / MERGES_A_JOB)

    @cached_property
    def trips_a_second(self) -> float:
        by_window = self.job.train.most_in_flight / self.trip_seconds(self.largest)
        by_offices = min(self.offices_rate, by_window * self.active_offices)
        duty = SERVER_DUTY if self.job.train.bound else EFFICIENCY
        return min(duty * self.tier_rate(), EFFICIENCY * by_offices)

    def trips(self, trips_a_second: float) -> float:
        """Returns how many the job makes at that pace. `max_tokens` counts tokens with a loss."""
        train = self.job.train
        trips = float(train.epochs * self.per_epoch)
        if train.max_tokens:
            learnt = learnt_an_epoch(self.job, self.facts)
            trips = min(trips, train.max_tokens * self.per_epoch / learnt)
        if train.max_seconds:
            trips = min(trips, train.max_seconds * trips_a_second)
        return trips

    def useful_tokens(self, trips_a_second: float) -> float:
        trips = min(self.trips(trips_a_second), USEFUL_EPOCHS * self.per_epoch)
        return trips * trip_tokens(self.job)

    @property
    def active_offices(self) -> float:
        """In units of the largest. All end an epoch together, but run freely towards a limit."""
        if self.job.train.has_limit:
            return len(self.facts.offices)
        return self.per_epoch / self.largest.per_epoch

    @property
    def offices_rate(self) -> float:
        """The trips a second that the offices could send."""
        return self.active_offices / self.least_gap(self.largest)

    def tier_rate(self, cut: float | None = None) -> float:
        """Returns those that the servers could take. Untimed ones are taken to keep up."""
        cut, facts = cut or self._mean_cut, self.facts
        missed = len(facts.offices) / max(OFFICES_A_MERGE, self._trips_a_merge)
        moved = (self._factors + min(MERGES_A_BLOCK, max(1, missed))) * self._change_bytes(cut)
        merging, carrying = MERGING_SECONDS * moved, moved / SERVER_BYTES_A_SECOND
        passes = (x.fixed_seconds + (facts.layers - cut) * x.layer_seconds for x in facts.servers)
        return sum(1 / max(each + merging, carrying) if each else inf for each in passes)

    def least_gap(self, office: OfficeProfile) -> float:
        """Returns the fewest seconds between its trips."""
        return max(*self.stages(office), LEAST_PACE)

    def stages(
        self, office: OfficeProfile, cut: int | None = None, predicts: bool | None = None
    ) -> Stages:
        """Includes a trip's share of a contribution. The job says whether it `predicts` rows."""
        job, cut = self.job, cut or self._cut_of(office)
        if predicts is None:
            predicts = office.name in (job.wire.predicted or ())
        contribution = self._factors * self._change_bytes(cut)
        computing = office.speed.fixed_seconds + cut * self.layer(office, cut).seconds
        computing += CHANGE_SECONDS * contribution / CHANGE_BYTES
        if predicts:
            computing += 2 * CODING_SECONDS * trip_tokens(job) * self.facts.width
        sent = self._upload_bytes(predicts) + contribution / max(1, self._own_a_merge(office))
        return Stages(computing, sent / bytes_a_second(office))

    def layer(self, office: OfficeProfile, cut: int) -> Layer:
        """Only a deep cut runs in int8."""
        may_round = self._bears_int8 and cut > fewest_layers(self.job)
        return office.speed.int8 if office.speed.int8 and may_round else office.speed.layer

    def trip_seconds(self, office: OfficeProfile, cut: int | None = None) -> float:
        serving = WAITING_SECONDS + self.lanes / self.tier_rate(cut)
        return serving + self.seconds_away(office, cut)

    def seconds_away(self, office: OfficeProfile, cut: int | None = None) -> float:
        """Returns those of a trip at its office or on the link. It is sent the merges it missed."""
        cut = cut or self._cut_of(office)
        computing, uploading = self.stages(office, cut)
        missed = min(MERGES_A_BLOCK, 1 / self._own_a_merge(office))
        news = missed * self._change_bytes(cut) / bytes_a_second(office)
        return computing + 2 * uploading + news + (2 + 4 * self.resent(office)) * rtt(office)

    def resent(self, office: OfficeProfile) -> float:
        """Returns the share of its tensors that lose a packet."""
        predicts = office.name in (self.job.wire.predicted or ())
        return min(1, self._upload_bytes(predicts) / 2 / RESENDING_BYTES)

    def _upload_bytes(self, predicts: bool) -> float:
        rows, width = trip_tokens(self.job), self.facts.width
        usual = self.job.wire.bits or USUAL_BITS
        bits: list[float] = [usual[0], usual[2]]
        if predicts:
            bits = [predicted_bits(kind, usual[kind - 1], rows, width) for kind in (1, 3)]
        return rows * width * sum(value_bytes(self.job, each) for each in bits)

    def _change_bytes(self, cut: float) -> float:
        """Returns those of one merge's B, beyond the layer that every job has."""
        layers = max(0, cut - fewest_layers(self.job))
        return CHANGE_BYTES * layers * self.facts.learnt_a_rank * self.job.model.rank

    @property
    def _factors(self) -> int:
        """LoRA's, in a contribution."""
        return 2 if self.job.model.learns_a else 1

    def _own_a_merge(self, office: OfficeProfile) -> float:
        return self._trips_a_merge * office.per_epoch / self.per_epoch

    def _cut_of(self, office: OfficeProfile) -> int:
        return self.job.cut_of(office.name).layers

    @cached_property
    def _mean_cut(self) -> float:
        offices = self.facts.offices
        return fmean(list(map(self._cut_of, offices)), [office.per_epoch for office in offices])


def fewest_layers(job: Job) -> int:
    """Returns those that every office runs: one that learns, above any frozen one."""
    return 2 if job.model.freezes_first is True else 1


def trip_tokens(job: Job) -> int:
    return job.train.micro_batch * job.train.length


def learnt_an_epoch(job: Job, facts: Facts) -> float:
    return sum(min(x.tokens or inf, x.per_epoch * trip_tokens(job)) for x in facts.offices)


def predicted_bits(kind: int, bits: int, rows: int, width: int) -> float:
    """Returns the bits a value of tensor 1 or 3 that match `bits` of the usual code, or those."""
    saved = SAVED_BITS[kind] - LOST_A_HALVING * log2(max(1, FULL_ROWS / rows))
    saved -= LOST_A_NARROWING * log2(max(1, FULL_WIDTH / width))
    return bits - saved if bits in MATCHED_BITS and saved > 0 else bits


def value_bytes(job: Job, bits: float) -> float:
    return {"compact": bits / 8, "bf16": 2, "fp32": 4}[job.wire.codec]


def bytes_a_second(office: OfficeProfile) -> float:
    return office.upload_bytes_a_second or USUAL_BYTES_A_SECOND


def rtt(office: OfficeProfile) -> float:
    return office.rtt_seconds or USUAL_RTT_SECONDS
