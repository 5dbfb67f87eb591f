"""A job trains through an upgrade between built wheels, one of which is broken."""

import ast
import asyncio
import copy
import itertools
import os
import platform
import random
import shutil
import signal
import subprocess
import sys
import sysconfig
import threading
import time
from contextlib import nullcontext
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from test_deployment import launcher, site, whole_status_once  # noqa: F401
from wheels import ROOT, build_wheel

from splitlap import activity
from splitlap.cli.main import main
from splitlap.client import release as client_release
from splitlap.client.dialler import Dialler
from splitlap.lab.forkserver import Launch
from splitlap.protocol.rollout import Progress
from splitlap.protocol.status import Sighting
from splitlap.service import upgrader
from splitlap.service.upgrader import FAILURE, RESTART, SKIP

# ruff: noqa: F811 (the fixtures are imported)
EAGER = (
    ("client/dialler.py", "\nASK_SECONDS = 60.0", "\nASK_SECONDS = 0.5"),
    ("server/waves.py", "POLL_SECONDS = 5.0", "POLL_SECONDS = 0.2"),
)
CANNOT_TRAIN = ("client/session.py", "self.learner.carry_out(each)", "self.learner.carry_out()")


def until(condition):
    while not condition():
        time.sleep(0.1)


class Box:
    """An environment with the upgrade timer's program, which shares the tests' packages."""

    def __init__(self, root, wheel, state):
        self.root, self.source, self.state = root, wheel.parent, state
        self.command = root / "bin/splitlap"
        subprocess.check_call([sys.executable, "-m", "venv", "--without-pip", root])
        shared = f"import site; site.addsitedir({sysconfig.get_path('purelib')!r})"
        (next(root.glob("lib/*/site-packages")) / "tests.pth").write_text(shared)
        self.install(wheel)
        shutil.copy(ROOT / "deploy/splitlap-upgrade", root / "bin")

    def install(self, wheel):
        pip = [self.root / "bin/python", "-m", "pip"]
        subprocess.check_call([*pip, "install", "--no-index", "--no-deps", "--no-compile", wheel])

    def tick(self, **more):
        settings = {"SOURCE": str(self.source), "STATE": str(self.state), **more}
        program = [sys.executable, self.root / "bin/splitlap-upgrade"]
        return subprocess.call(program, env=os.environ | settings)

    def says(self, name):
        return (self.state / name).read_text().strip() if (self.state / name).exists() else ""

    def is_told(self, release):
        (self.state / "needed-release").write_text(release)
        return self.tick()

    @property
    def release(self):
        return subprocess.check_output([self.command, "--version"], text=True).strip()


@pytest.fixture
def restart(site):
    """Starts a node with some release's command, once it has ended in good order."""
    running = {}

    def restart(name, *command):
        if name in running:
            running[name].terminate()
            running[name].wait()
        office = ["client", f"--data={site.data.get(name)}", "--proxy=none", "--keep-names"]
        words = [*office, "--model=model"] if name in site.data else ["server"]
        words += [f"{name}.invite", f"--dir=cluster/nodes/{name}", "--cores=1"]
        running[name] = subprocess.Popen([*command, *words])
        return running[name]

    yield restart
    for process in running.values():
        process.kill()
        process.wait()


@pytest.mark.timeout(900)
def test_a_job_trains_through_a_broken_release_to_a_sound_one(site, launcher, restart, capsys):
    def serve(release):
        for name in "s0", "s1":
            if name in site.nodes:
                site.nodes[name].send(signal.SIGTERM)
                site.nodes[name].exit_code.result()
            words = ["server", f"{site.folder / name}.invite", f"--dir={site.cluster}/nodes/{name}"]
            words, log = [f"{site.folder / release}", *words, "--cores=1"], site.folder / name
            site.nodes[name] = launcher.start(Launch("other_release:start", words, f"{log}.log"))
            whole_status_once(site, lambda status, name=name: serves(status, name, release))

    def serves(status, name, release):
        [server] = (each for each in status.servers if each.name == name)
        return server.seen and server.seen.release == release and server.state == "serving"

    def trains():
        before = site.status_once(bool).saved
        site.status_once(lambda status: status.saved > before)

    changes = {"9.0": (), "9.1": [CANNOT_TRAIN], "9.2": ()}
    wheels = {x: build_wheel(site.folder, x, *EAGER, *more) for x, more in changes.items()}
    for release, wheel in wheels.items():
        shutil.unpack_archive(wheel, site.folder / release, "zip")
    box = Box(site.folder / "box", wheels["9.0"], site.cluster / "nodes/a")
    site.run("init job.toml --out cluster --set train.epochs=9999")
    site.invite(["s0", "s1"], ["a"])
    restart("a", box.command)
    serve("9.0")
    trains()

    assert box.tick() == SKIP
    site.run("upgrade cluster --to 9.1")
    assert main(["upgrade", "cluster", "--finish"]) == 2
    assert "one at a time: 's0', 's1'" in capsys.readouterr().err
    serve("9.1")
    until(lambda: box.says("needed-release") == "9.1")
    assert (box.tick(), box.release) == (RESTART, "9.1")
    assert restart("a", box.command).wait()
    assert (box.tick(), box.release) == (RESTART, "9.0")
    restart("a", box.command)
    whole_status_once(site, lambda status: "did not train, at 'a'" in status.notice)
    trains()
    assert box.tick() == SKIP

    site.run("upgrade cluster --to 9.2")
    serve("9.2")
    until(lambda: box.says("needed-release") == "9.2")
    assert box.tick() == RESTART
    restart("a", box.command)
    until(lambda: box.says("release-trial") == "9.2 trained")
    assert (box.tick(), box.release) == (SKIP, "9.2")
    assert os.listdir(box.root / "releases") == ["9.2"]
    assert main(["audit", "cluster"]) == 2  # it would take growing logs for broken promises
    site.run("stop cluster")
    final = site.status_once(lambda status: status.ending)
    assert (final.rollbacks, final.salvages) == (0, 0)
    site.run("audit cluster")
    applied = sum(len(site.events(name, "apply")) for name in ("s0", "s1"))
    assert applied == final.saved  # so nothing was undone

    assert main(["upgrade", "cluster", "--finish"]) == 2
    assert "Install 9.2 here first" in capsys.readouterr().err
    subprocess.check_call([box.command, "upgrade", "cluster", "--finish"])
    assert main(["resume", "cluster"]) == 2
    assert "the formats of release 9.2" in capsys.readouterr().err
    site.nodes["s0"].kill()
    assert restart("s0", sys.executable, "-m", "splitlap").wait() == 2


def test_a_box_keeps_the_last_release_that_trained(tmp_path):
    """Its releases skip the slow imports, since no client runs here."""
    quick = ("cli/main.py", "if words[:1] == [name]:", "if False:")
    unusable = ("cli/main.py", 'f"splitlap.cli.{name}"', '"missing"')
    unused = "client", "lab", "operator", "protocol", "records", "storage", "wire"
    first = build_wheel(tmp_path, "9.0", quick, without=unused)
    for release, change in ("8.0", quick), ("9.1", unusable), ("9.2", quick), ("9.3", quick):
        last = build_wheel(tmp_path, release, change, without=unused)
    box = Box(tmp_path / "box", first, tmp_path)
    report = box.root / "upgrade-report"

    assert box.is_told("--index-url=elsewhere") == box.is_told("") == SKIP
    assert box.is_told("8.0") == box.is_told("9.0") == SKIP
    assert box.tick(SOURCE="") == FAILURE == 255  # systemd takes any lower status for a skip
    for release, why in ("9.9", "missing"), ("9.1", "rejected"):
        assert (box.is_told(release), box.release) == (FAILURE, "9.0")
        assert report.read_text() == f"{why} {release}"
    assert box.tick() == SKIP

    assert box.is_told("9.2") == box.is_told("9.3") == RESTART
    assert box.is_told("9.2") == SKIP and (box.root / "releases/9.2/bin/splitlap").exists()
    os.utime(box.command, (0, 0), follow_symlinks=False)  # it has long had no work
    assert box.is_told("9.3") == SKIP
    assert (box.root / "releases/9.3/upgrade-report").read_text() == "untried"
    code = f"from splitlap.service.installer import PREFIX; assert str(PREFIX) == '{box.root}'"
    subprocess.check_call([box.root / "releases/9.3/bin/python", "-c", code])
    (tmp_path / "release-trial").write_text("9.3 trying")
    assert (box.tick(), box.release) == (SKIP, "9.3")
    for age, path in enumerate((box.command, tmp_path / "release-trial")):
        os.utime(path, (age, age), follow_symlinks=False)
    assert (box.tick(), box.release) == (RESTART, "9.0")

    os.utime(report, (0, 0))  # a day has passed
    assert (box.tick(), box.tick(), box.release) == (RESTART, SKIP, "9.3")
    (tmp_path / "systemctl").write_text("#!/bin/sh\necho ActiveState=active; echo NRestarts=9")
    (tmp_path / "systemctl").chmod(0o755)
    assert (box.tick(UNIT="crashing", PATH=str(tmp_path)), box.release) == (RESTART, "9.0")

    assert box.is_told("9.2") == RESTART
    box.install(last)  # by hand
    assert box.release == "9.3"
    box.command.write_text("#!/bin/sh\nexit 2")
    assert box.tick() == FAILURE


@pytest.mark.parametrize("seed", range(20))
@pytest.mark.parametrize("is_broken", [False, True])
def test_waves_reach_every_office_that_can_follow_unless_the_release_is_broken(seed, is_broken):
    draw, now = random.Random(seed), 1e6
    kinds = [Sighting(now, "1", timer="ready")] * 6 + [Sighting(now), Sighting(timer="ready")]
    offices = {str(n): draw.choice(kinds) for n in range(draw.randint(1, 80))}
    able = {name for name, seen in offices.items() if seen == kinds[0]}
    assert not Progress.of("2", {"s": Sighting(release="1")}, offices, now).wave
    tried = set()
    while True:
        progress = Progress.of("2", {"s": Sighting(release="2")}, offices, now)
        if not (moving := progress.wave + progress.on_trial):
            break
        assert len(moving) <= max(1, len(offices) / 4)
        tried.add(name := draw.choice(moving))
        after = ("1", "rejected 2") if is_broken else ("2", "ready")
        release, timer = ("2", "trial") if name in progress.wave else after
        offices[name] = replace(offices[name], release=release, timer=timer)
    assert tried <= able and len(tried) == (min(2, len(able)) if is_broken else len(able))


@pytest.mark.skipif(platform.machine() != "x86_64" or not shutil.which("cc"), reason="needs cc")
def test_a_wheel_needs_no_compiler(tmp_path):
    shutil.unpack_archive(build_wheel(tmp_path, "9.0", kernels=True), tmp_path / "wheel", "zip")
    code = """if True:
        import torch
        from splitlap.learning.kernels import builds, causal, draw, encoder, fused_head, loader
        from splitlap.learning.kernels import narrow, rowwise, wide
        from splitlap.wire.quantiser import fastest_quantiser

        causal.library(), causal.halved_library(), draw.library(), narrow.library()
        rowwise.library(), wide.library(torch.int8), wide.library(torch.int16)
        fused_head.fastest(64, True), fused_head.fastest(64, False)
        fastest_quantiser(8, 64, 4, centred=True)
        assert all(loader.compiled("encoder", *flags) for flags in encoder.builds())
        assert all(loader.compiled(name, *x.variants[0]) for name, x in builds.KERNELS.items())
    """
    bare = {"PYTHONPATH": f"{tmp_path}/wheel", "XDG_CACHE_HOME": f"{tmp_path}/cache", "PATH": ""}
    for processor in {}, {"ATEN_CPU_CAPABILITY": "avx2"}:
        subprocess.check_call([sys.executable, "-c", code], env=bare | processor)
    assert not (tmp_path / "cache/splitlap").exists()  # as it would after any try to compile


def test_a_short_number_names_the_release_that_the_servers_have():
    offices = {"a": Sighting(0, "1.0.0", timer="ready")}
    progress = Progress.of("2.1", {"s": Sighting(release="2.1.0")}, offices, 0)
    assert (progress.to, progress.wave) == ("2.1.0", ["a"])


@pytest.mark.parametrize(("silent", "wave"), [("x", ["a"]), ("xy", [])])
def test_an_office_that_goes_silent_on_trial_frees_its_place_but_two_halt(silent, wave):
    offices = dict.fromkeys(silent, Sighting(0, "2", timer="trial"))
    offices["a"] = Sighting(1e6, "1", timer="ready")
    progress = Progress.of("2", {"s": Sighting(release="2")}, offices, 1e6)
    assert progress.wave == wave and "'x'" in str(progress)


def test_the_timers_script_has_no_syntax_that_an_older_system_python_lacks():
    assert ast.parse(Path(upgrader.__file__).read_text(), feature_version=(3, 9)).body
    assert upgrader.main.__annotations__ == {"return": "int"}  # so no `str | Path` is evaluated


def test_a_boxs_second_office_is_restarted_for_a_release_that_the_first_installed(tmp_path):
    wheel, *_ = [build_wheel(tmp_path, each) for each in ("9.0", "9.1", "9.2", "9.3")]
    first = Box(tmp_path / "box", wheel, tmp_path / "first")
    second = copy.copy(first)
    second.state = tmp_path / "second"

    def ends_trial(words):
        (first.state / upgrader.TRIAL_FILE).write_text(words)
        return first.tick()

    for office in first, second:
        office.state.mkdir()
        assert (office.is_told("9.1"), office.tick()) == (RESTART, SKIP)
    older = first.root / "releases/9.1"
    with subprocess.Popen([older / "bin/python", "-"], stdin=subprocess.PIPE):  # its client
        assert (first.is_told("9.2"), ends_trial("9.2 trained")) == (RESTART, SKIP)
        assert second.tick() == SKIP and (older / upgrader.REPORT_FILE).read_text() == "ready"
    assert (second.is_told("9.2"), second.tick()) == (RESTART, SKIP)
    assert (first.is_told("9.3"), second.is_told("9.3")) == (RESTART, RESTART)
    assert ends_trial("9.3 failed") == RESTART
    assert (second.tick(), second.release, second.tick()) == (RESTART, "9.2", SKIP)


def test_the_timers_of_one_box_take_turns(tmp_path, monkeypatch):
    def is_locked(*_):
        return subprocess.call(["flock", "--nonblock", tmp_path, "true"])

    monkeypatch.setattr(upgrader, "step", is_locked)
    monkeypatch.setattr("sys.argv", [str(tmp_path / "bin/splitlap-upgrade")])
    for name in "SOURCE", "STATE":
        monkeypatch.setenv(name, str(tmp_path))
    assert upgrader.main() and not is_locked()


def box_on_trial(own_release):
    """Has been on release 9.1 for very long. The office was last restarted on `own_release`."""
    box = Mock(in_use=Path("9.1"), release_of=lambda _: Path(own_release), running=set)
    box.command.lstat().st_mtime, box.rejected.return_value = 0, ""
    return box


@pytest.mark.parametrize("release", ["9.0", "9.1"])
def test_only_an_office_that_ran_a_release_can_fail_it(tmp_path, monkeypatch, release):
    monkeypatch.setattr(upgrader, "_is_broken", lambda *_: True)
    upgrader.step(box := box_on_trial(release), tmp_path, "wheels", "unit")
    assert box.go_back.called == (release == "9.1")


@pytest.mark.parametrize("outage", ["unreachable", "waiting", "resting", "stopped"])
def test_a_trial_counts_only_the_time_in_which_the_office_has_work(tmp_path, monkeypatch, outage):
    monkeypatch.setattr(client_release, "RELEASE", "9.1")
    dialler = Mock(options=Mock(folder=tmp_path))

    def is_taken_back_after(seconds):
        with monkeypatch.context() as later:  # as the timer would find it
            later.setattr(upgrader, "time", Mock(time=lambda: time.time() + seconds))
            upgrader.step(box := box_on_trial("9.1"), tmp_path, "wheels", "")
        clock.monotonic.return_value += seconds
        return box.go_back.called

    clock = Mock(time=time.time, monotonic=Mock(return_value=0))
    monkeypatch.setattr(client_release, "time", clock)
    client_release.note_trial(tmp_path, "trying")
    assert not is_taken_back_after(0.6 * upgrader.TRIAL_SECONDS)
    Dialler.be(dialler, outage)
    assert not is_taken_back_after(100 * upgrader.TRIAL_SECONDS)
    client_release.note_trial(tmp_path, "trying")
    Dialler.be(dialler, "cannot")
    assert not is_taken_back_after(0) and is_taken_back_after(0.6 * upgrader.TRIAL_SECONDS)


@pytest.mark.parametrize(
    ("client", "hangs"),
    [("idle", False), ("prepares", False), ("off", False), ("deadlock", True), ("no start", True)],
)
def test_a_release_that_hangs_before_its_first_work_is_taken_back(
    tmp_path, monkeypatch, client, hangs
):
    clock, used = Mock(time=time.time, monotonic=Mock(return_value=1000)), itertools.count()
    for module in client_release, upgrader:
        monkeypatch.setattr(module, "time", clock)
    monkeypatch.setattr(client_release, "_has_timer", lambda: True)
    monkeypatch.setattr(client_release, "SIGN_SECONDS", 0)
    seconds_used = used.__next__ if client == "prepares" else lambda: 7
    monkeypatch.setattr(client_release, "_seconds_used_elsewhere", seconds_used)
    state = "inactive" if client == "off" else "active"
    shown = f"ActiveState={state} NRestarts=0 ActiveEnterTimestampMonotonic=1000000000"
    monkeypatch.setattr(upgrader, "_output", lambda *_: shown)

    async def live_for_an_hour():
        step = nullcontext() if client == "idle" else activity.doing("text")
        with client_release.showing_life(tmp_path), step:
            for _ in range(60):
                clock.monotonic.return_value += 60
                await asyncio.sleep(0)

    if client in ("off", "no start"):
        clock.monotonic.return_value += 3600
    else:
        asyncio.run(live_for_an_hour())
    upgrader.step(box := box_on_trial("9.1"), tmp_path, "wheels", "unit")
    assert box.go_back.called == hangs


def test_the_work_of_another_thread_is_a_sign_of_life():
    def work():
        while not done.is_set():
            sum(range(1000))

    done, before = threading.Event(), client_release._seconds_used_elsewhere()
    (thread := threading.Thread(target=work)).start()
    try:
        while (
            thread.is_alive() and time.clock_gettime(time.pthread_getcpuclockid(thread.ident)) < 0.1
        ):
            time.sleep(0.01)
        assert client_release._seconds_used_elsewhere() != before
    finally:
        done.set()
