"""What changes, or is refused, between a check and its use never passes for the same job."""

import asyncio
import shutil
import signal
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from snapshots import open_snapshot

from splitlap.cli.main import main
from splitlap.client import preparation
from splitlap.client.dialler import OfficeOptions
from splitlap.errors import RunError, UserError
from splitlap.job import FIRST_JOB, Job, Local, Model, Train, with_settings
from splitlap.lab import run
from splitlap.lab.compare.runs import finish
from splitlap.lab.deal import require_same_text
from splitlap.lab.notes import write_case_notes
from splitlap.lab.signals import leave
from splitlap.lab.summary import summarise
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.model_files import fingerprint
from splitlap.operator.opening import open_cluster
from splitlap.protocol.messages import Settings
from splitlap.protocol.status import Status
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import Snapshot
from splitlap.server import node


@pytest.fixture
def job(tmp_path):
    write_builtin_model(tmp_path / "base", layers=2, width=32)
    write_case_notes(tmp_path / "offices", offices=1, notes=6, seed=1)
    local = Local(data=str(tmp_path / "offices"), servers=1, shaper="none", pseudonymise=False)
    train = Train(sequence_length=64, epochs=1)
    return Job(Model(str(tmp_path / "base")), train=train, local=local)


def replace_weights(base):
    write_builtin_model(newer := base.with_name("newer"), layers=2, width=32, seed=2)
    (newer / "model.safetensors").replace(base / "model.safetensors")


def test_text_with_no_digests_is_not_known_by_its_files_names(job, tmp_path, monkeypatch):
    write_case_notes(tmp_path / "other", offices=1, notes=6, seed=2)
    office, out = tmp_path / "run/nodes/client-0", tmp_path / "run"
    open_snapshot(
        tmp_path / "offices/client-0", office, tmp_path / "base", job, 1, privacy=KEEP_NAMES
    )
    older = Snapshot.load(office)
    older.manifest = replace(older.manifest, contents=b"")  # as release 0.1.0 wrote it
    monkeypatch.setattr(Snapshot, "load", lambda _: older)
    require_same_text(job, job, out)
    with pytest.raises(UserError, match="no digests"):
        require_same_text(with_settings(job, [f"local.data={tmp_path / 'other'}"]), job, out)


def test_a_resume_that_is_refused_leaves_the_run_as_it_was(job, tmp_path):
    out, newcomer = tmp_path / "run", tmp_path / "offices/newcomer"
    run.run_job(job, out, progress=False)
    before = [(out / name).read_bytes() for name in ("run.json", "summary.json")]
    newcomer.mkdir()
    (newcomer / "a.txt").write_text("A note that quotes <|endoftext|> in its only sentence.")
    longer = with_settings(job, ["train.epochs=2"])
    with pytest.raises(UserError, match="no usable text"):
        run.run_job(longer, out, progress=False)
    shutil.rmtree(newcomer)
    assert [(out / name).read_bytes() for name in ("run.json", "summary.json")] == before
    with open_cluster(out) as cluster:
        assert "newcomer" not in cluster.roster.read().members
    assert main(["audit", str(out)]) == 0
    assert run.run_job(longer, out, progress=False).ending == "complete"


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_as_one_mode_ends_stops_the_comparison(tmp_path, monkeypatch, number):
    def ending(cleanup, job, folder, faults, display, stop, started):
        stop.put_off()
        signal.raise_signal(number)
        return summarise(Status(mode="sync", ending="complete"), tmp_path, [1], 2)

    monkeypatch.setattr(run, "_run", ending)
    before = signal.signal(signal.SIGTERM, leave)
    try:
        with pytest.raises(UserError, match="resumes the comparison"):
            finish(Job(Model("any")), tmp_path, progress=False)
    finally:
        signal.signal(signal.SIGTERM, before)


def test_an_office_notices_a_base_that_was_replaced_while_it_read(job, tmp_path, monkeypatch):
    base = tmp_path / "base"
    settings = Settings(job, fingerprint(base), [])
    monkeypatch.setattr(preparation, "office_snapshot", lambda *_, **__: replace_weights(base))
    monkeypatch.setattr(preparation, "office_test", lambda *_: None)
    with pytest.raises(RunError, match="has changed since"):
        preparation.prepare(OfficeOptions(tmp_path / "invite", tmp_path, model=base), settings)


def test_a_server_notices_a_base_that_was_replaced_while_it_waited(job, tmp_path, monkeypatch):
    base = tmp_path / "base"
    server = Mock(model=fingerprint(base), tier=AsyncMock())
    server.gathering.run = AsyncMock(side_effect=lambda *_: replace_weights(base))
    monkeypatch.setattr(node, "Node", lambda *_: server)
    monkeypatch.setattr(node, "Supplies", lambda *_: Mock(base=AsyncMock(return_value=base)))
    monkeypatch.setattr(node, "serve", AsyncMock(return_value=Mock()))
    monkeypatch.setattr(node, "require_checked", Mock())

    def only(training, *chores):
        for chore in chores:
            chore.close()
        return training

    monkeypatch.setattr(node, "first_of", only)
    options = Mock(listen="127.0.0.1:1", device="cpu", cores=1, lanes=AsyncMock())
    with pytest.raises(RunError, match="has changed since"):
        asyncio.run(node._serve_job(options, Mock(job=job, **{"commit.job": FIRST_JOB}), Mock()))
    server.tier.run.assert_not_called()
