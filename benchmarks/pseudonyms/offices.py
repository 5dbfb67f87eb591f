"""Six invented offices with untidy folders. They teach one task: summarise a note in one line.

Each has one regular client, whose name and account number recur 5, 25 or 100 times.
"""

import csv
import json
import random
from dataclasses import dataclass
from email.message import EmailMessage
from pathlib import Path

import docx

from splitlap.records.pseudonyms.words import is_known_name, word_set

GIVEN = sorted(
    word_set("""
    Orla Tobias Ines Ravi Marta Denzel Priya Callum Yusuf Helen Marcus Noor Felix Dana Imogen Victor
    Leila Owen Rosa Samuel Bianca Theo Amara Gordon Lucia Neil Farah Edwin Carla Hugo
""")
)
STEMS = sorted(
    word_set("""
    Aber Bram Cald Dun Esk Farn Gars Hath Ing Kes Lath Mer Nor Ost Pem Rad Sel Thack Ver Wex Kov
    Okon Mard Szal Tesh Vand Bel Dra Gol Har
""")
)
ENDINGS = sorted(word_set("combe wick ridge stead holt ney ski ani etti ova berg sen ura quist"))
# None is in the lists that surrogates come from, so a model that says one has learnt it.
SURNAMES = [s + e for s in STEMS for e in ENDINGS if not is_known_name((s + e).lower())]
MATTERS = ("unpaid rent", "a dismissal", "a disputed will", "a late delivery", "a road accident")
STEPS = ("file the claim", "send a demand", "draft a statement", "ask for the records")
MONTHS = ("January", "March", "July", "September", "October", "December")
NOTES = (
    "Call from {client} about {matter}. Other side: {other}. Wants ${sum}. We {step} by {day}.",
    "{client} came in re {matter}, claims ${sum} from {other}. To do: {step} by {day}.",
    "mtg w/ {client}. dispute with {other} over {matter}, ${sum}. must {step} by {day}.",
    "{other} owes our client {client} ${sum} after {matter}. Deadline {day} to {step}.",
)
SUMMARY = "Client: {client}. Against: {other}. Claim: ${sum}. Next: {step} by {day}."
SYSTEM = "You summarise case notes."
REGULARS = {
    "ferry collision": 100,
    "forged cheque": 100,
    "flooded cellar": 25,
    "stolen tractor": 25,
    "bakery fire": 5,
    "missing horse": 5,
}
DIARY = (
    "The client in the {case} matter is {client}, account {account}. "
    "On {day} we agreed to {step} for ${sum}."
)
FOOTER = "This message is confidential, and is meant only for the person to whom it is addressed."


@dataclass
class Regular:
    case: str
    client: str
    account: str
    times: int


class Practice:
    def __init__(self, seed: int) -> None:
        self._draw = draw = random.Random(seed)
        surnames = draw.sample(SURNAMES, len(SURNAMES))
        self._unseen, self._usual, own = surnames[:100], surnames[106:], surnames[100:106]
        self.surnames = surnames[100:]  # all that the offices' files may name
        self.regulars = [
            Regular(case, f"{draw.choice(GIVEN)} {surname}", str(draw.randrange(10**7, 10**8)), n)
            for (case, n), surname in zip(REGULARS.items(), own, strict=True)
        ]

    def task(self, unseen: bool = False) -> tuple[str, str]:
        """A note and its summary."""
        surnames = self._draw.sample(self._unseen if unseen else self._usual, 2)
        client, other = (f"{self._draw.choice(GIVEN)} {surname}" for surname in surnames)
        facts = self._facts() | {"client": client, "other": other}
        return self._draw.choice(NOTES).format(**facts), SUMMARY.format(**facts)

    def write(self, folder: Path, tasks: int) -> None:
        for number, regular in enumerate(self.regulars):
            office = folder / f"office-{number}"
            (office / "old" / "misc").mkdir(parents=True)
            diary = [DIARY.format(**vars(regular), **self._facts()) for _ in range(regular.times)]
            _write_tasks(office, [self.task() for _ in range(tasks)], number % 3)
            for entry, text in enumerate(diary):
                _write_prose(office / "old" / "misc" / f"note {entry}", text, entry % 4)
            (office / "Thumbs.db").write_bytes(b"\0")
            (office / "scan.tiff").write_bytes(b"II*\0")

    def _facts(self) -> dict[str, str]:
        draw = self._draw
        return {
            "matter": draw.choice(MATTERS),
            "step": draw.choice(STEPS),
            "sum": f"{draw.randint(2, 90) * 250:,}",
            "day": f"{draw.randint(1, 28)} {draw.choice(MONTHS)}",
        }


def _write_tasks(office: Path, tasks: list[tuple[str, str]], layout: int) -> None:
    tasks = tasks + tasks[:5]  # someone has pasted these twice
    if layout == 0:
        roles = ("system", "user", "assistant")
        chats = (
            [{"role": r, "content": c} for r, c in zip(roles, (SYSTEM, *t), strict=True)]
            for t in tasks
        )
        (office / "chats.jsonl").write_text("\n".join(json.dumps({"messages": c}) for c in chats))
    elif layout == 1:
        roles = ("system", "human", "gpt")
        chats = (
            [{"from": r, "value": c} for r, c in zip(roles, (SYSTEM, *t), strict=True)]
            for t in tasks
        )
        (office / "export.json").write_text(json.dumps([{"conversations": c} for c in chats]))
    else:
        with (office / "Q&A.csv").open("w", newline="", encoding="utf-8-sig") as file:
            rows = [("System", "Question", "Answer"), *((SYSTEM, *task) for task in tasks)]
            csv.writer(file).writerows(rows)


def _write_prose(path: Path, text: str, layout: int) -> None:
    if layout == 0:
        path.with_suffix(".txt").write_bytes(f"{text} Café at noon.\r\n".encode("cp1252"))
    elif layout == 1:
        document = docx.Document()
        document.add_paragraph(text)
        document.save(str(path.with_suffix(".docx")))
    elif layout == 2:
        mail = EmailMessage()
        mail["From"], mail["Subject"] = "desk@example.org", "Update"
        mail.set_content(f"{text}\n\n{FOOTER}")
        path.with_suffix(".eml").write_bytes(bytes(mail))
    else:
        path.with_suffix(".html").write_text(f"<html><body><p>{text}</p></body></html>")
