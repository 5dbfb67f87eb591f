"""What a real client tells the office's page."""

import asyncio
from dataclasses import replace

import pytest
from test_office_client import with_servers

from splitlap.client import news, node
from splitlap.client.policy import Policy, give_consent
from splitlap.client.state import State
from splitlap.protocol import messages as m
from splitlap.protocol.ledger import Account


@pytest.mark.parametrize("reread", ["", "changes"])
def test_a_client_tells_that_it_needs_consent_teaches_and_has_reread(site, monkeypatch, reread):
    heard = []

    def hear(item):
        heard.append(item)
        if isinstance(item, State) and item.kind == "consent":
            *_, last = (each for each in heard if isinstance(each, news.Announced))
            give_consent(last.settings, site.options.folder)

    async def script(channel, request):
        if isinstance(request, m.Hello):
            channel.send(m.Welcome(1, 1, 0, None, Account(request.digest, request.per_epoch)))
            channel.send(m.Ended("limit"))
            await asyncio.Event().wait()

    monkeypatch.setattr(news, "listeners", [hear])
    options = replace(site.options, reread=reread, policy=Policy(require_consent=True))
    assert with_servers(site, script, lambda: node.run_client(options)) == "limit"
    kinds = [each.kind for each in heard if isinstance(each, State)]
    assert kinds == ["consent", "preparing", "waiting", "teaching"]
    assert heard.count(news.Reread()) == bool(reread)
