"""What an office does outside its hours."""

import asyncio
from dataclasses import replace
from unittest.mock import AsyncMock, Mock

import pytest
from test_office_client import in_turn, with_servers

from splitlap.client import node, preparation, requests
from splitlap.client.dialler import TurnedAway
from splitlap.client.hours import Hours
from splitlap.protocol import messages as m
from splitlap.records.pseudonyms import detector
from splitlap.records.pseudonyms.options import PSEUDONYMS
from splitlap.wire.channel import ChannelClosed


def test_the_search_for_names_stops_with_the_hours_and_goes_on_from_there(site, monkeypatch):
    searched, waits = [], []

    def tag(window):
        searched.append(window)
        return []

    async def wait(options):
        waits.append(len(searched))

    for n in range(60):
        (site.options.data / f"{n}.txt").write_text(f"The rent is due on day {n}.")
    monkeypatch.setattr(detector, "load_tagger", lambda folder: tag)
    monkeypatch.setattr(preparation, "require_detector", lambda options: None)
    monkeypatch.setattr(Hours, "are_now", lambda self: bool(waits) or len(searched) < 30)
    monkeypatch.setattr(node, "_wait_for_hours", wait)
    options = replace(site.options, privacy=PSEUDONYMS)
    script = in_turn([m.Ended("limit")])
    assert with_servers(site, script, lambda: node.run_client(options)) == "limit"
    assert waits and waits[0] < 40 < len(searched)
    assert len(searched) - len(set(searched)) < 10


def test_a_client_that_waits_for_its_hours_stops_when_the_office_leaves(site, monkeypatch, caplog):
    caplog.set_level("INFO", "splitlap")
    monkeypatch.setattr(node, "HOURS_POLL_SECONDS", 0.01)
    monkeypatch.setattr(Hours, "are_now", lambda self: False)

    async def refuse(channel, request):
        channel.send(m.Refused("it has left"))

    async def leave_twice():
        for _ in range(2):  # an office may come back with a new invite
            caplog.clear()
            client = asyncio.create_task(node.run_client(site.options))
            while "Outside the hours" not in caplog.text:
                await asyncio.sleep(0.01)
            assert not client.done()
            await requests.leave(site.options)
            with pytest.raises(TurnedAway, match="has left"):
                await asyncio.wait_for(client, 60)

    with_servers(site, refuse, leave_twice)


def test_the_time_left_runs_on_through_the_end_of_the_week():
    sunday_noon = 3.5 * 24 * 3600
    texts = "Sun 11:00-07:00", "09:00-12:30", "Mon-Sun"
    hours = (Hours(Hours.parse(text).minutes, utc_offset=0) for text in texts)
    assert [each.seconds_left(sunday_noon) for each in hours] == [19 * 3600, 1800, None]


def test_a_resting_office_hears_of_a_new_job_though_its_own_server_is_down():
    answers = [ChannelClosed("down"), (Mock(), Mock(id="2", ending=None, is_current=True))]
    dialler = Mock(address="a", servers=["a", "b"], heard=("1", "complete"))
    dialler.greet = AsyncMock(side_effect=answers)
    assert asyncio.run(node._has_job_changed(dialler))
