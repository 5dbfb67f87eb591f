"""What share of marked identifiers is hidden, and what share of other words is replaced.

    python -m benchmarks.pseudonyms.detection --tab TAB.jsonl.gz --wnut WNUT.conll.gz [--tuning]

The rules were tuned on every other case and post, and on notes_tuning.txt. The figures are from the
rest, and from notes_fresh.txt. A name is hidden only if all of it is, its title aside.
"""

import argparse
import gzip
import json
import re
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

from splitlap.records.pseudonyms.detector import Detector, load_tagger
from splitlap.records.pseudonyms.language import english_only
from splitlap.records.pseudonyms.pseudonymiser import Pseudonymiser, known_names
from splitlap.records.pseudonyms.words import word_set

TOKEN = re.compile(r"[^\W_]+")
TITLES = word_set(
    "mr mrs ms miss dr sir judge officer sgt president professor prof nurse sister father"
)
MARK = re.compile(r"\[(?P<party>.*?)]|<(?P<person>.*?)>|\{(?P<other>.*?)}|\|(?P<either>.*?)\|")


@dataclass
class Marked:
    text: str
    targets: list[tuple[int, int]] = field(default_factory=list)
    others: list[tuple[int, int]] = field(default_factory=list)  # identifiers that are not names
    excused: list[tuple[int, int]] = field(default_factory=list)  # neither target nor innocent
    parties: list[str] = field(default_factory=list)


def read_tab(path: Path) -> list[Marked]:
    cases = []
    for case in map(json.loads, gzip.decompress(path.read_bytes()).splitlines()):
        marked = Marked(case["text"])
        for entity in case["entities"]:
            span = entity["start_offset"], entity["end_offset"]
            if entity["identifier_type"] == "DIRECT":
                marked.targets.append(span)
            elif entity["identifier_type"] == "QUASI":
                marked.excused.append(span)
        cases.append(marked)
    return cases


def read_wnut(path: Path) -> list[Marked]:
    posts = []
    for block in gzip.decompress(path.read_bytes()).decode().strip().split("\n\n"):
        post = Marked("")
        for word, label in (line.split("\t") for line in block.splitlines()):
            start, post.text = len(post.text), f"{post.text}{word} "
            if label == "I-person":
                start = post.targets.pop()[0]
            if label != "O":
                spans = post.targets if label.endswith("person") else post.excused
                spans.append((start, len(post.text) - 1))
        posts.append(post)
    return posts


def read_notes(path: Path, lower: bool) -> list[Marked]:
    notes = []
    for line in path.read_text().splitlines():
        if line.startswith("#"):
            continue
        note, done = Marked(""), 0
        line = line.lower() if lower else line
        for mark in MARK.finditer(line):
            note.text += line[done : mark.start()]
            start, kind, done = len(note.text), mark.lastgroup, mark.end()
            note.text += mark[kind]
            spans = {"other": note.others, "either": note.excused}.get(kind, note.targets)
            spans.append((start, len(note.text)))
            note.parties += [mark[kind]] * (kind == "party")
        note.text += line[done:]
        notes.append(note)
    return notes


def measure(name: str, documents: list[Marked], detector: Detector, listed: bool, show: bool):
    """The documents are one office's."""
    parties = [party for document in documents for party in document.parties if listed]
    office = Pseudonymiser(detector, known_names(parties), b"")
    office.study(lambda: (document.text for document in documents), 4, lambda _: None)
    missed, missed_others, harmed, innocent, foreign = [], [], [], 0, []
    for document in documents:
        text = document.text
        hidden = _positions(span[:2] for span in office.spans([text])[0])
        for spans, misses in ((document.targets, missed), (document.others, missed_others)):
            for span in spans:
                own = [w for w in TOKEN.finditer(text, *span) if w[0].lower() not in TITLES]
                if any(word.start() not in hidden for word in own):
                    misses.append(text[slice(*span)])
        marked = _positions([*document.targets, *document.others, *document.excused])
        rest = [word for word in TOKEN.finditer(text) if word.start() not in marked]
        innocent += len(rest)
        harmed += [word[0] for word in rest if word.start() in hidden]
        foreign += [text] * (english_only(text) != text)
    targets, others = (
        sum(len(getattr(d, kind)) for d in documents) for kind in ("targets", "others")
    )
    print(
        f"| {name} | {1 - len(missed) / targets:.1%} of {targets} "
        f"| {f'{others - len(missed_others)} of {others}' if others else ''} "
        f"| {len(harmed) / innocent:.1%} of {innocent:,} | {len(foreign)} |",
        flush=True,
    )
    if show:
        print(
            "missed:",
            missed,
            missed_others,
            "\nreplaced:",
            sorted(set(harmed)),
            "\nforeign:",
            foreign,
        )


def _positions(spans) -> set[int]:
    return {at for span in spans for at in range(*span)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tab", type=Path, required=True)
    parser.add_argument("--wnut", type=Path, required=True)
    parser.add_argument("--tuning", action="store_true", help="the other half, with its mistakes")
    parser.add_argument("--tags", type=Path, help="a file that keeps the detector's work")
    arguments = parser.parse_args()
    tuning = arguments.tuning
    notes = Path(__file__).with_name("notes_tuning.txt" if tuning else "notes_fresh.txt")
    with tempfile.TemporaryDirectory() as scratch:
        detector = Detector(load_tagger(None), arguments.tags or Path(scratch, "tags"))
        print("| text | hidden | other identifiers | innocent words replaced | taken for foreign |")
        print("|---|---|---|---|---|")
        measure("TAB", read_tab(arguments.tab)[not tuning :: 2], detector, False, tuning)
        measure("WNUT", read_wnut(arguments.wnut)[not tuning :: 2], detector, False, tuning)
        for listed in (False, True):
            for lower in (False, True):
                name = "notes" + ", lower case" * lower + ", with --names" * listed
                measure(name, read_notes(notes, lower), detector, listed, tuning)
        detector.close()


if __name__ == "__main__":
    main()
