"""A crew changes who computes, and never the result."""

import ctypes
import random
import threading

import pytest
import torch

from splitlap.learning.kernels import causal, team, wide
from splitlap.learning.sharing import CoreShares
from splitlap.learning.threads import executor

pytestmark = pytest.mark.skipif(not wide.library(torch.int16), reason="needs a C compiler and AVX2")
WORK = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_long, ctypes.c_long)
EACH = ctypes.CFUNCTYPE(None, WORK, ctypes.c_void_p, ctypes.c_long)


@pytest.fixture(scope="module")
def shares():
    return CoreShares(4)


@pytest.mark.usefixtures("threads")
@pytest.mark.parametrize("threads", [1], indirect=True)
def test_a_pass_that_is_alone_has_every_core_and_waits_for_its_last_helper(shares):
    together, covered, own = threading.Barrier(4, timeout=60), [], threading.get_ident()

    def work(_, first, last):
        together.wait()
        if threading.get_ident() != own:
            threading.Event().wait(0.01)  # so that the pass goes to sleep
        covered.extend(range(first, last))

    with shares.for_pass(in_kernels=True):
        EACH(team.each())(WORK(work), None, 4)
        assert sorted(covered) == [0, 1, 2, 3]


def test_passes_that_come_and_go_get_the_results_that_they_would_alone(shares):
    frozen = wide.Frozen(torch.randn(256, 128), torch.int16)

    def one_pass(seed):
        draw, tokens = torch.Generator().manual_seed(seed), random.Random(seed).randrange(1, 600)
        shapes = (1, tokens, 128), (4, 128), (256, 4)
        leaves = [torch.randn(shape, generator=draw).requires_grad_() for shape in shapes]
        heads = wide.project(*leaves, frozen, None).view(1, tokens, 8, 32).transpose(1, 2)
        outputs = causal.attend(heads, heads, heads, 1e-3)
        return torch.autograd.grad(outputs, leaves, outputs.detach())

    def helped(seed):
        with shares.for_pass(in_kernels=True):
            return one_pass(seed)

    with executor("lanes", 1, 3) as lanes:
        for pair in zip(lanes.map(helped, range(60)), lanes.map(one_pass, range(60)), strict=True):
            assert all(map(torch.equal, *pair))


def test_a_pass_that_keeps_its_turn_at_the_interpreter_holds_no_other_up(shares):
    heads, has_turn, is_over = torch.randn(1, 2, 32, 32), threading.Event(), threading.Event()

    def stalled():
        with shares.for_pass(in_kernels=True):
            causal.attend(heads, heads, heads, 1)
            has_turn.set()
            return is_over.wait(60)

    def other():
        has_turn.wait(60)
        with shares.for_pass(in_kernels=True):
            causal.attend(heads, heads, heads, 1)
        is_over.set()

    with executor("lanes", 1, 2) as lanes:
        first, _ = lanes.submit(stalled), lanes.submit(other)
        assert first.result()
