"""A small model, one office's notes, and a cluster whose servers have yet to start."""

from dataclasses import dataclass
from pathlib import Path

import pytest
from ports import reserved_address

from splitlap.client.dialler import OfficeOptions
from splitlap.job import Checkpoint, Job, Model, Train
from splitlap.lab.notes import write_case_notes
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.model_files import fingerprint
from splitlap.operator.cluster import Cluster, init_cluster
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.server.model_check import mark_checked
from splitlap.storage.registry import RegistrySettings


@dataclass
class Site:
    folder: Path
    job: Job
    cluster: Cluster
    addresses: list[str]
    options: OfficeOptions

    def words(self, command, *more):
        options = self.options
        more += ("--keep-names",) * (command in ("client", "check"))  # the notes name nobody
        return [command, str(options.invite), "--model", str(options.model), "--cores=1", *more]


@pytest.fixture(scope="session")
def small_model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    write_builtin_model(folder, layers=2, width=32)
    return folder


@pytest.fixture
def site(tmp_path, small_model, monkeypatch):
    for name in ("https_proxy", "HTTPS_PROXY", "no_proxy", "NO_PROXY"):
        monkeypatch.delenv(name, raising=False)
    job = Job(
        Model(str(small_model)), train=Train(batch=4), checkpoint=Checkpoint(every_seconds=0.3)
    )
    registry = RegistrySettings(path=str(tmp_path / "cluster" / "registry.sqlite"))
    cluster = init_cluster(tmp_path / "cluster", job, registry)
    # Or the servers, which share this process, would check at once, and peft is not thread-safe.
    mark_checked(cluster.registry, fingerprint(small_model), job)
    addresses = [reserved_address(), reserved_address()]
    for number, address in enumerate(addresses):
        cluster.invite_server(f"server-{number}", address, tmp_path / f"server-{number}.invite")
    cluster.invite_client("office", tmp_path / "office.invite")
    write_case_notes(tmp_path / "notes", 1, 20, seed=1)
    options = OfficeOptions(
        tmp_path / "office.invite",
        tmp_path / "office.state",
        tmp_path / "notes",
        small_model,
        privacy=KEEP_NAMES,
    )
    return Site(tmp_path, job, cluster, addresses, options)
