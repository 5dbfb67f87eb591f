import asyncio

import pytest

import splitlap
from splitlap.job import Job, Link, Model, Train
from splitlap.lab.compare.jobs import at_equal_tokens


@pytest.mark.parametrize("link", [{"client": "a b", "mbps": 5}, Link(client="a b", mbps=5)])
def test_a_setting_can_hold_a_link(tmp_path, monkeypatch, link):
    monkeypatch.setattr("splitlap.api.run_job", lambda job, *_, **__: job)
    job = splitlap.run(None, tmp_path, settings={"model.name": "any", "local.link": [link]})
    assert job.local.link == (Link(client="a b", mbps=5),)


def test_export_may_dial_the_servers_from_inside_an_event_loop(tmp_path, monkeypatch):
    dialled = []

    def download(*_):
        dialled.append(asyncio.run(asyncio.sleep(0, True)))

    async def cell():
        splitlap.export("cluster", tmp_path)

    monkeypatch.setattr("splitlap.api.export_checkpoint", download)
    asyncio.run(cell())
    assert dialled == [True]


def test_async_keeps_the_limit_in_seconds_if_sync_saved_nothing():
    job = Job(model=Model(name="any"), train=Train(max_seconds=3))
    assert at_equal_tokens(job, 0) == job
