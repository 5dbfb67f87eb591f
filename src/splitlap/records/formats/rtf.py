"""Takes the concealed text out of an RTF file. Each group starts with the look of its parent."""

import re
from collections.abc import Iterable
from typing import Any

from splitlap.records.formats.colours import (
    LINED,
    WHITE,
    Colour,
    blends,
    is_thin,
    is_tiny,
    refuse_cover,
)
from splitlap.records.formats.doc import LINES, PICTURE, TEXT_BOX
from splitlap.records.formats.found import CHOICES, COMMENTS, CONCEALED, DRAWN, Cleaned
from splitlap.records.formats.numerals import SUPERSCRIPT
from splitlap.records.formats.symbols import SYMBOLIC, symbol

DEEPEST_GROUP = 256
LONGEST_SHAPE = 4096  # bytes of its settings that are looked at
TOKEN = re.compile(rb"\\([a-zA-Z]+)(-?\d+)? ?|\\'[0-9a-fA-F]{2}|\\.|[{}]|[^\\{}]+|\\", re.DOTALL)
CONCEALING = {b"v", b"deleted", b"strike", b"striked"}
MARKERS = (b"highlight", b"chcbpat", b"cb")
OF_LETTERS = {*CONCEALING, *MARKERS, b"cf", b"f", b"fs", b"super"}  # which `\plain` resets
OF_PARAGRAPHS = {b"cbpat", b"intbl"}  # which `\pard` resets
NOT_TEXT = {b"fonttbl", b"colortbl", b"stylesheet", b"listtable", b"pict", b"fldinst", b"info"}
LETTERS = re.compile(rb"u|tab|[lr](dbl)?quote|e[mn](dash|space)|bullet|chftn")
WRAPPED = {
    b"par": b"\n",
    b"line": b"\n",
    b"tab": b"\t",
    b"endash": b"&ndash;",
    b"emdash": b"&mdash;",
}
WRAPPED |= {b"lquote": b"&lsquo;", b"rquote": b"&rsquo;", b"bullet": b"&bull;"}
WRAPPED |= {b"ldblquote": b"&ldquo;", b"rdblquote": b"&rdquo;", b"enspace": b" ", b"emspace": b" "}
CONTROL_SYMBOLS = {rb"\~": b"&nbsp;", rb"\_": b"-", rb"\-": b""}
SYMBOL_FONT = re.compile(rb"\\f(\d+)[^;]{0,200}?[ }](%b)\s*[;{]" % SYMBOLIC.encode())
DINGBATS = re.compile(rb"\\f(\d+)[^;]{0,200}?[ }]W(?:eb|ing)dings(?: \d)?\s*[;{]")
BULLET = re.compile(rb"\\leveltext \\'01\\u(\d{2,3}) \?;\}\{\\levelnumbers;\}(\\f\d+)")
BARE_NUMBER = re.compile(rb"\\leveltext[^;']{0,40}'01\\'0[0-8];")
SYMBOL_FIELD = re.compile(
    rb'\\field\s*\{\\\*\\fldinst\W*SYMBOL (\d+) \\\\f "(\w+)"[^{}]*\}+\s*\{\\fldrslt[^{}]*\}'
)
LABEL = re.compile(rb"\{\\listtext\b((?>(?:[^{}]|\{[^{}]*\}){0,400}))\}")
LABEL_END = "\u2063"
EMPTIED = "\u2064"  # stands for a clause's concealed text, so that its label numbers no other
SHAPE_END = re.compile(rb"\\(?:shptxt|shprslt|shpinst|par)\b")
SETTING = re.compile(rb"(?:\\shp|\\sn )([a-zA-Z]+)(?:\}\s*\{\\sv )?(-?\d+)")


def clean(content: bytes) -> Cleaned:
    if rb"\listtable" not in content:  # WordPad spells out its numbers, which anydoc would lose
        content = re.sub(rb"\\pn\b", rb"\\unread", re.sub(rb"\\pntext\b ?", b"", content))
    fonts = {int(n): f.decode() for n, f in SYMBOL_FONT.findall(content)}
    dingbats = set(map(int, DINGBATS.findall(content)))
    # LibreOffice gives such a bullet a font only in its list, and leaves that out of the table of
    # fonts. Where a list has bare numbers, a "4" may be one of those.
    levels = [] if BARE_NUMBER.search(content) else BULLET.findall(content)
    bullets = {chr(int(code)).encode() for code, font in levels if b"{%b\\" % font not in content}
    # The writer's own labels, since anydoc does not count clauses that are empty or in a table.
    content, labels = LABEL.subn(lambda found: _label(found[1], fonts, dingbats, bullets), content)
    if labels:
        content = re.sub(rb"(?<!\\)\\ls(?=\d)", rb"\\unread", content)
    content = SYMBOL_FIELD.sub(lambda m: _escaped(symbol(m[2].decode(), int(m[1]))), content)
    return _Cleaner(content, fonts).run()


class _Cleaner:
    def __init__(self, content: bytes, fonts: dict[int, str]) -> None:
        self._content, self._fonts, self._colours = content, fonts, _colours(content)
        self._at, self._kept, self._cleaned = 0, bytearray(), Cleaned()
        self._concealed = self._is_emptied = False
        self._shades, self._cell = [0], 0  # the colour of each cell in the row, and the one in hand
        self._bare_label: int | None = None  # where it starts, until its paragraph shows some text

    def run(self) -> Cleaned:
        groups: list[dict[bytes, Any]] = [{}]
        after_unicode = False
        while token := TOKEN.match(self._content, self._at):
            self._at, text, word, look = token.end(), token[0], token[1], groups[-1]
            if text == b"{":
                if len(groups) > DEEPEST_GROUP:
                    raise RecursionError
                groups.append(dict(look))
            elif text == b"}":
                del groups[max(1, len(groups) - 1) :]
            elif word and not LETTERS.fullmatch(word):
                text += self._obey(word, token[2], look)
            elif not look.get(b"not text") and text != rb"\*":
                text = self._shown(token, look, after_unicode)
            self._follow_label(text, word, look)
            after_unicode = word == b"u"
            self._kept += text
        self._cleaned.content = bytes(self._kept)
        if self._concealed:
            self._cleaned.problems.append(CONCEALED)
        if re.search(rb"FORM(CHECKBOX|DROPDOWN)", self._content):
            self._cleaned.problems.append(CHOICES)
        return self._cleaned

    def _obey(self, word: bytes, number: bytes | None, look: dict[bytes, Any]) -> bytes:
        """Follows a control word, and returns what is to be written after it."""
        value, at = int(number or 1), self._at
        if word == b"bin":
            self._at += max(value, 0)
            return self._content[at : self._at]
        if word == b"shptxt":  # or its first word would join the one before the box
            return rb"\par "
        if word == b"label":
            look[word], self._bare_label, self._is_emptied = True, len(self._kept), False
        elif word == b"shpinst":
            settings = self._content[at : at + LONGEST_SHAPE]
            look[b"box"] = _shape(settings, b"margin" in look, self._cleaned)
        elif word in (b"footnote", b"shp"):  # these reset their look, but go with their anchor
            look[b"gone"] = self._conceals(look)
        elif word in (b"annotation", b"object"):
            self._cleaned.problems.append(DRAWN if word == b"object" else COMMENTS)
        elif word in (b"cell", b"row"):
            self._cell = self._cell + 1 if word == b"cell" else 0
        elif word == b"trowd" and b"nested" not in look:
            self._shades = [0]
        elif word in (b"cellx", b"clcbpat") and b"nested" not in look:
            self._shades[-1:] = [self._shades[-1], 0] if word == b"cellx" else [value]
        else:
            _change_look(look, word, number)
        return b""

    def _conceals(self, look: dict[bytes, Any]) -> bool:
        return _is_concealed(look, self._colours, self._shades[self._cell : self._cell + 1])

    def _shown(self, token: re.Match[bytes], look: dict[bytes, Any], after_unicode: bool) -> bytes:
        text, word, font = token[0], token[1], self._fonts.get(look.get(b"f", -1))
        if self._conceals(look):
            if text.strip():
                self._concealed = self._is_emptied = True
            return b"{}"  # which still ends the control word before it
        if font and not word and not after_unicode:
            codes = bytes.fromhex(text[2:].decode()) if text[:2] == rb"\'" else text.strip(b"\r\n")
            return _escaped("".join(symbol(font, code) for code in codes))
        if font and word == b"u":
            return rb"\u%d " % ord(symbol(font, int(token[2] or 1) % 0x10000))
        if look.get(b"super") and text[:1] != b"\\" and not after_unicode:
            return re.sub(rb"\d+", lambda m: _escaped(m[0].decode().translate(SUPERSCRIPT)), text)
        return text

    def _follow_label(self, text: bytes, word: bytes | None, look: dict[bytes, Any]) -> None:
        """As in Word, a label goes only with both its paragraph's text and its mark."""
        if (at := self._bare_label) is None:
            return
        if word in (b"par", b"cell"):
            if at and self._is_emptied and any(map(look.get, CONCEALING)):
                self._kept[at:at] = rb"\strike "
            elif at and self._is_emptied:
                self._kept += _escaped(EMPTIED)
            self._bare_label = None
        elif text.strip(b"{} \r\n") and (not word or word == b"u") and b"label" not in look:
            self._bare_label = None


def _change_look(look: dict[bytes, Any], word: bytes, number: bytes | None) -> None:
    if word in OF_LETTERS or word in OF_PARAGRAPHS:
        look[word] = int(number or 1)
    elif word in (b"plain", b"pard"):
        for name in OF_LETTERS if word == b"plain" else OF_PARAGRAPHS:
            look.pop(name, None)
    elif word in (b"nosupersub", b"sub"):
        look.pop(b"super", None)
    elif word in NOT_TEXT:
        look[b"not text"] = True
    elif word.startswith((b"header", b"footer")) and not number:
        look[b"margin"] = True
    elif word == b"nesttableprops":
        look[b"nested"] = True


def wrapped_html(content: bytes) -> str:
    """The HTML that Outlook keeps inside a message's RTF ([MS-OXRTFEX])."""
    page = re.search(rb"\\ansicpg(\d+)", content)
    encoding = f"cp{int(page[1]) if page else 1252}"
    kept, skipped, stand_in = bytearray(), [(False, False)], False  # as a table, and as RTF only
    for token in TOKEN.finditer(content):
        text, word = token[0], token[1]
        if text == b"{":
            skipped.append(skipped[-1])
        elif text == b"}":
            del skipped[max(1, len(skipped) - 1) :]
        elif word == b"htmlrtf":
            skipped[-1] = skipped[-1][0], token[2] != b"0"
        elif word == b"htmltag":
            skipped[-1] = False, False
        elif word in NOT_TEXT or text == rb"\*":
            skipped[-1] = True, False
        elif any(skipped[-1]):
            pass
        elif word == b"u":
            kept += b"&#%d;" % (int(token[2]) % 0x10000)
        elif word:
            kept += WRAPPED.get(word, b"")
        elif text in CONTROL_SYMBOLS:
            kept += b"" if stand_in else CONTROL_SYMBOLS[text]
        elif text[:2] == rb"\'":
            kept += b"" if stand_in else bytes.fromhex(text[2:].decode())
        else:
            kept += re.sub(rb"^\\|[\r\n]", b"", text)[stand_in:]
        stand_in = word == b"u"
    return kept.decode(encoding)


def _label(
    label: bytes, symbol_fonts: Iterable[int], dingbats: set[int], bullets: set[bytes]
) -> bytes:
    """As ordinary text. A bullet may be an "o", or a letter in a symbol font."""
    every = list(TOKEN.finditer(label))
    # Not its colour, since its paragraph's shade is given only after it.
    look = b"".join(x[0].strip() + b" " for x in every if x[1] in (b"plain", *CONCEALING))
    fonts = {int(x[2] or 0) for x in every if x[1] == b"f"}
    tokens = [x for x in every if x[1] in (None, b"u", b"uc")]
    plain = b"".join(x[0] for x in tokens if x[0][:1] not in b"\\{}").strip()
    is_letter = plain.isalpha() and plain != b"o" and fonts.isdisjoint(symbol_fonts)
    is_said = is_letter or re.search(rb"[\dA-Z]|[a-z]\S", plain)
    is_picture = plain in bullets or (len(plain) == 1 and fonts & dingbats)
    text = b"".join(x[0] for x in tokens).strip()
    if text.strip(b"{}") and (is_picture or not is_said):
        text = b"-"
    return b"{" + look + rb"\label " + text + _escaped(LABEL_END) + b"}"


def _shape(content: bytes, in_margin: bool, cleaned: Cleaned) -> Colour | None:
    """The fill of the shape whose settings start here, or None if it is clear or unknown."""
    said = {name: int(n) for name, n in SETTING.findall(SHAPE_END.split(content)[0])}
    level, is_picture = said.get(b"fillColor", 0xFFFFFF), said.get(b"shapeType") == PICTURE
    clear = said.get(b"fFilled") == 0 or said.get(b"shapeType") in LINES
    known = not clear and not is_picture and 0 <= level <= 0xFFFFFF
    fill = tuple(level.to_bytes(3, "little")) if known else None
    # LibreOffice does not say how the text flows around a drawn shape.
    if said.get(b"wr", 3) == 3 and not in_margin and not said.get(b"fPseudoInline"):
        left, right, top, bottom = (
            said.get(side, 0) for side in (b"left", b"right", b"top", b"bottom")
        )
        behind = bool(said.get(b"fblwtxt") or said.get(b"fBehindDocument"))
        sides = (right - left) / 20, (bottom - top) / 20
        if is_picture or not clear:
            refuse_cover(*sides, fill, behind)
        is_bare = clear and said.get(b"shapeType") not in (PICTURE, TEXT_BOX)
        if is_bare or is_thin(*sides):
            cleaned.problems.append(LINED)
    return fill


def _is_concealed(look: dict[bytes, Any], colours: dict[int, Colour], cell: list[int]) -> bool:
    if look.get(b"gone") or any(map(look.get, CONCEALING)) or is_tiny(look.get(b"fs", 24) / 2):
        return True
    marker = next((colours[look[name]] for name in MARKERS if look.get(name) in colours), None)
    shades = [look.get(b"cbpat", 0), *(cell if look.get(b"intbl") else [])]
    paper = next(filter(None, map(colours.get, shades)), look.get(b"box", WHITE))
    return blends(colours.get(look.get(b"cf", 0)), marker, paper)


def _colours(content: bytes) -> dict[int, Colour]:
    table = re.search(rb"\\colortbl([^}]*)", content)
    entries = table[1].split(b";") if table else []
    levels = (re.findall(rb"\\(?:red|green|blue)(\d+)", entry) for entry in entries)
    return {at: tuple(map(int, rgb)) for at, rgb in enumerate(levels) if at and len(rgb) == 3}


def _escaped(text: str) -> bytes:
    return b"{\\uc0 " + b"".join(rb"\u%d " % ord(letter) for letter in text) + b"}"
