"""An office that leaves gets its answer, though it is no longer a member by then."""

import asyncio
from unittest.mock import Mock

from splitlap.protocol import messages as m
from splitlap.server.node import Node


def test_the_servers_own_look_at_a_removal_cannot_cut_off_the_answer():
    node, channel, was_watched = Mock(), Mock(), []
    node._channels, roster = {channel: 0}, node.watch.server.roster
    roster.note_removal.side_effect = lambda *_: was_watched.append(channel in node._channels)
    asyncio.run(Node._serve_errand(node, channel, m.Leave(True), Mock(), Mock()))
    assert was_watched == [False]
    channel.send.assert_called_once_with(m.Refused(m.REMOVAL_NOTED))


def test_no_removal_is_promised_while_an_earlier_server_may_not_honour_it():
    node, channel = Mock(), Mock()
    node.watch.server.current.is_set.return_value = False
    asyncio.run(Node._serve_errand(node, channel, m.Leave(True), Mock(), Mock()))
    assert not node.watch.server.roster.mock_calls
    channel.send.assert_called_once_with(m.Refused(m.REMOVAL_TOO_EARLY))
