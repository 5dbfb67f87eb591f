"""A merge is equally long in all directions but the steepest, which keep their damping."""

import pytest
import torch

from splitlap.job import Job, Model
from splitlap.learning.layout import Layout
from splitlap.learning.optimizer import WHOLE_MERGES, BlockOptimizer, Step


@pytest.mark.parametrize("shape", [(128, 16), (256, 64), (512, 256)])
def test_what_all_gradients_share_gets_a_short_step_once_it_shows_no_one_merge(shape):
    draws, rank = torch.Generator().manual_seed(0), shape[1]
    optimizer = BlockOptimizer(Layout(("b",), (shape,)), Job(model=Model(name="unused")), True)
    for merge in range(1, WHOLE_MERGES + 3):
        gradient = torch.randn(shape, generator=draws)
        gradient[:, -rank // 16 :] *= 30
        change = optimizer.change(gradient.flatten(), Step(1, 1, 100)).view(shape)
        lengths = torch.linalg.svdvals(change)
        level = lengths.isclose(lengths.median(), rtol=1e-3).sum()
        if merge <= WHOLE_MERGES:
            assert level == rank
        else:
            assert level == rank * 15 // 16 and change[:, -1].norm() < lengths.median() / 2
