from functools import cache

import pytest
import torch
from tiny_models import write_model


@pytest.fixture(scope="session")
def model_folder(tmp_path_factory):
    return cache(lambda family: write_model(tmp_path_factory.mktemp(family), family))


@pytest.fixture
def threads(request):
    before = torch.get_num_threads()
    torch.set_num_threads(request.param)
    yield
    torch.set_num_threads(before)
