"""Chooses `model.client_layers`, unless it is a number: the cuts that reach a good model soonest.

Each layer at an office is one fewer for the servers. It costs that office time and memory, and it
learns less from a token, since its gradients come late. So quick servers get a cut of one, and busy
ones as deep a cut as still pays. A job waits for its largest office, while the small ones stand
idle, so each office gets as many layers as it can run without holding up the job. A deeper cut's
merges must also wait for more text (`cover`), which only a long job at a low rank can afford.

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
from splitlap.planning.lengths import INPUT_BYTES, with_lengths
from splitlap.planning.pace import EFFICIENCY, SERVER_DUTY, Pace, fewest_layers, trip_tokens
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.rank import NARROW_WIDTH, at_rank, ranks, worth
from splitlap.planning.recipe import BATCH_TOKENS, RAREST_MERGES, largest_window, resolve, suits_a

# Timing takes a while, so a job that leaves the key unset is timed only if it may be this large.
TIMED_WIDTH, LONG_TOKENS, LONG_SECONDS = 2048, 30e6, 3600
TOKENS_FOR_ALL_LAYERS = {False: 0.5, True: 0.25}  # more if offices had all, by whether A learns
LOST_TURNS = 5  # trips' lengths that a job loses to its start, its end and late gradients
TIMING_ERROR = 2  # by which an office may seem too slow, since all are timed at once
LEAST_GAIN = 1.1  # the timings are rough
SCRAPS = 0.01  # of a core, for offices that have only the servers' cores
SHARE_OF_FREE = 0.75  # of a box's free memory. The rest stays with its owner
MEMORY_HEADROOM = 1.4  # for the holes that graphs and copies leave in the heap
COPIES_HELD = 22  # by an office, of B's bytes: blocks, gradients and its own steps
COPIES_FOR_A = 4  # more where A learns
LEAST_COVER = 448  # tokens for one layer. A wider model needs as many as it is wide
NARROWEST_READ = 128  # of the models that were measured. A narrower one is a toy, and gets less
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
    return with_cover(job, facts) if facts.upgraded else job


def with_cover(job: Job, facts: Facts) -> Job:
    model = job.model
    given = 0 if model.cover is UNSET else model.cover
    needed = cover(facts, model.cut, model.frozen_layers)
    return replace(job, model=replace(model, cover=max(given, needed)))


def cover(facts: Facts, cut: int, frozen: int) -> int:
    """Returns the tokens in a merge that hide an office's text from the others, for each of rank.

    Each number in a merge is one more clue, and the upper layers tell far more, since they are
    close to the next token. Frozen layers are not sent. See journal/merge-cover.md.
    """
    low = max(facts.width, LEAST_COVER * min(1, facts.width / NARROWEST_READ) ** 2)
    # One more for each weight of a layer, if the offices had every layer.
    high = facts.learnt_a_rank * ((cut - 1) / facts.layers) ** 3
    return ceil((cut - frozen) * (low + high))


def _deepest_covered(job: Job, facts: Facts, tokens: float) -> int:
    """Returns the deepest cut whose covered merges are no rarer than those that have been scored.

    Nodes of release 0.4.0 cannot be told of a cover, so they get the least cut.
    """
    most = RAREST_MERGES * BATCH_TOKENS * sqrt(tokens) / job.model.rank if facts.upgraded else 0
    fewest = fewest_layers(job)
    cuts = (cut for cut in range(2, facts.layers) if cover(facts, cut, fewest - 1) <= most)
    return max(cuts, default=fewest)


def _with_cut(job: Job, facts: Facts) -> Job:
    """Fills in the cut. A deep one also sets the keys that cost memory for each layer."""
    if _can_freeze(job, facts):
        job = filled(job, {"model.freezes_first": True})
    fewest = fewest_layers(job)
    if facts.in_shifts or not has_choice(job, facts.width, facts.layers):
        return filled(job, {"model.client_layers": fewest})
    job = with_lengths(job, facts)  # first, since a cut must leave room for the longest chat
    searches = (Search(with_rank(job, x), at_rank(x, job, facts)) for x in ranks(job, facts))
    search = max(searches, key=Search.worth)
    (rate, cuts), common = search.best
    if max(cuts) == fewest:
        return filled(job, {"model.client_layers": fewest})
    own = search.own_cuts(Choice(rate, cuts), unlisted=common)
    chosen = {
        "model.client_layers": max(cuts),
        "model.cuts": own if min(cuts) < max(cuts) else None,
        "train.window": max(each.window for each in own),
        "model.lora_rank": search.job.model.rank,
        "model.learns_a": search.job.model.learns_a,
    }
    return filled(job, chosen)


def _can_freeze(job: Job, facts: Facts) -> bool:
    """Tells whether the job has anchors, and both sides would still have a layer that learns."""
    asked = job.model.client_layers, *(each.layers for each in job.model.cuts or ())
    return facts.upgraded and job.train.has_anchors and facts.layers > 2 and 1 not in asked


class Office(NamedTuple):
    profile: OfficeProfile  # with its speed once the other nodes on its box are busy too
    share: float  # of the job's trips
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
        crowded = replace(profile, speed=profile.speed.slower(slowness, slowness))
        offices.append(Office(crowded, size / total, min(free, allowed)))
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
        slowness = max(1, sum(box.cores_used for box in boxes) / max(SCRAPS, len(cores)))
        a_server = job.server.memory_mib * 2**20 + facts.layers * listed[0].layer_bytes
        free = min(box.free_bytes for box in boxes) - len(servers) * a_server
        found[name] = slowness, SHARE_OF_FREE * free / len(boxes)
    return found


class Search:
    """For the cuts that are best at the job's rank."""

    def __init__(self, job: Job, facts: Facts) -> None:
        self.job, self.facts, self.offices = job, facts, _offices(job, facts)
        self._margins = UNDER_A_LIMIT if job.train.has_limit else OVER_AN_EPOCH
        self._fewest = fewest = fewest_layers(job)
        shallow = filled(job, {"model.client_layers": fewest})
        self._lockstep_batch = None if job.train.bound else resolve(shallow, facts).train.batch
        self._pace = Pace(job, facts)
        self._paces = {fewest: self._tier_seconds(fewest)}
        by_offices = min(self._job_rate(x, fewest) for x in self.offices)
        self._shallow = min(1 / self._paces[fewest], by_offices)
        trips = self._pace.trips(self._shallow)
        deepest = filled(job, {"model.client_layers": facts.layers - 1})
        self.job = job = filled(job, {"model.learns_a": suits_a(deepest, facts, trips)})
        self._pace = Pace(job, facts)
        cuts = range(fewest, _deepest_covered(job, facts, trips * trip_tokens(job)) + 1)
        self._paces = {cut: self._tier_seconds(cut) for cut in cuts}
        # For each office and cut: the quickest job that it keeps up with.
        self._rates = [{cut: self._job_rate(x, cut) for cut in self._paces} for x in self.offices]
        if job.model.learns_a:
            self._doubt_ceilings()
        self.best = self._best()

    def worth(self) -> float:
        """Of its best cuts, at its rank."""
        return worth(self._pace, self.job.model.rank, self._learning(self.best[0]))

    def _doubt_ceilings(self) -> None:
        """Raises the pace that each office is taken to allow with the fewest layers.

        One low timing would otherwise make a long job look bound by that office, and so give all
        the fewest. That can double its days, while needless layers cost it few tokens.
        """
        fewest, profiles = self._fewest, [each.profile for each in self.offices]
        computing = median_low(self._pace.stages(x, fewest).computing for x in profiles)
        link = median_high(x.upload_bytes_a_second for x in profiles)
        rtt = median_low(x.rtt_seconds for x in profiles)
        usual = OfficeProfile(1, Speed(fixed_seconds=computing), link, rtt)
        for office, rates in zip(self.offices, self._rates, strict=True):
            if_usual = self._job_rate(office._replace(profile=usual), fewest)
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
            waiting = max(self._pace.seconds_away(x.profile, cut) for x, cut in pairs)
            rate = 1 / (1 / rate + waiting / self._lockstep_batch)
        in_flight = rate * sum(x.share * self._trip_seconds(x, cut) for x, cut in pairs)
        lost = LOST_TURNS * in_flight / max(1, self._pace.trips(rate))
        lost += TOKENS_FOR_ALL_LAYERS[bool(self.job.model.learns_a)] * max(cuts) / self.facts.layers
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
        return max(1e-6, 1 / self._pace.tier_rate(cut) / SERVER_DUTY)

    def _job_rate(self, office: Office, cut: int) -> float:
        computing, uploading = self._pace.stages(office.profile, cut)
        longest = max(computing / self._margins.duty, uploading / self._margins.link_duty)
        seconds = self._margins.least_window * self._trip_seconds(office, cut)
        if cut == self._fewest:  # it can shed no layer, and queues drain if the job waits for it
            seconds = self._pace.trip_seconds(office.profile, cut)
        return min(1 / longest, self._most_in_flight(office, cut) / seconds) / office.share

    def _trip_seconds(self, office: Office, cut: int) -> float:
        """With its wait at a busy server."""
        before = self._paces[cut if self.job.train.has_limit else self._fewest]
        queueing = self._margins.queueing * self._pace.lanes * before
        return queueing + self._pace.trip_seconds(office.profile, cut)

    def _most_in_flight(self, office: Office, cut: int) -> int:
        """As many as fit into its memory. 0 if those that the job asks for do not."""
        job, learnt = self.job, self.facts.learnt_a_rank
        layer = self._pace.layer(office.profile, cut)
        copy, copies, input_bytes = 4 * cut * learnt * job.model.rank, COPIES_HELD, 0
        if job.model.learns_a:
            copies += COPIES_FOR_A
            input_bytes = 1 if layer is office.profile.speed.int8 else 2
        # A trip also holds the weights that it set out on, and for A's gradient each input.
        graph = cut * (layer.graph_bytes + input_bytes * learnt * trip_tokens(job)) + 2 * copy
        room = (office.spare_bytes - cut * layer.weight_bytes) / MEMORY_HEADROOM - copies * copy
        a_layer = graph / cut + cut * INPUT_BYTES * self.facts.width * trip_tokens(job)
        holds_longest = room >= a_layer * job.train.longest / job.train.length  # and no other graph
        fitting = int(room / max(1, graph)) if holds_longest else 0
        if cut == self._fewest:  # there is no other choice
            fitting = MOST_WINDOW
        asked = job.train.window or 0
        return 0 if fitting < max(1, asked) else asked or min(fitting, largest_window(job))
