"""The job file: its keys, their limits and their defaults.

The keys in `DERIVED` may be left unset. They are filled once, when the job begins, and keep those
values for good. Code that may see a job before then reads them through the properties here.
Each key's docstring is its entry in docs/reference/keys.md.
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
    """A Hugging Face hub name or a folder. It is the only key that every job needs."""
    revision: str | None = None
    """The base model's commit on the hub. Unset, it is the current one. It cannot change later."""
    client_layers: Count | Literal["auto"] | None = None
    """Layers that the offices run, usually 2. More spare the servers, and learn less from a token.
    `auto` picks what reaches a good model soonest."""
    cuts: tuple[OwnCut, ...] | None = None
    """Each office's own layers and window, which `auto` fills in where servers are the limit."""
    freezes_first: bool | msgspec.UnsetType = msgspec.UNSET
    """Whether the first layer stays as it is, so that anchors never age."""
    adapter: Literal["lora", "full"] = "lora"
    """The embedding and the head are frozen under both."""
    lora_rank: Annotated[int, Meta(ge=1, le=1024)] | None = None
    """From 16 to 128 if it is derived: higher for a longer job, within a server's memory."""
    learns_a: bool | None = None
    """Whether LoRA's A learns in the offices' layers above the first, as B does."""
    lora_targets: Annotated[tuple[str, ...], Meta(min_length=1)] | None = None
    """The matrices to adapt, by the ends of their names, such as ["q_proj"]. Unset is all."""
    precision: Literal["auto", "fp32", "bf16"] = "auto"
    """`auto` rounds the arithmetic to 16 or 8 bits where a probe shows no harm."""
    rehearsal: Annotated[float, Meta(ge=0, le=100)] | None = None
    """The weight of the public text that keeps general skills. 0 turns it off. It is 0.25 for a
    model with its own chat template, and 1 for another whose job has hardly any prose."""
    cover: Count | msgspec.UnsetType = msgspec.UNSET
    """The fewest tokens in a merge, for each unit of rank. A job can only raise it."""
    start_from: str | None = None
    """The folder of a LoRA adapter to go on from, with its chat template. The cut may differ, and
    the rank may be larger."""
    start_digest: Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")] | None = None
    """Filled in from that adapter."""
    start_rank: Annotated[int, Meta(ge=1, le=1024)] | None = None
    """Likewise."""
    start_is_export: bool | msgspec.UnsetType = msgspec.UNSET
    """Filled in: whether splitlap exported it, so that offices may have taught it."""
    start_taught: tuple[Taught, ...] | msgspec.UnsetType = msgspec.UNSET  # see records/learnt.py
    """Filled in: what each office taught it."""
    start_text: StartText | msgspec.UnsetType = msgspec.UNSET  # see learning/start_text.py
    """Filled in: its chat templates and generation settings."""
    start_offices: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    """Filled in: those that taught it or its base, if `start_taught` does not name all."""
    start_recited: int | msgspec.UnsetType = msgspec.UNSET
    """Filled in: the offices whose text it, its base or an ancestor was found to recite."""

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
    """`async` overlaps. `sync` is lockstep, with K = 0."""
    epochs: Annotated[int, Meta(ge=1, le=100_000)] = 1
    """Passes over the offices' text."""
    # 3 took exact fees from 89% to 100% right. It is off because it costs the prose a little, and
    # multiplies the passes that offices must allow. Turn it on for a few hundred exact answers
    # among much prose: journal/exact-answers.md.
    chat_epochs: Annotated[int, Meta(ge=1, le=100)] = 1
    """Passes over the chats in each epoch. It multiplies the epochs that offices must allow."""
    rounds: Annotated[int, Meta(ge=0, le=MOST_ROUNDS)] | msgspec.UnsetType = msgspec.UNSET
    """The most rounds in which an office repeats wrong answers. Unset is the highest. With 0, a
    job that has exact answers should set `max_lag = 0`."""
    # "new" gains the cost of all that the starting model has learnt. It is off since the old text
    # then fades a little. Turn it on for a regular update of a model: journal/new-text.md.
    text: Literal["all", "new"] = "all"
    """`new` teaches only what `model.start_from` has not learnt, with some replay."""
    replay: Annotated[float, Meta(ge=0, le=100)] | msgspec.UnsetType = msgspec.UNSET
    """With `new`, the old text that each office mixes in, as a share of its new text. Unset, it is
    at least 0.75."""
    feedback_beta: Positive | msgspec.UnsetType = msgspec.UNSET  # see learning/preference.py
    """DPO's and KTO's beta, 0.1 if unset. A larger one holds the model closer to its start."""
    expected_tokens: Count | msgspec.UnsetType = msgspec.UNSET
    """One epoch's tokens once all offices have come. The job is sized for at least these."""
    max_tokens: Count | None = None
    """Ends the job at a checkpoint, once so many are learnt."""
    max_seconds: Positive | None = None
    """Likewise. Seconds count only while it trains."""
    sequence_length: Length | None = None
    """The most tokens in a sequence, up to 8,192 if it is derived. Each answer must fit in one with
    its question."""
    prose_length: Length | None = None
    """Tokens in a sequence of prose or of short chats: `sequence_length` if you set that, and
    otherwise 512."""
    micro_batch: Annotated[int, Meta(ge=1, le=1024)] = 1
    """Sequences in one trip."""
    batch: Count | None = None
    """Micro-batches in a server version. A larger one keeps more servers busy, and learns less from
    a token."""
    merge_every: Count | None = None
    """Server versions between merges of the shared block."""
    learning_rate: Positive | None = None
    """After a short warm-up. A batch with few tokens to learn takes a shorter step."""
    server_learning_rate: NonNegative | None = None
    """For the server block only. 0 freezes it."""
    weight_scale: Positive | msgspec.UnsetType = msgspec.UNSET  # see step_size.py
    """Lengthens that shorter step, up to the whole rate, for a model with large weights."""
    steady_boost: Annotated[int, Meta(ge=1, le=MOST_BOOST)] | None = None  # see soap.py
    """How many times longer SOAP's step may be along a gradient that stays the same. With it, a
    rate that was chosen for Adam learns about as quickly as with Adam."""
    schedule: Literal["constant", "cosine", "linear"] | None = None
    """`linear` falls to a fiftieth over the last four fifths of the job, `cosine` to a tenth."""
    optimizer: str | None = None
    """`soap` (the usual one), `adam`, `muon`, plain `sgd`, or one that a package adds."""
    weight_decay: NonNegative = 0
    """As in AdamW, on both blocks' matrices."""
    max_staleness: Annotated[int, Meta(ge=0, le=10_000)] | None = None
    """K: the oldest update that may be applied, in versions. It is 10 to 32 if it is derived."""
    max_lag: Annotated[int, Meta(ge=0, le=64)] | None = None
    """By how many versions the weights of a server's gradient may trail those that it joins, within
    K. At 0 every such gradient is exact, and busy servers wait at each version."""
    window: Annotated[int, Meta(ge=1, le=MOST_WINDOW)] | None = None
    """The most micro-batches in flight for each office. In async mode, at most K + 1."""
    correction: str = "refresh"
    """For stale gradients: `refresh`, `precondition`, `none`, or one that a package adds. The
    second and third learn far less. With no refresh a gradient's lag is its age, so no `max_lag`
    is derived, and one below K brings the refresh back."""
    held_out_batches: Annotated[int, Meta(ge=0, le=1024)] | None = None
    """Held-out micro-batches that each office scores. 0 turns scoring off, but for one check of the
    last checkpoint."""
    answer_tokens: Annotated[int, Meta(ge=0, le=2**27)] | None = None  # see answer_weights.py
    """A micro-batch's short answers are weighted up towards this many tokens, so that prose does
    not drown them. 0 weighs all tokens alike."""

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
        bounds_lag = self.max_lag is not None and self.max_lag < self.bound
        return bounds_lag or parts.correction(self.correction).refreshes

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
    """How tensors are coded."""
    bits: tuple[Bits, Bits, Bits, Bits] | None = None
    """Bits a value for tensors 1 to 4, under the compact codec. Usually 4, 4, 4 and 2."""
    predicted: tuple[str, ...] | None = None
    """The offices whose links would hold the job up, and so send a smaller, slower code."""
    drafted: tuple[str, ...] | msgspec.UnsetType = msgspec.UNSET
    """Where offices compute the whole head for busy servers, those that have no time to."""


class Server(Section, frozen=True):
    given_mib: Positive | msgspec.UnsetType = field(default=msgspec.UNSET, name="memory_mib")
    """Each server's budget for trips, kept graphs, anchors and checkpoints. The model and its
    optimizer are extra. Unset, it is 4,096, or more for a large model."""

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
    """A new job starts when all offices are there, or this long after the last one arrived."""
    patience_seconds: Positive = 30
    """An office that holds credit this long without progress is cut off for a moment."""
    grace_seconds: Positive = 7 * 24 * 3600
    """An office that is absent this long is no longer waited for. It may rejoin."""
    # "approved" lets the operator evaluate a model before any office has it. It is off because each
    # job then waits for `approve`. Turn it on where a bad model must not get out:
    # journal/life-cycle.md.
    fetch: Literal["ended", "approved"] = "ended"
    """When offices may fetch the model. `approved` waits for `splitlap approve`."""
    memory_mib: Positive = 4096
    """The memory of an office that a derived cut and window may count on."""
    only: Patterns | msgspec.UnsetType = msgspec.UNSET  # see selection.py
    """Names or glob patterns of the offices in this job. Unset is all."""


class Checkpoint(Section, frozen=True):
    every_seconds: Positive | None = None
    """The time between checkpoints. Unset, it is 30, or more for a large or slow one."""
    every_versions: Count | None = None
    """Instead of the seconds, or as well if both are given."""
    keep: Annotated[int, Meta(ge=2, le=MOST_KEPT)] = 3
    """The newest ones. The best is kept too."""


class Link(Section, frozen=True):
    client: str | int
    mbps: Positive | None = None
    rtt_ms: NonNegative | None = None
    loss_percent: Percent | None = None


class Local(Section, frozen=True):
    data: str | None = None
    """A folder with one sub-folder for each office, or one file to deal out."""
    pseudonymise: bool = True
    """False gives each office `--keep-names`."""
    detector: str | None = None
    """A folder with the detector of names, for a machine that cannot reach the hub."""
    servers: Annotated[int, Meta(ge=1, le=64)] = 2
    """Their number."""
    server_cores: Count | None = None
    """The cores of each server. Unset, the servers share half of the machine."""
    device: Literal["cpu", "cuda"] = "cpu"
    """For the servers."""
    clients: Annotated[int, Meta(ge=1, le=2000)] | None = None
    """Offices to deal one file to, 8 if unset."""
    skew: Annotated[float, Meta(ge=0, le=10)] = 0.7
    """The Zipf exponent of their shares."""
    mbps: Positive | Annotated[tuple[Positive, ...], RANGE] = (20, 50)
    """Each office's link, each way: a number, or a range that is drawn from once for each."""
    rtt_ms: NonNegative | Annotated[tuple[NonNegative, ...], RANGE] = (80, 300)
    """Likewise."""
    loss_percent: Percent | Annotated[tuple[Percent, ...], RANGE] = (0, 1)
    """Likewise."""
    link: tuple[Link, ...] = ()
    """Tables of `client` (a name or number) and any of those three keys, for one office."""
    # "packet" gains real loss, without which a full link looks 4% or more too quick. It is off
    # because it needs root. Turn it on for figures that depend on the links: journal/shapers.md.
    shaper: Literal["stream", "packet", "none"] = "stream"
    """`stream` imitates packet loss. `packet` has real loss, and needs root."""
    tier_mbps: Positive = 1000
    """Between servers, under the packet shaper."""
    tier_rtt_ms: NonNegative = 1
    """Likewise."""
    tier_loss_percent: Percent = 0.01
    """Likewise."""
    registry: Literal["sqlite", "etcd"] = "sqlite"
    """`etcd` starts three members."""
    sites: Annotated[int, Meta(ge=1, le=64)] | msgspec.UnsetType = msgspec.UNSET
    """Divides the servers, in order, into this many equal sites."""
    test_data: str | msgspec.UnsetType = msgspec.UNSET
    """A test folder for every office, or one with a sub-folder for each that has its own."""


class Job(Section, frozen=True):
    model: Model
    seed: Annotated[int, Meta(ge=0, le=2**62)] = 1
    """Of the first adapters, the data's order, and a local run's deal and links."""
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
            own_name = (client,) if client in self.wire.predicted else ()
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
    def server_rate(self) -> float:
        own = self.train.server_learning_rate
        return self.rate if own is None else own

    @property
    def fewest_merged(self) -> int:
        """Micro-batches in a step of the shared client block.

        They must hide both a list of rare words and, by `model.cover`, the text itself. Until
        an upgrade from 0.4.0 has ended a job has no such key, and under SGD no cover at all.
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
        """Those in the job's last step, beside servers that cannot fill a thin sum with noise."""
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
