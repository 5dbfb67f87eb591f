"""Messages that differ in a few fields, and share one copy of a large payload."""

import secrets

import msgspec
from msgspec.structs import replace

_PLACE = secrets.token_bytes(32)
_BYTES_TAG = b"\xc6"  # MessagePack's "bin 32"


class Spliced:
    """An encoded message, which is put together only as it is read."""

    def __init__(
        self, message: msgspec.Struct, payload: memoryview, field: str = "payload"
    ) -> None:
        """`payload` takes the place of that field of the message."""
        encode = msgspec.msgpack.encode
        head, tail = encode(replace(message, **{field: _PLACE})).split(encode(_PLACE))
        self._parts = head + _BYTES_TAG + len(payload).to_bytes(4), payload, tail

    def __len__(self) -> int:
        return sum(map(len, self._parts))

    def __getitem__(self, span: slice) -> bytes:
        taken, at = b"", 0
        for part in self._parts:
            taken += part[max(0, span.start - at) : max(0, span.stop - at)]
            at += len(part)
        return taken
