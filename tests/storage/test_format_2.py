"""format-2/ was written by release 0.2.0, and must open whole in every later one.

One server and two offices ran two jobs. North reread its folder between the first job's two epochs,
and the second job started from the first one's export. The ledgers are of the first job.
"""

import shutil
from pathlib import Path

import msgspec
import pytest
import torch
from safetensors.torch import load_file

from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.export import export
from splitlap.learning.layout import Learnt
from splitlap.learning.optimizer import BlockOptimizer
from splitlap.operator.audit.checks import audit_events
from splitlap.operator.audit.handed_in import read_ledger
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.records.snapshot import Snapshot
from splitlap.records.snapshot_file import ACCEPTED, Manifest
from splitlap.server.replica import WAITING
from splitlap.storage import profiles
from splitlap.storage.commit import read_commit, read_job
from splitlap.storage.events import read_events
from splitlap.storage.jobs import JobRegistry, job_folders, other_jobs
from splitlap.storage.registry import RegistrySettings, open_registry
from splitlap.storage.registry_copy import read_copy
from splitlap.storage.roster import Roster
from splitlap.storage.sightings import read_sightings

STORED = Path(__file__).parent / "format-2"
SERVER = STORED / "server-0"
IDS = {1: "1", 2: "2-9099d5"}


@pytest.mark.parametrize("job", IDS)
def test_each_job_in_a_servers_folder_exports_as_it_did(tmp_path, job):
    saved = load_checkpoint(SERVER, job=job)
    write_builtin_model(tmp_path / "model", layers=2, width=32)
    export(tmp_path / "model", saved.job, saved.client, saved.server, tmp_path / "out")
    then = load_file(STORED / f"exported-{job}.safetensors")
    torch.testing.assert_close(
        load_file(tmp_path / "out/adapter_model.safetensors"), then, rtol=0, atol=0
    )


def test_both_optimizers_go_on_from_their_stored_state():
    saved = load_checkpoint(SERVER, job=1)
    client, server = saved.layouts
    assert f"{WAITING}/{client.names[1]}" in saved.client_optimizer
    for layout, state, shared in (
        (server, saved.optimizer, False),
        (Learnt(client, saved.job).layout, saved.client_optimizer, True),
    ):
        optimizer = BlockOptimizer(layout, saved.job, shared)
        optimizer.load(state)
        loaded = optimizer.state()
        added = "/mean", "_unit", "_diagonal", "_correlations"
        stored = {key for key in loaded if not key.endswith(added)}
        assert stored == {key for key in state if not key.startswith(WAITING)}
        assert all(loaded[key].equal(state[key]) for key in state if key.endswith("/variance"))
        assert loaded["steps"] == state["steps"] > 0


def test_the_registry_agrees_with_the_servers_copy_of_it(tmp_path):
    path = shutil.copy(STORED / "registry.sqlite", tmp_path)
    shared, copy = open_registry(RegistrySettings(path=path)), read_copy(SERVER)
    commit, registry = read_commit(shared)[0], JobRegistry(shared, IDS[2])
    assert (commit, read_job(registry)) == (copy.commit, copy.job)
    assert (commit.job, commit.final.ending, copy.job.model.start_rank) == (IDS[2], "complete", 2)

    (first,) = other_jobs(shared, commit.job)
    assert (first,) == copy.other_jobs
    assert (first.commit.job, first.job.train.epochs) == (IDS[1], 2)
    assert Roster(shared).read().members == copy.members
    assert read_sightings(shared).keys() == copy.members.keys() == {"north", "south", "server-0"}
    assert profiles.read_offices(registry)["north"].per_epoch == 9


@pytest.mark.parametrize(("job", "rereads"), [(1, 1), (2, 0)])
def test_an_offices_snapshots_still_fit_the_servers_accounts(job, rereads):
    saved, folder = (
        load_checkpoint(SERVER, job=job),
        job_folders(STORED / "north")[IDS[job]],
    )
    snapshot, account = Snapshot.load(folder), saved.record.accounts["north"]
    own = snapshot.account(saved.job.train.epochs)
    assert account.leads_to(own.digest, own.per_epoch, own.rereads)
    assert account.after(own.rereads, saved.job.train.epochs) == account
    assert len(account.rereads.digests) == rereads
    accepted = msgspec.json.decode((folder / ACCEPTED).read_bytes(), type=Manifest)
    assert accepted == snapshot.manifest


def test_the_ledgers_that_offices_handed_in_pass_the_audit():
    saved, logs = load_checkpoint(SERVER, job=1), {"server-0": read_events(SERVER)}
    for office in saved.record.accounts:
        job, logs[office] = read_ledger(STORED / f"{office}.ledger")
        assert job == IDS[1]
    report = audit_events(logs, saved.job, [saved.record], ending="complete")
    assert not report.violations
    assert "of 2 offices" not in report.describe()
    assert report.counts["saved"] == saved.record.saved > 0
