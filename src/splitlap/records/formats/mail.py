"""E-mail in EML and MBOX files: the subject and every part of the body. Attachments are named."""

import base64
import email.policy
import re
from collections.abc import Iterator
from email import errors
from itertools import chain, pairwise
from typing import IO, Any

from splitlap.records.document import Table, Text, Unusable
from splitlap.records.formats import html, plain, threads
from splitlap.records.formats.colours import COVERED
from splitlap.records.formats.found import (
    ATTACHED,
    CHECK,
    CONCEALED,
    MIB,
    UNDECLARED,
    Attachment,
    Found,
    damage,
    require_small,
    whole,
)

ENCRYPTED = "is encrypted; save its text or attachments as files"
BROKEN_HEADER = "has a broken header, so its headers cannot be told from its text; save it again"
CUT_SHORT = "is cut short, so its end may be missing; save it again"
DELETED = "has messages that are marked as deleted, which are left out"
UNESCAPED = f"has a line that may start another message, and is read as text{CHECK}"
CONCEALING = CONCEALED, COVERED, html.CROSSED, html.LINKED
CODINGS = re.compile("|[78]-?bits?|binary|base64|quoted-printable")
SIGNATURES = re.compile(r"application/(x-)?(pkcs7|pgp)-signature")
MBOX_START = re.compile(rb"(\xef\xbb\xbf)?From \S*(\s*$| .*\d:\d\d)")
HEADER = re.compile(rb">?[\w-]+:|>From - ")
# Among the headers, a sender or one that only programs write, such as Message-ID.
SENDER = re.compile(rb"(?:[^\r\n].*\n)*?(From|Message-ID|(X|Content|MIME)-[\w-]{4,}):", re.I)
STANDARD = re.compile(rb"From .* [A-Z][a-z]{2} [A-Z][a-z]{2} +\d\d? +\d\d?:\d\d")  # RFC 4155
ADDRESSED = re.compile(rb"From (-?|\S+@\S+|MAILER-DAEMON)\s")
# A subject that says it is Latin-1 is Windows-1252.
C1 = {code: bytes([code]).decode("cp1252", "ignore") for code in range(0x80, 0xA0)}
LONGEST_HEADER = 2048  # the standard library takes time by the square of its length


class _Policy(email.policy.EmailPolicy):
    def header_fetch_parse(self, name: str, value: str) -> Any:
        return super().header_fetch_parse(name, value[:LONGEST_HEADER].strip())


def read_eml(file: IO[bytes]) -> Iterator[Found]:
    return _read(whole(file))


def read_mbox(file: IO[bytes]) -> Iterator[Found]:
    """Each message is read as a file of its own, so a mailbox may be of any size."""
    number, message, first = 1, bytearray(), None
    for separator, part in _mbox_parts(file):
        # A program writes all its messages alike, so the first shows what starts one.
        form, has_sender = _form(separator), bool(SENDER.match(part))
        has_sign = has_sender or b":" in separator
        first = first or (form, has_sign)
        is_sure = STANDARD.match(separator) or (has_sender and ADDRESSED.match(separator))
        if message and not (is_sure or first in ((form, has_sign), (form, False))):
            yield f"message {number}.eml", Unusable(UNESCAPED)
            message += separator
        elif message:
            yield None, Attachment(f"message {number}.eml", bytes(message))
            number, message = number + 1, bytearray()
        message += part
        require_small(len(message))
    if message:
        yield None, Attachment(f"message {number}.eml", bytes(message))


def _form(separator: bytes) -> list[tuple[bool, bool]]:
    """Whether each of its words is an address, and whether it is a number."""
    words = re.findall(rb"\S+@\S+|\w+", separator[:LONGEST_HEADER])
    return [(b"@" in word, word.isdigit()) for word in words]


def _mbox_parts(file: IO[bytes]) -> Iterator[tuple[bytes, bytearray]]:
    """Yields each line that may be a separator, with all that follows it up to the next."""
    separator, part = b"", bytearray()
    lines = chain(iter(lambda: file.readline(MIB), b""), [b"From end", b"End:"])
    for line, following in pairwise(lines):
        if MBOX_START.match(line) and HEADER.match(following):
            if part.strip():
                yield separator, part
            separator, part = line, bytearray()
        else:
            part += line[1:] if re.match(rb">+From ", line) else line
            require_small(len(part))


def _read(content: bytes) -> Iterator[Found]:
    content = content.removeprefix(b"\xef\xbb\xbf").lstrip()
    message = email.message_from_bytes(content, policy=_Policy())
    if not message.keys():
        raise Unusable("has no e-mail headers; save it again as EML")
    if _is_deleted(message):
        raise Unusable(DELETED)
    return _message(message, forwarded=False)


def _is_deleted(message: Any) -> bool:
    """Mail programs only mark a message, until its mailbox is compacted."""
    return bool(
        re.fullmatch(r"\w{3}[89a-fA-F]", str(message.get("x-mozilla-status", "")).strip())
        or re.fullmatch("[AFT]*D[AFT]*", str(message.get("x-status", "")).strip())
        or re.search(r"(^|,)(Trash|Bin)(,|$)", str(message.get("x-gmail-labels", "")))
    )


def _has(part: Any, *defects: type[errors.MessageDefect]) -> bool:
    return any(isinstance(each, defects) for each in part.defects)


def _message(message: Any, forwarded: bool) -> Iterator[Found]:
    raw = next((value for name, value in message.raw_items() if name.lower() == "subject"), "")
    written = plain.decoded(raw.encode("ascii", "surrogateescape"))
    subject = str(message.policy.header_fetch_parse("subject", written)).strip()
    if "\ufffd" in subject:
        yield "subject", Unusable(UNDECLARED)
        subject = ""
    bodies: list[Text] = []
    has_sheet = any(part.get_content_type() == "text/css" for part in message.walk())
    others = list(_parts(message, bodies, has_sheet))
    # As a plain header, since the parser of addresses fails on some that are malformed.
    named = (value for name, value in message.raw_items() if name.lower() in ("from", "to", "cc"))
    to = str(message.policy.header_fetch_parse("subject", ", ".join(named)))
    body, tables = "\n".join(x.text for x in bodies), [x for each in bodies for x in each.tables]
    yield from threads.mail(subject.translate(C1), body, forwarded, to, tables)
    yield from others


def _parts(part: Any, bodies: list[Text], has_sheet: bool) -> Iterator[Found]:
    """Adds each inline text to `bodies`, since a picture in the middle splits a body in two."""
    kind, name = part.get_content_type(), part.get_filename()
    if _has(part, errors.CloseBoundaryNotFoundDefect):
        yield None, Unusable(CUT_SHORT)
    if _has(part, errors.MissingHeaderBodySeparatorDefect):
        yield "body", Unusable(BROKEN_HEADER)
    elif kind == "multipart/encrypted" or kind.endswith("pkcs7-mime"):
        yield None, Unusable(ENCRYPTED)
    elif SIGNATURES.fullmatch(kind):
        return
    elif name or part.is_attachment():
        yield name or "attachment", Unusable(ATTACHED)
    elif kind == "multipart/alternative" and part.is_multipart():
        # HTML says what is struck out or hidden, and its plain twin does not.
        for choice in sorted(part.iter_parts(), key=_plainness):
            found = list(_parts(choice, texts := list[Text](), has_sheet))
            yield from found
            bodies += texts
            conceals = any(str(why) in CONCEALING for _, why in found)
            if conceals or any(each.text.strip() for each in texts):
                break
    elif kind == "message/rfc822" and part.get("content-transfer-encoding") != "base64":
        yield from _message(part.get_payload(0), forwarded=True)
    elif kind == "message/rfc822":
        inner = part.get_payload(0).get_payload()
        yield None, Attachment("forwarded.eml", base64.b64decode(inner))
    elif part.is_multipart():
        for child in part.get_payload():
            yield from _parts(child, bodies, has_sheet)
    elif kind in ("text/plain", "text/html"):
        try:
            text, tables = _text(part), list[Table]()
            if kind == "text/html":
                page = html.Page(text, threads.QUOTE_MARK)
                if has_sheet and html.UNFETCHED in page.problems:
                    raise Unusable(html.LINKED)
                text, tables = page.text, page.tables
                yield from page.reported()
            bodies.append(Text(text.strip("\r\n"), tuple(tables)))
        except Exception as error:
            yield "body", damage(error)
    else:
        yield "attachment", Unusable(ATTACHED)


def _plainness(part: Any) -> int:
    kinds = {each.get_content_type() for each in part.walk()}
    return 0 if "text/html" in kinds else 1 if "text/plain" in kinds else 2


def _text(part: Any) -> str:
    label = part.get_content_charset(None if part.get_content_subtype() == "html" else "ascii")
    content = part.get_payload(decode=True)  # which gives what it cannot decode as it is
    coding = str(part.get("content-transfer-encoding", "")).lower()
    if not CODINGS.fullmatch(coding) or _has(part, errors.InvalidBase64LengthDefect):
        raise ValueError
    text = html.decoded(content, label).replace("\r\n", "\n")
    if "-----BEGIN PGP MESSAGE-----" in text:
        raise Unusable(ENCRYPTED)
    if str(part.get_param("format")).lower() == "flowed":
        # A space at a line's end says that the sender's program wrapped it.
        space = "" if str(part.get_param("delsp")).lower() == "yes" else " "
        text = re.sub(r"(?m)^ ", "", text)
        lines = [""]
        for line in text.split("\n"):
            depth, above = len(line) - len(line.lstrip(">")), lines[-1]
            same = depth == len(above) - len(above.lstrip(">"))
            if same and above.endswith(" ") and above.strip("> ") not in ("", "--") and line:
                lines[-1] = above[:-1] + space + line[depth:].removeprefix(" " if depth else "")
            else:
                lines.append(line)
        text = "\n".join(lines)
    return text
