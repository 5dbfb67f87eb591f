"""Jobs whose offices have chats, under faults or with hours and late consents.

Besides the referee's promises, only an office with vouched answers teaches again, within its terms
and with no lag. The job must not end while a round could help, nor wait where none can.
"""

from collections import Counter
from dataclasses import replace
from random import Random
from typing import Any, get_args

from simulator.absences import OfficeHours, draw_absences
from simulator.answers import Answers
from simulator.referee import require
from simulator.scenario import OfficeSpec, Scenario, draw, draw_with_lag
from simulator.world import Result, World
from splitlap.job import MOST_ROUNDS, with_settings
from splitlap.protocol.ledger import ROUND_EPOCHS

LONGEST_IGNORED_SECONDS = 30  # from an awaited office's return to the end of that wait


def simulate_rounds(seed: int) -> Result:
    drawn = [draw_absences, draw, draw_absences, draw_with_lag][seed % 4](seed)
    rng = Random(f"rounds {seed}")
    job = with_settings(drawn.job, [f"train.rounds={rng.choice([2, MOST_ROUNDS, MOST_ROUNDS])}"])
    scenario = replace(drawn, job=job, offices=tuple(with_chats(x, rng) for x in drawn.offices))
    return run_with_rounds(World(scenario) if seed % 2 else OfficeHours(scenario))


def with_chats(spec: OfficeSpec, rng: Random) -> OfficeSpec:
    return replace(
        spec,
        chats=min(spec.per_epoch, rng.choice([0, 3, 12, 12])),
        answers=rng.choice([*get_args(Answers), "slow", "slow"]),
        most_rounds=rng.choice([0, 1, MOST_ROUNDS, MOST_ROUNDS, MOST_ROUNDS]),
    )


def run_with_rounds(world: World) -> Result:
    _Waits(world).check()
    result = world.run()
    check_trips(world.scenario, result)
    _check_ending(world.scenario, result)
    return result


class _Waits:
    def __init__(self, world: World) -> None:
        self._world = world
        self._ignored: Counter[str] = Counter()  # seconds

    def check(self) -> None:
        tier = self._world.tier
        tier.process.after(1, self.check)
        if tier.generation is None or not hasattr(tier.generation, "leader"):
            return
        leader, saved = tier.generation.leader, self._world.referee.newest.client
        for spec in self._world.scenario.offices:
            if leader.finished or spec.name not in leader.measures.owing_rounds:
                del self._ignored[spec.name]
                continue
            lessons = leader.history.rounds.numbers(spec.name)
            is_cut_short = lessons and any((spec.name, seq) not in saved for seq in lessons[-1])
            has_turn = len(lessons) < spec.most_rounds or is_cut_short
            can_gain = spec.chats and spec.answers != "free-form" and has_turn
            require(can_gain, "progress", "{} is awaited for a round in vain", spec.name)
            is_seen = tier.generation.is_running and spec.name in leader.directory.owners
            self._ignored[spec.name] += is_seen and not self._world.scenario.faults
            is_brief = self._ignored[spec.name] < LONGEST_IGNORED_SECONDS
            require(is_brief, "progress", "{} is awaited though it is here", spec.name)


def check_trips(scenario: Scenario, result: Result) -> None:
    specs, most = {each.name: each for each in scenario.offices}, scenario.job.train.most_rounds
    events = [each for log in result.events.values() for each in log]
    refreshing = {each["generation"] for each in events if each.get("refreshes")}
    for event in events:
        if event["event"] != "apply" or event["epoch"] < ROUND_EPOCHS:
            continue
        spec, round_ = specs[event["client"]], event["epoch"] - ROUND_EPOCHS
        is_allowed = round_ <= min(most, spec.most_rounds) and event["index"] < spec.chats
        require(is_allowed, "private", "{} taught beyond its terms", spec.name)
        require(spec.answers != "free-form", "progress", "{} had a round in vain", spec.name)
        has_lag = event.get("lag") and event["generation"] in refreshing
        require(not has_lag, "fresh", "a round's gradient lagged: {}", event)


def _check_ending(scenario: Scenario, result: Result) -> None:
    status, referee = result.status, result.referee
    if status.ending != "complete" or scenario.job.train.has_limit:
        return
    calls = {x["client"]: x["round"] for x in _rounds(result)}
    offices = {each.name: each for each in status.clients}
    for spec in scenario.offices:
        own, most = offices.get(spec.name), min(spec.most_rounds, scenario.job.train.most_rounds)
        if not (own and own.answers) or own.fault or spec.name in referee.gone:
            continue
        is_owed = own.answers.wants_round and calls.get(spec.name, 0) < most
        require(not is_owed, "complete", "the job ended while {} wanted a round", spec.name)


def _rounds(result: Result) -> list[dict[str, Any]]:
    events = (each for log in result.events.values() for each in log if each["event"] == "round")
    return sorted(events, key=lambda each: each["round"])
