"""A loan's task crosses between releases by the places of its fields."""

import msgspec

from splitlap.server.tasks import Item, Task

AS_RELEASE_0_4_0 = [b"1", b"2", b"3", b"m", None, True, 2, 0.5, 1.5, [7], False]


def test_each_release_reads_the_others_loans():
    ours = Item(b"1", b"2", b"3", b"m", None, True, 2, 0.5, 1.5, (7,))
    theirs = msgspec.msgpack.encode(["backward", [AS_RELEASE_0_4_0], 0, False, False, True, True])
    assert msgspec.msgpack.decode(theirs, type=Task) == Task("backward", [ours], draft=True)
    sent = msgspec.msgpack.decode(msgspec.msgpack.encode(ours))
    assert sent[: len(AS_RELEASE_0_4_0)] == AS_RELEASE_0_4_0
