"""Puts two of torch's threads on one core, and sees from their context switches whether they sleep.

Torch is imported first, as a user's program may do. Each case is a fork, with no watcher yet.
"""

import multiprocessing
import os
import resource
from contextlib import suppress

import torch

from splitlap import UserError, export
from splitlap.cli.main import main
from splitlap.learning.contention import no_spinning
from splitlap.learning.threads import use_cores

OPERATIONS, TRIES = 40, 100


def threads_sleep():
    values, before = torch.zeros(2**18), resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw
    for _ in range(OPERATIONS):
        values.add_(1)
    return resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw - before >= OPERATIONS


def soon(sleeping):
    return any(threads_sleep() == threads_sleep() == sleeping for _ in range(TRIES))


def a_node():
    use_cores(2)
    assert soon(sleeping=True)


def a_command():
    main(["audit", "nowhere"])
    assert soon(sleeping=True)


def the_api():
    with suppress(UserError):
        export("nowhere", out="out")
    assert soon(sleeping=True)


def spinning_again():
    """Where a spin ends before a time slice does, threads on one core sleep in any case."""
    at_first = all(threads_sleep() for _ in range(3))
    with no_spinning():
        assert soon(sleeping=True)
    assert soon(sleeping=at_first)


os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
for case in a_node, a_command, the_api, spinning_again:
    (process := multiprocessing.get_context("fork").Process(target=case)).start()
    process.join()
    assert process.exitcode == 0, case.__name__
