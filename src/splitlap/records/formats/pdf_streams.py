"""Whether a PDF's streams are whole. PDFium takes what it can from a damaged one, in silence."""

import base64
import re
import zlib
from collections.abc import Callable

Bytes = bytes | memoryview

STREAM = re.compile(
    rb"/Filter\s*\[?((?>(?:\s*/\w+){1,8}))(?:(?!endobj)[^\0]){0,4096}?"
    rb">>\s*stream\r?\n(?!\s*endstream)"
)
END = re.compile(rb"endstream|\Z")
AS_TEXT: dict[bytes, Callable[[bytes], bytes]] = {
    b"ASCII85Decode": lambda text: base64.a85decode(text.partition(b"~")[0]),
    b"ASCIIHexDecode": lambda text: base64.b16decode(_pairs(text), casefold=True),
}
LZW_CLEAR, LZW_END = 256, 257
SHORT_NAMES = {b"A85": b"ASCII85Decode", b"AHx": b"ASCIIHexDecode", b"Fl": b"FlateDecode"}


def are_whole(content: bytes) -> bool:
    try:
        return all(_is_whole(content, start) for start in STREAM.finditer(content))
    except (ValueError, zlib.error):
        return False


def _is_whole(content: bytes, start: re.Match[bytes]) -> bool:
    """The checksum of the first compression covers all the filters after it."""
    data: Bytes = memoryview(content)[start.end() :]
    for written in re.findall(rb"\w+", start[1]):
        name = SHORT_NAMES.get(written, written)
        if name == b"LZWDecode":
            entries = content[content.rfind(b"obj", 0, start.start()) + 1 : start.end()]
            return _reaches_its_end(data, is_early=not re.search(rb"/EarlyChange\s+0", entries))
        if name not in AS_TEXT:
            return name != b"FlateDecode" or _inflates(data)
        data = AS_TEXT[name](bytes(data[: next(END.finditer(data)).start()]))
    return True


def _pairs(text: bytes) -> bytes:
    digits = b"".join(text.partition(b">")[0].split())
    return digits + b"0" * (len(digits) % 2)


def _inflates(data: Bytes) -> bool:
    stream, at = zlib.decompressobj(), 0
    while not stream.eof and at < len(data):
        stream.decompress(data[at : (at := at + 2**14)])
    return stream.eof or not data


def _reaches_its_end(data: Bytes, is_early: bool) -> bool:
    """LZW has no checksum. But it never names an entry too soon, or writes a run of zeros."""
    bits = count = 0
    known = LZW_END  # the highest code that can come next
    for at, byte in enumerate(data):
        bits, count = bits << 8 | byte, count + 8
        if count >= (width := min((known + is_early).bit_length(), 12)):
            count -= width
            code, bits = divmod(bits, 1 << count)
            if code == LZW_END or code > known:
                return code == LZW_END and bytes(8) not in bytes(data[:at])
            known = LZW_END if code == LZW_CLEAR else known + 1
    return not data
