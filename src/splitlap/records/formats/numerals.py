"""The numbers of clauses and footnotes, as a page shows them."""

SUPERSCRIPT = str.maketrans("0123456789", "⁰¹²³⁴⁵⁶⁷⁸⁹")
ROMAN = {1000: "m", 900: "cm", 500: "d", 400: "cd", 100: "c", 90: "xc", 50: "l", 40: "xl"}
ROMAN |= {10: "x", 9: "ix", 5: "v", 4: "iv", 1: "i"}
LAST_PLAIN_LETTER = 27  # after aa, Word goes on with bb and others with ab
UNITS = ["", "one", "two", "three", "four", "five", "six", "seven", "eight", "nine", "ten"]
UNITS += ["eleven", "twelve", "thirteen", "fourteen", "fifteen", "sixteen", "seventeen"]
UNITS += ["eighteen", "nineteen"]
TENS = ["twenty", "thirty", "forty", "fifty", "sixty", "seventy", "eighty", "ninety"]
ORDINAL_ENDINGS = {"one": "first", "two": "second", "three": "third", "ve": "fth", "ght": "ghth"}
ORDINAL_ENDINGS |= {"nine": "ninth", "y": "ieth", "": "th"}


def ordinal(number: int, first: str) -> str:
    """`first` is how the list would write one: 1, 01, a, A, i or I."""
    if first not in ("a", "A", "i", "I") or not 0 < number < 4000:
        return str(number).zfill(2 if first == "01" else 0)
    text = ""
    if first in "aA":
        text = chr(ord("a") + (number - 1) % 26) * ((number + 25) // 26)
    else:
        for value, letters in ROMAN.items():
            times, number = divmod(number, value)
            text += letters * times
    return text.upper() if first.isupper() else text


def in_words(number: int, is_ordinal: bool) -> str:
    """Twenty-one, or twenty-first."""
    if not 0 < number < 1000:
        return str(number)
    hundreds, rest = divmod(number, 100)
    small = UNITS[rest] if rest < 20 else f"{TENS[rest // 10 - 2]}-{UNITS[rest % 10]}".rstrip("-")
    text = ((f"{UNITS[hundreds]} hundred " if hundreds else "") + small).strip()
    if is_ordinal:
        ending = next(each for each in ORDINAL_ENDINGS if text.endswith(each))
        return text.removesuffix(ending) + ORDINAL_ENDINGS[ending]
    return text


def with_suffix(number: int) -> str:
    """21st."""
    last = 0 if number % 100 in (11, 12, 13) else number % 10
    return str(number) + {1: "st", 2: "nd", 3: "rd"}.get(last, "th")
