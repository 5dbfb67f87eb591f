"""Runs one command for the office's page, and writes its news to the standard output as JSON.

The options come on the standard input, since every user can read a command line.
"""

import io
import json
import os
import sys
import threading
import time

import msgspec

from splitlap import activity, host
from splitlap.cli.main import main
from splitlap.client import news

WATCH_SECONDS = 0.5


def _watch_activity() -> None:
    last = None
    while True:
        if (now := activity.current()) != last:
            news.tell(news.Busy(last := now))
        time.sleep(WATCH_SECONDS)


def run(command: str, page: int) -> int:
    options = json.load(sys.stdin)
    if not host.end_with(page):
        return 1
    assert isinstance(sys.stderr, io.TextIOWrapper)
    sys.stderr.reconfigure(encoding="utf-8", errors="backslashreplace")
    out, writing = os.fdopen(os.dup(1), "wb"), threading.Lock()
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)

    def pass_on(item: news.News) -> None:
        with writing:
            out.write(msgspec.json.encode(item) + b"\n")
            out.flush()

    news.listeners.append(pass_on)
    threading.Thread(target=_watch_activity, name="activity", daemon=True).start()
    return main([command, *options])


if __name__ == "__main__":
    sys.exit(run(sys.argv[1], int(sys.argv[2])))
