"""A server follows a leader that has filled in another release's default."""

import asyncio

import msgspec
import pytest

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.builtin import write_builtin_model
from splitlap.server.engine import Engine


def job_with(**train):
    model = {"name": "tiny", "client_layers": 1, "adapter": "full"}
    return msgspec.convert({"model": model, "train": train}, Job)


def follow(folder, own, leaders):
    engine = Engine(folder, "", own, "cpu", None, lambda _: asyncio.sleep(0))
    return asyncio.run(engine.starting_point(leaders, None))


def test_it_takes_the_leaders_replay_only_where_its_own_job_has_none(tmp_path):
    write_builtin_model(folder := tmp_path, layers=2, width=32)
    assert follow(folder, job_with(), job_with(replay=0.75)).server.any()
    with pytest.raises(UserError, match=r"train\.replay"):
        follow(folder, job_with(replay=0.5), job_with(replay=0.75))
