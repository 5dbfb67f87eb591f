"""The signs of the Symbol and Wingdings fonts that letters and contracts use."""

from string import ascii_letters

GREEK = "αβχδεφγηιϕκλμνοπθρστυϖωξψζΑΒΧΔΕΦΓΗΙϑΚΛΜΝΟΠΘΡΣΤΥςΩΞΨΖ"
FONTS = {
    "Symbol": dict(
        zip(
            f"{ascii_letters} !#%&()+,-./0123456789:;<=>?[]_£¥¬®°±³\xb4·\xb8¹»¼ÒÓÔÞâãä",
            f"{GREEK} !#%&()+,-./0123456789:;<=>?[]_≤∞←→°±≥\u00d7•÷≠≈…®©™⇒®©™",
            strict=True,
        )
    ),
    "Wingdings": dict(zip(" JLl§Ÿ\x9fnoq¨xýþüûØàè", " ☺☹•▪••■☐☐☐☒☒☒✓✗➢→→", strict=True)),
}


def symbol(font: str, code: int) -> str:
    """A sign that is not known stays a private-use character, which the reader reports."""
    if code > 0xFF and code >> 8 != 0xF0:
        return chr(code)
    return FONTS.get(font, {}).get(chr(code & 0xFF), chr(0xF000 | code))
