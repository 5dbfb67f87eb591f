"""How a server shares its cores among its passes and its event loop."""

import asyncio
import os
import threading
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
import torch
from msgspec.structs import replace

from splitlap.job import Job, Model, Train
from splitlap.learning.sharing import CoreShares, between_layers
from splitlap.protocol.shard.pipeline import Outcome
from splitlap.server import engine, lanes
from splitlap.server.lanes import Lane
from splitlap.server.worker import Done, Item, Sizes, Task


@pytest.fixture
def one_core(monkeypatch, tmp_path):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: {0})
    monkeypatch.setattr(lanes, "weight_files", lambda _: [])
    made = lanes.Lanes("cpu", 1)
    made._choose(tmp_path, type("Sizes", (), {"values": 1}))
    return made


def test_a_backward_pass_that_drags_on_lets_the_loop_run_again(one_core, monkeypatch):
    loop_ran, done = threading.Event(), Done([])
    monkeypatch.setattr(Lane, "run", lambda *_: loop_ran.wait(30) and done)

    async def serve():
        running = one_core.run(Task("backward", [Item(b"")]), torch.empty(0))
        while not one_core._running_since:
            await asyncio.sleep(0)
        loop_ran.set()
        return await running

    assert asyncio.run(serve()) is done


def test_a_gpus_pass_has_the_interpreter_to_itself_and_then_the_loop_has(one_core, monkeypatch):
    one_core.takes_turns, turns, seen = True, [], []
    monkeypatch.setattr(lanes, "LONGEST_LULL_SECONDS", 30)
    monkeypatch.setattr(lanes, "IDLE_TURN_SECONDS", 30)

    def run(*_):
        seen.append(len(turns))
        threading.Event().wait(0.02)
        seen.append(len(turns))
        return Done([])

    async def serve():
        running = one_core.run(Task("forward", [Item(b"")]), torch.empty(0))
        while not running.done():
            turns.append(await asyncio.sleep(0))

    monkeypatch.setattr(Lane, "run", run)
    asyncio.run(serve())
    assert 0 < seen[0] == seen[1] <= len(turns) - lanes.TURNS_TO_SEND


def test_a_pass_that_hangs_ends_its_server(one_core, monkeypatch):
    task, freed = Task("forward", [Item(b"")]), threading.Event()
    monkeypatch.setattr(lanes, "LOOK_SECONDS", 0.001)
    monkeypatch.setattr(lanes, "LEAST_HUNG_SECONDS", 0.01)

    async def serve():
        monkeypatch.setattr(Lane, "run", lambda *_: Done([]))
        await one_core.run(task, torch.empty(0))
        monkeypatch.setattr(Lane, "run", lambda *_: freed.wait() and Done([]))
        hung = one_core.run(task, torch.empty(0))
        try:
            await one_core.watch_for_hangs()
        finally:
            freed.set()
            await hung

    with pytest.raises(lanes.PassHung, match="a forward pass has hung"):
        asyncio.run(serve())


def test_a_hang_over_new_settings_ends_its_server(one_core, monkeypatch, tmp_path):
    job, freed, began = Job(Model("m")), threading.Event(), threading.Event()
    monkeypatch.setattr(lanes, "KnownAnswer", Mock())
    monkeypatch.setattr(lanes, "_yield_to_other_threads", Mock())
    monkeypatch.setattr(lanes, "time", Mock(**{"monotonic.return_value": 0}))
    monkeypatch.setattr(Lane, "load", Mock())
    one_core._load(tmp_path, job)
    monkeypatch.setattr(Lane, "load", lambda *_: began.set() or freed.wait())
    loading = one_core._threads.submit(one_core._load, tmp_path, replace(job, seed=5))
    began.wait()
    monkeypatch.setattr(asyncio, "sleep", AsyncMock(side_effect=[None] * 30))
    try:
        with pytest.raises(lanes.PassHung, match="a loading pass has hung for 21 s"):
            asyncio.run(one_core.watch_for_hangs())
    finally:
        freed.set()
        loading.result()


def test_a_pass_that_spanned_a_pause_excuses_no_later_hang(one_core, monkeypatch):
    task, clock = Task("forward", [Item(b"")]), Mock(**{"monotonic.return_value": 0})
    monkeypatch.setattr(lanes, "time", clock)

    def take(seconds):
        clock.monotonic.return_value += seconds
        return Done([])

    for seconds in [12, *[0.01] * 50]:
        monkeypatch.setattr(Lane, "run", lambda *_, seconds=seconds: take(seconds))
        one_core._run(task, torch.empty(0))
    one_core._running_since[one_core._all[0]] = 0
    monkeypatch.setattr(asyncio, "sleep", AsyncMock())
    with pytest.raises(lanes.PassHung, match="has hung for 21 s"):
        asyncio.run(one_core.watch_for_hangs())


def test_what_was_due_is_sent_before_the_loop_is_held(one_core, monkeypatch):
    order = []
    monkeypatch.setattr(Lane, "run", lambda *_: order.append("pass") or Done([]))

    async def serve():
        loop = asyncio.get_running_loop()
        # A result is written, its room is freed, the shard is polled, and the credit is written.
        loop.call_soon(loop.call_soon, loop.call_soon, loop.call_soon, order.append, "credit")
        await one_core.run(Task("backward", [Item(b"")]), torch.empty(0))

    asyncio.run(serve())
    assert order == ["credit", "pass"]


def test_a_pass_that_faults_in_new_memory_does_not_set_the_pace(one_core, monkeypatch):
    """A healthy server was judged slow by its first graphs, and lost its offices for a minute."""
    peaks = iter([0, lanes.WARM_UP_KIB, lanes.WARM_UP_KIB, lanes.WARM_UP_KIB])
    monkeypatch.setattr(lanes, "peak_kib", lambda: next(peaks))
    for seconds, pace in (2, 0), (0.5, 1):
        done = Done([Outcome(graph="graph")], seconds=seconds)
        monkeypatch.setattr(Lane, "run", lambda *_, done=done: done)
        one_core._run(Task("forward", [Item(b"")]), torch.empty(0))
        assert one_core.seconds_per_micro_batch == pace


def test_nor_does_one_that_outlives_its_generation(one_core, monkeypatch):
    done = Done([Outcome(graph="graph")], seconds=9)
    monkeypatch.setattr(Lane, "run", lambda *_: one_core.discount_running() or done)
    one_core._run(Task("forward", [Item(b"")]), torch.empty(0))
    assert one_core.seconds_per_micro_batch == 0


def test_a_pace_from_before_a_long_rest_is_not_held_against_a_server(one_core, monkeypatch):
    monkeypatch.setattr(lanes, "peak_kib", lambda: 0)
    monkeypatch.setattr(lanes, "PACE_KEPT_SECONDS", -1)
    for seconds in 9, 0.5:
        done = Done([Outcome(graph="graph")], seconds=seconds)
        monkeypatch.setattr(Lane, "run", lambda *_, done=done: done)
        one_core._run(Task("forward", [Item(b"")]), torch.empty(0))
    assert one_core.seconds_per_micro_batch == 1


@pytest.fixture
def wide(one_core, monkeypatch, tmp_path):
    """An engine whose lane takes half a second for any pass, as each of a kept graph's two does."""
    clock = SimpleNamespace(now=1.0)

    def run(_lane, task, _weights):
        clock.now += 0.5
        return Done([Outcome(graph="graph" if task.kind == "forward" else None)], seconds=0.5)

    monkeypatch.setattr(Lane, "run", run)
    monkeypatch.setattr(lanes, "peak_kib", lambda: 0)
    monkeypatch.setattr(engine, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(one_core, "_load", Mock())
    job = Job(Model("wide"), train=Train(sequence_length=512))
    asyncio.run(one_core.load(tmp_path, job, sizes := Sizes(job, 2048, "cpu")))
    return SimpleNamespace(lanes=one_core, sizes=sizes, _pass_weights=0, device="cpu")


@pytest.mark.parametrize("kind", ["held out", "target"])
def test_a_server_that_scores_looks_as_quick_as_one_that_trains(kind, wide):
    """It looked twice as slow, so one that was 1.5 times as slow lost its offices."""
    for each in "forward", kind:
        wide.lanes._run(Task(each, [Item(b"")]), torch.empty(0))
        assert wide.lanes.seconds_per_micro_batch == pytest.approx(1)


def test_a_server_that_sits_out_times_itself_as_its_trips_would(wide):
    """It found twice their time, and stayed out at 1.7 times the others'."""
    assert asyncio.run(engine.Engine.seconds_a_micro_batch(wide)) == pytest.approx(1)


@pytest.mark.parametrize(
    ("mib", "values", "cores", "count"),
    [
        (4096, 2**20, 8, 4),
        (1024, 2**20, 8, 2),
        (8, 2**20, 8, 1),
        (4096, 2**20, 32, 8),
        (4096, 2**20, 3, 3),
        (256, 1, 8, 8),
    ],
)
def test_lanes_fit_the_cores_and_the_memory(mib, values, cores, count, monkeypatch, tmp_path):
    with (weights := tmp_path / "weights").open("wb") as file:
        file.truncate(3 * 2**20)
    monkeypatch.setattr(lanes, "weight_files", lambda _: [weights])
    memory = type("Memory", (), {"total": mib * 2**20})
    monkeypatch.setattr("psutil.virtual_memory", lambda: memory)
    assert lanes.count_lanes(tmp_path, values, cores) == count


def test_passes_share_the_cores_anew_at_each_layer_and_count_what_they_held(monkeypatch):
    clock = Mock(**{"monotonic.return_value": 0})
    monkeypatch.setattr("splitlap.learning.sharing.time", clock)
    monkeypatch.setattr("splitlap.learning.sharing.FairShare.count", lambda _: 8)
    shares = CoreShares(8)

    def one_pass():
        with shares.for_pass() as share:
            yield torch.get_num_threads()
            between_layers(hidden := torch.ones(1, requires_grad=True) * 2)
            yield torch.get_num_threads()
            hidden.backward()
            yield torch.get_num_threads()
        yield share.seconds

    with lanes.executor("a", 1) as first, lanes.executor("b", 1) as second:
        passes = {first: one_pass(), second: one_pass()}

        def steps(*threads):
            return [thread.submit(next, passes[thread]).result() for thread in threads]

        assert steps(first, second, first, second) == [8, 1, 4, 4]
        clock.monotonic.return_value = 6
        assert steps(first, first, second) == [4, 3, 8]
        clock.monotonic.return_value = 7
        assert (steps(second), shares.busy_seconds) == ([4], 7)


def test_a_long_trip_takes_the_room_of_several_lanes(one_core, monkeypatch, tmp_path):
    monkeypatch.setattr(lanes, "count_lanes", lambda *_: 4)
    one_core._processes, one_core._in_micro_batches = [Mock()], lambda x: len(x) / 10
    one_core._choose(tmp_path, Mock(values=2**20))
    monkeypatch.setattr(Lane, "run", lambda *_: Done([], length=one_core._room._value))
    tasks = [Task("forward", [Item(bytes(size))]) for size in (2, 10, 20, 80, 10)]
    assert [one_core._run(task, torch.empty(0)).length for task in tasks] == [3, 3, 2, 0, 3]


def test_the_lanes_of_a_process_load_the_model_once(monkeypatch, tmp_path):
    for name in ("ServerBlock", "Worker", "keep_freed_memory"):
        monkeypatch.setattr(lanes, name, Mock())
    loaded = lanes.Loaded()
    for loads, job in enumerate([Job(Model("m")), Job(Model("m", lora_rank=4))], 1):
        for _ in range(3):
            Lane(loaded).load(tmp_path, job)
        assert lanes.ServerBlock.call_count == loads
