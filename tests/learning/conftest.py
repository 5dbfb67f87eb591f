from functools import cache

import pytest
from tiny_models import write_model


@pytest.fixture(scope="session")
def model_folder(tmp_path_factory):
    return cache(lambda family: write_model(tmp_path_factory.mktemp(family), family))
