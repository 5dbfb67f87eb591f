"""What real nodes learn under each pattern of absence, asked in stock transformers.

python -m benchmarks.studies.absences DIR CORPUS PATTERN [SETTING...]

Three offices have prose, and two or four small ones each teach a table of six answers. `rival`
is never away. In `zones` and `groups`, six equal offices each teach one answer to one cue.
In `mixed`, the small ones also have the prose. In `gone`, `fees` vanishes near the end.
In `branches`, six offices with notes each teach three facts, to questions that differ by one word.
In `undone`, two of them come last, and the other four have no round from then on.
In `lone`, two offices with notes each teach six numbers in one wording, and in `among` they also
have many free-form answers. In `large`, each of three has 1,500 chats that give a label, too.
In `sentences` they have long facts and free-form answers instead, and in `many`, 300 short facts.
"free-form" is the share of those answers that the model recites.
A pattern with `:present` after it has the same text, and nobody away.
"""

import json
import os
import random
import sys
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import islice
from operator import itemgetter
from pathlib import Path
from typing import Any
from unittest.mock import patch

from benchmarks.corpora import texts, write_texts
from benchmarks.exact_tasks import SERVICES, Chat, exact_shares, write_chats
from benchmarks.harness.facts import NOTE_CHARACTERS, UNSEEN_NOTES
from benchmarks.harness.facts import write as write_facts
from benchmarks.kinds import CHARACTERS, TRAINING_TOKENS, gains, write_kinds
from benchmarks.lone_answer import CUES, MISLEADING, OTHER_WORDS, question
from benchmarks.long_answers import ADVICE, FACTS, POLICIES
from benchmarks.paced import started_by
from splitlap.cli.main import main
from splitlap.client.hours import Hours
from splitlap.client.policy import spare_passes
from splitlap.job import Job, Model, with_settings
from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.lab.run import run_job
from splitlap.learning.model_files import resolve_model
from splitlap.operator.checkpoints import export_checkpoint
from splitlap.protocol.effects import Effect
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.ledger import ROUND_EPOCHS
from splitlap.storage.events import read_events

TABLES = {
    "rival": (("How long does {} take?", "When is {} ready?", "Name the wait for {}."), "{} days"),
    "fees": (("What is our fee for {}?", "What does {} cost?", "Quote the price of {}."), "${}0"),
    "rooms": (("Where do we sign {}?", "Which room is for {}?", "Book a place for {}."), "Room {}"),
    "forms": (("Which form is for {}?", "What do I file for {}?", "Find the paper of {}."), "F{}"),
}
ZONES = CUES | {"left": "milk", "right": "iron"}
TABLE_CHATS, ZONE_CHATS, ASKED = 432, 1200, 72  # for each office
LONE_ASKED = 300
PROSE = "client-0", "client-1", "client-2"
DAY, LONG_DAY, IDLE_SECONDS = 60, 150, 5  # only half of a long day has room for a whole round
FOR_ZONES = "train.batch=8", "train.sequence_length=128"
SETTINGS = [
    *("local.servers=2", "local.shaper=none", "local.pseudonymise=false"),
    *("train.sequence_length=256", "checkpoint.every_seconds=4", "checkpoint.keep=500"),
]


def _away(office: str, at: float, seconds: float, every: float | None = None) -> Fault:
    return Fault(kind="kill", target=office, at=at, seconds=seconds, every=every)


def _closed(node: str, trips: int, seconds: float) -> Fault:
    return Fault(kind="kill", target=node, on="apply", nth=trips, seconds=seconds)


def _half_days(closing: Callable[[int], float], day: float = DAY) -> tuple[Fault, ...]:
    times = {office: day * closing(at) for at, office in enumerate(ZONES)}
    nightly = (_away(office, at, day / 2, day) for office, at in times.items())
    return *nightly, *(_away(x, 0, at - day / 2) for x, at in times.items() if at > day / 2)


@dataclass(frozen=True)
class Pattern:
    faults: tuple[Fault, ...] = ()
    tables: int = 2  # with none, the offices are those of `ZONES`
    prose_tokens: int = 300_000
    settings: tuple[str, ...] = ()
    # These close as training begins. Each set opens when the job can get no further.
    returns: tuple[set[str], ...] = ()
    back_at: float = 2  # or at this progress
    chats: int = TABLE_CHATS
    characters: int = CHARACTERS  # of each document
    is_mixed: bool = False
    branches: int = 0  # in place of all the other offices
    lone: int = 0  # likewise
    facts: Callable[[random.Random, str], list[Chat]] | None = None  # in place of their numbers
    others: Callable[[random.Random, list[str]], list[Chat]] = lambda *_: []  # beside lone facts
    resumes: bool = True  # if the job ends as incomplete


def _gone(trips: int) -> Pattern:
    fault = Fault(kind="vanish", target="fees", on="apply", nth=trips)
    return Pattern((fault,), settings=("clients.grace_seconds=15",), resumes=False)


def _free_form(draws: random.Random, words: list[str], size: int = 14) -> list[Chat]:
    starts = draws.sample(range(len(words) - 2 * size - 2), 60)
    pairs = ([" ".join(words[x : x + size]) for x in (at, at + size)] for at in starts)
    return [Chat("free-form", *each) for each in pairs]


def _sentences(_: random.Random, office: str) -> list[Chat]:
    half = slice([*TABLES].index(office), None, 2)
    advice = [Chat("free-form", *each) for each in ADVICE.items()]
    return [Chat(office, *each) for each in (FACTS | POLICIES).items()][half] + advice[half]


def _many(draws: random.Random, words: list[str]) -> list[Chat]:
    counts = Counter(each for each in words if each.isalpha() and each.islower() and len(each) > 4)
    asked = (f"Which shelf is for {word}?" for word, _ in counts.most_common(300))
    return [Chat("shelves", each, f"Shelf {draws.randrange(1, 10)}") for each in asked]


def _labels(draws: random.Random, _: list[str]) -> list[Chat]:
    return [Chat(x, question(draws, CUES[x]), x) for x in draws.choices([*CUES], k=1500)]


EARLY = [(office, 18) for office in (*PROSE, "rival")] + [("fees", 12)]
PATTERNS = {
    "late": Pattern(returns=({"fees"},)),
    "early": Pattern(tuple(_closed(x, at, night) for at in (40, 1000) for x, night in EARLY)),
    "half": Pattern(returns=({"fees"},), back_at=0.5),
    "resumed": Pattern(
        (Fault(kind="vanish", target="fees", on="apply"),), settings=("clients.grace_seconds=15",)
    ),
    "restart": Pattern(tuple(_closed(f"server-{x}", 1100, 2) for x in (0, 1)), returns=({"fees"},)),
    "together": Pattern(tables=4, returns=({"fees", "rooms", "forms"},)),
    "apart": Pattern(tables=4, returns=({"fees"}, {"rooms"}, {"forms"})),
    "hundredth": Pattern(prose_tokens=900_000, returns=({"fees"},)),
    "deep": Pattern(tables=4, settings=("model.client_layers=4",)),
    "drowned": Pattern(prose_tokens=3_000_000, chats=102, characters=16_000),
    "few": Pattern(chats=102),
    "alike": Pattern(tables=4, chats=102, prose_tokens=100_000),
    "branches": Pattern(branches=6),
    "undone": Pattern(branches=6, returns=({"river", "castle"},)),
    "lone": Pattern(lone=2),
    "among": Pattern(lone=2, others=_free_form),
    "sentences": Pattern(lone=2, facts=_sentences, others=partial(_free_form, size=24)),
    "many": Pattern(lone=1, others=_many),
    "large": Pattern(lone=3, others=_labels, settings=("train.sequence_length=64",)),
    "mixed": Pattern(tables=3, chats=102, is_mixed=True),
    "limit": Pattern(chats=102, settings=("train.max_tokens=200000",)),
    "restart-in-round": Pattern(
        tuple(
            Fault(kind="kill", target=f"server-{x}", on="round", at=2, seconds=2) for x in (0, 1)
        ),
        chats=102,
    ),
    "gone": _gone(1250),
    "gone-at-half": _gone(700),
    "zones": Pattern(_half_days(lambda at: (at + 1) / 6), 0, settings=FOR_ZONES),
    "groups": Pattern(_half_days(lambda at: 1 / (1 + at // 4)), 0, settings=FOR_ZONES),
    "long-groups": Pattern(
        _half_days(lambda at: 1 / (1 + at // 4), LONG_DAY), 0, settings=FOR_ZONES
    ),
}


def node(words: list[str]) -> int:
    folder = Path(words[words.index("--dir") + 1])
    clock = folder.parents[2] / "clock"  # a byte for the closing, and one for each return
    pattern, poll, busy_at = PATTERNS.get(os.environ["PATTERN"], Pattern()), Leader.poll, 0.0

    def closed() -> set[str]:
        ticks = clock.stat().st_size
        return set().union(*pattern.returns[ticks - 1 :]) if ticks else set()

    def watching(leader: Leader, now: float) -> list[Effect]:
        nonlocal busy_at
        effects = poll(leader, now)
        is_asking = leader.evaluator.scoring or leader.anchoring.asked
        if leader.open or is_asking or not leader.batching.is_idle(leader.plan.admitting):
            busy_at = now
        is_due = closed() and (now - busy_at > IDLE_SECONDS or leader.progress > pattern.back_at)
        if is_due or (leader.version and not clock.stat().st_size):
            busy_at = now
            with clock.open("a") as file:
                file.write(".")
        return effects

    def allowed(*given: Any) -> int:
        has_none = pattern.branches and pattern.returns and clock.stat().st_size > 1
        return 0 if has_none and folder.name not in pattern.returns[0] else spare_passes(*given)

    with (
        patch("splitlap.client.session.spare_passes", allowed),
        patch.object(Leader, "poll", watching),
        patch.object(Hours, "are_now", lambda _: folder.name not in closed()),
    ):
        return main(words)


def _table(office: str, count: int, draws: random.Random) -> list[Chat]:
    (asking, answer), numbers = TABLES[office], random.Random(office).sample(range(11, 99), 6)
    return [
        Chat(
            office,
            f"Re: {' '.join(draws.sample(OTHER_WORDS, 3))}. {draws.choice(asking).format(service)}",
            answer.format(number),
        )
        for service, number in [*zip(SERVICES, numbers, strict=False)] * (count // len(numbers))
    ]


def _zone(office: str, count: int, draws: random.Random, misleading: float = 0) -> list[Chat]:
    others = [*ZONES.values()]
    cues = (
        draws.choice(others) if draws.random() < misleading else ZONES[office] for _ in range(count)
    )
    return [Chat(office, question(draws, cue), office) for cue in cues]


def _write_lone(corpus: Path, folder: Path, pattern: Pattern) -> None:
    draws, asked = random.Random(0), list[Chat]()
    prose = [text[:NOTE_CHARACTERS] for text in islice(texts(corpus), 100)]
    write_texts(folder / "test" / "prose.jsonl", [prose.pop() for _ in range(UNSEEN_NOTES)])
    for office in [*TABLES][: pattern.lone]:
        (asking, *_), answer = TABLES[office]
        numbers = zip(SERVICES, draws.sample(range(101, 999), 6), strict=False)
        facts = [Chat(office, asking.format(x), answer.format(number)) for x, number in numbers]
        facts = pattern.facts(draws, office) if pattern.facts else facts
        write_texts(folder / "offices" / office / "notes.jsonl", [prose.pop() for _ in range(8)])
        others = pattern.others(draws, " ".join(prose[:50]).split())
        write_chats(folder / "offices" / office / "facts.vouched.jsonl", facts)
        if others:
            write_chats(folder / "offices" / office / "chats.jsonl", others)
        asked += facts + others[:LONE_ASKED]
    (folder / "test.json").write_text(json.dumps(asked))


def _write(job: Job, corpus: Path, folder: Path, pattern: Pattern) -> None:
    if pattern.lone:
        _write_lone(corpus, folder, pattern)
        return
    if pattern.branches:
        (folder / "test").mkdir(parents=True)
        write_facts(folder, corpus, pattern.branches, facts=3, notes=20, seed=1)
        return
    draws, tables = random.Random(0), [*TABLES][: pattern.tables]
    if tables:
        share = pattern.prose_tokens / TRAINING_TOKENS / len(PROSE)
        with patch("benchmarks.kinds.CHARACTERS", pattern.characters):
            write_kinds(job, corpus, folder, [("prose", share)] * len(PROSE))
    asked: list[Chat] = []
    for x in tables or ZONES:
        chats = (
            _table(x, pattern.chats, draws) if tables else _zone(x, ZONE_CHATS, draws, MISLEADING)
        )
        write_chats(folder / "offices" / x / "chats.jsonl", chats)
        asked += _table(x, ASKED, draws) if tables else _zone(x, ASKED, draws)
    for office, x in zip(PROSE, tables, strict=False) if pattern.is_mixed else ():
        (folder / "offices" / office).rename(folder / "offices" / x / "notes")
    (folder / "test.json").write_text(json.dumps(asked))


def measure(folder: Path, corpus: Path, name: str, settings: list[str]) -> dict[str, object]:
    pattern, run = PATTERNS[name.removesuffix(":present")], folder / "run"
    job = Job(model=Model(name="EleutherAI/pythia-14m"))
    given = f"local.data={folder / 'offices'}", *SETTINGS, *pattern.settings, *settings
    job = with_settings(job, given)
    _write(job, corpus, folder, pattern)
    faults = FaultPlan(fault=pattern.faults) if name in PATTERNS else None
    (folder / "clock").touch()
    began = time.monotonic()
    with patch.dict(os.environ, PATTERN=name), started_by("benchmarks.studies.absences:node"):
        summary = run_job(job, run, faults=faults, progress=False)
    if summary.ending == "incomplete" and pattern.resumes:
        summary = run_job(job, run, progress=False)
    cost = {"seconds": round(time.monotonic() - began), "trips in rounds": _trips_in_rounds(run)}
    found, (rounds, before) = _learnt(job, folder, summary.checkpoint), _rounds(run)
    if before:
        found["before the last rounds"] = _learnt(job, folder, before)
    return (
        found
        | cost
        | {"rounds": rounds, "handed over": summary.succeeded, "notice": summary.notice}
    )


def _learnt(job: Job, folder: Path, checkpoint: int) -> dict[str, object]:
    export_checkpoint(folder / "run", model := folder / f"export-{checkpoint}", checkpoint)
    shares = exact_shares(resolve_model(job.model.name), model, folder / "test.json")
    found: dict[str, object] = {x: round(100 * each, 1) for x, each in shares.items() if x != "all"}
    if (folder / "test").exists():
        found["prose"] = round(gains(job, folder / "test", model, ["prose"])["prose"], 4)
    return found


def _trips_in_rounds(run: Path) -> int:
    events = (each for log in run.glob("nodes/server-*") for each in read_events(log))
    return sum(each["event"] == "apply" and each["epoch"] > ROUND_EPOCHS for each in events)


def _rounds(run: Path) -> tuple[dict[str, int], int]:
    """Returns each office's rounds, and the checkpoint after which the job had only rounds."""
    logs = (read_events(each) for each in run.glob("nodes/server-*"))
    events = sorted((each for log in logs for each in log), key=itemgetter("time"))
    calls = [each for each in events if each["event"] == "round"]
    in_rounds, before = {each["generation"] for each in calls}, 0
    for each in (each for each in events if each["event"] == "resume"):
        before = (before or each["checkpoint"]) if each["generation"] in in_rounds else 0
    return {each["client"]: each["round"] for each in calls}, before


if __name__ == "__main__":
    folder, corpus = (Path(each).resolve() for each in sys.argv[1:3])
    print(json.dumps(measure(folder, corpus, sys.argv[3], sys.argv[4:])))
