"""Runs a node that stays a quarter of the way through a step, until a file lets it go on."""

import time
from pathlib import Path

from splitlap import activity
from splitlap.cli.main import main
from splitlap.client import preparation
from splitlap.protocol import regrouping
from splitlap.server import node


def run(words):
    def held(step, work):
        def slowly(*arguments, **more):
            activity.advance(step, 0, 4)
            while not Path(words[1]).with_suffix(".go").exists():
                activity.advance(step, 1, 4)
                time.sleep(0.1)
            return work(*arguments, **more)

        return slowly

    regrouping.HELLO_WAITS_SECONDS = 0.5
    node.Engine = held("layers", node.Engine)
    preparation.open_snapshot = held("text", preparation.open_snapshot)
    return main(words)
