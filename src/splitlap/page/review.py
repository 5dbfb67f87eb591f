"""What one `check` has found. Real names stay in memory, and passages in a file with no name."""

import re
import threading
from array import array
from collections.abc import Sequence
from itertools import chain, pairwise
from pathlib import Path
from typing import NamedTuple

from splitlap import host
from splitlap.client.news import Finding, News, Passage, Read
from splitlap.records.documents import Report
from splitlap.text import counted

LONGEST_TOKEN = 64  # characters


class Row(NamedTuple):
    name: str
    remark: str


class Passages:
    """A large office's would not fit in memory."""

    def __init__(self, folder: Path) -> None:
        self._file, self._lock = host.scratch_file(folder), threading.Lock()
        self._edges, self._held_out = array("q", [0]), bytearray()
        self._last_search: tuple[str, int, Sequence[int]] = "", 0, ()

    def __len__(self) -> int:
        return len(self._held_out)

    def __getitem__(self, index: int) -> Passage:
        start, end = self._edges[index : index + 2]
        with self._lock:
            self._file.seek(start)
            return Passage(self._file.read(end - start).decode(), bool(self._held_out[index]))

    def add(self, passage: Passage) -> None:
        with self._lock:
            self._file.seek(self._edges[-1])
            self._edges.append(self._edges[-1] + self._file.write(passage.text.encode()))
            self._held_out.append(passage.held_out)

    def holding(self, words: str) -> Sequence[int]:
        words, every = _plain(words), range(len(self))
        if not words:
            return every
        if (search := self._last_search)[:2] != (words, len(every)):
            texts = pairwise(chain((self[index].text for index in every), [""]))
            found = [index for index, pair in enumerate(texts) if _begins_in(words, *pair)]
            search = self._last_search = words, len(every), found
        return search[2]


def _begins_in(words: str, text: str, following: str) -> bool:
    """A name may be cut in two. A passage of prose then repeats the last token, in brackets."""
    start = following[: 2 * len(words) + LONGEST_TOKEN]
    joined = (_plain(text + each) for each in (start, re.sub("^⟦[^⟧]*⟧", "", start)))
    return any(0 <= each.find(words) < len(_plain(text)) for each in joined)


def _plain(text: str) -> str:
    """A name is found though a line breaks in it."""
    return " ".join(text.casefold().replace("⟦", "").replace("⟧", "").split())


class Review:
    def __init__(self, folder: Path, reading: object) -> None:
        self.reading = reading  # the choices under which the files were read
        self.findings: list[Finding] = []
        self.report: Report | None = None
        self.lists: dict[str, list[Row]] = {}
        self.passages = Passages(folder)

    def hear(self, news: News) -> None:
        match news:
            case Finding():
                passed = {each.subject for each in self.findings if each.verdict == "ok"}
                if not (news.verdict == "ok" and news.subject in passed):  # one for each server
                    self.findings.append(news)
            case Passage():
                self.passages.add(news)
            case Read(report, replaced, altered):
                self.lists, self.report = _lists(report, replaced), report
                for place, words in altered.items():
                    self.lists["names"].append(Row("; ".join(words), f"so {place} is not judged"))

    @property
    def failures(self) -> list[Finding]:
        return [each for each in self.findings if each.verdict == "FAILED"]

    @property
    def is_stale(self) -> bool:
        return any(each.verdict == "STALE" for each in self.findings)

    def rows(self, kind: str, words: str) -> list[Row]:
        rows, words = self.lists.get(kind, []), words.casefold()
        return [x for x in rows if words in x.name.casefold() or words in x.remark.casefold()]


def _lists(report: Report, replaced: list[tuple[str, str, int]]) -> dict[str, list[Row]]:
    return {
        "files": [Row(name, counted(count, "document")) for name, count in report.read.items()],
        "names": [Row(name, f"{kind}, {counted(n, 'time')}") for kind, name, n in replaced],
        "skipped": [
            Row(name, f"{reason} ({', '.join(each.places)})" if each.places else reason)
            for name, reasons in report.skipped.items()
            for reason, each in reasons.items()
        ],
        "left-out": [
            *(Row(name, "you have left it out") for name in report.excluded),
            *(Row(name, "hidden, or the system's own") for name in report.passed_over),
        ],
    }
