import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psutil
import pytest
import torch

from splitlap.job import Job, Model, Train, Wire
from splitlap.learning.layout import Layout
from splitlap.learning.optimizer import Optimizer
from splitlap.server.collective import Collective, CollectiveError, Rendezvous
from splitlap.server.replica import Replica

pytestmark = pytest.mark.timeout(120, method="thread")

HOST = "127.0.0.1"
FOR_EVER = 3600  # a test that had to wait for this timeout would fail by its own
LAYOUT = Layout(("down", "bias", "up"), ((4, 24), (5,), (24, 4)))
GRADIENTS = torch.randn(8, 6, LAYOUT.size, generator=torch.Generator().manual_seed(0)) * 100
TOKENS = [5, 500, 128, 1, 77, 128]


def on_tier(size, work, timeout=FOR_EVER, host=HOST):
    """Runs `work(collective)` on each of `size` servers, and returns their results."""
    rendezvous = Rendezvous(host)

    def serve(rank):
        collective = Collective(rank, size, host, host, rendezvous.port, "cpu", timeout)
        met.wait()
        result = work(collective)
        met.wait()
        collective.close()
        return result

    met = threading.Barrier(size, timeout=60)
    with closing(rendezvous), ThreadPoolExecutor(size) as pool:
        return list(pool.map(serve, range(size)))


def train(size, job, versions, weights=None, state=None):
    def work(collective):
        start = torch.ones(LAYOUT.size) if weights is None else weights
        replica = Replica(LAYOUT, job, collective, start, state)
        for gradients in versions:
            for index in range(collective.rank, len(TOKENS), size):
                replica.accumulate(gradients[index], TOKENS[index], 1)
            replica.step(batch=len(TOKENS), progress=0)
        return replica.weights, replica.optimizer_state()

    return on_tier(size, work)


def make_job(**train) -> Job:
    return Job(model=Model(name="unused"), train=Train(learning_rate=0.1, **train))


@pytest.mark.parametrize("size", [1, 2, 7])
@pytest.mark.parametrize("settings", [{}, {"correction": "precondition"}, {"optimizer": "sgd"}])
def test_any_tier_gives_one_optimizers_result_on_identical_replicas(size, settings):
    job, expected = make_job(**settings), torch.ones(LAYOUT.size)
    optimizer = Optimizer(LAYOUT, job)
    for gradients in GRADIENTS:
        expected += optimizer.change(gradients.sum(0) / sum(TOKENS), 0.1)
    results = train(size, job, GRADIENTS)
    torch.testing.assert_close(results[0][0], expected)
    torch.testing.assert_close(results[0][1], optimizer.state())
    assert all(torch.equal(weights, results[0][0]) for weights, _ in results)


def test_a_wrong_guess_that_nothing_is_clipped_leaves_no_trace():
    scales = torch.tensor([1e-3, 1e-3, 1, 1, 1e-3, 1e-3, torch.inf, 1e-3])
    versions = GRADIENTS * scales.view(-1, 1, 1)
    job, expected = make_job(), torch.ones(LAYOUT.size)
    optimizer = Optimizer(LAYOUT, job)
    for gradients in versions:
        expected += optimizer.change(gradients.sum(0) / sum(TOKENS), 0.1)
    for weights, state in train(3, job, versions):
        torch.testing.assert_close(weights, expected)
        torch.testing.assert_close(state, optimizer.state())


@pytest.mark.parametrize("size", [2, 7])
@pytest.mark.parametrize("scale", [1e-3, 1])  # unclipped and clipped
def test_a_large_block_steps_in_16_bits_on_identical_replicas(size, scale, monkeypatch):
    job, versions = make_job(), GRADIENTS * scale
    exact = train(size, job, versions)[0][0] - 1
    monkeypatch.setattr("splitlap.server.replica.LARGE_BLOCK", LAYOUT.size)
    results = [weights for weights, _ in train(size, job, versions)]
    assert 0 < (results[0] - 1 - exact).norm() < 0.01 * exact.norm()
    assert all(torch.equal(weights, results[0]) for weights in results)
    in_fp32 = Job(model=job.model, train=job.train, wire=Wire(codec="fp32"))
    assert torch.equal(train(size, in_fp32, versions)[0][0] - 1, exact)


def test_counts_of_tokens_are_not_rounded_with_the_gradients(monkeypatch):
    monkeypatch.setattr("splitlap.server.replica.LARGE_BLOCK", LAYOUT.size)

    def work(collective):
        start = torch.zeros(LAYOUT.size)
        replica = Replica(LAYOUT, make_job(optimizer="sgd"), collective, start, None)
        replica.accumulate(torch.full_like(start, 10.0), tokens=1, count=257)
        return replica.step(batch=2 * 257, progress=0)

    for weights in on_tier(2, work):
        assert (weights == -1).all()


def test_state_reloads_on_another_number_of_servers():
    job = make_job()
    weights, state = train(3, job, GRADIENTS[:4])[0]
    torch.testing.assert_close(train(2, job, [], weights, state)[1][1], state, rtol=0, atol=0)
    resumed = train(2, job, GRADIENTS[4:], weights, state)[0]
    torch.testing.assert_close(resumed, train(1, job, GRADIENTS)[0])


def test_a_short_version_steps_short_and_an_empty_one_not_at_all():
    def work(collective):
        start = torch.zeros(LAYOUT.size)
        replica = Replica(LAYOUT, make_job(optimizer="sgd"), collective, start, None)
        replica.accumulate(torch.zeros(LAYOUT.size), tokens=0, count=1)
        assert not replica.step(batch=4, progress=0).any()
        if collective.rank == 1:
            replica.accumulate(torch.full((LAYOUT.size,), 10.0), tokens=10, count=1)
        return start, replica.step(batch=4, progress=0)

    for start, weights in on_tier(2, work):
        assert not start.any()
        torch.testing.assert_close(weights, torch.full_like(weights, -0.1 / 4))


def ping(collective):
    return collective.exchange([torch.ones(1)] * collective.size, [1] * collective.size)


def test_only_the_given_address_is_listened_on():
    def listening(_=None):
        return {c.laddr for c in psutil.Process().net_connections() if c.status == "LISTEN"}

    before = listening()
    added = on_tier(2, listening, host="127.0.0.7")[0] - before
    assert {address.ip for address in added} == {"127.0.0.7"}


def test_two_generations_coexist():
    def work(old):
        if old.rank == 0:
            assert len(on_tier(2, ping)[0]) == 2
        return ping(old)

    assert len(on_tier(2, work)[0]) == 2


def test_close_from_another_thread_frees_the_waiting_member_and_fails_the_late_one():
    freed = threading.Event()

    def work(collective):
        if collective.rank == 0:
            threading.Timer(0.2, collective.close).start()
        else:
            freed.wait()
        with pytest.raises(CollectiveError):
            for _ in range(2):  # the late member may still find the first message waiting
                ping(collective)
        freed.set()

    on_tier(2, work)


def test_close_frees_a_member_in_the_middle_of_a_message():
    def work(collective):
        threading.Timer(0.03, collective.close).start()
        with pytest.raises(CollectiveError):
            while True:
                collective.exchange([message] * 3, [len(message)] * 3)

    message = torch.ones(2_000_000)
    for _ in range(5):
        on_tier(3, work)


def test_a_member_that_never_comes_is_an_error():
    with closing(Rendezvous(HOST)) as rendezvous, pytest.raises(CollectiveError):
        Collective(0, 2, HOST, HOST, rendezvous.port, "cpu", 0.3)


def test_closing_the_rendezvous_frees_a_waiting_member():
    rendezvous = Rendezvous(HOST)
    threading.Timer(0.2, rendezvous.close).start()
    with pytest.raises(CollectiveError):
        Collective(1, 2, HOST, HOST, rendezvous.port, "cpu", FOR_EVER)
    rendezvous.close()


PEER = f"""
import sys, threading, torch
from splitlap.server.collective import Collective, CollectiveError, Rendezvous
rendezvous = Rendezvous({HOST!r})
print(rendezvous.port, flush=True)
collective = Collective(0, 2, {HOST!r}, {HOST!r}, rendezvous.port, "cpu", {FOR_EVER})
def exchange():
    try:
        collective.exchange([torch.ones(1)] * 2, [1, 1])
    except CollectiveError:
        pass
exchange()
sys.stdin.readline()
waiting = threading.Thread(target=exchange, daemon=True)
waiting.start()
waiting.join(0.2)
"""


@pytest.fixture
def peer():
    """A leader in a process of its own, and its port. It makes one exchange, then waits."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", PEER], **pipes) as process:
        yield process, int(process.stdout.readline())
        process.kill()


@pytest.mark.parametrize(("fault", "timeout"), [(signal.SIGKILL, FOR_EVER), (signal.SIGSTOP, 2)])
def test_a_killed_or_paused_peer_is_an_error(peer, fault, timeout):
    process, port = peer
    collective = Collective(1, 2, HOST, HOST, port, "cpu", timeout)
    ping(collective)
    process.send_signal(fault)
    with pytest.raises(CollectiveError):
        ping(collective)


def test_a_leader_paused_before_the_meeting_is_an_error(peer):
    process, port = peer
    process.send_signal(signal.SIGSTOP)
    with pytest.raises(CollectiveError):
        Collective(1, 2, HOST, HOST, port, "cpu", 0.5)


def test_a_waiting_exchange_does_not_block_or_spoil_exit(peer):
    process, port = peer
    collective = Collective(1, 2, HOST, HOST, port, "cpu", FOR_EVER)
    ping(collective)
    process.communicate(b"\n")
    assert process.returncode == 0
    collective.close()
