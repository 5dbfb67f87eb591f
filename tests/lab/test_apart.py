"""The runner for separate machines, with loopback addresses for machines."""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.apart.table import table
from splitlap.lab.network.base import loopback_hosts
from splitlap.lab.notes import write_case_notes

ROOT = Path(__file__).parents[2]
SMALL = ("local.servers=2", "local.clients=8", "local.rtt_ms=200", "train.held_out_batches=1")
ONE_EPOCH = ("train.epochs=1", "train.max_seconds=100000")


def apart(*words):
    return subprocess.Popen([sys.executable, "-m", "benchmarks.apart", *map(str, words)], cwd=ROOT)


@pytest.mark.timeout(900)  # some twenty processes import torch, which took 268 s on a busy machine
def test_three_steps_give_a_scenarios_measures(tmp_path):
    write_case_notes(tmp_path / "notes", 1, 40, seed=1)
    texts = (file.read_text() for file in (tmp_path / "notes").rglob("*.*"))
    corpus, out, logs = tmp_path / "corpus.jsonl", tmp_path / "out", tmp_path / "logs"
    corpus.write_text("".join(json.dumps({"text": text}) + "\n" for text in texts))
    hosts = list(loopback_hosts("abcd").values())
    words = ["slow-shard", "--corpus", corpus, "--out", out, "--only", "small-slow"]
    words += [f"--set={each}" for each in SMALL + ONE_EPOCH]
    words += ["--servers", *hosts[:2], "--offices", *hosts[2:]]
    assert apart("prepare", *words).wait() == 0
    order = json.loads((out / "order.json").read_text())
    for fault in order["arms"]["small-slow"]["faults"]["fault"]:
        fault["at"] = 0  # at the first update, with many round trips still to go
    (out / "order.json").write_text(json.dumps(order))

    copy = shutil.copytree(out, tmp_path / "elsewhere")
    machines = [
        apart("start", copy, "--address", host, "--work", tmp_path / host, "--logs", logs)
        for host in hosts
    ]
    try:
        assert [machine.wait() for machine in machines] == [0] * 4
    finally:
        for machine in machines:
            machine.terminate()
    assert apart("gather", out, logs).wait() == 0

    figures = json.loads((out / "seed-1" / "small-slow.json").read_text())["figures"]
    assert (figures["ending"], figures["violations"]) == ("complete", 0)
    assert all(figures["client_saved"].values())
    assert figures["saved"] == figures["micro_batches"]
    faults = (out / "seed-1" / "small-slow" / "faults.jsonl").read_text().splitlines()
    begun = [fault["kind"] for fault in map(json.loads, faults) if fault["event"] == "begin"]
    assert sorted(begun) == ["reconnect", "slow"]

    rows = {*re.findall(r"^\| (.*?) \|", table(out / "seed-1" / "small-slow"), re.MULTILINE)}
    assert {"the whole run", "offices load", "what lanes wait for", "server-1"} <= rows
