"""The job file: its keys, their limits and their defaults."""

import tomllib
from collections.abc import Iterable
from operator import attrgetter
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, field
from msgspec.structs import replace

from splitlap.errors import UserError

FULL_LEARNING_RATE = 2e-5  # the default for LoRA makes whole layers diverge
MOST_KEPT = 2000  # checkpoints: the commit record lists them, and etcd limits its size

Count = Annotated[int, Meta(ge=1, le=2**40)]
Positive = Annotated[float, Meta(gt=0, le=1e12)]
NonNegative = Annotated[float, Meta(ge=0, le=1e12)]
Percent = Annotated[float, Meta(ge=0, lt=100)]
Bits = Annotated[int, Meta(ge=1, le=8)]
# Not tuple[X, X]: msgspec crashes on a fixed-length tuple in a union with a bounded number.
RANGE = Meta(min_length=2, max_length=2)


class Section(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class Model(Section, frozen=True):
    name: str
    client_layers: Count = 1
    adapter: Literal["lora", "full"] = "lora"
    lora_rank: Annotated[int, Meta(ge=1, le=1024)] = 16
    precision: Literal["auto", "fp32", "bf16"] = "auto"


class Train(Section, frozen=True):
    mode: Literal["async", "sync"] = "async"
    epochs: Annotated[int, Meta(ge=1, le=100_000)] = 1
    max_tokens: Count | None = None
    max_seconds: Positive | None = None
    sequence_length: Annotated[int, Meta(ge=2, le=131_072)] = 128
    micro_batch: Annotated[int, Meta(ge=1, le=1024)] = 1
    batch: Count | None = None
    learning_rate: Positive = 5e-4
    server_learning_rate: NonNegative | None = None
    schedule: Literal["constant", "cosine"] = "constant"
    optimizer: Literal["adam", "sgd"] = "adam"
    max_staleness: Annotated[int, Meta(ge=0, le=10_000)] = 10
    window: Annotated[int, Meta(ge=1, le=1024)] | None = None
    correction: Literal["refresh", "precondition", "none"] = "refresh"
    held_out_batches: Annotated[int, Meta(ge=0, le=1024)] = 8

    @property
    def bound(self) -> int:
        """K. Synchronous mode is K = 0."""
        return 0 if self.mode == "sync" else self.max_staleness

    @property
    def has_limit(self) -> bool:
        """Whether tokens or seconds may end the job before its data does."""
        return bool(self.max_tokens or self.max_seconds)

    @property
    def most_in_flight(self) -> int:
        window = self.window or (1 if self.mode == "sync" else 6)
        # A client updates after each trip, so its oldest gradient is window - 1 versions old.
        return min(window, self.bound + 1) if self.bound else window


class Wire(Section, frozen=True):
    codec: Literal["compact", "bf16", "fp32"] = "compact"
    bits: tuple[Bits, Bits, Bits, Bits] | None = None


class Server(Section, frozen=True):
    memory_mib: Positive = 4096


class Clients(Section, frozen=True):
    gather_seconds: NonNegative = 60
    patience_seconds: Positive = 30
    grace_seconds: Positive = 7 * 24 * 3600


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
    servers: Annotated[int, Meta(ge=1, le=64)] = 2
    server_cores: Count | None = None
    device: Literal["cpu", "cuda"] = "cpu"
    clients: Annotated[int, Meta(ge=1, le=2000)] | None = None
    skew: Annotated[float, Meta(ge=0, le=10)] = 0.7
    mbps: Positive | Annotated[tuple[Positive, ...], RANGE] = (20, 50)
    rtt_ms: NonNegative | Annotated[tuple[NonNegative, ...], RANGE] = (80, 300)
    loss_percent: Percent | Annotated[tuple[Percent, ...], RANGE] = (0, 1)
    link: tuple[Link, ...] = ()
    shaper: Literal["stream", "packet", "none"] = "stream"
    tier_mbps: Positive = 1000
    tier_rtt_ms: NonNegative = 1
    tier_loss_percent: Percent = 0.01
    registry: Literal["sqlite", "etcd"] = "sqlite"


class Job(Section, frozen=True):
    model: Model
    seed: Annotated[int, Meta(ge=0, le=2**62)] = 1
    train: Train = field(default_factory=Train)
    wire: Wire = field(default_factory=Wire)
    server: Server = field(default_factory=Server)
    clients: Clients = field(default_factory=Clients)
    checkpoint: Checkpoint = field(default_factory=Checkpoint)
    local: Local = field(default_factory=Local)


def load_job(path: Path, settings: Iterable[str] = ()) -> Job:
    """Reads a job file and `KEY=VALUE` settings. Relative paths start at the file's folder."""
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise UserError(f"cannot read the job file {path}: {error.strerror}.") from error
    except (tomllib.TOMLDecodeError, UnicodeDecodeError, RecursionError) as error:
        raise UserError(f"{path} is not UTF-8 TOML: {error}. Correct the file.") from error
    job = _convert(table, settings, str(path))

    def located(name: str) -> Path:
        beside = path.parent / Path(name).expanduser()
        return (beside if beside.exists() else Path(name)).resolve()

    if located(job.model.name).is_dir():
        job = replace(job, model=replace(job.model, name=str(located(job.model.name))))
    if job.local.data is not None:
        job = replace(job, local=replace(job.local, data=str(located(job.local.data))))
    return job


def with_settings(job: Job, settings: Iterable[str]) -> Job:
    return _convert(msgspec.to_builtins(job), settings, "the job")


def complete_job(job: Job, settings: Iterable[str]) -> Job:
    """For a job made in Python, so that its default rate follows its adapter too."""
    table = msgspec.to_builtins(job)
    if job.train.learning_rate is Train().learning_rate:  # the default itself, not an equal choice
        del table["train"]["learning_rate"]
    return _convert(table, settings, "the job")


def require_resumable(saved: Job, new: Job) -> None:
    """Refuses a change to what the saved weights and the ledger's indices depend on."""
    fixed = ["seed", "model.client_layers", "model.adapter", "model.lora_rank", "model.name"]
    fixed += ["train.sequence_length", "train.micro_batch", "train.optimizer", "train.correction"]
    for key in fixed:
        before, after = attrgetter(key)(saved), attrgetter(key)(new)
        if before != after:
            raise UserError(
                f"{key} was {before!r} when this job began and cannot become {after!r}. "
                "Change it back, or start a new job in a new folder."
            )


def _convert(table: dict[str, Any], settings: Iterable[str], source: str) -> Job:
    for setting in settings:
        _apply_setting(table, setting)
    try:
        job = msgspec.convert(table, Job)
    except msgspec.ValidationError as error:
        problem = str(error).replace("`$.", "`")
        raise UserError(f"{source}: {problem}. docs/job-file.md lists the keys.") from error
    if job.model.adapter == "full" and "learning_rate" not in table.get("train", {}):
        return replace(job, train=replace(job.train, learning_rate=FULL_LEARNING_RATE))
    return job


def _apply_setting(table: dict[str, Any], setting: str) -> None:
    key, equals, text = setting.partition("=")
    *sections, name = key.strip().split(".")
    for section in sections:
        table = table.setdefault(section, {})
        if not isinstance(table, dict):
            raise UserError(f"--set {setting}: {section} is not a section of the job file.")
    if not equals:
        raise UserError(f"--set {setting}: write KEY=VALUE, such as train.epochs=2.")
    try:
        table[name] = tomllib.loads(f"value = {text}")["value"]
    except tomllib.TOMLDecodeError:
        table[name] = text  # the shell has eaten the quotes
