"""What a power loss would leave of the event logs."""

import asyncio
import gc
import os

import msgspec
import uvloop

from splitlap.client.node import run_client
from splitlap.server.lanes import Lanes
from splitlap.server.node import ServerOptions, run_server
from splitlap.server.poller import first_of
from splitlap.storage import changes
from splitlap.storage.events import LOG_NAME, read_events

NAMES = ("server-0", "server-1")


def test_what_a_checkpoint_saves_is_in_a_synced_log_before_it_commits(site, monkeypatch):
    logs = [site.folder / name / LOG_NAME for name in NAMES]
    synced, applied_at_commit = dict.fromkeys(logs, b""), {}
    office_log, office_synced = site.options.job_folder / LOG_NAME, bytearray()
    real_fsync, real_swap = os.fsync, changes.swap_commit

    def fsync(descriptor):
        for log in logs:
            if log.exists() and os.path.samestat(log.stat(), os.fstat(descriptor)):
                synced[log] = log.read_bytes().rpartition(b"\n")[0]
        if office_log.exists() and os.path.samestat(office_log.stat(), os.fstat(descriptor)):
            office_synced[:] = office_log.read_bytes()
        real_fsync(descriptor)

    def swap_commit(registry, revision, head):
        if head.checkpoints:
            events = msgspec.json.Decoder().decode_lines(b"\n".join(synced.values()))
            applied = sum(event["event"] == "apply" for event in events)
            applied_at_commit.setdefault(head.checkpoints[-1].reference.number, applied)
        return real_swap(registry, revision, head)

    async def serve(name):
        invite, model = site.folder / f"{name}.invite", site.options.model
        lanes = Lanes("cpu", 1)
        await run_server(ServerOptions(invite, site.folder / name, None, model, lanes, "cpu"))

    def commits():
        events = (event for log in logs for event in read_events(log.parent))
        return [event for event in events if event["event"] == "commit" and event["saved"]]

    async def until_something_is_saved():
        async with asyncio.timeout(60):
            while not (commits() and b'"apply"' in office_synced):
                await asyncio.sleep(0.05)

    monkeypatch.setattr(os, "fsync", fsync)
    monkeypatch.setattr(changes, "swap_commit", swap_commit)
    try:
        uvloop.run(
            first_of(until_something_is_saved(), run_client(site.options), *map(serve, NAMES))
        )
    finally:
        gc.unfreeze()
    first = commits()[0]
    assert applied_at_commit[first["checkpoint"]] >= first["saved"]
