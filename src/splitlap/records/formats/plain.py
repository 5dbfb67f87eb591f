"""Plain text, and the one place where bytes with no stated encoding become text."""

import io
import re
from collections.abc import Iterator
from typing import IO, TextIO

import chardet

from splitlap.records.document import Unusable, cut_text
from splitlap.records.formats.found import MIB, Found

LONGEST_LINE = 2**24  # characters of a JSON line or a CSV row
LONG_LINE = "has a line of over"
# Given more code pages, every detector takes some short English notes for one of them.
ENCODINGS = ("utf-8", "utf-8-sig", "utf-16", "utf-16-le", "utf-16-be", "cp1252")
SAMPLE = 64 * MIB
# No prose looks like this. It is what any other bytes become when they are read as text.
BINARY = re.compile("[\1-\7]|([^\0]\0){3}")  # a stray NUL alone is only padding
GARBLED = re.compile(
    "â€|Ã[\xa0-\xbf]|Â[\xa0-\xbf]"  # UTF-8
    "|œ[0-9]"  # a sum in pounds, from DOS
    "|[À-ÖØ-öø-ÿ]{4}"  # Cyrillic or Greek
    "|[a-z][³¹¿¾£¥œŸ\u201a„‡\u02c6‰][a-z]{2}(?<!œur)(?<!œuv)|[a-z][ÕŽ][a-z]"  # others
)


def read(file: IO[bytes]) -> Iterator[Found]:
    for document in cut_text(opened(file)):
        yield None, document


def opened(file: IO[bytes]) -> TextIO:
    """Reads the file through first, so that none of it is used if a later part is bad."""
    found = chardet.detect(
        file.read(SAMPLE), include_encodings=ENCODINGS, max_bytes=SAMPLE, compat_names=False
    )
    file.seek(0)
    stream = io.TextIOWrapper(file, found["encoding"] or "utf-8")
    while text := stream.read(MIB):
        if ("\0" in text and BINARY.search(text)) or (
            stream.encoding == "cp1252" and GARBLED.search(text)
        ):
            raise UnicodeError
    stream.seek(0)
    return stream


def decoded(content: bytes) -> str:
    return opened(io.BytesIO(content)).read()


def lines(stream: TextIO) -> Iterator[str]:
    while line := stream.readline(LONGEST_LINE + 1):
        if len(line) > LONGEST_LINE:
            raise Unusable(f"{LONG_LINE} {LONGEST_LINE:,} characters; split it")
        yield line.replace("\0", "")
