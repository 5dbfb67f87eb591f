"""Restarts all servers at once, so that only a checkpoint has the sums that were waiting."""

import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from random import Random

from benchmarks.record.cluster import Cluster, SetUpError, say, wait_for
from benchmarks.record.features import FIRST_OFFICE, OFFICES, servers

AWAY_SECONDS = 10
STEPS_WITHOUT_FIRST = 2  # of the shared block


class Blackouts:
    def __init__(
        self, cluster: Cluster, features: set[str], draw: Random, status: Callable[[], dict]
    ) -> None:
        self._cluster, self._features, self._draw, self._status = cluster, features, draw, status
        self._servers = servers(features)

    def run(self) -> None:
        if not self._cluster.processes.keys() >= set(OFFICES):
            return self._run_without_first()
        ways = self._draw.sample(["kill", "term", "backup"], 3)
        offices = self._draw.sample([self._keep, self._keep_away, self._invite_anew], 3)
        for way, treat_offices in zip(ways, offices, strict=True):
            if not self._saves_more():
                return
            say("blackout:", way, treat_offices.__name__)
            treat_offices(lambda way=way: self._restart_servers(way))

    def _run_without_first(self) -> None:
        """The one office that has come is away, and the job has never seen the others."""
        cluster = self._cluster
        self._restart_servers("kill", FIRST_OFFICE)
        for office in (x for x in OFFICES if x != FIRST_OFFICE):
            cluster.add_office(office)
        if "amnesia" in self._features:
            cluster.lose_disk(FIRST_OFFICE)
            self._invite(FIRST_OFFICE)
        else:
            wanted = self._steps() + STEPS_WITHOUT_FIRST
            wait_for(lambda: self._steps() >= wanted, 180)
        say(FIRST_OFFICE, "returns")
        cluster.start(FIRST_OFFICE)

    def _steps(self) -> int:
        files = (self._cluster.folder / "tap").glob("client-*.pt")
        return len({file.stem.rpartition("-")[0] for file in files})

    def _saves_more(self) -> bool:
        """Waits for that, and tells whether the job goes on."""
        before = self._status()["saved"]
        wait_for(lambda: self._status()["saved"] > before or self._has_ended(), 180)
        return not self._has_ended()

    def _has_ended(self) -> bool:
        return self._status()["ending"] not in (None, "stopped")

    def _keep(self, restart: Callable[[], None]) -> None:
        restart()

    def _keep_away(self, restart: Callable[[], None]) -> None:
        """The servers begin, and regroup, with no office."""
        cluster, ends = self._cluster, {frozenset([office]) for office in OFFICES}
        cluster.relays.cut |= ends
        restart()
        time.sleep(AWAY_SECONDS / 2)
        cluster.kill(leaver := self._draw.choice(self._servers), gently=True)
        cluster.start(leaver)
        time.sleep(AWAY_SECONDS / 2)
        cluster.relays.cut -= ends

    def _invite_anew(self, restart: Callable[[], None]) -> None:
        """One office comes back with an empty disk. Then one with a new invite teaches alone."""
        cluster = self._cluster
        empty, renewed, *others = self._draw.sample(OFFICES, len(OFFICES))
        cluster.relays.cut |= (ends := {frozenset([office]) for office in others})
        for office in empty, renewed:
            cluster.kill(office)
        cluster.lose_disk(empty)
        restart()
        for office in empty, renewed:
            self._invite(office)
            cluster.start(office)
        self._saves_more()
        cluster.relays.cut -= ends

    def _invite(self, office: str) -> None:
        self._insist("invite", "cluster", office, "--replace")

    def _insist(self, *words: str) -> None:
        if not wait_for(lambda: not self._cluster.command(*words).returncode, 120):
            self._cluster.require(*words)

    def _restart_servers(self, way: str, *doomed_offices: str) -> None:
        cluster = self._cluster
        self._saves_more()
        cluster.note("fault", node="all servers", what=way)
        if way == "backup":
            self._stop_and_back_up()
        with ThreadPoolExecutor(len(doomed := [*self._servers, *doomed_offices])) as pool:
            list(pool.map(lambda x: cluster.kill(x, gently=way == "term"), doomed))
        if way == "backup":
            self._lose_every_disk()
        before = self._starts()
        for server in self._servers:
            cluster.start(server)
        if way == "backup":
            self._insist("recover", "cluster", "--from", "backup")
            self._insist("export", "cluster", "--out", "restored", "--checkpoint", "last")
            self._insist("resume", "cluster")
        if not wait_for(lambda: self._starts() - before or self._has_ended(), 180):
            raise SetUpError(f"the servers did not begin again: {self._status()['notice']}")

    def _starts(self) -> set[str]:
        return {file.name for file in (self._cluster.folder / "tap").glob("start-*.pt")}

    def _stop_and_back_up(self) -> None:
        """The stop leaves no saved work that the backup lacks."""
        self._cluster.require("stop", "cluster")
        if not wait_for(lambda: self._status()["ending"], 240):
            raise SetUpError(f"the job did not stop: {self._status()['notice']}")
        self._cluster.require("backup", "cluster", "--out", "backup")

    def _lose_every_disk(self) -> None:
        cluster = self._cluster
        for server in self._servers:
            cluster.lose_disk(server)
        shutil.copytree(cluster.folder / "backup", cluster.folder / f"{self._servers[0]}.state")
        if "etcd" in cluster.processes:
            cluster.kill("etcd")
            cluster.lose_disk("etcd")
            cluster.start("etcd")
