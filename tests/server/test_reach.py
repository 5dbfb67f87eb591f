"""Who sits out when some servers cannot reach each other."""

import asyncio
import socket

import pytest

from splitlap.server.reach import left_out, unreachable


@pytest.mark.parametrize(
    ("unreached", "out"),
    [
        ({"a": [], "b": []}, {}),
        ({"a": ["b"], "b": [], "c": []}, {"b": ["a"]}),
        ({"a": ["b", "c"], "b": ["a"], "c": ["a"]}, {"a": ["b", "c"]}),
        ({"a": ["b"], "b": [], "c": [], "d": ["c"]}, {"d": ["c"], "b": ["a"]}),
    ],
)
def test_few_sit_out_and_no_broken_link_remains(unreached, out):
    assert left_out(unreached) == out


def test_a_knock_finds_the_closed_door():
    with socket.create_server(("127.0.0.1", 0)) as listening, socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        doors = {"open": listening, "closed": closed}
        addresses = {name: f"127.0.0.1:{door.getsockname()[1]}" for name, door in doors.items()}
        assert asyncio.run(unreachable(addresses)) == ("closed",)
