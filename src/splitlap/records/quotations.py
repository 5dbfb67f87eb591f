"""Tells which lines of a message other mail quotes, however that wraps them, from digests alone."""

from collections.abc import Iterator, Set

from splitlap.records.formats.found import Mail
from splitlap.records.formats.threads import LINK
from splitlap.records.lines import LINE, PASSAGE, digest, digests_of, lines_of, words_of
from splitlap.records.rewrapping import Sentences


def quoted_by(mail: Mail) -> set[bytes]:
    """Digests each quotation, and its sentences and lines. A reply also repeats the subject."""
    subject = mail.own.partition("\n")[0] if mail.quoted else ""
    lines = (digests_of(lines_of(text)) for text in mail.quoted)
    whole = map(quotation_digest, mail.quoted)
    return _sentences(subject).union(whole, *map(_sentences, mail.quoted), *lines)


def quotation_digest(text: str) -> bytes:
    return digest(b">>" + words_of(text)[0])


def quoted_ends(text: str, quoted: Set[bytes]) -> Iterator[int]:
    """Yields where each quoted line ends. Any mail may quote a "Yes", so that needs its lead."""
    is_quoted = True
    for passage in PASSAGE.finditer(text):
        is_quoted = _sentences(passage[0]) <= quoted and (is_quoted or not words_of(passage[0])[1])
        if is_quoted:
            yield from (line.end() for line in LINE.finditer(text, *passage.span()))


def _sentences(text: str) -> set[bytes]:
    return {digest(b">" + words_of(each)[0]) for each in Sentences(LINK.sub("", text)).texts}
