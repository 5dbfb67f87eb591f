"""Fills the keys that a job leaves unset, together, for the least time to a good model.

They trade against each other, so each is derived from those before it:

1. Tensor 2 gets fewer bits where links are the limit, since a refresh cancels its error.
2. The window keeps the largest office's link full at those bits, and K makes room for it. In a
   short job it is shorter, so that the offices' text stays mixed. In lockstep it is that office's
   share of a batch, which then travels at once.
3. The rank is the one that is worth most, by `rank.py`, and the batch follows the job's tokens. A
   larger batch learns less, so it never grows for the sake of the offices or the servers.
4. The rate falls with the rank, the versions and the noise. A lower one that the job sets is
   taken for Adam's, and gets the boost and the schedule with which SOAP keeps up.
5. Merges take a small share of the largest office's link, at that rank. A long job with a deep
   cut needs still fewer.

journal/recipe.md, long-jobs.md and own-rates.md have the runs behind the constants.
"""

from math import ceil, fsum, inf, sqrt

from msgspec import UNSET

from splitlap.job import MOST_BOOST, MOST_WINDOW, STALENESS, Job, filled
from splitlap.planning.lengths import GRAPH_BYTES, with_lengths
from splitlap.planning.pace import (
    EFFICIENCY,
    USUAL_BITS,
    Pace,
    bytes_a_second,
    learnt_an_epoch,
    rtt,
    trip_tokens,
    value_bytes,
)
from splitlap.planning.profiles import Facts, OfficeProfile
from splitlap.planning.rank import NARROW_WIDTH, WIDEST_RANK, ranks, slowness, useful_share, worth

SLOW_LINK_BITS = (4, 2, 4, 2)  # fewer on the way up would cost more than a twentieth of the gain
# The fewest bits of tensor 1 in a narrow model, and in one that rounding upsets.
NARROW_BITS, DELICATE_BITS = 5, 8
FINE_BITS = 6  # of tensor 2, from which an office's own sweep of the head needs no refresh
LONE_PASS_VALUES = 2**18  # in a trip that a processor runs alone, and whose graph it keeps
DEEP_BITS = 4  # of tensor 4, where the offices' layers do much of the learning
FEWEST_PREDICTED = 2**17  # values. With fewer, planning the rows takes longer than sending them
WINDOW_HEADROOM, LEAST_WINDOW, MOST_STALENESS = 1.5, 4, 32
LOCKSTEP_SLACK = 0.4  # so that a share is rounded up, unless it is only just over a whole number
FLIGHT_SHARE = 0.008  # of a job's trips that may be in flight, if only the offices' layers learn
FEWEST_TURNS = 16  # windows in the largest office's text
OVERTAKEN = 1.5  # results come back out of order, so an age can be this many windows
BURST_HEADROOM = 0.5  # more where tensors lose packets, since all those behind one come at once
BATCH_TOKENS = 4  # times the root of the job's tokens
LARGEST_BATCH_TOKENS = 65536  # the largest that has been scored
FEWEST_VERSIONS = 128
QUIET_TOKENS = 1024  # a smaller batch is too noisy for the whole rate
NOISE_POWER = 0.75  # of its tokens, by which the rate falls
CALM_TOKENS, CALM_POWER = 4096, 0.25  # a larger batch bears a higher rate, by that power
RATE, RATE_RANK, RATE_VERSIONS = 3e-3, 32, 128  # the best rate at that rank and those versions
FULL_RANK = 1 / 4  # of the width. From here to the widest derived rank, the rate need not fall
SMALL_WEIGHTS = 0.04  # their root mean square. See journal/steps-of-few-tokens.md
UNDECAYED_BOOST = 4  # a rate this many times too low leaves no noise for a decay to take out
UNCORRECTED_AGE = 2  # versions: older gradients diverge at the whole rate, if nothing mends them
LAGGED_RATE = 2.5e-3  # the rate times the longest lag that a short job gets
LAGGED_VERSIONS = 64  # in the job, for each of lag, since the first steps suffer most
AMPLE_LAG, AMPLE_VERSIONS = 3, 512  # the lag that keeps unequal servers busy; versions for each
UNTIMED_VERSION_SECONDS = 10  # as with a 1.3B model and one layer. See journal/corner.md.
GRAPH_VALUES = 2**17  # in a micro-batch: with more, a server on processors keeps its graphs
MERGE_SHARE, DEEP_MERGE_SHARE = 0.1, 0.6  # of a link; the second if offices do half of the learning
FEWEST_MERGES = 16
RAREST_MERGES = 4  # versions apart, that have been scored. See journal/merges-beside-steps.md
FEWEST_STEPS_OF_A, NEURONS = 16, 4  # the second for each unit of width, as is usual
REHEARSAL, PROSE_REHEARSAL = 0.25, 1  # the weight of public chats or prose, against the offices'
LITTLE_PROSE = 1 / 8  # of a job's micro-batches
NEWS_BYTES_A_SECOND = 300e6 / 8  # that one server may send
LEAST_SCORED, SCORED_SHARE = 4096, 0.01  # tokens at all the offices together, and of the job's
MOST_SCORED = 2**19  # with as many, chance is a tenth of the least change that counts


def resolve(job: Job, facts: Facts) -> Job:
    """For a job that has not begun, once its cut is chosen. A key that is set stays as it is."""
    choices = {
        "model.rehearsal": _rehearsal,
        "train.optimizer": _optimizer,
        "wire.drafted": _drafted,
        "wire.bits": _bits,
        "wire.predicted": _predicted,
        "train.window": _window,
        "train.max_staleness": _max_staleness,
        "model.lora_rank": _rank,
        "model.learns_a": _learns_a,
        "train.batch": _batch,
        "train.steady_boost": _steady_boost,
        "train.schedule": _schedule,
        "train.weight_scale": _weight_scale,
        "train.learning_rate": _rate,
        "train.max_lag": _max_lag,
        "train.merge_every": _merge_every,
        "train.held_out_batches": _held_out_batches,
        "train.answer_tokens": _answer_tokens,
    }
    job = with_lengths(job, facts)
    for key, choose in choices.items():
        job = filled(job, {key: choose(job, facts)})
    return job


def _rehearsal(job: Job, facts: Facts) -> float | None:
    """A base model rehearses if it has little but short answers to learn. SGD stays a plain sum."""
    if facts.assistant:
        return REHEARSAL
    trips = sum(office.per_epoch for office in facts.offices)
    lacks_prose = sum(x.prose * x.per_epoch for x in facts.offices) < LITTLE_PROSE * trips
    are_short = 2 * learnt_an_epoch(job, facts) < trips * trip_tokens(job)
    return PROSE_REHEARSAL if lacks_prose and are_short and job.train.optimizer != "sgd" else None


def _optimizer(job: Job, facts: Facts) -> str:
    """SOAP's state for whole layers would be several times the model."""
    suits = job.model.adapter == "lora" and job.train.refreshes
    return "soap" if suits else "adam"


def _schedule(job: Job, facts: Facts) -> str:
    """A deep cut keeps its decay, without which the shared block takes far shorter steps."""
    is_slow = (job.train.steady_boost or 1) >= UNDECAYED_BOOST and not _depth(job, facts)
    return "linear" if job.train.optimizer == "soap" and not is_slow else "constant"


def _steady_boost(job: Job, facts: Facts) -> int:
    """Returns how many times the job's own rate falls short of the one that it would be given.

    Far below that, the job is bound by how far it can move, and needs twice as much to match Adam.
    """
    if job.train.learning_rate is None or job.train.optimizer != "soap":
        return 1
    own = max(job.rate, job.train.server_learning_rate or 0)
    shortfall = max(1, _rate(job, facts) / own)
    return int(min(MOST_BOOST, shortfall * (2 if shortfall >= UNDECAYED_BOOST else 1)))


def _bits(job: Job, facts: Facts) -> tuple[int, ...] | None:
    """None is the usual bits with drafts of 2."""
    pace = Pace(job, facts)
    computing, uploading = pace.stages(pace.largest)
    is_slow = uploading > max(rtt(pace.largest) / 2, computing)
    is_limit = is_slow and pace.offices_rate <= pace.tier_rate()
    is_coarse = is_limit and job.train.refreshes
    first, second, third, fourth = SLOW_LINK_BITS if is_coarse else USUAL_BITS
    if job.wire.drafted is not UNSET:
        second = FINE_BITS
    if facts.delicate or facts.width < NARROW_WIDTH:
        first = DELICATE_BITS if facts.delicate else NARROW_BITS
    chosen = first, second, third, DEEP_BITS if _depth(job, facts) else fourth
    return None if chosen == USUAL_BITS else chosen


def _drafted(job: Job, facts: Facts) -> tuple[str, ...] | None:
    """Where the tier is the limit, offices spare it the head. Returns those that have no time to.

    Their timings have the whole head in them. See journal/an-assistants-passes.md.
    """
    is_open = job.wire.bits is None and job.wire.codec == "compact" and job.train.refreshes
    keeps_graphs = trip_tokens(job) * facts.width >= LONE_PASS_VALUES
    pace = Pace(job, facts)
    tier = pace.tier_rate()
    if not (is_open and facts.upgraded and keeps_graphs and 0 < tier < inf):
        return None
    trips = [1 if job.train.has_limit else office.per_epoch for office in facts.offices]
    spare, both = EFFICIENCY * sum(trips) / tier, zip(facts.offices, trips, strict=True)
    busy = [(office, count) for office, count in both if count * pace.least_gap(office) > spare]
    if 2 * sum(count for _, count in busy) > sum(trips):
        return None
    return tuple(office.name for office, _ in busy if office.name)


def _predicted(job: Job, facts: Facts) -> tuple[str, ...] | None:
    """Returns the offices whose links would hold the job up, and whose boxes have time to code."""
    if job.wire.codec != "compact" or trip_tokens(job) * facts.width < FEWEST_PREDICTED:
        return None
    pace, together = Pace(job, facts), max if job.train.bound else fsum

    def seconds(office: OfficeProfile, predicts: bool) -> float:
        """Returns those for its share of the job."""
        a_trip = together(pace.stages(office, predicts=predicts))
        return float(a_trip * (1 if job.train.has_limit else office.per_epoch))

    trips = sum(1 if job.train.has_limit else office.per_epoch for office in facts.offices)
    times = [(office, seconds(office, False), seconds(office, True)) for office in facts.offices]
    least = max(trips / pace.tier_rate(), *(min(each[1:]) for each in times))
    chosen = (x for x, usual, smaller in times if usual > max(smaller, EFFICIENCY * least))
    return tuple(x.name for x in chosen if x.name and x.upload_bytes_a_second) or None


def _window(job: Job, facts: Facts) -> int:
    pace = Pace(job, facts)
    largest, active = pace.largest, pace.active_offices
    graph_bytes = _learning_layers(job, largest) * GRAPH_BYTES * trip_tokens(job) * facts.width
    fitting = int(job.clients.memory_mib * 2**20 / 2 / graph_bytes)
    if not job.train.bound:
        share = (job.train.batch or _batch(job, facts)) / active
        return max(1, min(round(share + LOCKSTEP_SLACK), fitting, largest_window(job)))
    gap = active / min(pace.tier_rate(), pace.offices_rate)
    headroom = WINDOW_HEADROOM + BURST_HEADROOM * pace.resent(largest)
    needed = headroom * pace.trip_seconds(largest) / gap
    window = min(max(LEAST_WINDOW, ceil(needed)), fitting, largest_window(job))
    trips = _trips(job, facts) / active
    # A window often arrives in one piece, and versions in a row then chase one office's answers.
    if len(facts.offices) > 1:
        batch = job.train.batch or _batch(job, facts)
        window = min(window, max(2, batch, int(trips / FEWEST_TURNS)))
    if depth := _depth(job, facts):  # no refresh mends the shared block's gradients
        window = min(window, max(2, round(FLIGHT_SHARE * trips / depth**2)))
    return max(1, window)


def largest_window(job: Job) -> int:
    """Returns the most that K has room for. K grows only if a refresh mends old gradients."""
    if job.train.mode == "sync":  # all of an office's trips are in one version
        return job.train.batch or MOST_WINDOW
    may_grow = job.train.max_staleness is None and job.train.refreshes
    bound = MOST_STALENESS if may_grow else job.train.bound
    return min(ceil(bound / OVERTAKEN) + 1, MOST_WINDOW)


def _max_staleness(job: Job, facts: Facts) -> int:
    window = (job.train.bound and job.train.window) or 1
    return min(MOST_STALENESS, max(STALENESS, ceil(OVERTAKEN * (window - 1))))


def _batch(job: Job, facts: Facts) -> int:
    return ceil(min(_tokens_a_step(job, facts), LARGEST_BATCH_TOKENS) / trip_tokens(job))


def _tokens_a_step(job: Job, facts: Facts) -> float:
    """Returns how many one step may cover before the job learns less."""
    pace = Pace(job, facts)
    by_versions = pace.useful_tokens(pace.trips_a_second) / FEWEST_VERSIONS
    return min(BATCH_TOKENS * sqrt(_trips(job, facts) * trip_tokens(job)), by_versions)


def _rank(job: Job, facts: Facts) -> int:
    pace = Pace(job, facts)
    rates = {rank: pace.trips_a_second / slowness(rank, job, facts) for rank in ranks(job, facts)}
    return max(rates, key=lambda rank: worth(pace, rank, rates[rank]))


def _learns_a(job: Job, facts: Facts) -> bool:
    return job.model.learning_layers > 1 and suits_a(job, facts, _trips(job, facts))


def suits_a(job: Job, facts: Facts, trips: float) -> bool:
    """Whether A would step often enough at the offices to pay for twice their upload.

    Twice the rank with a fixed A learns more for that, so A learns only in a job that would gain
    from a higher rank and cannot have it.
    """
    hides = job.model.adapter == "lora" and job.train.optimizer != "sgd"
    tokens, rank = trips * trip_tokens(job), job.model.rank
    steps = tokens / job.tokens_to_hide(NEURONS * facts.width)
    doubled = useful_share(tokens, 2 * rank, facts) / slowness(2 * rank, job, facts)
    return hides and steps >= FEWEST_STEPS_OF_A and doubled > useful_share(tokens, rank, facts)


def _weight_scale(job: Job, facts: Facts) -> float | None:
    """Returns how many times the model's weights exceed those that short steps were tuned on."""
    scale = round(facts.weight_size / SMALL_WEIGHTS, 1)
    return scale if scale > 1 and job.model.adapter == "lora" and facts.upgraded else None


def _rate(job: Job, facts: Facts) -> float:
    rate = _rate_when_fresh(job, facts)
    if job.train.correction == "none":
        rate /= max(1, job.train.bound / UNCORRECTED_AGE)
    return float(f"{rate:.2g}")


def _rate_when_fresh(job: Job, facts: Facts) -> float:
    if job.train.optimizer != "soap" or job.model.adapter == "full":
        return job.rate
    longer = max(1, _versions(job, facts) / RATE_VERSIONS)
    batch_noise = noise((job.train.batch or 1) * trip_tokens(job))
    share = min(1, _calm(job) / longer ** (1 / 3))  # no batch calms the first steps' overshoot
    return float(RATE * share / _reach(job, facts) / batch_noise)


def _reach(job: Job, facts: Facts) -> float:
    return reach(job.model.rank, facts.width)


def reach(rank: float, width: int) -> float:
    """Returns how many times lower a rate that rank wants. See journal/rank.md."""
    if rank <= WIDEST_RANK * width:
        rank = min(rank, FULL_RANK * width)
    return sqrt(max(1, rank / RATE_RANK))


def _calm(job: Job) -> float:
    """Returns how many times higher a rate the job's batch bears for its size."""
    tokens = min((job.train.batch or 1) * trip_tokens(job), LARGEST_BATCH_TOKENS)
    return float(max(1, tokens / CALM_TOKENS) ** CALM_POWER)


def _max_lag(job: Job, facts: Facts) -> int | None:
    """Returns the lag that gains more time than it costs in learning.

    A small model fills its waits with forward passes, and only SOAP has been scored with a lag.
    A lone server waits for no other. A lag shortens every step, which costs the less, the
    longer the job and the lower its rate. Answers that it leaves half learnt get rounds.
    """
    if not job.train.refreshes:  # so only K bounds it
        return None
    pays = trip_tokens(job) * facts.width > GRAPH_VALUES and job.train.optimizer == "soap"
    versions = _versions(job, facts)
    if job.train.max_seconds and Pace(job, facts).tier_rate() == inf:
        versions = min(versions, job.train.max_seconds / UNTIMED_VERSION_SECONDS)
    rate = (job.train.server_learning_rate or job.rate) * (job.train.steady_boost or 1)
    borne = max(LAGGED_RATE / rate / _reach(job, facts), min(AMPLE_LAG, versions / AMPLE_VERSIONS))
    lag = int(min(STALENESS, borne, versions / LAGGED_VERSIONS))
    return lag if pays and job.model.adapter == "lora" and len(facts.servers) > 1 else 0


def noise(tokens: float) -> float:
    """Returns how many times lower a rate a batch of so few tokens needs."""
    return float(max(1, QUIET_TOKENS / tokens) ** NOISE_POWER)


def _merge_every(job: Job, facts: Facts) -> int:
    pace, batch = Pace(job, facts), job.train.batch or 1
    largest = pace.largest
    layer_bytes = _learnt_a_layer(job, facts) * value_bytes(job, 4)
    factors = 2 if job.model.learns_a else 1
    seconds = _learning_layers(job, largest) * factors * layer_bytes / bytes_a_second(largest)
    if not job.train.bound:
        seconds += rtt(largest)
    share = MERGE_SHARE + min(1, 2 * _depth(job, facts)) * (DEEP_MERGE_SHARE - MERGE_SHARE)
    news_bytes = layer_bytes * sum(_learning_layers(job, office) for office in facts.offices)
    period = max(seconds / share, news_bytes / len(facts.servers) / NEWS_BYTES_A_SECOND)
    every = ceil(period * pace.trips_a_second / batch)
    if job.model.learns_a and job.train.bound:  # merges are then most of every link's bytes
        batches = _tokens_a_step(job, facts) / trip_tokens(job) / batch
        every = max(every, min(RAREST_MERGES, round(batches)))
    every = min(every, int(_versions(job, facts) / FEWEST_MERGES))
    return max(every, ceil(job.fewest_merged / batch))


def _held_out_batches(job: Job, facts: Facts) -> int:
    tokens = SCORED_SHARE * _trips(job, facts) * trip_tokens(job)
    tokens = min(MOST_SCORED, max(LEAST_SCORED, tokens))
    return min(8, max(1, int(tokens / trip_tokens(job) / len(facts.offices))))


def _answer_tokens(job: Job, facts: Facts) -> int:
    """Returns the tokens to learn in the job's mean micro-batch. SGD stays a plain sum."""
    trips = sum(office.per_epoch for office in facts.offices)
    return 0 if job.train.optimizer == "sgd" else round(learnt_an_epoch(job, facts) / trips)


def _depth(job: Job, facts: Facts) -> float:
    """How much the job depends on the shared block: 0 at one layer, and 1 at all but one."""
    is_all, most = job.train.server_learning_rate == 0, facts.layers - 1 - job.model.frozen_layers
    return 1 if is_all else (job.model.learning_layers - 1) / max(1, most - 1)


def _learnt_a_layer(job: Job, facts: Facts) -> int:
    return facts.learnt_a_rank * (job.model.rank if job.model.adapter == "lora" else facts.width)


def _versions(job: Job, facts: Facts) -> float:
    return _trips(job, facts) / (job.train.batch or 1)


def _trips(job: Job, facts: Facts) -> float:
    pace = Pace(job, facts)
    return pace.trips(pace.trips_a_second)


def _learning_layers(job: Job, office: OfficeProfile) -> int:
    return job.cut_of(office.name).layers - job.model.frozen_layers
