"""Writes records/remark_words.txt, and prints how often it errs on texts left out of a fit.

python -m benchmarks.preferences.remark_words

A word's weight is a linear function of its embedding, so it reaches words that no example has.
"""

import textwrap
from collections import defaultdict
from pathlib import Path

import torch
from torch import Tensor
from torch.nn.functional import binary_cross_entropy_with_logits, normalize
from transformers import AutoModel, AutoTokenizer

from splitlap.records.pseudonyms import words as common
from splitlap.records.remarks import WEIGHTS, words_of

MODEL = "sentence-transformers/all-MiniLM-L6-v2"
CREDIT = f"""\
# Each line has a weight and its words. Over 0 they speak of an answer, and under 0 of a matter.
# Made by benchmarks/preferences/remark_words.py, with {MODEL} (Apache-2.0).
"""
OWN_SHARE, DECAY, FOLDS = 0.5, 0.05, 10
STEPS = 3  # of a weight, to one unit of log odds
LEAST_RARE = 8  # a rare word with less weight is left out, to keep the file small


def examples(name: str) -> list[list[str]]:
    lines = Path(__file__).with_name(name).read_text().splitlines()[1:]
    return [words_of(text) for line in lines for text in line.split(" | ")]


@torch.no_grad()
def embedded(words: list[str]) -> Tensor:
    tokenizer, model = AutoTokenizer.from_pretrained(MODEL), AutoModel.from_pretrained(MODEL)
    means = []
    for at in range(0, len(words), 512):
        batch = tokenizer(words[at : at + 512], padding=True, return_tensors="pt")
        means.append((model(**batch).last_hidden_state * batch.attention_mask[..., None]).sum(1))
    vectors = normalize(torch.cat(means)).double()
    return vectors - vectors.mean(0)


def fitted(counts: Tensor, vectors: Tensor, is_remark: Tensor) -> Tensor:
    """Returns each word's weight. The words that `counts` has come first."""
    own = torch.zeros(counts.shape[1], dtype=torch.double, requires_grad=True)
    shared = torch.zeros(vectors.shape[1], dtype=torch.double, requires_grad=True)
    optimizer = torch.optim.LBFGS([own, shared], max_iter=300, line_search_fn="strong_wolfe")

    def loss() -> Tensor:
        optimizer.zero_grad()
        scores = counts @ (vectors[: len(own)] @ shared + OWN_SHARE * own)
        total = binary_cross_entropy_with_logits(scores, is_remark, reduction="sum")
        total = total + DECAY * (own.square().sum() + shared.square().sum())
        total.backward()  # type: ignore[no-untyped-call]
        return total

    optimizer.step(loss)  # type: ignore[no-untyped-call]
    weights = (vectors @ shared).detach()
    weights[: len(own)] += OWN_SHARE * own.detach()
    return (STEPS * weights).round()


def main() -> None:
    remarks, answers = examples("remarks.txt"), examples("answers.txt")
    seen = sorted({word for text in remarks + answers for word in text})
    frequent = AutoTokenizer.from_pretrained(MODEL).get_vocab().keys() | seen
    listed = Path(common.__file__).with_name("common_words.txt").read_text("utf-8").splitlines()
    names = common.names_of(None)  # such as Amber
    words = seen + sorted({x for line in listed[3:] for x in line.split()} - {*seen} - names)
    texts = [[text.count(word) / len(text) ** 0.5 for word in seen] for text in remarks + answers]
    counts, vectors = torch.tensor(texts).double(), embedded(words)
    is_remark = torch.arange(len(texts)) < len(remarks)
    folds = torch.randperm(len(texts), generator=torch.Generator().manual_seed(0)) % FOLDS
    is_held = torch.zeros_like(is_remark)
    for is_left in (folds == fold for fold in range(FOLDS)):
        weights = fitted(counts[~is_left], vectors, is_remark[~is_left].double())
        is_held[is_left] = counts[is_left] @ weights[: len(seen)] > 0
    print(f"Taught: {(is_remark & ~is_held).sum()} of {len(remarks)} remarks.")
    print(f"Held back: {(~is_remark & is_held).sum()} of {len(answers)} answers.")
    by_weight = defaultdict[int, list[str]](list)
    for word, weight in zip(words, fitted(counts, vectors, is_remark.double()), strict=True):
        if word in frequent or abs(weight) >= LEAST_RARE:
            by_weight[int(weight)].append(word)
    lines = (
        f"{weight} {line}\n"
        for weight in sorted(by_weight.keys() - {0})
        for line in textwrap.wrap(" ".join(sorted(by_weight[weight])), 2000)
    )
    WEIGHTS.write_text(CREDIT + "".join(lines), "utf-8")


if __name__ == "__main__":
    main()
