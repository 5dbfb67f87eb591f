"""`--fetch-to` and `--cores` hold whatever else the office does."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from splitlap.client import pacing
from splitlap.client.fetcher import Fetcher
from splitlap.job import Job, Model
from splitlap.protocol.messages import Settings
from splitlap.storage.jobs import job_path


def test_a_job_that_the_office_slept_through_is_fetched(tmp_path, monkeypatch):
    jobs = {
        job_path(n): Settings(Job(Model("m")), "f", [], id=name, ending="complete")
        for n, name in enumerate(["1", "2-abcdef", "3-abcdef"], 1)
    }

    async def greet(path):
        return Mock(), jobs[path]

    monkeypatch.setattr(Fetcher, "_fetch", fetch := AsyncMock(return_value=""))
    asyncio.run(Fetcher(tmp_path / "models", tmp_path, []).catch_up(jobs[job_path(3)], greet))
    assert [call.args[0] for call in fetch.await_args_list] == [1, 2, 3]


@pytest.mark.parametrize(("used", "seconds"), [(2, 100), (4, 200)])
def test_work_on_more_cores_than_allowed_is_spread_out(monkeypatch, used, seconds):
    now = SimpleNamespace(wall=0.0, computed=0.0)

    def sleep(length):
        now.wall += length

    clock = Mock(monotonic=lambda: now.wall, process_time=lambda: now.computed, sleep=sleep)
    monkeypatch.setattr(pacing, "time", clock)
    pace = pacing.Pace(2)
    sleep(1000)  # which earns it nothing
    pace.rest()
    for _ in range(100):
        now.wall, now.computed = now.wall + 1, now.computed + used
        pace.rest()
    assert now.wall == pytest.approx(1000 + seconds, abs=1)
