"""One of the office's commands, in a process of its own, which gives all its memory back."""

import json
import os
import subprocess
import sys
import threading
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import IO

import msgspec

from splitlap import host
from splitlap.client.news import Busy, News
from splitlap.protocol.status import Activity

KEPT_LINES, LONGEST_LINE = 200, 2000
STOP_SECONDS = 15.0
ERROR_MARK = "splitlap: "

_NEWS: msgspec.json.Decoder[News] = msgspec.json.Decoder(News)


class Errand:
    def __init__(
        self,
        command: str,
        options: Sequence[str],
        variables: Mapping[str, str],
        hear: Callable[[News], None] = lambda news: None,
        on_success: Callable[[], None] = lambda: None,
    ) -> None:
        self.said: deque[str] = deque(maxlen=KEPT_LINES)
        self.activity: Activity | None = None
        self.code: int | None = None
        self._hear, self._on_success = hear, on_success
        self._process: subprocess.Popen[bytes] | None = None
        self._started = threading.Event()
        # Linux ends the process with the thread that started it, so that thread waits for it.
        self._thread = threading.Thread(
            target=self._run, args=(command, options, variables), name=command, daemon=True
        )
        self._thread.start()
        self._started.wait()

    @property
    def is_running(self) -> bool:
        return self.code is None

    @property
    def problem(self) -> str:
        """Says why it failed, if it did."""
        if not self.code:
            return ""
        said = "\n" + "\n".join(self.said.copy())
        _, mark, error = said.rpartition(f"\n{ERROR_MARK}")
        return error if mark else f"It ended unexpectedly, with code {self.code}."

    def stop(self) -> None:
        """Nothing is heard of it afterwards."""
        self._hear = lambda news: None
        if self._process:
            self._process.terminate()
            self._thread.join(STOP_SECONDS)
            self._process.kill()

    def _run(self, command: str, options: Sequence[str], variables: Mapping[str, str]) -> None:
        code = 1
        try:
            self._process = subprocess.Popen(
                [sys.executable, "-P", "-m", "splitlap.cli.errand", command, str(os.getpid())],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                env={**os.environ, **variables},
                **host.DEAF_TO_CTRL_C,
            )
            self._started.set()
            ending = self._follow(self._process, options)
            if not ending:
                self._on_success()
            code = ending
        except OSError as error:
            self.said.append(f"{ERROR_MARK}{error}")
            if self._process:
                self._process.kill()
        finally:
            self._started.set()
            self.code = code

    def _follow(self, process: subprocess.Popen[bytes], options: Sequence[str]) -> int:
        assert process.stdin and process.stdout and process.stderr
        listener = threading.Thread(target=self._keep_lines, args=[process.stderr], daemon=True)
        listener.start()
        with suppress(OSError), process.stdin:  # it may have been stopped already
            process.stdin.write(json.dumps(list(options)).encode())
        with process.stdout:
            for line in process.stdout:
                with suppress(msgspec.DecodeError):  # a kill cuts the last line short
                    self._take(_NEWS.decode(line))
        listener.join(STOP_SECONDS)
        return process.wait()

    def _take(self, news: News) -> None:
        if isinstance(news, Busy):
            self.activity = news.activity
        else:
            self._hear(news)

    def _keep_lines(self, errors: IO[bytes]) -> None:
        with errors:
            for line in errors:
                self.said.append(line.decode(errors="replace").rstrip()[:LONGEST_LINE])
