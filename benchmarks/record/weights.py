"""Follows every gradient into the exported weights.

1. The weights are rebuilt from the first start and the optimizers' changes that live on. Each
   generation must start from those, and the export must be those.
2. Each sum that an optimizer was given must be that of the history's trips and anchors, each once,
   as stock transformers computes them on the rebuilt weights that the logged lag names.
3. No other lag may explain the servers' sum far better. Where the weights move slowly, a wrong lag
   changes a sum by less than the tolerance, though by far more than rounding.
4. Each held-out loss that an office reported must be that of the rebuilt weights.
5. No trip's gradient may be left to wait in the export, or at any checkpoint.
"""

import re
from collections import defaultdict
from dataclasses import dataclass, field

import torch
from safetensors.torch import load_file

from benchmarks.record.history import History, Pass
from benchmarks.record.lines import marks_of, tokens_of
from benchmarks.record.record import Findings, Record
from benchmarks.record.stock import Stock, Tensors, emphases

TOLERANCE = 0.3  # of the shortest gradient in a sum
# A gradient that is shorter than these shares may be lost in fp32's rounding, and is counted so.
OF_LONGEST, OF_SUM = 3e-3, 1e-4
ROUNDING = 0.01  # of the shortest step, between weights that should be the same
NOISE = 1e-5  # of a sum's length: an error that fp32 explains
BETTER_FIT = 0.5  # of that error, which other lags must leave
LEAST_SHARE = 0.1  # of what another lag changes. A wrong lag takes 1, and rounding under 0.001
LONGEST_CHANGE = 4  # times the error. Two far longer ones that nearly cancel can fit rounding
KEPT_VERSIONS = 8
OF_LOSS = 1e-4


def layer_of(name: str) -> int:
    return int(re.search(r"\.(\d+)\.", name)[1])


def length(tensors: Tensors) -> float:
    return sum(float(each.double().square().sum()) for each in tensors.values()) ** 0.5


def plus(first: Tensors, second: Tensors, times: float = 1) -> Tensors:
    return first | {name: first.get(name, 0) + times * each for name, each in second.items()}


def scaled(tensors: Tensors, times: float) -> Tensors:
    return plus({}, tensors, times)


def flat(tensors: Tensors, names: list[str]) -> torch.Tensor:
    return torch.cat([tensors[name].flatten() for name in names]).double()


@dataclass
class Sum:
    total: Tensors = field(default_factory=dict)
    lengths: list[float] = field(default_factory=list)
    tokens: dict[int, list[int]] = field(default_factory=dict)  # of each gradient, by layer
    error: Tensors = field(default_factory=dict)  # what the optimizer was given, less the total
    trips: int = 0  # that it has a part of, in a sum of the shared block

    def add(self, gradient: Tensors, tokens: int) -> None:
        for layer in set(map(layer_of, gradient)):
            self.tokens.setdefault(layer, []).append(tokens)
        if own := length(gradient):
            self.total = plus(self.total, gradient)
            self.lengths.append(own)


class Replay:
    def __init__(self, record: Record, history: History, findings: Findings) -> None:
        self._record, self._findings = record, findings
        first = record.starts[min(record.starts)]
        self._model = first["job"]["model"]
        self._is_plain = first["job"]["train"]["optimizer"] == "sgd"
        self._cut, self._frozen = self._model["client_layers"], self._model.get("freezes_first")
        self._cuts = {each["client"]: each["layers"] for each in self._model["cuts"] or ()}
        start = self._read(f"start-{first['generation']}-{first['node']}")
        self._stock = Stock(record.path / "base", start)
        self._server = self._layers(start, self._cut, None)
        self._shared = {0: self._layers(start, 0, self._cut)}  # by merge
        self._merges = 0
        self._by_merge: dict[int, list[tuple[Tensors, int]]] = defaultdict(list)
        self._waiting = Sum()  # for a step of the shared block
        self._trips: dict[int, int] = defaultdict(int)  # by the merge that their halves join
        self._scores = list(record.scores())
        self._shortest_step = torch.inf
        self._closes = {(x["generation"], x["version"]): x for x in record.tapped("Close")}
        self._passes = defaultdict(list)
        for each in [*history.trips, *history.anchors]:
            self._passes[each.generation, each.version].append(each)

    def run(self) -> None:
        record = self._record
        for generation in sorted(record.starts):
            undone = self._undone_before(generation)
            if not self._step_salvaged_sum(generation):
                undone = plus(undone, self._shards(f"client-{generation}-0")[1])
            for file in (record.path / "tap").glob(f"start-{generation}-*.pt"):
                weights = plus(self._read(file.stem), undone, -1)
                self._require_same(weights, "saved: resumed from other weights", file)
            self._follow(generation)
        exported = load_file(record.path / "export" / "adapter_model.safetensors")
        exported = {name.removeprefix("base_model.model."): x for name, x in exported.items()}
        self._require_same(exported, "weights: the export is not the sum of the steps")
        self._require_none_waiting("the export")

    def _step_salvaged_sum(self, generation: int) -> bool:
        """Survivors step what waits before they save it. Tells whether that lives on."""
        start, end = self._record.starts[generation], self._record.ends[generation]
        later = [x for each, x in self._record.starts.items() if each > generation]
        is_committed = not later or later[0]["checkpoint"] > start["checkpoint"]
        if not is_committed or end["version"] < start["version"] or start["is_handed_on"]:
            return False
        step = self._step("client", generation, 0, self._waiting)
        self._shared[self._merges] = plus(self._shared[self._merges], step)
        if step:
            self._findings.counts["salvaged sums stepped"] += 1
            self._waiting = Sum()
        self._require_none_waiting(start["generation"])
        return True

    def _require_none_waiting(self, where: object) -> None:
        """Anchors alone may be left out."""
        what = "complete: a checkpoint's weights lack client halves"
        self._findings.require(not self._waiting.trips, what, where, self._waiting.trips)
        self._waiting = Sum()

    def _undone_before(self, generation: int) -> Tensors:
        """Adds up the steps that a generation began with, and that a later rollback undid."""
        record, total = self._record, {}
        for earlier in (each for each in record.starts if each < generation):
            later = (x for each, x in record.starts.items() if earlier < each <= generation)
            end = min(later, key=lambda row: row["version"])
            for side, key, shift in ("server", "version", 0), ("client", "merges", 1):
                for number in range(record.ends[earlier][key] + shift, end[key] + shift):
                    total = plus(total, self._shards(f"{side}-{earlier}-{number}")[1])
        return total

    def _shards(self, where: str) -> tuple[Tensors, Tensors]:
        """Returns the sum and the change of one step."""
        given, change = {}, {}
        for file in (self._record.path / "tap").glob(f"{where}-*.pt"):
            shard = self._read(file.stem)
            given, change = given | shard["sum"], change | shard["change"]
        return given, change

    def _read(self, name: str) -> Tensors:
        return torch.load(self._record.path / "tap" / f"{name}.pt")

    @staticmethod
    def _layers(tensors: Tensors, first: int, end: int | None) -> Tensors:
        layers = range(first, 99 if end is None else end)
        return {name: each for name, each in tensors.items() if layer_of(name) in layers}

    def _follow(self, generation: int) -> None:
        start = self._record.starts[generation]
        for_passes = {start["version"]: self._server | self._shared[self._merges]}
        for version in range(start["version"], self._record.ends[generation]["version"]):
            close, before, passes = self._closes[generation, version], self._server, Sum()
            joining = self._passes[generation, version]
            for each in joining:
                self._take(each, for_passes[version - each.lag], start["job"], passes)
            if step := self._step("server", generation, version, passes):
                self._server = plus(before, step)
                self._require_lags(joining, for_passes, start, passes)
            elif any(x.joins_server and not x.anchor and tokens_of(x.text) for x in joining):
                self._findings.require(False, "complete: a version with no step", close)
            if close["merge"]:
                self._merge(generation)
                if close["is_saved"]:
                    self._require_none_waiting(close)
                self._require_scores((generation, self._merges))
            server = (
                plus(scaled(self._server, 2), before, -1) if close["predicts"] else self._server
            )
            for_passes[version + 1] = server | self._shared[self._merges - close["trails"]]
            for_passes.pop(version - KEPT_VERSIONS, None)

    def _require_scores(self, block: tuple[int, int]) -> None:
        for text, score in (each[1:] for each in self._scores if each[0] == block):
            if score["tokens"] == tokens_of(text):  # or it has withdrawn some
                loss = self._stock.loss(text, self._server | self._shared[self._merges])
                off = abs(score["loss"] / loss - 1)
                self._findings.counts["scores recomputed"] += 1
                self._findings.note_most("worst score, in millionths", off * 1e6)
                self._findings.require(off < OF_LOSS, "scores: not its checkpoint's", block, off)

    def _require_lags(
        self, joining: list[Pass], for_passes: dict[int, Tensors], start: dict, wanted: Sum
    ) -> None:
        """Fits a sum's error by what other lags would change."""
        if length(wanted.error) <= NOISE * length(wanted.total):
            return
        self._findings.counts["sums tried with other lags"] += 1
        names, changes, version = sorted(wanted.error), [], joining[0].version
        lags = [x for x in range(start["max_lag"] + 2) if version - x in for_passes]
        for each in (x for x in joining if x.joins_server):
            found = {x: self._of(each, for_passes[version - x], start["job"])[1] for x in lags}
            own = flat(found[each.lag], names)
            changes += [flat(gradient, names) - own for gradient in found.values()]
        error = flat(wanted.error, names)[:, None]
        basis = torch.stack([x for x in changes if x.norm() <= LONGEST_CHANGE * error.norm()], 1)
        shares = torch.linalg.lstsq(basis, error, driver="gelsd").solution
        left, most = float((error - basis @ shares).norm() / error.norm()), shares.abs().max()
        case = f"server-{start['generation']}-{version}", left, float(most)
        holds = left > BETTER_FIT or most < LEAST_SHARE
        self._findings.require(holds, "fresh: other lags fit a sum better", *case)

    def _cut_of(self, each: Pass) -> int:
        return 1 if each.anchor and self._frozen else self._cuts.get(each.office, self._cut)

    def _of(self, each: Pass, weights: Tensors, job: dict) -> tuple[Tensors, Tensors]:
        """Returns a pass's plain and emphasised gradient."""
        if not (each.anchor and self._frozen):
            own = self._shared[each.text["block"][1]]
            weights = weights | self._layers(own, 0, self._cut_of(each))
        target = each.anchor and self._read(f"target-{each.anchor['target']}")
        return self._stock.gradients(each.text, weights, emphases(each.text, job), target)

    def _take(self, each: Pass, weights: Tensors, job: dict, server: Sum) -> None:
        """Adds one pass to its version, and to the merges that its parts join."""
        own, emphasis, tokens = self._cut_of(each), emphases(each.text, job), tokens_of(each.text)
        plain, emphasised = self._of(each, weights, job)
        self._findings.counts["gradients recomputed"] += 1
        if each.joins_server:
            weight = each.anchor["weight"] if each.anchor else 1
            server.add(scaled(self._layers(emphasised, self._cut, None), weight), tokens)
        if each.joins_server and not each.in_round:
            kinds = self._record.end["texts"][each.office]["kinds"]
            if any(kinds[str(mark)] == "chat" for mark in marks_of(each.text)):  # not feedback
                weight = min(1, weight)  # in a merge, a chat's anchor is at most a trip
            served = self._evened(self._layers(emphasised, own, self._cut))
            self._by_merge[self._merges + 1].append(
                (scaled(served, weight / max(emphasis)), tokens)
            )
        if each.merge:
            self._trips[each.merge] += 1
            contribution = self._evened(self._layers(plain, 0, own))
            self._by_merge[each.merge].append((scaled(contribution, each.share), tokens))

    def _evened(self, gradient: Tensors) -> Tensors:
        """Returns what learns of a shared block's gradient, as docs/architecture.md evens it."""
        learns_a, evened = self._model["learns_a"], {}
        widest = max(each.shape[1] for name, each in self._server.items() if "lora_A" in name)
        for name, each in gradient.items():
            is_a, is_first = "lora_A" in name, layer_of(name) == 0
            if (is_first and self._frozen) or (is_a and (is_first or not learns_a)):
                continue
            evened[name] = each
            if not self._is_plain and each.shape[is_a] >= widest * learns_a:
                squares = each.square().sum(0 if is_a else 1, keepdim=True)
                evened[name] = each / squares.sqrt().clamp_min(1e-20) * squares.mean().sqrt()
        return evened

    def _merge(self, generation: int) -> None:
        self._merges += 1
        self._waiting.trips += self._trips.pop(self._merges, 0)
        for gradient, tokens in self._by_merge.pop(self._merges, []):
            self._waiting.add(gradient, tokens)
        step = self._step("client", generation, self._merges, self._waiting)
        self._shared[self._merges] = plus(self._shared[self._merges - 1], step)
        if step:
            self._waiting = Sum()

    def _step(self, side: str, generation: int, number: int, wanted: Sum) -> Tensors:
        """Checks what the servers gave their optimizers, and returns the change."""
        given, change = self._shards(where := f"{side}-{generation}-{number}")
        if not given:
            return {}
        self._findings.counts[f"steps of the {side} block"] += 1
        self._shortest_step = min(self._shortest_step, length(change) or torch.inf)
        if self._is_plain:
            train = self._record.starts[generation]["job"]["train"]
            given = self._sum_behind(self._without_noise(where), wanted, train)
        elif side == "client" and self._cuts:
            given = self._with_layers_as_long(given, wanted.total)
        self._require_sum(given, wanted, side, where)
        return change

    def _without_noise(self, where: str) -> Tensors:
        """Returns SGD's change, less the part that came from the noise in a thin sum."""
        plain = {}
        for file in (self._record.path / "tap").glob(f"{where}-*.pt"):
            shard = self._read(file.stem)
            change, noise = shard["change"], dict(zip(shard["sum"], shard["noise"], strict=False))
            if length(noise):
                change = plus(change, noise, length(change) / length(plus(shard["sum"], noise)))
            plain |= change
        return plain

    def _sum_behind(self, change: Tensors, wanted: Sum, train: dict) -> Tensors:
        """Undoes SGD's rule, so that its weights are checked without trusting the optimizer."""
        for layer, tokens in wanted.tokens.items():
            rate = train["learning_rate"] * len(tokens) / train["batch"] / max(1, sum(tokens))
            change = change | scaled(self._layers(change, layer, layer + 1), -1 / rate)
        return change

    def _with_layers_as_long(self, given: Tensors, wanted: Tensors) -> Tensors:
        """With offices' own cuts, each layer of a merge is scaled by its own count of tokens."""
        for layer in range(self._cut):
            own, other = (self._layers(each, layer, layer + 1) for each in (given, wanted))
            if length(own) and length(other):
                given = given | scaled(own, length(other) / length(own))
        return given

    def _require_sum(self, given: Tensors, wanted: Sum, side: str, where: str) -> None:
        lengths = wanted.lengths or [1e-9]
        unit = max(min(lengths), OF_LONGEST * max(lengths), OF_SUM * length(wanted.total))
        wanted.error = plus(given, wanted.total, -1)
        off = length(wanted.error) / unit
        self._findings.counts["gradients too short to see"] += sum(
            each < TOLERANCE * unit for each in lengths
        )
        self._findings.note_most(f"worst {side} sum, in gradients", off)
        what = f"once: a sum of the {side} block is not its gradients, each once"
        self._findings.require(off < TOLERANCE, what, where, off, len(wanted.lengths))

    def _require_same(self, weights: Tensors, otherwise: str, *details: object) -> None:
        off = length(plus(self._server | self._shared[self._merges], weights, -1))
        off = off / self._shortest_step if self._shortest_step < torch.inf else off
        self._findings.note_most("worst weights, in steps", off)
        self._findings.require(off < ROUNDING, otherwise, off, *details)


def check_weights(record: Record, history: History, findings: Findings) -> None:
    torch.set_num_threads(1)
    Replay(record, history, findings).run()
