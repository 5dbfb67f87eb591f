"""How often an identifier is missed, and how often something else is replaced.

    python -m benchmarks.pseudonyms.detection --tab TAB.jsonl.gz --wnut WNUT.conll.gz \\
        --opinions OPINIONS.jsonl.gz [--tuning]

It exits 1 if any count of errors is above that in errors.json, or if a corpus has changed. A corpus
that is not given is left out. `--record` writes that file.

The rules were tuned on every other case and post, and on *_tuning.txt. The figures are from the
rest, and from *_fresh.txt. A name is hidden only if all of it is, its title aside.
"""

import argparse
import gzip
import hashlib
import json
import re
import sys
import tempfile
from collections.abc import Iterator
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path

from benchmarks.pseudonyms import answers
from benchmarks.pseudonyms.answers import Errors
from splitlap.records.pseudonyms.births import ANY_DATE
from splitlap.records.pseudonyms.detector import Detector, load_tagger
from splitlap.records.pseudonyms.language import english_lines
from splitlap.records.pseudonyms.patterns import BORN
from splitlap.records.pseudonyms.pseudonymiser import Pseudonymiser, known_names
from splitlap.records.pseudonyms.words import word_set

HERE = Path(__file__).parent
RECORDED = HERE / "errors.json"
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
        line = line.replace("\\n", "\n").replace("\\t", "\t")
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


def measure(
    name: str, documents: list[Marked], detector: Detector, listed: bool = False
) -> Iterator[Errors]:
    """The documents are one office's."""
    parties = [party for document in documents for party in document.parties if listed]
    office = Pseudonymiser(detector, known_names(parties), b"")
    office.study(lambda: (document.text for document in documents), 4, lambda _: None)
    missed, harmed, innocent, foreign = [], [], 0, []
    for document in documents:
        text = document.text
        hidden = _positions(span[:2] for span in office.spans([text])[0])
        for span in document.targets + document.others:
            own = [w for w in TOKEN.finditer(text, *span) if w[0].lower() not in TITLES]
            if any(word.start() not in hidden for word in own):
                missed.append(text[slice(*span)])
        marked = _positions([*document.targets, *document.others, *document.excused])
        rest = [word for word in TOKEN.finditer(text) if word.start() not in marked]
        innocent += len(rest)
        harmed += [word[0] for word in rest if word.start() in hidden]
        foreign += [text] * (english_lines([text]) != [text])
    yield Errors(f"{name}: missed", missed, sum(len(x.targets + x.others) for x in documents))
    yield Errors(f"{name}: words replaced needlessly", harmed, innocent)
    yield Errors(f"{name}: taken for foreign", foreign, len(documents))


def measure_lookalikes(name: str, passages: list[Marked], detector: Detector) -> Iterator[Errors]:
    """Each passage is an office's whole text, and counts as harmed if any other word of it goes."""
    missed, harmed, targets = [], [], 0
    for passage in passages:
        misses, needless, _ = measure(name, [passage], detector, listed=True)
        missed, targets = missed + misses.found, targets + misses.total
        harmed += [passage.text] * bool(needless.found)
    yield Errors(f"{name}: missed", missed, targets)
    yield Errors(f"{name}: passages with a needless replacement", harmed, len(passages))


def measure_opinions(path: Path) -> Errors:
    """Counts every whole date that is replaced, so the few true births count as errors too."""
    texts = [json.loads(line)["text"] for line in gzip.decompress(path.read_bytes()).splitlines()]
    replaced = []
    with tempfile.TemporaryDirectory() as scratch:
        blind = Detector(lambda _: [], Path(scratch, "tags"))  # dates are found without it
        office = Pseudonymiser(blind, known_names([]), b"")
        for text in filter(re.compile(rf"(?i)\b(?:{BORN})\b|\bb\. ?\d").search, texts):
            blind.study([text], 1, lambda _: None)
            hidden = _positions(span[:2] for span in office.spans([text])[0])
            dates = (date for date in ANY_DATE.finditer(text) if date.start() in hidden)
            replaced += [text[max(0, date.start() - 40) : date.end()] for date in dates]
        blind.close()
    return Errors("opinions: dates replaced", replaced, sum(map(len, map(ANY_DATE.findall, texts))))


def measure_all(files: dict[str, Path], detector: Detector, tuning: bool) -> Iterator[Errors]:
    for name, read in ("TAB", read_tab), ("WNUT", read_wnut):
        if name in files:
            yield from measure(name, read(files[name])[not tuning :: 2], detector)
    for listed in (False, True):
        for lower in (False, True):
            name = "notes" + ", lower case" * lower + ", with --names" * listed
            yield from measure(name, read_notes(files["notes"], lower), detector, listed)
    for name in "hard dates", "hard names", "questions":
        yield from measure_lookalikes(name, read_notes(files[name], False), detector)
    if "opinions" in files:
        yield measure_opinions(files["opinions"])
    yield from answers.measure_labels(files["labels"], detector)
    yield from answers.measure_reasoning(detector)


def worsened(recorded: dict, measured: dict) -> list[str]:
    """Names each corpus that is not the recorded one, and each count that has risen."""
    return [
        f"{name} is not the recorded corpus"
        for name, digest in measured["corpora"].items()
        if digest != recorded["corpora"].get(name)
    ] + [
        f"{name}: {count} errors, against {most}"
        for name, count in measured["errors"].items()
        if count > (most := recorded["errors"].get(name, 0))
    ]


def _positions(spans) -> set[int]:
    return {at for span in spans for at in range(*span)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for corpus in "--tab", "--wnut", "--opinions":
        parser.add_argument(corpus, type=Path)
    parser.add_argument("--tuning", action="store_true", help="the other half, with its mistakes")
    parser.add_argument("--tags", type=Path, help="a file that keeps the detector's work")
    parser.add_argument("--record", action="store_true", help="make these counts the limits")
    arguments = parser.parse_args()
    given = {"TAB": arguments.tab, "WNUT": arguments.wnut, "opinions": arguments.opinions}
    files = {name: path for name, path in given.items() if path} | {
        "notes": HERE / ("notes_tuning.txt" if arguments.tuning else "notes_fresh.txt"),
        "hard dates": HERE / "hard_dates.txt",
        "hard names": HERE / "hard_names.txt",
        "questions": HERE / ("questions_tuning.txt" if arguments.tuning else "questions_fresh.txt"),
        "labels": HERE / ("labels_tuning.txt" if arguments.tuning else "labels_fresh.txt"),
    }
    if arguments.record and (arguments.tuning or not all(given.values())):
        parser.error("--record needs all three corpora, and no --tuning")
    digests = {name: hashlib.sha256(path.read_bytes()).hexdigest() for name, path in files.items()}
    counts = {}
    with (
        tempfile.TemporaryDirectory() as scratch,
        closing(Detector(load_tagger(None), arguments.tags or Path(scratch, "tags"))) as detector,
    ):
        for name, found, total in measure_all(files, detector, arguments.tuning):
            counts[name] = len(found)
            print(f"{name}: {len(found):,} of {total:,} ({len(found) / total:.2%})", flush=True)
            if arguments.tuning and found:
                print("   ", sorted(set(found)))
    measured = {"corpora": digests, "errors": counts}
    if arguments.record:
        RECORDED.write_text(json.dumps(measured, indent=2) + "\n")
    elif not arguments.tuning and (worse := worsened(json.loads(RECORDED.read_text()), measured)):
        sys.exit("\n".join(["Worse than errors.json:", *worse]))


if __name__ == "__main__":
    main()
