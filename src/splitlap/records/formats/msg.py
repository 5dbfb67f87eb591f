"""Outlook's MSG files, which keep each property of a message as a stream ([MS-OXMSG])."""

import io
import re
from collections.abc import Iterator
from struct import iter_unpack
from typing import IO, Any

import compressed_rtf
import olefile

from splitlap.records.documents import Text, Unusable
from splitlap.records.formats import html, plain, rtf, threads, word
from splitlap.records.formats.found import Attachment, Found, whole

SUBJECT, BODY, RTF, HTML = "0037", "1000", "1009", "1013"
DATA, SHORT_NAME, LONG_NAME = "3701", "3704", "3707"
CODE_PAGE = 0x3FDE0003
LABELS = {65001: "utf-8", 20127: "ascii", 932: "shift_jis", 936: "gbk", 950: "big5"}
LABELS |= {28590 + part: f"iso-8859-{part}" for part in range(1, 16)}


def read(file: IO[bytes]) -> Iterator[Found]:
    with olefile.OleFileIO(io.BytesIO(whole(file))) as ole:
        yield from _message(ole, "")


def _message(ole: Any, folder: str) -> Iterator[Found]:
    # The table's header is shorter in an attached message.
    table = ole.openstream(f"{folder}__properties_version1.0").read()[24 if folder else 32 :]
    page = dict(iter_unpack("<I4xI4x", table[: len(table) // 16 * 16])).get(CODE_PAGE, 20127)
    body, source = _string(ole, folder, BODY), _string(ole, folder, HTML)
    if content := _stream(ole, folder, HTML, "0102"):
        source = html.decoded(content, LABELS.get(page, f"windows-{page}"))
    # The plain body does not say what is struck out or hidden, so it is the last choice.
    if not source and (content := _stream(ole, folder, RTF, "0102")):
        rich = compressed_rtf.decompress(content)
        if b"\\fromhtml" in rich[:256]:
            source = rtf.wrapped_html(rich)
        elif b"\\fromtext" not in rich[:256] or not body:
            found = list(word.read(io.BytesIO(rich)))
            body = "\n".join(part.text for _, part in found if isinstance(part, Text))
            yield from (pair for pair in found if not isinstance(pair[1], Text))
    if source:
        shown = html.Page(source, threads.QUOTE_MARK)
        body = shown.text
        yield from ((None, Unusable(why)) for why in shown.problems)
    yield from threads.mail(_string(ole, folder, SUBJECT), body, forwarded=bool(folder))
    for path in sorted("/".join(path) for path in ole.listdir(streams=False, storages=True)):
        if re.fullmatch(rf"{re.escape(folder)}__attach_version1\.0_#\w+", path):
            yield from _attachment(ole, f"{path}/")


def _attachment(ole: Any, folder: str) -> Iterator[Found]:
    name = _string(ole, folder, LONG_NAME) or _string(ole, folder, SHORT_NAME) or "attachment"
    inner = f"{folder}__substg1.0_{DATA}000D/"
    if ole.exists(f"{inner}__properties_version1.0"):
        yield from _message(ole, inner)
    elif content := _stream(ole, folder, DATA, "0102"):
        yield None, Attachment(name, content)
    else:
        yield name, Unusable("has an attachment that is a link or an object; save it as a file")


def _string(ole: Any, folder: str, name: str) -> str:
    wide, narrow = _stream(ole, folder, name, "001F"), _stream(ole, folder, name, "001E")
    return wide.decode("utf-16-le").rstrip("\0") or plain.decoded(narrow.rstrip(b"\0"))


def _stream(ole: Any, folder: str, name: str, kind: str) -> bytes:
    path = f"{folder}__substg1.0_{name}{kind}"
    return bytes(ole.openstream(path).read()) if ole.exists(path) else b""
