"""Readers for Word, PDF and e-mail files. Each imports its library only when it is needed."""

import logging
import unicodedata
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from splitlap.client.documents import Text, Unusable, tidy
from splitlap.client.text_formats import Found

MIB = 2**20
LARGEST_FILE = 256 * MIB  # these formats are read whole
LARGEST_XML = 64 * MIB
LARGEST_PAGE = 8 * MIB
LONGEST_PDF_TEXT = 2**24  # characters
MOST_PAGES = 10_000
SCANNED = "has pictures but no text, like a scan; run text recognition (OCR) on it"
WORD = "{http://schemas.openxmlformats.org/wordprocessingml/2006/main}"
# Text that was deleted or moved under tracked changes, and the second copy of each text box.
WORD_UNSEEN = (f"{WORD}del", f"{WORD}moveFrom", "{*}Fallback")
HTML_BLOCKS = ("p", "div", "br", "li", "tr", "td", "th", "blockquote", "h1", "h2", "h3", "h4")


def read_docx(path: Path) -> Iterator[Found]:
    import docx
    from docx.oxml import parse_xml

    _require_small(path.stat().st_size, LARGEST_FILE)
    if not zipfile.is_zipfile(path):
        raise Unusable("has a password or is not a DOCX file; save it again without a password")
    with zipfile.ZipFile(path) as archive:
        parts = archive.infolist()
    _require_small(sum(part.file_size for part in parts), LARGEST_FILE)
    _require_small(sum(p.file_size for p in parts if p.filename.endswith(".xml")), LARGEST_XML)
    document = docx.Document(str(path))
    notes = [
        parse_xml(link.target_part.blob)
        for link in document.part.rels.values()
        if link.reltype.endswith(("/footnotes", "/endnotes"))
    ]
    stories = [document.element.body, *notes]
    yield from _whole("\n".join(line for story in stories for line in _paragraphs(story)))


def read_pdf(path: Path) -> Iterator[Found]:
    import pypdf

    logging.getLogger("pypdf").setLevel(logging.CRITICAL)  # its warnings can quote the file
    _require_small(path.stat().st_size, LARGEST_FILE)
    with path.open("rb") as stream:
        reader = pypdf.PdfReader(stream)
        if reader.is_encrypted and not reader.decrypt(""):
            raise Unusable("is encrypted; save a copy without the password")
        if len(reader.pages) > MOST_PAGES:
            raise Unusable(f"has over {MOST_PAGES:,} pages; split it")
        texts, problems, length = [], [], 0
        for number, page in enumerate(reader.pages, 1):
            try:
                texts.append(_page_text(page))
                length += len(texts[-1])
            except Unusable as problem:
                problems.append((f"page {number}", problem))
            if length > LONGEST_PDF_TEXT:
                raise Unusable(f"has over {LONGEST_PDF_TEXT:,} characters; split it")
    if not length:
        raise problems[0][1] if problems else Unusable(SCANNED)
    yield from problems
    yield from _whole("\n".join(filter(None, texts)))


def read_eml(path: Path) -> Iterator[Found]:
    import email.policy

    _require_small(path.stat().st_size, LARGEST_FILE)
    content = path.read_bytes().removeprefix(b"\xef\xbb\xbf")
    message = email.message_from_bytes(content, policy=email.policy.default)
    if not message.keys():
        raise Unusable("has no e-mail headers; save it again as EML")
    body = message.get_body(("plain", "html"))
    if body is None:
        raise Unusable("is encrypted or has no text body; save its text or attachments as files")
    subject = str(message.get("subject", "")).strip()
    if "\ufffd" in subject:
        yield "subject", Unusable("is not in its declared character set; save it again")
        subject = ""
    for attachment in _attachments(message, body):
        name = attachment.get_filename() or attachment.get_content_type()
        yield name, Unusable("has an attachment, which is not read; save it as a file")
    yield from _whole(f"{subject}\n\n{tidy(_body_text(body))}")


def _whole(text: str) -> Iterator[Found]:
    if text := tidy(text):
        yield None, Text(text)


def _require_small(size: int, limit: int) -> None:
    if size > limit:
        raise Unusable(f"holds over {limit // MIB} MiB; split it")


def _paragraphs(story: Any) -> Iterator[str]:
    """Every paragraph in reading order, also those in tables, forms and tracked insertions."""
    for unseen in list(story.iter(*WORD_UNSEEN)):
        unseen.clear()
    for paragraph in story.iter(f"{WORD}p"):
        runs = paragraph.iter(f"{WORD}r")
        yield "".join(r.text for r in runs if next(r.iterancestors(f"{WORD}p")) is paragraph)


def _page_text(page: Any) -> str:
    contents = page.get_contents()
    if contents is None:
        return ""
    _require_small(len(contents.get_data()), LARGEST_PAGE)
    text: str = page.extract_text().strip()
    if not text and len(page.images):
        raise Unusable(SCANNED)
    meaningless = sum(map(_is_meaningless, text))
    if meaningless > len(text) / 10:
        raise Unusable("has fonts that do not map to letters; run text recognition (OCR) on it")
    return "".join(c for c in text if not _is_meaningless(c)) if meaningless else text


def _is_meaningless(character: str) -> bool:
    """What a font with no Unicode table leaves: control, private-use or replacement codes."""
    unmapped = unicodedata.category(character) in ("Cc", "Co", "Cs", "Cn")
    return character == "\ufffd" or (unmapped and not character.isspace())


def _attachments(part: Any, body: Any, alternative: bool = False) -> Iterator[Any]:
    """Every part, however deep, except the body and its other renderings."""
    if part.get_content_maintype() == "multipart":
        alternative = alternative or part.get_content_subtype() == "alternative"
        for child in part.iter_parts():
            yield from _attachments(child, body, alternative)
    elif part is not body and (part.get_filename() or not alternative):
        yield part


def _body_text(body: Any) -> str:
    try:
        text: str = body.get_payload(decode=True).decode(body.get_content_charset("utf-8"))
    except (UnicodeError, LookupError) as error:
        raise Unusable("is not in its declared character set; save it again") from error
    if body.get_content_subtype() != "html" or not text.strip():
        return text
    from lxml import html

    page = html.document_fromstring(text.encode(), html.HTMLParser(encoding="utf-8"))
    for unseen in list(page.iter("head", "script", "style")):
        unseen.drop_tree()
    for block in page.iter(*HTML_BLOCKS):
        block.text, block.tail = f"\u2029{block.text or ''}", f"\u2029{block.tail or ''}"
    lines = (" ".join(line.split()) for line in page.text_content().split("\u2029"))
    return "\n".join(filter(None, lines))
