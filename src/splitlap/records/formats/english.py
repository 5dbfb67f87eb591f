"""Which words are English, for readers that must tell prose from what only looks like it."""

from functools import cache

from spellchecker import SpellChecker

RAREST = 50  # the least count that the dictionary gives a word


@cache
def dictionary() -> SpellChecker:
    return SpellChecker("en")


def may_be_name(word: str) -> bool:
    """Whether it is a usual name, or a word that prose hardly has."""
    from faker.providers.person.en_US import Provider  # slow to import, and seldom needed

    name = word.title()
    is_rare = dictionary()[word] <= RAREST and not word.endswith("ly")
    return is_rare or name in Provider.first_names or name in Provider.last_names


def is_given_name(word: str) -> bool:
    from faker.providers.person.en_US import Provider

    return word in Provider.first_names
