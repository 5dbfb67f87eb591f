"""What the leader tells the operator about a job. Counts only, never text or tensors."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

Seconds = Annotated[float, Meta(ge=0, le=1e12)]  # JSON has no NaN, and an office may send one
Ending = Literal["complete", "incomplete", "limit", "stopped", "diverged", "failed"]
# "data plan" is only in the status files of release 0.1.0.
Stage = Literal["client compute", "upload", "download", "round trips", "servers", "data plan"]


class ClientLoad(Struct, frozen=True):
    """An office's own measurements: seconds for one micro-batch in each stage, and its link."""

    compute_seconds: Seconds = 0
    upload_seconds: Seconds = 0
    download_seconds: Seconds = 0
    rtt_seconds: Seconds = 0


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


class ClientStatus(Struct):
    name: str
    state: Literal["invited", "training", "absent", "done", "departed"]
    server: str | None
    saved: int
    micro_batches: int
    load: ClientLoad


class ServerStatus(Struct):
    name: str
    clients: int
    slow: bool
    load: ServerLoad


class LossPoint(Struct):
    checkpoint: int
    tokens: int
    seconds: float
    loss: float


class Status(Struct, kw_only=True):
    mode: str
    time: float = 0  # Unix seconds, when the leader made it
    ending: Ending | None = None
    notice: str = ""  # why nothing is being saved, whom the job waits for, or why it ended
    leader: str = ""
    generation: int = 0
    rollbacks: int = 0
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
    loss_before: float | None = None
    loss_after: float | None = None
    losses: list[LossPoint] = []
    clients: list[ClientStatus] = []
    servers: list[ServerStatus] = []
