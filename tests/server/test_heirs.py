"""Which servers get an office's anchors, and how many copies go out."""

import asyncio
import time
from collections import Counter
from math import ceil
from unittest.mock import Mock

import pytest

from splitlap.protocol.shard.effects import Anchor
from splitlap.protocol.shard.kept import Kept, Sample
from splitlap.server import bequests
from splitlap.server.poller import first_of
from splitlap.wire.channel import ChannelClosed


@pytest.mark.parametrize("sizes", [[16], [8, 8], [1] * 5, [4, 4, 4], [5, 3, 3], [12, 4]])
def test_spares_go_to_another_site_and_are_spread_as_evenly_as_that_allows(sizes):
    places = [str(site) for site, size in enumerate(sizes) for _ in range(size)]
    sites = {f"server-{at}": site for at, site in enumerate(places)}
    lines = {name: bequests.line_of_heirs(name, sites) for name in sites}
    assert all(sorted([name, *line]) == sorted(sites) for name, line in lines.items())
    assert len(sizes) == 1 or all(sites[name] != sites[line[0]] for name, line in lines.items())
    most = max(Counter(line[0] for line in lines.values()).values())
    assert most <= ceil(max(sizes) / min(sizes))


def tier(monkeypatch, answer):
    """A giver of one office's anchors among eight servers, and what it has sent to which."""

    async def reach(address, name, *_):
        async def receive(_):
            await asyncio.sleep(0)
            return await answer(name)

        return Mock(send=lambda message: sent.append((name, message)), receive=receive)

    sent, watch = [], Mock(seen_at=time.monotonic() + 600, alive_names=set("abcdefgh"))
    watch.server.name, watch.roster.sites = "a", {}
    watch.roster.servers = dict.fromkeys(watch.alive_names, "127.0.0.1:1")
    monkeypatch.setattr(bequests.peers, "reach", reach)
    return Kept({"pilot": Sample(("text", 0))}, frozenset({"pilot"})), watch, sent


@pytest.mark.parametrize(("first", "copies"), [("takes them", 1), ("fails", 2), ("hangs", 2)])
def test_a_server_that_stops_sends_an_office_again_only_if_need_be(monkeypatch, first, copies):
    async def answer(name):
        if name == sent[0][0] and first == "fails":
            raise ChannelClosed("it has died")
        if name == sent[0][0] and first == "hangs":
            await asyncio.Event().wait()
        return bequests.Inherited(True)

    kept, watch, sent = tier(monkeypatch, answer)
    assert asyncio.run(bequests.bequeath(kept, watch)) == {"pilot"}
    assert len(sent) == copies


def test_once_the_heir_has_a_spare_the_rest_are_told_to_drop_theirs(monkeypatch):
    async def answer(name):
        if len(sent) > 10:
            has_looked_again.set()
        return bequests.Inherited(True, ("pilot",) if len(sent) == 1 else ())

    (kept, watch, sent), has_looked_again = tier(monkeypatch, answer), asyncio.Event()
    monkeypatch.setattr(bequests, "LOOK_SECONDS", 0)
    keeping = bequests.keep_spares(kept, watch, lambda: True, set)
    asyncio.run(first_of(keeping, has_looked_again.wait()))
    assert [name for name, message in sent if isinstance(message, bequests.Bequest)] == ["b"]
    offers = [each for each in sent if isinstance(each[1], bequests.Offer)]
    assert sorted(name for name, offer in offers if "pilot" in offer.elsewhere) == [*"cdefgh"]


@pytest.mark.parametrize(
    ("is_running", "is_giver_alive", "given"), [(0, 0, {"gone"}), (0, 1, set()), (1, 0, set())]
)
def test_a_stopped_job_copies_a_spare_again_once_its_giver_has_died(
    monkeypatch, is_running, is_giver_alive, given
):
    async def answer(name):
        if is_giver_alive:
            kept.answer("giver", {"gone": spare.stamp})
        if len(sent) > 30:
            has_looked_enough.set()
        return bequests.Inherited(True, ("gone",) if "gone" in kept.offices else ())

    (kept, watch, sent), has_looked_enough = tier(monkeypatch, answer), asyncio.Event()
    kept.take_spare("giver", "gone", spare := Sample(("text", 0), [Anchor(b"1", b"")]), 99)
    watch.commit.running = is_running
    monkeypatch.setattr(bequests, "LOOK_SECONDS", 0)
    keeping = bequests.keep_spares(kept, watch, lambda: bool(is_running), set)
    asyncio.run(first_of(keeping, has_looked_enough.wait()))
    assert {each.office for _, each in sent if isinstance(each, bequests.Bequest)} == given
