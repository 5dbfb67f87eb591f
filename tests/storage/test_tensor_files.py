import pytest
import safetensors.torch
import torch

from splitlap.storage.tensor_files import read_sealed, to_file


@pytest.mark.parametrize("size", [0, 1, 2**20, 2**21 + 3])
def test_the_files_are_the_librarys_byte_for_byte(size):
    values = torch.randn(size + 2, generator=torch.Generator().manual_seed(size))
    tensors = {"variance": values[2:], "steps": torch.tensor(7), "momentum": torch.ones(2, 3)}
    data = safetensors.torch.save(tensors)
    assert to_file(tensors) == data
    torch.testing.assert_close(read_sealed(data), tensors, rtol=0, atol=0)


def test_a_file_may_hold_no_tensors():
    assert to_file({}) == safetensors.torch.save({})
    assert read_sealed(to_file({})) == {}
