"""Servers whose lane has a process of its own, on a GPU or else on a mock of one."""

import itertools
import os
import signal
import sys
from importlib import import_module
from pathlib import Path

import torch
from altered_nodes import folder_of, with_known_gradients, with_known_noise, with_no_deadlines

from splitlap.server import lane_process, lanes, worker

STRUCK = "struck"  # in a server's folder
STRUCK_AT = 12  # gradients


def _set_up(words):
    os.environ["SPLITLAP_LANE_PROCESS"] = "1"
    if words[0] == "server" and "cuda" not in words:
        sys.path.append(str(Path(__file__).parents[1] / "mock_gpu"))
        import_module("mock_gpu").install()
        words = [*words, "--device", "cuda"]
    return words


def apart(words):
    return with_no_deadlines(_set_up(words))


def apart_with_known_noise(words):
    return with_known_noise(words, apart)


def apart_with_graphs(words):
    worker.LARGEST_PASS["cuda"] = 1
    return apart(words)


def _struck(words, entry, blow):
    """server-1's lane is struck once, while it holds a sum whose trips have had their tensor 4."""
    mark, added = folder_of(words) / STRUCK, itertools.count(1)
    real_add, real_exec = lane_process._Child.add, os.execv

    def add(child, total, *given):
        real_add(child, total, *given)
        assert isinstance(child._held[total], torch.Tensor) and child._held[total].is_cuda
        if next(added) == STRUCK_AT and mark.parent.name == "server-1" and not mark.exists():
            mark.touch()
            os.kill(os.getpid(), blow)

    def start_again(python, _):
        real_exec(python, [python, "-c", f"import lane_nodes; lane_nodes.{entry}({words!r})"])

    lane_process._Child.add, os.execv, lanes.LEAST_HUNG_SECONDS = add, start_again, 4
    lanes.FIRST_HUNG_SECONDS = 60
    return with_known_gradients(_set_up(words))


def killed(words):
    return _struck(words, "killed", signal.SIGKILL)


def frozen(words):
    return _struck(words, "frozen", signal.SIGSTOP)
