"""The checkpoints that a server holds stay within their share of its memory."""

import os
import random
import threading
import tracemalloc
from pathlib import Path

import pytest

from splitlap.protocol.shard.admission import Budget, Costs
from splitlap.storage import room as room_module
from splitlap.storage.checkpoints import CheckpointStore, seal
from splitlap.storage.room import Room


def filled(room, data):
    buffer = room.allocate(len(data))
    buffer.write(data)
    return buffer.getvalue()


@pytest.fixture
def room(tmp_path, monkeypatch):
    monkeypatch.setattr(room_module, "SCRATCH_SECONDS", 60)
    return Room(tmp_path)


@pytest.mark.parametrize("seed", range(5))
def test_what_does_not_fit_is_on_the_disk_until_it_is_let_go(room, tmp_path, seed):
    chance, held = random.Random(seed), {}
    room.limit = chance.randrange(2**18)
    for _ in range(100):
        data = chance.randbytes(chance.randrange(1, 2**16))
        held[chance.randrange(12)] = filled(room, data), data
        assert room.held <= room.limit
    assert all(ours == data for ours, data in held.values())
    assert str(tmp_path) in Path("/proc/self/maps").read_text() and not os.listdir(tmp_path)
    held.clear()
    assert room.held == 0


@pytest.mark.parametrize("trouble", ["full", "hung"])
def test_a_bad_disk_stops_no_save_and_the_excess_is_counted_until_freed(room, monkeypatch, trouble):
    mended = threading.Event()
    if trouble == "full":
        room.disk_to_spare = 2**70
    else:
        monkeypatch.setattr(room_module, "SCRATCH_SECONDS", 0.01)
        monkeypatch.setattr(os, "posix_fallocate", lambda *_: mended.wait())
    try:
        held = [filled(room, b"tensors") for _ in range(3)]
    finally:
        mended.set()
    assert held == [b"tensors"] * 3 and room.excess == 21
    del held
    assert room.held == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a save must not wait for one disk")
def test_checkpoints_stay_within_their_room_though_the_disk_is_full(room):
    room.disk_to_spare = 2**70
    with room.allocate(room.limit + 1):
        assert not room.excess


@pytest.mark.parametrize(("excess", "for_trips"), [(0, 600), (100, 500), (9999, 129)])
def test_trips_give_way_to_an_excess_but_go_on(excess, for_trips):
    budget = Budget(900, Costs(1, 1, 1, 1, 1, checkpoint_bytes=100))
    budget.excess = excess
    assert budget.reserve(for_trips) and not budget.reserve(1)
    assert budget.peak == 300 + excess + for_trips


def test_checking_a_copy_or_reading_it_into_the_room_takes_little_of_the_heap(room, tmp_path):
    store, size = CheckpointStore(tmp_path / "checkpoints"), 2**25
    reference, files = seal(1, 1, {"weights.safetensors": bytes(size)})
    store.write(reference, files)
    store.allocate = room.allocate
    tracemalloc.start()
    try:
        assert store.has(reference) and store.read(reference) == files
        assert tracemalloc.get_traced_memory()[1] < size / 8
    finally:
        tracemalloc.stop()
