"""Threads that share a core sleep at OpenMP's barriers, and spin again once they need not."""

import errno
import os
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from splitlap.learning import contention, threads


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="on one core nothing spins")
def test_every_entry_stops_the_spinning_and_it_returns(tmp_path):
    environment = os.environ | {"OMP_NUM_THREADS": "2", "MKL_NUM_THREADS": "2"}
    program = Path(__file__).with_name("on_one_core.py")
    subprocess.run([sys.executable, program], env=environment, cwd=tmp_path, check=True)


def test_a_server_leaves_busy_cores_only_while_it_queues_and_keeps_most_of_them(monkeypatch):
    watcher, spare = SimpleNamespace(), None
    monkeypatch.setattr(threads, "watcher", lambda: watcher)
    monkeypatch.setattr(threads, "SHARE_SECONDS", 0)
    monkeypatch.setattr(threads.SpareCores, "count", lambda _: spare)
    share, counts = threads.FairShare(8), []
    for state in (7, False), (6, True), (6, False), (8, False), (4, True):
        spare, watcher.is_contended = state
        counts.append(share.count())
    assert counts == [8, 6, 6, 8, 8]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each keeps all of its threads")
def test_servers_that_crowd_the_same_cores_run_no_more_threads_than_there_are_cores(monkeypatch):
    """Further threads only wait for each other. See journal/shared-cores.md."""
    monkeypatch.setattr(threads, "watcher", lambda: SimpleNamespace(is_contended=True))
    monkeypatch.setattr(threads, "SHARE_SECONDS", 0)
    monkeypatch.setattr(threads.SpareCores, "count", lambda _: 1)
    assert sum(threads.FairShare(3).count() for _ in range(3)) <= 3


@pytest.mark.parametrize(("spare", "count"), [(7.65, 8), (7.2, 7)])
def test_a_server_keeps_a_core_of_which_others_take_under_half(spare, count, monkeypatch):
    monkeypatch.setattr(threads, "watcher", lambda: SimpleNamespace(is_contended=True))
    monkeypatch.setattr(threads, "SHARE_SECONDS", 0)
    monkeypatch.setattr(threads.SpareCores, "_read", Mock(side_effect=[(0, 0), (1, spare)]))
    assert threads.FairShare(8).count() == count


@pytest.mark.parametrize("cause", [errno.EMFILE, errno.ENOENT])
def test_threads_that_cannot_be_listed_count_as_not_queued(monkeypatch, cause):
    monkeypatch.setattr(contention, "os", Mock(wraps=os, O_CLOEXEC=os.O_CLOEXEC))
    contention.os.listdir.side_effect = OSError(cause, os.strerror(cause))
    assert contention.queued_threads() == 0
