"""Finds the documents of a snapshot that show a name which has since been added to `--names`."""

import re
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, suppress
from pathlib import Path

from splitlap.errors import UserError
from splitlap.records.contents import Contents
from splitlap.records.document import Unusable
from splitlap.records.exchanges import phrases
from splitlap.records.families import digest_of
from splitlap.records.folder import read_listed
from splitlap.records.lines import KEY_BYTES, digest
from splitlap.records.presence import path_of
from splitlap.records.pseudonyms.options import Privacy, listed_names
from splitlap.records.report import Report
from splitlap.records.rereading import Earlier
from splitlap.records.tokenising import Tokeniser

ESCAPE = re.compile(r"\\+(?:u([0-9a-fA-F]{4})|[bfnrt])")  # of JSON
AFTER_THE = re.compile(r"\bthe\s(\w+)", re.IGNORECASE)


def name_keys(names: Iterable[str]) -> dict[bytes, str]:
    return {digest(name.encode())[:KEY_BYTES]: name for name in names}


def showing_new_names(
    earlier: Earlier, privacy: Privacy, tokeniser: Tokeniser, data: Path | None, tags: Path
) -> set[bytes]:
    """Returns their digests. An ordinary word counts unless its file in `data` clears it."""
    listed = name_keys(listed_names(privacy))
    if not (new := [x for key, x in listed.items() if key not in earlier.contents.names]):
        return set()
    # These take seconds to import.
    from splitlap.records.pseudonyms.pseudonymiser import known_names
    from splitlap.records.pseudonyms.words import is_common, keys_of, singulars

    known, found, doubtful = known_names(new), set(), dict[bytes, set[str]]()
    sought = {*known.phrases, *((word,) for word in (*known.words, *known.seldom))}
    sizes = {len(each) for each in sought}
    for source, text in earlier.texts(tokeniser):
        if "\\" in text:
            text += "\n" + ESCAPE.sub(lambda x: chr(int(x[1], 16)) if x[1] else " ", text)
        keys = keys_of(text)
        shown = sought.intersection(keys[at : at + n] for n in sizes for at in range(len(keys)))
        families = keys_of(" ".join(x for x in AFTER_THE.findall(text) if x[0].isupper()))
        plurals = {key for key in families if not known.listed.isdisjoint(singulars(key))}
        if known.codes_in(text) or any(each[1:] or not is_common(each[0]) for each in shown):
            found.add(source.digest)
        elif shown or plurals:
            doubtful.setdefault(source.digest, set()).update(plurals, *shown)
    innocent = set[bytes]()
    if data and doubtful:
        with suppress(UserError, OSError, sqlite3.Error):  # the withdrawal must not wait
            innocent.update(_innocent(doubtful, earlier.contents, privacy, data, tags))
    return found | doubtful.keys() - innocent


def _innocent(
    doubtful: dict[bytes, set[str]], contents: Contents, privacy: Privacy, data: Path, tags: Path
) -> Iterator[bytes]:
    """Yields the documents in which a new reading would replace none of their doubtful words."""
    from splitlap.records.pseudonyms.cells import Layout
    from splitlap.records.pseudonyms.detector import Detector, load_tagger
    from splitlap.records.pseudonyms.pseudonymiser import Pseudonymiser, known_names
    from splitlap.records.pseudonyms.words import keys_of

    files = [(x, path_of(x, data)) for x, own in contents.held.items() if own & doubtful.keys()]
    with closing(Detector(load_tagger(privacy.detector), tags)) as detector:
        names = Pseudonymiser(detector, known_names(listed_names(privacy)), b"")
        for _, _, document in read_listed(files, Report(), contents.columns, 1):
            if isinstance(document, Unusable) or (name := digest_of(document)) not in doubtful:
                continue
            detector.study(
                texts := [Layout(x.text).text for x in phrases(document)], 1, lambda _: None
            )
            spans = zip(texts, names.spans(texts), strict=True)
            replaced = " ".join(text[x.start : x.end] for text, own in spans for x in own)
            if doubtful[name].isdisjoint(keys_of(replaced)):
                yield name
