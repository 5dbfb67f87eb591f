"""What a job's starting model has learnt of an office's text, and what that leaves to teach.

An export has each office's account in the last job that it trained in. The office's manifest of
that job turns the account into lines and answers, and has those that its own starting model had
learnt. So only the model's own ancestors count, and only the steps that its checkpoints saved.
Whatever cannot be shown to be learnt is taught.
"""

import re
from collections.abc import Collection, Container, Iterable, Iterator
from itertools import accumulate, groupby, product
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitlap.job import Taught
from splitlap.records.contents import Contents, Source
from splitlap.records.corrections import RESPELT, OldSpellings
from splitlap.records.document import Chat
from splitlap.records.lines import KEY_BYTES, Piece, digest, lines_of
from splitlap.records.packing import Indices
from splitlap.records.repeats import stretches_of
from splitlap.records.segment import Entry, Segment, measured
from splitlap.records.snapshot_file import Manifest

EXCERPT = 2048  # characters of old prose that are replayed together: about a sequence
REPLAY = 0.75  # old text for each of new, unless the job says
# Of an office's old prose, and again of its old answers. See journal/new-text.md.
LEAST_SHARE, LEAST_CHARACTERS = 1 / 4, 64 * EXCERPT


class _Excerpt(NamedTuple):
    lot: bytes
    document: bytes
    places: list[int]  # of its lines or answers
    size: float
    is_chat: bool


def learnt_by(taught: Taught, manifests: Iterable[Manifest]) -> set[bytes] | None:
    """Returns the digests of the lines and answers, or None if no manifest is of that account."""
    own = [each for each in manifests if each.gave(taught)]
    return {name for each in own for name in _saved(each, taught)} if own else None


def _saved(manifest: Manifest, taught: Taught) -> Iterator[bytes]:
    contents = manifest.read_contents()
    yield from contents.learnt
    for _, names in wholly_in(manifest, contents, manifest.spans_in(taught.saved)):
        yield from names


def wholly_in(
    manifest: Manifest, contents: Contents, is_in: NDArray[np.bool_]
) -> Iterator[tuple[int, set[bytes]]]:
    """Yields each document's number, with the pieces that have no token outside these spans."""
    spans = manifest.owners()
    breaks = np.frombuffer(manifest.breaks or bytes(4 * len(spans)), "<u4").astype(np.int64)
    order = np.argsort(spans[:, 0], kind="stable")
    owners, firsts = np.unique(spans[order, 0], return_index=True)
    for owner, own in zip(owners, np.split(order, firsts[1:]), strict=False):
        yield int(owner), _saved_whole(contents.sources[owner - 1], is_in[own], breaks[own])


def _saved_whole(source: Source, is_saved: Collection[bool], breaks: Indices) -> set[bytes]:
    """Finds the pieces with every token saved. Takes each span of tokens, with its line breaks."""
    every = {name for piece in source.pieces for name in piece.digests}
    ends = np.cumsum([piece.lines for piece in source.pieces])
    if all(is_saved) or not every:
        return every
    if source.is_chat or breaks.sum() != ends[-1]:  # release 0.2.0 did not count them
        return set()
    reached = np.searchsorted(ends[:-1], [0, *np.cumsum(breaks)], "right")
    lost = (
        source.pieces[reached[at] : reached[at + 1] + 1] for at, x in enumerate(is_saved) if not x
    )
    return every - {name for pieces in lost for piece in pieces for name in piece.digests}


def respelt(entries: Iterable[Entry], then: dict[bytes, int], now: dict[bytes, int]) -> set[bytes]:
    """Finds their lines whose case or punctuation has changed, with their paragraphs."""
    changed = {name for name, spelling in then.items() if now.get(name, spelling) != spelling}
    pieces = (x for entry in entries for stretch in entry.stretches for x in stretch.pieces)
    return {name for piece in pieces if piece.digest in changed for name in piece.digests}


def as_spelt(segment: Segment, olds: Iterable[OldSpellings]) -> dict[bytes, int]:
    """Marks the lines that none of its documents spells as a job of release 0.3.0 did."""
    changed, unchanged = set[bytes](), set[bytes]()
    for old, entry in product(olds, segment.searched):
        if not isinstance(document := segment.read(entry), Chat):
            for name, spelling in old.compared(document.text, lines_of(document.text)).items():
                (changed if spelling == RESPELT else unchanged).add(name)
    return dict.fromkeys(changed - unchanged, RESPELT)


def unlearnt(
    segment: Segment,
    entries: list[Entry],
    learnt: set[bytes],
    replay: float,
    seed: str,
    to_keep: Container[bytes],
) -> tuple[list[Entry], tuple[int, int, int]]:
    """Cuts the documents down to what is new, and old excerpts of `replay` times its size.

    The others' new text wears away what this office taught, however little it adds itself. So of
    the documents `to_keep`, it replays at least enough of each kind to teach that again, and
    every chat that the office insists on.

    Also returns the characters that are new, replayed and left out.
    """
    kept: dict[bytes, set[int]] = {}
    old, new = list[_Excerpt](), 0.0
    for entry in entries:
        own = _sizes(segment, entry)
        kept[entry.digest] = {at for at, (x, _) in own.items() if learnt.isdisjoint(x.digests)}
        new += sum(own[at][1] for at in kept[entry.digest])
        sizes = {at: size for at, (_, size) in own.items() if at not in kept[entry.digest]}
        starts = dict(zip(sizes, accumulate(sizes.values(), initial=0), strict=False))
        for number, run in groupby(starts.items(), lambda each: int(each[1] // EXCERPT)):
            places, lot = [at for at, _ in run], digest(entry.digest + f"{seed}{number}".encode())
            size = sum(sizes[at] for at in places)
            old.append(_Excerpt(lot, entry.digest, places, size, entry.is_chat))
    drawn = _first(old, replay * new)
    for is_chat in False, True:
        kind = [each for each in old if each.is_chat == is_chat and each.document in to_keep]
        drawn |= _first(kind, max(LEAST_CHARACTERS, LEAST_SHARE * sum(x.size for x in kind)))
    drawn |= {x.lot: x for x in old if x.document in segment.insisted and x.document in to_keep}
    for each in drawn.values():
        kept[each.document].update(each.places)
    replayed = sum(each.size for each in drawn.values())
    left_out = sum(each.size for each in old) - replayed
    cut = {x.document for x in old if not kept[x.document].issuperset(x.places)}
    taught = (each for each in entries if kept[each.digest])
    entries = [_only(segment, x, kept[x.digest]) if x.digest in cut else x for x in taught]
    return entries, (round(new), round(replayed), round(left_out))


def _first(excerpts: list[_Excerpt], size: float) -> dict[bytes, _Excerpt]:
    """Draws about so many characters, by their lots."""
    drawn = {}
    for each in sorted(excerpts):
        if each.size / 2 > size:
            break
        drawn[each.lot], size = each, size - each.size
    return drawn


def said(segment: Segment, entries: Iterable[Entry]) -> Iterator[bytes]:
    """Yields the keys of these documents' sentences and exchanges."""
    for entry in entries:
        yield from segment.families.sentences[entry.digest]
        yield from (answer.exchange[:KEY_BYTES] for answer in entry.answers)


def _sizes(segment: Segment, entry: Entry) -> dict[int, tuple[Piece, float]]:
    """Returns each line or answer that has a loss, with its characters, by its place."""
    if entry.is_chat:
        share = entry.learnt / max(1, len(entry.answers)) + 1
        return {at: (Piece(x.piece, 0, True), share) for at, x in enumerate(entry.answers)}
    lines = enumerate(_lines(segment, entry))
    return {at: (piece, len(text)) for at, (piece, text) in lines if piece and piece.digest}


def _lines(segment: Segment, entry: Entry) -> Iterator[tuple[Piece | None, str]]:
    """Yields each piece of a document of prose with its text, and the text between stretches."""
    document, at = segment.read(entry), 0
    assert not isinstance(document, Chat)
    for start, end, pieces, _ in entry.stretches:
        breaks = [start + each.end() for each in re.finditer("\n", document.text[start:end])]
        ends = [breaks[count - 1] for count in accumulate(x.lines for x in pieces[:-1])]
        for piece, stop in zip([None, *pieces], [start, *ends, end], strict=True):
            yield piece, document.text[at : (at := stop)]
    if rest := document.text[at:]:
        yield None, rest


def _only(segment: Segment, entry: Entry, places: Container[int]) -> Entry:
    """Takes the loss off all its other lines or answers."""
    if isinstance(document := segment.read(entry), Chat):
        turns = [at for at, message in enumerate(document.messages) if message.taught]
        own = {
            turn: x
            for at, (turn, x) in enumerate(zip(turns, entry.answers, strict=True))
            if at in places
        }
        messages = list(document.messages)
        for turn in set(turns) - own.keys():
            messages[turn] = replace(messages[turn], weight=0)
        chat = Chat(tuple(messages), document.tools)
        return measured(segment.write(entry._replace(answers=(*own.values(),)), chat), chat)
    pieces, texts = zip(*_lines(segment, entry), strict=True)
    new = [piece if at in places else None for at, piece in enumerate(pieces)]
    return measured(entry._replace(stretches=stretches_of(new, texts)), document)
