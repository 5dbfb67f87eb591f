"""Takes the concealed text out of a Word 97-2003 file, and reads its text boxes.

The names and numbers are those of Microsoft's [MS-DOC]. Each concealed letter is overwritten with
an optional hyphen, which shows nothing, so that every offset in the file stays true.
"""

import io
import re
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise
from struct import unpack_from

import olefile

from splitlap.records.document import Unusable
from splitlap.records.formats.colours import (
    BLACK,
    HIGHLIGHTS,
    LINED,
    WHITE,
    Colour,
    blends,
    is_thin,
    is_tiny,
    refuse_cover,
)
from splitlap.records.formats.found import (
    CHOICES,
    COMMENTS,
    CONCEALED,
    DEEPEST_STYLE,
    DRAWN,
    LOCKED,
    SYMBOLS,
    Cleaned,
)
from splitlap.records.formats.numerals import LAST_PLAIN_LETTER, SUPERSCRIPT

RAISED_DIGITS = "has raised digits, which are left out; save it as DOCX"
NOTHING = 0x1F
WORD_97 = 0xC1
# In the file's list of tables.
STYLES, CHPX, PAPX, PIECES, ANCHORS, DRAWINGS, LISTS, LIST_USES = 1, 12, 13, 33, 40, 50, 73, 74
CONCEALING = (0x0800, 0x0837, 0x083C, 0x2A53)  # deleted, struck, hidden, struck twice
STYLE, HIGHLIGHT, INK, OLD_INK, SYMBOL = 0x4A30, 0x2A0C, 0x6870, 0x2A42, 0x6A09
SHADING, PARAGRAPH_SHADING, IN_TABLE, OBJECT = 0xCA71, 0xC64D, 0x2416, 0x080A
SIZE, RAISED, ROW_END, CELL_SHADING = 0x4A43, 0x2A48, 0x2417, (0xD612, 0xD670)
CELLS, FILL, FILLED, LIST, LEVEL, BULLET = 0xD608, 0x0181, 0x01BF, 0x460B, 0x260A, 23
SHAPE = re.compile(rb"(..)\x0a\xf0\x08\0\0\0(....)....(?:(..)\x0b\xf0....)?", re.DOTALL)
INLINE = b"\x3f\x05\x01\0\x01\0"  # the setting of a shape that stands in its line
PICTURE, TEXT_BOX, LINES = 75, 202, (20, *range(32, 41))  # types of shape, also in RTF
OLD_COLOURS = dict(enumerate(HIGHLIGHTS.values(), 1))
OPERAND = (1, 1, 2, 4, 2, 2, None, 3)  # bytes, by the top three bits of a property's code

Properties = dict[int, bytes]
LETTERED = 3, 4
PLAIN_FORMS = 0, 1, 2, *LETTERED, 0xFF  # with figures, Roman numerals and no number


def clean(content: bytes) -> Cleaned:
    buffer, cleaned = io.BytesIO(content), Cleaned()
    with olefile.OleFileIO(buffer, write_mode=True) as ole:
        word = bytearray(ole.openstream("WordDocument").read())
        version, flags = unpack_from("<H6xH", word, 2)
        if version < WORD_97:
            raise Unusable("is from Word 95 or before; save it again as DOCX")
        if flags & 0x100:
            raise Unusable(LOCKED)
        stream = ole.openstream("1Table" if flags & 0x200 else "0Table").read()
        spans = [unpack_from("<II", word, 154 + 8 * at) for at in range(LIST_USES + 1)]
        tables = [stream[start : start + size] for start, size in spans]
        pieces = list(_pieces(tables[PIECES]))
        *before, boxes = unpack_from("<7I", word, 76)  # the length of each story
        is_lined = _refuse_covers(tables[ANCHORS], tables[DRAWINGS])
        forms = _forms(stream[spans[LISTS][0] :], tables[LIST_USES]) if tables[LISTS] else {}
        cleaned.is_miscounted = _is_miscounted(word, tables, forms)
        problems = _overwrite(word, tables, pieces) | ({LINED} if is_lined else set())
        ole.write_stream("WordDocument", bytes(word))
        cleaned.content = buffer.getvalue()
    text = "".join(
        # One character for each code unit, as the stories are counted.
        "".join(map(chr, unpack_from(f"<{(end - start) // 2}H", word, start)))
        if width == 2
        else word[start:end].decode("cp1252", "replace")
        for start, end, width in pieces
    )
    problems |= {CHOICES} if re.search("FORM(CHECKBOX|DROPDOWN)", text) else set()
    text = text[sum(before) :][:boxes]
    text = re.sub("\x13[^\x14\x15]*|[\0-\x08\x0e-\x1f\ud800-\udfff]", "", text)
    cleaned.boxes = [line for line in text.splitlines() if line.strip()]
    cleaned.problems = sorted(problems) + ([COMMENTS] if before[4] else [])
    return cleaned


def _overwrite(
    word: bytearray, tables: list[bytes], pieces: list[tuple[int, int, int]]
) -> set[str]:
    styles, problems = _styles(tables[STYLES]), set()
    paragraphs = sorted(_runs(word, tables[PAPX], paragraphs=True))
    cells = _cell_shades(word, paragraphs, pieces)
    starts = [start for start, _, _ in paragraphs]
    for start, end, direct in _runs(word, tables[CHPX], paragraphs=False):
        own = _properties(direct)
        if OBJECT in own:
            problems.add(DRAWN)
        for first, last, look in paragraphs[max(0, bisect_right(starts, start) - 1) :]:
            if first >= end:
                break
            inherited = styles.get(_number(look[:2]), {}) | _properties(look[2:])
            inherited |= styles.get(_number(own[STYLE]), {}) if STYLE in own else {}
            concealed = _is_concealed(own, inherited, cells.get(first, WHITE))
            raised = (inherited | own).get(RAISED) == b"\x01"
            for begin, stop, width in pieces if concealed or raised or SYMBOL in own else []:
                for at in range(max(start, first, begin), min(end, last, stop), width):
                    code = _number(word[at : at + width])
                    if code >= 0x20 and (concealed or SYMBOL in own):
                        word[at : at + width] = NOTHING.to_bytes(width, "little")
                        problems |= {CONCEALED if concealed else SYMBOLS} if code > 0x20 else set()
                    elif (high := ord(chr(code).translate(SUPERSCRIPT))) != code:
                        fits = high < 256**width  # a note's number must not join a sum
                        word[at : at + width] = (high if fits else NOTHING).to_bytes(
                            width, "little"
                        )
                        problems |= set() if fits else {RAISED_DIGITS}
    return problems


def _forms(lists: bytes, uses: bytes) -> dict[tuple[int, int], bytes]:
    """The number format of each list and level. One that overrides a level has no bullets."""
    levels, at = defaultdict[bytes, dict[int, bytes]](dict), 2 + 28 * _number(lists[:2])
    for start in range(2, at, 28):
        for level in range(1 if _number(lists[start + 26 : start + 27]) & 1 else 9):
            head = lists[at : at + 28]
            levels[lists[start : start + 4]][level] = head[4:5]
            at += 28 + sum(head[24:26])
            at += 2 + 2 * _number(lists[at : at + 2])
    used = (uses[at : at + 16] for at in range(4, len(uses), 16)[: _number(uses[:4])])
    return {
        (n, level): form
        for n, use in enumerate(used, 1)
        for level, form in levels[use[:4]].items()
        if 0 in use[12:13] or BULLET not in form
    }


def _is_miscounted(
    word: bytearray, tables: list[bytes], forms: dict[tuple[int, int], bytes]
) -> bool:
    """Whether anydoc gets a number wrong: in a table, with no text, in words, as 01, or past aa."""
    styles, counts = _styles(tables[STYLES]), defaultdict[int, dict[int, int]](dict)
    for start, end, look in _runs(word, tables[PAPX], paragraphs=True):
        own = styles.get(_number(look[:2]), {}) | _properties(look[2:])
        is_bare = not word[start:end].strip(bytes(range(0x21)))
        used, level, in_table = (_number(own.get(code, b"")) for code in (LIST, LEVEL, IN_TABLE))
        form, count = _number(forms.get((used, level), b"")), counts[used].get(level, 0) + 1
        counts[used] = {n: x for n, x in counts[used].items() if n < level} | {level: count}
        is_unknown = form not in PLAIN_FORMS or (form in LETTERED and count > LAST_PLAIN_LETTER)
        if used and form != BULLET and (is_bare or in_table or is_unknown):
            return True
    return False


def _cell_shades(
    word: bytearray, paragraphs: list[tuple[int, int, bytes]], pieces: list[tuple[int, int, int]]
) -> dict[int, Colour | None]:
    """By each paragraph's start. A row's last paragraph holds them, unless they are too long."""
    found: dict[int, Colour | None] = {}
    row: list[tuple[int, int]] = []
    cell = 0
    wide = [(start, end) for start, end, width in pieces if width == 2]
    for start, end, look in paragraphs:
        own = _properties(look[2:])
        if _number(own.get(ROW_END, b"")):
            shades = next((own[code] for code in CELL_SHADING if code in own), b"")
            found |= {first: _shade(shades[10 * at :][:10]) or WHITE for first, at in row}
            row, cell = [], 0
        elif _number(own.get(IN_TABLE, b"")):
            found[start] = None
            row.append((start, cell))
            cell += word[end - 1 - any(a < end <= b for a, b in wide)] == 7  # ends a cell
        else:
            row, cell = [], 0
    return found


def _refuse_covers(anchors: bytes, drawings: bytes) -> bool:
    """Says whether a line, an outline or a thin shape floats over the text."""
    fills: dict[int, Colour | None] = {}
    harmless, lines, is_lined = set(), set(), False
    for shape, following in pairwise([*SHAPE.finditer(drawings), None]):
        assert shape
        inline = INLINE in drawings[shape.end() : following.start() if following else None]
        kind, name, count = _number(shape[1]) >> 4, _number(shape[2]), _number(shape[3] or b"") >> 4
        places = range(shape.end(), shape.end() + 6 * count, 6)
        said = {_number(drawings[at : at + 2]): drawings[at + 2 : at + 6] for at in places}
        unfilled = _number(said.get(FILLED, b"")) & 0x100010 == 0x100000
        if inline or kind in LINES or (unfilled and kind != PICTURE):
            harmless.add(name)
            if not inline and kind != TEXT_BOX:
                lines.add(name)
        fills[name] = _colour(said.get(FILL, b""))
    count = max(len(anchors) - 4, 0) // 30
    for at in range(4 * count + 4, 30 * count + 4, 26):
        name, left, top, right, bottom, flags = unpack_from("<I4iH", anchors, at)
        if flags >> 5 & 15 == 3:  # the text does not flow around it
            sides = (right - left) / 20, (bottom - top) / 20
            if name not in harmless:
                refuse_cover(*sides, fills.get(name), behind=bool(flags & 0x4000))
            is_lined |= name in lines or (name not in harmless and is_thin(*sides))
    return is_lined


def _is_concealed(own: Properties, inherited: Properties, cell: Colour | None) -> bool:
    for code in CONCEALING:
        was = inherited.get(code) in (b"\x01", b"\x81")
        if {b"\0": False, b"\x01": True, b"\x81": not was}.get(own.get(code, b""), was):
            return True
    look = inherited | own
    ink = _colour(look[INK]) if INK in look else _old_colour(look.get(OLD_INK, b""))
    marker = _old_colour(look.get(HIGHLIGHT, b"")) or _shade(look.get(SHADING, b""))
    paper = _shade(look.get(PARAGRAPH_SHADING, b"")) or cell
    return blends(ink, marker, paper) or (SIZE in look and is_tiny(_number(look[SIZE]) / 2))


def _colour(value: bytes) -> Colour | None:
    return tuple(value[:3]) if value[3:4] == b"\0" else None


def _old_colour(value: bytes) -> Colour | None:
    return OLD_COLOURS.get(value[0]) if _number(value) else None


def _shade(value: bytes) -> Colour | None:
    return (_colour(value[:4]) or BLACK) if value[8:10] == b"\x01\0" else _colour(value[4:8])


def _pieces(table: bytes) -> Iterator[tuple[int, int, int]]:
    """Where each stretch of text starts and ends, and its bytes to a character."""
    at = 0
    while table[at] == 1:
        at += 3 + _number(table[at + 1 : at + 3])
    count = (_number(table[at + 1 : at + 5]) - 4) // 12
    for index, (first, last) in enumerate(pairwise(unpack_from(f"<{count + 1}I", table, at + 5))):
        (place,) = unpack_from("<I", table, at + 11 + 4 * count + 8 * index)
        start, width = ((place & 0x3FFFFFFF) // 2, 1) if place & 0x40000000 else (place, 2)
        yield start, start + (last - first) * width, width


def _runs(word: bytearray, table: bytes, paragraphs: bool) -> Iterator[tuple[int, int, bytes]]:
    """The start, end and packed properties of each run of letters, or of each paragraph."""
    count = (len(table) - 4) // 8
    for number in unpack_from(f"<{count}I", table, 4 * count + 4):
        (page,) = unpack_from("512s", word, 512 * (number & 0x3FFFFF))
        bounds = unpack_from(f"<{page[511] + 1}I", page)
        for index, (start, end) in enumerate(pairwise(bounds)):
            at = 2 * page[4 * len(bounds) + index * (13 if paragraphs else 1)]
            size = page[at] if at else 0
            if paragraphs and at:
                at, size = (at, 2 * size - 1) if size else (at + 1, 2 * page[at + 1])
            yield start, end, page[at + 1 : at + 1 + size]


def _styles(table: bytes) -> dict[int, Properties]:
    header, count, fixed = unpack_from("<3H", table)
    at, parents = 2 + header, {}
    own: dict[int, Properties] = {}
    for index in range(count):
        size = _number(table[at : at + 2])
        style, at = table[at + 2 : at + 2 + size], at + 2 + size
        if not size or (kind := style[2] & 15) not in (1, 2):
            continue
        parents[index] = _number(style[2:4]) >> 4
        rest, own[index] = style[fixed + 4 + 2 * _number(style[fixed : fixed + 2]) :], {}
        for skip in (2, 0) if kind == 1 else (0,):  # the paragraph's part opens with its index
            size = _number(rest[:2])
            own[index] |= _properties(rest[2 + skip : 2 + size])
            rest = rest[2 + size + size % 2 :]

    def resolved(index: int, depth: int) -> Properties:
        return resolved(parents[index], depth - 1) | own[index] if index in own and depth else {}

    return {index: resolved(index, DEEPEST_STYLE) for index in own}


def _properties(packed: bytes) -> Properties:
    found, at = {}, 0
    while at + 2 < len(packed):
        code, at = _number(packed[at : at + 2]), at + 2
        if code == CELLS:  # the one whose size takes two bytes
            size, at = max(_number(packed[at : at + 2]) - 1, 0), at + 2
        elif (length := OPERAND[code >> 13]) is not None:
            size = length
        else:
            size, at = packed[at], at + 1
        found[code], at = packed[at : at + size], at + size
    return found


def _number(value: bytes | bytearray) -> int:
    return int.from_bytes(value, "little")
