import os
import time

import pytest
import torch
from tiny_models import job_for, write_model

from splitlap.learning import precision
from splitlap.learning import speed as speed_module
from splitlap.learning.base import Base
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.early_layers import keeping_layers
from splitlap.learning.kernels import wide
from splitlap.learning.speed import measure_server, measure_speed


def test_a_model_with_few_tokens_can_be_timed(tmp_path):
    write_model(tmp_path, "llama", vocab_size=32)
    assert measure_speed(tmp_path, job_for(tmp_path)).layer_bytes > 0


def test_lanes_that_only_take_turns_are_timed_as_no_quicker_than_one(tmp_path, monkeypatch):
    write_model(tmp_path, "llama")
    trips = []
    monkeypatch.setattr(speed_module, "_layer_trip", lambda *_: lambda: trips.append(1) or 0)
    monkeypatch.setattr(time, "perf_counter", lambda: len(trips) + 1e-6 * time.monotonic())
    monkeypatch.setattr(speed_module, "use_cores", lambda _: None)
    speed = measure_server(tmp_path, job_for(tmp_path), cores=4, lanes=4)
    assert speed.layer_seconds == pytest.approx(1, rel=0.01)


@pytest.fixture
def in_integers(monkeypatch):
    if wide.library(torch.int8) is None:
        pytest.skip("needs a C compiler and VNNI")
    monkeypatch.setattr(precision, "NARROWEST_FOR_16_BITS", 0)
    monkeypatch.setattr(precision, "LARGEST_LAYER_ERROR", 1)
    monkeypatch.setattr(torch.cpu, "_init_amx", lambda: False)
    return {"hidden_size": 64, "intermediate_size": 128, "num_key_value_heads": 4}


def test_a_mixtures_experts_are_sized_in_fp32_at_any_precision(tmp_path, in_integers):
    write_model(tmp_path, "mixtral", num_local_experts=4, **in_integers)
    speed = measure_speed(tmp_path, job_for(tmp_path, precision="auto"))
    attention, experts = 4 * 64 * 64, 4 * 3 * 64 * 128
    assert speed.layer_bytes == pytest.approx(2 * attention + 4 * experts, rel=0.01)
    assert speed.int8.weight_bytes == speed.layer_bytes - attention


def test_a_server_reports_int8_only_if_an_office_would_get_it_at_every_cut(
    tmp_path, in_integers, monkeypatch
):
    write_model(tmp_path, "llama", num_hidden_layers=6, **in_integers)
    job, found = job_for(tmp_path, precision="auto"), set()
    for allowance in torch.logspace(-4.5, -2, 11).tolist():
        monkeypatch.setattr(precision, "LARGEST_DIVERGENCE", allowance)
        each = {precision.int8_spares_office(Base(tmp_path, job), cut) for cut in range(2, 6)}
        assert bool(measure_server(tmp_path, job, torch.get_num_threads()).int8) == all(each)
        found.add(frozenset(each))
    assert {frozenset([False]), frozenset([True])} <= found


def test_a_server_loads_the_layers_that_it_probed_while_it_waited(
    tmp_path, in_integers, monkeypatch
):
    """A slow one missed the job's start, and its join then stopped all the others."""
    monkeypatch.setattr(precision, "LARGEST_DIVERGENCE", 1)
    made, lay_out = [], wide.Frozen._lay_out_int8
    monkeypatch.setattr(wide.Frozen, "_lay_out_int8", lambda *x: made.append(lay_out(*x)))
    write_model(tmp_path, "llama", num_hidden_layers=6, **in_integers)
    job, inputs = job_for(tmp_path, precision="auto"), torch.randn(1, 8, 64)

    def load():
        made.clear()
        block = ServerBlock(tmp_path, job)
        return block.forward(torch.full((sum(block._sizes),), 0.01), inputs)[0], len(made)

    afresh, _ = load()
    with keeping_layers():
        measure_server(tmp_path, job, torch.get_num_threads())
        outputs, count = load()
        assert torch.equal(outputs, afresh) and count == 7  # the last layer's, which no office has
        os.utime(tmp_path / "model.safetensors", (0, 0))
        assert load()[1] == 5 * 7
    assert load()[1] > 5 * 7


def test_a_probe_is_not_run_again_until_the_models_files_change(tmp_path, monkeypatch):
    monkeypatch.setattr(precision, "NARROWEST_FOR_16_BITS", 0)
    layers_run, job = [], job_for(write_model(tmp_path, "llama"))
    first = precision.is_delicate(tmp_path, job, lambda: layers_run.append(1))
    assert precision.is_delicate(tmp_path, job, pytest.fail) == first and layers_run
    layers_run.clear()
    write_model(tmp_path, "phi")
    precision.is_delicate(tmp_path, job, lambda: layers_run.append(1))
    assert layers_run
