"""`invite --site`, copies that spread to a second site, and whom `revoke` waits for."""

from pathlib import Path

import msgspec
import pytest
from ports import reserved_address
from test_upkeep import JOB, story  # noqa: F401

from splitlap.errors import UserError
from splitlap.lab.local_cluster import local_sites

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
