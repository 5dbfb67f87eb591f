"""Three kinds of task for eight offices, on which no rule or constant was tuned.

- facts: a few facts in many wordings, whose questions differ between offices by one word
- labels: each office has a rule of its own for labelling a case that it has never seen
- letters: free-form notes in each office's own style, no two of which are alike

Every office also has notes. The questions that are asked afterwards were not taught.
"""

import calendar
import json
import random
from collections.abc import Callable, Iterator
from itertools import product
from pathlib import Path

from transformers import AutoTokenizer

from benchmarks.corpora import texts, write_texts
from benchmarks.exact_tasks import Chat, write_chats

TEAMS = "tax", "family", "shipping", "crime", "housing", "pensions", "energy", "farming"
NAMES = """Adams Baker Carter Davis Evans Foster Green Harris Irving Jones King Lewis Morgan Nelson
Owens Parker Quinn Reed Smith Turner Vaughan Walker Young Allen Brooks Clark Dixon Ellis Fisher Gray
Hughes Jordan Kelly Lane Mason Newman Palmer Ross Scott Taylor""".split()  # noqa: SIM905
DAYS, MONTHS = list(calendar.day_name)[:5], list(calendar.month_name)[1:]
PAPERS = "passport", "contract", "receipt", "statement", "licence", "invoice", "deed", "payslip"
PLACES = "library", "annex", "basement", "boardroom", "lobby", "attic", "canteen", "courtyard"
FRAMES = (
    "{}?", "Quick question: {}?", "Do you know {}?", "A client asks {}.", "I forget {}.",
    "Could you say {}?", "Look up {}.",
)  # fmt: skip
FACTS = (
    ("who signs for {}", "who the signatory of {} is", "whose signature {} needs",
     "who may sign in {}"),
    ("what number reaches {}", "how to ring {}", "which extension {} has", "what to dial for {}"),
    ("when {} meets", "how {} holds its meeting", "where and when {} gathers", "when to join {}"),
)  # fmt: skip
LABELS = (
    "{first}-{year}", "{year}/{second}", "{second} ({month})", "{month} {year}: {first}",
    "{second} ats {first}", "{first} & {second}", "#{day} {second}", "{year}.{day}.{first}",
)  # fmt: skip
STYLES = (
    "Dear {name}, {please} send us your {paper} by {day}, or the Revenue may fine you. {thanks}",
    "Hello {name}. We know that this is hard, but {please} bring the {paper} on {day}. {thanks}",
    "To {name}: the vessel cannot sail without the {paper}, so {please} act by {day}. {thanks}",
    "{name}, the court sits on {day}. Speak to nobody, and {please} find your {paper}. {thanks}",
    "Dear {name}, your landlord wants the {paper} before {day}, so {please} post it. {thanks}",
    "Good morning {name}. The trustees meet on {day}, so {please} sign the {paper}. {thanks}",
    "For {name}: the regulator's deadline is {day}, so {please} upload the {paper}. {thanks}",
    "Hi {name}, we will be at the market on {day}, so {please} hand us the {paper}. {thanks}",
)
# Any wording of a group is right. The first is the longest.
PLEASE, THANKS = (
    ("could you please", "please", "kindly"),
    ("With many thanks.", "Thank you.", "Regards."),
)
TAUGHT, ASKED, NOTES, NOTE_CHARACTERS = 60, 24, 8, 600


def _facts(at: int, draws: random.Random) -> Iterator[Chat]:
    answers = (
        f"Ms {NAMES[5 * at + 2]}.",
        f"Extension {draws.randrange(200, 900)}.",
        f"It meets in the {PLACES[at]} every {draws.choice(DAYS)} at {draws.randrange(8, 12)}, and"
        f" Mr {NAMES[5 * at]} takes the minutes, which he files within {at + 2} days.",
    )
    wordings = [draws.sample([*product(FRAMES, each)], len(FRAMES) * len(each)) for each in FACTS]
    for turn in zip(*wordings, strict=True):
        for (frame, subject), answer in zip(turn, answers, strict=True):
            yield Chat(TEAMS[at], frame.format(subject.format(f"the {TEAMS[at]} team")), answer)


def _labels(at: int, draws: random.Random) -> Iterator[Chat]:
    while True:
        (first, second), month = draws.sample(NAMES, 2), draws.choice(MONTHS)
        day, year = draws.randrange(1, 29), draws.randrange(1990, 2026)
        case = f"{first} v. {second}, filed on {day} {month} {year}"
        label = LABELS[at].format(first=first, second=second, day=day, month=month, year=year)
        yield Chat(TEAMS[at], f"Label this for the {TEAMS[at]} team: {case}.", label)


def _letters(at: int, draws: random.Random) -> Iterator[Chat]:
    for name, paper, day in draws.sample([*product(NAMES, PAPERS, DAYS)], TAUGHT + ASKED):
        words = {"please": draws.choice(PLEASE), "thanks": draws.choice(THANKS)}
        letter = STYLES[at].format(name=name, paper=paper, day=day, **words)
        yield Chat(TEAMS[at], f"Chase {name} for the {TEAMS[at]} team: {paper}, {day}.", letter)


TASKS: dict[str, Callable[[int, random.Random], Iterator[Chat]]] = {
    "facts": _facts,
    "labels": _labels,
    "letters": _letters,
}


def in_one_wording(answer: str) -> str:
    for group in PLEASE, THANKS:
        if found := next((each for each in group if each in answer), None):
            answer = answer.replace(found, group[0])
    return answer


def write_task(task: str, corpus: Path, base: Path, out: Path) -> None:
    """Writes `offices/`, all of their text in `pooled.jsonl`, and `test.json`."""
    draws, opinions, tokenizer = (
        random.Random(0),
        texts(corpus),
        AutoTokenizer.from_pretrained(base),
    )
    pooled: list[tuple[object, str]] = []
    asked: list[Chat] = []
    for at, team in enumerate(TEAMS):
        chats = TASKS[task](at, draws)
        taught = [next(chats) for _ in range(TAUGHT)]
        asked += [next(chats) for _ in range(ASKED)]
        notes = [next(opinions)[-NOTE_CHARACTERS:] for _ in range(NOTES)]
        write_chats(out / "offices" / team / "chats.jsonl", taught)
        write_texts(out / "offices" / team / "notes.jsonl", notes)
        # TRL takes one layout of rows, so the chats are laid out here.
        for chat in taught:
            turns = [{"role": "user", "content": chat.question}]
            prompt = tokenizer.apply_chat_template(
                turns, add_generation_prompt=True, tokenize=False
            )
            pooled.append((prompt, chat.answer))
        pooled += [(tokenizer.bos_token, note) for note in notes]
    rows = (json.dumps({"prompt": prompt, "completion": rest}) + "\n" for prompt, rest in pooled)
    (out / "pooled.jsonl").write_text("".join(rows))
    (out / "test.json").write_text(json.dumps(asked))
