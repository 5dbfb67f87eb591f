import pytest
import torch
from tiny_models import relative_error

from splitlap.learning import fused_head
from splitlap.learning.head import Head

CPU = torch.device("cpu")


def compare(tokens, vocabulary, width, allow_bf16, sharpness=3.0):
    torch.manual_seed(0)
    # The large common row is what pretrained heads have, and what plain bf16 cannot bear.
    weight = torch.randn(vocabulary, width) * sharpness / width**0.5 + 5 * torch.randn(width)
    bias, hidden = torch.randn(vocabulary), torch.randn(tokens, width)
    labels = torch.randint(vocabulary, (tokens,))
    head = Head(weight, bias, CPU, allow_bf16)
    losses, gradient = head.loss(hidden, labels)

    exact = hidden.double().requires_grad_()
    logits = exact @ weight.double().T + bias
    true = torch.nn.functional.cross_entropy(logits, labels, reduction="none")
    true.sum().backward()
    assert gradient.norm(dim=1).max() <= head.gradient_limit
    return max(relative_error(losses, true.detach()), relative_error(gradient, exact.grad))


@pytest.mark.parametrize("threads", [1, 3], indirect=True)
@pytest.mark.parametrize("allow_bf16", [False, True])
@pytest.mark.parametrize(
    "sizes", [(1, 7, 16), (64, 128, 32), (65, 129, 48), (450, 5000, 128), (9, 4097, 20)]
)
def test_loss_and_gradient_are_those_of_cross_entropy(sizes, allow_bf16, threads):
    assert compare(*sizes, allow_bf16) < (0.01 if allow_bf16 else 1e-5)


@pytest.mark.parametrize("allow_bf16", [False, True])
def test_logits_in_the_hundreds_do_not_overflow(allow_bf16):
    assert compare(200, 5000, 32, allow_bf16, sharpness=100) < (0.05 if allow_bf16 else 1e-4)


@pytest.mark.parametrize("allow_bf16", [False, True])
def test_one_tokens_nan_stays_with_that_token(allow_bf16):
    head = Head(torch.randn(300, 32), None, CPU, allow_bf16)
    hidden = torch.randn(5, 32)
    clean, _ = head.expected(hidden)
    hidden[0] = torch.nan
    spoilt, _ = head.expected(hidden)
    assert torch.equal(spoilt[1:], clean[1:])
    assert not head.loss(hidden, torch.zeros(5, dtype=torch.long))[0][0].isfinite()


def test_without_a_compiler_the_head_is_computed_in_fp32(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setattr(fused_head, "library", fused_head.library.__wrapped__)
    monkeypatch.setattr(fused_head, "compiled", fused_head.compiled.__wrapped__)
    assert compare(10, 300, 32, allow_bf16=True) < 1e-5
