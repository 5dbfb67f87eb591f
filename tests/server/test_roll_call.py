"""A server that runs anchors is not taken for a silent one."""

import threading
from concurrent.futures import Future
from types import SimpleNamespace

import pytest
import torch
from tier_helpers import on_tier

from splitlap.protocol.shard.effects import Anchor, StandIn
from splitlap.protocol.shard.pipeline import Outcome
from splitlap.protocol.tier_messages import Close
from splitlap.server import roll_call
from splitlap.server.stand_ins import StandIns
from splitlap.server.worker import Done, Item


@pytest.mark.parametrize("pools", [False, True])
@pytest.mark.parametrize("offices", [(1, 0, 0), (0, 3, 1)])
def test_the_others_hear_from_a_server_during_each_of_its_anchors_passes(
    monkeypatch, offices, pools
):
    """Each pass lasts until its server has been heard, so without that it never ends."""
    monkeypatch.setattr(roll_call, "CALL_SECONDS", 0.01)

    def step(collective):
        running = []

        def submit(task, weights):
            running.append(future := Future())
            silence = threading.Timer(20, future.set_exception, [TimeoutError("it was silent")])
            future.add_done_callback(lambda _: silence.cancel())
            silence.start()
            return future

        def sum_over_tier(own):
            each = collective.exchange([torch.tensor(own).float()] * 3, [len(own)] * 3)
            if running:
                running.pop().set_result(Done([Outcome(b"target")], torch.ones(1), length=1))
            return each.view(3, -1).sum(0).tolist()

        lanes = SimpleNamespace(count=1, submit=submit)
        stand_ins = StandIns(lanes, lambda _, activation: Item(activation), 0, sum_over_tier)
        idle = [StandIn(str(n), 1, (Anchor(b"a", b""),)) for n in range(offices[collective.rank])]
        close = Close(1, 0, False, None, probes=True, pools_anchors=pools, calls_roll=True)
        return sum_over_tier([7, float(sum(stand_ins.gradients(idle, None, close)))])

    assert on_tier(3, step) == [pytest.approx([21, sum(offices)])] * 3
