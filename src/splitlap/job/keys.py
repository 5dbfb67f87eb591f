"""The job file: its keys, their limits and their defaults.

The keys in `DERIVED` may be left unset. They are filled once, when the job begins, and keep those
values for good. Code that may see a job before then reads them through the properties here.
"""

from collections.abc import Mapping
from functools import cached_property
from math import sqrt
from operator import attrgetter
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, field
from msgspec.structs import replace

from splitlap import parts

LORA_LEARNING_RATE = 5e-4
FULL_LEARNING_RATE = 2e-5  # the default for LoRA makes whole layers diverge
LEAST_BUDGET_MIB, BUDGET_MIB_A_LANE = 4096, 1024  # of a server, unless the job sets one
SEQUENCE_LENGTH, FORMER_SEQUENCE_LENGTH = 512, 128
STALENESS, WINDOW = 10, 6
MOST_WINDOW, MOST_BOOST = 1024, 32
HIDING_TOKENS = 64  # for each unit of rank: among fewer, a merge shows which tokens were there
HIDING_TOKENS_OF_A = 12  # for each input, times the root of the rows that show it
UNEVENED_FACTOR = 3  # as much text, where `Learnt.evened` leaves most matrices alone
UNLEVELLED_FACTOR = 4  # likewise for plain SGD, whose step is neither evened nor levelled
HIDING_TRIPS = 4  # however long they are, so that none is most of a row
DERIVED = (
    "model.revision",
    "model.start_digest",
    "model.start_rank",
    "model.client_layers",
    "model.cuts",
    "model.freezes_first",
    "model.lora_rank",
    "model.learns_a",
    "model.rehearsal",
    "model.cover",
    "train.sequence_length",
    "train.prose_length",
    "train.batch",
    "train.learning_rate",
    "train.weight_scale",
    "train.steady_boost",
    "train.schedule",
    "train.optimizer",
    "train.window",
    "train.max_staleness",
    "train.max_lag",
    "train.merge_every",
    "train.held_out_batches",
    "train.answer_tokens",
    "wire.bits",
    "wire.predicted",
    "wire.drafted",
)
# Release 0.4.0 refuses these.
NEWEST_KEYS = (
    "wire.drafted",
    "model.freezes_first",
    "model.start_text",
    "model.start_offices",
    "train.expected_tokens",
    "train.weight_scale",
    "train.rounds",
    "train.feedback_beta",
    "model.cover",
)
MOST_TESTED = 2**21  # tokens, with padding: more than the largest test folder can fill
FIRST_JOB = "1"
UNNAMED = "*"  # among the offices that taught a model: others too, whom its export does not name
SHORT_DIGEST = 12  # characters
MOST_ROUNDS = 7  # of answers, for one office
FEEDBACK_BETA = 0.1
MOST_KEPT = 2000  # checkpoints: the commit record lists them, and etcd limits its size

JobId = Annotated[str, Meta(pattern=r"\A(1|[0-9]{1,9}-[0-9a-f]{6})\Z")]  # it names a folder
Count = Annotated[int, Meta(ge=1, le=2**40)]
Length = Annotated[int, Meta(ge=2, le=131_072)]
Positive = Annotated[float, Meta(gt=0, le=1e12)]
NonNegative = Annotated[float, Meta(ge=0, le=1e12)]
Percent = Annotated[float, Meta(ge=0, lt=100)]
Patterns = Annotated[
    tuple[Annotated[str, Meta(min_length=1, max_length=256)], ...],
    Meta(min_length=1, max_length=2000),
]
Bits = Annotated[int, Meta(ge=1, le=8)]
# Not tuple[X, X]: msgspec crashes on a fixed-length tuple in a union with a bounded number.
RANGE = Meta(min_length=2, max_length=2)


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class OwnCut(Section, frozen=True):
    """One office's layers, where each has its own number. `client_layers` is then the most."""

    client: str  # "" for those that are not listed
    layers: Count
    window: Count
    cost: Positive = 1  # of its trip to a server, over the mean


class Taught(Section, frozen=True, array_like=True):
    """An office's account in the last job in which it trained a model, or one of its ancestors."""

    client: str
    start: str  # the beginning of that job's `start_digest`
    snapshot: str  # the beginning of its digest
    reread: str  # the digest of its last reread, if any
    saved: tuple[Annotated[int, Meta(ge=0, le=2**56)], ...]  # first epoch: starts and stops


class StartText(Section, frozen=True):
    """What a starting adapter's folder says about its text. Where it is silent, the base holds."""

    templates: tuple[tuple[str, str], ...] = ()  # each chat template, after its name
    end_of_text: str = ""
    generation: str = ""  # generation_config.json


class Model(Section, frozen=True, dict=True):
    name: str
    revision: str | None = None
    client_layers: Count | Literal["auto"] | None = None
    cuts: tuple[OwnCut, ...] | None = None
    freezes_first: bool | msgspec.UnsetType = msgspec.UNSET  # layer, so that anchors never age
    adapter: Literal["lora", "full"] = "lora"
    lora_rank: Annotated[int, Meta(ge=1, le=1024)] | None = None
    learns_a: bool | None = None  # at the offices, above the first layer
    lora_targets: Annotated[tuple[str, ...], Meta(min_length=1)] | None = None  # None is all
    precision: Literal["auto", "fp32", "bf16"] = "auto"
    rehearsal: Annotated[float, Meta(ge=0, le=100)] | None = None
    cover: Count | msgspec.UnsetType = msgspec.UNSET  # a merge's tokens for each unit of rank
    start_from: str | None = None
    start_digest: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")] | None = None
    start_rank: Annotated[int, Meta(ge=1, le=1024)] | None = None
    start_is_export: bool | msgspec.UnsetType = msgspec.UNSET  # so offices may have taught it
    start_taught: tuple[Taught, ...] | msgspec.UnsetType = msgspec.UNSET  # see records/learnt.py
    start_text: StartText | msgspec.UnsetType = msgspec.UNSET  # see learning/start_text.py
    # Those that taught its start or its base, if `start_taught` does not name them all.
    start_offices: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET

    @cached_property
    def cuts_by_client(self) -> dict[str, OwnCut]:
        return {each.client: each for each in reversed(self.cuts or ())}

    @cached_property
    def widest_window(self) -> int:
        return max((each.window for each in self.cuts or ()), default=MOST_WINDOW)

    @property
    def cut(self) -> int:
        """1 until it is chosen."""
        return self.client_layers if isinstance(self.client_layers, int) else 1

    @property
    def frozen_layers(self) -> int:
        """Those at the bottom that never learn. Anchors are their output, if there are any."""
        return 1 if self.freezes_first is True and self.cut > 1 else 0

    @property
    def learning_layers(self) -> int:
        """Those of the shared block."""
        return self.cut - self.frozen_layers

    @property
    def lowest_served(self) -> int:
        """The first layer that servers ever run. Below the cut, they use the shared block."""
        if self.rehearsal:
            return 0
        return self.frozen_layers or min((x.layers for x in self.cuts or ()), default=self.cut)

    @property
    def serves_shared_block(self) -> bool:
        return bool(self.cuts or self.rehearsal or self.frozen_layers)

    @property
    def rank(self) -> int:
        return self.lora_rank or max(16, self.start_rank or 0)


class Train(Section, frozen=True):
    mode: Literal["async", "sync"] = "async"
    epochs: Annotated[int, Meta(ge=1, le=100_000)] = 1
    # 3 took exact fees from 89% to 100% right. It is off because it costs the prose a little, and
    # multiplies the passes that offices must allow. Turn it on for a few hundred exact answers
    # among much prose: journal/exact-answers.md.
    chat_epochs: Annotated[int, Meta(ge=1, le=100)] = 1
    rounds: Annotated[int, Meta(ge=0, le=MOST_ROUNDS)] | msgspec.UnsetType = msgspec.UNSET
    # "new" gains the cost of all that the starting model has learnt. It is off since the old text
    # then fades a little. Turn it on for a regular update of a model: journal/new-text.md.
    text: Literal["all", "new"] = "all"
    replay: Annotated[float, Meta(ge=0, le=100)] | msgspec.UnsetType = msgspec.UNSET
    feedback_beta: Positive | msgspec.UnsetType = msgspec.UNSET  # see learning/preference.py
    expected_tokens: Count | msgspec.UnsetType = msgspec.UNSET  # an epoch's, once all have come
    max_tokens: Count | None = None
    max_seconds: Positive | None = None
    sequence_length: Length | None = None
    prose_length: Length | None = None
    micro_batch: Annotated[int, Meta(ge=1, le=1024)] = 1
    batch: Count | None = None
    merge_every: Count | None = None
    learning_rate: Positive | None = None
    server_learning_rate: NonNegative | None = None
    weight_scale: Positive | msgspec.UnsetType = msgspec.UNSET  # see step_size.py
    steady_boost: Annotated[int, Meta(ge=1, le=MOST_BOOST)] | None = None  # see soap.py
    schedule: Literal["constant", "cosine", "linear"] | None = None
    optimizer: str | None = None
    weight_decay: NonNegative = 0
    max_staleness: Annotated[int, Meta(ge=0, le=10_000)] | None = None
    max_lag: Annotated[int, Meta(ge=0, le=64)] | None = None
    window: Annotated[int, Meta(ge=1, le=MOST_WINDOW)] | None = None
    correction: str = "refresh"
    held_out_batches: Annotated[int, Meta(ge=0, le=1024)] | None = None
    answer_tokens: Annotated[int, Meta(ge=0, le=2**27)] | None = None  # see answer_weights.py

    @property
    def has_anchors(self) -> bool:
        """They act on the server block, and plain SGD's weights must be the gradients' sum."""
        return self.server_learning_rate != 0 and self.optimizer != "sgd"

    @property
    def longest(self) -> int:
        """The most tokens in a sequence. Only one that is a single chat has more than `length`."""
        return self.sequence_length or max(SEQUENCE_LENGTH, self.prose_length or 0)

    @property
    def length(self) -> int:
        """The tokens in a sequence of prose or of short chats."""
        return min(self.longest, self.prose_length or self.longest)

    @property
    def most_passes(self) -> int:
        """Over any one piece of text, before any round."""
        return self.epochs * self.chat_epochs

    @property
    def most_rounds(self) -> int:
        """In which one office teaches its chats again. Only anchors can hold the rest meanwhile."""
        if not self.has_anchors:
            return 0
        return MOST_ROUNDS if self.rounds is msgspec.UNSET else self.rounds

    @property
    def beta(self) -> float:
        return FEEDBACK_BETA if self.feedback_beta is msgspec.UNSET else self.feedback_beta

    @property
    def bound(self) -> int:
        """K. Synchronous mode is K = 0."""
        if self.mode == "sync":
            return 0
        return STALENESS if self.max_staleness is None else self.max_staleness

    @property
    def lag_bound(self) -> int:
        """The most versions by which a server's gradient may trail the weights that it joins."""
        return min(self.max_lag or 0, self.bound) if self.refreshes else 0

    @property
    def refreshes(self) -> bool:
        return parts.correction(self.correction).refreshes

    @property
    def scored_batches(self) -> int:
        return 8 if self.held_out_batches is None else self.held_out_batches

    @property
    def tested_batches(self) -> int:
        """The most micro-batches of its test text that an office may score."""
        return MOST_TESTED // self.length if self.scored_batches else 0

    @property
    def has_limit(self) -> bool:
        """Whether tokens or seconds may end the job before its data does."""
        return bool(self.max_tokens or self.max_seconds)

    @property
    def most_in_flight(self) -> int:
        window = self.window or (1 if self.mode == "sync" else WINDOW)
        # A client updates after each trip, so its oldest gradient is window - 1 versions old.
        return window if self.mode == "sync" else min(window, self.bound + 1)


class Wire(Section, frozen=True):
    codec: Literal["compact", "bf16", "fp32"] = "compact"
    bits: tuple[Bits, Bits, Bits, Bits] | None = None
    predicted: tuple[str, ...] | None = None  # the offices whose uploads take the smaller code
    drafted: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET  # offices that always get drafts


class Server(Section, frozen=True):
    given_mib: Positive | msgspec.UnsetType = field(default=msgspec.UNSET, name="memory_mib")

    @property
    def memory_mib(self) -> float:
        """The budget that every server has at least."""
        return self.budget_mib(0)

    def budget_mib(self, lanes: int) -> float:
        """That of a server with so many lanes that keep graphs."""
        if self.given_mib is msgspec.UNSET:
            return max(LEAST_BUDGET_MIB, lanes * BUDGET_MIB_A_LANE)
        return self.given_mib


class Clients(Section, frozen=True):
    gather_seconds: NonNegative = 60
    patience_seconds: Positive = 30
    grace_seconds: Positive = 7 * 24 * 3600
    # "approved" lets the operator evaluate a model before any office has it. It is off because each
    # job then waits for `approve`. Turn it on where a bad model must not get out:
    # journal/life-cycle.md.
    fetch: Literal["ended", "approved"] = "ended"
    memory_mib: Positive = 4096
    only: Patterns | msgspec.UnsetType = msgspec.UNSET  # see selection.py


class Checkpoint(Section, frozen=True):
    every_seconds: Positive | None = None
    every_versions: Count | None = None
    keep: Annotated[int, Meta(ge=2, le=MOST_KEPT)] = 3


class Link(Section, frozen=True):
    client: str | int
    mbps: Positive | None = None
    rtt_ms: NonNegative | None = None
    loss_percent: Percent | None = None


class Local(Section, frozen=True):
    data: str | None = None
    pseudonymise: bool = True
    detector: str | None = None
    servers: Annotated[int, Meta(ge=1, le=64)] = 2
    server_cores: Count | None = None
    device: Literal["cpu", "cuda"] = "cpu"
    clients: Annotated[int, Meta(ge=1, le=2000)] | None = None
    skew: Annotated[float, Meta(ge=0, le=10)] = 0.7
    mbps: Positive | Annotated[tuple[Positive, ...], RANGE] = (20, 50)
    rtt_ms: NonNegative | Annotated[tuple[NonNegative, ...], RANGE] = (80, 300)
    loss_percent: Percent | Annotated[tuple[Percent, ...], RANGE] = (0, 1)
    link: tuple[Link, ...] = ()
    # "packet" gains real loss, without which a full link looks 4% or more too quick. It is off
    # because it needs root. Turn it on for figures that depend on the links: journal/shapers.md.
    shaper: Literal["stream", "packet", "none"] = "stream"
    tier_mbps: Positive = 1000
    tier_rtt_ms: NonNegative = 1
    tier_loss_percent: Percent = 0.01
    registry: Literal["sqlite", "etcd"] = "sqlite"
    sites: Annotated[int, Meta(ge=1, le=64)] | msgspec.UnsetType = msgspec.UNSET
    test_data: str | msgspec.UnsetType = msgspec.UNSET


class Job(Section, frozen=True):
    model: Model
    seed: Annotated[int, Meta(ge=0, le=2**62)] = 1
    train: Train = field(default_factory=Train)
    wire: Wire = field(default_factory=Wire)
    server: Server = field(default_factory=Server)
    clients: Clients = field(default_factory=Clients)
    checkpoint: Checkpoint = field(default_factory=Checkpoint)
    local: Local = field(default_factory=Local)

    def cut_of(self, client: str) -> OwnCut:
        listed = self.model.cuts_by_client
        usual = OwnCut(client, self.model.cut, self.train.most_in_flight)
        own = listed.get(client) or listed.get("") or usual
        # The derived `train.window` is the widest of the offices' own, so a wider one was set.
        is_raised = (self.train.window or 0) > self.model.widest_window
        return replace(own, window=usual.window if is_raised else min(own.window, usual.window))

    def for_client(self, client: str) -> "Job":
        """As that office sees it, with nothing of the others."""
        job = replace(self, clients=replace(self.clients, only=msgspec.UNSET))
        job = replace(job, model=replace(job.model, start_offices=msgspec.UNSET))
        if self.wire.predicted:
            own_name = (client,) * (client in self.wire.predicted)
            job = replace(job, wire=replace(self.wire, predicted=own_name))
        if self.wire.drafted:
            drafted = tuple(each for each in self.wire.drafted if each == client)
            job = replace(job, wire=replace(job.wire, drafted=drafted))
        if self.model.start_taught:
            taught = tuple(each for each in self.model.start_taught if each.client == client)
            job = replace(job, model=replace(job.model, start_taught=taught))
        if not self.model.cuts:
            return job
        own = self.cut_of(client)
        model = replace(job.model, client_layers=own.layers, cuts=None)
        return replace(job, model=model, train=replace(self.train, window=own.window))

    @property
    def rate(self) -> float:
        full = self.model.adapter == "full"
        return self.train.learning_rate or (FULL_LEARNING_RATE if full else LORA_LEARNING_RATE)

    @property
    def fewest_merged(self) -> int:
        """Micro-batches in a step of the shared client block.

        They must hide both a list of rare words and, by `model.cover`, the text itself. A job
        that release 0.4.0 began has no such key, and under SGD no cover at all.
        """
        tokens, cover = self.train.micro_batch * self.train.length, self.model.cover
        for_words = max(HIDING_TRIPS, -(-HIDING_TOKENS * self.model.rank // tokens))
        if self.train.optimizer == "sgd":
            for_words = 1 if cover is msgspec.UNSET else for_words * UNLEVELLED_FACTOR
        elif self.model.learns_a:
            for_words *= UNEVENED_FACTOR
        for_text = 0 if cover is msgspec.UNSET else -(-cover * self.model.rank // tokens)
        return max(for_words, for_text)

    @property
    def fewest_merged_last(self) -> int:
        """Those in the job's last step. SGD's weights must be the sum of every micro-batch."""
        return 1 if self.train.optimizer == "sgd" else self.fewest_merged

    def tokens_to_hide(self, inputs: int) -> float:
        """Returns the fewest in a step of the offices' matrices A, if the widest has `inputs`."""
        rows = self.model.rank * (self.model.cut - 1)
        return inputs * max(HIDING_TOKENS, HIDING_TOKENS_OF_A * sqrt(rows))


def job_number(job: JobId) -> int:
    return int(job.partition("-")[0])


def with_rank(job: Job, rank: int | None) -> Job:
    return replace(job, model=replace(job.model, lora_rank=rank))


def with_text(job: Job, text: StartText | msgspec.UnsetType) -> Job:
    return replace(job, model=replace(job.model, start_text=text))


def filled(job: Job, values: Mapping[str, object]) -> Job:
    """Gives those of the keys that are unset these values."""
    for key, value in values.items():
        if value is not None and is_unset(job, key):
            section, name = key.split(".")
            job = replace(job, **{section: replace(getattr(job, section), **{name: value})})
    return job


def is_unset(job: Job, key: str) -> bool:
    value = attrgetter(key)(job)
    is_open = value in (None, msgspec.UNSET) or (key, value) == ("model.client_layers", "auto")
    return key in DERIVED and is_open
