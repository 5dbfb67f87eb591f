"""The readers' processes need nothing that a logout removes, and leave no text behind."""

import os
import time
from contextlib import closing
from pathlib import Path

from splitlap.records import workers
from splitlap.records.formats import programs


def test_a_reader_needs_no_named_semaphore(tmp_path, monkeypatch):
    monkeypatch.setattr(workers, "_read", lambda *_: [Path("/proc/self/maps").read_text()])
    (tmp_path / "a.html").touch()
    *_, (_, [mapped]) = workers.Workers((), 1).read([("a.html", tmp_path / "a.html")])
    assert "[stack]" in mapped and "/dev/shm/" not in mapped


def test_a_reader_that_is_killed_in_a_conversion_leaves_no_copy(tmp_path, monkeypatch):
    (temporary := tmp_path / "temporary").mkdir()
    os.mkfifo(gate := tmp_path / "gate")
    (tmp_path / "soffice").write_text(f'#!/bin/sh\nread _ < "{gate}"\necho text > "$HOME/file.pdf"')
    (tmp_path / "soffice").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("TMPDIR", str(temporary))
    with closing(workers._new_pool(1)) as pool:
        pool.submit(programs.converted, b"text", "rtf", "pdf")
        with gate.open("w"):
            assert any(temporary.glob("*/file.rtf"))
            pool.close()
    for _ in range(6000):
        if not any(temporary.iterdir()):
            break
        time.sleep(0.01)
    assert not any(temporary.iterdir())
