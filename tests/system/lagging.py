"""Starts a node that treats a tiny model as a large one: its servers set the job's pace."""

import time

import torch
from altered_nodes import with_known_gradients

from splitlap.cli.main import main
from splitlap.server import worker
from splitlap.server.member import Member
from splitlap.server.salvaging import weights_digest


def start(words, then=main):
    run = worker.Worker._run_at_one_cut

    def slowly(self, task, weights):
        time.sleep(0.01)
        return run(self, task, weights)

    worker.LARGEST_PASS["cpu"], worker.Worker._run_at_one_cut = 1, slowly
    return then(words)


def start_with_known_gradients(words):
    return start(words, with_known_gradients)


def start_with_slow_merges(words, then=main):
    """At one server, each merge outlasts two steps. Servers log what their passes run on."""
    merge, stepped, held = Member._merge_shared, Member._stepped, []

    def slowly(self, *given):
        coded, pipeline = merge(self, *given), self.shard.pipeline
        held.append(self._held())
        due, given_up_at = pipeline.version + 2, time.monotonic() + 1  # since the job may be over
        while self.replica._collective.rank and time.monotonic() < given_up_at:
            if pipeline.weights_version >= due:
                break
            time.sleep(0.005)
        return coded

    def noting(self, weights):
        matches = [n for n, x in enumerate(held, 1) if torch.equal(x, weights[: len(x)])]
        version, digest = self.shard.pipeline.weights_version, weights_digest(weights)
        behind = self.shard.collection.merges - max(matches, default=0)
        self.log.write("passes", self.generation, version=version, digest=digest, behind=behind)
        stepped(self, weights)

    Member._merge_shared, Member._stepped = slowly, noting
    return start(words, then)


def start_with_slow_merges_of_known_gradients(words):
    return start_with_slow_merges(words, with_known_gradients)
