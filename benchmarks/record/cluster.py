"""A deployed cluster on loopback: a tapped process for each node, and relays between them."""

import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from benchmarks.record import wine
from benchmarks.record.relays import HOST, Relays, free_port
from splitlap.server.allocator import allocator_environment

ROOT = Path(__file__).parents[2]
TAPPED = [sys.executable, "-m", "benchmarks.record.tap"]


class SetUpError(Exception):
    """The run shows nothing about the promises."""


def say(*words: object) -> None:
    print(time.strftime("%H:%M:%S"), *words, flush=True)


def wait_for(test: Callable[[], object], seconds: float) -> bool:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if test():
            return True
        time.sleep(0.25)
    return False


def as_toml(value: object) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {as_toml(x)}" for key, x in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(as_toml, value)) + "]"
    return json.dumps(value)


class Cluster:
    def __init__(self, folder: Path, is_large: bool) -> None:
        self.folder = folder
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.relays = Relays(self._nodes_by_pid)
        self._on_windows = ""
        self._commands: dict[str, list[str]] = {}
        self._is_closed = False
        own = {"OMP_NUM_THREADS": "1", "PYTHONPATH": str(ROOT), "COLUMNS": "140"}
        own["RECORD_LARGE"] = "1" * is_large
        self._environment = os.environ | allocator_environment() | own
        for name in "tap", "lost", "seen":
            (folder / name).mkdir()

    def _nodes_by_pid(self) -> dict[int, str]:
        """Wine's server holds the sockets of its programs."""
        processes = list(self.processes.items())
        return {each.pid: self._on_windows if x == "wine" else x for x, each in processes}

    def start_wine(self, office: str) -> None:
        """That office will run there."""
        if not wine.is_current():
            raise SetUpError(f"Windows' Python has other code: `tests/windows/install {wine.HOME}`")
        self._on_windows, self._commands["wine"] = office, wine.SERVER
        self._environment |= {x: y for x, y in wine.environment().items() if x.startswith("WINE")}
        self.start("wine")
        time.sleep(1)
        if self.processes["wine"].poll() is not None:
            raise SetUpError(f"another program uses the Wine of {wine.HOME}.")
        quiet = dict.fromkeys(("stdout", "stderr"), subprocess.DEVNULL)
        subprocess.call([wine.WINE, "wineboot"], env=self._environment, **quiet)

    def init(self, keys: dict[str, object], with_etcd: bool) -> None:
        lines = (f"{key} = {as_toml(value)}\n" for key, value in keys.items())
        (self.folder / "job.toml").write_text("".join(lines))
        (self.folder / "policy.toml").write_text("allow_revealing_merges = true\n")
        registry = ["--etcd", self._start_etcd()] if with_etcd else []
        self.require("init", "job.toml", "--out", "cluster", *registry)

    def _start_etcd(self) -> str:
        path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
        if not (program := shutil.which("etcd", path=path)):
            raise SetUpError("etcd is missing. Run `make test` once, or add the feature sqlite.")
        port, peers = free_port(), f"http://{HOST}:{free_port()}"
        front = f"http://{HOST}:{self.relays.in_front_of('etcd', port)}"
        self._commands["etcd"] = [
            program,
            "--data-dir=etcd.state",
            f"--listen-client-urls=http://{HOST}:{port}",
            f"--advertise-client-urls={front}",
            f"--listen-peer-urls={peers}",
            f"--initial-advertise-peer-urls={peers}",
            f"--initial-cluster=default={peers}",
        ]
        self.start("etcd")
        if not wait_for(lambda: "ready to serve" in self.output("etcd"), 60):
            raise SetUpError("etcd did not start.")
        return front

    def add_server(self, name: str, cores: int) -> None:
        port = free_port()
        front = self.relays.in_front_of(name, port)
        self.require("invite", "cluster", name, "--server", f"{HOST}:{front}")
        options = ["--cores", str(cores), "--listen", f"{HOST}:{port}"]
        self._commands[name] = [*TAPPED, "server", f"{name}.invite", *options]
        self.start(name)

    def add_office(self, name: str) -> None:
        """It must have its invite and its data."""
        options = f"--data {name}.data --cores 1 --proxy none --keep-names --policy policy.toml"
        options += " --model base --stay"
        tapped = [*wine.PYTHON, *TAPPED[1:]] if name == self._on_windows else TAPPED
        self._commands[name] = [*tapped, "client", f"{name}.invite", *options.split()]
        self.start(name)

    def start(self, node: str, *options: str) -> None:
        if self._is_closed:
            return
        if node == self._on_windows:
            return self._start_on_windows(node, *options)
        with (self.folder / f"{node}.out").open("a") as output:
            self.processes[node] = subprocess.Popen(
                [*self._commands[node], *options],
                cwd=self.folder,
                env=self._environment | {"RECORD_NODE": node},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                process_group=0,
            )

    def _start_on_windows(self, node: str, *options: str) -> None:
        """Python under Wine takes only pipes for its standard streams."""
        output = (self.folder / f"{node}.out").open("ab", buffering=0)
        process = self.processes[node] = subprocess.Popen(
            [*self._commands[node], *options],
            bufsize=0,
            cwd=self.folder,
            env=self._environment | wine.environment() | {"RECORD_NODE": node},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            process_group=0,
        )

        def keep_output() -> None:
            with output:
                output.writelines(process.stdout or ())

        threading.Thread(target=keep_output, daemon=True).start()

    def lose_disk(self, node: str) -> None:
        """It goes to `lost`, since the check needs its log."""
        (self.folder / f"{node}.state").rename(self.folder / "lost" / f"{node}.{time.time_ns()}")

    def signal(self, node: str, number: int) -> None:
        """Reaches its lanes too."""
        if (process := self.processes[node]).poll() is None:
            os.killpg(process.pid, number)

    def kill(self, node: str, gently: bool = False) -> None:
        process = self.processes[node]
        if gently:
            process.terminate()
            with suppress(subprocess.TimeoutExpired):
                process.wait(100)
        if process.poll() is None:
            self.note("death", node=node, pid=process.pid)
        self.signal(node, signal.SIGKILL)
        process.wait()

    def close(self) -> None:
        self._is_closed = True
        for node in reversed(list(self.processes)):
            if node == "wine":  # only this signal makes it end its own programs too
                self.signal(node, signal.SIGINT)
                wait_for(lambda: self.processes["wine"].poll() is not None, 20)
            self.kill(node)

    def command(self, *words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [sys.executable, "-m", "splitlap", *words],
            cwd=self.folder,
            env=self._environment,
            capture_output=True,
            text=True,
        )

    def require(self, *words: str) -> None:
        if (done := self.command(*words)).returncode:
            raise SetUpError(f"splitlap {' '.join(words)}: {done.stdout}{done.stderr}")

    def output(self, node: str) -> str:
        return (self.folder / f"{node}.out").read_text(errors="replace")

    def note(self, kind: str, **fields: object) -> None:
        with (self.folder / "notes.jsonl").open("a") as notes:
            notes.write(json.dumps({"time": time.time(), "kind": kind} | fields) + "\n")
