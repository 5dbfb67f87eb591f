"""Compares the words that are replaced in parts with those replaced in one pass over a folder.

python -m benchmarks.pseudonyms.in_parts OPINIONS.jsonl.gz --tags FILE [--first BYTES] [--lower]
"""

import argparse
import gzip
import hashlib
import json
from contextlib import closing
from pathlib import Path
from unittest.mock import Mock

from splitlap.records import reading
from splitlap.records.pseudonyms.detector import Detector, load_tagger
from splitlap.records.pseudonyms.pseudonymiser import Pseudonymiser, known_names
from splitlap.records.pseudonyms.recurring import uncommon_words
from splitlap.records.pseudonyms.words import WORD
from splitlap.records.segment import Entry


def hidden(office: Pseudonymiser, text: str) -> set[tuple[int, str]]:
    return {
        (x.start(), x[0])
        for span in office.spans([text])[0]
        for x in WORD.finditer(text, *span[:2])
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path, help="JSON lines with `text`, gzipped")
    parser.add_argument("--tags", type=Path, required=True, help="keeps the detector's work")
    parser.add_argument("--first", type=int, default=reading.FIRST_PART, help="part's bytes")
    parser.add_argument("--lower", action="store_true", help="put the text in lower case")
    given = parser.parse_args()
    texts = [json.loads(x)["text"] for x in gzip.decompress(given.corpus.read_bytes()).splitlines()]
    of = {hashlib.sha256(x.encode()).digest(): x.lower() if given.lower else x for x in texts}
    entries = [Entry(name, "", None, False, size=len(text)) for name, text in of.items()]
    reading.FIRST_PART = given.first
    with closing(Detector(load_tagger(None), given.tags)) as detector:
        whole, parted = (Pseudonymiser(detector, known_names([]), b"") for _ in range(2))
        whole.study([*of.values()].copy, 4, lambda _: None)
        for part in reading.divided(entries, Mock(holds_out=lambda _: False), bool):
            own = [of.pop(entry.digest) for entry in part]
            parted.study(own.copy, 4, lambda _: None, of.values)
            names = [each._known.words.keys() & uncommon_words(own) for each in (whole, parted)]
            missed, more = [], 0
            for text in (x for x in own if uncommon_words([x]) & (names[0] ^ names[1])):
                before, now = hidden(whole, text), hidden(parted, text)
                missed, more = missed + [word for _, word in before - now], more + len(now - before)
            print(
                f"{sum(len(WORD.findall(x)) for x in own):,} words: {len(names[0] - names[1])} of "
                f"{len(names[0]):,} recurring names missed; {more} more replaced; left: {missed}",
                flush=True,
            )


if __name__ == "__main__":
    main()
