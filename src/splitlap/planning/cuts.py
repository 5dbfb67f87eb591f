"""Chooses `model.client_layers`, unless it is a number: the cuts that reach a good model soonest.

Each layer at an office is one fewer for the servers. It costs that office time and memory, and it
learns less from a token, since its gradients come late. So quick servers get a cut of one, and busy
ones as deep a cut as still pays. A job waits for its largest office, while the small ones stand
idle, so each office gets as many layers as it can run without holding up the job. A deeper cut's
merges must also wait for more text (`cover.py`), which only a long job at a low rank can afford.

So each rank that the job may have gets its best cuts, and the pair that is worth most wins. In
practice a job long enough for a deep cut gains more from a higher rank, unless it sets its own.

journal/cuts.md and rank.md have the runs behind the constants.
"""

from collections import defaultdict
from collections.abc import Iterator
from math import ceil, inf, sqrt
from statistics import median_high, median_low
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from splitlap.job import MOST_WINDOW, Job, OwnCut, Train, filled, with_rank
from splitlap.planning.cover import cover
from splitlap.planning.lengths import INPUT_BYTES, with_lengths
from splitlap.planning.profiles import Facts, Layer, OfficeProfile, Speed
from splitlap.planning.rank import NARROW_WIDTH, at_rank, ranks
from splitlap.planning.recipe import (
    BATCH_TOKENS,
    EFFICIENCY,
    RAREST_MERGES,
    SERVER_DUTY,
    SLOW_LINK_BITS,
    job_trips,
    largest_window,
    resolve,
    suits_a,
    trip_tokens,
    worth,
)

# Timing takes a while, so a job that leaves the key unset is timed only if it may be this large.
TIMED_WIDTH, LONG_TOKENS, LONG_SECONDS = 2048, 30e6, 3600
TOKENS_FOR_ALL_LAYERS = {False: 0.5, True: 0.25}  # more if offices had all, by whether A learns
LOST_TURNS = 5  # trips' lengths that a job loses to its start, its end and late gradients
TIMING_ERROR = 2  # by which an office may seem too slow, since all are timed at once
LEAST_GAIN = 1.1  # the timings are rough
SHARE_OF_FREE = 0.75  # of a box's free memory. The rest stays with its owner
MEMORY_HEADROOM = 1.4  # for the holes that graphs and copies leave in the heap
COPIES_HELD = 22  # by an office, of B's bytes: blocks, gradients and its own steps
COPIES_FOR_A = 4  # more where A learns
TOKENS_A_MERGE = 3072  # of all offices: a deep block learns only if it is merged this promptly
MERGES_A_JOB = 20_000  # a longer job's merges are rarer than that
CHANGE_BYTES, CHANGE_SECONDS = 0.5, 3e-8  # for each weight that learns: coded, and worked on
OFFICES_A_MERGE, MERGES_A_BLOCK = 16, 8  # trips between merges; news as long as the whole block
SERVER_BYTES_A_SECOND = 60e6  # half of a gigabit
MERGING_SECONDS = 1e-8  # that a server loses for each byte of contributions and news
RATE_STEP = 1.03  # between the paces that are tried
SHARE_UNDER_A_LIMIT = 0.5  # a large office may be cut short, but keeps this much of its share


class Margins(NamedTuple):
    """What an office keeps in hand."""

    duty: float  # the share of its time that it is counted on to compute
    link_duty: float
    window: float  # over what Little's law gives
    least_window: float  # likewise, which its memory must hold
    queueing: float  # a trip's wait at a busy server, over the passes of one that is before it


# An epoch waits for its last office, so each must be able to catch up after its owner's work, or
# with servers that are quicker than they were timed. A link's load is steadier there.
UNDER_A_LIMIT = Margins(0.8, EFFICIENCY, 1.5, 1, 0.5)
OVER_AN_EPOCH = Margins(0.6, 0.8, 2, 1.25, 0.8)


class Choice(NamedTuple):
    rate: float  # trips a second, of all offices together
    cuts: list[int]


def has_choice(job: Job, width: int, layers: int) -> bool:
    """Tells whether the machines must be timed. Whole layers are too large to merge often."""
    asked = job.model.client_layers
    is_open = asked == "auto" or (asked is None and _is_worth_timing(job.train, width))
    return is_open and job.model.adapter == "lora" and width >= NARROW_WIDTH and layers > 2


def _is_worth_timing(train: Train, width: int) -> bool:
    is_short = (train.max_tokens or inf) < LONG_TOKENS or (train.max_seconds or inf) < LONG_SECONDS
    has_recipe = train.bound > 0 and train.refreshes and train.optimizer in (None, "soap")
    return has_recipe and width >= TIMED_WIDTH and not is_short


def choose_cut(job: Job, facts: Facts) -> Job:
    """Fills in the cut, and the cover that its merges need. A job may ask for more, never less."""
    job = _with_cut(job, facts)
    if not facts.upgraded:
        return job
    model = job.model
    given = 0 if model.cover is UNSET else model.cover
    needed = cover(facts, model.cut, model.frozen_layers)
    return replace(job, model=replace(model, cover=max(given, needed)))


def _deepest_covered(job: Job, facts: Facts, tokens: float) -> int:
    """Returns the deepest cut whose covered merges are no rarer than those that have been scored.

    Nodes of release 0.4.0 cannot be told of a cover, so they get the least cut.
    """
    most = RAREST_MERGES * BATCH_TOKENS * sqrt(tokens) / job.model.rank if facts.upgraded else 0
    fewest = _fewest(job)
    cuts = (cut for cut in range(2, facts.layers) if cover(facts, cut, fewest - 1) <= most)
    return max(cuts, default=fewest)


def _fewest(job: Job) -> int:
    """Returns the layers that every office runs: one that learns, above any frozen one."""
    return 2 if job.model.freezes_first is True else 1


def _with_cut(job: Job, facts: Facts) -> Job:
    """Fills in the cut. A deep one also sets the keys that cost memory for each layer."""
    if _can_freeze(job, facts):
        job = filled(job, {"model.freezes_first": True})
    fewest = _fewest(job)
    if facts.in_shifts or not has_choice(job, facts.width, facts.layers):
        return filled(job, {"model.client_layers": fewest})
    job = with_lengths(job, facts)  # first, since a cut must leave room for the longest chat
    paces = (Pace(with_rank(job, rank), at_rank(rank, job, facts)) for rank in ranks(job, facts))
    pace = max(paces, key=Pace.worth)
    (rate, cuts), common = pace.best
    if max(cuts) == fewest:
        return filled(job, {"model.client_layers": fewest})
    own = pace.own_cuts(Choice(rate, cuts), unlisted=common)
    chosen = {
        "model.client_layers": max(cuts),
        "model.cuts": own if min(cuts) < max(cuts) else None,
        "train.window": max(each.window for each in own),
        "model.lora_rank": pace.job.model.rank,
        "model.learns_a": pace.learns_a,
    }
    return filled(job, chosen)


def _can_freeze(job: Job, facts: Facts) -> bool:
    """Tells whether the job has anchors, and both sides would still have a layer that learns."""
    asked = job.model.client_layers, *(each.layers for each in job.model.cuts or ())
    return facts.upgraded and job.train.has_anchors and facts.layers > 2 and 1 not in asked


class Office(NamedTuple):
    profile: OfficeProfile
    share: float  # of the job's trips
    slowness: float  # over its timings, once the other nodes on its box are busy too
    spare_bytes: float  # for its layers and graphs


def _offices(job: Job, facts: Facts) -> list[Office]:
    sizes = [float(each.per_epoch) for each in facts.offices]
    if job.train.has_limit:
        mean = sum(sizes) / len(sizes)
        sizes = [min(each, max(mean, SHARE_UNDER_A_LIMIT * each)) for each in sizes]
    total, boxes, offices = sum(sizes), _shared_out(job, facts), []
    for profile, size in zip(facts.offices, sizes, strict=True):
        slowness, free = boxes[profile.speed.box.name] if profile.speed.box else (1, inf)
        allowed = job.clients.memory_mib * 2**20 - profile.speed.fixed_bytes
        if not profile.speed.layer_bytes:  # it reported before the job left a choice
            allowed = 0
        offices.append(Office(profile, size / total, slowness, min(free, allowed)))
    return offices


def _shared_out(job: Job, facts: Facts) -> dict[str, tuple[float, float]]:
    """Returns, for each box, its offices' slowness and the free bytes of each.

    Those of `splitlap run` share one, and it also has the servers. An office that has not come yet
    is a copy of one that has, so it is taken to share that one's box only if others do.
    """
    speeds, found = defaultdict(list), {}
    for office in facts.offices:
        if office.speed.box:
            speeds[office.speed.box.name].append(office.speed)
    for name, listed in speeds.items():
        boxes = [x.box for x in (listed if len(set(listed)) > 1 else listed[:1]) if x.box]
        servers = [x.box for x in facts.servers if x.box and x.box.name == name]
        cores = {n for box in boxes for n in box.cores} - {n for box in servers for n in box.cores}
        slowness = max(1, sum(box.cores_used for box in boxes) / len(cores)) if cores else inf
        a_server = job.server.memory_mib * 2**20 + facts.layers * listed[0].layer_bytes
        free = min(box.free_bytes for box in boxes) - len(servers) * a_server
        found[name] = slowness, SHARE_OF_FREE * free / len(boxes)
    return found


class Pace:
    """A model of how many trips a second the job makes at given cuts."""

    def __init__(self, job: Job, facts: Facts) -> None:
        self.job, self.facts, self.offices = job, facts, _offices(job, facts)
        self.learns_a, self._trips_a_merge = False, TOKENS_A_MERGE / trip_tokens(job)
        self._margins = UNDER_A_LIMIT if job.train.has_limit else OVER_AN_EPOCH
        self._fewest = fewest = _fewest(job)
        shallow = filled(job, {"model.client_layers": fewest})
        self._lockstep_batch = None if job.train.bound else resolve(shallow, facts).train.batch
        self._bears_int8 = all(each.int8 for each in facts.servers)
        self._lanes = sum(each.lanes for each in facts.servers)
        self._paces = {fewest: self._tier_seconds(fewest)}
        by_offices = min(self._job_rate(x, fewest) for x in self.offices)
        self._shallow = min(1 / self._paces[fewest], by_offices)
        trips = job_trips(job, facts, self._shallow)
        asked, deepest = job.model.learns_a, filled(job, {"model.client_layers": facts.layers - 1})
        self.learns_a = suits_a(deepest, facts, trips) if asked is None else asked
        self._trips_a_merge = max(self._trips_a_merge, trips / MERGES_A_JOB)
        cuts = range(fewest, _deepest_covered(job, facts, trips * trip_tokens(job)) + 1)
        self._paces = {cut: self._tier_seconds(cut) for cut in cuts}
        # For each office and cut: the quickest job that it keeps up with.
        self._rates = [{cut: self._job_rate(x, cut) for cut in self._paces} for x in self.offices]
        if self.learns_a:
            self._doubt_ceilings()
        self.best = self._best()

    def worth(self) -> float:
        """Of its best cuts, at its rank."""
        return worth(self.job, self.facts, self.job.model.rank, self._learning(self.best[0]))

    def _doubt_ceilings(self) -> None:
        """Raises the pace that each office is taken to allow with the fewest layers.

        One low timing would otherwise make a long job look bound by that office, and so give all
        the fewest. That can double its days, while needless layers cost it few tokens.
        """
        fewest = self._fewest
        computing = median_low(self._stages(x, fewest)[0] for x in self.offices)
        link = median_high(x.profile.upload_bytes_a_second for x in self.offices)
        rtt = median_low(x.profile.rtt_seconds for x in self.offices)
        usual = OfficeProfile(1, Speed(fixed_seconds=computing), link, rtt)
        for office, rates in zip(self.offices, self._rates, strict=True):
            if_usual = self._job_rate(Office(usual, office.share, 1, 0), fewest)
            rates[fewest] = TIMING_ERROR * max(rates[fewest], if_usual)
        self._shallow = min(1 / self._paces[fewest], *(rates[fewest] for rates in self._rates))

    def _best(self) -> tuple[Choice, int]:
        """Returns the best cuts, and the best that is the same for all. Simpler ones win a tie."""
        count = len(self.offices)
        best = Choice(self._shallow, [self._fewest] * count)
        alike = (
            Choice(min(1 / pace, *(rates[cut] for rates in self._rates)), [cut] * count)
            for cut, pace in self._paces.items()
        )
        common = best = self._better(best, alike)
        if self.facts.layers_are_alike:
            best = self._better(best, map(self._quickest_up_to, self._paces))
        return best, min(common.cuts[0], max(best.cuts))

    def own_cuts(self, choice: Choice, unlisted: int) -> tuple[OwnCut, ...]:
        """An office that has not come yet may be large, so it gets the best cut for all."""
        pace, largest = self._mean_pace(choice.cuts), max(self.offices, key=lambda x: x.share)
        named = {x.profile.name: (x, cut) for x, cut in zip(self.offices, choice.cuts, strict=True)}
        return tuple(
            OwnCut(name, cut, self._window(x, cut, choice.rate), round(self._paces[cut] / pace, 2))
            for name, (x, cut) in (named | {"": (largest, unlisted)}).items()
        )

    def _better(self, known: Choice, others: Iterator[Choice]) -> Choice:
        other = max(others, key=self._learning)
        return other if self._learning(other) > LEAST_GAIN * self._learning(known) else known

    def _learning(self, choice: Choice) -> float:
        """Returns the rate, less what depth and long trips cost in learning."""
        rate, cuts = choice
        if not rate:
            return 0
        pairs = list(zip(self.offices, cuts, strict=True))
        if self._lockstep_batch:  # servers stand idle while each version waits for its last office
            waiting = max(self._seconds_away(x, cut) for x, cut in pairs)
            rate = 1 / (1 / rate + waiting / self._lockstep_batch)
        in_flight = rate * sum(x.share * self._trip_seconds(x, cut) for x, cut in pairs)
        lost = LOST_TURNS * in_flight / max(1, job_trips(self.job, self.facts, rate))
        lost += TOKENS_FOR_ALL_LAYERS[self.learns_a] * max(cuts) / self.facts.layers
        return rate / (1 + lost)

    def _quickest_up_to(self, deepest: int) -> Choice:
        """Raises the rate while servers keep up, and takes layers from offices that lag."""
        best, rate = Choice(0, [deepest] * len(self.offices)), self._shallow
        while rate > best.rate:
            cuts = [
                next((x for x in range(most, self._fewest - 1, -1) if rates[x] >= rate), 0)
                for rates, most in zip(self._rates, best.cuts, strict=True)
            ]
            if not all(cuts) or rate * self._mean_pace(cuts) > 1:
                break
            best, rate = Choice(rate, cuts), rate * RATE_STEP
        return best

    def _window(self, office: Office, cut: int, rate: float) -> int:
        """By Little's law, with room to catch up."""
        needed = self._margins.window * rate * office.share * self._trip_seconds(office, cut)
        return max(1, min(self._most_in_flight(office, cut), ceil(needed)))

    def _mean_pace(self, cuts: list[int]) -> float:
        return sum(x.share * self._paces[cut] for x, cut in zip(self.offices, cuts, strict=True))

    def _tier_seconds(self, cut: int) -> float:
        """For one trip. An office is sent the news of the merges since its last."""
        layers = self.facts.layers - cut
        seconds = (x.fixed_seconds + layers * x.layer_seconds for x in self.facts.servers)
        between = max(OFFICES_A_MERGE, self._trips_a_merge)
        missed = min(MERGES_A_BLOCK, max(1, len(self.offices) / between))
        carrying = (1 + missed) * self._change_bytes(cut) / SERVER_BYTES_A_SECOND
        merging = MERGING_SECONDS * (1 + self.learns_a + missed) * self._change_bytes(cut)
        return 1 / sum(1 / max(1e-6, (each + merging) / SERVER_DUTY, carrying) for each in seconds)

    def _change_bytes(self, cut: int) -> float:
        """Of one merge's news of B, beyond those of the first layer."""
        return CHANGE_BYTES * (cut - 1) * self.facts.learnt_a_rank * self.job.model.rank

    def _job_rate(self, office: Office, cut: int) -> float:
        computing, uploading = self._stages(office, cut)
        longest = max(computing / self._margins.duty, uploading / self._margins.link_duty)
        seconds = self._margins.least_window * self._trip_seconds(office, cut)
        if cut == self._fewest:  # it can shed no layer, and queues drain if the job waits for it
            seconds = self._trip_seconds(office, cut, waits=False)
        return min(1 / longest, self._most_in_flight(office, cut) / seconds) / office.share

    def _stages(self, office: Office, cut: int) -> tuple[float, float]:
        """Its seconds of computing and of uploading, with a trip's share of a contribution."""
        speed, rate = office.profile.speed, office.profile.upload_bytes_a_second
        first, _, third, _ = SLOW_LINK_BITS
        contribution = (1 + self.learns_a) * self._change_bytes(cut)
        sent = trip_tokens(self.job) * self.facts.width * (first + third) / 8
        sent += contribution / max(1, office.share * self._trips_a_merge)
        computing = speed.fixed_seconds + cut * self._layer(office, cut).seconds
        computing += CHANGE_SECONDS * contribution / CHANGE_BYTES
        return office.slowness * max(1e-6, computing), sent / rate if rate else 0

    def _trip_seconds(self, office: Office, cut: int, waits: bool = True) -> float:
        before = self._paces[cut if self.job.train.has_limit else self._fewest]
        serving = self._lanes * (self._paces[cut] + waits * self._margins.queueing * before)
        return serving + self._seconds_away(office, cut)

    def _seconds_away(self, office: Office, cut: int) -> float:
        """Those of a trip that it spends at the office or on its link."""
        computing, uploading = self._stages(office, cut)
        missed = min(MERGES_A_BLOCK, 1 / (office.share * self._trips_a_merge))
        news = missed * self._change_bytes(cut) / (office.profile.upload_bytes_a_second or inf)
        return news + computing + 2 * (uploading + office.profile.rtt_seconds)

    def _layer(self, office: Office, cut: int) -> Layer:
        speed = office.profile.speed
        may_round = self._bears_int8 and cut > self._fewest
        return speed.int8 if speed.int8 and may_round else speed.layer

    def _most_in_flight(self, office: Office, cut: int) -> int:
        """As many as fit into its memory. 0 if those that the job asks for do not."""
        job, layer, learnt = self.job, self._layer(office, cut), self.facts.learnt_a_rank
        copy, copies = 4 * cut * learnt * job.model.rank, COPIES_HELD + self.learns_a * COPIES_FOR_A
        input_bytes = self.learns_a * (1 if layer is office.profile.speed.int8 else 2)
        # A trip also holds the weights that it set out on, and for A's gradient each input.
        graph = cut * (layer.graph_bytes + input_bytes * learnt * trip_tokens(job)) + 2 * copy
        room = (office.spare_bytes - cut * layer.weight_bytes) / MEMORY_HEADROOM - copies * copy
        a_layer = graph / cut + cut * INPUT_BYTES * self.facts.width * trip_tokens(job)
        holds_longest = room >= a_layer * job.train.longest / job.train.length  # and no other graph
        fitting = int(room / max(1, graph)) * holds_longest
        if cut == self._fewest:  # there is no other choice
            fitting = MOST_WINDOW
        asked = job.train.window or 0
        return 0 if fitting < max(1, asked) else asked or min(fitting, largest_window(job))
