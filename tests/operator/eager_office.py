"""Runs a client that asks at once whether the job has changed, so that no test waits that out."""

from splitlap.cli.main import main
from splitlap.client import node


def run(words):
    node.WAIT_SECONDS = 0.5
    return main(words)
