"""A round's step takes about one pass and one exchange, on the simulator's clock."""

import pytest

from benchmarks.paced_tier import SLOWNESS
from benchmarks.studies.round_pace import Case, measure
from simulator.mixed import simulate_mixed


@pytest.mark.parametrize(("pupils", "batch"), [(24, 8), (1, 1), (1, 2)])
def test_a_step_waits_for_one_pass_of_the_slowest_server(pupils, batch):
    """A lone pupil's server has to borrow lanes for that."""
    case = Case(offices=40, pupils=pupils, batch=batch, versions=15)
    pace = measure(case)
    assert pace.seconds < case.step + 1.4 * max(SLOWNESS) * case.trip
    assert (pace.trips, pace.most_lag) == (batch, 0)
    assert 6 <= pace.anchors <= case.servers


def test_a_round_with_a_batch_of_one_takes_on_no_trips_that_would_only_wait():
    assert simulate_mixed(1158).status.ending == "complete"
