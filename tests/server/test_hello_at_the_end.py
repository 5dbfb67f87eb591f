"""Only an office whose text the ledger knows may be told the ending without a check."""

from types import SimpleNamespace

from splitlap.server.member import Member


def test_an_office_that_is_not_yet_admitted_is_left_to_ask_again():
    shard = SimpleNamespace(sessions={1: "admitted", 3: "hanging up"})
    member = SimpleNamespace(shard=shard, _channels={1: "admitted", 2: "said hello"})
    assert Member.release_offices(member) == ["admitted"]
    assert member._channels == {2: "said hello"}
