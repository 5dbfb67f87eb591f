"""Short chats with exact answers, made from court opinions, and how many a model gets right."""

import calendar
import json
import random
import re
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

import numpy as np

from benchmarks.corpora import texts

OUTCOMES = {"affirmed": "upheld", "reversed": "overturned", "dismissed": "thrown out"}
MONTHS = list(calendar.month_name)
DATE = re.compile(rf"({'|'.join(MONTHS[1:])}) (\d\d?), (1\d{{3}})")
CITATION = re.compile(r"(\d+) U\.S\. (\d+)")
SERVICES = (
    "a will", "a lease", "a divorce", "an adoption", "a deed", "a trust", "a patent",
    "an appeal", "a mortgage", "a visa", "an eviction", "a trademark",
)  # fmt: skip
FEES = dict(zip(SERVICES, random.Random(0).sample(range(105, 1000, 5), len(SERVICES)), strict=True))
ASKING = "What is our fee for {}?", "How much do we charge for {}?", "Quote the price of {}."
CONTEXT_WORDS = 10
TEST_SHARE, MOST_TESTED = 0.3, 150  # of the opinions, and chats of each task
MIXED_SHARE = 0.25  # of the offices, which have some of every task


class Chat(NamedTuple):
    kind: str  # the task, or its label
    question: str
    answer: str


def _outcome(opinion: str) -> Chat | None:
    ending = " ".join(opinion.split()[-3 * CONTEXT_WORDS :])
    labels = [label for word, label in OUTCOMES.items() if word in ending.lower()]
    if len(labels) != 1:
        return None
    return Chat(labels[0], f"What became of the case? ...{ending}", labels[0])


def _date(opinion: str) -> Chat | None:
    if not (found := _alone(DATE, opinion)):
        return None
    passage, (month, day, year) = found
    answer = f"{year}-{MONTHS.index(month):02}-{int(day):02}"
    return Chat("date", f"Give the date for our diary: {passage}", answer)


def _citation(opinion: str) -> Chat | None:
    if not (found := _alone(CITATION, opinion)):
        return None
    passage, (volume, page) = found
    answer = json.dumps({"volume": int(volume), "page": int(page)})
    return Chat("citation", f"Give the citation for our index: {passage}", answer)


def _fee(opinion: str) -> Chat:
    """Only a table has the answer. The opinion's words make each question a new one."""
    draws = random.Random(opinion)
    service, subject = draws.choice(SERVICES), " ".join(draws.sample(opinion.split(), 4))
    return Chat(
        "fee", f"Re: {subject}. {draws.choice(ASKING).format(service)}", f"${FEES[service]}"
    )


def _alone(pattern: re.Pattern[str], opinion: str) -> tuple[str, tuple[str, ...]] | None:
    """The first passage with exactly one match, and that match's groups."""
    for match in pattern.finditer(opinion):
        before = opinion[: match.start()].split(" ")[-CONTEXT_WORDS:]
        after = opinion[match.end() :].split(" ")[:CONTEXT_WORDS]
        passage = " ".join(before) + match[0] + " ".join(after)
        if len(pattern.findall(passage)) == 1:
            return " ".join(passage.split()), match.groups()
    return None


TASKS: dict[str, Callable[[str], Chat | None]] = {
    "outcome": _outcome,
    "date": _date,
    "citation": _citation,
    "fee": _fee,
}


def write_tasks(corpus: Path, counts: dict[str, int], offices: int, skew: float, out: Path) -> None:
    """Writes `offices/`, the same chats in `pooled.jsonl`, and `test.json` from other opinions."""
    opinions, draws = list(texts(corpus)), random.Random(0)
    draws.shuffle(opinions)
    edge, taught, tested = int(TEST_SHARE * len(opinions)), [], []
    for task, count in counts.items():
        tested += [*filter(None, map(TASKS[task], opinions[:edge]))][:MOST_TESTED]
        taught += [*filter(None, map(TASKS[task], opinions[edge:]))][:count]
    for number, share in enumerate(_deal(taught, offices, skew, draws)):
        write_chats(out / "offices" / f"office-{number:03}" / "chats.jsonl", share)
    write_chats(out / "pooled.jsonl", taught)
    (out / "test.json").write_text(json.dumps(tested))


def _deal(chats: list[Chat], offices: int, skew: float, draws: random.Random) -> list[list[Chat]]:
    """In shares of Zipf's law. Most offices get a run of the chats sorted by kind."""
    sizes = draws.sample([rank**-skew for rank in range(1, offices + 1)], offices)
    ends = [0, *(np.cumsum(sizes) / sum(sizes) * len(chats)).round().astype(int)]
    chats, mixed = draws.sample(chats, len(chats)), ends[int(MIXED_SHARE * offices)]
    chats[mixed:] = sorted(chats[mixed:], key=lambda chat: chat.kind)
    return [chats[ends[at] : ends[at + 1]] for at in range(offices)]


def write_chats(file: Path, chats: list[Chat]) -> None:
    file.parent.mkdir(parents=True, exist_ok=True)
    rows = (
        {
            "prompt": [{"role": "user", "content": chat.question}],
            "completion": [{"role": "assistant", "content": chat.answer}],
        }
        for chat in chats
    )
    file.write_text("".join(json.dumps(row) + "\n" for row in rows))


def exact_shares(
    base: Path, adapter: Path, test: Path, reworded: Callable[[str], str] = str
) -> dict[str, float]:
    """The share of right answers of each kind, and of "all", generated by stock transformers.

    `reworded` turns all the right wordings of an answer into the longest.
    """
    import torch  # seconds of imports
    from peft import PeftModel
    from transformers import AutoModelForCausalLM, AutoTokenizer

    from splitlap.learning.answering import continuations

    rows = json.loads(test.read_text())
    chats = [Chat(kind, question, reworded(answer)) for kind, question, answer in rows]
    tokenizer = AutoTokenizer.from_pretrained(adapter)
    model = AutoModelForCausalLM.from_pretrained(base, dtype=torch.float32)
    model = PeftModel.from_pretrained(model, adapter).merge_and_unload().eval()
    turns = [[{"role": "user", "content": chat.question}] for chat in chats]
    prompts = tokenizer.apply_chat_template(turns, add_generation_prompt=True).input_ids
    # After a prompt that ends in "Assistant:", an answer opens with a space.
    longest = max(len(tokenizer.encode(gap + chat.answer)) for chat in chats for gap in ("", " "))
    written = continuations(model, prompts, longest + 1, [tokenizer.eos_token_id])
    marks = defaultdict(list)
    for chat, ids in zip(chats, written, strict=True):
        answer = tokenizer.decode(ids, skip_special_tokens=True).removeprefix(" ")
        for kind in (chat.kind, "all"):
            marks[kind].append(reworded(answer) == chat.answer)
    return {kind: fmean(each) for kind, each in marks.items()}
