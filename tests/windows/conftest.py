import os
import sys
from pathlib import Path

import pytest
from wine import Wine

sys.path.append(str(Path(__file__).parents[1] / "operator"))  # for its cluster of real nodes
sys.path.append(str(Path(__file__).parents[1] / "page"))


@pytest.fixture(scope="session")
def wine():
    if not (home := os.environ.get("SPLITLAP_WINDOWS")):
        pytest.skip("needs Wine: run `make test-windows`")
    with Wine(Path(home).absolute()) as wine:
        yield wine
