"""A trip carries no trailing padding, and a long chat is learnt whole beside short prose."""

import json
import random

import numpy as np
import pytest
import torch
from snapshots import open_snapshot
from tiny_models import Unsplit, job_for, moved_weights, relative_error, write_model

from splitlap.client.learner import Learner
from splitlap.job import Job, Model, with_settings
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.layout import Learnt
from splitlap.planning.lengths import trip_lengths, trip_scale
from splitlap.planning.profiles import Facts, OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.protocol import client as c
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.server.worker import Item, Sizes, Task, Worker
from splitlap.wire.codec import Codec, CodecError


@pytest.mark.parametrize("cut", [1, 2])
def test_trips_of_every_length_share_a_pass_and_teach_what_unsplit_training_would(tmp_path, cut):
    folder = write_model(tmp_path / "model", "llama", max_position_embeddings=300)
    job = job_for(folder, 300, client_layers=cut)
    job = with_settings(job, ["train.prose_length=64", "wire.codec=fp32"])
    rows = [{"prompt": f"{n}" + "?" * n, "completion": "tax"} for n in (1, 20, 70, 150, 260)]
    (data := tmp_path / "data").mkdir()
    (data / "rows.jsonl").write_text("\n".join(map(json.dumps, [*rows, {"text": "Rang. " * 12}])))
    text = open_snapshot(data, tmp_path / "node", folder, job, 1, privacy=KEEP_NAMES)
    learner, seqs = Learner(job, ClientBlock(folder, job), text), range(text.per_epoch)
    worker = Worker(ServerBlock(folder, job), job, "cpu")
    lower, upper = learner.shared, _ = moved_weights(folder, job)

    items = [Item(learner.carry_out(c.Forward(seq)).payload) for seq in seqs]
    assert {worker.codec.length_of(1, x.activation) for x in items} == {32, 64, 128, 256, 300}
    learner.shared, learner._weights = 2 * lower, None  # a merge comes while they are away
    outputs = worker.run(Task("forward", items), upper).outcomes
    other = next(x.payload for x in outputs if len(x.payload) != len(outputs[0].payload))
    with pytest.raises(CodecError):
        learner.carry_out(c.Loss(0, other, outputs[0].draft))
    for seq, item, output in zip(seqs, items, outputs, strict=True):
        answer = learner.carry_out(c.Loss(seq, output.payload, output.draft))
        item.output, item.gradient, item.mask = output.payload, answer.payload, answer.mask
    done = worker.run(Task("backward", items, draft=outputs[0].draft), upper)
    for seq, outcome in zip(seqs, done.outcomes, strict=True):
        learner.carry_out(c.Backward(seq, outcome.payload))

    unsplit, learnt = Unsplit(folder, job), Learnt(learner.block.layout, job)
    batches = (map(torch.tensor, text.batch(0, seq)) for seq in seqs)
    _, below, above = zip(
        *(unsplit.loss_and_gradients(lower, upper, *x) for x in batches), strict=True
    )
    assert relative_error(done.gradient, sum(above)) < 1e-3
    assert relative_error(learner._next_update.total, sum(map(learnt.evened, below))) < 1e-3


@pytest.mark.parametrize("seed", range(12))
def test_a_payloads_size_tells_its_length_and_no_other_size_is_taken(seed):
    draws = random.Random(seed)
    usual, rows = draws.choice([2, 33, 250, 255, 512]), draws.randint(1, 3)
    shape = f"prose_length={usual}", f"sequence_length={usual + seed}", f"micro_batch={rows}"
    coding = f"wire.codec={draws.choice(['compact', 'bf16'])}"
    job = with_settings(Job(Model("unused")), [coding, *(f"train.{each}" for each in shape)])
    codec = Codec(job, 16)
    for length in trip_lengths(job.train):
        sent, opens = torch.randn(rows, length, 16), torch.rand(rows, length) < 0.3
        (payload,) = codec.encode(1, sent, opens)
        assert codec.check(1, payload) and not codec.check(1, payload[:-1])
        assert relative_error(codec.decode(1, [payload]), sent) < 0.2
        assert codec.opens([payload]).equal(opens)
        mask = np.packbits(opens.numpy()).tobytes()
        assert codec.is_mask(mask, length) and not codec.is_mask(mask + b"\0", length)


@pytest.mark.parametrize("width", [16, 576, 2048])
@pytest.mark.parametrize("usual", [16, 100, 512])
def test_what_an_office_reserves_covers_its_longest_trip(width, usual):
    lengths = [f"train.prose_length={usual}", "train.sequence_length=8192"]
    job = with_settings(Job(Model("unused")), lengths)
    sizes = Sizes(job, width, "cpu")
    costs = sizes.costs(1, 1)
    for length in trip_lengths(job.train):
        first, second, *back = (sizes.codec.size(kind, length) for kind in (1, 2, 3, 4))
        scale = trip_scale(job.train, length)
        assert first + second + max(back) + length / 8 <= scale * costs.trip_bytes
        assert 2 * sizes.held_out_codec.size(1, length) <= scale * costs.evaluation_bytes
    assert trip_scale(job.train, usual) == 1 and trip_scale(job.train, 0) == costs.most_scale


def resolved(*settings, offices=400, longest_input=0):
    profiles = (OfficeProfile(1000),) * offices
    facts = Facts(2048, 24, 1000, profiles, (Speed(),) * 16, longest_input=longest_input)
    return resolve(with_settings(Job(Model("unused")), settings), facts)


def test_the_derived_length_is_bound_by_the_model_and_the_memory():
    assert resolved().train.sequence_length == 4352
    assert resolved(longest_input=3000).train.sequence_length == 3000
    assert resolved("clients.memory_mib=600").train.sequence_length == 3072
    assert resolved("train.sequence_length=256").train.longest == 256


@pytest.mark.parametrize(("offices", "cut"), [(1, 1), (16, 1), (400, 1), (400, 22)])
def test_a_late_offices_long_chats_fit_whoever_has_gathered(offices, cut):
    train = resolved(f"model.client_layers={cut}", offices=offices, longest_input=2048).train
    assert (train.longest, train.length) == (2048, 512)


def test_long_chats_change_nothing_that_is_derived_for_prose():
    lengths = "train.sequence_length=4352", "train.prose_length=512"
    assert resolved() == with_settings(resolved("train.sequence_length=512"), lengths)
