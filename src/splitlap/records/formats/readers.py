"""Chooses a file's reader by its ending, and opens the files inside it in turn."""

import gzip
import io
from collections.abc import Iterator, Sequence
from pkgutil import resolve_name
from typing import IO, Any, cast

from splitlap.records.document import Document, Unusable
from splitlap.records.formats.found import Attachment, Found, Mail, Numbered, damage

DEEPEST_ATTACHMENT = 8
GZIP_RATIO, GZIP_ALLOWANCE = 200, 2**26  # prose shrinks about 3 times, a gzip bomb 1,000 times
FORMATS = (
    "TXT, Markdown, DOCX, DOC, RTF, ODT, PDF, HTML, EML, MSG, MBOX, XLSX, CSV, Parquet or JSON"
)
UNKNOWN = f"is not {FORMATS}; save it as one of those"
# By name, so that only the libraries that an office needs are imported.
READERS = {
    **dict.fromkeys(["txt", "text"], "plain:read"),
    **dict.fromkeys(["md", "markdown"], "markdown:read"),
    **dict.fromkeys(["jsonl", "ndjson", "json"], "json:read"),
    **dict.fromkeys(["csv", "tsv"], "delimited:read"),
    **dict.fromkeys(["xlsx", "xlsm"], "xlsx:read"),
    **dict.fromkeys(["docx", "docm", "dotx", "doc", "dot", "odt", "rtf"], "word:read"),
    **dict.fromkeys(["html", "htm", "xhtml"], "html:read"),
    **dict.fromkeys(["eml", "mht", "mhtml"], "mail:read_eml"),
    "mbox": "mail:read_mbox",
    "msg": "msg:read",
    "parquet": "parquet:read",
    "pdf": "pdf:read",
}
TABLES = ("json:read", "delimited:read", "xlsx:read", "parquet:read")
# These bound what they hold, however large a file is. The rest read it whole.
STREAMED = (
    "plain:read",
    "markdown:read",
    "json:read",
    "delimited:read",
    "mail:read_mbox",
    "parquet:read",
)

Result = tuple[str | None, Document | Mail | Numbered | Unusable]


def reader(name: str) -> str | None:
    stem, _, ending = name.lower().removesuffix(".gz").rpartition(".")
    found = READERS.get(ending) if stem else None
    return found if found in STREAMED or not name.lower().endswith(".gz") else None


def parts(name: str, file: IO[bytes], columns: Sequence[str]) -> Iterator[Found]:
    """What one file holds. A failure is the last of its parts, and is never raised."""
    rest = None
    try:
        if not (chosen := reader(name)):
            raise Unusable(UNKNOWN)
        if name.lower().endswith(".gz"):
            file = cast(IO[bytes], _BoundedGzip(file))
        read: Any = resolve_name(f"{__package__}.{chosen}")
        for place, found in read(file, columns) if chosen in TABLES else read(file):
            if not isinstance(found, Numbered | Unusable):
                rest = f"everything after {place}" if place else "the rest"
            yield place, found
    except Exception as error:
        yield rest, damage(error)


def read(name: str, file: IO[bytes], columns: Sequence[str] = (), depth: int = 0) -> list[Result]:
    """All that a file holds, with the files that are parts of it."""
    results: list[Result] = []
    for place, found in parts(name, file, columns):
        if not isinstance(found, Attachment):
            results.append((place, found))
        elif not reader(found.name):
            results.append((found.name, Unusable(f"has an attachment that {UNKNOWN}")))
        elif depth == DEEPEST_ATTACHMENT:
            results.append((found.name, damage(RecursionError())))
        else:
            inner = read(found.name, io.BytesIO(found.content), columns, depth + 1)
            results += within(found.name, inner)
    return results


def within(name: str, results: list[Result]) -> list[Result]:
    return [(f"{name} {place}" if place else name, found) for place, found in results]


class _BoundedGzip(gzip.GzipFile):
    def __init__(self, file: IO[bytes]) -> None:
        self._most = GZIP_ALLOWANCE + GZIP_RATIO * file.seek(0, io.SEEK_END)
        file.seek(0)
        super().__init__(fileobj=file, mode="rb")

    def read(self, size: int | None = -1) -> bytes:
        return self._counted(super().read(-1 if size is None else size))

    def read1(self, size: int = -1) -> bytes:
        return self._counted(super().read1(size))

    def readline(self, size: int | None = -1) -> bytes:
        return self._counted(super().readline(size))

    def _counted(self, data: bytes) -> bytes:
        if self.tell() > self._most:
            raise Unusable(f"expands over {GZIP_RATIO} times; unpack it if it is real text")
        return data
