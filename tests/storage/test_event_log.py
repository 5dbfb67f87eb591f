import os
import queue
import random
import threading
import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import pytest

from splitlap.errors import UserError
from splitlap.storage import events
from splitlap.storage.events import BackgroundLog, EventLog, is_complete, read_events


@pytest.fixture
def path(tmp_path):
    return tmp_path / "events.jsonl"


def log_each(log, indices):
    for index in indices:
        log.write("apply", 1, index=index)
        log.flush()


def indices(path):
    return [event["index"] for event in read_events(path.parent)]


def test_an_event_is_one_private_line(path):
    log = EventLog(path)
    log.write("drop", 3, client='two\nlines"')
    log.sync()
    (event,) = read_events(path.parent)
    assert isinstance(event.pop("time"), float)
    assert event == {"event": "drop", "generation": 3, "client": 'two\nlines"'}
    assert path.stat().st_mode & 0o777 == 0o600


@pytest.mark.parametrize("torn", [b'{"time":17', bytes(5000)], ids=["kill", "power loss"])
def test_a_torn_last_line_is_passed_over_and_then_repaired(path, torn):
    log_each(EventLog(path), [0])
    path.write_bytes(path.read_bytes() + torn)
    assert indices(path) == [0]
    log_each(EventLog(path), [1])
    assert indices(path) == [0, 1]


def test_damage_elsewhere_is_reported(path):
    path.write_bytes(b"damaged\n{}\n")
    with pytest.raises(UserError, match=r"events\.jsonl"):
        indices(path)


def test_order_is_kept_across_rotations_and_restarts(path):
    for start in 0, 50:
        log = EventLog(path, part_bytes=500)
        log_each(log, range(start, start + 50))
        log.close()
    assert len(list(path.parent.glob("*.gz"))) > 9
    assert indices(path) == list(range(100))
    assert is_complete(path.parent)


def test_the_oldest_parts_go_and_a_reader_can_tell(path):
    log = EventLog(path, part_bytes=1)
    log_each(log, range(20))
    log.close()
    assert indices(path) == list(range(20 - events.KEPT_PARTS, 20))
    assert not is_complete(path.parent)


def test_a_reader_follows_a_rotation_without_a_gap(path):
    log = EventLog(path, part_bytes=500)
    log_each(log, range(10))
    reader = read_events(path.parent)
    first = next(reader)
    log_each(log, range(10, 40))
    log.close()
    seen = [event["index"] for event in [first, *reader]]
    assert seen == list(range(max(10, len(seen))))


def test_threads_lose_nothing(path):
    log = EventLog(path, part_bytes=10_000)
    with ThreadPoolExecutor() as threads:
        list(threads.map(log_each, [log] * 4, [range(i, 800, 4) for i in range(4)]))
    log.close()
    assert sorted(indices(path)) == list(range(800))


def test_a_full_disk_delays_events_and_counts_those_it_costs(path, disk_full_at, monkeypatch):
    monkeypatch.setattr(events, "BACKLOG_BYTES", 2000)
    log = EventLog(path)
    with disk_full_at(100):
        log_each(log, range(100))
    log.flush()
    *kept, lost = read_events(path.parent)
    assert [event["index"] for event in kept] == list(range(len(kept)))
    assert (lost["event"], lost["events"]) == ("lost", 100 - len(kept))


@pytest.mark.parametrize("make_room", [os.unlink, lambda path: os.truncate(path, 0)])
def test_a_log_cleared_on_a_full_disk_begins_with_a_whole_line(path, disk_full_at, make_room):
    log = EventLog(path)
    with disk_full_at(20):
        log_each(log, range(3))
        log.flush()
    make_room(path)
    log.close()
    assert indices(path) == [0, 1, 2]


def test_a_servers_log_never_waits_long_for_a_disk_that_hangs(path, monkeypatch):
    log, mended, real_write = BackgroundLog(path), threading.Event(), os.write
    monkeypatch.setattr(events, "SYNC_PATIENCE_SECONDS", 0.05)
    monkeypatch.setattr(os, "write", lambda *given: mended.wait() and real_write(*given))
    for first in range(0, 3000, 1000):
        log_each(log, range(first, first + 1000))
        log.sync()
    assert indices(path) == []
    mended.set()
    log.close()
    assert indices(path) == list(range(3000))


def test_a_log_that_is_deleted_begins_again(path):
    log = EventLog(path)
    log_each(log, [0])
    path.unlink()
    log_each(log, [1])
    assert indices(path) == [1]


def test_a_part_is_compressed_without_being_held_in_memory(path):
    log, noise = EventLog(path, part_bytes=8 << 20), random.Random(0)
    tracemalloc.start()
    try:
        for _ in range(500):
            log.write("apply", 1, noise=noise.randbytes(10_000).hex())
        log.close()
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < (path.parent / "events.1.jsonl.gz").stat().st_size / 4


@pytest.mark.parametrize("room", ["emptied", "removed", "its only part removed"])
def test_a_reader_can_tell_that_somebody_made_room(path, room):
    log = EventLog(path, part_bytes=1000)
    log.write("resume", 1, padding=" " * 1000 * ("part" in room))
    log.write("apply", 1, side="client")
    log.close()
    assert is_complete(path.parent)
    if room == "emptied":
        os.truncate(path, 0)
    else:
        (path if room == "removed" else path.with_name("events.1.jsonl.gz")).unlink()
    log.write("apply", 1, side="client")
    log.write("resume", 2)
    log.close()
    assert not is_complete(path.parent)


@pytest.mark.parametrize("event", ["resume", "commit"])
def test_a_server_syncs_the_lines_that_an_audit_follows_and_does_not_wait(path, monkeypatch, event):
    log, synced, returned = BackgroundLog(path), queue.Queue(), threading.Event()
    monkeypatch.setattr(os, "fsync", lambda _: returned.wait() and synced.put(path.read_text()))
    log.write(event, 2)
    returned.set()
    assert event in synced.get(timeout=60)
    log.close()
