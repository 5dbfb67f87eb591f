"""No command is undone while a copy of it survives, through the real commands and servers."""

import asyncio
from pathlib import Path

import pytest
from msgspec.structs import replace
from test_recovery import (  # noqa: F401
    BACKUP,
    ENDED,
    HELD,
    JOB,
    OPEN,
    S0,
    S1,
    back_up,
    cluster,
    commit,
    look,
    lose,
    orders,
    recovered,
    save,
    set_back,
    write,
)

from splitlap.errors import UserError
from splitlap.operator import control
from splitlap.server.enrol import open_server
from splitlap.server.watch import Watch
from splitlap.storage.commit import HEAD_KEY
from splitlap.storage.registry import RegistryUnavailable

CLUSTER, LONGER = Path("cluster"), replace(JOB, train=replace(JOB.train, epochs=3))
COMMANDS = {
    "stop": lambda: control.request_stop(CLUSTER),
    "dismiss": lambda: control.dismiss(CLUSTER, ["office"]),
    "approve": lambda: control.approve(CLUSTER),
}


@pytest.fixture
def site(cluster, monkeypatch):  # noqa: F811
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    return cluster


def restore_unseen(site, snapshot):
    lose(site)
    for key, entry in snapshot.items():
        site.shared.put(key, entry.value)


@pytest.mark.parametrize("command", COMMANDS)
def test_a_command_that_only_a_running_server_knows_outlives_a_restore(site, monkeypatch, command):
    commit(site, write(S0, 1), final=ENDED if command == "approve" else None)
    back_up(monkeypatch, S0)
    snapshot, before = site.shared.scan(""), orders(site)
    COMMANDS[command]()
    given = look(S0).commit.orders
    set_back(site, snapshot)
    recovered(BACKUP)
    assert look(S0).commit.orders == given != before


def test_a_hold_is_not_lifted_by_servers_that_saved_past_it(site):
    save(site, S0, 1)
    snapshot = site.shared.scan("")
    control.resume(CLUSTER, HELD), look(S0)
    restore_unseen(site, snapshot)
    control.resume(CLUSTER, LONGER)
    kept = save(site, S1, 3)
    look(S1)
    with pytest.raises(RegistryUnavailable, match="splitlap recover"):
        look(S0)
    assert recovered(S1) == kept
    assert look(S0).job == replace(LONGER, clients=HELD.clients)


def test_a_hold_that_was_lifted_does_not_come_back_with_a_backup(site, monkeypatch):
    save(site, S0, 1), control.resume(CLUSTER, HELD)
    back_up(monkeypatch, S0)
    control.resume(CLUSTER, JOB), look(S0)
    lose(site)
    recovered(BACKUP, S0)
    assert look(S0).job == JOB


def test_a_stop_on_an_outdated_registry_outranks_many_earlier_resumes(site):
    save(site, S0, 1)
    snapshot = site.shared.scan("")
    for _ in range(3):
        control.resume(CLUSTER, JOB)
    look(S0), restore_unseen(site, snapshot)
    control.request_stop(CLUSTER)
    recovered(S0)
    assert look(S0).stop_requested


def test_a_stop_needs_no_right_to_write_the_count(site):
    (CLUSTER / "serial").mkdir()
    control.request_stop(CLUSTER)
    assert look(S0).stop_requested


def test_a_leader_does_not_keep_its_old_settings_under_a_new_serial(site):
    async def lead():
        await (watch := Watch(open_server(Path("s0.invite")), S0.resolve())).take_commit()
        control.resume(CLUSTER, LONGER)
        await watch.apply(OPEN)
        return await watch.settled_record()

    record = asyncio.run(lead())
    assert (record.job, record.commit.orders.settings) == (JOB, 0)


def test_mere_tries_on_an_outdated_registry_do_not_outrank_saved_work(site):
    commit(site, first := write(S1, 1)), look(S1)
    commit(site, first, write(S0, 2)), look(S0)
    commit(site, first, generation=3)
    set_back(site, site.shared.scan(""))
    with pytest.raises(UserError, match="later work of job 1"):
        recovered(S1)
    assert recovered(S0)[-1].number == 2


@pytest.mark.parametrize(("seconds", "stays"), [(0, True), (600, False)])
def test_a_paused_server_keeps_a_copy_whose_commit_it_may_have_missed(
    site, monkeypatch, seconds, stays
):
    monkeypatch.setattr("splitlap.server.witness.AWAY_SECONDS", seconds)
    save(site, S1, 1)
    snapshot, watch = site.shared.get(HEAD_KEY).value, Watch(open_server(Path("s0.invite")), S0)
    asyncio.run(watch.settled_record())
    missed = save(site, S0, 1)[-1]
    site.shared.put(HEAD_KEY, snapshot), save(site, S1, 2)
    asyncio.run(watch.look())
    assert asyncio.run(watch.settled_record()).strays == (missed.reference,) * stays
