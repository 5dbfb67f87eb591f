"""Every build of wide.c and causal.c that this processor can run, against torch in fp64."""

import shutil
from functools import partial

import pytest
import torch
from tiny_models import relative_error

from splitlap.learning.kernels import builds, causal, loader, wide
from splitlap.learning.kernels.fused_head import instruction_sets
from splitlap.learning.kernels.loader import compiled

TOLERANCES = {torch.int16: 1e-3, torch.int8: 0.015}
each_build = partial(pytest.fixture, params=instruction_sets(), ids=lambda flags: flags[-1])


def use(module, kernels, monkeypatch):
    if kernels is None:
        pytest.skip("needs a C compiler")
    monkeypatch.setattr(module, "library", lambda *_: kernels)


@pytest.fixture(params=TOLERANCES, ids=str)
def dtype(request):
    return request.param


@each_build()
def wide_build(request, dtype, monkeypatch):
    if request.param in (builds.AVX2, builds.AVX512):  # whose sums of bytes must fit int16
        monkeypatch.setitem(TOLERANCES, torch.int8, 0.019)
    use(wide, wide.built(request.param, dtype), monkeypatch)


@each_build()
def causal_build(request, monkeypatch):
    use(causal, causal.built(request.param), monkeypatch)


def results(function, tensors, gradient):
    leaves = [tensor.detach().requires_grad_() for tensor in tensors]
    outputs = function(*leaves)
    return outputs.detach(), *torch.autograd.grad(outputs, leaves, gradient)


def layer(tokens, inputs, outputs, rank):
    torch.manual_seed(0)
    trained = torch.randn(tokens, inputs), torch.randn(rank, inputs), torch.randn(outputs, rank)
    return trained, torch.randn(outputs, inputs), torch.randn(outputs), torch.randn(tokens, outputs)


def projected(dtype, trained, weight, bias, gradient):
    frozen = wide.Frozen(weight, dtype)
    return results(lambda *leaves: wide.project(*leaves, frozen, bias), trained, gradient)


def assert_projects(dtype, trained, weight, bias, gradient, with_pair=True):
    def reference(x, down, up):
        return x @ weight.double().T + bias + x @ down.T @ up.T

    true = results(reference, [each.double() for each in trained], gradient.double())
    errors = [*map(relative_error, projected(dtype, trained, weight, bias, gradient), true)]
    assert max(errors[:2]) < TOLERANCES[dtype]
    if with_pair:  # in bytes, its gradients are rounded twice as often
        assert max(errors[2:]) < TOLERANCES[dtype] * (2 if dtype == torch.int8 else 1)


@pytest.mark.usefixtures("wide_build", "threads")
@pytest.mark.parametrize("threads", [1, 3], indirect=True)
@pytest.mark.parametrize("sizes", [(1, 1, 1, 1), (13, 65, 3, 4), (530, 5, 33, 20), (70, 2, 3, 144)])
def test_a_projection_and_its_gradients_are_torchs(sizes, dtype):
    tokens, inputs, outputs, rank = sizes
    deep = wide.DEEP[dtype]
    (x, down, up), *rest = layer(tokens, inputs * deep, outputs * deep, rank)
    assert_projects(dtype, (x, 0.05 * down, up), *rest)


@pytest.mark.usefixtures("wide_build")
@pytest.mark.parametrize("filled", [1, 8, 1024])
def test_no_sum_overflows_where_a_token_lines_up_with_the_weight(filled, dtype):
    (_, down, up), _, bias, _ = layer(8, 1024, 1024, 4)
    weight = torch.zeros(1024, 1024)
    weight[:filled, :filled] = -1
    tokens = torch.cat([weight[:1], -weight[:1]])
    assert_projects(dtype, (tokens, 0 * down, up), weight, bias, tokens, with_pair=False)


@pytest.mark.usefixtures("wide_build")
@pytest.mark.parametrize("rank", [1, 3, 256])
def test_no_sum_overflows_where_the_tokens_are_the_weights_own_rows_and_columns(rank, dtype):
    (_, down, up), _, bias, _ = layer(8, 256, 256, 4)
    weight = torch.randn(256, rank) @ torch.randn(rank, 256)
    outputs, d_x, _, _ = projected(dtype, (weight, 0 * down, up), weight, bias, weight.T)
    for got, true in (outputs - bias, weight @ weight.T), (d_x, weight.T @ weight):
        assert (got - true).abs().max() < 2 * TOLERANCES[dtype] * true.max()


@pytest.mark.usefixtures("wide_build")
@pytest.mark.parametrize("stored", [torch.float16, torch.bfloat16, torch.float64], ids=str)
def test_a_weight_is_held_once_however_it_is_stored_and_its_rows_differ(stored, dtype):
    trained, weight, bias, gradient = layer(20, 192, 128, 4)
    weight[3], weight[70] = 0, 8 * weight[70]
    weight = weight.to(stored).T.contiguous().T
    assert wide.Frozen(weight, dtype).tiles.nbytes == weight.numel() * dtype.itemsize
    x, down, up = trained
    outputs, d_x, _, _ = projected(dtype, (x, 0 * down, up), weight, bias, gradient)
    true = x @ weight.float().T + bias
    assert relative_error(outputs[:, 71:], true[:, 71:]) < TOLERANCES[dtype]
    assert relative_error(d_x, gradient @ weight.float()) < TOLERANCES[dtype]


@pytest.mark.usefixtures("wide_build")
def test_a_token_is_rounded_apart_from_the_others(dtype):
    (x, down, up), weight, bias, gradient = layer(6, 64, 64, 4)
    before = projected(dtype, (x, down, up), weight, bias, gradient)[0]
    x[0], x[1], x[2, 5], x[3, 5] = 0, 1e30 * x[1], torch.nan, torch.inf
    after = projected(dtype, (x, 0 * down, up), weight, bias, gradient)[0]
    assert torch.equal(after[0], bias) and after[1].isfinite().all()
    assert after[2:4].isnan().all()
    assert torch.equal(projected(dtype, (x, down, up), weight, bias, gradient)[0][4:], before[4:])


@pytest.mark.usefixtures("wide_build")
def test_a_few_loud_tokens_do_not_drown_the_pairs_gradient_of_the_others(dtype):
    (x, down, up), weight, bias, gradient = layer(512, 128, 128, 64)
    gradient[::100] *= 30
    gradient[200:400] = 0
    assert_projects(dtype, (x, 0.05 * down, 0.1 * up), weight, bias, gradient)


@pytest.mark.usefixtures("wide_build", "threads")
@pytest.mark.parametrize("threads", [1], indirect=True)
def test_a_projection_does_not_depend_on_the_number_of_threads(dtype):
    inputs = layer(70, 2112, 448, 4)
    alone = projected(dtype, *inputs)
    torch.set_num_threads(3)
    assert all(map(torch.equal, alone, projected(dtype, *inputs)))


ACTIVATIONS = {
    wide.SILU: torch.nn.SiLU(),
    wide.GELU: torch.nn.GELU(),
    wide.GELU_TANH: torch.nn.GELU("tanh"),
}


@pytest.mark.usefixtures("wide_build")
@pytest.mark.parametrize("curve", ACTIVATIONS)
@pytest.mark.parametrize("gated", [False, True])
def test_an_activation_inside_a_projection_is_torchs(gated, curve, dtype):
    (x, down, up), weight, bias, gradient = layer(13, 33 * wide.DEEP[dtype], 64, 4)
    x[0] *= 300
    tensors = [2 * x, 0.05 * down, up, *[torch.randn_like(x)] * gated]

    def fused(x, down, up, factor=None):
        return wide.project(x, down, up, wide.Frozen(weight, dtype), bias, curve, factor)

    def reference(x, down, up, factor=1):
        return ACTIVATIONS[curve](x) * factor @ (weight + up @ down).T + bias

    got = results(fused, tensors, gradient)
    true = results(reference, [each.double() for each in tensors], gradient.double())
    assert max(map(relative_error, got, true)) < 1.5 * TOLERANCES[dtype]  # slopes are rounded too
    assert relative_error(got[0][1:], true[0][1:]) < TOLERANCES[dtype]


@pytest.mark.usefixtures("wide_build")
def test_projections_of_one_tensor_share_its_counts_until_it_changes(dtype):
    (x, down, up), weight, bias, _ = layer(6, 64, 64, 4)
    rest = down.requires_grad_(), up, wide.Frozen(weight, dtype), bias
    first, second = wide.project(x, *rest), wide.project(x, *rest)
    assert torch.equal(first, second)
    assert first.grad_fn.saved_tensors[3] is second.grad_fn.saved_tensors[3]
    assert torch.equal(wide.project(x.add_(1), *rest), wide.project(x.clone(), *rest))


@pytest.mark.usefixtures("causal_build", "threads")
@pytest.mark.parametrize("threads", [1, 3], indirect=True)
@pytest.mark.parametrize("sizes", [(2, 16, 1), (32, 64, 4), (77, 48, 2), (130, 80, 4)])
@pytest.mark.parametrize(("may_round", "tolerance"), [(False, 1e-5), (True, 0.015)])
def test_attention_and_its_gradients_are_torchs(sizes, may_round, tolerance, monkeypatch):
    monkeypatch.setattr(causal, "is_amd", lambda: True)  # or only AMD's would test bf16
    monkeypatch.setattr(causal, "halved_library", causal.halved_library.__wrapped__)
    length, width, key_heads = sizes
    torch.manual_seed(0)
    q, k, v = (torch.randn(2, length, n, width).transpose(1, 2) for n in (4, key_heads, key_heads))
    tensors, gradient = (q.contiguous(), k, v), torch.randn(2, length, 4, width)

    def reference(*leaves):
        attend = torch.nn.functional.scaled_dot_product_attention
        return attend(*leaves, is_causal=True, scale=0.3, enable_gqa=True).transpose(1, 2)

    assert causal.suits(*tensors)
    got = results(lambda *leaves: causal.attend(*leaves, 0.3, may_round), tensors, gradient)
    true = results(reference, [each.double() for each in tensors], gradient.double())
    assert max(map(relative_error, got, true)) < tolerance


@pytest.fixture
def word(tmp_path, monkeypatch):
    (tmp_path / "word.c").write_text('int letter(int i) { return "whole"[i]; }')
    monkeypatch.setattr(builds, "SOURCES", tmp_path)
    monkeypatch.setitem(builds.KERNELS, "word", builds.Kernel((), []))
    return "word"


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
@pytest.mark.parametrize(
    "damage",
    [lambda _: b"", lambda data: data[:5000], lambda data: data.replace(b"whole", b"wrong")],
    ids=["empty", "truncated", "altered"],
)
def test_a_damaged_library_in_the_cache_is_built_again(damage, word, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "first"))
    compiled.__wrapped__(word)
    [built] = (tmp_path / "first" / "splitlap").iterdir()
    # Elsewhere, since a process never reads a path that it has loaded before.
    damaged = tmp_path / "second" / "splitlap" / built.name
    damaged.parent.mkdir(parents=True)
    damaged.write_bytes(damage(built.read_bytes()))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "second"))
    assert compiled.__wrapped__(word).letter(1) == ord("h")
    healed = damaged.stat().st_ino
    compiled.__wrapped__(word)
    assert damaged.stat().st_ino == healed


@pytest.mark.skipif(not shutil.which("cc"), reason="needs a C compiler")
def test_a_wheels_library_that_this_machine_cannot_load_is_built_here(word, tmp_path, monkeypatch):
    """It needs a symbol that is not here, as one built with a newer glibc does."""
    (tmp_path / "newer.c").write_text("extern int absent; int *needed = &absent;")
    builds.build(word, (str(tmp_path / "newer.c"),), tmp_path / builds.file_name(word, ()))
    monkeypatch.setattr(loader, "FROM_WHEEL", tmp_path)
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    assert compiled.__wrapped__(word).letter(1) == ord("h")


def test_a_user_with_no_home_trains_without_the_kernels(word, monkeypatch):
    for name in ("HOME", "XDG_CACHE_HOME"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setattr("pwd.getpwuid", {}.__getitem__)
    assert compiled.__wrapped__(word) is None
