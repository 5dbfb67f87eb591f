"""What a reader yields, and the limits and reasons that all readers share."""

import io
import posixpath
import zipfile
from collections.abc import Iterable, Iterator
from typing import IO, Any

import msgspec
from lxml import etree

from splitlap.records.document import Document, Table, Text, Unusable, tidy

MIB = 2**20
LARGEST_FILE = 256 * MIB  # of the formats that are read whole
LARGEST_MARKUP = 64 * MIB
DEEPEST_STYLE = 32  # of a word processor's styles, each based on the next
OLE = b"\xd0\xcf\x11\xe0"  # starts DOC and MSG files, and DOCX and XLSX files with a password
CHECK = "; check it"  # ends each reason for which text is kept, though it may be misread
NEEDS = "needs the program"  # starts each reason that installing one cures
CONCEALED = (
    "has text that is hidden, blacked out, struck out or in what may be its background's colour, "
    "which is left out"
)
COMMENTS = "has comments, which are left out"
SYMBOLS = "has signs from a symbol font, which are left out; type them as Unicode"
DRAWN = "has a diagram, a chart or an embedded object, whose text is not read"
CHOICES = "has tick boxes or lists whose choices are not read; save it as DOCX or PDF"
ATTACHED = "has an attachment, which is not read; save it as a file if it is to be learnt"
LOCKED = "is encrypted; save a copy without the password"
SCANNED = "has pictures but no text, like a scan; run text recognition (OCR) on it"
DAMAGED = "is damaged, or not what its name says; save it again"
UNREADABLE = "cannot be read"
MISCODED = "is not all in one of UTF-8, UTF-16 or Windows-1252; save it again as UTF-8"
UNDECLARED = "is not in its declared character set; save it again"
UNMAPPED = "has text in fonts that do not map to letters; run text recognition (OCR) on it"
NESTED = "is nested too deeply; flatten it"
TOO_HEAVY = "needs too much memory to read; split it"
TORN = "has a damaged part, so some of its text may be missing or wrong; find a whole copy"
UNCOMPUTED = "has formulas with no stored result, which are left out; open it and save it again"
FILTERED = "has rows that a filter hides, which are left out; clear the filter"


class Attachment(msgspec.Struct, frozen=True):
    """A part that is read as a file, such as a mailbox's message. Its name chooses its reader."""

    name: str
    content: bytes


class Mail(msgspec.Struct, frozen=True):
    """An e-mail's own words, and the earlier messages that it quotes."""

    own: str
    quoted: tuple[str, ...]
    tables: tuple[Table, ...] = ()  # of any of them


class Numbered(msgspec.Struct, frozen=True):
    """The ids of the chat that follows, or the one that a table of ratings speaks against."""

    ids: frozenset[str]
    is_rating: bool = False


class Cleaned(msgspec.Struct):
    """A word processor's file without its concealed text, and what anydoc would not see in it."""

    content: bytes = b""
    problems: list[str] = []
    boxes: list[str] = []
    attachments: list[Attachment] = []
    is_miscounted: bool = False  # anydoc would give its clauses the wrong numbers


# Each comes with its place in the file. `Unusable` is the reason why a place gave nothing.
Found = tuple[str | None, Document | Attachment | Mail | Numbered | Unusable]


def prose(text: str, tables: Iterable[Table] = ()) -> Iterator[Found]:
    if text := tidy(text):
        yield None, Text(text, tuple(tables))


def doubt(reason: str, passages: Iterable[str]) -> Unusable:
    marked = Unusable(reason)
    marked.passages = tuple(passages)
    return marked


def require_small(size: int, limit: int = LARGEST_FILE) -> None:
    if size > limit:
        raise Unusable(f"holds over {limit // MIB} MiB; split it")


def whole(file: IO[bytes]) -> bytes:
    require_small(file.seek(0, io.SEEK_END))
    file.seek(0)
    return file.read()


def unzipped(content: bytes) -> dict[str, bytes]:
    """The parts of a DOCX, ODT or XLSX file. `zipfile` stops each at its declared size."""
    with zipfile.ZipFile(io.BytesIO(content)) as archive:
        parts = archive.infolist()
        require_small(sum(part.file_size for part in parts))
        require_small(
            sum(p.file_size for p in parts if p.filename.endswith(".xml")), LARGEST_MARKUP
        )
        if any(part.flag_bits & 1 for part in parts):
            raise Unusable(LOCKED)
        return {part.filename: archive.read(part) for part in parts}


def zipped(parts: dict[str, bytes]) -> bytes:
    buffer = io.BytesIO()
    with zipfile.ZipFile(buffer, "w") as archive:
        for name, content in parts.items():
            archive.writestr(name, content)
    return buffer.getvalue()


def links(parts: dict[str, bytes], source: str) -> dict[str | None, str]:
    """The parts that a part of a DOCX or XLSX file refers to, by the id of each link."""
    folder, name = posixpath.split(source)
    return {
        link.get("Id"): posixpath.normpath(posixpath.join(folder, link.get("Target"))).lstrip("/")
        for link in xml(parts.get(f"{folder}/_rels/{name}.rels", b"<none/>"))
    }


def xml(content: bytes) -> Any:
    return etree.fromstring(content, etree.XMLParser(resolve_entities=False, no_network=True))


def damage(error: Exception) -> Unusable:
    """The parsers of damaged files raise anything at all, and their messages may quote the file."""
    if isinstance(error, Unusable):
        return error
    if isinstance(error, ImportError):
        raise error  # the installation is at fault, and not the file
    if isinstance(error, OSError) and error.strerror:
        return Unusable(f"{UNREADABLE} ({error.strerror}); check its permissions and its disk")
    if isinstance(error, UnicodeError):
        return Unusable(MISCODED)
    if isinstance(error, RecursionError):
        return Unusable(NESTED)
    if isinstance(error, MemoryError):
        return Unusable(TOO_HEAVY)
    return Unusable(DAMAGED)
