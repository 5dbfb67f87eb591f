"""A shard that passes over its idle sessions decides as one that visits them all."""

from random import Random

import pytest

from simulator.scenario import draw
from simulator.world import World
from splitlap.protocol.shard.idle import Idle
from splitlap.protocol.shard.line import Line


def history(seed):
    (world := World(draw(seed))).run()
    return world.referee.events


@pytest.mark.parametrize("seed", range(20))
def test_every_log_is_the_same_if_no_session_is_ever_idle(seed, monkeypatch):
    usual = history(seed)
    monkeypatch.setattr(Idle, "settle", lambda *_: None)
    assert history(seed) == usual


def test_a_line_gives_its_highest_whatever_was_moved_or_removed():
    draws, line, priorities = Random(0), Line(), {}
    for _ in range(5000):
        item, move = draws.randrange(30), draws.random()
        if move < 0.8:
            priorities[item] = draws.randrange(9)
            line.put(item, priorities[item], item)
        elif move < 0.95:
            priorities.pop(item, None)
            line.discard(item)
        elif priorities:
            first = min(priorities, key=lambda each: (-priorities[each], each))
            assert (line.highest(), line.pop()) == (priorities.pop(first), first)
        assert len(line) == len(priorities)
