"""How often a name that is also an ordinary word is missed in a short question or answer.

    python -m benchmarks.pseudonyms.short_texts

Each name stands in each sentence, which is an office's whole text. Both lists are model-written.
"""

import tempfile
from contextlib import closing
from itertools import product
from pathlib import Path

from benchmarks.pseudonyms.detection import Marked, measure_lookalikes
from splitlap.records.pseudonyms.detector import Detector, load_tagger

SENTENCES = """Was {} served?|Does {} have a guarantor?|How much does {} owe?|Why did {} withdraw?
|Should {} sign first?|Can we sue {}?|What is the status for {}?|Any news from {}?
|Is the offer fair to {}?|{} wants a refund.|{} has moved out.|{} needs a new lease
|Book a room for {} at ten.|Tell {} the price.|The tenant is {}.|It belongs to {}.
|Has {} returned the forms?|Draft a will for {}"""
NAMES = """Price Page Grant Lane Bill Mark Hope Faith Summer Rich Art Chip Case Day Church Field
Bond Wise Key Street Rush Love Bright Winter Sharp Good Best Hardy Major Noble"""


def passage(sentence: str, name: str, is_lower: bool) -> Marked:
    text, start = sentence.strip().format(name), sentence.index("{")
    return Marked(text.lower() if is_lower else text, [(start, start + len(name))])


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as scratch,
        closing(Detector(load_tagger(None), Path(scratch, "tags"))) as detector,
    ):
        for title, is_lower in ("as written", False), ("in lower case", True):
            pairs = product(SENTENCES.split("|"), NAMES.split())
            passages = [passage(sentence, name, is_lower) for sentence, name in pairs]
            missed, _ = measure_lookalikes(title, passages, detector)
            print(f"{missed.name}: {len(missed.found)} of {missed.total}")


if __name__ == "__main__":
    main()
