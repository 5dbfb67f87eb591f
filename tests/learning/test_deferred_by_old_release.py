"""Release 0.5.0 kept in SOAP's `mean` what a lagging block's steps still owed."""

import pytest
import torch

from splitlap.job import Job, Model, Train
from splitlap.learning.layout import Layout
from splitlap.learning.optimizer import BlockOptimizer
from splitlap.learning.step_size import Step


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="to pay it would break the bound K")
def test_what_an_old_checkpoint_had_deferred_reaches_the_weights():
    job = Job(Model("any"), train=Train(optimizer="soap", max_lag=3))
    layout = Layout(("weight",), ((8, 8),))
    earlier, gradient = BlockOptimizer(layout, job), torch.arange(64.0).sin()
    earlier.change(gradient, Step(1, 1))
    state, changes = earlier.state(), []
    for owed in state["weight/mean"], state["weight/momentum"]:
        optimizer = BlockOptimizer(layout, job)
        optimizer.load(state | {"weight/mean": owed, "weight/mean_unit": torch.ones(1, 1, 1)})
        changes.append(optimizer.change(gradient, Step(1, 1)))
    assert not torch.equal(*changes)
