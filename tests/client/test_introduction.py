"""What an office says of itself before a job's first step."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from splitlap.client import introduction
from splitlap.errors import UserError


def size(monkeypatch, prepare, release=lambda: None):
    monkeypatch.setattr(introduction, "office_snapshot", prepare)
    with ThreadPoolExecutor(1) as compute:
        try:
            return asyncio.run(introduction._size(None, None, None, compute))
        finally:
            release()


def test_an_office_reports_its_estimate_while_it_is_still_finding_names(monkeypatch):
    found = threading.Event()

    def prepare(*_, on_estimate):
        on_estimate((90, 900))
        found.wait(60)
        return SimpleNamespace(measure=lambda: (100, 1000))

    assert size(monkeypatch, prepare, found.set) == (90, 900)


def test_without_that_wait_it_reports_its_true_size_or_its_mistake(monkeypatch):
    def refuse(*_, on_estimate):
        raise UserError("no text")

    made = SimpleNamespace(measure=lambda: (100, 1000))
    assert size(monkeypatch, lambda *_, on_estimate: made) == (100, 1000)
    with pytest.raises(UserError, match="no text"):
        size(monkeypatch, refuse)
