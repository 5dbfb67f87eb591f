"""Recoveries in which no saved step tells the newer record from the older."""

# ruff: noqa: F811

import asyncio
import shutil

import pytest
from msgspec.structs import replace
from test_recovery import (
    BACKUP,
    ENDED,
    JOB,
    S0,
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

from splitlap.server.enrol import open_server
from splitlap.server.watch import JobChanged, Watch
from splitlap.storage.profiles import store_resolved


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
