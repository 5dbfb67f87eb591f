"""Says which line of a document's new version is which line of its old one."""

from collections import Counter
from collections.abc import Container, Hashable, Iterator, Sequence
from itertools import accumulate, groupby, pairwise
from typing import NamedTuple

import numpy as np

MOST_CELLS = 2**18  # of one table of costs; longer stretches are divided
# A correction costs less than a removal and an addition. With difflib, two answers that are
# exchanged can look like a question that has moved.
CHANGED, ADDED_OR_REMOVED = 3, 2
LANDMARK_LINES = 1, 16
LONGEST_RECORD = 64  # lines; more below one heading are a log, and the heading is its title


class Line(NamedTuple):
    key: bytes  # a digest of its words
    asks: bool  # it is a question or a label


def aligned(
    old: Sequence[Line], new: Sequence[Line], common: Container[bytes] = ()
) -> dict[int, int]:
    """For each new line that was there before, its old place. Other documents have `common`."""
    then, now = [x.key for x in old], [x.key for x in new]
    unique = _unique(then, now)
    # "Yes" may occur once and yet be another answer, if it now stands under another line.
    doubtful = {
        j
        for i, j in unique
        if i and j and then[i - 1] != now[j - 1] and not new[j].asks
        if now[j] in common or (old[i - 1].asks and new[j - 1].asks)
    }
    doubtful |= _strays(old, new, [(i, j) for i, j in unique if j not in doubtful])
    anchors = [(i, j) for i, j in unique if j not in doubtful]
    # A name takes its label along, though every record has one like it.
    labels = [(i - 1, j - 1) for i, j in anchors if i and j and old[i - 1].asks]
    pairs = {*anchors, *((i, j) for i, j in labels if then[i] == now[j])}
    anchors = sorted(pairs, key=lambda pair: pair[1])
    was = _anchored(then, now, anchors)
    was |= _left_behind(then, now, was)
    used = set(was.values())
    corrected = {j for j in doubtful if was.get(j + 1, len(old)) - was.get(j - 1, len(old)) == 2}
    was |= {j: i for i, j in unique if j not in corrected and j not in was and i not in used}
    used = set(was.values())
    # An answer does not pass from one question to another, unless that is the first reworded.
    for j, i in list(was.items()):
        is_answer = i and j and old[i - 1].asks and new[j - 1].asks and not new[j].asks
        if is_answer and was.get(j - 1) != i - 1 and (j - 1 in was or i - 1 in used):
            used.remove(was.pop(j))
    for j in range(1, len(new)):  # a line that recurs moves with the one above it
        i = was.get(j - 1, len(old)) + 1
        if j not in was and i < len(old) and i not in used and then[i] == now[j]:
            was[j] = i
            used.add(i)
    for j in _in_new_records(old, new, anchors):
        was.pop(j, None)
    return was


def _strays(old: Sequence[Line], new: Sequence[Line], anchors: list[tuple[int, int]]) -> set[int]:
    """Answers that one record has lost and another has gained, as a status may pass on.

    Such a one has other anchors on both sides. So has a name in a sorted register, but there one
    anchor follows another under the same label.
    """
    then, now = ([(-1, -1), *x, (len(old), len(new))] for x in (sorted(anchors), anchors))
    around = {then[at]: (then[at - 1], then[at + 1]) for at in range(1, len(then) - 1)}
    labels = {j: new[j - 1].key for _, j in anchors if j and new[j - 1].asks and not new[j].asks}
    pairs = (pair for order in (then, now) for pair in pairwise(labels.get(j) for _, j in order))
    naming = {first for first, second in pairs if first == second}
    return {
        j
        for above, (i, j), below in zip(now, now[1:], now[2:], strict=False)
        if j in labels and labels[j] not in naming
        if around[i, j][0] != above and around[i, j][1] != below
    }


def differ_twice(old: Sequence[Line], new: Sequence[Line]) -> bool:
    """A record with a new name is a corrected one only if nothing else in it is different."""
    # Lines may have come or gone at one place, so those below it are compared from the end.
    down, up = (
        list(accumulate((x.key != y.key for x, y in zip(a, b, strict=False)), initial=0))
        for a, b in ((old, new), (old[::-1], new[::-1]))
    )
    return min(map(sum, zip(down, reversed(up), strict=True))) > 1


def _record_length(lines: Sequence[Line]) -> int:
    """The usual distance between two uses of a label, or failing that of any line."""
    last: dict[bytes, int] = {}
    gaps: dict[bool, Counter[int]] = {True: Counter(), False: Counter()}
    for at, line in enumerate(lines):
        if line.key in last:
            gaps[line.asks][at - last[line.key]] += 1
        last[line.key] = at
    usual = gaps[True] or gaps[False]
    return max(usual, key=usual.__getitem__, default=0)


def _in_new_records(
    old: Sequence[Line], new: Sequence[Line], anchors: list[tuple[int, int]]
) -> Iterator[int]:
    """A register's recurring lines, from a name that has replaced another up to the next anchor."""
    counts = Counter(x.key for x in (*old, *new))
    opening = next((x.key for x in old if x.asks and counts[x.key] > 2), None)
    length, uses = _record_length(old), Counter(x.key for x in old)
    heading = next((at for at, x in enumerate(old) if uses[x.key] == 1), 0)  # lines above a name

    def names(lines: Sequence[Line], stretch: range) -> list[int]:
        """An answer is one only under a record's first label, and with no heading above that."""
        is_bare = stretch.start < 2 or lines[0].key == opening
        headed = not (is_bare or lines[stretch.start - 2].asks)
        return [
            at
            for at in stretch
            if counts[lines[at].key] == 1
            if not (at and lines[at - 1].asks)
            or (lines[at - 1].key == opening and not (headed and at == stretch.start + 1))
        ]

    for before, after in _stretches(len(old), len(new), anchors):
        lost, fresh = names(old, before), names(new, after)
        if not (lost and fresh):
            continue
        # Less than a record is gone if only a note under its heading was rewritten.
        above = int(lost[0] > 0 and old[lost[0] - 1].asks)
        if before.stop == len(old):  # no next record's heading makes up for this one's
            above = max(above, heading)
        is_whole = before.stop - lost[0] + above >= length
        is_record = is_whole and after.stop - fresh[0] <= LONGEST_RECORD * len(fresh)
        if is_record and differ_twice(old[lost[0] : before.stop], new[fresh[0] : after.stop]):
            start = fresh[0] - (fresh[0] > after.start and new[fresh[0] - 1].asks)  # its label
            yield from (j for j in range(start, after.stop) if counts[new[j].key] > 2)


def _stretches(old: int, new: int, anchors: list[tuple[int, int]]) -> Iterator[tuple[range, range]]:
    """Each anchor, wherever it has moved, carries the lines up to the next, as a heading does."""
    old_ends = dict(pairwise([-1, *sorted(i for i, _ in anchors), old]))
    for (i, j), (_, end) in pairwise([(-1, -1), *anchors, (old, new)]):
        yield range(i + 1, old_ends[i]), range(j + 1, end)


def _anchored(old: list[bytes], new: list[bytes], anchors: list[tuple[int, int]]) -> dict[int, int]:
    was = {j: i for i, j in anchors}
    for before, after in _stretches(len(old), len(new), anchors):
        i, j = before.start, after.start
        was.update((y, x) for x, y in _in_order(old[i : before.stop], new[j : after.stop], i, j))
    return was


def _left_behind(old: list[bytes], new: list[bytes], was: dict[int, int]) -> dict[int, int]:
    """Lines that stayed when their anchor moved: a whole run, or one with the same two ends."""
    starts = {end: start for start, end in _runs(len(old), set(was.values()))}
    ends = {tuple(old[start:end]): end for end, start in starts.items() if end - start > 1}
    found: dict[int, int] = {}
    for j, stop in _runs(len(new), was):
        for end in ends.get(tuple(new[j:stop]), -1), was.get(stop, len(old)):
            if end in starts and old[starts[end]] == new[j]:
                i = starts.pop(end)
                found.update((y, x) for x, y in _in_order(old[i:end], new[j:stop], i, j))
                break
    return found


def _runs(size: int, taken: Container[int]) -> Iterator[tuple[int, int]]:
    for is_taken, group in groupby(range(size), taken.__contains__):
        if not is_taken:
            places = list(group)
            yield places[0], places[-1] + 1


def _in_order(old: list[bytes], new: list[bytes], i: int, j: int) -> Iterator[tuple[int, int]]:
    """The places of lines that stay, where these stretches begin at `i` and `j`."""
    start, end, most = 0, 0, min(len(old), len(new))
    while start < most and old[start] == new[start]:
        yield i + start, j + start
        start += 1
    # Only to save work, since a record that was added or removed may end as the one above it does.
    is_long = (len(old) - start) * (len(new) - start) > MOST_CELLS
    while is_long and start + end < most and old[-1 - end] == new[-1 - end]:
        end += 1
        yield i + len(old) - end, j + len(new) - end
    old, new = old[start : len(old) - end], new[start : len(new) - end]
    i, j = i + start, j + start
    if set(old).isdisjoint(new):
        return
    if len(old) * len(new) <= MOST_CELLS:
        yield from ((i + x, j + y) for x, y in _cheapest(old, new))
    else:
        x, y = _landmark(old, new)
        yield from _in_order(old[:x], new[:y], i, j)
        yield from _in_order(old[x:], new[y:], i + x, j + y)


def _cheapest(old: list[bytes], new: list[bytes]) -> Iterator[tuple[int, int]]:
    """By edit distance."""
    differs = CHANGED * (np.array(old)[:, None] != np.array(new))
    slope = ADDED_OR_REMOVED * np.arange(len(new) + 1)
    costs = [slope]
    for changes in differs:
        row = costs[-1] + ADDED_OR_REMOVED
        row[1:] = np.minimum(row[1:], costs[-1][:-1] + changes)
        costs.append(np.minimum.accumulate(row - slope) + slope)
    i, j = len(old), len(new)
    while i and j:  # of equal lines the first stays, as it does at a common start
        if costs[i][j] == costs[i - 1][j] + ADDED_OR_REMOVED:
            i -= 1
        elif costs[i][j] == costs[i][j - 1] + ADDED_OR_REMOVED:
            j -= 1
        else:
            i, j = i - 1, j - 1
            if old[i] == new[j]:
                yield i, j


def _landmark(old: list[bytes], new: list[bytes]) -> tuple[int, int]:
    """Where to divide both: near the middle, at lines that each has once."""
    size = len(old) + len(new)
    for count in LANDMARK_LINES:
        runs = ([tuple(x[at : at + count]) for at in range(len(x))] for x in (old, new))
        if central := [(i, j) for i, j in _unique(*runs) if size < 8 * (i + j) < 7 * size]:
            # The usual shift, since a line that has moved would mislead.
            return sorted(central, key=lambda pair: pair[0] - pair[1])[len(central) // 2]
    return len(old) // 2, len(new) // 2


def _unique(old: Sequence[Hashable], new: Sequence[Hashable]) -> list[tuple[int, int]]:
    then, now, places = Counter(old), Counter(new), {key: at for at, key in enumerate(old)}
    return [(places[key], at) for at, key in enumerate(new) if then[key] == now[key] == 1]
