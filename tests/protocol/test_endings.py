"""When a job waits for its checkpoint, and when a server starts again."""

from itertools import product

import pytest

from splitlap.protocol.lifecycle.endings import without_start
from splitlap.protocol.lifecycle.state import Commit, Kept, Reference
from splitlap.protocol.lifecycle.witness import must_restart

START = Reference(5, 1, "0" * 64)


@pytest.mark.parametrize(
    ("awaited", "silent", "lost", "stops"), [*product([False, True], repeat=4)]
)
def test_a_job_fails_unasked_only_if_nobody_can_have_its_start(awaited, silent, lost, stops):
    commit = Commit(checkpoints=(Kept(START, ()),), awaited=(START,) * awaited)
    ending, notice = without_start(commit, ["north"] * silent, lost, stops)
    assert (ending == "failed") == ((lost or stops) and not (awaited or silent))
    assert (ending == "stopped") == (awaited and stops) == ("checkpoint 5" not in notice)


@pytest.mark.parametrize("change", [{"job": "2-abcdef"}, {"turn": 2}, {"recovered_at": 1}])
def test_a_server_restarts_for_another_job_or_a_step_back(change):
    assert must_restart(Commit(), Commit(**change), lost_settings=False)


@pytest.mark.parametrize("lost_settings", [False, True])
def test_it_stays_through_a_recovery_that_keeps_the_derived_settings(lost_settings):
    recovered = Commit(generation=3, resumed_at=1).restored(7)
    assert must_restart(Commit(), recovered, lost_settings) == lost_settings
