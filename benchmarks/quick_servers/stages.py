"""Notes how long each trip spends in each stage, from what a shard is told and what it does."""

from collections.abc import Callable
from itertools import pairwise

from splitlap.protocol import messages as m
from splitlap.protocol.effects import Effect
from splitlap.protocol.shard.core import Shard
from splitlap.protocol.shard.effects import ToClient
from splitlap.protocol.shard.pipeline import Pass

STAGES = "answer", "forward queue", "forward", "turnaround", "backward queue", "backward"


def note_stages(note: Callable[[float, str, list[float]], None]) -> None:
    """Calls `note` at each Result with the time, the office and the seconds of `STAGES`."""
    take, poll = Shard.from_client, Shard.poll
    stamps: dict[tuple[str, int], dict[int, float]] = {}

    def from_client(shard, link, client, message, now, *more) -> None:
        session = shard.sessions.get(link)
        if isinstance(message, m.Activation) and session and session.credited_at:
            stamps[client, message.seq] = {0: session.credited_at[0], 1: now}
        elif isinstance(message, m.Gradient) and (client, message.seq) in stamps:
            stamps[client, message.seq][4] = now
        take(shard, link, client, message, now, *more)

    def polled(shard: Shard, now: float) -> list[Effect]:
        effects = poll(shard, now)
        for effect in effects:
            match effect:
                case Pass(kind, trips):
                    for trip in trips:
                        stamps[trip.session.client, trip.seq][2 if kind == "forward" else 5] = now
                case ToClient(link, m.Output(seq)) if link in shard.sessions:
                    stamps[shard.sessions[link].client, seq][3] = now
                case ToClient(link, m.Result(seq)) if link in shard.sessions:
                    client = shard.sessions[link].client
                    own = stamps.pop((client, seq))
                    if len(own) == len(STAGES):  # or another server ran one of its passes
                        times = [*(own[at] for at in range(len(STAGES))), now]
                        note(now, client, [b - a for a, b in pairwise(times)])
        return effects

    Shard.from_client, Shard.poll = from_client, polled
