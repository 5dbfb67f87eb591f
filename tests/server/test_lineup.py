"""A server that keeps falling silent sits out."""

import asyncio
import time
from types import SimpleNamespace

from splitlap.server.bench import Bench
from splitlap.server.lineup import Lineup


def benched_after(*generations):
    """Each generation is the seconds since its followers were last heard, when it ended."""
    bench, ready = Bench(), asyncio.Event()
    lineup = Lineup(None, {}, bench)
    ready.set()
    for silences in generations:
        heard = {name: time.monotonic() - seconds for name, seconds in silences.items()}
        channels = {name: SimpleNamespace(last_progress=at) for name, at in heard.items()}
        lineup.note_silence(
            {name: SimpleNamespace(ready=ready, channel=each) for name, each in channels.items()}
        )
    return set(bench.reasons())


def test_the_second_silence_benches_a_server():
    assert benched_after({"a": 6, "b": 0}) == set()
    assert benched_after({"a": 6, "b": 0}, {"a": 0, "b": 6}) == set()
    assert benched_after({"a": 6, "b": 0}, {"a": 6, "b": 0}) == {"a"}


def test_a_leader_that_hears_nobody_blames_nobody():
    assert benched_after({"a": 6, "b": 6}, {"a": 6, "b": 6}) == set()
    assert benched_after({"a": 6}, {"a": 6}) == set()
