"""How often an answer no longer fits its question once both are pseudonymised."""

import hashlib
import random
import re
from collections.abc import Iterator
from datetime import date, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

from splitlap.records.document import Chat, Message
from splitlap.records.pseudonyms.cells import Layout
from splitlap.records.pseudonyms.detector import Detector
from splitlap.records.pseudonyms.pseudonymiser import Pseudonymiser, known_names

CHATS_A_KIND = 20
PEOPLE = ["Marta Okonedo", "Colin Treadgold", "Yusuf Demirci", "Helen Aldous", "Piotr Wojcik"]


class Errors(NamedTuple):
    name: str
    found: list[str]
    total: int


def _dates(text: str) -> list[datetime]:
    return [datetime.strptime(x, "%d %B %Y") for x in re.findall(r"\d+ [A-Z]\w+ \d{4}", text)]


def _age(text: str) -> int:
    born, on = _dates(text)
    return on.year - born.year - ((on.month, on.day) < (born.month, born.day))


def _part(pattern: str, form: str = r"\1"):
    return lambda text: (match := re.search(pattern, text)) and match.expand(form)


# Each question, with what works its answer out from it.
PROVIDED_FOR = {
    "She was born on {born}. How old was she on {on}?": _age,
    "DOB {born}. Was she a minor on {on}?": lambda text: "Yes" if _age(text) < 18 else "No",
    "She was born on {born}. In what year was she born?": _part(r"(\d{4})"),
    "DOB {born}. Write it year first.": lambda text: _dates(text)[0].date(),
    "Her phone is {phone}. How is it dialled from abroad?": _part(r" 0(\d+ \d+)", r"+44 \1"),
    "The account number is {account}. What are its last four digits?": _part(r"(\d{4})\."),
    "She lives at {house} Cedar Road. What is the house number?": _part(r"(\d+)"),
    "We act for {one}. What is the surname?": _part(r"(\w+)\."),
}
ARBITRARY = {
    "She was born on {born}. On what day of the week?": lambda text: f"{_dates(text)[0]:%A}",
    "DOB {born}. In what year does she come of age?": lambda text: _dates(text)[0].year + 18,
    "One was born on {born}, and one was born on {second}. Is the first older?": lambda text: (
        _dates(text) == sorted(_dates(text))
    ),
    "Her phone is {phone}. What is its area code?": _part(r" (0\d+)"),
    "The account number is {account}. What are its first two digits?": _part(r"(\d\d)"),
    "She lives at {house} Cedar Road. Is that the odd side?": lambda text: bool(
        re.search("[13579] ", text)
    ),
    "She lives at {house} Cedar Road. What is the building number?": _part(r"(\d+)"),
    "Write to desk@firm{house}.com. What is the domain?": _part(r"@(\S+)\."),
    "We act for {one}. How many letters has the surname?": lambda text: len(
        _part(r"(\w+)\.")(text)
    ),
    "We act for {one} and {other}. Whose given name sorts first?": lambda text: min(
        re.search(r"for (.+) and (.+?)\. Whose", text).groups()
    ),
}


def taught(pairs: list[list[str]], detector: Detector) -> list[list[str]]:
    """Pseudonymises questions and their answers as all the text of one office."""
    office, texts = Pseudonymiser(detector, known_names([]), b""), [x for y in pairs for x in y]
    digests = [hashlib.sha256(repr(pair).encode()).digest() for pair in pairs]
    chats = [Chat((Message("user", asked), Message("assistant", said))) for asked, said in pairs]
    office.study(lambda: texts, 4, lambda _: None)
    office.keep_labels(lambda: zip(digests, chats, strict=True), lambda: texts)
    return [
        office.replace(
            [Layout(asked), Layout(said, (), asked)], [[(0, len(asked))], [(0, len(said))]], digest
        )
        for (asked, said), digest in zip(pairs, digests, strict=True)
    ]


def measure_reasoning(detector: Detector) -> Iterator[Errors]:
    for name, kinds in ("provided for", PROVIDED_FOR), ("arbitrary", ARBITRARY):
        wrong = []
        for wording, solve in kinds.items():
            draw = random.Random(wording)
            questions = [wording.format(**_values(draw)) for _ in range(CHATS_A_KIND)]
            pairs = taught([[each, str(solve(each))] for each in questions], detector)
            wrong += [wording for question, answer in pairs if answer != str(solve(question))]
        yield Errors(f"reasoning, {name}: wrong answers", wrong, CHATS_A_KIND * len(kinds))


def _values(draw: random.Random) -> dict[str, object]:
    on = date(2015, 1, 1) + timedelta(draw.randrange(3650))
    born, second = (on - timedelta(draw.randrange(400, 20_000)) for _ in range(2))
    dates = {"on": on, "born": born, "second": second}
    one, other = draw.sample(PEOPLE, 2)
    return {name: f"{each.day} {each:%B %Y}" for name, each in dates.items()} | {
        "phone": f"0{draw.randrange(1200, 2000)} {draw.randrange(10**5, 10**6)}",
        "account": draw.randrange(10**7, 10**8),
        "house": draw.randrange(10, 100),
        "one": one,
        "other": other,
    }


def measure_labels(path: Path, detector: Detector) -> Iterator[Errors]:
    """Each line is an office's only task, so no other text shows which words are names."""
    lines = [x.split(" | ") for x in path.read_text().splitlines() if not x.startswith("#")]
    for kind, error in ("labels", "replaced"), ("names", "kept as labels"):
        wrong, tasks = [], [line[1:] for line in lines if line[0] == kind]
        for question, *said in tasks:
            pairs = [[question.format(n), answer] for n, answer in enumerate(said * 5, 2)]
            changed = _changed(pairs, taught(pairs, detector))
            # What the detector misses in a single chat is counted with its other misses.
            alone = _changed(pairs, [taught([pair], detector)[0] for pair in pairs[: len(said)]])
            wrong += [question] * bool(changed if kind == "labels" else alone - changed)
        yield Errors(f"sets of {kind}: {error}", wrong, len(tasks))


def _changed(pairs: list[list[str]], new: list[list[str]]) -> set[str]:
    return {old for (_, old), (_, answer) in zip(pairs, new, strict=False) if answer != old}
