"""How far the offices' layers follow a crew while anchors stand for the rest."""

import numpy as np
import pytest
import torch

from splitlap.protocol.shard.effects import StandIn
from splitlap.server.checksums import Term, checksum
from splitlap.server.opposition import LEAST_SHARE, Opposition

SIZE = 20_000


def shares(opposition, cancelled, idle="a", versions=120):
    """Both sides' gradients are as much noise as lesson."""
    draws, found = torch.Generator().manual_seed(0), []
    lesson = torch.randn(SIZE, generator=draws)
    for _ in range(versions):
        noisy = (x * lesson + torch.randn(SIZE, generator=draws) for x in (1, -cancelled))
        crew, anchors = ([Term(checksum(each))] for each in noisy)
        opposition.note(crew, anchors, [StandIn(office, 1, ()) for office in idle])
        found.append(opposition.share)
    return found


@pytest.mark.parametrize(("cancelled", "share"), [(0, 1), (0.5, 0.27), (1, LEAST_SHARE)])
def test_the_step_is_shortened_only_as_far_as_anchors_cancel_the_crew(cancelled, share):
    assert shares(Opposition(list), cancelled)[-1] == pytest.approx(share, rel=0.1)


def test_an_office_that_falls_idle_is_first_taken_to_oppose_by_its_weight():
    opposition = Opposition(list)
    assert shares(opposition, 0, "abc")[0] == LEAST_SHARE
    opposition.note([], [], [])
    assert opposition.share > 0.9
    assert shares(opposition, 0, "abcd", 1) == [pytest.approx(0.75**2, abs=0.01)]


def test_anchors_at_another_server_oppose_this_ones_trips():
    sent, lesson = [], torch.randn(SIZE, generator=torch.Generator())
    other = Opposition(lambda own: sent.append(own) or own)
    this = Opposition(lambda own: np.add(own, sent[-1]).tolist())
    for _ in range(100):
        other.note([], [Term(checksum(-lesson))], [StandIn("a", 1, ())])
        this.note([Term(checksum(lesson))], [], [])
    assert this.share == LEAST_SHARE


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no anchor holds an office's layers")
@pytest.mark.parametrize(("cancelled", "at"), [(0, 0), (1, -1)], ids=["newly idle", "contradicted"])
def test_the_offices_layers_get_more_than_a_64th_of_their_rate(cancelled, at):
    assert shares(Opposition(list), cancelled)[at] > 1 / 64
