import os
import subprocess
import sys

import pytest

from splitlap.server.allocator import allocator_environment

PROGRAM = """
import os, sys
from splitlap.server.allocator import restart_with_allocator_settings
print(os.getpid(), flush=True)
restart_with_allocator_settings()
print(os.environ["GLIBC_TUNABLES"], sys.argv[1])
"""
# Tensors of 2 MiB with a small object after each. All are freed, and larger tensors follow.
HOLES = """
import ctypes
from splitlap.learning.threads import keep_freed_memory
libc = ctypes.CDLL(None)
libc.malloc.restype, libc.free.argtypes = ctypes.c_void_p, [ctypes.c_void_p]
keep_freed_memory()
small = range(600, 1000, 16)
older_holes = [libc.malloc(size) for _ in range(2000) for size in small]
blocks = [libc.malloc(size) for each in [*small] * 2 for size in (2 << 20, each)]
for block in blocks:
    libc.free(block)
print(sum(libc.malloc(8 << 20) > max(blocks) for _ in range(8)))
"""
# The same 32 tensors are replaced again and again, in another order in each child. Prints how far
# each child's heap reaches at the end, over how far it did after a third.
STEPS = """
import ctypes, os, random
from splitlap.learning.threads import keep_freed_memory
libc = ctypes.CDLL(None)
libc.aligned_alloc.restype, libc.free.argtypes = ctypes.c_void_p, [ctypes.c_void_p]
keep_freed_memory()
sizes = [1 << 19, 2 << 20, 2 << 20, 8 << 20] * 8
for seed in range(64):
    if os.fork():
        os.wait()
        continue
    held = [libc.aligned_alloc(64, size) for size in sizes]
    start, draw, reach = min(held), random.Random(seed), []
    for _ in range(150):
        some = draw.sample(range(len(sizes)), 8)
        for n in some:
            libc.free(held[n])
        for n in reversed(some):
            held[n] = libc.aligned_alloc(64, sizes[n])
        reach.append(max(held[n] + sizes[n] for n in some) - start)
    print(max(reach) / max(reach[:50]), flush=True)
    os._exit(0)
"""
# Each pass of a lane takes a second, and replaces some of the same 32 tensors, in another order in
# each child. Prints each child's least resident memory in its sixth minute, over its second's.
LASTING = """
import ctypes, os, random, psutil
from types import SimpleNamespace
from splitlap.learning import threads
from splitlap.server.lanes import Lane, Loaded
libc = ctypes.CDLL(None)
libc.aligned_alloc.restype, libc.free.argtypes = ctypes.c_void_p, [ctypes.c_void_p]
threads.keep_freed_memory()
sizes = [1 << 16, 1 << 18, 1 << 18, 1 << 20] * 8

def tensor(size):
    return ctypes.memset(libc.aligned_alloc(64, size), 1, size)

def replace_some(*_):
    some = draw.sample(range(len(sizes)), 8)
    for n in some:
        libc.free(held[n])
    for n in reversed(some):
        held[n] = tensor(sizes[n])

for seed in range(16):
    if os.fork():
        os.wait()
        continue
    now, draw, used = 0, random.Random(seed), []
    threads.time = SimpleNamespace(monotonic=lambda: now)
    lane, process = Lane(Loaded()), psutil.Process()
    lane._worker = SimpleNamespace(run=replace_some)
    libc.malloc_trim(0)
    before = process.memory_info().rss
    held = list(map(tensor, sizes))
    for now in range(1, 361):
        lane.run(None, None)
        used.append(process.memory_info().rss - before)
    print(min(used[-60:]) / min(used[60:120]), flush=True)
    os._exit(0)
"""


def test_a_command_starts_again_once_with_its_arguments_and_the_operators_settings():
    environment = {name: value for name, value in os.environ.items() if "ALLOCATOR" not in name}
    environment["GLIBC_TUNABLES"] = "glibc.malloc.perturb=0"
    command = [sys.executable, "-c", PROGRAM, "word"]
    printed = subprocess.check_output(command, env=environment, text=True, timeout=60)
    first, second, tunables, word = printed.split()
    assert (first, word) == (second, "word")
    assert tunables.startswith("glibc.malloc.tcache_count=0:")
    assert tunables.endswith(":glibc.malloc.perturb=0")


def test_the_holes_that_tensors_leave_are_used_again_by_larger_ones():
    def beyond_the_heap(settings):
        command, environment = [sys.executable, "-c", HOLES], os.environ | settings
        return int(subprocess.check_output(command, env=environment, text=True))

    assert beyond_the_heap({"GLIBC_TUNABLES": ""}) > 4
    assert beyond_the_heap(allocator_environment()) == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rare order leaves no hole to fit")
def test_the_heap_stops_growing_under_a_steady_load_of_tensors():
    command, environment = [sys.executable, "-c", STEPS], os.environ | allocator_environment()
    printed = subprocess.check_output(command, env=environment, text=True, timeout=300)
    assert max(map(float, printed.split())) < 1.03


def test_no_rise_of_a_lanes_memory_lasts_under_a_steady_load():
    command, environment = [sys.executable, "-c", LASTING], os.environ | allocator_environment()
    printed = subprocess.check_output(command, env=environment, text=True, timeout=300).split()
    assert len(printed) == 16 and max(map(float, printed)) < 1.03
