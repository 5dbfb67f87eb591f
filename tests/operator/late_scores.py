"""Runs nodes whose job stops before its last scores are in."""

import time
from pathlib import Path

from splitlap.cli.main import main
from splitlap.client.scoring import Scoring
from splitlap.protocol.leader import core


def impatient_server(words):
    core.STOP_SECONDS = 0
    return main(words)


def slow_office(words):
    """While a file says so, it holds back each score that has a check for recital."""
    score = Scoring.score

    def held(self):
        while self.order.passes and Path(words[1]).with_suffix(".hold").exists():
            time.sleep(0.1)
        return score(self)

    Scoring.score = held
    return main(words)
