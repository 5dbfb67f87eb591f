"""Outlook's MSG files, which keep each property of a message as a stream ([MS-OXMSG])."""

import io
import re
from collections.abc import Iterator
from contextlib import suppress
from struct import iter_unpack
from typing import IO, Any

import compressed_rtf
import olefile

from splitlap.records.document import Table, Text, Unusable
from splitlap.records.formats import html, plain, rtf, threads, word
from splitlap.records.formats.found import ATTACHED, Found, whole

SUBJECT, BODY, RTF, HTML = "0037", "1000", "1009", "1013"
PARTIES = "0C1A", "0E04", "0E03"  # the names in From, To and Cc
SHORT_NAME, LONG_NAME = "3704", "3707"
CODE_PAGE = 0x3FDE0003
LABELS = {65001: "utf-8", 20127: "ascii", 932: "shift_jis", 936: "gbk", 950: "big5"}
LABELS |= {28590 + part: f"iso-8859-{part}" for part in range(1, 16)}


def read(file: IO[bytes]) -> Iterator[Found]:
    with olefile.OleFileIO(io.BytesIO(whole(file))) as ole:
        yield from _message(ole)


def _message(ole: Any) -> Iterator[Found]:
    table = ole.openstream("__properties_version1.0").read()[32:]
    page = dict(iter_unpack("<I4xI4x", table[: len(table) // 16 * 16])).get(CODE_PAGE, 20127)
    body, source = _string(ole, BODY), _string(ole, HTML)
    tables: list[Table] = []
    if content := _stream(ole, HTML, "0102"):
        source = html.decoded(content, LABELS.get(page, f"windows-{page}"))
    # The plain body does not say what is struck out or hidden, so it is the last choice.
    if not source and (content := _stream(ole, RTF, "0102")):
        rich = compressed_rtf.decompress(content)
        if b"\\fromhtml" in rich[:256]:
            source = rtf.wrapped_html(rich)
        elif b"\\fromtext" not in rich[:256] or not body:
            found = list(word.read(io.BytesIO(rich)))
            body = "\n".join(part.text for _, part in found if isinstance(part, Text))
            tables = [x for _, part in found if isinstance(part, Text) for x in part.tables]
            yield from (pair for pair in found if not isinstance(pair[1], Text))
    if source:
        shown = html.Page(source, threads.QUOTE_MARK)
        body, tables = shown.text, shown.tables
        yield from shown.reported()
    parties = ""
    with suppress(UnicodeError):  # they are only clues
        parties = "; ".join(_string(ole, name) for name in PARTIES)
    yield from threads.mail(_string(ole, SUBJECT), body, to=parties, tables=tables)
    for path in sorted("/".join(path) for path in ole.listdir(streams=False, storages=True)):
        if re.fullmatch(r"__attach_version1\.0_#\w+", path):
            name = _string(ole, LONG_NAME, f"{path}/") or _string(ole, SHORT_NAME, f"{path}/")
            yield name or "attachment", Unusable(ATTACHED)


def _string(ole: Any, name: str, folder: str = "") -> str:
    wide, narrow = _stream(ole, name, "001F", folder), _stream(ole, name, "001E", folder)
    return wide.decode("utf-16-le").rstrip("\0") or plain.decoded(narrow.rstrip(b"\0"))


def _stream(ole: Any, name: str, kind: str, folder: str = "") -> bytes:
    path = f"{folder}__substg1.0_{name}{kind}"
    return bytes(ole.openstream(path).read()) if ole.exists(path) else b""
