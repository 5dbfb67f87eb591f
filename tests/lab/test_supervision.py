import itertools
import os
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest
from toy_node import halve, make_node, until

from splitlap.errors import RunError, UserError
from splitlap.job import Local
from splitlap.lab.cores import plan_cores
from splitlap.lab.forked_steps import start_step
from splitlap.lab.forkserver import Launch
from splitlap.lab.launcher import Launcher
from splitlap.lab.nodes import LOG_BYTES, MOST_CRASHES, Supervisor, trim_log


@pytest.fixture
def launcher(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent))
    with Launcher() as launcher:
        yield launcher


def supervise(node, invited=True):
    starts = []
    supervisor = Supervisor(lambda node: not starts.append(node.name), lambda _: invited)
    supervisor.add(node)
    return supervisor, starts


def tend_until(supervisor, condition):
    clock = itertools.count()
    until(lambda: supervisor.tend(next(clock) / 4) or condition())


def is_gone(pid):
    try:
        return psutil.Process(pid).status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_a_child_has_the_preloaded_modules_and_its_own_cores(launcher, tmp_path):
    core, log = max(os.sched_getaffinity(0)), tmp_path / "log"
    launcher.preload(["no_such_module", "colorsys"])
    launch = Launch("toy_node:introduce", ["colorsys"], str(log), [core], None, {"GIVEN": "yes"})
    assert launcher.start(launch).exit_code.result() == 0
    assert log.read_text() == f"[{core}] yes True\n"


def test_many_children_each_get_their_own_exit_code(launcher, tmp_path):
    launches = [Launch("toy_node:leave", [str(code), ""], os.devnull) for code in range(50)]
    processes = [launcher.start(launch) for launch in launches]
    assert [process.exit_code.result() for process in processes] == list(range(50))


def test_a_chore_passes_on_its_answer_its_refusal_or_its_crash(launcher):
    with ExitStack() as cleanup:
        assert start_step(cleanup, launcher, halve, 3)() == 1.5
        with pytest.raises(UserError, match="too small"):
            start_step(cleanup, launcher, halve, -1)()
        with pytest.raises(RunError, match="ValueError"):
            start_step(cleanup, launcher, halve, "text")()


@pytest.mark.parametrize("victim", ["run", "fork server"])
def test_nodes_die_with_whatever_started_them(tmp_path, victim):
    program = (
        "import sys, time; from splitlap.lab.launcher import Launch, Launcher;"
        "node = Launcher().start(Launch('toy_node:tick', sys.argv[1:], '/dev/null'));"
        "print(node.pid.result(), flush=True); time.sleep(100)"
    )
    environment = os.environ | {"PYTHONPATH": str(Path(__file__).parent)}
    command = [sys.executable, "-c", program, tmp_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as run:
        try:
            node = psutil.Process(int(run.stdout.readline()))
            until((tmp_path / "ticks").exists)
            node.suspend()
            (run if victim == "run" else node.parent()).kill()
            until(lambda: is_gone(node.pid))
        finally:
            run.kill()


def test_a_killed_node_is_started_again(launcher, tmp_path):
    node = make_node(launcher, tmp_path, "client-0", "client")
    supervisor, starts = supervise(node)
    for count in range(1, MOST_CRASHES + 3):  # a kill is no crash
        tend_until(supervisor, lambda: node.running)
        assert len(starts) == count
        node.process.kill()


def test_a_crash_loop_ends_the_run_with_the_nodes_last_words(launcher, tmp_path):
    supervisor, starts = supervise(make_node(launcher, tmp_path, "server-0", "server", "fail"))
    clock = itertools.count()
    with pytest.raises(RunError, match=r"server-0 crashed 5 times.*ValueError: a bug"):
        until(lambda: supervisor.tend(next(clock) / 4))
    assert len(starts) == MOST_CRASHES


def test_a_refused_node_ends_the_run_after_one_more_try(launcher, tmp_path):
    node = make_node(launcher, tmp_path, "client-0", "client", "leave", "2", "no usable text.")
    supervisor, starts = supervise(node)
    with pytest.raises(UserError, match=r"^client-0 cannot run: no usable text\.$"):
        tend_until(supervisor, lambda: False)
    assert len(starts) == 2


def test_a_revoked_node_is_let_go(launcher, tmp_path):
    node = make_node(launcher, tmp_path, "client-0", "client", "leave", "2", "revoked.")
    supervisor, starts = supervise(node, invited=False)
    tend_until(supervisor, lambda: node.held)
    assert len(starts) == 1


def test_stopping_reaches_a_paused_node(launcher, tmp_path):
    node = make_node(launcher, tmp_path, "client-0", "client")
    supervisor, _ = supervise(node)
    tend_until(supervisor, (node.folder / "ticks").exists)
    node.send(signal.SIGSTOP)
    supervisor.stop("client")
    assert node.process.exit_code.result() == -signal.SIGTERM


def test_a_long_log_keeps_only_its_end(tmp_path):
    log = tmp_path / "output.log"
    with log.open("ab", buffering=0) as node:
        node.write(b"x" * 3 * LOG_BYTES + b"end")
        trim_log(log)
        node.write(b"more")
    older = (tmp_path / "output.log.1").read_bytes()
    assert (log.read_bytes(), len(older), older[-3:]) == (b"more", LOG_BYTES, b"end")


@pytest.mark.parametrize(
    ("local", "cores", "servers", "others"),
    [
        (Local(), [4, 5, 6, 7, 8, 9, 10, 11], [[4, 5], [6, 7]], [8, 9, 10, 11]),
        (Local(server_cores=3), list(range(7)), [[0, 1, 2], [3, 4, 5]], [6]),
        (Local(), [3, 9], [[3], [9]], [3, 9]),
        (Local(servers=3), [3, 9], [[3], [9], [3]], [3, 9]),
        (Local(servers=1), [5], [[5]], [5]),
    ],
)
def test_cores_are_divided_and_shared_only_when_short(local, cores, servers, others):
    plan = plan_cores(local, cores)
    assert (plan.servers, plan.others) == (servers, others)
