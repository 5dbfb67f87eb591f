"""A job goes back to its backup while an office that has seen later generations keeps running."""

import asyncio
import os
import shutil
import sys
from contextlib import ExitStack, contextmanager
from subprocess import PIPE, Popen

import pytest
from msgspec.structs import replace

from splitlap.client import node
from splitlap.operator import control
from splitlap.operator.status import read_status
from splitlap.server.allocator import allocator_environment
from splitlap.storage.events import read_events

WHEN_TOLD = """
import runpy, splitlap.server.node
input("imported\\n")
runpy.run_module("splitlap", run_name="__main__")
"""


@pytest.fixture
def servers(site):
    """Two, which have imported torch: a busy machine can take the story's whole limit for that."""
    words = ["server", site.folder / "server-0.invite", "--cores=1"]
    command, environment = [sys.executable, "-c", WHEN_TOLD, *words], allocator_environment()
    options = {"stdin": PIPE, "stdout": PIPE, "env": os.environ | environment}
    with ExitStack() as stack:
        processes = [stack.enter_context(Popen(command, **options)) for _ in range(2)]
        for process in processes:
            stack.callback(process.kill)
        assert [each.stdout.readline() for each in processes] == [b"imported\n"] * 2
        yield processes


@contextmanager
def running(process):
    process.stdin.write(b"\n")
    process.stdin.flush()
    yield
    process.kill()
    process.wait()


def test_a_running_office_follows_a_restored_job(site, servers, monkeypatch):
    monkeypatch.setattr(node, "WAIT_SECONDS", 0.1)
    cluster, backup = site.folder / "cluster", site.folder / "backup"
    site.cluster.revoke("server-1")
    job = replace(site.job, train=replace(site.job.train, epochs=10_000))
    folders = ["cluster", "server-0.state"]

    async def train_and_stop():
        seen = len(list(read_events(site.options.folder)))
        control.resume(cluster, job)
        while all(e["event"] != "apply" for e in list(read_events(site.options.folder))[seen:]):
            await asyncio.sleep(0.1)
        control.request_stop(cluster)
        status = None
        while not (status and status.ending):
            await asyncio.sleep(0.1)
            status = await asyncio.to_thread(read_status, cluster)
        return status.generation

    async def story():
        office = asyncio.create_task(node.run_client(site.options))
        with running(servers[0]):
            first = await train_and_stop()
            for name in folders:
                drafts = shutil.ignore_patterns(".*.draft")  # of the ending's small files
                shutil.copytree(site.folder / name, backup / name, ignore=drafts)
            await train_and_stop()
            await train_and_stop()
        for name in folders:
            shutil.rmtree(site.folder / name)
            shutil.copytree(backup / name, site.folder / name)
        with running(servers[1]):
            assert await train_and_stop() == first + 1
        office.cancel()

    asyncio.run(asyncio.wait_for(story(), 120))
