"""The offices of one box get the detector from the servers into one cache."""

import asyncio
import fcntl
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from splitlap.client import requests


def test_offices_that_start_together_get_a_folder_once(tmp_path, monkeypatch):
    folder, flock = tmp_path / "cache" / "detector", fcntl.flock
    first_receives, second_has_come, received = Event(), Event(), []

    def lock(*words):
        if first_receives.is_set():
            second_has_come.set()
        flock(*words)

    async def receive(*_):
        received.append(folder)
        (second_has_come if first_receives.is_set() else first_receives).set()
        second_has_come.wait()
        folder.mkdir(parents=True, exist_ok=True)

    def start():
        asyncio.run(requests.ask_folder(None, "detector", folder, bool))

    monkeypatch.setattr(fcntl, "flock", lock)
    monkeypatch.setattr(requests, "ask_for_files", receive)
    with ThreadPoolExecutor() as pool:
        first = pool.submit(start)
        first_receives.wait()
        start()
        first.result()
    assert received == [folder]
