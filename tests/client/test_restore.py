"""A job goes back to its backup while an office that has seen later generations keeps running."""

import asyncio
import shutil
import subprocess
import sys
from contextlib import contextmanager

from msgspec.structs import replace

from splitlap.client import node
from splitlap.operator import control
from splitlap.storage.events import read_events


@contextmanager
def server(site):
    words = ["server", str(site.folder / "server-0.invite"), "--cores=1"]
    with subprocess.Popen([sys.executable, "-m", "splitlap", *words]) as process:
        try:
            yield
        finally:
            process.kill()


def test_a_running_office_follows_a_restored_job(site, monkeypatch):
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
            status = await asyncio.to_thread(control.read_status, cluster)
        return status.generation

    async def story():
        office = asyncio.create_task(node.run_client(site.options))
        with server(site):
            first = await train_and_stop()
            for name in folders:
                drafts = shutil.ignore_patterns(".*.draft")  # of the ending's small files
                shutil.copytree(site.folder / name, backup / name, ignore=drafts)
            await train_and_stop()
            await train_and_stop()
        for name in folders:
            shutil.rmtree(site.folder / name)
            shutil.copytree(backup / name, site.folder / name)
        with server(site):
            assert await train_and_stop() == first + 1
        office.cancel()

    asyncio.run(asyncio.wait_for(story(), 120))
