"""Draws faults and lets them overlap."""

import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from random import Random

from benchmarks.record.blackouts import Blackouts
from benchmarks.record.cluster import Cluster, SetUpError, say, wait_for
from benchmarks.record.features import OFFICES, SERVERS, servers
from benchmarks.record.record import rows
from benchmarks.record.texts import Folder

OF_ANY_NODE = ["kill", "pause", "cut", "reset", "reset", "wipe", "restore"]
TRAINING = "Training with"  # in an office's output


class Faults:
    def __init__(
        self,
        cluster: Cluster,
        folders: dict[str, Folder],
        features: set[str],
        draw: Random,
        status: Callable[[], dict],
    ) -> None:
        self._cluster, self._folders, self._features = cluster, folders, features
        self._draw, self._status = draw, status
        self._servers = servers(features)
        self._must_resume = "resume" in features
        self._busy: set[str] = set()
        self._edited: set[str] = set()  # with an old or empty disk they would rightly teach no more

    def run(self, seconds: float) -> None:
        """Returns when the time is up or the job has ended, and every node is back."""
        if "deaths" in self._features:
            return self._run_deaths(time.monotonic() + seconds)
        if self._features & {"blackouts", "strangers", "amnesia"}:
            return Blackouts(self._cluster, self._features, self._draw, self._status).run()
        if "joins" in self._features:
            return self._run_joins()
        if "laggard" in self._features:
            return self._run_laggards()
        began, running = time.monotonic(), []
        gaps = (0.1, 1.2) if "storm" in self._features else (1, 4)
        with ThreadPoolExecutor(len(OFFICES) + len(SERVERS) + 1) as pool:
            while (spent := time.monotonic() - began) < seconds:
                if self._status().get("ending") not in (None, "stopped"):
                    break
                time.sleep(self._draw.uniform(*gaps))
                if self._must_resume and spent > seconds / 3 and "etcd" not in self._busy:
                    self._must_resume = False
                    self._stop_and_resume()
                if fault := self._choose():
                    self._busy.add(fault[0])
                    running.append(pool.submit(self._cause, *fault))
        for each in running:
            each.result()

    def _newest_start(self) -> dict:
        taps = (self._cluster.folder / "tap").glob("s?.jsonl")
        starts = (row for tap in taps for row in rows(tap) if row["kind"] == "Start")
        return max(starts, key=lambda row: row["generation"])

    def _run_deaths(self, deadline: float) -> None:
        """Each new generation loses a server or gains one, some before their first step."""
        cluster, draw, dead = self._cluster, self._draw, []
        while time.monotonic() < deadline and not self._status().get("ending"):
            start = self._newest_start()
            members = [x for x in start["members"] if x not in dead]
            time.sleep(draw.choice([0, 0.5, 2, 4, 6]))
            if dead and (len(members) < 3 or (not start["is_handed_on"] and draw.random() < 0.7)):
                node, kind = dead.pop(0), draw.choice(["return", "wipe", "restore"])
                self._change_disk(node, kind)
                cluster.start(node)
            else:
                node, kind = members[0] if draw.random() < 0.4 else draw.choice(members), "kill"
                cluster.kill(node)
                dead.append(node)
            say(kind, node, start["members"], "handed on" * start["is_handed_on"])
            cluster.note("fault", node=node, what=kind)
            before = start["generation"]
            wait_for(lambda before=before: self._newest_start()["generation"] > before, 45)
        for node in dead:
            cluster.start(node)

    def _wait_for_start(self, test: Callable[[dict], bool], seconds: float) -> bool:
        wait_for(lambda: test(self._newest_start()) or self._status().get("ending"), seconds)
        return test(self._newest_start())

    def _run_joins(self) -> None:
        """Members stop at their first step after a join, so that no commit comes before they die.

        One death leaves enough of four for a salvage. After two, a rollback goes behind the join.
        """
        cluster, draw = self._cluster, self._draw
        doomed = [draw.choice(self._servers)]
        for count in [*draw.sample([1, 2], 2), 0]:
            start = self._newest_start()
            for node in (dead := doomed):
                say("kill", node, start["members"], "handed on" * start["is_handed_on"])
                cluster.kill(node)
                cluster.note("fault", node=node, what="kill")
                (cluster.folder / "tap" / f"{node}.doomed").unlink(missing_ok=True)
            self._wait_for_start(lambda x, start=start: x["generation"] > start["generation"], 45)
            alive = [x for x in self._servers if x not in dead]
            for node in (doomed := draw.sample(alive, min(count, len(alive)))):
                (cluster.folder / "tap" / f"{node}.doomed").touch()
            for node in dead:
                self._change_disk(node, draw.choice(["return", "wipe", "restore"]))
                cluster.start(node)
            if doomed:
                self._wait_for_start(lambda x: x["is_handed_on"], 60)
                time.sleep(draw.choice([0.5, 2]))

    def _run_laggards(self) -> None:
        """First a follower is slow until it sits out, and then the leader."""
        for rank in -1, 0:
            node = self._newest_start()["members"][rank]
            (mark := self._cluster.folder / "tap" / f"{node}.slow").touch()
            self._cluster.note("fault", node=node, what="laggard")
            say("laggard", node)
            has_left = self._wait_for_start(lambda x, node=node: node not in x["members"], 45)
            say(node, "sits out" if has_left else "is still a member")
            mark.unlink()
            self._wait_for_start(lambda x, node=node: node in x["members"], 45)

    def _stop_and_resume(self) -> None:
        mode = "async" if "sync" in self._features else "sync"
        setting = self._draw.choice(["epochs=3", f"mode={mode}", "batch=6", "max_staleness=1"])
        say("stop, and resume with", setting)
        self._cluster.require("stop", "cluster")
        time.sleep(self._draw.choice([0.2, 2, 10]))
        self._cluster.require("resume", "cluster", "--set", f"train.{setting}")

    def _choose(self) -> tuple[str, str] | None:
        draw, features = self._draw, self._features
        if draw.random() < 0.5:
            if self._busy & set(SERVERS) and draw.random() < 0.8:
                return None
            leader = self._status().get("leader")
            node = leader if leader in SERVERS and draw.random() < 0.4 else None
            node = node or draw.choice(self._servers)
            kinds = [*OF_ANY_NODE, "kill", "term", "pair", *["slow"] * 6 * ("slow" in features)]
            if "sqlite" not in features and draw.random() < 0.12:
                node, kinds = "etcd", ["kill", "pause", "cut"]
        else:
            if len(self._busy & set(OFFICES)) >= 2:
                return None
            node, kinds = draw.choice(OFFICES), [*OF_ANY_NODE, *["away"] * 4 * ("away" in features)]
            kinds += ["reread", "exclude", "exclude"] * ("rereads" in features)
        kind = "reset" if "storm" in features else draw.choice(kinds)
        if kind in ("wipe", "restore") and node in self._edited:
            kind = "kill"
        return None if node in self._busy else (node, kind)

    def _cause(self, node: str, kind: str) -> None:
        cluster, draw = self._cluster, self._draw
        say(kind, node, f"(saved {self._status().get('saved')})")
        cluster.note("fault", node=node, what=kind)
        match kind:
            case "pause":
                self._pause(node, draw.choice([1, 3, 5, 8, 12]))
            case "slow":
                for _ in range(100):
                    self._pause(node, 0.15)
                    time.sleep(0.06)
            case "cut" | "pair":
                other = draw.choice([*SERVERS, "etcd"]) if kind == "pair" else node
                cluster.relays.cut.add(ends := frozenset((node, other)))
                time.sleep(draw.choice([2, 5, 8, 15]))
                cluster.relays.cut.discard(ends)
            case "reset":
                cluster.relays.reset(lambda ends: node in ends and draw.random() < 0.4)
            case "exclude":
                self._edited.add(node)
                cluster.note("exclude", office=node, marks=self._folders[node].exclude())
            case _:
                self._restart(node, kind)
        self._busy.discard(node)

    def _pause(self, node: str, seconds: float) -> None:
        self._cluster.signal(node, signal.SIGSTOP)
        time.sleep(seconds)
        self._cluster.signal(node, signal.SIGCONT)

    def _restart(self, node: str, kind: str) -> None:
        cluster = self._cluster
        cluster.kill(node, gently=kind == "term")
        if node != "etcd":
            self._change_disk(node, kind)
        if kind == "away":
            time.sleep(self._draw.choice([15, 25, 40]))
        if kind == "reread":
            self._edited.add(node)
            self._folders[node].edit()
        starts = cluster.output(node).count(TRAINING)
        cluster.start(node, *["--reread"] * (kind == "reread"))

        def is_back() -> bool:
            return cluster.output(node).count(TRAINING) > starts or self._status().get("ending")

        wait_for(is_back, 100 if node in OFFICES else 12)

    def _change_disk(self, node: str, kind: str) -> None:
        cluster, folder = self._cluster, self._cluster.folder
        state, old = folder / f"{node}.state", folder / f"{node}.old"
        if not state.exists():
            return
        if kind == "wipe" or (kind == "restore" and old.exists()):
            cluster.lose_disk(node)
        if kind == "wipe":
            shutil.rmtree(old, ignore_errors=True)
            words = "invite", "cluster", node, "--replace"
            if node in OFFICES and not wait_for(
                lambda: not cluster.command(*words).returncode, 400
            ):
                raise SetUpError(f"{node} got no new invite.")
        elif not old.exists():
            shutil.copytree(state, old)
        elif kind == "restore":
            shutil.copytree(old, state)
