"""Words for people to read."""


def printable(text: str, keep: str = "") -> str:
    """Spells out control and direction characters, which a terminal or a page would obey."""
    return "".join(c if c.isprintable() or c in keep else ascii(c)[1:-1] for c in text)


def counted(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"
