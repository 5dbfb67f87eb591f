"""Wrong labels that the screen for surprise still lets through."""

from types import SimpleNamespace

import pytest
import torch

from splitlap.learning.screening import TripScreen


def still_open(*case, reason):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(*case, marks=mark)


@pytest.mark.parametrize(
    ("cap", "surprises"),
    [
        (None, [20.0, 0.0]),
        still_open(30, [20.0, 0.0], reason="under a cap, the tensors do not give the loss"),
        still_open(None, [20.0], reason="only another office tells them from an untrained model"),
    ],
)
def test_a_trip_whose_labels_are_far_from_what_the_model_expects_is_noticed(cap, surprises):
    gradients = torch.tensor(surprises).view(-1, 1, 1, 1).expand(-1, 1, 256, 1)
    mask = torch.ones(gradients.shape[:3], dtype=torch.bool)
    screen = TripScreen(SimpleNamespace(cap=cap), 0)
    assert screen.surprised(gradients, torch.ones_like(gradients), mask) == {0}
