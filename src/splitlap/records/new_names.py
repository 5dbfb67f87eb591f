"""Finds the documents of a snapshot that show a name which has since been added to `--names`."""

from collections.abc import Iterable

from splitlap.records.lines import KEY_BYTES, digest
from splitlap.records.rereading import Earlier
from splitlap.records.tokenising import Tokeniser


def name_keys(names: Iterable[str]) -> dict[bytes, str]:
    return {digest(name.encode())[:KEY_BYTES]: name for name in names}


def showing_new_names(earlier: Earlier, names: Iterable[str], tokeniser: Tokeniser) -> set[bytes]:
    """Returns their digests. Any word that the list makes a name counts, however it is used."""
    if not (new := [x for key, x in name_keys(names).items() if key not in earlier.contents.names]):
        return set()
    # These take seconds to import.
    from splitlap.records.pseudonyms.pseudonymiser import known_names
    from splitlap.records.pseudonyms.words import keys_of

    known, found = known_names(new), set()
    sought = {*known.phrases, *((word,) for word in (*known.words, *known.seldom))}
    sizes = {len(each) for each in sought}
    for source, text in earlier.texts(tokeniser):
        keys = keys_of(text)
        runs = (keys[at : at + size] for size in sizes for at in range(len(keys)))
        if known.codes_in(text) or not sought.isdisjoint(runs):
            found.add(source.digest)
    return found
