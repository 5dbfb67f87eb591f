"""Starts a node that treats a tiny model as a large one: its servers set the job's pace."""

import time

from altered_nodes import with_known_gradients

from splitlap.cli.main import main
from splitlap.server import worker


def start(words, then=main):
    run = worker.Worker._run_at_one_cut

    def slowly(self, task, weights):
        time.sleep(0.01)
        return run(self, task, weights)

    worker.LARGEST_PASS["cpu"], worker.Worker._run_at_one_cut = 1, slowly
    return then(words)


def start_with_known_gradients(words):
    return start(words, with_known_gradients)
