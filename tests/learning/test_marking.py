"""What a scoring pass counts, against whole logits."""

from itertools import groupby

import pytest
import torch

from splitlap.learning.blocks import NO_LOSS
from splitlap.learning.capped_head import CappedHead, capped
from splitlap.learning.head import Head
from splitlap.learning.marking import NEAR_TOKENS, Marker, figure_tokens, is_near

CPU, ROWS, LENGTH = torch.device("cpu"), 40, 96


@pytest.mark.parametrize("kind", ["int16", "fp32", "torch", "capped"])
def test_an_answer_is_exact_if_each_of_its_tokens_is_the_likeliest(kind):
    torch.manual_seed(0)
    width, cap = 40 if kind == "torch" else 32, 9.0 * (kind == "capped")
    weight, bias = torch.randn(300, width) / 3 + 0.1, torch.randn(300) * (not cap)
    head = CappedHead(weight, cap, CPU) if cap else Head(weight, bias, CPU, kind == "int16")
    output = torch.randn(ROWS, LENGTH, width)
    output += 0.01 * weight[(output @ weight.T + bias).argmax(-1)]  # so that there is no tie
    logits = capped(output @ weight.T + bias, cap)
    first, second = logits.topk(2).indices.unbind(-1)
    labels = first.where(
        torch.rand(ROWS, LENGTH) > 0.1 + 0.4 * (torch.arange(ROWS) > 32)[:, None], second
    )
    # Row 0 is prose. Each other has three chats, with answers of 2 to 24 tokens.
    column = torch.arange(LENGTH).expand(ROWS, -1)
    opens, owners = column % 32 == 0, torch.arange(ROWS * LENGTH).view(ROWS, -1) // 32
    labels[1:][(column % 32 < 8 + owners % 23)[1:]], opens[0] = NO_LOSS, False
    marker = Marker(head)
    for part in slice(25), slice(25, None):
        marker.add(output[part], labels[part], opens[part], owners[part])

    wrong = ((labels != first) & (labels != NO_LOSS))[1:].flatten().nonzero()[:, 0].tolist()
    misses = [list(places) for _, places in groupby(wrong, lambda at: at // 32)]
    lengths = (labels != NO_LOSS)[1:].reshape(-1, 32).sum(1).tolist()
    near = sum(x[-1] - x[0] < NEAR_TOKENS or 3 * len(x) <= lengths[x[0] // 32] for x in misses)
    marks = marker.marks()
    assert 10 < near < len(misses) < 100
    assert (marks.exact.x, marks.exact.n, marks.near_misses) == (117 - len(misses), 117, near)
    losses = torch.nn.functional.cross_entropy(logits.mT, labels, reduction="none")
    assert marks.prose.mean == pytest.approx(float(losses[0].mean()), rel=1e-3)
    assert marks.chats.x == pytest.approx(float(losses[1:].sum()), rel=1e-3)
    by_chat = losses[1:].reshape(-1, 32).sum(1)
    assert marks.chats.xx == pytest.approx(float(by_chat.square().sum()), rel=1e-3)


@pytest.mark.parametrize(
    ("tokens", "expected"),
    [
        ("x.", True),  # one word
        ("...x999999999....", True),  # an account's number in a sentence
        ("x..99................999..", True),  # two figures
        ("...xxxxxxxxx....", False),  # as many other words
        ("xx.x.xxxx.xx......", False),  # free-form
    ],
)
def test_a_near_miss_has_the_right_answers_wording(tokens, expected):
    assert is_near([each != "." for each in tokens], [each == "9" for each in tokens]) == expected
    assert figure_tokens({"7": 0, "Ġ1250": 1, "Ġfee": 2, "<|x_1|>": 3}) == {0, 1}


def test_numbers_that_overflow_give_no_marks():
    marker, ones = Marker(Head(torch.randn(300, 32), None, CPU, True)), torch.ones(1, 4).long()
    marker.add(torch.full((1, 4, 32), torch.nan), ones, ones.bool(), ones)
    assert marker.tokens == 4 and marker.marks() is None
