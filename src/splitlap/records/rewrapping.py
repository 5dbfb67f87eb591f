"""Finds the taught paragraphs that a document still has, though its lines now break elsewhere.

A passage ends wherever a sentence and a line end together, so wrapping moves its bounds. But it is
always a run of whole sentences, and is looked for among those.
"""

import re
from collections.abc import Container, Iterator
from itertools import accumulate, pairwise

from splitlap.records.lines import LINE, PASSAGE, Line, digest, words_of

BETWEEN_SENTENCES = re.compile(r"(?<=[.?!:])[\"'\u201d)]?[ \n]+")
MOST_SENTENCES = 64  # in a passage that is looked for


def still_said(name: bytes) -> bytes:
    """Derives the digest which notes that a passage's words are in a file, if not as its lines."""
    return digest(b"said" + name)


def match(text: str, lines: list[Line], taught: Container[bytes]) -> set[bytes]:
    """Makes repeats of the `lines` that taught passages make up exactly.

    Returns those passages, and `still_said` of all that were found.
    """
    passages = [(each, words_of(each)[0]) for each in PASSAGE.findall(text)]
    held = {still_said(name) for _, words in passages if (name := digest(words)) in taught}
    for sentences, line_at in _unknown_runs(passages, taught):
        # By sentence: the line from which taught passages lead up to it, and those passages.
        paths: dict[int, tuple[int, list[bytes]]] = {}
        for start in range(len(sentences) + 1):
            if start in line_at:
                first, names = paths.get(start, (line_at[start], []))
                held.update(names)
                for at in range(first, line_at[start]):
                    lines[at] = lines[at]._replace(piece=lines[at].piece._replace(passage=names[0]))
                paths[start] = line_at[start], []
            runs = accumulate(sentences[start : start + MOST_SENTENCES], _joined)
            for end, name in enumerate(map(digest, runs), start + 1):
                if name in taught:
                    held.add(still_said(name))
                    if start in paths:
                        paths.setdefault(end, (paths[start][0], [*paths[start][1], name]))
    return held


def _unknown_runs(
    passages: list[tuple[str, bytes]], taught: Container[bytes]
) -> Iterator[tuple[list[bytes], dict[int, int]]]:
    """Yields the sentences of adjacent untaught passages, and the line at each passage's bound."""
    bounds = pairwise([0, *accumulate(len(LINE.findall(each)) for each, _ in passages)])
    run: list[bytes] = []
    line_at = {0: 0}
    for (passage, whole), (first, end) in zip(passages, bounds, strict=True):
        if is_unknown := digest(whole) not in taught:
            own = [x for each in BETWEEN_SENTENCES.split(passage) if (x := words_of(each)[0])[1:]]
            run += own if own and _joined(*own) == whole else [whole]
            line_at[len(run)] = end
        if not is_unknown or passage.count("\n") > end - first:
            yield run, line_at
            run, line_at = [], {0: end}
    yield run, line_at


def _joined(first: bytes, *others: bytes) -> bytes:
    return b" ".join([first, *(each.removeprefix(b"\n") for each in others)])
