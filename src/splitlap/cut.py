"""Chooses `model.client_layers = "auto"`: the cuts that end the job soonest.

Each layer at an office is one fewer for the servers. It costs that office time and memory, and it
learns less from a token, since its gradients come late. So quick servers get a cut of one, and busy
ones as deep a cut as still pays. A whole epoch waits for its largest office, while the small ones
stand idle, so there each office gets as many layers as it can run without holding up the job.

A deep cut can cost a third of the gain, so a job that leaves the key out gets one layer.
"""

from math import ceil, inf

from splitlap.job import MOST_WINDOW, Job, OwnCut, filled
from splitlap.lengths import with_lengths
from splitlap.profiles import Facts, OfficeProfile
from splitlap.recipe import EFFICIENCY, SLOW_LINK_BITS

NARROWEST = 512  # a server batches a narrower model's passes, which makes them cheaper there
TOKENS_FOR_ALL_LAYERS = 0.5  # more, if the offices had every layer
LEAST_GAIN = 1.1  # the timings are rough
MEMORY_HEADROOM = 1.18  # phi-1_5's layers took up to 16% more than their estimate
COPIES_HELD = 24  # by an office, of the weights that learn: blocks, gradients and its own steps
TOKENS_A_MERGE = 3072  # of all offices: a deep block learns only if it is merged this promptly
CHANGE_BYTES, CHANGE_SECONDS = 0.5, 3e-8  # for each weight that learns: coded, and worked on
OFFICES_A_MERGE, MERGES_A_BLOCK = 16, 8  # trips between merges; news as long as the whole block
SERVER_BYTES_A_SECOND = 60e6  # half of a gigabit
WINDOW_HEADROOM = 1.5
RATE_STEP = 1.04  # between the paces that are tried
SHARE_UNDER_A_LIMIT = 0.5  # an office may be cut short, but keeps this much of its share


def has_choice(job: Job, width: int, layers: int) -> bool:
    """Whole layers are too large to merge often."""
    is_open = job.model.client_layers == "auto" and job.model.adapter == "lora"
    return is_open and width >= NARROWEST and layers > 2


def choose_cut(job: Job, facts: Facts) -> Job:
    """A deep cut also sets the window and the rank, which cost memory for each layer."""
    if not has_choice(job, facts.width, facts.layers):
        return filled(job, {"model.client_layers": 1})
    job = with_lengths(job, facts)  # first, since a cut must leave room for the longest chat
    tier = _Model(job, facts)
    depths = range(1, facts.layers)
    rate, cut = max(((tier.rate_at_one_cut(each), each) for each in depths), key=tier.worth)
    if tier.worth((rate, cut)) < LEAST_GAIN * tier.worth((tier.rate_at_one_cut(1), 1)):
        rate, cut = tier.rate_at_one_cut(1), 1
    window = max(tier.window(office, cut, rate) for office in facts.offices)
    chosen: dict[str, object] = {"model.client_layers": cut}

    if facts.layers_are_alike and rate and not job.train.has_limit:
        own = [(tier.rate_at_own_cuts(each, rate), each) for each in depths if each > cut]
        quicker, deepest = max(own, key=tier.worth, default=(0, cut))
        if tier.worth((quicker, deepest)) > LEAST_GAIN * tier.worth((rate, cut)):
            cuts = tier.own_cuts(quicker, deepest, unlisted=cut)
            cut, window = max(x.layers for x in cuts), max(x.window for x in cuts)
            chosen = {"model.client_layers": cut, "model.cuts": cuts}
    if cut > 1:
        chosen |= {"train.window": window, "model.lora_rank": job.model.rank}
    return filled(job, chosen)


class _Model:
    """Of the job's pace. A rate is in trips a second, of all offices together."""

    def __init__(self, job: Job, facts: Facts) -> None:
        self.job, self.facts = job, facts
        self._total = sum(office.per_epoch for office in facts.offices)
        # By an office between two of its trips, so that it is sent their news before the second.
        self._merges_missed = min(MERGES_A_BLOCK, max(1, len(facts.offices) / OFFICES_A_MERGE))
        self._paces = {cut: self._server_seconds(cut) for cut in range(1, facts.layers)}

    def worth(self, rate_and_cut: tuple[float, int]) -> float:
        rate, cut = rate_and_cut
        return rate / (1 + TOKENS_FOR_ALL_LAYERS * cut / self.facts.layers)

    def rate_at_one_cut(self, cut: int) -> float:
        offices = self.facts.offices
        rates = [self._office_rate(office, cut) for office in offices]
        by_offices = min(r / self._share(x) for r, x in zip(rates, offices, strict=True))
        if self.job.train.has_limit:
            by_offices = min(sum(rates), by_offices / SHARE_UNDER_A_LIMIT)
        return min(by_offices, 1 / self._paces[cut])

    def rate_at_own_cuts(self, deepest: int, known: float) -> float:
        """The most that the servers keep up with, from a rate that is `known` to be possible."""
        offices, rate = self.facts.offices, known
        cuts = [deepest] * len(offices)
        while True:
            rate *= RATE_STEP
            cuts = [self._cut_for(x, rate, cut) for x, cut in zip(offices, cuts, strict=True)]
            if not all(cuts) or rate * self._pace(cuts) > 1:
                return rate / RATE_STEP

    def own_cuts(self, rate: float, deepest: int, unlisted: int) -> tuple[OwnCut, ...]:
        """An office that has not come yet may be large, so it gets the best cut for all."""
        offices = self.facts.offices
        cuts = [self._cut_for(office, rate, deepest) for office in offices]
        pace, largest = self._pace(cuts), max(offices, key=self._share)
        named = {x.name: (x, cut) for x, cut in zip(offices, cuts, strict=True)}
        return tuple(
            OwnCut(name, cut, self.window(office, cut, rate), round(self._paces[cut] / pace, 2))
            for name, (office, cut) in (named | {"": (largest, unlisted)}).items()
        )

    def window(self, office: OfficeProfile, cut: int, rate: float) -> int:
        """By Little's law. More would only make gradients later."""
        share = 1 / len(self.facts.offices) if self.job.train.has_limit else self._share(office)
        needed = WINDOW_HEADROOM * rate * share * self._trip_seconds(office, cut)
        return max(1, min(self._most_in_flight(office, cut), ceil(needed)))

    def _cut_for(self, office: OfficeProfile, rate: float, deepest: int) -> int:
        """0 if it cannot keep up even with one layer."""
        needed = rate * self._share(office)
        return next((c for c in range(deepest, 0, -1) if self._office_rate(office, c) >= needed), 0)

    def _share(self, office: OfficeProfile) -> float:
        return office.per_epoch / self._total

    def _pace(self, cuts: list[int]) -> float:
        pairs = zip(self.facts.offices, cuts, strict=True)
        return sum(self._share(office) * self._paces[cut] for office, cut in pairs)

    def _server_seconds(self, cut: int) -> float:
        """Of the whole tier, for one trip."""
        layers = self.facts.layers - cut
        seconds = (x.fixed_seconds + layers * x.layer_seconds for x in self.facts.servers)
        carrying = (1 + self._merges_missed) * self._change_bytes(cut) / SERVER_BYTES_A_SECOND
        return 1 / sum(1 / max(1e-6, each, carrying) for each in seconds)

    def _change_bytes(self, cut: int) -> float:
        """Of a contribution, or of one merge's news, beyond those of the first layer."""
        return CHANGE_BYTES * (cut - 1) * self.facts.learnt_a_rank * self.job.model.rank

    def _office_rate(self, office: OfficeProfile, cut: int) -> float:
        its_server = len(self.facts.servers) * self._paces[cut]  # it has only one
        computing, uploading = self._stages(office, cut)
        longest = max(computing, uploading / EFFICIENCY, its_server)
        by_window = self._most_in_flight(office, cut) / self._trip_seconds(office, cut)
        return min(1 / longest if longest else inf, by_window)

    def _stages(self, office: OfficeProfile, cut: int) -> tuple[float, float]:
        """Its seconds of computing and of uploading, with a trip's share of a contribution."""
        train, rate, width = self.job.train, office.upload_bytes_a_second, self.facts.width
        tokens, (first, _, third, _) = train.micro_batch * train.length, SLOW_LINK_BITS
        share = min(1, tokens * len(self.facts.offices) / TOKENS_A_MERGE)
        sent = tokens * width * (first + third) / 8 + share * self._change_bytes(cut)
        learnt = self._change_bytes(cut) / CHANGE_BYTES
        speed = office.speed
        computing = speed.fixed_seconds + cut * speed.layer_seconds + CHANGE_SECONDS * learnt
        return computing, sent / rate if rate else 0

    def _trip_seconds(self, office: OfficeProfile, cut: int) -> float:
        """At the server it waits about as long as it runs."""
        computing, uploading = self._stages(office, cut)
        serving = 2 * len(self.facts.servers) * self._paces[cut]
        return computing + 2 * (uploading + office.rtt_seconds) + serving

    def _most_in_flight(self, office: OfficeProfile, cut: int) -> int:
        """As many as fit into `clients.memory_mib`. 0 if those that the job asks for do not."""
        job, speed = self.job, office.speed
        layer = speed.layer_bytes + 4 * COPIES_HELD * self.facts.learnt_a_rank * job.model.rank
        room = (job.clients.memory_mib * 2**20 - speed.fixed_bytes) / MEMORY_HEADROOM - cut * layer
        if job.train.longest > job.train.length:
            room -= cut * speed.graph_bytes * job.train.longest / job.train.length
        fitting = int(room / max(1, cut * speed.graph_bytes))
        if cut == 1:  # there is no other choice
            fitting = max(fitting, job.train.most_in_flight)
        asked = job.train.window or (1 if job.train.mode == "sync" else 0)
        return (
            0
            if fitting < max(1, asked)
            else asked or min(fitting, job.train.bound + 1, MOST_WINDOW)
        )
