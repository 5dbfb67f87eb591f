"""Commands are ordered by the registry's clock, whichever machines they come from."""

import time

import pytest
from msgspec.structs import replace

from splitlap.operator.serials import next_serial
from splitlap.protocol.lifecycle.orders import Orders, merged
from splitlap.storage.registry import open_registry
from splitlap.storage.roster import Member, Roster


def test_a_stop_from_another_folder_outranks_an_earlier_resume_that_the_registry_lost(
    etcd_settings, tmp_path_factory, monkeypatch
):
    emptied = replace(etcd_settings, prefix=f"new-{etcd_settings.prefix}")
    serials, now = [], time.time
    for settings, skew in (etcd_settings, 3600), (emptied, -3600):
        with monkeypatch.context() as patch:
            patch.setattr(time, "time", lambda skew=skew: now() + skew)
            serials.append(next_serial(tmp_path_factory.mktemp("folder"), open_registry(settings)))
    assert merged([Orders(resume=serials[0]), Orders(stop=serials[1])]).is_stopping
    assert all(abs(serial - now()) < 600 for serial in serials)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_an_invite_from_a_fast_clock_is_ended_by_a_folder_that_never_saw_it(
    etcd_settings, monkeypatch, is_replaced
):
    restored = replace(etcd_settings, prefix=f"new-{etcd_settings.prefix}")
    lost, other = rosters = [Roster(open_registry(each)) for each in (etcd_settings, restored)]
    for roster in rosters:
        roster.remember([Member("client", "office", "first", invited_at=1)])
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda now=time.time: now() + 3600)
        lost.add([Member("client", "office", "unseen")])
    time.sleep(1)  # which is a tick of etcd's clock
    if is_replaced:
        other.add([Member("client", "office", "last")])
    else:
        other.revoke("office")
    office = other.remember([*other.read().members.values(), *lost.read().members.values()])
    assert (office["office"].serial, office["office"].state) != ("unseen", "active")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the clocks can order the two")
def test_it_does_so_though_the_lost_registrys_clock_was_an_hour_ahead(
    etcd_settings, tmp_path_factory, monkeypatch
):
    lost = open_registry(etcd_settings)
    monkeypatch.setattr(lost, "now", lambda: time.time() + 3600)
    rebuilt = open_registry(replace(etcd_settings, prefix=f"new-{etcd_settings.prefix}"))
    resume, stop = (next_serial(tmp_path_factory.mktemp("folder"), x) for x in (lost, rebuilt))
    assert merged([Orders(resume=resume), Orders(stop=stop)]).is_stopping
