import json
import time
from pathlib import Path

import psutil
import pytest
from toy_node import make_node, until

from splitlap.errors import UserError
from splitlap.lab.faults.injector import Injector
from splitlap.lab.faults.plan import (
    FAULT_FILE,
    LOSES_COPIES,
    Draw,
    Fault,
    FaultPlan,
    draw_faults,
    load_fault_plan,
)
from splitlap.lab.launcher import Launcher
from splitlap.lab.network import Network
from splitlap.lab.nodes import Supervisor
from splitlap.protocol.status import Status
from splitlap.storage.checkpoints import CheckpointStore, seal
from splitlap.storage.events import EventLog

ROLES = {"server-0": "server", "server-1": "server"} | {f"client-{n}": "client" for n in range(4)}


class RecordingNetwork(Network):
    def __init__(self):
        self.actions = []

    def can_save(self, name):
        return name.startswith("client")

    def _fault(self, name, action):
        self.actions.append((name, action))


class Bench:
    """Toy nodes under a fault plan, on a clock that the test moves."""

    def __init__(self, launcher, root, plan):
        self.root, self.network = root, RecordingNetwork()
        self.supervisor = Supervisor(lambda _: True, lambda _: True)
        self.nodes = self.supervisor.nodes
        for name, role in ROLES.items():
            self.supervisor.add(make_node(launcher, root, name, role))
        self.injector = Injector(plan, self.nodes, self.network, root / "faults.jsonl")
        self.status = Status(mode="async", leader="server-1", tokens_per_second=1)
        self.supervisor.tend(0)
        until(
            lambda: all(not node.process or self.ticks(node.name) for node in self.nodes.values())
        )

    def at(self, *times):
        for now in times:
            self.injector.tick(now, self.status)
            self.supervisor.tend(now)

    def ticks(self, name):
        path = self.root / "nodes" / name / "ticks"
        return [float(word) for word in path.read_text().split()] if path.exists() else []

    def state(self, name):
        return psutil.Process(self.nodes[name].process.pid.result()).status()

    def record(self, event="begin"):
        path = self.root / "faults.jsonl"
        lines = map(json.loads, path.read_text().splitlines() if path.exists() else [])
        return [line for line in lines if line["event"] == event]


@pytest.fixture
def bench(monkeypatch, tmp_path):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent))
    with Launcher() as launcher:
        yield lambda *faults, **plan: Bench(launcher, tmp_path, FaultPlan(fault=faults, **plan))


def test_the_leader_is_killed_on_time_and_kept_down(bench):
    run = bench(Fault(kind="kill", target="leader", at=5, seconds=3))
    run.at(100, 104)
    assert run.record() == []
    run.at(105, 107)
    assert [name for name, node in run.nodes.items() if not node.running] == ["server-1"]
    run.at(108)
    assert run.nodes["server-1"].running
    assert run.record()[0]["nodes"] == run.record("end")[0]["nodes"] == ["server-1"]


@pytest.mark.parametrize(("kind", "restarts"), [("bias", False), ("damaged_weights", True)])
def test_nonsense_lasts_while_its_file_does(bench, monkeypatch, kind, restarts):
    monkeypatch.setattr("splitlap.lab.faults.injector.allow_nonsense", lambda _: None)
    run = bench(Fault(kind=kind, target="client-1", seconds=5), Fault(kind=kind, target="client-2"))
    files = [run.nodes[f"client-{number}"].folder / FAULT_FILE for number in (1, 2)]
    before = run.nodes["client-1"].process
    run.at(0)
    assert [json.loads(file.read_text())["kind"] for file in files] == [kind, kind]
    assert (run.nodes["client-1"].process is not before) == restarts
    run.at(1e6)
    assert [file.exists() for file in files] == [False, True]


def test_an_absent_client_may_be_invited_but_starts_late(bench):
    run = bench(Fault(kind="absent", target="client-1", at=5))
    run.at(0, 4)
    assert not (run.nodes["client-1"].held or run.nodes["client-1"].running)
    run.at(5)
    assert run.nodes["client-1"].running


def test_time_counts_from_the_first_update(bench):
    run = bench(Fault(kind="kill"))
    run.status = Status(mode="async", version=7)
    run.at(0, 50)
    assert run.record() == []
    run.status = Status(mode="async", version=8)
    run.at(51)
    assert len(run.record()) == 1


def test_a_commit_that_two_servers_log_counts_once(bench):
    run = bench(Fault(kind="kill", on="commit", nth=2))
    logs = [EventLog(run.nodes[name].folder / "events.jsonl") for name in ("server-0", "server-1")]
    for checkpoint in (1, 2):
        assert run.record() == []
        for log in logs:
            log.write("commit", 1, checkpoint=checkpoint)
            log.flush()
        run.at(checkpoint)
    assert len(run.record()) == 1


def test_a_fault_waits_for_its_node_and_is_reported_if_it_never_happens(bench):
    run = bench(
        Fault(kind="pause", target="client-0", seconds=5),
        Fault(kind="cut", target="client-0", direction="out", seconds=1),
        Fault(kind="wipe", at=1000),
    )
    with run.injector:
        run.at(0, 4)
        until(lambda: run.state("client-0") == psutil.STATUS_STOPPED)
        assert run.network.actions == []
        run.at(5, 6)
        assert run.state("client-0") != psutil.STATUS_STOPPED
    assert run.network.actions == [("client-0", "cut-out"), ("client-0", "heal")]
    assert [line["kind"] for line in run.record("missed")] == ["wipe"]


def test_churn_repeats_on_a_share_and_reconnect_takes_all(bench):
    run = bench(Fault(kind="kill", share=0.5, every=30), Fault(kind="reconnect", seconds=0))
    run.at(*range(100))
    assert [len(line["nodes"]) for line in run.record()] == [4, 2, 2, 2]
    assert sorted(run.network.actions) == [(f"client-{n}", "forget") for n in range(4)]


def test_a_late_node_starts_late_and_a_vanished_one_never_returns(bench):
    run = bench(
        Fault(kind="late", target="client-0", at=9), Fault(kind="vanish", target="client-1")
    )
    run.at(0, 8)
    assert not run.nodes["client-0"].folder.exists()
    run.at(9, 1e6)
    assert run.nodes["client-0"].running
    assert not run.nodes["client-1"].running


@pytest.mark.parametrize(("kind", "left"), [("wipe", None), ("restore", "old")])
def test_disk_faults_spare_only_the_logs(bench, kind, left):
    run = bench(Fault(kind=kind, target="client-0", at=1, seconds=1))
    folder = run.nodes["client-0"].folder
    (folder / "state").write_text("old")
    (folder / "events.jsonl").write_text("evidence")
    run.at(0, 1)
    if kind == "restore":
        (folder / "state").write_text("new")
    run.at(2)
    assert ((folder / "state").read_text() if (folder / "state").exists() else None) == left
    assert (folder / "events.jsonl").read_text() == "evidence"
    assert run.nodes["client-0"].running


def test_damage_waits_for_a_copy_and_fails_its_checksum(bench):
    run = bench(Fault(kind="damage", target="server-0"))
    run.at(0)
    store = CheckpointStore(run.nodes["server-0"].folder / "checkpoints")
    reference, files = seal(1, 1, {"weights": bytes(1000)})
    store.write(reference, files)
    assert store.has(reference)
    run.at(1)
    assert not store.has(reference)


def test_a_full_disk_takes_no_write_until_it_is_over(bench):
    run = bench(Fault(kind="full_disk", target="client-0", seconds=1))
    run.at(0)
    before, others = len(run.ticks("client-0")), len(run.ticks("client-1"))
    until(lambda: len(run.ticks("client-1")) > others + 20)
    assert len(run.ticks("client-0")) <= before + 1
    run.at(1)
    until(lambda: len(run.ticks("client-0")) > before + 1)


def test_a_slow_node_stutters_and_then_runs_again(bench):
    run = bench(Fault(kind="slow", target="client-0", seconds=1))
    run.at(0)
    until(lambda: run.state("client-0") == psutil.STATUS_STOPPED)
    before = len(run.ticks("client-0"))
    until(lambda: len(run.ticks("client-0")) > before)
    run.at(1)
    assert run.state("client-0") != psutil.STATUS_STOPPED


def test_a_skewed_node_sees_another_time(bench):
    run = bench(Fault(kind="skew", target="client-0", offset=1e6))
    run.at(0)
    until(lambda: run.ticks("client-0")[-1] > time.time() + 1e5)
    run.at(10)
    until(lambda: run.ticks("client-0")[-1] < time.time())


def test_a_twin_runs_from_a_copy_and_the_fenced_original_returns(bench):
    run = bench(Fault(kind="twin", target="client-0", seconds=5))
    original = run.nodes["client-0"]
    (original.folder / "state").write_text("mine")
    run.at(0)
    assert (run.root / "nodes/client-0.twin-1/state").read_text() == "mine"
    original.process.kill()
    until(lambda: run.ticks("client-0.twin-1")[-1] > run.ticks("client-0")[-1])
    run.at(1, 4)
    assert not original.running
    run.at(5)
    assert original.running


def test_random_faults_never_take_the_last_copy(bench):
    run = bench(random=Draw(count=3, seconds=1, longest=1, kinds=("wipe",), targets=("server",)))
    run.at(*range(20))
    assert len(run.record()) == 1
    run.status.checkpoint = 2
    run.at(*range(20, 40))
    assert len(run.record()) == 2


def test_the_draw_follows_its_seed_and_suits_the_run():
    roles = {"server-0": "server", "client-0": "client"}

    def draw(seed):
        plan = FaultPlan(seed=seed, random=Draw(count=200, seconds=60))
        return draw_faults(plan, roles, RecordingNetwork().can_save)

    assert draw(1) == draw(1) != draw(2)
    on_servers = {fault.kind for fault in draw(1) if fault.target != "client"}
    assert on_servers == {"kill", "pause", "slow", "full_disk"}
    assert not on_servers & set(LOSES_COPIES)
    assert "etcd" not in {fault.target for fault in draw(1)}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ('kind = "explode"', "fault\\[0\\].kind"),
        ('kind = "kill"\nwhen = 3', "unknown field `when`"),
        ("kind = ", "Invalid value"),
        ('kind = "kill"\ntarget = "client-9"', "no such node"),
        ('kind = "kill"\ntarget = "etcd"', "local.registry"),
        ('kind = "cut"\ntarget = "leader"', "packet"),
        ('kind = "twin"\ntarget = "server"', "only to a client"),
        ('kind = "late"\nshare = 1', "every client late"),
    ],
)
def test_a_mistake_in_the_plan_is_named(tmp_path, text, message):
    (tmp_path / "plan.toml").write_text(f"[[fault]]\n{text}")
    nodes = {name: make_node(None, tmp_path, name, role) for name, role in ROLES.items()}
    with pytest.raises(UserError, match=message):
        Injector(load_fault_plan(tmp_path / "plan.toml"), nodes, RecordingNetwork(), tmp_path / "x")
