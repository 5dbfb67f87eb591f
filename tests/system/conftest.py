import os
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).parent
sys.path.append(str(HERE.with_name("learning")))  # for its tiny models and its unsplit reference

from whole_job import Lab  # noqa: E402

from splitlap.lab.launcher import Launcher  # noqa: E402
from splitlap.learning.builtin import write_builtin_model  # noqa: E402


@pytest.fixture(scope="session")
def shared_launcher():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(HERE), prepend=os.pathsep)
        launcher = Launcher()
    with launcher:
        yield launcher


@pytest.fixture(scope="session")
def builtin_model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("builtin")
    write_builtin_model(folder, layers=2, width=32)
    return folder


@pytest.fixture
def lab(shared_launcher, builtin_model, tmp_path, monkeypatch, device):
    return Lab(shared_launcher, builtin_model, tmp_path, monkeypatch, device)
