"""TLS records that are read together give what Python's own reads give, and fail as they do."""

import random
import ssl
from contextlib import suppress
from functools import partial
from unittest.mock import patch

import pytest

from splitlap.wire.credentials import Authority, Identity, SelfIssuedCredentials
from splitlap.wire.records import read_singly, reader_of

READERS = [reader_of, lambda tls: partial(read_singly, tls)]


def connected():
    """Returns what encrypts at one end, and the other end with its incoming bytes."""
    root = Authority.create()
    own = SelfIssuedCredentials(root.text, root, Identity("server", "one", "0" * 32))
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    near = own.context(listening=False).wrap_bio(back, there)
    far = own.context(listening=True).wrap_bio(there, back, server_side=True)
    for end in [near, far] * 3:
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()

    def seal(data):
        near.write(data)
        return there.read()

    return seal, far, there


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("seed", range(3))
def test_records_that_are_cut_anywhere_fill_buffers_of_any_size(reader, seed):
    (seal, tls, incoming), chance = connected(), random.Random(seed)
    plain = chance.randbytes(400_000)
    sealed, read, got = seal(plain), reader(tls), bytearray()
    while len(got) < len(plain):
        size = chance.choice([1, 5, 16_384, 50_000])
        incoming.write(sealed[:size])
        sealed, into = sealed[size:], memoryview(bytearray(chance.choice([1, 16_384, 70_000])))
        got += into[: read(into)]
    assert got == plain


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("place", [10, 40_000, -1])
def test_a_changed_bit_is_an_error(reader, place):
    seal, tls, incoming = connected()
    sealed = bytearray(seal(bytes(100_000)))
    sealed[place] ^= 1
    incoming.write(sealed)
    with pytest.raises(ssl.SSLError):
        reader(tls)(memoryview(bytearray(100_000)))


def test_many_records_take_no_call_of_pythons_own():
    seal, tls, incoming = connected()
    incoming.write(seal(bytes(2**20)))
    with patch.object(ssl.SSLObject, "read", side_effect=AssertionError):
        assert reader_of(tls)(memoryview(bytearray(2**20))) == 2**20
