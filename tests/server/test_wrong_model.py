"""A server that was given the wrong `--model`."""

import asyncio

import pytest

from splitlap.errors import UserError
from splitlap.job import Job, Model
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.cluster import init_cluster
from splitlap.server.enrol import open_server
from splitlap.server.supplies import Supplies
from splitlap.server.watch import Watch
from splitlap.storage.registry import RegistrySettings


def test_it_exits_and_never_names_its_own_model_to_an_office(tmp_path):
    registry = RegistrySettings(path=str(tmp_path / "registry.sqlite"))
    cluster = init_cluster(tmp_path / "cluster", Job(Model("m")), registry, model="right")
    cluster.invite_server("server", "127.0.0.1:1", tmp_path / "invite")
    write_builtin_model(tmp_path / "wrong", layers=2, width=32)
    watch = Watch(open_server(tmp_path / "invite"), tmp_path / "state")
    supplies = Supplies(watch, tmp_path / "state", tmp_path / "wrong")
    assert supplies.model == "right"
    with pytest.raises(UserError, match="not the base model that this job began with"):
        asyncio.run(supplies.base())
