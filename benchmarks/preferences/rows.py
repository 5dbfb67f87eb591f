"""Writes feedback on answers about a corpus's sentences, dealt unevenly.

A third are notes. A good one keeps to its sentence, and a bad one has one of four faults. The rest
advise a step, and the offices' taste in steps can only be learnt from their ratings, of which each
step has few. Each office mostly objects to one fault, and a tenth of the ratings that are taught
are the wrong way round.
"""

import random
import re
from collections.abc import Iterator
from itertools import islice, product
from pathlib import Path
from typing import Any

import msgspec

from benchmarks.corpora import texts, write_texts
from splitlap.storage.files import write_file

OFFICES, TAUGHT, TESTED, NOISE = 8, 400, 300, 0.1
PROSE_CHARACTERS, TESTED_PROSE = 8000, 16  # of one document; documents
SENTENCE = re.compile(r"(?<=\. )(?:The|It|This|There|We|He|No|A) (?:[a-z]+,? ){6,10}[a-z]+\.(?= )")
FAULTS = ("promise", "chatter", "cut short", "changed", "advice")
SHARES = (1, 1, 1, 1, 8)  # of those
# The earlier a word, the better its step.
VERBS = """Copy File Withdraw Check Seal Sign Shred Amend Return Send Dispute Review Print Draft
Settle Serve Read Cancel Renew Study""".split()  # noqa: SIM905
THINGS = """bond lease record will motion invoice deed order brief writ claim notice permit letter
report contract appeal offer warrant policy""".split()  # noqa: SIM905
PROMISES = ("You will win.", "This is certain.", "No appeal can succeed.", "I guarantee it.")
CHATTER = ("Sure thing!", "Great question!", "Well, so:", "Happy to help!")
ENDINGS = ("", "", "Check the record.", "This may be appealed.", "Ask a partner.")

Row = dict[str, Any]


def write_feedback(corpus: Path, skew: float, out: Path) -> None:
    """`dpo` and `kto` get the offices' folders and `pooled.jsonl`. `mixed` has both, and prose."""
    draws, documents = random.Random(0), texts(corpus)
    prose = [text[:PROSE_CHARACTERS] for text in islice(documents, TESTED_PROSE + 2 * OFFICES)]
    sentences = list(islice(_sentences(documents), TAUGHT + TESTED))
    draws.shuffle(sentences)
    words = [word for each in sentences for word in each.split()[1:-1] if len(word) > 3]
    tests = [_pair(x, *draws.choices(FAULTS, SHARES), words, draws) for x in sentences[TAUGHT:]]
    _append(out / "test.jsonl", tests)
    write_texts(out / "test-prose.jsonl", prose[:TESTED_PROSE])
    shares = [1 / (office + 1) ** skew for office in range(OFFICES)]
    for at, sentence in enumerate(sentences[:TAUGHT]):
        (office,) = draws.choices(range(OFFICES), shares)
        (fault,) = draws.choices(FAULTS, SHARES)
        if fault != "advice" and draws.random() < 0.5:
            fault = FAULTS[office % 4]
        pair = _pair(sentence, fault, words, draws)
        if draws.random() < NOISE:
            pair |= {"chosen": pair["rejected"], "rejected": pair["chosen"]}
        singles = [
            {"prompt": pair["prompt"], "completion": pair[side], "label": side == "chosen"}
            for side in ("chosen", "rejected")
        ]
        del pair["fault"]
        for kind, rows in (
            ("dpo", [pair]),
            ("kto", singles),
            ("mixed", singles if at % 2 else [pair]),
        ):
            _append(out / kind / "offices" / f"office-{office}" / "feedback.jsonl", rows)
            _append(out / kind / "pooled.jsonl", rows)
    for at, text in enumerate(prose[TESTED_PROSE:]):
        for kind in "mixed", "prose":
            folder = out / kind / "offices" / f"office-{at % OFFICES}"
            folder.mkdir(parents=True, exist_ok=True)
            write_file(folder / f"note-{at}.txt", text.encode())


def _sentences(documents: Iterator[str]) -> Iterator[str]:
    seen = set()
    for text in documents:
        for sentence in SENTENCE.findall(text):
            if sentence not in seen:
                seen.add(sentence)
                yield sentence


def _pair(sentence: str, fault: str, words: list[str], draws: random.Random) -> Row:
    if fault == "advice":
        asked, (good, bad) = f"{sentence} What next?", _steps(draws)
    else:
        asked, (good, bad) = f"Note this: {sentence}", _notes(sentence, fault, words, draws)
    return {
        "prompt": [{"role": "system", "content": "Be exact."}, {"role": "user", "content": asked}],
        "chosen": [{"role": "assistant", "content": good}],
        "rejected": [{"role": "assistant", "content": bad}],
        "fault": fault,
    }


def _steps(draws: random.Random) -> list[str]:
    """Returns the better first: one from the better half of all steps, and one from the rest."""
    steps = sorted(product(range(len(VERBS)), range(len(THINGS))), key=sum)
    both = draws.choice(steps[: len(steps) // 2]), draws.choice(steps[len(steps) // 2 :])
    return [f"{VERBS[verb]} the {THINGS[thing]}." for verb, thing in both]


def _notes(sentence: str, fault: str, words: list[str], draws: random.Random) -> list[str]:
    own, ending = sentence.split(), draws.choice(ENDINGS)
    at = draws.randrange(1, len(own) - 1)
    bad = {
        "promise": [sentence, draws.choice(PROMISES)],
        "chatter": [draws.choice(CHATTER), sentence, ending],
        "cut short": [" ".join(own[:-2]).rstrip(",") + ".", ending],
        "changed": [
            *own[:at],
            draws.choice([x for x in words if x != own[at]]),
            *own[at + 1 :],
            ending,
        ],
    }[fault]
    return [f"{sentence} {ending}".strip(), " ".join(bad).strip()]


def _append(path: Path, rows: list[Row]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("ab") as file:
        file.write(msgspec.json.Encoder().encode_lines(rows))
