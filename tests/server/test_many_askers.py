"""However many offices ask about a checkpoint, the server's loop decodes its record once."""

import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec

from splitlap.protocol.ledger import Account, Record
from splitlap.server.node import Node
from splitlap.storage import migration
from splitlap.storage.checkpoints import RECORD_FILE


def test_offices_that_ask_for_their_accounts_share_one_decoding(monkeypatch):
    accounts = {f"asker-{n}": Account("text", n + 1) for n in range(8)}
    monkeypatch.setattr(migration, "_with_table", decodes := Mock(wraps=migration._with_table))
    node = Mock(**{"watch.confirmed_commit": AsyncMock(return_value=Mock(final=None))})
    for name, account in accounts.items():
        stored = msgspec.json.encode(Record(accounts=accounts))
        node.copies.lend, channel = AsyncMock(return_value={RECORD_FILE: stored}), Mock()
        channel.peer.name = name
        asyncio.run(Node._send_account(node, channel))
        assert channel.send.call_args.args[0].account == account
    assert decodes.call_count == 1
