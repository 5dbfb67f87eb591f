"""Trips and chats of unlike lengths, padded into one run, come out as they do apart."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from tiny_models import job_for, moved_weights, relative_error, write_model

from splitlap.job import with_settings
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.learning.stack import Stack
from splitlap.server.worker import Item, Task, Worker
from splitlap.wire.codec import output_kind

# Each trip's length, and where its chats open.
TRIPS = [(128, ()), (32, (0,)), (128, (0, 20, 90)), (64, ()), (32, (0, 9)), (128, ())]


class Trips:
    def __init__(self, tmp_path, family, device, codec):
        folder = write_model(tmp_path, family)
        keys = f"wire.codec={codec}", "train.micro_batch=2", "train.answer_tokens=100"
        job = with_settings(job_for(folder, 128), keys)
        self.office, (self.lower, upper) = ClientBlock(folder, job), moved_weights(folder, job)
        block, self.upper = ServerBlock(folder, job, device), upper.to(device)
        self.apart, self.padding = (Worker(block.twin(), job, device) for _ in range(2))
        self.padding.pad_freely()
        self.codec, torch_draws = self.apart.codec, torch.manual_seed(0)
        self.texts = [self._text(*trip, torch_draws) for trip in TRIPS]
        self.items = [self._item(*text) for text in self.texts]

    def _text(self, length, firsts, draws):
        ids = torch.randint(self.office.vocabulary, (2, length + 1), generator=draws)
        labels, opens = ids[:, 1:].clone(), torch.zeros(2, length, dtype=torch.bool)
        for first in firsts:
            opens[:, first], labels[:, first : first + 5] = True, NO_LOSS
        return ids[:, :-1], labels, opens

    def _item(self, ids, labels, opens):
        (payload,) = self.codec.encode(1, self.office.run(self.lower, ids, opens), opens)
        return Item(payload, mask=np.packbits(labels.numpy() != NO_LOSS).tobytes(), examine=True)

    def answered(self, outcomes):
        for item, (_, labels, opens), outcome in zip(self.items, self.texts, outcomes, strict=True):
            output = self.codec.decode(output_kind(outcome.draft), [outcome.payload])
            answer = self.office.answer(output, labels, outcome.draft and not opens.any())
            yield replace(item, output=outcome.payload, gradient=self.codec.encode(3, answer)[0])

    def assert_alike(self, task, kind):
        apart, padded = (each.run(task, self.upper) for each in (self.apart, self.padding))
        for one, other in zip(apart.outcomes, padded.outcomes, strict=True):
            assert described(one) == described(other) and not one.refusal
            if kind:
                true, got = (self.codec.decode(kind, [x.payload]) for x in (one, other))
                assert true.shape == got.shape and relative_error(got, true) < 1e-4
        if apart.gradient is not None:
            assert relative_error(padded.gradient.cpu(), apart.gradient.cpu()) < 1e-4
        return padded.outcomes


def described(outcome):
    return len(outcome.payload), outcome.draft, outcome.padding, outcome.is_prose, outcome.refusal


@pytest.mark.parametrize("family", ["llama", "gpt2"])
def test_every_kind_of_pass_gives_the_same(tmp_path, family, device):
    trips = Trips(tmp_path, family, device, "fp32")
    outputs = trips.assert_alike(Task("forward", trips.items), 2)
    trips.assert_alike(Task("backward", [*trips.answered(outputs)], draft=outputs[0].draft), 4)
    trips.assert_alike(Task("held out", trips.items), 2)
    targets = trips.assert_alike(Task("target", trips.items), 2)
    anchors = [replace(x, output=y.payload) for x, y in zip(trips.items, targets, strict=True)]
    trips.upper = trips.upper * 1.5
    trips.assert_alike(Task("anchor", anchors), None)


def test_coded_trips_pass_screening_in_one_run_of_the_layers(tmp_path, device, monkeypatch):
    trips, runs, real = Trips(tmp_path, "llama", device, "compact"), [], Stack._forward
    outputs = trips.padding.run(Task("forward", trips.items), trips.upper).outcomes
    task = Task("backward", [*trips.answered(outputs)], draft=True)
    monkeypatch.setattr(Stack, "_forward", lambda *x, **y: runs.append(None) or real(*x, **y))
    done = trips.padding.run(task, trips.upper)
    assert [trips.codec.length_of(4, x.payload) for x in done.outcomes] == [x for x, _ in TRIPS]
    assert len(runs) == 1
    trips.apart.run(task, trips.upper)
    assert len(runs) > 5
