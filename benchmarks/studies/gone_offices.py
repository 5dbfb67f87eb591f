"""What later rounds cost the answers of offices that have gone, in one process.

Branches have fees whose questions differ by one word. Some learn theirs and go. The rest then have
rounds until theirs are right, beside anchors that are drawn as `stand_ins.py` draws them. The
product's layers, optimizer and step size train the servers' block, with no network and no codec.
Prints one JSON line for each seed and rule. See journal/answers-of-the-gone.md.
"""

import argparse
import json
import random
from copy import deepcopy
from dataclasses import dataclass
from pathlib import Path

import torch
from torch import Tensor
from transformers import AutoTokenizer

from benchmarks.studies.learning_rule import read_tokens
from splitlap.job import Job, Model, with_settings
from splitlap.learning.blocks import NO_LOSS, ClientBlock, ServerBlock
from splitlap.learning.head import SHARPNESS
from splitlap.learning.model import initial_weights
from splitlap.learning.model_files import resolve_model
from splitlap.learning.optimizer import BlockOptimizer
from splitlap.learning.step_size import Pace, Sums, step_size
from splitlap.learning.threads import keep_freed_memory
from splitlap.protocol.leader.crew import MOST_ANCHORED
from splitlap.protocol.rounds import SHORT_LESSON
from splitlap.protocol.tier_messages import EXPLORING, LEAST_DRIFT

SETTINGS = (
    *("train.optimizer=soap", "train.schedule=linear", "train.learning_rate=1.8e-3"),
    *("train.batch=1", "model.client_layers=2", "model.lora_rank=16"),
)
BRANCHES = "river castle harbour market garden bridge forest valley"
SERVICES = (
    "a simple will,a lease review,a name change,a divorce,a power of attorney,a trademark,a deed,"
    "a demand letter,a living trust,a traffic ticket,an appeal,a prenuptial agreement"
)
WORDINGS = "What does the {} branch charge for {}?", "At the {} branch, what is the fee for {}?"
PROSE_LENGTH, PASSAGES, FULLEST, MOST_ROUNDS, ANSWER_WEIGHT = 64, 8, 512, 6, 2.3


@dataclass
class Text:
    activation: Tensor
    labels: Tensor
    weight: float  # of a token
    target: Tensor | None = None  # m(h), once it is an anchor

    @property
    def mask(self) -> Tensor:
        return self.labels != NO_LOSS


@dataclass
class Rule:
    first_choice: bool = False  # is the target of a chat, and not the teacher's odds
    pull: float = 1  # of all anchors, in trips
    passes: int = 6
    of_chats: float = 2 / 3  # an office's draws
    least: float = 0  # the weight of a chat's anchor
    stake: float = 0  # that an office which has gone gets besides, in pupils


def parse_rule(words: str) -> Rule:
    pairs = (each.split("=") for each in words.split(",") if each)
    return Rule(**{key: json.loads(value) for key, value in pairs})


class Study:
    def __init__(self, options: argparse.Namespace, seed: int) -> None:
        settings = [*SETTINGS, f"seed={seed}", *options.set]
        self.job = job = with_settings(Job(Model("EleutherAI/pythia-14m")), settings)
        folder, self.draws = resolve_model(job.model.name), random.Random(seed)
        self.tokenizer = AutoTokenizer.from_pretrained(folder)
        self.client, self.server = ClientBlock(folder, job), ServerBlock(folder, job)
        self.below, self.weights = initial_weights(folder, job)
        self.optimizer = BlockOptimizer(self.server.layout, job)
        held_out, taught = read_tokens(options.corpus, folder)
        self.held_out = self._prose(held_out[: 16 * (PROSE_LENGTH + 1)])
        names = self.draws.sample(BRANCHES.split(), options.gone + options.late)
        self.gone, self.late = names[: options.gone], names[options.gone :]
        pieces = taught[: 10**5].split(PROSE_LENGTH + 1)[:-1]
        self.prose = {x: [*map(self._prose, self.draws.sample(pieces, PASSAGES))] for x in names}
        self.chats, self.reworded = dict[str, Text](), dict[str, Text]()
        for name in names:
            fees = {x: f"${self.draws.randrange(11, 99)}0" for x in SERVICES.split(",")}
            self.chats[name], self.reworded[name] = (self._chats(x, name, fees) for x in WORDINGS)

    def _prose(self, tokens: Tensor) -> Text:
        rows = tokens.long().view(-1, PROSE_LENGTH + 1)
        return Text(self.client.run(self.below, rows[:, :-1]), rows[:, 1:], 1)

    def _chats(self, wording: str, branch: str, fees: dict[str, str]) -> Text:
        ids, labels = [], []
        for service, fee in fees.items():
            question = f"User: {wording.format(branch, service)}\nAssistant:"
            prompt, said = self.tokenizer([question, f" {fee}"])["input_ids"]
            ids.append(torch.tensor(prompt + said))
            labels.append(
                torch.tensor([NO_LOSS] * (len(prompt) - 1) + said + [self.tokenizer.eos_token_id])
            )
        pad = torch.nn.utils.rnn.pad_sequence
        activation = self.client.run(self.below, pad(ids, True))
        return Text(activation, pad(labels, True, NO_LOSS), ANSWER_WEIGHT)

    def _outputs(self, text: Text) -> Tensor:
        return self.server.forward(self.weights, text.activation)[0][text.mask]

    def _gradient(self, text: Text, is_anchor: bool) -> Tensor:
        graph, head = self.server.trace(self.weights, text.activation), self.server.head
        outputs = graph.outputs.detach()
        answer, own = torch.zeros_like(outputs), outputs[text.mask]
        if is_anchor and text.target is not None:
            answer[text.mask] = head.drift(own, text.target)
        else:
            answer[text.mask] = head.gradient(own, text.labels[text.mask])
        gradient = graph.backward(text.weight * answer, True)[0]
        assert gradient is not None
        return gradient

    def wrong(self, texts: list[Text]) -> int:
        count = 0
        for text in texts:
            hits = self.server.head.ranks_first(self._outputs(text), text.labels[text.mask])
            count += sum(not x.all() for x in hits.split(text.mask.sum(1).tolist()))
        return count

    def prose_loss(self) -> float:
        text = self.held_out
        return float(self.server.head.loss(self._outputs(text), text.labels[text.mask])[0].mean())

    def make_targets(self, rule: Rule) -> None:
        head = self.server.head
        for text in (each for own in self.prose.values() for each in own):
            text.target = head.target(self._outputs(text))
        for text in map(self.chats.__getitem__, self.gone):
            sharpness = SHARPNESS if rule.first_choice else 1
            text.target = head.target(sharpness * self._outputs(text))

    def _held(self, rule: Rule, idle: list[str], drifts: dict[str, float], step: int) -> Tensor:
        looks = rule.passes // 3
        offices = [*self.prose]
        looked = [offices[(step * looks + at) % len(offices)] for at in range(looks)]
        extra = rule.stake / len(self.late)
        shares = {x: rule.pull / len(offices) + (extra if x in idle else 0) for x in offices}
        pull, unknown = min(MOST_ANCHORED, sum(shares.values())), max(drifts.values(), default=1)
        odds = [shares[x] * (drifts.get(x, unknown) + LEAST_DRIFT) for x in offices]
        drawn = self.draws.choices(offices, odds, k=rule.passes - looks)
        total = torch.zeros_like(self.weights)
        for share, own in (EXPLORING, looked), (1 - EXPLORING, drawn):
            for office in own:
                is_chat = office in idle and self.draws.random() < rule.of_chats
                text = self.chats[office] if is_chat else self.draws.choice(self.prose[office])
                gradient = self._gradient(text, is_anchor=True)
                square = float(gradient.square().sum())
                drifts[office] = (drifts.get(office, square) + square) / 2
                weight = pull * share / len(own)
                total += (max(weight, rule.least) if is_chat else weight) * gradient
        return total

    def teach(self, pupils: list[str], rule: Rule, idle: list[str]) -> int:
        """Returns the rounds that it took."""
        lessons, drifts = [self.chats[x] for x in pupils], dict[str, float]()
        for rounds in range(MOST_ROUNDS):
            if not (wrong := self.wrong(lessons)):
                return rounds
            right = sum(len(x.labels) for x in lessons) - wrong
            rate, steps = min(1, max(0.2, wrong / max(1, right))), SHORT_LESSON * len(pupils)
            for at in range(steps):
                text = lessons[at % len(lessons)]
                total = self._gradient(text, is_anchor=False) + self._held(rule, idle, drifts, at)
                pace = Pace(1 - rate * (1 - at / steps), FULLEST)
                step, _ = step_size(self.job, Sums(int(text.mask.sum()), 1), pace)
                self.weights = self.weights + self.optimizer.change(total, step)
        return MOST_ROUNDS


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("corpus", type=Path, help="a .jsonl.gz file with a `text` field")
    add("rules", nargs="+", help="such as first_choice=true,pull=3")
    add("--set", nargs="*", default=(), metavar="KEY=VALUE", help="of the job")
    add("--gone", type=int, default=1)
    add("--late", type=int, default=1, help="offices")
    add("--seeds", type=int, nargs="+", default=(1, 2, 3))
    options = parser.parse_args()
    keep_freed_memory()
    for seed in options.seeds:
        study = Study(options, seed)
        study.make_targets(Rule())
        study.teach(study.gone, Rule(), [])
        left, loss = (study.weights, study.optimizer), study.prose_loss()
        gone, reworded = ([own[x] for x in study.gone] for own in (study.chats, study.reworded))
        before = {"seed": seed, "wrong_then": study.wrong(gone), "new_then": study.wrong(reworded)}
        for words in options.rules:
            study.weights, study.optimizer = deepcopy(left)
            study.make_targets(rule := parse_rule(words))
            rounds = study.teach(study.late, rule, study.gone)
            figures = {
                "wrong": study.wrong(gone),
                "new": study.wrong(reworded),
                "late_wrong": study.wrong([study.chats[x] for x in study.late]),
                "late_new": study.wrong([study.reworded[x] for x in study.late]),
                "rounds": rounds,
                "prose": round(study.prose_loss() - loss, 3),
            }
            print(json.dumps({"rule": words} | before | figures), flush=True)


if __name__ == "__main__":
    main()
