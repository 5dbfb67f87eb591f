"""An office computes only on the cores that other programs leave."""

from types import SimpleNamespace

import pytest

from splitlap.learning import threads


@pytest.mark.parametrize(
    ("idle", "ours", "most", "expected"),
    [(7.9, 0, 8, 8), (0, 7.9, 8, 8), (1, 5, 8, 6), (0.4, 7, 8, 7), (8, 0, 2, 2), (0, 0.1, 8, 1)],
)
def test_idle_cores_and_our_own_count_as_spare(monkeypatch, idle, ours, most, expected):
    now = 0
    clocks = SimpleNamespace(perf_counter=lambda: now, process_time=lambda: now * ours)
    monkeypatch.setattr(threads, "time", clocks)
    monkeypatch.setattr("os.sched_getaffinity", lambda _: set(range(8)))
    monkeypatch.setattr(  # half of this machine's cores are not ours to use
        threads.psutil,
        "cpu_times",
        lambda percpu: [SimpleNamespace(idle=now * idle / 8, iowait=0, steal=0)] * 16,
    )
    spare = threads.SpareCores(most)
    now = 2
    assert spare.count() == expected


def test_cores_count_though_the_list_numbers_them_otherwise(monkeypatch):
    """A container lists only its own cores, from 0. So does a machine with some switched off."""
    now = 0
    clocks = SimpleNamespace(perf_counter=lambda: now, process_time=lambda: 0)
    monkeypatch.setattr(threads, "time", clocks)
    monkeypatch.setattr("os.sched_getaffinity", lambda _: {3, 7, 12, 15})
    monkeypatch.setattr(
        threads.psutil,
        "cpu_times",
        lambda percpu: [SimpleNamespace(idle=now, iowait=0, steal=0)] * 4,
    )
    spare = threads.SpareCores(4)
    now = 2
    assert spare.count() == 4
