"""Starts a node of another release from the fork server, which has imported torch already."""

import importlib
import sys


def start(words):
    """The first word is the folder into which that release's wheel was unpacked."""
    sys.path.insert(0, words[0])
    for name in [each for each in sys.modules if each.partition(".")[0] == "splitlap"]:
        del sys.modules[name]
    return importlib.import_module("splitlap.cli.main").main(words[1:])
