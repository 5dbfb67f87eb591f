"""format-1/ was written by the first release, and must open whole in every later one."""

from pathlib import Path

import msgspec
import pytest
import torch
from safetensors.torch import load_file

from splitlap.errors import UserError
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.export import export
from splitlap.learning.model import describe
from splitlap.learning.optimizer import BlockOptimizer
from splitlap.storage.checkpoints import CheckpointStore, Reference
from splitlap.storage.contents import Contents

STORED = Path(__file__).parent / "format-1"


def test_a_checkpoint_of_format_1_opens_and_exports_as_it_did(tmp_path):
    reference = msgspec.json.decode((STORED / "reference.json").read_bytes(), type=Reference)
    saved = Contents.from_files(CheckpointStore(STORED).read(reference))
    assert (saved.record.saved, saved.record.tokens_saved) == (323, 20636)

    write_builtin_model(tmp_path / "model", layers=2, width=32)
    shape = describe(tmp_path / "model", saved.job)
    saved.require_layouts(shape.client, shape.server)
    with pytest.raises(UserError, match="other tensors"):
        saved.require_layouts(shape.server, shape.client)

    export(tmp_path / "model", saved.job, saved.client, saved.server, tmp_path / "out")
    then = load_file(STORED / "exported.safetensors")
    torch.testing.assert_close(
        load_file(tmp_path / "out/adapter_model.safetensors"), then, rtol=0, atol=0
    )


def test_its_optimizer_goes_on_from_its_flat_moments():
    [reference] = (store := CheckpointStore(STORED)).references()
    flat = load_file(store.path(reference) / "optimizer.safetensors")
    saved = Contents.from_files(store.read(reference))
    optimizer = BlockOptimizer(layout := saved.layouts[1], saved.job)
    optimizer.load(saved.optimizer)
    state = optimizer.state()
    assert state["steps"] == flat["steps"] > 0
    for key in ("momentum", "variance"):
        assert torch.equal(
            torch.cat([state[f"{x}/{key}"].flatten() for x in layout.names]), flat[key]
        )
