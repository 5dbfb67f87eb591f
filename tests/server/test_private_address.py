import socket

import pytest

from splitlap.errors import UserError
from splitlap.server.node import _require_private


def resolve_to(monkeypatch, address):
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_: [(0, 0, 0, "", (address, 0))])


@pytest.mark.parametrize("address", ["127.0.0.1", "10.0.0.1", "100.64.0.1", "fd00::1"])
def test_a_server_starts_on_a_private_address(monkeypatch, address):
    resolve_to(monkeypatch, address)
    assert _require_private("train0.example.org") is None


def test_a_server_refuses_to_put_the_all_reduce_on_a_public_address(monkeypatch):
    resolve_to(monkeypatch, "93.184.216.34")
    with pytest.raises(UserError, match="public address"):
        _require_private("train0.example.org")
