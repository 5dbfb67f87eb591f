"""Settings for every test, and for the processes that tests start."""

import os
import tracemalloc

import pytest
from hypothesis import settings, strategies

# Tests run side by side, so each keeps to one core.
os.environ["OMP_NUM_THREADS"] = "1"
os.environ["MKL_NUM_THREADS"] = "1"
os.environ["TOKENIZERS_PARALLELISM"] = "false"

settings.register_profile("repeatable", derandomize=True, deadline=None, database=None)
settings.load_profile("repeatable")


@pytest.fixture
def memory_cap():
    """For fuzzing a parser. It sees what Python and numpy allocate."""
    strategies.text().validate()  # in a fresh clone this builds hypothesis's Unicode tables
    tracemalloc.start()
    yield
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 32 * 2**20
