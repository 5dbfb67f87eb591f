"""A server that knows its disk to hang says so, and keeps no save waiting."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from splitlap.server.health import HUNG
from splitlap.server.tier import Tier


@pytest.mark.parametrize(("hangs", "problem"), [(True, HUNG), (False, "")])
def test_an_order_to_store_is_answered_without_the_disk_if_that_hangs(hangs, problem):
    tier = Mock(**{"_disk_hangs.is_set": lambda: hangs, "copies.keep": AsyncMock(return_value="")})
    asyncio.run(Tier._store(tier, "leader", Mock()))
    assert tier._to_leader.call_args.args[1].problem == problem
    assert tier.copies.keep.called != hangs
