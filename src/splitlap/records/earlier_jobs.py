"""What an office taught in earlier jobs, which a job that goes on from their model must not score.

Each job draws its held-out documents afresh, and any edit redraws a document. The model forgets
what it had learnt of such a one, so its loss there rises while the model improves. What has merely
been added to it is scored only at an office with no wholly new held-out document: additions are
often routine notes, whose loss falls while the model is ruined.

Only the scores leave them out. The snapshot must follow from the folder alone, to be made again.
"""

from collections.abc import Iterable
from itertools import compress
from pathlib import Path

import numpy as np

from splitlap.records.contents import Source
from splitlap.records.edited_chats import EditedChats
from splitlap.records.packing import Indices
from splitlap.records.repeats import Piece
from splitlap.records.rereading import pieces_of_prose
from splitlap.records.snapshot import ACCEPTED, Snapshot, read_accepted
from splitlap.records.snapshot_file import Manifest
from splitlap.records.tokenising import NO_LOSS, Tokeniser, Tokens
from splitlap.storage.files import encode_sealed, write_file
from splitlap.storage.jobs import job_folders

INHERITED = "earlier"  # in an office's folder: one folder for each job that it had in another run


def leave_taught_unscored(
    snapshot: Snapshot, node: Path, job_dir: Path, tokeniser: Tokeniser
) -> None:
    if not snapshot.manifest.contents:
        return
    sources, spans = snapshot.manifest.read_contents().sources, snapshot.manifest.owners()
    earlier = [each for each in _jobs(node) if each != job_dir]
    taught = _Taught(_manifests(earlier), sources)
    set_aside = _Taught(_manifests(earlier), sources, held_out=True)
    held = _owners(snapshot.manifest, held_out=True)
    known = [owner for owner in held if taught.has(sources[owner - 1])]
    has_new = any(not set_aside.has(sources[owner - 1]) for owner in set(held) - set(known))
    unscored = []
    for owner in known:
        source = sources[owner - 1]
        own = spans[spans[:, 0] == owner, 1:]
        places = np.concatenate([np.arange(*span) for span in own])
        tokens = snapshot.rows.reshape(-1)[places]
        added = [] if has_new else taught.added_to(source)
        piece = None
        if any(added) and not source.is_chat:
            piece = pieces_of_prose(source, tokens, tokeniser)
        elif any(added) and len(own) == 1:  # the parts of a long chat may be in any order
            piece = _pieces_of_chat(source, tokens)
        unscored.append(places if piece is None else places[~np.array(added)[piece]])
    snapshot.leave_unscored(unscored)


class _Taught:
    def __init__(
        self, manifests: Iterable[Manifest], today: list[Source], held_out: bool = False
    ) -> None:
        present = {each for source in today for piece in source.pieces for each in piece.digests}
        self._digests: set[bytes] = set()
        self._edited: set[bytes] = set()  # the pieces of documents that have since lost some
        self._chats: list[EditedChats] = []
        for manifest in manifests:
            contents = manifest.read_contents()
            sources = [contents.sources[owner - 1] for owner in _owners(manifest, held_out)]
            self._digests |= contents.withdrawn
            self._edited |= contents.withdrawn
            self._chats.append(EditedChats((source.answers, True) for source in sources))
            for source in sources:
                digests = set().union(*(piece.digests for piece in source.pieces))
                self._digests |= digests | {source.digest}
                if any(_is_telling(x, source) and not present & x.digests for x in source.pieces):
                    self._edited |= digests

    def has(self, source: Source) -> bool:
        """A short line or two may be alike by chance."""
        taught = self._digests
        # An answer's piece changes with any message before it, such as the system prompt.
        moved = {answer.piece for each in self._chats for answer in each.unchanged(source.answers)}
        known = [x for x in source.pieces if x.digest in moved or taught & x.digests]
        is_most = bool(known) and 2 * len(known) >= len(source.pieces)
        has_long = any(not piece.may_recur or piece.passage in taught for piece in known)
        return source.digest in taught or is_most or has_long

    def added_to(self, source: Source) -> list[bool]:
        """For each piece. None if the document was edited, since a new one may be nearly an old."""
        is_new = [self._digests.isdisjoint(piece.digests) for piece in source.pieces]
        telling = [_is_telling(piece, source) for piece in source.pieces]
        is_edited = any(self._edited & piece.digests for piece in source.pieces)
        is_same = source.digest in self._digests
        has_grown = not (is_edited or is_same or all(compress(is_new, telling)))
        return [has_grown and new and tells for new, tells in zip(is_new, telling, strict=True)]


def inherit(earlier_node: Path, node: Path) -> None:
    """For a local run, whose offices have new folders in each job."""
    for number, manifest in enumerate(_manifests(_jobs(earlier_node))):
        write_file(node / INHERITED / str(number) / ACCEPTED, encode_sealed(manifest))


def _jobs(node: Path) -> list[Path]:
    return [*job_folders(node).values(), *sorted(node.glob(f"{INHERITED}/*"))]


def _manifests(jobs: Iterable[Path]) -> Iterable[Manifest]:
    return filter(None, map(read_accepted, jobs))


def _owners(manifest: Manifest, held_out: bool) -> list[int]:
    spans, part = manifest.owners(), manifest.held_out
    rows = spans[:, 1] // (manifest.recipe.sequence_length + 1) - part.start
    is_held = (rows >= 0) & (rows < part.sequences)
    return [int(owner) for owner in np.unique(spans[is_held == held_out, 0])]


def _is_telling(piece: Piece, source: Source) -> bool:
    """Whether another job would know it again. A lone short line is known only by its place."""
    return source.is_chat or bool(piece.passage) or not piece.may_recur


def _pieces_of_chat(source: Source, tokens: Tokens) -> Indices | None:
    """Each token's answer, if that can be told."""
    opens = np.diff((tokens < NO_LOSS).astype(int), prepend=0) == 1
    return np.cumsum(opens) - 1 if opens.sum() == len(source.pieces) else None
