"""What the leader tells the operator about a job. Counts only, never text or tensors."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from splitlap.job.choices import Choices
from splitlap.planning.profiles import Whole
from splitlap.protocol.answers import Standing
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.scorecard import Scorecards

Seconds = Annotated[float, Meta(ge=0, le=1e12)]  # JSON has no NaN, and an office may send one
Ending = Literal["complete", "incomplete", "limit", "stopped", "diverged", "failed"]
LateScoring = Literal["under way", "awaits offices"]
Step = Literal["model", "check", "text", "layers"]  # of getting ready to train
LAST_ENDINGS = ("complete", "incomplete", "limit")  # after the others, offices await a resume
# "data plan" is only in the status files of release 0.1.0.
Stage = Literal[
    "client compute", "upload", "download", "round trips", "servers", "versions", "room for graphs",
    "exchange between servers", "data plan",
]  # fmt: skip


class ClientLoad(Struct, frozen=True):
    """An office's own measurements: seconds for one micro-batch in each stage, and its link."""

    compute_seconds: Seconds = 0
    upload_seconds: Seconds = 0
    download_seconds: Seconds = 0
    rtt_seconds: Seconds = 0
    trip_seconds: Seconds = 0  # from one finished trip to the next

    @property
    def slowest_stage_seconds(self) -> float:
        return max(self.compute_seconds, self.upload_seconds, self.download_seconds)


class ServerLoad(Struct, frozen=True):
    """Counts are since the generation began."""

    held_bytes: int = 0
    peak_held_bytes: int = 0
    budget_bytes: int = 0
    rss_bytes: int = 0
    wire_bytes: int = 0
    busy_share: float = 0
    seconds_per_micro_batch: float = 0
    refused: int = 0
    dropped_stale: int = 0
    abandoned: int = 0
    ages: dict[int, int] = {}  # age of an applied update: how many
    merge_ages: dict[int, int] = {}  # the same for the shared client block, in merges


class TooLong(Struct, frozen=True):
    """The chats that an office skipped for their length."""

    chats: Whole = 0
    needed: Whole = 0  # the `train.sequence_length` that would hold them all


class Activity(Struct, frozen=True):
    """One word of a fixed few and two round numbers, which cannot hold an office's text."""

    step: Step
    percent: Annotated[int, Meta(ge=0, le=100)] | None = None
    seconds_left: Annotated[int, Meta(ge=0, le=2**40)] | None = None


class Sighting(Struct, frozen=True):
    """What a server last saw of an office or a server. Times are Unix seconds."""

    at: float = 0
    release: str = ""
    address: str = ""
    enrolled_at: float | None = None
    enrolled_from: str = ""
    serial: str = ""  # of the invite that the enrolment and the certificate stem from
    expires_at: float | None = None
    event: Literal["", "starting", "came", "left", "refused", "failed"] = ""  # the last
    process: str = ""  # the server's, that it came to
    reason: str = ""  # why it last left, failed or was refused
    hours: Ranges | None = None  # minutes from Monday 00:00
    utc_offset: int = 0
    too_long: TooLong = TooLong()
    job: str = ""  # in which it skipped those
    activity: Activity | None = None  # while it gets ready to train
    timer: str = ""  # what an office's upgrade timer last reported
    by: str = ""  # the server whose clock gave `at`
    ailment: str = ""  # what a server finds wrong with its own machine
    strays: tuple[str, ...] = ()  # its copies that the registry does not list


# The leader knows the first nine. The rest are from the roster and the sightings.
OfficeState = Literal[
    "invited", "training", "waiting", "absent", "done", "departed", "paused", "removed", "ready",
    "preparing", "sleeping", "refused", "failed", "expired", "revoked", "left", "declined",
    "excluded", "standby",
]  # fmt: skip


class ClientStatus(Struct):
    name: str
    state: OfficeState
    server: str | None
    saved: int
    micro_batches: int
    load: ClientLoad
    grace_seconds_left: float | None = None  # while the job waits for it
    retired: int = 0  # micro-batches that were declined too often
    fault: str = ""  # why it was paused, until a checkpoint has new work of its own
    loss_before: float | None = None  # on its own held-out text
    loss_after: float | None = None
    seen: Sighting | None = None
    why: str = ""  # it is not training
    expires_at: float | None = None  # its invite, or else its certificate
    returns_at: float | None = None  # while it sleeps
    too_long: TooLong = TooLong()
    answers: Standing | None = None  # if it teaches chats


class ServerStatus(Struct):
    name: str
    clients: int
    slow: bool
    load: ServerLoad
    state: Literal["serving", "idle", "starting", "invited", "dead", "revoked"] = "serving"
    seen: Sighting | None = None
    why: str = ""  # it is not serving


class LossPoint(Struct):
    checkpoint: int
    tokens: int
    seconds: float
    loss: float


class Status(Struct, kw_only=True):
    mode: str
    model: str = ""
    data: str = ""  # the name of a run's file or folder
    began_at: float | None = None
    has_limit: bool = False
    chosen: Choices = {}  # empty until the job has begun
    time: float = 0  # Unix seconds, when the leader made it
    ending: Ending | None = None
    is_doubted: bool = False  # its model waits for the operator's check, and `notice` says why
    scoring: LateScoring | None = None  # of a job that has stopped. Its model is withheld meanwhile
    notice: str = ""  # why nothing is being saved, whom the job waits for, or why it ended
    leader: str = ""
    generation: int = 0
    rollbacks: int = 0
    salvages: int = 0
    version: int = 0
    checkpoint: int = 0
    saved: int = 0
    micro_batches: int = 0
    tokens_saved: int = 0
    progress: float = 0  # 0 to 1
    seconds: float = 0
    seconds_left: float | None = None
    tokens_per_second: float = 0
    bottleneck: Stage | None = None
    model_checkpoint: int = (
        0  # that an ending chose. Its losses, scores and answers are of that one
    )
    loss_before: float | None = None
    loss_after: float | None = None
    losses: list[LossPoint] = []
    scores: Scorecards = Scorecards()
    clients: list[ClientStatus] = []
    servers: list[ServerStatus] = []

    def answers_by_office(self) -> dict[str, Standing]:
        return {each.name: each.answers for each in self.clients if each.answers}

    @property
    def curve_start(self) -> float | None:
        """What the newest point compares with. `loss_before` covers only those who scored last."""
        return self.losses[0].loss if self.losses else self.loss_before

    @property
    def loss_span(self) -> tuple[float | None, float | None]:
        """The loss before and after.

        The curve is chained from samples, so an ended job's whole scores take its place.
        """
        if self.ending or not self.losses:
            return self.loss_before, self.loss_after
        is_outdated = self.checkpoint and not self.losses[-1].checkpoint
        return self.losses[0].loss, None if is_outdated else self.losses[-1].loss
