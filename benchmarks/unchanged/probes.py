"""Seeded work that repeats bit for bit, with a digest of each result. It writes where it runs.

Each probe imports the product itself, so that one can run although another's names have moved.
"""

import dataclasses
import hashlib
import json
import os
import random
import subprocess
import sys
from collections.abc import Iterator
from itertools import product
from pathlib import Path

Results = Iterator[tuple[str, bytes]]

SEEDS = 12
LOCKSTEP = """
[model]
name = "../model"
precision = "fp32"
client_layers = 2
[train]
mode = "sync"
sequence_length = 64
merge_every = 1
[local]
data = "../notes"
servers = 1
shaper = "none"
pseudonymise = false
"""
# The compact codec rounds at random, so only `passes` has it.
LOCKSTEP_JOBS = {
    "soap": ["wire.codec=fp32", "train.batch=1", "train.window=1"],
    "adam": ["wire.codec=bf16", "train.batch=1", "train.window=1", "train.optimizer=adam"],
}
PASS_JOBS = {
    "drafts": [],
    "lockstep": ["train.mode=sync", "wire.codec=bf16"],
    "a limit": ["train.max_tokens=100000", "wire.codec=fp32"],
    "no refresh": ["train.correction=none"],
}
TAGS = "p div span li ol ul table tr tr td td th caption br input option s sup pre".split()  # noqa: SIM905
ATTRIBUTES = ["", "", "", "hidden", "colspan=2", "reversed", "value=3", "type=checkbox", "class=c"]
ATTRIBUTES += [f'style="{x}"' for x in ("display:flex", "float:right", "grid-column:span 2")]
ATTRIBUTES += ['style="display:grid;grid-template-columns:1fr 1fr"', 'style="visibility:hidden"']
COUNTED = '<style>.c{counter-increment:x}.c::before{content:counter(x) ". "}</style>'
RTF_HEAD = r"{\rtf1{\fonttbl{\f1 Symbol;}}{\colortbl;\red0\green0\blue0;\red255\green255\blue255;}"
RTF_WORDS = r"""{ } { } \v \v0 \strike \plain \pard \par \cell \row \trowd \cellx9 \clcbpat1 \cf2
\f1 \f0 \fs2 \super \nosupersub \shptxt \footnote \annotation \header \nesttableprops \bin3
\u8226 \'b7 \* \info \tab \intbl \highlight2 text 12 {\listtext1.\tab}""".split()  # noqa: SIM905


def simulator() -> Results:
    """Every node's event log, under each kind of fault."""
    from simulator.absences import simulate_absences
    from simulator.deaths import simulate_deaths
    from simulator.membership import simulate_membership
    from simulator.scenario import draw, draw_with_lag, draw_with_loans
    from simulator.world import simulate

    for seed in range(SEEDS):
        for drawn in draw, draw_with_lag, draw_with_loans:
            yield f"{drawn.__name__} {seed}", repr(simulate(drawn(seed, None)).events).encode()
        for own in simulate_absences, simulate_deaths, simulate_membership:
            yield f"{own.__name__} {seed}", repr(own(seed).events).encode()


def lockstep() -> Results:
    """The weights that a real office and a real server end with."""
    from splitlap.lab.notes import write_case_notes
    from splitlap.operator.checkpoints import load_checkpoint

    # With more cores, a node's threads follow the machine's load, and so does their rounding.
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    _model()
    write_case_notes(Path("notes"), offices=1, notes=6, seed=1)
    Path("jobs").mkdir()
    Path("jobs/job.toml").write_text(LOCKSTEP)
    for name, settings in LOCKSTEP_JOBS.items():
        words = ["run", "jobs/job.toml", "--out", name, *(f"--set={each}" for each in settings)]
        run = subprocess.run([sys.executable, "-m", "splitlap", *words], capture_output=True)
        if run.returncode:
            raise RuntimeError(run.stderr.decode())
        saved = load_checkpoint(Path(name))
        yield f"{name}, shared block", saved.client.numpy().tobytes()
        yield f"{name}, server block", saved.server.numpy().tobytes()


def passes() -> Results:
    """What lockstep never has: drafts, old weights, own cuts, chats, refusals and anchors."""
    from msgspec.structs import replace

    from splitlap.job import Job, Model, OwnCut, Train, with_settings

    model = Model(name=str(_model()), precision="fp32", client_layers=2)
    train = Train(sequence_length=48, micro_batch=2, answer_tokens=60)
    for name, own_cuts, in_pieces in product(PASS_JOBS, (False, True), (False, True)):
        cuts = replace(model, cuts=(OwnCut("", 1, 1),)) if own_cuts else model
        job = with_settings(Job(model=cuts, train=train), PASS_JOBS[name])
        for kind, result in _passes_of(job, in_pieces):
            yield f"{name}, {own_cuts=}, {in_pieces=}, {kind}", result


def _passes_of(job, in_pieces: bool) -> Results:
    import numpy as np
    import torch
    from msgspec.structs import replace

    from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
    from splitlap.learning.model import initial_weights
    from splitlap.server.worker import Item, Task, Worker
    from splitlap.wire.codec import output_kind

    folder, draws = _model(), random.Random(0)
    torch.manual_seed(0)
    office, worker = ClientBlock(folder, job), Worker(ServerBlock(folder, job), job, "cpu")
    if in_pieces:
        worker.pass_size = worker._rows_a_piece = 1
    codec = worker.codec
    codec._seeds.seed(0)
    worker.held_out_codec._seeds.seed(0)
    shared, weights = (x + 0.02 * torch.randn_like(x) for x in initial_weights(folder, job))
    weights = torch.cat([shared, weights]) if job.model.cuts else weights

    def trip() -> tuple[Item, torch.Tensor]:
        ids = torch.randint(1, 200, (2, 49))
        labels, opens = ids[:, 1:].clone(), torch.zeros(2, 48, dtype=torch.bool)
        if draws.random() < 0.5:  # two chats in each sequence
            opens[:, ::24], labels[:, :20], labels[:, 24:44] = True, NO_LOSS, NO_LOSS
        (payload,) = codec.encode(1, office.run(shared, ids[:, :-1], opens), opens)
        item = Item(payload, mask=np.packbits((labels != NO_LOSS).numpy()).tobytes())
        item.examine = draws.random() < 0.5
        item.weight, item.stops = draws.choice([1, 1, 0.7]), draws.choice([(), (), (0,)])
        item.cut = draws.choice([1, 2]) if job.model.cuts else None
        return item, labels

    for number in range(8):
        trips = [trip() for _ in range(1 if in_pieces else 4)]
        items, aged = [item for item, _ in trips], number % 2 == 1
        forward = worker.run(Task("forward", items, draws.choice([0, 2**30])), weights)
        for (item, labels), sent in zip(trips, forward.outcomes, strict=True):
            output = codec.decode(output_kind(sent.draft), [sent.payload])
            answer = office.answer(output, labels, sent.draft) * draws.choice([1, 1, 1, -1])
            (item.gradient,), item.output = codec.encode(3, answer), sent.payload
            item.graph = None if aged else sent.graph
        if aged:
            weights = weights + 0.005 * torch.randn_like(weights)
        task = Task("backward", items, replay=number == 5, aged=aged, draft=sent.draft)
        backward, targets = worker.run(task, weights), worker.run(Task("target", items), weights)
        pairs = zip(items, targets.outcomes, strict=True)
        anchors = [replace(item, output=target.payload, graph=None) for item, target in pairs]
        held = worker.run(Task("anchor", anchors), weights * 1.01)
        for kind, done in {"forward": forward, "backward": backward, "anchor": held}.items():
            outcomes = [dataclasses.replace(each, graph=None) for each in done.outcomes]
            sums = [x.tolist() for x in (done.gradient, done.checksum) if torch.is_tensor(x)]
            yield f"{kind} {number}", repr([outcomes, sums]).encode()


def steps() -> Results:
    """Both blocks' steps on batches of any size, lag and padding, under each optimizer."""
    import torch

    from splitlap.job import Job, Model, Train
    from splitlap.learning.model import describe, initial_weights
    from splitlap.server.collective import Collective
    from splitlap.server.replica import Replica

    folder, model = _model(), Model(name=str(_model()), client_layers=2)
    optimizers, schedules = ("soap", "adam", "sgd"), ("linear", "cosine", "constant")
    for optimizer, schedule, is_shared in product(optimizers, schedules, (False, True)):
        train = Train(batch=12, optimizer=optimizer, schedule=schedule, learning_rate=3e-3)
        job, draws = Job(model=model, train=train), random.Random(0)
        torch.manual_seed(0)
        shape, (shared, server) = describe(folder, job), initial_weights(folder, job)
        layout, weights = (shape.client, shared) if is_shared else (shape.server, server)
        width = shape.width if is_shared else None
        replica = Replica(layout, job, Collective.alone("cpu"), weights, None, shared_width=width)
        for number in range(20):
            count = draws.randint(1, 40)
            tokens, ages = draws.randint(count, count * train.length), draws.randint(0, 3 * count)
            padding = draws.choice([0, draws.random()]) * count
            replica.accumulate(torch.randn_like(weights), tokens, count, ages, padding=padding)
            weights = replica.step(12, number / 19, draws.choice([1, 0.3]))
        yield f"{optimizer}, {schedule}, {is_shared=}", weights.numpy().tobytes()


def readers() -> Results:
    """What is read of random pages and RTF files, which have what no writer would make."""
    from splitlap.records.formats import html, rtf

    draws = random.Random(0)

    def element(depth: int) -> str:
        tag, parts = (
            draws.choice(TAGS),
            draws.choices([0, 0, "a ", " ", "1"], k=draws.randint(0, 4)),
        )
        inside = "".join(part or (element(depth - 1) if depth else "b") for part in parts)
        return f"<{tag} {draws.choice(ATTRIBUTES)}>{inside}</{tag}>"

    pages = (html.Page(COUNTED + element(5) + element(3)) for _ in range(5000))
    yield "pages", repr([(each.text, each.reported(), each.tables) for each in pages]).encode()
    files = (RTF_HEAD + " ".join(draws.choices(RTF_WORDS, k=30)) for _ in range(10_000))
    cleaned = (rtf.clean(each.encode()) for each in files)
    yield "RTF", repr([(each.content, each.problems) for each in cleaned]).encode()


def _model() -> Path:
    from splitlap.learning.builtin import write_builtin_model

    folder = Path("model").resolve()
    if not folder.exists():
        write_builtin_model(folder, layers=4, width=64)
    return folder


PROBES = {probe.__name__: probe for probe in (simulator, lockstep, passes, steps, readers)}

if __name__ == "__main__":
    digests = {
        f"{probe}: {name}": hashlib.sha256(result).hexdigest()
        for probe in sys.argv[1:]
        for name, result in PROBES[probe]()
    }
    Path("digests.json").write_text(json.dumps(digests))
