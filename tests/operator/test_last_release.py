"""A cluster of the last release is upgraded while it trains, by the documented steps."""

import os
import signal
import subprocess
import sys
from contextlib import ExitStack
from importlib.metadata import distribution

import pytest
from ports import reserved_address
from test_deployment import Site, whole_status_once
from wheels import ROOT

from splitlap.lab.notes import write_case_notes
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.server.shared_block import holds_sum
from splitlap.wire.connect import RELEASE

COMMITS = {"0.4.0": "e79c7379", "0.5.0": "daea5802"}
SERVERS, OFFICES = ["s0", "s1"], ["client-0", "client-1"]


@pytest.fixture(params=COMMITS)
def old(tmp_path, request):
    """The environment in which `python -m splitlap` is an earlier release, and says so."""
    release, commit = request.param, COMMITS[request.param]
    source = subprocess.run(["git", "-C", ROOT, "archive", commit, "src"], capture_output=True)
    if source.returncode:
        pytest.skip("needs the repository's history")
    subprocess.run(["tar", "-xC", tmp_path], input=source.stdout, check=True)
    (info := tmp_path / f"src/splitlap-{release}.dist-info").mkdir()
    (info / "METADATA").write_text(f"Name: splitlap\nVersion: {release}\n")
    (info / "entry_points.txt").write_text(distribution("splitlap").read_text("entry_points.txt"))
    return os.environ | {"PYTHONPATH": str(tmp_path / "src")}


@pytest.mark.timeout(600)
def test_the_last_release_trains_beside_this_one_until_the_upgrade_is_finished(
    old, tmp_path, monkeypatch
):
    monkeypatch.chdir(tmp_path)
    site, running = Site(tmp_path, launcher=None), {}
    write_case_notes(tmp_path / "notes", len(OFFICES), 10, seed=1)

    def program(words, environment):
        return subprocess.Popen([sys.executable, "-m", "splitlap", *words.split()], env=environment)

    def restart(name, environment=None):
        if name in running:
            running[name].send_signal(signal.SIGTERM)
            running[name].wait()
        office = f"client --data=notes/{name} --proxy=none --keep-names --model=model"
        words = f"{office if name in OFFICES else 'server'} {name}.invite --cores=1"
        node = running[name] = program(f"{words} --dir=cluster/nodes/{name}", environment)
        cleanup.callback(node.wait)
        cleanup.callback(node.kill)

    def serves(name):
        return lambda status: any(
            (x.name, x.state, x.seen and x.seen.release) == (name, "serving", RELEASE)
            for x in status.servers
        )

    def train(*offices):
        def saved(status):
            return {each.name: each.saved for each in status.clients}

        before = saved(site.status_once(lambda status: status.saved))
        site.status_once(lambda now: all(saved(now).get(x, 0) > before.get(x, 0) for x in offices))

    servers = (f"invite cluster {name} --server {reserved_address()}" for name in SERVERS)
    first = "init job.toml --out cluster --set train.epochs=9999"
    for words in first, *servers, f"invite cluster {' '.join(OFFICES)}":
        assert program(words, old).wait() == 0
    with ExitStack() as cleanup:
        for name in *SERVERS, *OFFICES:
            restart(name, old)
        train(*OFFICES)
        whole_status_once(site, lambda status: f"--to {RELEASE}" in status.notice)
        site.run(f"upgrade cluster --to {RELEASE}")
        for name in SERVERS:
            restart(name)
            whole_status_once(site, serves(name))
            train(*OFFICES)
        assert not holds_sum(load_checkpoint(site.cluster))  # though the offices are old
        restart("client-0")
        train(*OFFICES)

        site.run("upgrade cluster --finish")
        told = site.cluster / "nodes/client-1/needed-release"
        site.status_once(lambda _: told.exists() and told.read_text().strip() == RELEASE)
        train("client-0")
        restart("client-1")
        train(*OFFICES)
        site.run("stop cluster")
        final = site.status_once(lambda status: status.ending)
        assert load_checkpoint(site.cluster).job.model.cover  # which 0.4.0 did not give it
        assert (final.rollbacks, final.salvages) == (0, 0)
        site.run("audit cluster")
