"""Takes what earlier releases began to this checkout, by the guides' steps. Exits 1 on a failure.

Each release is built from the repository's history, and installed in an environment of its own,
which borrows the other packages from this one.

rolling   A cluster of the last release, with etcd, is upgraded while it trains.
backup    The last release's backup is restored on empty servers and an empty etcd.
0.1.0 ... A run that this release left half done is finished.

Every case ends with an audit, and with an export that stock transformers scores.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import sysconfig
import time
import tomllib
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import Any

from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.random_models import write_random_model
from benchmarks.record.cluster import ROOT, say, wait_for
from benchmarks.record.relays import HOST, free_port
from splitlap.lab.notes import write_case_notes
from splitlap.server.allocator import allocator_environment

RELEASES = {"0.1.0": "23ec46a", "0.2.0": "85adabe", "0.3.0": "831fdddf", "0.4.0": "e79c7379"}
LAST = list(RELEASES)[-1]
THIS = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
SERVERS, OFFICES = ["s0", "s1", "s2"], ["client-0", "client-1", "client-2"]
PATIENCE_SECONDS, LOOK_SECONDS = 1200, 3  # each office's turn in an upgrade takes minutes
JOB = """
model.name = "{model}"
train.sequence_length = 64
train.learning_rate = 5e-3
checkpoint.every_versions = 5
local.data = "offices"
local.shaper = "none"
"""
# Only `stop` ends these jobs, so that each step of an upgrade meets one that trains.
ENDLESS = "--set", "train.epochs=1000", "--set", "train.learning_rate=1e-3"


class Failure(Exception):
    pass


def run(*words: object, cwd: Path = ROOT) -> str:
    done = subprocess.run([*map(str, words)], cwd=cwd, capture_output=True, text=True)
    if done.returncode:
        command = " ".join(map(str, words))
        raise Failure(f"`{command}` exited {done.returncode}: {done.stdout}{done.stderr}")
    return done.stdout


class Wheels:
    """Builds each release once, and installs it where it is asked to."""

    def __init__(self, folder: Path) -> None:
        self.folder, self._shared = folder / "wheels", folder / "packages"
        shutil.rmtree(self._shared, ignore_errors=True)
        self._shared.mkdir(parents=True)
        for package in Path(sysconfig.get_path("purelib")).iterdir():
            if "splitlap" not in package.name:
                (self._shared / package.name).symlink_to(package)
        self._build(ROOT)

    def install(self, release: str, home: Path) -> Path:
        """Returns the command. An earlier release in `home` is replaced, as by the guide."""
        if not any(self.folder.glob(f"splitlap-{release}-*")):
            source = self.folder.with_name(f"source-{release}")
            run(
                "git",
                "archive",
                f"--prefix={source.name}/",
                "-o",
                f"{source}.tar",
                RELEASES[release],
            )
            run("tar", "-xf", f"{source}.tar", cwd=source.parent)
            self._build(source)
        if not home.exists():
            run(sys.executable, "-m", "venv", "--without-pip", home)
            (next(home.glob("lib/*/site-packages")) / "shared.pth").write_text(f"{self._shared}\n")
        options = "--no-index", "--no-deps", "--no-compile", "--find-links", self.folder
        run(home / "bin/python", "-m", "pip", "install", *options, f"splitlap=={release}")
        return home / "bin/splitlap"

    def _build(self, source: Path) -> None:
        options = "--no-deps", "--no-build-isolation", "--wheel-dir", self.folder
        run(sys.executable, "-m", "pip", "wheel", *options, source)


class Case:
    """A folder with a job, the offices' text, and the processes that work in it."""

    def __init__(self, folder: Path, wheels: Wheels, release: str) -> None:
        shutil.rmtree(folder, ignore_errors=True)
        folder.mkdir()
        self.folder, self.wheels = folder, wheels
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._etcd = f"http://{HOST}:{free_port()}"
        write_case_notes(folder / "offices", len(OFFICES), 20, seed=1)
        write_random_model("random-small", folder / "offices", folder / "base")
        keeps_names = "" if release == "0.1.0" else "local.pseudonymise = false"
        (folder / "job.toml").write_text(JOB.format(model=folder / "base") + keeps_names)
        self.install("operator", release)

    def install(self, machine: str, release: str) -> None:
        self.wheels.install(release, self._home(machine))

    def splitlap(self, *words: str) -> str:
        say("splitlap", *words)
        return run(self._home("operator") / "bin/splitlap", *words, cwd=self.folder)

    def status(self) -> dict[str, Any]:
        command = self._home("operator") / "bin/splitlap"
        try:
            return dict(json.loads(run(command, "status", "cluster", "--json", cwd=self.folder)))
        except Failure:  # no server is up yet
            return {}

    def wait_until(self, what: str, test: Callable[[dict[str, Any]], object]) -> dict[str, Any]:
        status: dict[str, Any] = {}

        def holds() -> object:
            if ended := [name for name, x in self.processes.items() if x.poll() is not None]:
                raise Failure(f"{ended} ended before {what}. See {self.folder}.")
            time.sleep(LOOK_SECONDS)
            status.update(self.status())
            return status and test(status)

        if not wait_for(holds, PATIENCE_SECONDS):
            raise Failure(f"never {what}: {status.get('notice')}")
        say(f"{what}: {status['saved']} saved, {status['rollbacks']} rollbacks")
        return status

    def wait_for_every_office(self) -> dict[str, Any]:
        """Waits until new work of each is saved."""
        before = {x["name"]: x["saved"] for x in self.status().get("clients", [])}

        def has_more(status: dict[str, Any]) -> bool:
            now = {x["name"]: x["saved"] for x in status["clients"]}
            return all(now.get(name, 0) > before.get(name, 0) for name in OFFICES)

        return self.wait_until("every office has trained on", has_more)

    def deploy(self, release: str) -> None:
        self.start_etcd()
        self.splitlap("init", "job.toml", "--out", "cluster", "--etcd", self._etcd, *ENDLESS)
        for name in SERVERS:
            self.splitlap("invite", "cluster", name, "--server", f"{HOST}:{free_port()}")
        self.splitlap("invite", "cluster", *OFFICES)
        for name in SERVERS + OFFICES:
            self.install(name, release)
            if name in OFFICES:
                self.run_timer(name)
            self.start(name)
        self.wait_for_every_office()

    def start_etcd(self) -> None:
        path = os.pathsep.join([str(Path(sys.executable).parent), os.environ["PATH"]])
        if not (program := shutil.which("etcd", path=path)):
            raise Failure("etcd is missing. Run `make test` once.")
        peers = f"http://{HOST}:{free_port()}"
        clients = [f"--{x}-client-urls={self._etcd}" for x in ("listen", "advertise")]
        members = [f"--{x}-peer-urls={peers}" for x in ("listen", "initial-advertise")]
        shutil.rmtree(self.folder / "default.etcd", ignore_errors=True)
        self._spawn("etcd", program, *clients, *members, f"--initial-cluster=default={peers}")

    def start(self, name: str) -> None:
        words = [f"{name}.invite", f"--dir={self.state(name)}", "--cores=1", "--model=base"]
        if name in OFFICES:
            words += [f"--data=offices/{name}", "--proxy=none", "--keep-names", "--stay"]
            words += ["--max-mbps=0.3"]
        role = "client" if name in OFFICES else "server"
        self._spawn(name, self._home(name) / "bin/splitlap", role, *words)

    def stop(self, name: str) -> None:
        process = self.processes.pop(name)
        process.terminate()
        process.wait(90)

    def kill(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
            self.processes.pop(name).wait()

    def close(self) -> None:
        self.kill(*self.processes)

    def state(self, name: str) -> Path:
        return self.folder / "cluster/nodes" / name

    def run_timer(self, office: str) -> None:
        """Does what the office's timer and its unit do, with the first release's script."""
        home = self._home(office)
        script = home / "bin/splitlap-upgrade"
        if not script.exists():
            shutil.copy(next(home.glob("lib/*/site-packages/splitlap/service/upgrader.py")), script)
        settings = {"SOURCE": str(self.wheels.folder), "STATE": str(self.state(office))}
        code = subprocess.run([sys.executable, script], env=os.environ | settings).returncode
        if code == 0:
            self.stop(office)
            self.start(office)
        elif code != 1:
            raise Failure(f"the timer of {office} failed.")

    def end_cluster(self) -> None:
        self.wait_until("enough is learnt to score", lambda status: status["saved"] >= 1000)
        self.splitlap("stop", "cluster")
        self.wait_until("the job has stopped", lambda status: status["ending"] == "stopped")
        self.splitlap("export", "cluster", "--out", "model")
        self.check("cluster", "model")

    def check(self, audited: str, exported: str) -> None:
        say(self.splitlap("audit", audited).strip())
        text = min((self.folder / "offices/client-0").iterdir()).read_text()
        tokenizer = AutoTokenizer.from_pretrained(self.folder / exported)
        ids = tokenizer(text, return_tensors="pt").input_ids[:, :64]
        before, after = (
            AutoModelForCausalLM.from_pretrained(self.folder / model)(ids, labels=ids).loss.item()
            for model in ("base", exported)
        )
        say(f"the export's loss is {after:.2f}, and the base's {before:.2f}")
        if not after < before - 0.1:
            raise Failure("the export has learnt too little.")

    def _home(self, machine: str) -> Path:
        return self.folder / f"{machine}.venv"

    def _spawn(self, name: str, *words: str | Path) -> None:
        environment = os.environ | allocator_environment() | {"OMP_NUM_THREADS": "1"}
        with (self.folder / f"{name}.out").open("a") as output:
            self.processes[name] = subprocess.Popen(
                words, cwd=self.folder, env=environment, stdout=output, stderr=output
            )


def _releases(nodes: list[dict[str, Any]], state: str) -> dict[str, str]:
    return {x["name"]: x["seen"]["release"] for x in nodes if x["seen"] and x["state"] == state}


def rolling(case: Case) -> None:
    """docs/deployment.md, "Upgrading"."""
    case.deploy(LAST)
    case.splitlap("backup", "cluster", "--out", "backup")
    case.install("operator", THIS)
    case.splitlap("upgrade", "cluster", "--to", THIS)
    for name in SERVERS:

        def serves(status: dict[str, Any], name: str = name) -> bool:
            return _releases(status["servers"], "serving").get(name) == THIS

        case.stop(name)
        case.install(name, THIS)
        case.start(name)
        case.wait_until(f"{name} serves with {THIS}", serves)
        case.wait_for_every_office()

    def may_finish(_: dict[str, Any]) -> bool:
        for office in OFFICES:
            case.run_timer(office)
        said = " ".join(case.splitlap("status", "cluster").split())
        return "--finish" in said and f"at {len(OFFICES)} of" in said

    case.wait_until("the timers have upgraded every office", may_finish)
    case.splitlap("upgrade", "cluster", "--finish")
    case.wait_for_every_office()
    if case.wait_for_every_office()["rollbacks"]:
        raise Failure("the upgrade undid work.")
    case.end_cluster()


def backup(case: Case) -> None:
    """docs/recovery.md, "All servers are lost". The offices keep the last release."""
    case.deploy(LAST)
    saved = case.wait_for_every_office()["saved"]
    case.splitlap("backup", "cluster", "--out", "backup")
    case.kill(*SERVERS, "etcd")
    case.start_etcd()
    case.install("operator", THIS)
    for name in SERVERS:
        lost = case.state(name).rename(case.folder / f"{name}.lost")
        shutil.copytree(case.folder / "backup", case.state(name))
        for log in lost.glob("events*"):  # for the audit alone
            shutil.copy(log, case.state(name))
        case.install(name, THIS)
        case.start(name)
    case.splitlap("recover", "cluster", "--from", "backup")
    case.wait_until("the backup's work is there", lambda status: status["saved"] >= saved)
    case.wait_for_every_office()
    case.end_cluster()


def half_done(case: Case) -> None:
    def summary() -> dict[str, Any]:
        return dict(json.loads((case.folder / "run/summary.json").read_text()))

    case.splitlap("run", "job.toml", "--out", "run", "--set", "train.max_tokens=8000")
    half = summary()
    case.install("operator", THIS)
    case.splitlap("run", "job.toml", "--out", "run")
    whole = summary()
    say(f"{half['saved']} of {half['micro_batches']} were saved, and now {whole['saved']}")
    if not 0 < half["saved"] < whole["saved"] == half["micro_batches"]:
        raise Failure(f"the run is not whole. It ended {whole['ending']}.")
    case.splitlap("export", "run", "--out", "model")
    case.check("run", "model")


def main() -> int:
    cases = {"rolling": rolling, "backup": backup} | dict.fromkeys(RELEASES, half_done)
    parser = argparse.ArgumentParser(
        "python -m benchmarks.upgrades",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("out", type=Path, metavar="DIR", help="each case replaces its folder here")
    parser.add_argument("--only", nargs="+", choices=cases, default=cases)
    given = parser.parse_args()
    wheels, failed = Wheels(given.out.resolve()), []
    for name in given.only:
        release = name if name in RELEASES else LAST
        try:
            with closing(Case(given.out.resolve() / name, wheels, release)) as case:
                cases[name](case)
            say(f"PASSED {name}")
        except Failure as failure:
            say(f"FAILED {name}: {failure}")
            failed.append(name)
    return int(bool(failed))


if __name__ == "__main__":
    sys.exit(main())
