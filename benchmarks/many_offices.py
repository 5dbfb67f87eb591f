"""Measures a real tier with etcd as its offices grow to thousands, and through a server's faults.

python -m benchmarks.many_offices DIR 400 5000 --away 600 --set server.memory_mib=64
python -m benchmarks.many_offices DIR 48 --paces 0.05 0 --fault kill:leader

The offices are light ones (`light_offices.py`). The servers' budget fixes the trips in flight, so
the work on offer is the same at every size. Each server has one core, or paced passes.
Absent offices' anchors have their full weight, if the servers' memory has room for them.
"""

import argparse
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from itertools import pairwise, product
from pathlib import Path
from typing import NamedTuple
from urllib.request import ProxyHandler, build_opener

import psutil

from splitlap.job import Job, Model, with_settings
from splitlap.lab.etcd import LocalEtcd
from splitlap.lab.notes import write_case_notes
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.cluster import init_cluster
from splitlap.storage.commit import Commit, read_commit
from splitlap.storage.events import read_events

SETTINGS = [
    *("model.lora_rank=2", "server.memory_mib=0.14", "train.epochs=200"),
    *("train.sequence_length=64", "train.window=1", "train.batch=32", "train.merge_every=2"),
    *("train.held_out_batches=1", "train.learning_rate=3e-4"),
]
SETTLING_SECONDS, LONGEST_WAIT_SECONDS = 5, 90
OFFICES_A_PROCESS = 50  # at the least, while there are cores: a busy process would set the pace
SLOWDOWN, SLICE_SECONDS = 10, 0.01
FAULTS = [":".join(x) for x in product(["kill", "pause", "slow"], ["follower", "leader"])]
ETCD_HOST = "127.46.{}.{}".format(*divmod(os.getpid() % 2**16, 256))  # apart from any other run's


class Seen(NamedTuple):
    time: float
    kind: str
    what: str


class Tier:
    def __init__(self, cleanup: ExitStack, given: argparse.Namespace) -> None:
        self.cleanup, self.home, self.offices = cleanup, given.out.resolve(), 0
        home, servers, self.paces = self.home, given.servers, given.paces
        write_builtin_model(home / "model", layers=given.layers, width=given.width)
        write_case_notes(home / "text", 1, 100, seed=1)
        job = with_settings(Job(model=Model(name=str(home / "model"))), SETTINGS + given.set)
        self.cores = sorted(os.sched_getaffinity(0))
        self.spare_cores = self.cores if any(self.paces) else self.cores[servers:] or self.cores
        os.sched_setaffinity(0, self.spare_cores)
        self.etcd = cleanup.enter_context(LocalEtcd(home / "etcd", [ETCD_HOST] * 3))
        self.cluster = init_cluster(home / "cluster", job, self.etcd.settings)
        self.names = [f"server-{number}" for number in range(servers)]
        for name in self.names:
            self.cluster.invite_server(name, f"127.0.0.1:{_free_port()}", home / "invites" / name)
        self.servers = {name: self._start_server(name) for name in self.names}
        self.port = _free_port()
        self._start("page", "splitlap", "status", self.cluster.folder, f"--serve={self.port}")

    def _start(self, name: str, *words: object, cores: Sequence[int] = ()) -> psutil.Popen:
        log = self.cleanup.enter_context((self.home / f"{name}.log").open("a"))
        command = [sys.executable, "-m", *map(str, words)]
        environment = os.environ | {"OMP_NUM_THREADS": "1"}
        process = psutil.Popen(command, stdout=log, stderr=log, env=environment)
        process.cpu_affinity(list(cores or self.spare_cores))
        self.cleanup.callback(lambda: process.poll() is None and process.kill())
        return process

    def _start_server(self, name: str) -> psutil.Popen:
        has_own = len(self.spare_cores) < len(self.cores)
        own = [self.cores[self.names.index(name)]] if has_own else []
        words = "server", self.home / "invites" / name, "--cores=1", f"--dir={self.home / name}"
        return self._start(name, "benchmarks.paced_server", self._pace(name, 1), *words, cores=own)

    def _pace(self, name: str, slowdown: float) -> Path:
        (new := self.home / "pace").write_text(" ".join(str(slowdown * x) for x in self.paces))
        return new.replace(self.home / f"{name}.pace")

    def seen(self, kind: str, since: float) -> list[Seen]:
        lines = (x for path in self.home.glob("*.seen") for x in path.read_text().split("\n")[:-1])
        found = (line.split(" ") for line in lines if kind in line)
        return sorted(Seen(float(at), *rest) for at, *rest in found if float(at) > since)

    def all_in_at(self) -> float | None:
        """Returns when the last office came into the newest generation, if all have."""
        prefix = f"{read_commit(self.cluster.shared)[0].generation}:"
        welcomes = reversed(self.seen("welcome", 0))
        firsts = {each.what: each.time for each in welcomes if each.what.startswith(prefix)}
        return max(firsts.values()) if len(firsts) == self.offices else None

    def grow(self, offices: int) -> None:
        names = [f"office-{number:05}" for number in range(self.offices, offices)]
        self.offices, began = offices, time.time()
        self.cluster.invite_clients({name: self.home / "invites" / name for name in names})
        parts = min(len(self.spare_cores), -(-len(names) // OFFICES_A_PROCESS))
        for part in range(parts):
            self._start("offices", "benchmarks.light_offices", self.home, *names[part::parts])
        came_at = _wait_for(self.all_in_at, 2 * LONGEST_WAIT_SECONDS)
        print(f"== {offices} offices: invited and in after {_after(came_at, began)}", flush=True)

    def measure(self, seconds: float) -> float:
        leader = self.servers[read_commit(self.cluster.shared)[0].leader]
        follower = next(each for each in self.servers.values() if each is not leader)
        members = [psutil.Process(each.pid) for each in self.etcd.processes.values()]

        def used() -> list[float]:
            whole = [sum(sum(x.cpu_times()[:2]) for x in each) for each in ([leader], members)]
            return [_loop_seconds(leader), _loop_seconds(follower), *whole]

        began, before = time.time(), used()
        time.sleep(seconds)
        shares = [(now - then) / seconds for then, now in zip(before, used(), strict=True)]
        rate, words = self._trips(began, seconds)
        cores = "leader's loop {:.2f}, another's {:.2f}, leader {:.2f}, etcd {:.2f}".format(*shares)
        print(f"{words}; {self._anchors(began, seconds)}; cores: {cores}", flush=True)
        return rate

    def _anchors(self, since: float, seconds: float) -> str:
        events = (each for name in self.names for each in read_events(self.home / name))
        lately = [each for each in events if since < each["time"] < since + seconds]
        weights = [each["weight"] for each in lately if each["event"] == "anchor"]
        trips = max(1, sum(each["event"] == "apply" for each in lately))
        return f"{len(weights) / seconds:.1f} anchors/s, weighing {sum(weights) / trips:.2f} a trip"

    def _trips(self, since: float, seconds: float) -> tuple[float, str]:
        """A trip lasts from its first try to its tensor 4."""
        results = [x for x in self.seen("result", since) if x.time < since + seconds]
        took = sorted(float(each.what) for each in results) or [0]
        moments = since, *(each.time for each in results), since + seconds
        return len(results) / seconds, (
            f"{len(results) / seconds:.1f} trips/s, median {took[len(took) // 2]:.1f} s, "
            f"slowest 1% from {took[len(took) * 99 // 100]:.1f} s, most {took[-1]:.1f} s, "
            f"longest pause {max(b - a for a, b in pairwise(moments)):.1f} s"
        )

    def time_status(self) -> None:
        command = [sys.executable, "-m", "splitlap", "status", str(self.cluster.folder)]
        began = time.time()
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        times = [f"status {_after(time.time(), began)}"]
        for path in ("/", "/metrics"):
            time.sleep(2)  # so that the page's last reading is out of date
            began = time.time()
            build_opener(ProxyHandler({})).open(f"http://127.0.0.1:{self.port}{path}").read()
            times.append(f"{path} {_after(time.time(), began)}")
        print(", ".join(times), flush=True)

    def suffer(self, fault: str, seconds: float) -> None:
        """Measures from the start of a fault that lasts that long, and then from its end."""
        (kind, whom), commit = fault.split(":"), read_commit(self.cluster.shared)[0]
        name = next(x for x in self.names if (x == commit.leader) == (whom == "leader"))
        server, began = self.servers[name], time.time()
        if kind == "slow":
            self._pace(name, SLOWDOWN)
            while time.time() < began + seconds:
                server.send_signal(signal.SIGSTOP)
                time.sleep((SLOWDOWN - 1) * SLICE_SECONDS)
                server.send_signal(signal.SIGCONT)
                time.sleep(SLICE_SECONDS)
            self._pace(name, 1)
        else:
            server.send_signal(signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            time.sleep(seconds)
        self._report(f"{fault} ({name})", began, commit)
        commit, began = read_commit(self.cluster.shared)[0], time.time()
        if kind == "kill":
            server.wait()
            self.servers[name] = self._start_server(name)
        else:
            server.send_signal(signal.SIGCONT)
        _wait_for(self.all_serve_at)
        time.sleep(2 * SETTLING_SECONDS)
        self._report("  mended", began, commit)

    def all_serve_at(self) -> float | None:
        """Returns the time, if the newest generation has begun with every server."""
        commit = read_commit(self.cluster.shared)[0]
        said = f"Generation {commit.generation} begins"
        logs = (self.home / f"{name}.log" for name in self.names)
        return time.time() if all(said in log.read_text() for log in logs) else None

    def _report(self, what: str, began: float, before: Commit) -> None:
        after = read_commit(self.cluster.shared)[0]
        print(
            f"{what}: {self._trips(began, time.time() - began)[1]};",
            f"{after.generation - before.generation} generations,",
            f"{after.rollbacks - before.rollbacks} rollbacks,",
            f"{len(self.seen('dial', began))} dials",
            flush=True,
        )


def _free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return int(listener.getsockname()[1])


def _loop_seconds(process: psutil.Process) -> float:
    return next(x.user_time + x.system_time for x in process.threads() if x.id == process.pid)


def _wait_for(when: Callable[[], float | None], most: float = LONGEST_WAIT_SECONDS) -> float | None:
    until = time.time() + most
    while not (found := when()) and time.time() < until:
        time.sleep(0.25)
    return found


def _after(at: float | None, began: float) -> str:
    return f"{at - began:.1f} s" if at else "NOT in time"


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.many_offices", description=__doc__)
    parser.add_argument("out", type=Path, metavar="DIR")
    parser.add_argument("sizes", type=int, nargs="+", metavar="OFFICES")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--seconds", type=float, default=45, help="over which a rate is taken")
    parser.add_argument("--paces", type=float, nargs=2, default=[0, 0], metavar=("PASS", "STEP"))
    parser.add_argument("--layers", type=int, default=3)
    parser.add_argument("--width", type=int, default=64)
    parser.add_argument("--away", metavar="SECONDS", help="each is off for a third of this period")
    parser.add_argument("--fault", action="append", default=[], choices=FAULTS, help="at the end")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    given, rates = parser.parse_args(), []
    given.out.mkdir(parents=True)
    with ExitStack() as cleanup:
        tier = Tier(cleanup, given)
        tier.grow(1)  # which resolves the job
        for size in given.sizes:
            tier.grow(size)
            _wait_for(tier.all_serve_at)
            time.sleep(SETTLING_SECONDS)
            rates.append(tier.measure(given.seconds))
            tier.time_status()
        if given.away:
            (tier.home / "away").write_text(given.away)
            print("== A third leave, and then others in their turn")
            tier.measure(given.seconds)
            rates.append(tier.measure(given.seconds))
        for fault in given.fault:
            tier.suffer(fault, given.seconds)
    print(f"The last keeps {rates[-1] / rates[0]:.2f} of the first's rate.")


if __name__ == "__main__":
    main()
