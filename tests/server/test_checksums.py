"""Real replicas' sums add up in the audit, and stop doing so at one wrong gradient."""

import random
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import msgspec
import pytest
import torch

from splitlap.job import Job, Model, with_settings
from splitlap.learning.layout import Layout
from splitlap.operator.audit import audit_events
from splitlap.server.checksums import Summed, Term, checksum, step_event
from splitlap.server.replica import Replica

LAYOUT = Layout(tuple("abcd"), ((2048, 16), (16, 2048), (640, 16), (16, 640)))  # sent as bf16
SETTINGS = ["train.optimizer=sgd", "train.max_staleness=2"]
JOB = with_settings(Job(Model("any")), SETTINGS)
STEPS = 6


class Exchange:
    """A collective of threads."""

    def __init__(self, rank, posted, barrier):
        self.rank, self.size, self.device = rank, barrier.parties, "cpu"
        self._posted, self._barrier = posted, barrier

    def exchange(self, outgoing, _sizes, into=None):
        self._posted[self.rank] = outgoing
        self._barrier.wait()
        received = torch.cat([self._posted[rank][self.rank] for rank in range(self.size)])
        self._barrier.wait()
        return received if into is None else into.copy_(received)


def audit_a_tier(seed, times_added):
    """One gradient is added that many times. Merges wait, and the tier restarts from its state."""
    rng = random.Random(seed)
    servers, width = rng.randint(1, 3), rng.choice([None, 128])
    faulty, scale = (rng.randrange(servers), rng.randrange(STEPS)), 10 ** rng.uniform(-8, 6)
    posted, barrier, restart = {}, Barrier(servers, timeout=60), rng.randrange(STEPS)

    def serve(rank):
        tier, noise = Exchange(rank, posted, barrier), torch.Generator().manual_seed(seed + rank)
        replica = Replica(LAYOUT, JOB, tier, torch.zeros(LAYOUT.size), None, shared_width=width)
        for number in range(STEPS):
            if number == restart:
                state = replica.optimizer_state()
                replica = Replica(LAYOUT, JOB, tier, replica.weights, state, shared_width=width)
            terms, sound = [], [1] * int(torch.randint(4, (), generator=noise))
            for times in sound + [times_added] * ((rank, number) == faulty):
                gradient = scale * torch.randn(LAYOUT.size, generator=noise) ** 3
                terms.append(Term(checksum(gradient)))
                replica.accumulate(times * gradient, 64, 1)
            replica.step(8, 0.5)
            fields = step_event(bytes([seed]), "server", number, terms, replica.summed)
            yield {"event": "step", "generation": 1, "servers": servers, **fields}

    with ThreadPoolExecutor(servers) as threads:
        logs = threads.map(list, map(serve, range(servers)))
        return audit_events(dict(zip("abc", logs, strict=False)), JOB)


@pytest.mark.parametrize("times_added", [1, 0, 2])
def test_only_a_step_with_a_lost_or_doubled_gradient_fails_to_add_up(times_added):
    for seed in range(25):
        report = audit_a_tier(seed, times_added)
        assert (report.counts["sums"], report.totals["once"]) == (STEPS, times_added != 1), seed


def test_the_same_gradient_is_logged_differently_at_each_step_and_under_each_secret():
    summed = Summed(checksum(torch.ones(5000)), ())
    steps = [(b"a", "server", 1), (b"a", "server", 2), (b"a", "client", 1), (b"b", "server", 1)]
    assert len({step_event(*step, [], summed)["sum"] for step in steps}) == len(steps)


def test_a_sum_that_overflowed_is_passed_over():
    fields = step_event(b"", "server", 0, [], Summed(checksum(torch.full((5000,), 3e38)), ()))
    line = msgspec.json.encode({"event": "step", "generation": 1, "servers": 1, **fields})
    report = audit_events({"a": [msgspec.json.decode(line)]}, JOB)
    assert not report.violations and not report.counts["sums"]
