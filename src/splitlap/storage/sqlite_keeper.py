"""A child process that runs one node's SQL statements, so that the node never holds a lock.

A node that is paused inside a transaction would block every other node until it woke. This
process has a session of its own, so it finishes the statement. It ends when its input closes.
It runs as a script, without site-packages: one JSON request a line, one JSON answer a line.
"""

import json
import os
import shutil
import sqlite3
import sys
import time
from typing import Any

BUSY_SECONDS = 2


def connect(path: str, setup: str) -> sqlite3.Connection:
    database = sqlite3.connect(path, timeout=BUSY_SECONDS, isolation_level=None)
    # All processes of a machine share the monotonic clock, and setting the date does not move it.
    database.create_function("now", 0, time.monotonic)
    database.create_function("free_bytes", 0, lambda: shutil.disk_usage(path).free)
    deadline = time.monotonic() + BUSY_SECONDS
    while True:
        try:
            database.executescript(setup)
            return database
        except sqlite3.OperationalError as error:
            # Turning a new file to WAL does not wait for a rival as other statements do.
            if error.sqlite_errorcode != sqlite3.SQLITE_BUSY or time.monotonic() > deadline:
                raise
            time.sleep(0.01)


def serve(path: str, setup: str) -> None:
    database = None
    for line in sys.stdin.buffer:
        statement, values = json.loads(line)
        answer: list[Any] | str
        try:
            database = database or connect(path, setup)
            answer = database.execute(statement, values).fetchall()
        except sqlite3.Error as error:
            answer = str(error)
        print(json.dumps(answer), flush=True)
    # Closing would fold the log in and remove it, under a copy or a restore of the node's folder.
    os._exit(0)


if __name__ == "__main__":
    serve(*sys.argv[1:])
