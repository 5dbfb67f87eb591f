"""Commands are ordered by the registry's clock, whichever machines they come from."""

import time

import pytest
from msgspec.structs import replace

from splitlap.operator.serials import next_serial
from splitlap.protocol.lifecycle.orders import Orders, merged
from splitlap.storage.registry import open_registry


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the clocks can order the two")
def test_it_does_so_though_the_lost_registrys_clock_was_an_hour_ahead(
    etcd_settings, tmp_path_factory, monkeypatch
):
    lost = open_registry(etcd_settings)
    monkeypatch.setattr(lost, "now", lambda: time.time() + 3600)
    rebuilt = open_registry(replace(etcd_settings, prefix=f"new-{etcd_settings.prefix}"))
    resume, stop = (next_serial(tmp_path_factory.mktemp("folder"), x) for x in (lost, rebuilt))
    assert merged([Orders(resume=resume), Orders(stop=stop)]).is_stopping
