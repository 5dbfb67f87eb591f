"""The kernels that stand in for a layer's elementwise work, against each family's own code."""

from importlib import import_module
from unittest.mock import Mock

import pytest
import torch
from current_families import LINEAR, TEXT_ONLY
from tiny_models import GROUPED, RELATIVES, job_for, moved_weights, relative_error, write_model

from splitlap.learning import fusion
from splitlap.learning.blocks import ServerBlock
from splitlap.learning.fusion import DeferredActivation, fused, fusing
from splitlap.learning.kernels import rowwise, wide
from splitlap.learning.kernels.fused_head import instruction_sets

FAMILIES = RELATIVES | TEXT_ONLY | {"qwen3_5_text": LINEAR, "phi": {"qk_layernorm": True}}


@pytest.fixture(params=instruction_sets()[:2], ids=lambda flags: flags[-1])
def kernels(request, monkeypatch):
    if (built := rowwise.built(request.param)) is None:
        pytest.skip("needs a C compiler")
    watched = Mock(wraps=built)
    monkeypatch.setattr(rowwise, "library", lambda: watched)
    return watched


def code_of(family):
    return import_module(f"transformers.models.{family}.modeling_{family}")


def with_gradient(function, inputs):
    outputs = function(leaf := inputs.detach().requires_grad_())
    gradient = torch.randn(outputs.shape, generator=torch.Generator())
    return torch.cat(
        [outputs.detach().ravel(), *torch.autograd.grad(outputs, leaf, gradient)[0].view(1, -1)]
    )


@pytest.mark.parametrize(
    "use",
    [
        lambda y, x: x * y,
        lambda y, x: y * x * x,
        lambda y, x: y * y,
        lambda y, x: 2 * y + y * x[0],
        lambda y, x: torch.cat([y[1:] ** 2, y.view(y.shape)]),
    ],
)
def test_a_layer_may_do_anything_with_a_deferred_activation(use):
    x, plain = torch.randn(3, 4), torch.nn.SiLU()
    assert torch.equal(use(DeferredActivation(plain, wide.SILU)(x), x), use(plain(x), x))


@pytest.mark.parametrize(
    ("family", "angles", "cut", "rest", "sweeps"),
    [
        ("llama", 20, 20, slice(20, 20), 4),
        ("gpt_neox", 6, 20, slice(20, 20), 4),
        ("phi", 12, 12, slice(12, 20), 4),
        ("phi", 12, 12, slice(4, 12), 4),
        ("cohere", 20, 20, slice(20, 20), 0),  # which turns neighbours
    ],
)
def test_a_rotation_is_the_familys_own(family, angles, cut, rest, sweeps, kernels):
    code, (cos, sin) = code_of(family), torch.randn(2, 1, 5, angles)
    fusion._divert_rotation(code)

    def rotated(inputs):
        heads = [(inputs * scale).view(2, 5, 3, 20).transpose(1, 2) for scale in (1, 2)]
        turned = code.apply_rotary_pos_emb(*(x[..., :cut] for x in heads), cos, sin)
        both = zip(turned, heads, strict=True)
        return torch.stack([torch.cat((own, x[..., rest]), dim=-1) for own, x in both])

    kernels.reset_mock()
    true = with_gradient(rotated, inputs := torch.randn(2, 5, 60))
    with fusing():
        assert relative_error(with_gradient(rotated, inputs), true) < 1e-6
    assert kernels.rotate.call_count == sweeps


@pytest.mark.usefixtures("kernels")
@pytest.mark.parametrize("family", ["llama", "gemma3", "olmo2"])
def test_a_norm_is_the_familys_own(family):
    norm = getattr(code_of(family), f"{family.title()}RMSNorm")(37, 0.1).requires_grad_(False)
    norm.weight.normal_()
    kernel, inputs = fused(norm), torch.randn(2, 5, 37)
    assert kernel is not norm
    assert relative_error(with_gradient(kernel, inputs), with_gradient(norm, inputs)) < 1e-6


@pytest.mark.usefixtures("kernels")
def test_a_layer_norm_is_torchs():
    norm = torch.nn.LayerNorm(37, 0.1).requires_grad_(False)
    norm.weight.normal_(), norm.bias.normal_()
    kernel, inputs = fused(norm), 3 + torch.randn(2, 5, 37)
    assert kernel is not norm
    assert relative_error(with_gradient(kernel, inputs), with_gradient(norm, inputs)) < 1e-6


def test_a_norm_that_only_has_the_name_is_left_alone():
    norm = type("CentredRMSNorm", (torch.nn.LayerNorm,), {})(8)
    assert fused(norm) is norm


@pytest.mark.skipif(wide.library(torch.int16) is None, reason="needs a C compiler and AVX2")
@pytest.mark.parametrize("family", FAMILIES)
def test_fused_layers_of_any_family_agree_with_its_own_in_fp32(family, tmp_path, monkeypatch):
    settings = GROUPED | FAMILIES[family]
    settings |= {key: 32 for key in settings if key.endswith(("_size", "_dim"))}
    settings |= {key: 32 for key in settings if key.startswith("linear_num")}
    job = job_for(write_model(tmp_path, family, hidden_size=64, **settings))
    exact, weights = ServerBlock(tmp_path, job), moved_weights(tmp_path, job)[1]
    monkeypatch.setattr("splitlap.learning.blocks.layer_precision", lambda *_: (torch.int16, ()))
    inputs, gradient = torch.randn(2, 2, 11, 64)
    graphs = [block.trace(weights, inputs) for block in (ServerBlock(tmp_path, job).twin(), exact)]
    got, true = ((graph.outputs.detach(), *graph.backward(gradient, True)) for graph in graphs)
    assert max(map(relative_error, got, true)) < 2e-3
