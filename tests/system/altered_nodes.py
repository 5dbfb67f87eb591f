"""Entry points that change one thing in a real node, and then start it."""

import asyncio
import dataclasses
import itertools
import os
import signal
import time
from pathlib import Path

import msgspec
import numpy as np
import torch
from msgspec.structs import replace

from splitlap.cli.main import main
from splitlap.client import dialler
from splitlap.client.learner import Learner
from splitlap.job import Job, Model
from splitlap.lab.faults import nonsense
from splitlap.lab.faults.plan import Fault
from splitlap.lab.outputs import FAULTS
from splitlap.learning import filling, optimizer
from splitlap.learning.blocks import ClientBlock, ServerBlock
from splitlap.learning.layout import Learnt
from splitlap.operator.control import request_stop
from splitlap.protocol import ledger
from splitlap.protocol import messages as m
from splitlap.protocol.client import Client
from splitlap.protocol.leader import directory
from splitlap.protocol.shard import scoring, session
from splitlap.records.snapshot import Snapshot
from splitlap.server import peers
from splitlap.server.member import Member
from splitlap.server.replica import Replica
from splitlap.server.shared_block import PartialMerge
from splitlap.server.watch import Notices
from splitlap.storage import events
from splitlap.storage.events import read_events
from splitlap.wire.channel import Channel
from splitlap.wire.spliced import Spliced

WEIGHTS_A_CLIENT = 1300
NEVER_FULL = 1024
FOR_EVER = 3600
KILLED_AT = "killed-at"  # in an office's folder
FAULTS_DUE = "faults-due"  # beside the run's folder
LAST_STRETCH = 100  # micro-batches
HEAD_START = 60


def folder_of(words):
    return Path(words[words.index("--dir") + 1])


def weight_of(client, seq):
    return int(client.removeprefix("client-")) * WEIGHTS_A_CLIENT + seq


def with_known_gradients(words):
    """On each side, a micro-batch's gradient is 1 on a weight of its own and 0 on the others.

    The weight's number travels in tensors 1 and 4, so a mix-up on the way shows too.
    """
    name, real_step = folder_of(words).name.split(".")[0], Replica.step

    def batch(self, epoch, index):
        shape = (self.recipe.micro_batch, self.recipe.sequence_length)
        number = weight_of(name, epoch * self.per_epoch + index)
        return np.full(shape, number), np.ones(shape, np.int64)

    def gradient(block, tensors):
        counts = torch.bincount(tensors[:, 0, 0].long(), minlength=block.layout.size)
        return counts.float() * tensors.shape[1]  # summed over the tokens

    def client_gradient(block, tensors):
        learnt, nothing = Learnt(block.layout, Job(Model(""))), torch.zeros(block.layout.size)
        return learnt.put(nothing, gradient(block, tensors)[: learnt.layout.size])

    def client_forward(self, weights, input_ids, opens=None):
        return input_ids.float().unsqueeze(-1).repeat(1, 1, self.width), None

    Snapshot.batch = batch
    ClientBlock.forward = client_forward
    ClientBlock.retrace = lambda self, *given: None
    ClientBlock.loss = lambda self, output, labels: (0.0, torch.zeros_like(output))
    ClientBlock.backward = lambda self, tape, returned: client_gradient(self, returned)
    ServerBlock.forward = lambda self, weights, inputs, *_, **__: (torch.zeros_like(inputs), None)

    def server_backward(self, weights, inputs, *more):
        more[-2](flat := gradient(self, inputs))  # the witness
        return flat, inputs

    ServerBlock.backward = server_backward
    # A step shrinks with its fill, so with a batch that is never full it is a plain sum.
    Replica.step = lambda self, batch, *more, **named: real_step(self, NEVER_FULL, *more, **named)
    optimizer.with_noise_added = lambda gradient, _: gradient  # which would blur the counts
    with nonsense.unscreened():
        return main(words)


def with_once_broken(words):
    """client-0 dies once, when the server has applied a micro-batch and the office has not."""
    mark, real_receive = folder_of(words) / KILLED_AT, Client.receive

    def receive(self, message):
        if isinstance(message, m.Result) and mark.parent.name == "client-0" and not mark.exists():
            mark.write_text(str(message.seq))
            os.kill(os.getpid(), signal.SIGKILL)
        return real_receive(self, message)

    ledger.is_new, Client.receive = lambda applied, offered: True, receive
    return with_known_gradients(words)


def with_a_head_start_and_a_crash(words):
    """client-0 trains alone at first. Once the others train, it dies with work in an open merge."""
    folder, real_receive = folder_of(words), Client.receive
    mark = folder / KILLED_AT

    def logged(event):
        return [line for line in read_events(folder.parent / "server-0") if line["event"] == event]

    def receive(self, message):
        may_die = isinstance(message, m.Taken) and not mark.exists()
        if may_die and any(line["client"] != self.name for line in logged("fold")):
            mark.touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return real_receive(self, message)

    if folder.name == "client-0":
        Client.receive = receive
    elif folder.name.startswith("client"):
        while not any(line["saved"] >= HEAD_START for line in logged("commit")):
            time.sleep(0.2)
    return with_known_gradients(words)


def with_gradients_added_twice(words):
    real_backward = ServerBlock.backward

    def backward(self, *arguments, **options):
        gradient, returned = real_backward(self, *arguments, **options)
        return gradient + gradient, returned

    ServerBlock.backward = backward
    return main(words)


def with_contributions_lost(words):
    real_add, calls = PartialMerge.add, itertools.count()

    def add(self, gradient, *counts):
        real_add(self, gradient * (next(calls) % 2), *counts)

    PartialMerge.add = add
    return main(words)


def with_short_logs(words):
    events.PART_BYTES, events.KEPT_PARTS = 20_000, 2
    return with_no_deadlines(words)


def with_no_deadlines(words):
    """For a job whose exact result is checked: no office is given up for a busy machine's delay."""
    session.LEAST_STALL_SECONDS = scoring.LEAST_SECONDS_AWAITED = dialler.DOUBT_SECONDS = FOR_EVER
    return main(words)


def with_known_noise(words, start=main):
    filling._white = known_noise
    return start(words)


def as_the_reference(words):
    return with_known_noise(words, with_no_deadlines)


def with_no_noise(words):
    """So that only real gradients can move the shared block."""
    optimizer.filled = lambda gradient, _: gradient
    return main(words)


def known_noise(tensor):
    """The real noise changes with a sum's rounding, so no reference could follow it."""
    return torch.randn(tensor.shape, generator=torch.Generator().manual_seed(0)).to(tensor.device)


def with_no_cover(words):
    """Steps the shared block in every version, as unsplit SGD does."""
    Job.fewest_merged = 1
    return with_no_deadlines(words)


def outlasting_faults(words, start=main):
    """An office crawls through its last micro-batches until all the faults due have begun."""
    run, real_forward = folder_of(words).parents[1], Learner._forward
    due = int((run.parent / FAULTS_DUE).read_text())

    def begun():
        record = run / FAULTS
        return record.read_text().count('"begin"') if record.exists() else 0

    def forward(self, seq):
        left = self.snapshot.per_epoch * self.job.train.epochs - seq
        time.sleep(0.5 if left <= LAST_STRETCH and begun() < due else 0)
        return real_forward(self, seq)

    Learner._forward = forward
    return start(words)


def with_known_gradients_outlasting_faults(words):
    return outlasting_faults(words, with_known_gradients)


def with_wiretap(words):
    """Copies everything that the node sends, as it is inside TLS, to RUN/tap/NAME."""
    folder, real_send = folder_of(words), Channel.send
    (folder.parents[1] / "tap").mkdir(exist_ok=True)
    with (folder.parents[1] / "tap" / folder.name).open("ab", buffering=0) as tap:

        def send(self, message, on_flushed=None):
            is_encoded = isinstance(message, Spliced)
            tap.write(message[0 : len(message)] if is_encoded else msgspec.msgpack.encode(message))
            real_send(self, message, on_flushed)

        Channel.send = send
        return main(words)


def with_followers_cut_apart(words):
    """No probe of one follower reaches another until the job has made two commits."""
    nodes, real_unreachable = folder_of(words).parent, peers.unreachable

    async def unreachable(addresses, credentials):
        events = (line for server in nodes.glob("server-*") for line in read_events(server))
        if sum(line["event"] == "commit" for line in events) >= 2:
            return await real_unreachable(addresses, credentials)
        return tuple(addresses)

    peers.unreachable = unreachable
    return main(words)


def with_a_slow_first_leader(words):
    """The job is stopped once the status says that a server sits out a later generation."""
    real_forward, real_publish, slow = ServerBlock.forward, Notices.publish, []

    def forward(self, weights, inputs, *more, **options):
        time.sleep(0.25 * len(inputs) if slow else 0)
        return real_forward(self, weights, inputs, *more, **options)

    def publish(self, status):
        if status.generation == 1:
            slow.append(True)
        elif "sits out: it is so slow" in status.notice:
            request_stop(folder_of(words).parents[1])
        real_publish(self, status)

    ServerBlock.forward, Notices.publish = forward, publish
    return main(words)


def with_another_model(words):
    folder = folder_of(words)
    if folder.name == "client-1":
        words[words.index("--model") + 1] = str(folder.parents[2] / "another-model")
    return main(words)


def filled(value):
    def spoil(message):
        return [
            replace(message, payload=np.full(len(message.payload) // 4, value, "<f4").tobytes())
        ]

    return spoil


# By office: the first message of this kind is replaced with these. The wire must be fp32.
OFFENCES = {
    "nan-activation": (m.Activation, filled(np.nan)),
    "nan-gradient": (m.Gradient, filled(np.nan)),
    "absurd-gradient": (m.Gradient, filled(1e12)),
    "absurd-contribution": (m.Contribution, filled(1e3)),
    "wrong-shape": (m.Activation, lambda sent: [replace(sent, payload=sent.payload[:-4])]),
    "oversized": (m.Activation, lambda sent: [replace(sent, payload=bytes(2**23))]),
    "no-credit": (m.Want, lambda sent: [m.Activation(0, bytes(4 * 64 * 32 + 64 // 8))]),
    "never-sends": (m.Activation, lambda sent: []),
    "dials-as-a-server": (m.Hello, lambda sent: [peers.Join(sent.model, True)]),
}
DEAF = "never-reads"


def with_rogues(words):
    """An office named after an offence commits it once, and is honest from then on."""
    folder = folder_of(words)
    if folder.name in OFFENCES:
        _offend_once(folder, *OFFENCES[folder.name])
    elif folder.name == DEAF:
        _stop_reading_once(folder)
    return main(words)


def _offend_once(folder, kind, spoil):
    real_send = Channel.send

    def send(self, message, on_flushed=None):
        if not isinstance(message, kind) or getattr(message, "payload", None) == b"":
            real_send(self, message, on_flushed)
            return
        Channel.send = real_send
        (folder / "offended").touch()
        for each in spoil(message):
            real_send(self, each)

    Channel.send = send


def _stop_reading_once(folder):
    real_receive = Channel.receive

    def is_expelled():
        events = (line for server in folder.parent.glob("server-*") for line in read_events(server))
        return any(line["event"] == "expel" and line["client"] == DEAF for line in events)

    async def receive(self, decoder):
        message = await real_receive(self, decoder)
        if isinstance(message, m.Output):
            Channel.receive = real_receive
            (folder / "offended").touch()
            while not is_expelled():
                await asyncio.sleep(0.5)
        return message

    Channel.receive = receive


def with_overflows(words):
    """Two micro-batches of client-0 always overflow, and client-1's weights rot in memory."""
    name = folder_of(words).name
    real_forward, real_backward = Learner._forward, Learner._backward

    def forward(self, seq):
        if name == "client-1" and seq == 8:
            self.block._stack._layers[0].post_attention_layernorm.weight.mul_(2)
        sent = real_forward(self, seq)
        return filled(np.inf)(sent)[0] if (name, seq) == ("client-0", 3) else sent

    def backward(self, seq, payload):
        if (name, seq) == ("client-0", 5):
            self._held[seq].tape.outputs.register_hook(lambda gradient: gradient * np.inf)
        real_backward(self, seq, payload)

    Learner._forward, Learner._backward = forward, backward
    directory.SUSPECT_AWAITED_SECONDS = 1
    return main(words)


def with_shifted_labels(words):
    if folder_of(words).name == "client-1":
        fault = Fault(kind="shifted_labels")
        ClientBlock.answer = lambda *given, **more: nonsense.answer(
            *given, **more, current=lambda: fault
        )
    directory.SUSPECT_AWAITED_SECONDS = 1
    return main(words)


def with_unrounded_checkpoints(words):
    """Offices get the shared block as its coded change leaves it, but another one is saved."""
    real_copy = Member._with_moments

    def copy_state(self, *given):
        shared, copied = self._shared.result(), real_copy(self, *given)
        unrounded = shared._learnt.put(shared.held, shared.replica.weights)
        return dataclasses.replace(copied, blocks=copied.blocks | {"client": unrounded})

    Member._with_moments = copy_state
    return main(words)
