"""Can an office tell from a merge which rare tokens the others had? Prints the best attack.

It takes the arguments of `learning_rule.py`, and steps the shared block in merges of
`train.batch`. The attacker has the public model and every merge. It scores each rare token by the
second or fourth moment of its trace in one matrix, one layer, one kind of matrix or all. A
*calibrated* attack also knows that token's usual score, and a *reversed* one looks for the tokens
that were damped. The best attack is the furthest ahead of its control on half of the merges, and
is scored on the others.

Every second batch is never trained on. The control is the merge's score for that one's rare tokens.
They are as frequent and of the same kind of text, so they show what luck and the subject give.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import partial

import torch
from torch import Tensor
from torch.nn.functional import normalize

from benchmarks.studies.learning_rule import Study, make_parser
from splitlap.learning.optimizer import BlockOptimizer, levelled, shared_step
from splitlap.learning.projection import Projection

RARE = 2e-5  # of the corpus's tokens, at most
WARM_UP_MERGES = 8
FIGURES: dict[str, Callable[[Tensor], float]] = {
    "mean percentile": lambda places: float(places.mean()),
    "in the top 1%": lambda places: float((places >= 0.99).float().mean()),
}


def rare_inputs(study: Study, rare: Tensor) -> dict[str, Tensor]:
    """What each matrix that learns is given for each rare token: whitened, and of length 1."""
    seen: dict[str, list[Tensor]] = defaultdict(list)

    def note(name: str, module: Projection, inputs: tuple[Tensor]) -> None:
        last = inputs[0][:, -1].float()
        seen[name].append(last if module.down is None else last @ module.down.float().T)

    shapes = zip(study.learnt.layout.names, study.learnt.layout.shapes, strict=True)
    slots = [(name, study.lower._slots[name][0]) for name, shape in shapes if len(shape) == 2]
    hooks = [module.register_forward_pre_hook(partial(note, name)) for name, module in slots]
    for part in rare.split(512):  # each after the same few words, since a first token is unusual
        ids = torch.cat([study.held_out[0, :3].expand(len(part), -1), part[:, None]], 1)
        study.lower.run(study.start[0], study.stem.embed(ids))
    for hook in hooks:
        hook.remove()
    return {name: normalize(levelled(torch.cat(parts))) for name, parts in seen.items()}


def moments(inputs: Tensor, matrix: Tensor) -> Iterator[tuple[str, Tensor]]:
    """The attacker may undo a weighting of the rows, so it tries several of its own."""
    squares, lengths = (inputs @ matrix.T).square_(), matrix.square().sum(1)
    yield "2nd moment", squares.sum(1)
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
        path = name.replace(".lora_B", "").split(".")
        kind, layer = path[-2], next(x for x in path if x.isdigit())
        for moment, score in moments(inputs[name], change[name]):
            for part in (f"{kind} {layer}", f"layer {layer}", f"every {kind}", "all"):
                found[f"{moment}, {part}"] = found[f"{moment}, {part}"] + zscore(score)
    return found


def zscore(values: Tensor) -> Tensor:
    return (values - values.mean()) / values.std()


def measure(study: Study, first: int) -> None:
    job, learnt, server = study.job, study.learnt, study.start[1]
    counts = study.text[:, 1:].flatten().bincount()
    rare = ((counts > 0) & (counts <= RARE * counts.sum())).nonzero().flatten()
    inputs, tokens = rare_inputs(study, rare), study.batch * job.train.length
    present, unseen, attacks = [], [], defaultdict(list)
    batches = (torch.cat(list(groups.values())) for groups in study.batches())
    for number, (rows, spare) in enumerate(zip(batches, batches, strict=False)):
        if not (number % first if first else number):
            client, optimizer = study.start[0], BlockOptimizer(learnt.layout, job, shared=True)
            held = learnt.take(client)
        total = sum(learnt.evened(study.gradients(client, server, x)[0]) for x in rows.split(1))
        step = shared_step(job, 0, tokens, 1, 0, study.base.width)
        weights = learnt.take(client) + optimizer.change(torch.as_tensor(total), step)
        old, held, client = (
            held,
            study.codec.encode_news(held, weights)[1],
            learnt.put(client, weights),
        )
        if first or number >= WARM_UP_MERGES:
            present.append(torch.isin(rare, rows[:, :-1]))
            unseen.append(torch.isin(rare, spare[:, :-1]))
            for name, score in scores(inputs, learnt.layout.views(held - old)).items():
                attacks[name].append(score)
    there, control = torch.stack(present), torch.stack(unseen)
    there, control = there & ~control, control & ~there
    print(f"{len(there)} merges of {tokens} tokens, with {there.sum()} rare ones")
    places = {}
    for name, each in attacks.items():
        plain = torch.stack(each)
        for label, score in ((name, plain), (f"{name}, calibrated", plain - plain.mean(0))):
            places[label] = (score.argsort(1).argsort(1) / len(rare))[there | control]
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
    options = parser.parse_intermixed_args()
    measure(Study(options), options.first)
