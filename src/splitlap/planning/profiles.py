"""What is measured of each machine before a job's first step. Never text, nor a file's name."""

from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

Amount = Annotated[float, Meta(ge=0, le=1e15)]
Whole = Annotated[int, Meta(ge=0, le=2**40)]


class Box(Struct, frozen=True):
    """The machine that a node runs on, which other nodes may share."""

    name: Annotated[str, Meta(max_length=64)]  # a digest, which changes when it boots
    cores: Annotated[tuple[Whole, ...], Meta(max_length=4096)]  # that the node may run on
    cores_used: Amount  # while it was timed
    free_bytes: Amount = 0


class Layer(Struct, frozen=True):
    """What one layer costs for a micro-batch, at one precision."""

    seconds: Amount = 0  # forward and backward
    weight_bytes: Amount = 0
    graph_bytes: Amount = 0  # that it keeps for the backward pass


class Speed(Struct, frozen=True):
    """For one micro-batch. All 0 if the job leaves no choice that it bears on."""

    layer_seconds: Amount = 0
    fixed_seconds: Amount = 0  # the head and the codec
    layer_bytes: Amount = 0
    graph_bytes: Amount = 0
    fixed_bytes: Amount = 0  # the process, the embedding and the head
    lanes: Annotated[int, Meta(ge=1, le=4096)] = 1  # of a server. Its times are for all together
    box: Box | None = None
    int8: Layer | None = None  # if the machine has it. A server's also says that the model bears it

    @property
    def layer(self) -> Layer:
        return Layer(self.layer_seconds, self.layer_bytes, self.graph_bytes)

    def slower(self, layers: float, fixed: float) -> "Speed":
        """Returns it with its two times multiplied."""
        int8 = self.int8 and replace(self.int8, seconds=layers * self.int8.seconds)
        seconds = layers * self.layer_seconds, fixed * self.fixed_seconds
        return replace(self, layer_seconds=seconds[0], fixed_seconds=seconds[1], int8=int8)


class OfficeProfile(Struct, frozen=True):
    per_epoch: Annotated[int, Meta(ge=1, le=2**36)]  # micro-batches
    speed: Speed = Speed()
    upload_bytes_a_second: Amount = 0  # 0: not known
    rtt_seconds: Amount = 0
    name: Annotated[str, Meta(max_length=256)] = ""  # a server fills it in
    tokens: Amount = 0  # with a loss, in an epoch. 0: not known
    trip_tokens: Amount = 0  # of the micro-batches that were counted. A server fills it in
    prose: Annotated[float, Meta(ge=0, le=1)] = 1  # their share. Up to 0.5.0 no office said

    def __post_init__(self) -> None:
        if 0 < self.upload_bytes_a_second < 1:  # every server would divide by it, and overflow
            raise ValueError("no link is that slow")

    def scaled_to(self, trip_tokens: int) -> "OfficeProfile":
        """An estimate, if a `resume` has changed the size of a micro-batch since."""
        if self.trip_tokens in (0, trip_tokens):
            return self
        ratio, speed = trip_tokens / self.trip_tokens, self.speed
        speed = replace(
            speed,
            layer_seconds=ratio * speed.layer_seconds,
            fixed_seconds=ratio * speed.fixed_seconds,
            graph_bytes=ratio * speed.graph_bytes,
        )
        per_epoch = max(1, round(self.per_epoch / ratio))
        return replace(self, per_epoch=per_epoch, speed=speed, trip_tokens=trip_tokens)


class Facts(Struct, frozen=True):
    """All that a job is resolved from."""

    width: int
    layers: int
    learnt_a_rank: int  # weights of one client layer that learn, for each unit of LoRA's rank
    offices: tuple[OfficeProfile, ...]  # one for each on the roster
    servers: tuple[Speed, ...]
    layers_are_alike: bool = True
    assistant: bool = False  # it has general skills to lose
    delicate: bool = False  # noise in tensor 1 biases its gradients, unless that has 8 bits
    longest_input: int = 0  # tokens that the model reads at once. 0: it names no limit
    in_shifts: bool = False  # the offices' hours do not overlap
    weight_size: float = 0  # the root mean square of its layers' matrices. 0: not known
    upgraded: bool = True  # every node knows the newest job keys. See `Rollout.is_upgraded`
    server_room: float | None = None  # bytes of a server's memory beside its model and its budget
