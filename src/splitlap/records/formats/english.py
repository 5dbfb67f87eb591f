"""Which words are English, for readers that must tell prose from what only looks like it."""

from functools import cache

from spellchecker import SpellChecker


@cache
def dictionary() -> SpellChecker:
    return SpellChecker("en")


def may_be_name(word: str) -> bool:
    """Whether it is a usual name, or no English word."""
    from faker.providers.person.en_US import Provider  # slow to import, and seldom needed

    name = word.title()
    return name in Provider.first_names or name in Provider.last_names or word not in dictionary()
