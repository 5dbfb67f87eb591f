"""A GPU's rounded head agrees with an office's. It is acted out, except with `--device cuda`."""

import pytest
import torch
from tiny_models import relative_error

from splitlap.learning.head import Head, _on_gpu
from splitlap.learning.screening import TripScreen

CPU = torch.device("cpu")
VOCABULARY, WIDTH, TOKENS = 2048, 256, 256


class ActedOut(Head):
    """Does a GPU's arithmetic on the processor."""

    def __init__(self, rows):
        super().__init__(rows, None, CPU, rounded=False)
        self._weight = self._weight.bfloat16()

    def _sweep(self, hidden):
        return _on_gpu(self._weight, self._bias, hidden)


def gpu_head(rows, device):
    return ActedOut(rows) if device == "cpu" else Head(rows, None, torch.device(device), True)


@pytest.mark.parametrize("logit", [10, 20, 40, 80])
def test_the_odds_of_two_likely_tokens_survive_however_large_their_logits(device, logit):
    """Random models have small logits, and trained ones do not."""
    rows = torch.randn(VOCABULARY, WIDTH, generator=torch.manual_seed(0))
    pairs = (rows - rows.mean(0))[: 2 * TOKENS].view(TOKENS, 2, WIDTH)
    hidden = (pairs.pinverse() @ (logit + torch.randn(TOKENS, 2, 1))).squeeze(2)
    true = (hidden @ rows.T).softmax(1) @ (rows - rows.mean(0))
    mean = gpu_head(rows, device).expected(hidden.to(device))[0].cpu()
    assert relative_error(mean - pairs[:, 0], true - pairs[:, 0]) < 0.012


@pytest.mark.parametrize("length", [1, 3])
@pytest.mark.parametrize("apart", [0, 0.01, 0.03, 0.1, 0.2, 0.3, 1])
def test_an_honest_label_fits_however_near_another_row(device, apart, length):
    rows = torch.randn(VOCABULARY, WIDTH, generator=torch.manual_seed(0))
    labels, twins = torch.arange(64).chunk(2)
    rows[labels] *= length
    rows[twins] = rows[labels] + apart * torch.randn(len(labels), WIDTH)
    office, server = Head(rows, None, CPU, rounded=True), gpu_head(rows, device)
    screen, refused = TripScreen(server, 0.01), []
    for logit in 0, 5, 10, 20, 40:
        hidden = logit * rows[labels] / rows[labels].square().sum(1, keepdim=True)
        sent = office.gradient(hidden, labels).to(device)
        expected = server.expected(hidden.to(device))[0]
        refused += [
            (logit, at)
            for at in range(len(labels))
            if not screen.each_fits(sent[at, None], expected[at, None])
        ]
    assert not refused
