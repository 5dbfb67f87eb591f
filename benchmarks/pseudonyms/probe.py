"""Fits records/pseudonyms/probe.npy: one linear unit on the detector's hidden states.

    python -m benchmarks.pseudonyms.probe OPINIONS.jsonl.gz

It learns which words are used as names from notes_tuning.txt and questions_tuning.txt, each line
many times with other names in it, and from edited prose, where capitals tell. A short text that
opens with a noun looks like a note that opens with its client, so it also reads scraps of that
prose. A fifth is first left out and scored.
"""

import gzip
import json
import random
import re
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import torch

from benchmarks.pseudonyms.detection import TITLES, Marked, read_notes
from splitlap.records.pseudonyms import detector, words

COPIES, WINDOWS_OF_PROSE, SCRAPS, DECAY = 12, 900, 1500, 1e-3
# A noun with a few words after it, such as "price of the land".
SCRAP = re.compile(r"\b(?:the|an?|its|such) ([a-z]{3,}(?: [a-z]+){1,6} [a-z]{4,})\b")
NAMED_SCRAP = re.compile(r"\b((?:[a-z]+ ){2,4})([A-Z][a-z]+)((?: [a-z]+){2,4})\b")


def renamed(note: Marked, draw: random.Random, pools: list[list[str]]) -> Marked:
    """Every other name is also an ordinary word, since those are the ones that get missed."""
    pieces, done = Marked(""), 0
    spans = sorted([*note.targets, *note.others, *note.excused])
    for start, end in spans:
        pieces.text += note.text[done:start]
        said, done, at = note.text[start:end], end, len(pieces.text)
        if (start, end) in note.targets:
            titles = [word for word in said.split() if word.lower() in TITLES]
            own = [
                draw.choice(*draw.choices(pools, (4, 4, 1, 1))) for _ in range(draw.randint(1, 2))
            ]
            said = " ".join(titles + own)
        pieces.text += said
        (pieces.targets if (start, end) in note.targets else pieces.excused).append(
            (at, len(pieces.text))
        )
    pieces.text += note.text[done:]
    return pieces


def joined(notes: list[Marked]) -> Marked:
    whole = Marked("")
    for note in notes:
        at = len(whole.text)
        whole.targets += [(at + start, at + end) for start, end in note.targets]
        whole.excused += [(at + start, at + end) for start, end in note.excused + note.others]
        whole.text += f"{note.text}\n"
    return whole


def examples(read: detector.Reader, each: Marked | str) -> tuple[torch.Tensor, torch.Tensor]:
    """In prose, a capital and the model's word make a name, and lower case makes none."""
    text = each if isinstance(each, str) else each.text
    found = read(text, False)
    labels = {}
    for at, (start, person) in enumerate(zip(found.starts, found.chances[:, 1], strict=True)):
        if not (word := words.WORD.match(text, start)) or word[0].lower() in TITLES:
            continue
        if isinstance(each, str):
            if word[0].istitle() and person > 0.9:
                labels[at] = 1.0
            elif word[0].islower() and word[0] not in words.NEVER:
                labels[at] = 0.0
        elif not any(a <= start < b for a, b in each.excused):
            labels[at] = float(any(a <= start < b for a, b in each.targets))
    return found.states[list(labels)].half(), torch.tensor(list(labels.values()))


def fit(parts: list[tuple[torch.Tensor, ...]], decay: float = DECAY) -> torch.Tensor:
    """Logistic regression on states, labels and any emphasis. The last weight is the bias."""
    states, *targets = (torch.cat(column).float() for column in zip(*parts, strict=True))
    weights = torch.zeros(states.shape[1] + 1, requires_grad=True)
    optimizer = torch.optim.LBFGS([weights], max_iter=120, line_search_fn="strong_wolfe")

    def loss() -> torch.Tensor:
        optimizer.zero_grad()
        logits = states @ weights[:-1] + weights[-1]
        value = torch.nn.functional.binary_cross_entropy_with_logits(logits, *targets)
        (value := value + decay * weights[:-1].square().sum()).backward()
        return value

    optimizer.step(loss)
    return weights.detach()


def is_person(before: str, name: str, _: str) -> bool:
    key, is_led = name.lower(), before.split()[-1] in words.DETERMINERS | {"in", "at", "of"}
    is_other = words.is_common(key) or key in words.regions()
    return key in words.names_of(words.ENGLISH) and not (is_other or is_led)


def material(corpus: Path) -> list[tuple[int, Marked | str]]:
    """Each with its fold."""
    draw = random.Random(1)
    notes = read_notes(Path(__file__).with_name("notes_tuning.txt"), lower=False)
    names = sorted(filter(str.isalpha, words.names_of(None)))
    texts = [json.loads(line)["text"] for line in gzip.decompress(corpus.read_bytes()).splitlines()]
    nouns = set(re.findall(r"\b(?:the|a) ([a-z]{3,7})\b", " ".join(texts[:300])))
    plain = sorted(set(filter(words.is_common, nouns)) - words.NEVER - words.ROLES - words.LEGAL)
    english = sorted(words.names_of(words.ENGLISH))
    either = [name for name in english if words.is_common(name) and name not in words.NEVER]
    pools = [names, either, english, plain]
    found: list[tuple[int, Marked | str]] = []
    for fold in range(5):
        own = notes[fold::5]
        found += [(fold, joined([note])) for note in own]
        copies = [
            renamed(note, draw, pools) for note in draw.sample(own * COPIES, len(own) * COPIES)
        ]
        while copies:
            count = min(len(copies), draw.choice((1, 1, 4)))
            found.append((fold, joined([copies.pop() for _ in range(count)])))
    for number, text in enumerate(draw.sample(texts, WINDOWS_OF_PROSE)):
        found.append((number % 5, draw.choice(list(detector.windows(text)))[1]))
    questions = read_notes(Path(__file__).with_name("questions_tuning.txt"), lower=False)
    for number, each in enumerate(questions):
        copies = [renamed(each, draw, pools) for _ in range(COPIES if each.targets else 2)]
        found += [(number % 5, copy) for copy in (each, *copies)]
    by_noun = defaultdict(list)
    for scrap in SCRAP.findall(" ".join(texts)):
        by_noun[scrap.split()[0]].append(scrap)
    # Half open with a word that is also a name.
    openings = [x for x in either if x in by_noun], sorted(filter(words.is_common, by_noun))
    for number in range(SCRAPS):
        scrap = draw.choice(by_noun[draw.choice(openings[number % 2])])
        found.append((number % 5, Marked(scrap + draw.choice(["", "?", "."]))))
    # As many have a person, or the probe would learn that a short text names nobody.
    named = [x for x in NAMED_SCRAP.findall(" ".join(texts)) if is_person(*x)]
    for number, (before, _, after) in enumerate(draw.choices(named, k=SCRAPS)):
        before, after = draw.choice([(before, after), (before, after), (before, ""), ("", after)])
        name = draw.choice(draw.choice([either, either, english]))
        text = before + name + after + draw.choice(["", "?", "."])
        found.append((number % 5, Marked(text, [(len(before), len(before + name))])))
    return found


def main() -> None:
    torch.set_num_threads(1)
    read, folds = detector.load_reader(None), material(Path(sys.argv[1]))
    with ThreadPoolExecutor(4) as pool:
        parts = list(pool.map(lambda item: examples(read, item[1]), folds))
    torch.set_num_threads(4)
    weights = fit([part for part, (fold, _) in zip(parts, folds, strict=True) if fold])
    left_out = (part for part, (fold, _) in zip(parts, folds, strict=True) if not fold)
    states, labels = (torch.cat(column).float() for column in zip(*left_out, strict=True))
    said = (states @ weights[:-1] + weights[-1]) > 0
    found, harmed = (said[labels == label].float().mean() for label in (1, 0))
    print(f"Left out: {found:.1%} of names' words found, and {harmed:.1%} of other words.")
    np.save(detector.PROBE, fit(parts).numpy())


if __name__ == "__main__":
    main()
