"""Recoveries in which no saved step tells the newer record from the older."""

# ruff: noqa: F811

import asyncio
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace
from test_recovery import (
    BACKUP,
    ENDED,
    HELD,
    JOB,
    S0,
    S1,
    back_up,
    cluster,  # noqa: F401
    commit,
    look,
    lose,
    next_job,
    recovered,
    save,
    write,
)

from splitlap.operator import control
from splitlap.server.enrol import open_server
from splitlap.server.watch import Watch
from splitlap.server.witness import JobChanged
from splitlap.storage.commit import read_job
from splitlap.storage.profiles import store_resolved
from splitlap.storage.registry import RegistryUnavailable


def running(folder):
    return Watch(open_server(folder.with_suffix(".invite")), folder)


def test_a_server_starts_afresh_if_its_job_was_begun_again_while_it_was_paused(
    cluster, monkeypatch
):
    commit(cluster, write(S0, 1), final=ENDED)
    next_job(cluster, 2)
    back_up(monkeypatch, S0)
    save(cluster, S0, 2)
    paused = running(S0)
    lose(cluster)
    recovered(BACKUP, number=1)
    save(cluster, S0, 1)  # by the others, which may have derived another rank
    with pytest.raises(JobChanged):
        asyncio.run(paused.take_commit())


def test_a_server_starts_afresh_if_the_derived_settings_are_lost_while_it_loads(cluster):
    look(S0)
    shutil.copytree(S0, BACKUP)
    store_resolved(cluster.registry, JOB, replace(JOB, model=replace(JOB.model, lora_rank=32)))
    loading = running(S0)
    lose(cluster)
    recovered(BACKUP)
    with pytest.raises(JobChanged):
        asyncio.run(loading.take_commit())


def test_a_generation_that_saved_nothing_does_not_outrank_a_stop(cluster, monkeypatch):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, kept := write(S1, 1))
    back_up(monkeypatch, S1)
    commit(cluster, kept, final=replace(ENDED, ending="stopped"), endings=1), look(S1)
    lose(cluster)
    recovered(BACKUP)
    save(cluster, S0, 0), look(S0)
    with pytest.raises(RegistryUnavailable, match="older than"):
        look(S1)
    recovered(S1)
    after = look(S0).commit
    assert (after.final.ending, after.generation) == ("stopped", 2)


def test_a_hold_that_is_set_while_the_first_job_gathers_outlives_the_registry(cluster, monkeypatch):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    look(S0)
    shutil.copytree(S0, BACKUP)
    control.resume(Path("cluster"), HELD)
    server = running(S0)
    lose(cluster)
    with pytest.raises(RegistryUnavailable):
        asyncio.run(server.look())
    recovered(BACKUP)
    assert read_job(cluster.registry) == HELD
