"""The leader's actions, offices' states and a trip's stages, each by the reason that it is for."""

from dataclasses import fields
from itertools import pairwise

import pytest

from simulator.scenario import TOKENS, draw, make_job
from simulator.world import simulate
from splitlap.job import Train
from splitlap.protocol.leader.attendance import Attendance
from splitlap.protocol.leader.crew import Crew, OfficeState, Roll
from splitlap.protocol.leader.decision import Action, Situation, decide
from splitlap.protocol.ledger import Record
from splitlap.protocol.shard.session import Stage, Trip

SITUATIONS = [
    ("is_admitting", Action.GRANT),
    ("is_full", Action.STEP),
    ("is_full awaits_link", Action.GRANT),
    ("is_idle has_gradients", Action.STEP),
    ("is_full is_merge_due is_merge_ready", Action.MERGE),
    ("is_full is_merge_due", Action.STEP),
    ("is_full is_merge_due is_merge_ready oldest=7", Action.STEP),
    ("is_full is_merge_due has_uncollected bound=0", Action.COLLECT),
    ("is_full can_save is_save_due", Action.SAVE),
    ("is_full is_save_due", Action.STEP),
    ("may_close_short can_save", Action.SAVE),
    ("is_idle can_save has_absences", Action.SAVE),
    ("is_idle can_save has_work has_uncollected", Action.COLLECT),
    ("is_full can_save is_save_due awaits_link is_late", Action.SAVE),
    ("is_full can_save is_save_due is_late oldest=8", Action.STEP),
    ("is_full can_save is_save_due is_late has_old_steps oldest=8", Action.SAVE),
    ("is_ending is_idle can_save has_work", Action.SAVE),
    ("is_ending is_idle can_save has_absences", Action.WRAP_UP),
    ("is_ending is_idle can_save awaits_scores", Action.GRANT),
    ("is_admitting is_overdue bound=0", Action.WAIT),
]


@pytest.mark.parametrize(("words", "action"), SITUATIONS)
def test_each_situation_has_its_action(words, action):
    facts = {each.name: False for each in fields(Situation)} | {"bound": 8, "oldest": -1}
    for name, _, value in (word.partition("=") for word in words.split()):
        facts[name] = int(value) if value else True
    assert decide(Situation(**facts)) is action


def states(here, away, keep=0.0):
    """Each office has 1,000 micro-batches, or 10 if it is "tiny". The values are those left."""
    job = make_job(Train(sequence_length=TOKENS))
    attendance = Attendance(job, Record())
    attendance.keep = keep
    crew = Crew(job, Record(), attendance)
    crew.take({office: (left, True) for office, left in here.items()})
    work = {x: (left, 10 if x == "tiny" else 1000) for x, left in (here | away).items()}
    crew.follow(Roll(work, 0, set(here), (), (), {}))
    return [(office, state) for state, offices in crew.offices.items() for office in offices]


@pytest.mark.parametrize(
    ("here", "away", "keep", "office", "state"),
    [
        ({"a": 500}, {"b": 500}, 0, "a", OfficeState.TRAINING),
        ({"a": 500}, {"b": 500}, 0, "b", OfficeState.AWAY),
        ({"a": 0, "b": 100}, {}, 0, "a", OfficeState.FINISHED),
        ({"a": 50, "b": 900, "c": 900}, {}, 0, "a", OfficeState.AHEAD),
        ({"a": 1000, "b": 100, "c": 100}, {}, 0, "a", OfficeState.BEHIND),
        ({"a": 500}, {"b": 1000}, 0.5, "a", OfficeState.AT_RESERVE),
        ({"tiny": 10}, {"b": 1000}, 0.5, "tiny", OfficeState.TOO_FEW),
    ],
)
def test_each_office_has_one_state(here, away, keep, office, state):
    assert [own for name, own in states(here, away, keep) if name == office] == [state]


def test_a_trip_goes_through_its_stages_in_order(monkeypatch):
    ways = {}

    def note(trip, name, value):
        if name == "stage":
            ways.setdefault(trip, []).append(value)
        object.__setattr__(trip, name, value)

    monkeypatch.setattr(Trip, "__setattr__", note)
    for seed in 3, 4, 5:  # the first is in lockstep
        simulate(draw(seed))
    assert {step for way in ways.values() for step in pairwise(way)} <= {
        (Stage.ARRIVED, Stage.FORWARD),
        (Stage.FORWARD, Stage.ARRIVED),  # until its outcome is taken
        (Stage.ARRIVED, Stage.AT_OFFICE),
        (Stage.AT_OFFICE, Stage.AWAITS_SLOT),
        (Stage.AT_OFFICE, Stage.AWAITS_LANE),
        (Stage.AWAITS_SLOT, Stage.AWAITS_LANE),
        (Stage.AWAITS_LANE, Stage.BACKWARD),
        (Stage.BACKWARD, Stage.AWAITS_LANE),  # likewise
        (Stage.AWAITS_LANE, Stage.AWAITS_SLOT),  # its version closed without it
        (Stage.AWAITS_SLOT, Stage.ARRIVED),  # it aged here, and has no refresh
        (Stage.AWAITS_LANE, Stage.ARRIVED),
    }
    assert {stage for way in ways.values() for stage in way} == set(Stage)
