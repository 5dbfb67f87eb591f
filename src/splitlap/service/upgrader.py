#!/usr/bin/env python3
"""Installs the release that an office's servers name, and goes back if it cannot train.

A timer runs a copy of this file, as root, from the environment's `bin`. It imports nothing of
splitlap, so that a broken release cannot break it. The cluster gives only a number: code comes from
SOURCE alone, and never an older release. See docs/office.md. The system's Python may be 3.9.

Each release gets an environment under `releases`, which shares the unchanged packages of the first.
`bin/splitlap` links to the one in use, and `bin/splitlap.previous` exists until that has trained.
A box may have several offices, so `offices` links each to the one that it was last restarted on.
"""

from __future__ import annotations

import contextlib
import hashlib
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

# In the office's folder, written by its client.
NEEDED_FILE, TRIAL_FILE, ALIVE_FILE = "needed-release", "release-trial", "release-alive"
# In a release's environment, for its client to tell the servers.
REPORT_FILE = "upgrade-report"
RELEASE = re.compile(r"[0-9][0-9A-Za-z.+!-]{0,39}")
REPORT = re.compile(rf"ready|trial|untried|(missing|rejected) {RELEASE.pattern}")

TRIAL_SECONDS = 20 * 60  # of having work with none of it saved, or with no sign of life
REJECTED_SECONDS = 24 * 3600  # before that release is tried again
MOST_CRASHES = 1
RESTART, SKIP, FAILURE = 0, 1, 255  # systemd takes any status from 1 to 254 for a skip


def last_report() -> str:
    """Returns what the timer last said to this release, unless it has since been turned off."""
    words, age = _read(Path(sys.prefix, REPORT_FILE))
    said = " ".join(words)
    return said if REPORT.fullmatch(said) and age < REJECTED_SECONDS else ""


class Installation:
    def __init__(self, root: Path) -> None:
        self.root, self.releases, self.offices = root, root / "releases", root / "offices"
        self.command, self.previous = root / "bin/splitlap", root / "bin/splitlap.previous"

    @property
    def in_use(self) -> Path:
        return self.command.resolve().parents[1]

    def release_of(self, state: Path) -> Path:
        link = self._link_of(state)
        return link.resolve() if link.is_symlink() else self.root

    def restarts(self, state: Path) -> int:
        """Notes that this office goes to the release in use."""
        self.offices.mkdir(exist_ok=True)
        (link := self._link_of(state)).unlink(missing_ok=True)
        link.symlink_to(self.in_use)
        return RESTART

    def _link_of(self, state: Path) -> Path:
        return self.offices / hashlib.sha256(bytes(state)).hexdigest()[:16]

    def report(self, text: str) -> None:
        (self.in_use / REPORT_FILE).write_text(text)

    def rejected(self) -> str:
        """The release that has lately failed here, if any."""
        words, age = _read(self.in_use / REPORT_FILE)
        return words[-1] if words[:-1] == ["rejected"] and age < REJECTED_SECONDS else ""

    def is_older_than(self, release: str) -> bool:
        code = "from packaging.version import Version as V; print(V({!r}) < V({!r}))"
        code = code.format(_output(self.command, "--version"), release)
        return _output(self.root / "bin/python", "-c", code) == "True"

    def add(self, release: str, source: str) -> Path:
        """Installs a release beside the one in use, and returns its command."""
        home, python = self.releases / release, self.root / "bin/python"
        _output(python, "-m", "venv", "--clear", "--without-pip", home)
        shared = f"import site; site.addsitedir({str(_packages(self.root))!a})\n"
        (_packages(home) / "shared.pth").write_text(shared)
        pip = ("--isolated", "install", "--no-index", "--only-binary", ":all:", "--find-links")
        _output(home / "bin/python", "-m", "pip", *pip, source, f"splitlap=={release}")
        return home / "bin/splitlap"

    def switch(self, command: Path) -> None:
        (command.parents[1] / REPORT_FILE).write_text("trial")
        if not self.is_on_trial:  # or the way back stays the last one that trained
            self.previous.unlink(missing_ok=True)
            shutil.copy2(self.command, self.previous, follow_symlinks=False)
        (link := command.with_name("splitlap.link")).symlink_to(command)
        _output("sync", "--file-system", self.root)  # so that a power cut leaves no half release
        link.replace(self.command)

    @property
    def is_on_trial(self) -> bool:
        return self.command.is_symlink() and self.previous.exists()

    def keep(self) -> None:
        self.previous.unlink()
        for home in set(self.releases.iterdir()) - {self.in_use, *self.running()}:
            shutil.rmtree(home)

    def running(self) -> set[Path]:
        """Finds the releases that a process runs. After a reboot, no link shows those."""
        programs = set()
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                programs.add(Path(os.fsdecode((process / "cmdline").read_bytes().split(b"\0")[0])))
        return {each.parent.parent for each in programs} & {self.root, *self.releases.glob("*")}

    def go_back(self) -> None:
        release = self.in_use.name
        self.previous.replace(self.command)
        self.report(f"rejected {release}")


def step(box: Installation, state: Path, source: str, unit: str) -> int:
    report = "ready"
    if box.is_on_trial:
        release, (words, age) = box.in_use.name, _read(state / TRIAL_FILE)
        # An earlier trial of the same release has left its word.
        since_switch = time.time() - box.command.lstat().st_mtime
        stage = words[-1] if words[:1] == [release] and age <= since_switch else ""
        is_trying = stage == "trying"
        is_broken = box.release_of(state) == box.in_use and _is_broken(unit, state)
        if stage == "trained":
            box.keep()
        elif stage == "failed" or (is_trying and age > TRIAL_SECONDS) or is_broken:
            box.go_back()
            print(f"Release {release} could not train here, so the one before it is back.")
            return box.restarts(state)
        else:
            report = "trial" if is_trying or since_switch < TRIAL_SECONDS else "untried"
    needed = " ".join(_read(state / NEEDED_FILE)[0])
    is_told = RELEASE.fullmatch(needed) and needed != box.rejected()
    if not (is_told and box.is_older_than(needed)):
        if not box.rejected():
            box.report(report)
            for home in box.running() - {box.in_use}:  # so that those offices are still told
                (home / REPORT_FILE).write_text("ready")
        own = box.release_of(state)  # another office's timer may have switched, or gone back
        must_leave = (is_told and needed != own.name) or own.name == box.rejected()
        return box.restarts(state) if must_leave and own != box.in_use else SKIP
    failure = "missing"
    try:
        command = box.add(needed, source)
        failure = "rejected"
        _output(command, "client", "--help")  # which imports all that an office runs
    except subprocess.CalledProcessError:
        box.report(f"{failure} {needed}")
        raise
    box.switch(command)
    print(f"Release {needed} is installed, and on trial until it has trained.")
    return box.restarts(state)


def _is_broken(unit: str, state: Path) -> bool:
    """Whether it keeps crashing, or hangs. The monotonic clock stands while a box sleeps."""
    if not unit:  # under another supervisor
        return False
    asked = "--property=ActiveState,NRestarts,ActiveEnterTimestampMonotonic"
    said = dict(line.split("=") for line in _output("systemctl", "show", asked, unit).split())
    if said["ActiveState"] == "failed" or int(said["NRestarts"]) > MOST_CRASHES:
        return True
    now, signs = time.monotonic(), _read(state / ALIVE_FILE)[0]
    times = [int(each) for each in signs if each.isdecimal() and int(each) <= now]  # of this boot
    silence = now - max([int(said["ActiveEnterTimestampMonotonic"]) / 1e6, *times])
    return said["ActiveState"] == "active" and state.is_dir() and silence > TRIAL_SECONDS


def _read(path: Path) -> tuple[list[str], float]:
    """Returns the words at the start of a file, and its age in seconds."""
    if not path.is_file():
        return [], 0
    with path.open(errors="replace") as file:
        return file.read(64).split(), time.time() - path.stat().st_mtime


def _packages(home: Path) -> Path:
    code = "import sysconfig; print(sysconfig.get_path('purelib'))"
    return Path(_output(home / "bin/python", "-c", code))


def _output(*command: str | Path) -> str:
    return subprocess.check_output(command, text=True, cwd="/").strip()


def main() -> int:
    import fcntl  # an office on Windows imports the names above

    box = Installation(Path(sys.argv[0]).absolute().parent.resolve().parent)
    if not (os.environ.get("SOURCE") and os.environ.get("STATE")):
        print("Set SOURCE and STATE in /etc/splitlap/upgrade.env.", file=sys.stderr)
        return FAILURE
    turn = os.open(box.root, os.O_RDONLY)
    try:
        fcntl.flock(turn, fcntl.LOCK_EX)  # each office of a box has a timer
        return step(box, Path(os.environ["STATE"]), os.environ["SOURCE"], os.getenv("UNIT", ""))
    except Exception as error:  # or Python would exit 1, which passes for a skip
        print(f"The release in use stays: {error}", file=sys.stderr)
        return FAILURE
    finally:
        os.close(turn)


if __name__ == "__main__":
    sys.exit(main())
