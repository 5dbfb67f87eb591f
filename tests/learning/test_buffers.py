"""The kernels' tensors reuse their buffers, so memory follows what is in use."""

import random

import pytest
import torch

from splitlap.learning.kernels.buffers import LEAST_BYTES, SLACK, Buffers


@pytest.mark.parametrize("seed", range(8))
def test_memory_does_not_grow_in_whatever_order_the_same_tensors_are_replaced(seed):
    buffers, draw = Buffers(), random.Random(seed)
    sizes = [1 << 19, 2 << 20, 2 << 20, 8 << 20] * 8
    held = {n: buffers.empty(size, dtype=torch.int8) for n, size in enumerate(sizes)}
    for _ in range(150):
        for n in (some := draw.sample(range(len(sizes)), 8)):
            del held[n]
        held |= {n: buffers.empty(sizes[n], dtype=torch.int8) for n in reversed(some)}
    assert buffers.mapped == sum(sizes)


def test_tensors_of_every_size_neither_overlap_nor_pile_up():
    buffers, draw, views = Buffers(), random.Random(0), {}
    for mark in range(300):
        size = draw.randrange(LEAST_BYTES // 4, 2 * LEAST_BYTES)
        views[draw.randrange(4)] = mark, buffers.empty(size).fill_(mark)[:9].detach()
        assert all((view == own).all() for own, view in views.values())
        assert buffers.mapped <= SLACK * buffers.peak <= SLACK * 5 * 8 * LEAST_BYTES
