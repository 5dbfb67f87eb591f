"""When an office that is cut off again and again is refused for good."""

import pytest
from test_protocol_scenarios import hello

from splitlap.protocol.effects import Core
from splitlap.protocol.leader.directory import MOST_OFFENCES, Directory
from splitlap.protocol.ledger import Account
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.tier_messages import Claim, Release


@pytest.mark.parametrize(("merged_between", "for_good"), [(0, True), (10, False)])
def test_only_cuts_with_no_merged_work_between_them_end_an_office(merged_between, for_good):
    core, claim = Core(), Claim("office", 0, hello())
    directory = Directory(core, 1, {}, "model")
    for turn in range(MOST_OFFENCES):  # and nothing is saved meanwhile
        directory.claim("server", claim, 100 * turn)
        done = Ranges((0, 1 + turn * merged_between))
        account = Account(claim.hello.digest, claim.hello.per_epoch, done, done)
        directory.release(Release("office", account, "it stalled"), 100 * turn)
    directory.claim("server", claim, 100 * turn)
    assert core.take_effects()[-1].message.for_good == for_good
