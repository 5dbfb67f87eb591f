"""The signs of symbol fonts that letters and contracts use."""

import re
from string import ascii_letters

GREEK = "αβχδεφγηιϕκλμνοπθρστυϖωξψζΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ"
FONTS = {
    "symbol": dict(
        zip(
            f"{ascii_letters} !#%&()+,-./0123456789:;<=>?[]_£¥¬®°±³\xb4·\xb8¹»¼ÒÓÔÞâãä",
            f"{GREEK} !#%&()+,-./0123456789:;<=>?[]_≤∞←→°±≥\u00d7•÷≠≈…®©™⇒®©™",
            strict=True,
        )
    ),
    "wingdings": dict(zip(" JLl§Ÿ\x9fnoq¨xýþüûØàè", " ☺☹•▪••■☐☐☐☒☒☒✓✗➢→→", strict=True)),
    "wingdings 2": dict(zip(" OPQRST£", " ✗✓☒☒☒☒☐", strict=True)),
    # In files that began in WordPerfect.
    "wp typographicsymbols": dict(zip(" &'=>@ABC", " ¶§\u2019\u2018”“\u2013—", strict=True)),
}
PRIVATE = re.compile("[\ue000-\uf8ff]")
SYMBOLIC = r"Symbol|W(?:eb|ing)dings(?: \d)?|WP [A-Z]\w+|Marlett|Zapf ?Dingbats|Monotype Sorts"


def is_symbolic(font: str) -> bool:
    """Whether it draws other signs than its letters' codes stand for."""
    return bool(re.fullmatch(SYMBOLIC, font, re.IGNORECASE))


def symbol(font: str, code: int) -> str:
    """A sign that is not known stays a private-use character, which the reader reports."""
    if code > 0xFF and code >> 8 != 0xF0:
        return chr(code)
    return FONTS.get(font.lower(), {}).get(chr(code & 0xFF), chr(0xF000 | code))
