"""What the release's own programs left half done is finished, audited and exported."""

import json
import os
import subprocess
import sys
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

import msgspec
import pytest
from ports import reserved_address
from transformers import AutoModelForCausalLM, AutoTokenizer

from splitlap.cli.main import main
from splitlap.lab.notes import write_case_notes
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.status import read_status
from splitlap.protocol.evaluation import History
from splitlap.protocol.ledger import Record
from splitlap.storage.checkpoints import RECORD_FILE, CheckpointStore, seal
from splitlap.storage.events import read_events

RELEASES = {"0.1.0": "23ec46a", "0.2.0": "85adabe"}
SERVERS, OFFICES = ["s0", "s1"], ["client-0", "client-1"]
HALF = "--set=train.max_tokens=3000"
JOB = """
model.name = "{model}"
train.sequence_length = 64
train.learning_rate = 5e-3
checkpoint.every_versions = 5
local.data = "offices"
local.shaper = "none"
"""


@pytest.fixture(scope="module", params=RELEASES)
def released(request, tmp_path_factory):
    """The environment in which `python -m splitlap` is the release."""
    folder, root = tmp_path_factory.mktemp("release"), Path(__file__).parents[2]
    source = subprocess.run(
        ["git", "-C", root, "archive", RELEASES[request.param], "src"], capture_output=True
    )
    if source.returncode:
        pytest.skip("needs the repository's history")
    subprocess.run(["tar", "-xC", folder], input=source.stdout, check=True)
    return os.environ | {"PYTHONPATH": str(folder / "src")}


@pytest.fixture(autouse=True)
def project(tmp_path, builtin_model, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_case_notes(Path("offices"), len(OFFICES), 10, seed=1)
    Path("job.toml").write_text(JOB.format(model=builtin_model))


def start(command, environment=None):
    return subprocess.Popen([sys.executable, "-m", "splitlap", *command.split()], env=environment)


def run(command, environment=None):
    assert start(command, environment).wait() == 0


def applied(folder):
    events = (line for server in folder.glob("nodes/*") for line in read_events(server))
    return Counter(
        (line["client"], line["index"])
        for line in events
        if line["event"] == "apply" and line["side"] == "server"
    )


def assert_whole(folder, before, status, exported, base):
    assert (status["ending"], status["saved"]) == ("complete", status["micro_batches"])
    assert 0 < sum(before.values()) < status["saved"]
    assert audit_folder(folder).violations == []
    text = next(Path("offices/client-0").iterdir()).read_text()
    ids = AutoTokenizer.from_pretrained(exported)(text, return_tensors="pt").input_ids[:, :64]
    tuned, untuned = (
        AutoModelForCausalLM.from_pretrained(model)(input_ids=ids, labels=ids).loss.item()
        for model in (exported, base)
    )
    assert tuned < untuned - 0.3


@pytest.mark.parametrize("released", ["0.1.0"], indirect=True)
def test_a_run_that_the_release_began(released, builtin_model):
    run(f"run job.toml --out run {HALF}", released)
    half, before = json.loads(Path("run/summary.json").read_text()), applied(Path("run"))
    moments = [*Path("run").glob("nodes/client-0/moments/*")]
    assert moments
    for file in moments:  # an office needs none of them, whatever a disk has made of them
        file.write_bytes(file.read_bytes()[:-64] + b"\xff" * 64)
    run("run job.toml --out run")
    whole = json.loads(Path("run/summary.json").read_text())
    assert whole["micro_batches"] == half["micro_batches"]
    assert {step: applied(Path("run"))[step] for step in before} == before
    assert_whole(Path("run"), before, whole, "run/model", builtin_model)


def test_a_cluster_that_the_release_began(released, builtin_model):
    cluster = Path("cluster")

    def train(cleanup, environment=None):
        def node(role, name, more=""):
            words = f"{role} {name}.invite --dir=cluster/nodes/{name} --cores=1 {more}"
            words += f" --model={builtin_model}"
            process = cleanup.enter_context(start(words, environment))
            cleanup.callback(process.kill)
            return process

        for name in SERVERS:
            node("server", name)
        if not environment:
            assert main(["resume", "cluster", "--set=train.max_tokens=1000000"]) == 0
        offices = [node("client", name, f"--data=offices/{name} --proxy=none") for name in OFFICES]
        assert [office.wait() for office in offices] == [0, 0]

    run(f"init job.toml --out cluster {HALF}", released)
    for name in SERVERS:
        run(f"invite cluster {name} --server {reserved_address()}", released)
    run(f"invite cluster {' '.join(OFFICES)}", released)
    with ExitStack() as cleanup:
        train(cleanup, released)
    before = applied(cluster)
    with ExitStack() as cleanup:
        train(cleanup)
        status = read_status(cluster)
        assert main(["export", "cluster", "--out=model"]) == 0
        assert {step: applied(cluster)[step] for step in before} == before
        figures = {key: getattr(status, key) for key in ("ending", "saved", "micro_batches")}
        assert_whole(cluster, before, figures, "model", builtin_model)


@pytest.mark.parametrize("released", ["0.2.0"], indirect=True)
def test_the_release_is_told_to_upgrade_for_a_new_checkpoint(released):
    record = Record(number=1, history=History(held=(1,)))
    files = {RECORD_FILE: msgspec.json.encode(record)}
    CheckpointStore(Path("server/checkpoints")).write(*seal(1, 1, files))
    words = [sys.executable, "-m", "splitlap", "export", "server", "--checkpoint=1", "--out=model"]
    refused = subprocess.run(words, env=released, capture_output=True, text=True)
    assert refused.returncode == 2 and "Upgrade splitlap" in refused.stderr, refused.stderr
