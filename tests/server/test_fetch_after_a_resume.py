"""A server that was cut off or paused gives out the model only on the job's present terms."""

import asyncio

import pytest
from msgspec.structs import replace
from test_upkeep import CLUSTER, ENDED, JOB, story  # noqa: F401

from splitlap.client import requests
from splitlap.errors import UserError
from splitlap.job import Clients
from splitlap.operator.control import resume
from splitlap.storage.commit import read_commit


@pytest.mark.parametrize(
    ("clients", "refusal"),
    [(Clients(fetch="approved"), "yet to approve"), (Clients(only=("other",)), "not included")],
)
def test_a_server_that_has_not_polled_since_a_resume_obeys_it(story, clients, refusal):  # noqa: F811
    @story
    async def _(tier):
        await tier.start("a")
        options = tier.office()
        await requests.ask_settings(options)
        await asyncio.to_thread(resume, CLUSTER, replace(JOB, clients=clients))
        tier.save(1, "a", final=ENDED, orders=read_commit(tier.cluster.shared)[0].orders)
        assert tier.nodes["a"].watch.job == JOB
        with pytest.raises(UserError, match=refusal):
            await requests.ask_weights(options, 2**20)
