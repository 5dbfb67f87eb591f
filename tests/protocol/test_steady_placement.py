"""Noise in the servers' paces moves few offices, and a lasting difference still does."""

from random import Random
from statistics import fmean

import pytest

from splitlap.protocol.leader.placement import Placement
from splitlap.protocol.status import ClientLoad, ServerLoad
from splitlap.protocol.tier_messages import Report

SERVERS = ["a", "b", "c", "d"]
TRIPS = {f"office-{n}": (n + 1) ** -0.7 for n in range(100)}
# Small offices have deep cuts, and each trip has a cost that the leader knows nothing of.
WEIGHTS = {name: trips * max(0.15, min(1, 2 * trips)) for name, trips in TRIPS.items()}
COSTS = {name: WEIGHTS[name] + 0.15 * trips for name, trips in TRIPS.items()}


def run(seed, seconds, slowness=lambda server, now: 1):
    """Returns the times of the moves, and each second's busiest server over a perfect spread."""
    draws, placement = Random(seed), Placement(SERVERS)
    owners = {name: SERVERS[number % 4] for number, name in enumerate(TRIPS)}
    noise, moves, peaks = dict.fromkeys(SERVERS, 0), [], []
    for now in range(seconds):
        loads = []
        for server in SERVERS:
            own = [name for name in owners if owners[name] == server]
            noise[server] = 0.8 * noise[server] + draws.gauss(0, 0.1)
            loads.append(sum(map(COSTS.get, own)) * slowness(server, now))
            pace = loads[-1] / (sum(map(WEIGHTS.get, own)) or 1) * 2.7 ** noise[server]
            load = ServerLoad(busy_share=1, seconds_per_micro_batch=pace)
            placement.take_report(server, Report(load, dict.fromkeys(own, ClientLoad())), now)
        speed = sum(1 / slowness(server, now) for server in SERVERS)
        peaks.append(max(loads) * speed / sum(COSTS.values()))
        for name, server in placement.moves(owners, WEIGHTS.get, now) if now > 3 else ():
            owners[name] = server
            placement.arrived(name)
            moves.append(now)
    return moves, peaks


@pytest.mark.parametrize("seed", range(5))
def test_offices_settle_under_noisy_paces(seed):
    moves, peaks = run(seed, 900)
    assert sum(at > 300 for at in moves) < len(TRIPS) / 5
    assert fmean(peaks[300:]) < 1.15


def test_a_server_that_stays_at_half_speed_loses_work():
    _, peaks = run(0, 600, lambda server, now: 2 if server == "d" and now > 300 else 1)
    assert fmean(peaks[480:]) < 0.85 * peaks[301]
