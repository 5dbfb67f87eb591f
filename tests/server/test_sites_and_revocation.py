"""`invite --site`, copies that spread to a second site, and whom `revoke` waits for."""

import asyncio
from pathlib import Path

import msgspec
import pytest
from ports import reserved_address
from test_upkeep import JOB, story  # noqa: F401

from splitlap.errors import UserError
from splitlap.lab.local_cluster import local_sites
from splitlap.operator import holdings
from splitlap.protocol.outage import OUTAGE_SECONDS
from splitlap.storage.commit import ALIVE_LEASES
from splitlap.storage.members_lease import MembersLease

# ruff: noqa: F811


def test_copies_spread_to_a_site_that_is_back(story):
    @story
    async def _(tier):
        for name, site in zip("abcxy", ["north"] * 3 + ["south"] * 2, strict=True):
            words = f"invite cluster {name} --server {reserved_address()} --site {site}"
            assert await tier.run(words) == 0
        await tier.start(*"abc")
        tier.save(4, "abc")
        await tier.round()
        assert "only those of site 'north' have checkpoint 4" in await tier.notice()
        await tier.start(*"xy")
        for _ in range(3):
            await tier.round()
        assert [len(each & {*"xy"}) for each in tier.copies()] == [1] * 4
        assert not await tier.notice()


def test_a_site_is_only_a_servers_and_outlasts_a_new_invite(story, capsys):
    @story
    async def _(tier):
        invite = f"invite cluster a --server {reserved_address()}"
        for option, site in ("--site north", "north"), ("", "north"), ("--site south", "south"):
            assert await tier.run(f"{invite} {option}") == 0
            assert tier.cluster.roster.read().sites == {"a": site}
        for words in "invite cluster office --site north", f"{invite} --site \a":
            assert await tier.run(words) == 2
            assert "--site" in capsys.readouterr().err
        assert not Path("office.invite").exists()


def test_a_run_deals_its_servers_to_sites_in_order_and_sends_offices_no_new_key():
    assert "".join(x[-1] for x in local_sites(list("abcdefg"), 3).values()) == "0001122"
    assert set(local_sites(list("ab"), 0).values()) == {""}
    with pytest.raises(UserError, match=r"local\.sites"):
        local_sites(list("ab"), 3)
    assert b"sites" not in msgspec.msgpack.encode(JOB)


class Clock:
    """The command's own. `then` runs once it has waited a minute."""

    def __init__(self, then):
        self.now, self._then = 0, [then]

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += max(seconds, 20)
        if self.now >= 60 and self._then:
            self._then.pop()()


@pytest.mark.parametrize("name", ["office", "c --now"])
@pytest.mark.parametrize("news", ["none", "it answers", "it reads etcd", "its generation ends"])
def test_revoke_waits_for_a_member_that_may_be_riding_out_an_outage(
    story, monkeypatch, capsys, name, news
):
    @story
    async def _(tier):
        await tier.start(*"abc")
        tier.office()
        tier.save(1, "abc", running=True)
        registry, loop = tier.cluster.shared, asyncio.get_running_loop()
        (lease := MembersLease(registry, "1", 1, "abc")).hold()

        def lose_etcd():
            registry.release(*next(iter(registry.holders(ALIVE_LEASES + "b").items())))

        def answer():
            asyncio.run_coroutine_threadsafe(tier.start("b"), loop).result()
            lose_etcd()

        tier.stop("b")
        lose_etcd()
        events = {
            "none": lambda: None,
            "it answers": answer,
            "it reads etcd": lambda: registry.hold(ALIVE_LEASES + "b", "b", 600),
            "its generation ends": lease.release,
        }
        monkeypatch.setattr(holdings, "time", clock := Clock(events[news]))
        assert await tier.run(f"revoke cluster {name}") == 0
        assert clock.now >= 60 and (clock.now > OUTAGE_SECONDS) == (news == "none")
        assert "s for b, which cannot be told" in capsys.readouterr().err
