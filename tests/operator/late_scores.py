"""Runs nodes whose job stops or regroups before its scores are in."""

import time
from pathlib import Path

from msgspec.structs import replace

from splitlap.cli.main import main
from splitlap.client.scoring import Scoring
from splitlap.protocol.leader import core, evaluator
from splitlap.protocol.marks import Completions, Recital
from splitlap.server.tier import Tier


def server(words):
    return main(words)


def impatient_server(words):
    core.STOP_SECONDS = 0
    return main(words)


def eager_server(words):
    """Scores often, and notes each trained checkpoint that it has to load for that."""
    earlier = Tier._earlier

    def noting(self, begin, number):
        if number:
            Path(words[1]).with_suffix(".loaded").touch()
        return earlier(self, begin, number)

    Tier._earlier = noting
    evaluator.LEAST_EVALUATION_GAP_SECONDS = evaluator.GAP_FOR_EACH_SECOND_TAKEN = 0
    return main(words)


def slow_office(words):
    """While a file says so, it holds back its score, and says so in another. A third recites."""
    score = Scoring.score

    def held(self):
        while Path(words[1]).with_suffix(".hold").exists():
            Path(words[1]).with_suffix(".held").touch()
            time.sleep(0.1)
        result = score(self)
        if self.order.passes and Path(words[1]).with_suffix(".recites").exists():
            found = Recital(Completions(8, 8))
            return replace(result, marks=replace(result.marks, recital=found))
        return result

    Scoring.score = held
    return main(words)
