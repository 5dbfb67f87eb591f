import msgspec
import pytest
import torch
from tiny_models import relative_error

from splitlap.job import Job
from splitlap.learning.head import Head, allows_16_bits
from splitlap.learning.kernels import draw, fused_head, wide

CPU = torch.device("cpu")
BYTES = 0.012  # the error of a gradient whose weighted sum is of bytes
BUILDS = {flags[-1]: [flags] for flags in fused_head.instruction_sets()} | {"torch": []}


@pytest.fixture(params=BUILDS)
def every_build(request, monkeypatch):
    monkeypatch.setattr(fused_head, "instruction_sets", lambda: BUILDS[request.param])
    if BUILDS[request.param]:
        assert fused_head.fastest(16, True) and fused_head.fastest(16, False)


def compare(tokens, vocabulary, width, rounded, sharpness=3.0):
    torch.manual_seed(0)
    # The large common row is what pretrained heads have, and what 16 bits cannot bear.
    weight = torch.randn(vocabulary, width) * sharpness / width**0.5 + 5 * torch.randn(width)
    bias, hidden = torch.randn(vocabulary), torch.randn(tokens, width)
    labels = torch.randint(vocabulary, (tokens,))
    head = Head(weight, bias, CPU, rounded)
    losses, gradient = head.loss(hidden, labels)

    exact = hidden.double().requires_grad_()
    logits = exact @ weight.double().T + bias
    true = torch.nn.functional.cross_entropy(logits, labels, reduction="none")
    true.sum().backward()
    assert gradient.norm(dim=1).max() <= head.gradient_limit
    return relative_error(losses, true.detach()), relative_error(gradient, exact.grad)


@pytest.mark.parametrize("threads", [1, 3], indirect=True)
@pytest.mark.parametrize("rounded", [False, True])
@pytest.mark.parametrize(
    "sizes", [(1, 7, 16), (64, 128, 32), (65, 129, 48), (450, 5000, 128), (9, 4097, 20)]
)
def test_loss_and_gradient_are_those_of_cross_entropy(sizes, rounded, threads, every_build):
    loss, gradient = compare(*sizes, rounded)
    assert loss < (1e-3 if rounded else 1e-5) and gradient < (BYTES if rounded else 1e-5)


@pytest.mark.parametrize("rounded", [False, True])
def test_logits_in_the_hundreds_do_not_overflow(rounded, every_build):
    loss, gradient = compare(200, 5000, 32, rounded, sharpness=100)
    assert loss < (5e-3 if rounded else 1e-4) and gradient < (BYTES if rounded else 1e-4)


def test_a_token_that_is_certain_has_no_gradient(every_build):
    torch.manual_seed(0)
    weight, labels = torch.randn(300, 64), torch.arange(300)
    _, gradient = Head(weight, None, CPU, rounded=True).loss(3 * weight, labels)
    assert gradient.norm() < 1e-4 * weight.norm()


def test_rows_too_unlikely_for_a_byte_still_count_on_average(every_build):
    torch.manual_seed(0)
    weight, bias = torch.randn(128, 16), torch.full((128,), -8.0)
    weight[0, 0], weight[1:, 0], bias[0] = 9, -1, 0
    hidden = 0.03 * torch.randn(2000, 16)
    means = [Head(weight, bias, CPU, each).expected(hidden)[0][:, 0] for each in (True, False)]
    assert (means[0] - means[1]).mean().abs() < 0.002


@pytest.fixture
def drawing_head(every_build, monkeypatch):
    monkeypatch.setattr("splitlap.learning.head.FEWEST_ROWS_TO_DRAW", 0)
    if not (builds := fused_head.instruction_sets()):
        pytest.skip("only a kernel draws")
    monkeypatch.setattr(draw, "library", lambda: draw.built(builds[-1]))
    monkeypatch.setattr(wide, "library", lambda dtype: wide.built(builds[-1], dtype))
    torch.manual_seed(0)
    head = Head(weight := torch.randn(3000, 64), torch.randn(3000), CPU, rounded=True)
    head.prepare_estimates()
    return head, weight


@pytest.mark.parametrize("roughness", [1, 0.7])
def test_an_estimate_is_near_the_sweep_and_has_no_bias(drawing_head, roughness):
    head, hidden = drawing_head[0], 0.3 * torch.randn(8, 64)
    head._estimator._rough.units *= roughness
    estimates = head.estimate((hidden * (1 + 1e-5 * torch.randn(400, 8, 64))).flatten(0, 1))
    errors = estimates.view(400, 8, 64) - head.expected(hidden)[0]
    row = head.mean_square**0.5
    assert 0.003 * row < errors.norm(dim=2).mean() < 0.06 * row
    assert errors.mean(0).norm(dim=1).max() < 0.007 * row


def test_an_estimate_leaves_a_certain_token_no_gradient_and_a_nan_with_its_token(drawing_head):
    head, hidden = drawing_head[0], 3 * drawing_head[1][:50]
    hidden[0, 5], hidden[1, 5] = torch.nan, torch.inf
    means = head.estimate(hidden)
    assert means[:2].isnan().all() and relative_error(means[2:], head.rows(range(2, 50))) < 1e-4


def test_every_build_rounds_alike_so_that_unlike_machines_drafts_cancel(monkeypatch):
    torch.manual_seed(0)
    weight, hidden, means = torch.randn(300, 64), 0.3 * torch.randn(100, 64), []
    for build in filter(None, BUILDS.values()):
        monkeypatch.setattr(fused_head, "instruction_sets", build.copy)
        means.append(Head(weight, None, CPU, rounded=True).expected(hidden)[0])
    assert all(relative_error(mean, means[0]) < 5e-4 for mean in means)


@pytest.mark.parametrize("rounded", [False, True])
def test_one_tokens_nan_stays_with_that_token(rounded, every_build):
    head = Head(torch.randn(300, 32), None, CPU, rounded)
    hidden = torch.randn(5, 32)
    clean, _ = head.expected(hidden)
    hidden[0] = torch.nan
    spoilt, _ = head.expected(hidden)
    assert torch.equal(spoilt[1:], clean[1:])
    assert not head.loss(hidden, torch.zeros(5, dtype=torch.long))[0][0].isfinite()


@pytest.mark.parametrize("row", [torch.ones(2048), torch.eye(2048)[0], torch.zeros(2048)])
def test_the_largest_possible_integer_sums_do_not_overflow(row, every_build):
    # Every row of a chunk is the longest, is as likely as the others, and points along the token.
    weight = torch.cat([row.expand(128, -1), -row.expand(128, -1)])
    hidden = torch.stack([20 * row, -20 * row, 0 * row])
    mean, _ = Head(weight, None, CPU, rounded=True).expected(hidden)
    torch.testing.assert_close(mean, hidden / 20, atol=1e-3, rtol=0)


@pytest.mark.parametrize(
    ("precision", "wire", "allowed"),
    [("auto", {}, True), ("auto", {"codec": "fp32"}, False), ("fp32", {}, False)],
)
def test_any_processor_may_round_unless_the_job_asks_for_fp32(precision, wire, allowed):
    job = msgspec.convert({"model": {"name": "any", "precision": precision}, "wire": wire}, Job)
    assert allows_16_bits(job, CPU) == allowed


def test_processors_that_share_a_cache_get_a_library_each():
    builds = fused_head.instruction_sets()
    assert len({fused_head.library(True, flags)._name for flags in builds}) == len(builds)


def test_without_a_compiler_the_head_is_computed_in_fp32(monkeypatch, tmp_path):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setattr(fused_head, "library", fused_head.library.__wrapped__)
    monkeypatch.setattr(fused_head.team, "compiled", fused_head.team.compiled.__wrapped__)
    assert max(compare(10, 300, 32, rounded=True)) < 1e-5


@pytest.mark.parametrize("moved", [0.003, 0.3, 3])
def test_an_anchors_estimate_errs_by_a_small_share_of_its_drift_however_far(drawing_head, moved):
    head, taught = drawing_head[0], 0.5 * torch.randn(200, 64)
    hidden = taught + moved * torch.randn(200, 64)
    exact = Head(drawing_head[1], head._bias[:3000], CPU, rounded=False)
    assert relative_error(head.drift_from(hidden, taught), exact.drift_from(hidden, taught)) < 0.05
    assert not head.drift_from(taught, taught).any()
