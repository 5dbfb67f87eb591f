"""A round's step takes about one pass and one exchange, on the simulator's clock."""

import pytest
from test_protocol_scenarios import events

from benchmarks.paced_tier import SLOWNESS
from benchmarks.studies.round_pace import Case, measure
from simulator.mixed import simulate_mixed
from simulator.scenario import TOKENS, OfficeSpec, Scenario, make_job
from simulator.world import World
from splitlap.job import Train


@pytest.mark.parametrize(("pupils", "batch"), [(24, 8), (1, 1), (1, 2)])
def test_a_step_waits_for_one_pass_of_the_slowest_server(pupils, batch):
    """A lone pupil's server has to borrow lanes for that."""
    case = Case(offices=40, pupils=pupils, batch=batch, versions=15)
    pace = measure(case)
    assert pace.seconds < case.step + 1.4 * max(SLOWNESS) * case.trip
    assert (pace.trips, pace.most_lag) == (batch, 0)
    assert 6 <= pace.anchors <= case.servers


def test_no_step_waits_for_a_server_that_two_usual_passes_would_outrun():
    case = Case(offices=40, pupils=32, straggler=2.9, versions=15)
    assert measure(case).seconds < case.step + 0.7 * case.straggler * case.trip


def test_a_round_with_a_batch_of_one_takes_on_no_trips_that_would_only_wait():
    assert simulate_mixed(1158).status.ending == "complete"


class TwoShifts(World):
    """Odd and even offices take turns, each for less time than their round needs."""

    def __init__(self, scenario, seconds):
        self._awake = 1
        super().__init__(scenario)
        self._change(seconds)

    def _ensure_running(self, spec):
        if self.scenario.offices.index(spec) % 2 == self._awake:
            super()._ensure_running(spec)

    def _change(self, seconds):
        self._awake = 1 - self._awake
        for spec in self.scenario.offices:
            for office in self._running(spec.name):
                office.kill()
            self._ensure_running(spec)
        self._after(seconds, self._change, seconds)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="no shift has checked the weights that the last one left, so none teaches in vain",
)
def test_short_shifts_give_noisy_labels_no_more_rounds_than_offices_that_stay():
    offices = tuple(OfficeSpec(f"client-{n}", 40, chats=40, answers="noisy") for n in range(4))
    job = make_job(Train(sequence_length=TOKENS, batch=8), every_seconds=5)
    scenario = Scenario(job, offices, server_compute=0.3, step_compute=0.3)

    def most_rounds(world):
        return max(each["round"] for each in events(world.run(), "round"))

    assert most_rounds(TwoShifts(scenario, 33)) <= 1 + most_rounds(World(scenario))
