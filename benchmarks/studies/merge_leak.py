"""Can an office tell from a merge which rare tokens the others had? Prints the best attack.

It takes the arguments of `learning_rule.py`, and steps the shared block in merges of
`train.batch`. The attacker has the public model and every merge. It scores each rare token by the
second or fourth moment of its trace in one matrix, one layer, one kind of matrix or all. A
*calibrated* attack also knows that token's usual score, and a *reversed* one looks for the tokens
that were damped. The best attack is the furthest ahead of its control on half of the merges, and
is scored on the others. With `model.learns_a=true`, the steps of A are attacked apart.

Every second batch is never trained on. The control is the merge's score for that one's rare tokens.
They are as frequent and of the same kind of text, so they show what luck and the subject give.

With `--read` it tries to read whole passages instead, which is what sets `model.cover`: see
`merge_text.py`. The job's cut and rank must be the highest of the cases, and its passages long:

    merge_leak.py CORPUS model.client_layers=5 model.lora_rank=64 train.optimizer=soap \\
        train.batch=8 train.sequence_length=512 --read 2:16:14 5:64:170 --frozen 1 --in-place
"""

import re
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import torch
from torch import Tensor
from torch.nn.functional import normalize

from benchmarks.studies.learning_rule import Study, make_parser
from benchmarks.studies.merge_text import measure_text
from splitlap.learning.layout import is_a
from splitlap.learning.optimizer import BlockOptimizer, levelled, shared_step
from splitlap.learning.projection import Projection
from splitlap.learning.threads import keep_freed_memory

RARE = 2e-5  # of the corpus's tokens, at most
WARM_UP_MERGES = 8
FIGURES: dict[str, Callable[[Tensor], float]] = {
    "mean percentile": lambda places: float(places.mean()),
    "in the top 1%": lambda places: float((places >= 0.99).float().mean()),
}


def rare_inputs(study: Study, client: Tensor, rare: Tensor) -> dict[str, Tensor]:
    """What each matrix that learns is given for each rare token: whitened, and of length 1."""
    seen: dict[str, list[Tensor]] = defaultdict(list)

    def note(name: str, module: Projection, inputs: tuple[Tensor]) -> None:
        last = inputs[0][:, -1].float()
        down = None if is_a(name) else module.down
        seen[name].append(last if down is None else last @ down.float().T)

    shapes = zip(study.learnt.layout.names, study.learnt.layout.shapes, strict=True)
    slots = [(name, study.lower._slots[name][0]) for name, shape in shapes if len(shape) == 2]
    hooks = [module.register_forward_pre_hook(partial(note, name)) for name, module in slots]
    for part in rare.split(512):  # each after the same few words, since a first token is unusual
        ids = torch.cat([study.held_out[0, :3].expand(len(part), -1), part[:, None]], 1)
        study.lower.run(client, study.stem.embed(ids))
    for hook in hooks:
        hook.remove()
    return {name: normalize(levelled(torch.cat(parts))) for name, parts in seen.items()}


def moments(inputs: Tensor, matrix: Tensor) -> Iterator[tuple[str, Tensor]]:
    """The attacker may undo a weighting of the rows, so it tries several of its own."""
    squares, lengths = (inputs @ matrix.T).square_(), matrix.square().sum(1)
    yield "2nd moment", squares.sum(1)
    if len(matrix) < matrix.shape[1]:  # a token may be nearly alone in driving some of its inputs
        yield "columns", inputs.pow(4) @ zscore(matrix.square().sum(0))
    lengths, fourths = lengths.clamp_min(lengths.median() / 10), squares.square()
    for power in (0, -1, -2):
        weights = lengths**power
        yield (
            f"4th moment, power {power}",
            fourths @ weights.square() / (squares @ weights).square(),
        )


def scores(inputs: dict[str, Tensor], change: dict[str, Tensor]) -> dict[str, Tensor]:
    found: dict[str, Tensor] = defaultdict(lambda: torch.zeros(()))
    for name in inputs:
        path = re.sub(r"\.lora_[AB]", "", name).split(".")
        kind, layer = path[-2], next(x for x in path if x.isdigit())
        for moment, score in moments(inputs[name], change[name]):
            for part in (f"{kind} {layer}", f"layer {layer}", f"every {kind}", "all"):
                found[f"{moment}, {part}"] = found[f"{moment}, {part}"] + zscore(score)
    return found


def zscore(values: Tensor) -> Tensor:
    return (values - values.mean()) / values.std()


@dataclass
class Changes:
    """For each change of one factor: the rare tokens in it and in its control, and all scores."""

    present: list[Tensor] = field(default_factory=list)
    unseen: list[Tensor] = field(default_factory=list)
    attacks: dict[str, list[Tensor]] = field(default_factory=lambda: defaultdict(list))


def measure(study: Study, first: int) -> None:
    job, learnt, server = study.job, study.learnt, study.start[1]
    counts = study.text[:, 1:].flatten().bincount()
    rare = ((counts > 0) & (counts <= RARE * counts.sum())).nonzero().flatten()
    tokens, found = study.batch * job.train.length, defaultdict[bool, Changes](Changes)
    first_inputs = rare_inputs(study, study.start[0], rare)
    batches = (torch.cat([trip.rows for trip in trips]) for trips in study.batches())
    for number, (rows, spare) in enumerate(zip(batches, batches, strict=False)):
        if not (number % first if first else number):
            client, optimizer = study.start[0], BlockOptimizer(learnt.layout, job, shared=True)
            inputs, covered = first_inputs, defaultdict[bool, list[Tensor]](list)
        total = sum(learnt.evened(study.gradients(client, server, x)[0]) for x in rows.split(1))
        step, old = shared_step(job, 0, tokens, 1, 0, study.base.width), learnt.take(client)
        exact = optimizer.change(torch.as_tensor(total), step)
        client = learnt.put(client, old + exact)
        change = learnt.layout.views(study.codec.encode_news(old, old + exact)[1] - old)
        moved = [name for name, view in learnt.layout.views(exact).items() if view.any()]
        for of_a in (False, True):
            covered[of_a].append(torch.stack([torch.isin(rare, x[:, :-1]) for x in (rows, spare)]))
            own = {name: x for name, x in inputs.items() if name in moved and is_a(name) == of_a}
            if not own:
                continue
            present, unseen = torch.stack(covered.pop(of_a)).any(0)
            if first or of_a or number >= WARM_UP_MERGES:
                found[of_a].present.append(present)
                found[of_a].unseen.append(unseen)
                for name, score in scores(own, change).items():
                    found[of_a].attacks[name].append(score)
        if any(map(is_a, moved)):
            inputs = rare_inputs(study, client, rare)
    for of_a, changes in found.items():
        print(f"{len(changes.present)} {'steps of A' if of_a else f'merges of {tokens} tokens'}")
        report(changes)


def report(changes: Changes) -> None:
    there, control = torch.stack(changes.present), torch.stack(changes.unseen)
    there, control = there & ~control, control & ~there
    print(f"with {there.sum()} rare tokens")
    places = {}
    for name, each in changes.attacks.items():
        plain = torch.stack(each)
        for label, score in ((name, plain), (f"{name}, calibrated", plain - plain.mean(0))):
            places[label] = (score.argsort(1).argsort(1) / score.shape[1])[there | control]
            places[f"{label}, reversed"] = 1 - places[label]
    even = torch.arange(len(there))[:, None] % 2 == 0
    halves = [[(x & half)[there | control] for x in (there, control)] for half in (even, ~even)]
    for title, figure in FIGURES.items():
        first, second = (
            {name: [figure(each[x]) for x in half] for name, each in places.items()}
            for half in halves
        )
        best = max(places, key=lambda name: first[name][0] - first[name][1])
        hit, luck = second[best]
        print(f"{title}: {hit:.3f}, control {luck:.3f} ({best}, of {len(places)} attacks)")
        hit, luck = second[max(places, key=lambda name: first[name][0])]
        print(f"  the highest, whatever its control: {hit:.3f}, control {luck:.3f}")


if __name__ == "__main__":
    parser = make_parser()
    parser.add_argument("--first", type=int, default=0, help="begin anew after this many merges")
    parser.add_argument("--read", nargs="+", metavar="CUT:RANK:PASSAGES", help="read text instead")
    parser.add_argument("--in-place", action="store_true", help="also read on from four tokens")
    parser.add_argument("--pool", type=int, default=256, help="passages that fill a merge")
    parser.add_argument("--frozen", type=int, default=0, help="lowest layers, which are not sent")
    parser.add_argument("--unsigned", action="store_true", help="keep their mean, as at the start")
    parser.add_argument("--anchors", action="store_true", help="read them, in place of trips")
    parser.add_argument("--filled", action="store_true", help="noise fills up a thin merge")
    parser.add_argument("--young", action="store_true", help="read a job's first merge")
    parser.add_argument("--gradients", type=Path, help="a folder to keep them in, for --read")
    options = parser.parse_intermixed_args()
    keep_freed_memory()
    torch.set_flush_denormal(True)
    if options.read:
        options.rows = sys.maxsize
        with TemporaryDirectory() as spare:
            folder = options.gradients or Path(spare)
            measure_text(Study(options), folder, options.read, options.in_place)
    else:
        measure(Study(options), options.first)
