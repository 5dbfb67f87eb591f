from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from safetensors.torch import load_file, save_file
from tiny_models import (
    FAMILIES,
    LENGTH,
    Unsplit,
    job_for,
    moved_weights,
    random_batch,
    relative_error,
    write_model,
)

from splitlap.job import with_settings
from splitlap.learning import projection
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.learning.kernels import causal, narrow, wide
from splitlap.learning.layout import Learnt
from splitlap.learning.model import initial_weights
from splitlap.learning.precision import allows_bf16, is_delicate
from splitlap.wire.codec import Codec

EXACT = 2e-5
CPU = torch.device("cpu")
DEVICES = ["cpu", "cuda"] if torch.cuda.is_available() else ["cpu"]


def trip(client, server, client_weights, server_weights, input_ids, labels, keep=False):
    activation, tape = client.forward(client_weights, input_ids)
    output, graph = server.forward(server_weights, activation, keep)
    loss, gradient = client.loss(output.cpu(), labels)
    server_gradient, returned = server.backward(
        server_weights, activation, gradient, labels != NO_LOSS, None, graph
    )
    return loss, client.backward(tape, returned.cpu()), server_gradient.cpu()


def assert_same(got, true, tolerance=EXACT):
    assert got[0] == pytest.approx(true[0], rel=tolerance)
    assert relative_error(got[1], true[1]) < tolerance
    assert relative_error(got[2], true[2]) < tolerance


@pytest.mark.parametrize("device", DEVICES)
@pytest.mark.parametrize("adapter", ["lora", "full"])
@pytest.mark.parametrize("family", FAMILIES)
def test_split_gives_the_unsplit_loss_and_gradients(model_folder, family, adapter, device):
    folder = model_folder(family)
    for layers, precision, tolerance in [(1, "fp32", EXACT), (2, "fp32", EXACT), (1, "bf16", 0.05)]:
        job = job_for(folder, adapter=adapter, client_layers=layers, precision=precision)
        blocks = ClientBlock(folder, job), ServerBlock(folder, job, device)
        inputs = *moved_weights(folder, job), *random_batch(0)
        true = Unsplit(folder, job).loss_and_gradients(*inputs)
        for keep in (False, True):
            got = trip(*blocks, *inputs, keep)
            assert got[1].dtype == got[2].dtype == torch.float32
            assert_same(got, true, tolerance)


@pytest.mark.parametrize("adapter", ["lora", "full"])
@pytest.mark.parametrize("family", ["gpt2", "phi"])
def test_the_products_for_large_matrices_agree_too(model_folder, family, adapter, monkeypatch):
    monkeypatch.setattr(projection, "FEWEST_ONEDNN_PRODUCTS", 0)
    folder = model_folder(family)
    job = job_for(folder, adapter=adapter)
    inputs = *moved_weights(folder, job), *random_batch(0)
    got = trip(ClientBlock(folder, job), ServerBlock(folder, job), *inputs)
    assert_same(got, Unsplit(folder, job).loss_and_gradients(*inputs))


@pytest.mark.skipif(narrow.library() is None, reason="needs AVX-512 and a C compiler")
@pytest.mark.parametrize("threads", [1], indirect=True)
@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize(("rank", "way"), [(16, "Project"), (48, "ProjectMerged")])
def test_the_narrow_kernels_agree_too(tmp_path, family, threads, rank, way):
    write_model(tmp_path, family, hidden_size=96, num_attention_heads=2)
    job = job_for(tmp_path, length=80, lora_rank=rank)
    client, server = ClientBlock(tmp_path, job), ServerBlock(tmp_path, job)
    weights, unsplit = moved_weights(tmp_path, job), Unsplit(tmp_path, job)
    for rows, length in [(1, 16), (3, 48), (13, 80)]:
        inputs = *weights, *random_batch(0, rows, length)
        assert_same(trip(client, server, *inputs), unsplit.loss_and_gradients(*inputs))

    _, tape = client.forward(weights[0], inputs[2])
    steps, waiting = set(), [tape.outputs.grad_fn]
    while waiting:
        if (step := waiting.pop()) and step not in steps:
            steps.add(step)
            waiting += [earlier for earlier, _ in step.next_functions]
    assert {f"{way}Backward", "AttendBackward"} <= {step.name() for step in steps}


@pytest.mark.parametrize("family", FAMILIES)
def test_fifty_steps_follow_unsplit_peft_training(model_folder, family):
    folder = model_folder(family)
    job = job_for(folder)
    blocks, unsplit = (ClientBlock(folder, job), ServerBlock(folder, job)), Unsplit(folder, job)
    ours = theirs = initial_weights(folder, job)
    for step in range(50):
        batch = random_batch(step % 3)
        loss, *gradients = trip(*blocks, *ours, *batch)
        true_loss, *true_gradients = unsplit.loss_and_gradients(*theirs, *batch)
        assert loss == pytest.approx(true_loss, rel=1e-4)
        ours = [w - 0.003 * g for w, g in zip(ours, gradients, strict=True)]
        theirs = [w - 0.003 * g for w, g in zip(theirs, true_gradients, strict=True)]
    start = torch.cat(initial_weights(folder, job))
    assert relative_error(torch.cat(ours) - start, torch.cat(theirs) - start) < 1e-3


@pytest.mark.parametrize("adapter", ["lora", "full"])
def test_a_refreshed_gradient_is_autograds_at_the_current_weights(model_folder, adapter):
    folder = model_folder("phi")  # its head has a bias
    job = with_settings(job_for(folder, adapter=adapter), ["train.micro_batch=2"])
    client, server = ClientBlock(folder, job), ServerBlock(folder, job)
    codec = Codec(with_settings(job, ["wire.bits=[6,2,4,4]"]), server.width)
    client_weights, weights = moved_weights(folder, job)
    input_ids, labels = random_batch(0)
    activation, tape = client.forward(client_weights, input_ids)
    decoded = codec.decode(2, codec.encode(2, server.forward(weights, activation)[0]))
    _, stale = client.loss(decoded, labels)

    # Both sides move on, and the client's tape must not follow.
    later = client_weights
    for step in range(1, 11):
        _, *gradients = trip(client, server, later, weights, *random_batch(step))
        later, weights = later - 0.005 * gradients[0], weights - 0.005 * gradients[1]

    _, *true = Unsplit(folder, job).loss_and_gradients(client_weights, weights, input_ids, labels)
    late = weights, activation, stale, labels != NO_LOSS
    refreshed, returned = server.backward(*late, server.expected(decoded))
    assert relative_error(client.backward(tape, returned), true[0]) < EXACT
    assert relative_error(refreshed, true[1]) < EXACT
    assert relative_error(server.backward(*late, None)[0], true[1]) > 1000 * EXACT

    nothing, replayed = server.backward(*late, server.expected(decoded), need_weights=False)
    assert nothing is None
    assert torch.equal(replayed, returned)


@pytest.mark.parametrize("precision", ["fp32", "auto"])
def test_a_micro_batch_with_every_label_takes_a_short_cut(model_folder, precision):
    folder = model_folder("llama")
    job = job_for(folder, precision=precision)
    client, server = ClientBlock(folder, job), ServerBlock(folder, job)
    input_ids, labels = random_batch(0)
    inputs = *moved_weights(folder, job), input_ids, labels.clamp(min=0)
    true = Unsplit(folder, job).loss_and_gradients(*inputs)
    assert_same(trip(client, server, *inputs), true, EXACT if precision == "fp32" else 0.03)

    output = torch.randn(*labels.shape, client.width)
    for each in (labels, inputs[3]):
        assert torch.equal(client.answer(output, each, False), client.loss(output, each)[1])


def test_micro_batches_of_5_and_500_tokens_sum_to_one_batch(model_folder):
    folder = model_folder("llama")
    job = job_for(folder, length=512)
    blocks = ClientBlock(folder, job), ServerBlock(folder, job)
    weights = moved_weights(folder, job)
    input_ids = random_batch(0, length=512)[0]
    labels = input_ids.roll(-1, 1)
    labels[0, 5:] = labels[1, 500:] = NO_LOSS
    short, long = (trip(*blocks, *weights, input_ids[[i]], labels[[i]]) for i in (0, 1))
    true = Unsplit(folder, job).loss_and_gradients(*weights, input_ids, labels)
    assert_same([a + b for a, b in zip(short, long, strict=True)], true)
    assert_same(trip(*blocks, *weights, input_ids[:1, :5], labels[:1, :5]), short)


@pytest.mark.parametrize("precision", ["fp32", "auto"])
def test_a_micro_batch_with_no_label_has_no_gradient(model_folder, precision):
    folder = model_folder("gpt_neox")
    job = job_for(folder, precision=precision)
    client, server = ClientBlock(folder, job), ServerBlock(folder, job)
    client_weights, weights = moved_weights(folder, job)
    labels = torch.full((2, LENGTH), NO_LOSS)
    activation, _ = client.forward(client_weights, random_batch(0)[0])
    output, _ = server.forward(weights, activation)
    loss, gradient = client.loss(output, labels)
    assert loss == 0 and not gradient.any()
    noise = torch.randn_like(gradient)  # what a codec may leave at such positions
    results = server.backward(weights, activation, noise, labels >= 0, server.expected(output))
    assert not any(result.any() for result in results)


@pytest.mark.parametrize("kernel", [False, True])
def test_gradients_survive_huge_attention_scores(tmp_path, kernel, monkeypatch):
    """Small Pythias have them. The reference is computed in fp64."""
    if not kernel:
        monkeypatch.setattr(causal, "library", lambda: None)
    write_model(tmp_path, "gpt2", hidden_size=64, num_attention_heads=2)  # 1/√32 is inexact
    tensors = {k: v.clone() for k, v in load_file(tmp_path / "model.safetensors").items()}
    tensors["transformer.h.1.attn.c_attn.bias"][:64] *= 30
    tensors["transformer.h.1.attn.c_attn.bias"][64:128] *= 3000
    save_file(tensors, tmp_path / "model.safetensors")
    job = job_for(tmp_path, length=17)
    weights, batch = moved_weights(tmp_path, job), random_batch(0, length=17)
    unsplit = Unsplit(tmp_path, job)
    unsplit.model.double()
    true = unsplit.loss_and_gradients(*(flat.double() for flat in weights), *batch)
    got = trip(ClientBlock(tmp_path, job), ServerBlock(tmp_path, job), *weights, *batch)
    assert_same(got, true, 1e-3)


@pytest.mark.parametrize("adapter", ["lora", "full"])
def test_twins_run_other_versions_and_lengths_at_once(model_folder, adapter):
    folder = model_folder("qwen2")
    job = job_for(folder, adapter=adapter)
    server, weights = ServerBlock(folder, job), moved_weights(folder, job)[1]
    inputs = [torch.randn(1, length, server.width) for length in range(2, LENGTH)]

    def gradients(block, version):
        graphs = [block.trace(version, each) for each in inputs]
        return torch.cat([graph.backward(graph.inputs.detach(), True)[0] for graph in graphs])

    versions = [weights * scale for scale in (1, 0.9, 0.8)]
    with ThreadPoolExecutor() as threads:
        together = list(threads.map(gradients, [server.twin() for _ in versions], versions))
    for got, version in zip(together, versions, strict=True):
        assert relative_error(got, gradients(server, version)) < EXACT


def test_a_graphs_size_counts_activations_and_not_weights(model_folder):
    folder = model_folder("gpt_neox")
    job = job_for(folder, adapter="full")
    server, weights = ServerBlock(folder, job), initial_weights(folder, job)[1]
    inputs = torch.randn(8, LENGTH, server.width)
    one, eight = (server.forward(weights, inputs[:n], keep=True)[1].nbytes for n in (1, 8))
    assert one > 10 * inputs[0].nbytes
    assert eight == pytest.approx(8 * one, rel=0.05)


@pytest.mark.parametrize(("dtype", "tolerance"), [(torch.int16, 2e-3), (torch.int8, 0.1)])
@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("cut", [1, 2])
def test_the_integer_layers_agree_too(tmp_path, cut, family, dtype, tolerance, monkeypatch):
    if wide.library(dtype) is None:
        pytest.skip("needs a C compiler and AVX2")
    monkeypatch.setattr(
        "splitlap.learning.precision.LARGEST_DIVERGENCE", 1 if dtype == torch.int8 else -1
    )
    monkeypatch.setattr("splitlap.learning.precision.NARROWEST_FOR_16_BITS", 0)
    monkeypatch.setattr("splitlap.learning.blocks.allows_16_bits", lambda *_: False)  # the head
    monkeypatch.setattr(torch.cpu, "_init_amx", lambda: False)
    write_model(
        tmp_path, family, hidden_size=2 * wide.DEEP[dtype], intermediate_size=3 * wide.DEEP[dtype]
    )
    job = job_for(tmp_path, length=37, precision="auto", client_layers=cut)
    blocks = ClientBlock(tmp_path, job), ServerBlock(tmp_path, job)
    at_office = dtype if cut > 1 and wide.has_vnni() else torch.int16
    assert (blocks[0].dtype, blocks[1].dtype) == (at_office, dtype)
    inputs = *moved_weights(tmp_path, job), *random_batch(0, length=37)
    results = trip(*blocks, *inputs), Unsplit(tmp_path, job).loss_and_gradients(*inputs)
    learnt = Learnt(blocks[0].layout, job)
    assert_same(*[(loss, learnt.take(low), high) for loss, low, high in results], tolerance)

    given = inputs[0], inputs[2], torch.zeros_like(inputs[2]).bool()
    sent, whole = blocks[0].forward(*given)
    wanted = blocks[0].backward(whole, sent)
    assert relative_error(blocks[0].backward(blocks[0].retrace(*given), sent), wanted) < tolerance


@pytest.mark.parametrize("family", FAMILIES)
def test_a_kept_graph_of_integer_layers_is_smaller_and_as_good(tmp_path, family, monkeypatch):
    if wide.library(torch.int16) is None:
        pytest.skip("needs a C compiler and AVX2")
    monkeypatch.setattr("splitlap.learning.blocks.layer_precision", lambda *_: (torch.int16, ()))
    monkeypatch.setattr("splitlap.learning.stack.LEAST_HALVED_BYTES", 37 * 64 * 4)
    write_model(tmp_path, family, hidden_size=64, intermediate_size=256)
    job = job_for(tmp_path, length=37)
    server, weights = ServerBlock(tmp_path, job), moved_weights(tmp_path, job)[1]
    inputs, gradient = torch.randn(2, 1, 37, 64, generator=torch.Generator().manual_seed(0))
    whole, kept = (server.trace(weights, inputs, kept=each) for each in (False, True))
    most = 210_000 if family in ("gpt_neox", "gpt2", "phi") else 280_000  # a gated MLP keeps more
    assert torch.equal(kept.outputs, whole.outputs) and kept.nbytes < min(0.92 * whole.nbytes, most)
    for exact, lean in zip(*(x.backward(gradient, True) for x in (whole, kept)), strict=True):
        assert 0 < (lean - exact).norm() < 0.01 * exact.norm()


@pytest.mark.parametrize("precision", ["fp32", "bf16"])
def test_small_updates_to_16_bit_weights_reach_the_reported_loss(tmp_path, precision):
    write_model(tmp_path, "llama", dtype=torch.bfloat16, hidden_size=128, intermediate_size=256)
    job = job_for(tmp_path, length=64, adapter="full", client_layers=2, precision=precision)
    client, server = ClientBlock(tmp_path, job), ServerBlock(tmp_path, job)
    codec, stock, batch = Codec(job, client.width), Unsplit(tmp_path, job), random_batch(0, 4, 64)

    def losses(low, high):
        sent = codec.decode_block(codec.encode_block(low), len(low))
        exported = stock.loss_and_gradients(low, high, *batch)[0]
        return torch.tensor([trip(client, server, sent, high, *batch)[0], exported])

    before = initial_weights(tmp_path, job)
    gradients = stock.loss_and_gradients(*before, *batch)[1:]
    share = 2e-4 if precision == "fp32" else 1.5e-3  # under half a step of fp16, or of bf16
    after = [w - share * w.abs() * g.sign() for w, g in zip(before, gradients, strict=True)]
    reported, exported = (losses(*before) - losses(*after)).tolist()
    assert reported == pytest.approx(exported, rel=0.1)


@pytest.mark.parametrize("amx", [False, True])
def test_auto_rounds_only_where_it_does_no_harm(tmp_path, amx, monkeypatch):
    monkeypatch.setattr(torch.cpu, "_is_amx_tile_supported", lambda: True)
    monkeypatch.setattr(torch.cpu, "_init_amx", lambda: amx)  # the kernel may refuse it
    sizes = {"hidden_size": 512, "intermediate_size": 64, "num_hidden_layers": 2}
    folder = write_model(tmp_path, "gpt_neox", dtype=torch.float16, **sizes)
    job = job_for(folder, precision="auto")

    def rewrite(change):
        tensors = load_file(folder / "model.safetensors")
        save_file({k: change(k, v) for k, v in tensors.items()}, folder / "model.safetensors")

    rewrite(lambda name, tensor: tensor * 0.3)
    bf16 = torch.bfloat16 if allows_bf16(job, CPU) else torch.float32
    fast = torch.int16 if wide.library(torch.int16) and not amx else bf16
    fastest = torch.int8 if wide.library(torch.int8) and not amx else fast
    assert ServerBlock(folder, with_settings(job, ["model.adapter=full"])).dtype == bf16
    assert ServerBlock(folder, job).dtype == fastest
    assert not is_delicate(folder, job)
    assert ServerBlock(folder, with_settings(job, ["wire.codec=fp32"])).dtype == torch.float32

    # Every layer is as exact as before, but the predictions now turn on small differences.
    rewrite(lambda name, tensor: tensor * 1000 if "final_layer_norm" in name else tensor)
    assert ServerBlock(folder, job).dtype == fast

    # Like a small Pythia: huge queries and keys, whose differences bf16 cannot hold.
    sharp = "layers.1.attention.query_key_value.bias"
    huge = torch.tensor([300.0, 300.0, 0.0]).repeat_interleave(128).repeat(4).half()
    huge.view(12, 128)[:, :32] = 0  # not in the rotated part, where position would decide
    rewrite(lambda name, tensor: tensor + huge if name.endswith(sharp) else tensor)
    assert ServerBlock(folder, job).dtype == torch.float32
    assert ClientBlock(folder, job).dtype == fast
    assert is_delicate(folder, job)
