"""The search for names can take hours, and keeps to the office's own."""

from dataclasses import replace

from test_office_client import in_turn, with_servers

from splitlap.client import node, preparation
from splitlap.client.hours import Hours
from splitlap.protocol import messages as m
from splitlap.records.pseudonyms import detector
from splitlap.records.pseudonyms.options import PSEUDONYMS


def test_the_search_for_names_stops_with_the_hours_and_goes_on_from_there(site, monkeypatch):
    searched, waits = [], []

    def tag(window):
        searched.append(window)
        return []

    async def wait(hours):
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
