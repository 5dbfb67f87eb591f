"""The numbers of clauses and footnotes, as a page shows them."""

SUPERSCRIPT = str.maketrans("0123456789", "⁰¹²³⁴⁵⁶⁷⁸⁹")
ROMAN = {1000: "m", 900: "cm", 500: "d", 400: "cd", 100: "c", 90: "xc", 50: "l", 40: "xl"}
ROMAN |= {10: "x", 9: "ix", 5: "v", 4: "iv", 1: "i"}


def ordinal(number: int, first: str) -> str:
    """`first` is how the list would write one: 1, a, A, i or I."""
    if first not in ("a", "A", "i", "I") or not 0 < number < 4000:
        return str(number)
    text = ""
    if first in "aA":
        text = chr(ord("a") + (number - 1) % 26) * ((number + 25) // 26)
    else:
        for value, letters in ROMAN.items():
            times, number = divmod(number, value)
            text += letters * times
    return text.upper() if first.isupper() else text
