"""Markdown is learnt as it is written, without what a viewer would strike out or hide."""

import io
import re
from collections.abc import Iterator
from typing import IO

from splitlap.records.document import Unusable, cut_text
from splitlap.records.formats import plain
from splitlap.records.formats.found import CONCEALED, LARGEST_MARKUP, Found, require_small

UNBROKEN = r"(?!\n *\n)"
TITLE = "|".join(rf"[{a}](?>(?:\\.|{UNBROKEN}[^{a}{b}\\])*)[{b}]" for a, b in ("()", '""', "''"))
# Code comes first, since its marks are only text. What is never closed runs to the end.
MARKED = re.compile(
    r"(?P<code>^ {0,3}(?P<fence>```|~~~).*?(?:^ {0,3}(?P=fence)|\Z)|`[^`\n]*`|\\~|~{3,})"
    # A link to nowhere, used as a comment. Its label and its title may have several lines.
    rf"|^ {{0,3}}\[(?:[^]\n]+|(?:{UNBROKEN}[^][])+)\]: *(?:#|<>)"
    rf"(?: *+\n? *+(?:{TITLE}) *| [^\n]*)?$"
    r"|<!--.*?(?:-->|\Z)"
    r"|<(?P<tag>s|del|strike)(?: [^<>]*)?>.*?(?:</(?P=tag)>|\Z)"
    r"|~~(?=\S)(?:(?!~~|\n\n).)+~~",
    re.DOTALL | re.MULTILINE | re.IGNORECASE,
)


def read(file: IO[bytes]) -> Iterator[Found]:
    """Whole, since a comment may cross any place at which a long text is cut."""
    text = plain.opened(file).read(LARGEST_MARKUP + 1)
    require_small(len(text), LARGEST_MARKUP)
    shown = MARKED.sub(lambda found: found["code"] or "", text)
    if shown != text:
        yield None, Unusable(CONCEALED)
    for document in cut_text(io.StringIO(shown)):
        yield None, document
