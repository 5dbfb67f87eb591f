"""Damaged frames, handshakes and invites end in one clean error, in bounded time and memory."""

import asyncio
import contextlib
import random

import msgspec
import pytest
from websockets.frames import Frame, Opcode
from wire_helpers import CLIENT, NOTE, ROOT, Note, listening, on_uvloop, pair, until

from splitlap.errors import UserError
from splitlap.wire.channel import INBOX_BYTES, LARGEST_FRAGMENT_BYTES, ChannelClosed
from splitlap.wire.connect import PROTOCOL_VERSION, dial
from splitlap.wire.invite import Invite, encode_invite, read_invite
from splitlap.wire.sockets import split_address
from splitlap.wire.tls import READ_BYTES

pytestmark = [pytest.mark.timeout(90), pytest.mark.usefixtures("memory_cap")]
GOOD = msgspec.msgpack.encode(Note(b"x" * 40, [1, 2, 3]))
INVITE = Invite(
    format=1,
    role="client",
    name="office",
    serial=CLIENT.identity.serial,
    servers=["server:443"],
    root=ROOT.text,
    key=CLIENT.key,
    chain=CLIENT.chain,
)


def frame(data, opcode=Opcode.BINARY, fin=True):
    return Frame(opcode, data, fin).serialize(mask=True)


def damage(data, rng):
    data = bytearray(data)
    for _ in range(rng.randint(1, 3)):
        start = rng.randrange(len(data) + 1)
        data[start : start + rng.choice([0, 1, 1, 1, 9])] = rng.randbytes(rng.choice([0, 1, 1, 5]))
    return bytes(data)


@pytest.mark.parametrize(
    ("raw", "reason"),
    [
        (b"\x82\xff" + (2**62).to_bytes(8), "malformed frame"),
        (frame(bytes(LARGEST_FRAGMENT_BYTES + 1)), "malformed frame"),
        (Frame(Opcode.BINARY, GOOD).serialize(mask=False), "malformed frame"),
        (frame(GOOD, Opcode.CONT), "malformed frame"),
        (frame(b"words", Opcode.TEXT), "unexpected TEXT"),
        (frame(b"", Opcode.PING), "unexpected PING"),
        (frame(b"short", Opcode.PONG), "heartbeat"),
        (frame(b"\xff" * 32, Opcode.PONG), "heartbeat"),
        (frame(GOOD[:-1]), "malformed message"),
        (frame(b"\x81\xa1?" + b"\x91" * 30_000), "malformed message"),
        (frame(b"\x81\xa7numbers\xdd\x7f\xff\xff\xff"), "malformed message"),
        (frame(b"\x81\xa4data\xc6\x7f\xff\xff\xff"), "malformed message"),
        (frame(b"", fin=False) + frame(bytes(30_000), Opcode.CONT, False) * 3, "the limit"),
    ],
    ids=range(13),
)
@on_uvloop
async def test_a_bad_frame_closes_its_channel(raw, reason):
    async with pair() as (near, far):
        near._stream.write(raw)
        with pytest.raises(ChannelClosed, match=reason):
            await far.receive(NOTE)
        assert far.closed


@on_uvloop
async def test_two_bad_frames_close_a_channel_that_has_something_to_send():
    """After the second, the library refuses to frame what the close for the first would flush."""
    async with pair() as (_, far):
        far.send(Note(b"x", [1]))
        far._on_data(frame(b"words", Opcode.TEXT) + b"\xff" * 4)
        with pytest.raises(ChannelClosed, match="unexpected TEXT"):
            await far.receive(NOTE)


@on_uvloop
async def test_a_truncated_frame_is_never_delivered():
    async with pair() as (near, far):
        near._stream.write(frame(GOOD) + frame(GOOD)[:-1])
        near._stream.transport.close()
        assert await far.receive(NOTE) == NOTE.decode(GOOD)
        with pytest.raises(ChannelClosed):
            await far.receive(NOTE)


@on_uvloop
async def test_empty_frames_fill_the_inbox_too():
    async with pair() as (near, far):
        near._stream.write(frame(b"") * 500_000)
        await until(lambda: far.bytes_received > 10_000)
        await asyncio.sleep(0.1)
        assert far.bytes_received < INBOX_BYTES + READ_BYTES


@on_uvloop
async def test_damaged_frames():
    rng, delivered = random.Random(1), 0
    async with listening() as (address, accepted):
        for _ in range(150):
            near, far = await dial(address, CLIENT, silence=30), await accepted.get()
            whole = frame(GOOD[:9], fin=False) + frame(bytes(32), Opcode.PONG)
            whole += frame(GOOD[9:], Opcode.CONT)
            near._stream.write(rng.choice([damage(whole, rng), frame(damage(GOOD, rng))]))
            near._stream.transport.close()
            with pytest.raises(ChannelClosed):
                while True:
                    assert isinstance(await far.receive(NOTE), Note)
                    delivered += 1
    assert 0 < delivered < 150


@on_uvloop
async def test_damaged_handshakes_leave_the_server_answering(caplog):
    rng = random.Random(2)
    request = (
        b"GET / HTTP/1.1\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
        b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n"
        b"Splitlap-Version: %d\r\nSplitlap-Silence: 5\r\nSplitlap-Rate: inf\r\n\r\n"
    ) % PROTOCOL_VERSION
    async with listening() as (address, _):
        for case in range(150):
            context = CLIENT.context(listening=False) if case % 5 else None
            reader, writer = await asyncio.open_connection(*split_address(address), ssl=context)
            writer.write(damage(request, rng) + b"\r\n\r\n")
            with contextlib.suppress(OSError, TimeoutError):
                await asyncio.wait_for(reader.read(1), 0.01)
            writer.transport.abort()
        (await dial(address, CLIENT, silence=30)).close()
    assert "Traceback" not in caplog.text


def test_a_damaged_invite_is_refused_or_unchanged(tmp_path):
    rng, path, text = random.Random(3), tmp_path / "invite", encode_invite(INVITE)
    path.write_bytes(b"\xef\xbb\xbf" + text.replace(b"\n", b"\r\n"))  # as a mail program leaves it
    original = read_invite(path, "client")
    extremes = [b"", b'{"x":' + b"[" * 500_000, b'{"format":' + b"9" * 500_000, bytes(2**22)]
    for content in extremes + [damage(text, rng) for _ in range(1000)]:
        path.write_bytes(content)
        with contextlib.suppress(UserError):
            assert read_invite(path, "client") == original


def test_an_invite_with_a_right_checksum_is_still_checked(tmp_path):
    rng, path = random.Random(4), tmp_path / "invite"
    for _ in range(300):
        field = rng.choice(["name", "serial", "root", "key", "chain"])
        value = damage(getattr(INVITE, field).encode(), rng).decode("ascii", "ignore")
        path.write_bytes(encode_invite(msgspec.structs.replace(INVITE, **{field: value})))
        with contextlib.suppress(UserError):
            assert getattr(read_invite(path), field) == value
    path.write_bytes(encode_invite(INVITE))
    with pytest.raises(UserError, match="splitlap client"):
        read_invite(path, "server")
