"""A server that is slow to probe the model stops once the others have resolved the job."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
import torch

from splitlap.job import Job, Model
from splitlap.learning import precision
from splitlap.learning.builtin import write_builtin_model
from splitlap.server import gathering


@pytest.mark.parametrize("times_itself", [True, False])
def test_it_runs_no_further_layer(tmp_path, monkeypatch, times_itself):
    write_builtin_model(tmp_path, layers=6, width=64)
    layers = Mock(wraps=precision.Stack)
    monkeypatch.setattr(precision, "Stack", layers)
    monkeypatch.setattr(precision, "NARROWEST_FOR_16_BITS", 0)
    monkeypatch.setattr(precision, "LARGEST_LAYER_ERROR", 1)
    monkeypatch.setattr(gathering, "has_choice", lambda *_: times_itself)
    monkeypatch.setattr(gathering.profiles, "is_resolved", lambda _: layers.call_count >= 8)
    commit = SimpleNamespace(has_begun=False, final=None)
    watch = Mock(job=Job(Model("base")), commit=commit, stop_requested=False, obstacle="")
    watch.look, watch.server.name = AsyncMock(), "s0"
    asyncio.run(gathering.Gathering(watch).run(tmp_path, torch.get_num_threads(), "cpu"))
    assert layers.call_count == 8
