"""What an office taught in earlier jobs, which a job that goes on from their model must not score.

An edit can redraw a document's lot, so a job may hold out one that an earlier job taught. The model
forgets what it had learnt of it, so its loss there rises while the model improves. Nor is what has
been added to it scored: that is often a routine note, whose loss falls while the model is ruined.

Only the scores leave them out. The snapshot must follow from the folder alone, to be made again.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from splitlap.records.contents import Source
from splitlap.records.edited_chats import EditedChats
from splitlap.records.snapshot import ACCEPTED, Snapshot, read_accepted
from splitlap.records.snapshot_file import Manifest
from splitlap.records.versions import Version
from splitlap.storage.files import encode_sealed, write_file
from splitlap.storage.jobs import job_folders

INHERITED = "earlier"  # in an office's folder: one folder for each job that it had in another run


def leave_taught_unscored(snapshot: Snapshot, node: Path, job_dir: Path) -> None:
    if not snapshot.manifest.contents:
        return
    taught = _Taught(_manifests(each for each in _jobs(node) if each != job_dir))
    contents = snapshot.manifest.read_contents()
    held = {x: contents.sources[x - 1] for x in _owners(snapshot.manifest, held_out=True)}
    versions = {each.digest for each in contents.versions if taught.has_version_of(each)}
    known = [owner for owner, it in held.items() if it.digest in versions or taught.has(it)]
    snapshot.leave_unscored(known)


class _Taught:
    def __init__(self, manifests: Iterable[Manifest]) -> None:
        self._digests: set[bytes] = set()
        self._chats: list[EditedChats] = []
        self._own_lines: dict[bytes, list[frozenset[bytes]]] = defaultdict(list)  # by each line
        for manifest in manifests:
            contents = manifest.read_contents()
            sources = [contents.sources[owner - 1] for owner in _owners(manifest, held_out=False)]
            self._digests |= contents.withdrawn
            self._chats.append(EditedChats((source.answers, True) for source in sources))
            for source in sources:
                self._digests.update([source.digest], *(piece.digests for piece in source.pieces))
            holders = Counter(key for x in contents.versions if not x.is_gone for key in x.keys)
            digests = {source.digest for source in sources}
            for version in (each for each in contents.versions if each.digest in digests):
                for key in (own := frozenset(key for key in version.keys if holders[key] <= 1)):
                    self._own_lines[key].append(own)

    def has_version_of(self, version: Version) -> bool:
        """Its pieces lack its repeats, and those of its short lines change with any edit."""
        shared = Counter(own for key in version.keys for own in self._own_lines.get(key, ()))
        return any(2 * count >= len(own) for own, count in shared.items())

    def has(self, source: Source) -> bool:
        """A short line or two may be alike by chance."""
        taught = self._digests
        # An answer's piece changes with any message before it, such as the system prompt.
        moved = {answer.piece for each in self._chats for answer in each.unchanged(source.answers)}
        known = [x for x in source.pieces if x.digest in moved or taught & x.digests]
        is_most = bool(known) and 2 * len(known) >= len(source.pieces)
        has_long = any(not piece.may_recur or piece.passage in taught for piece in known)
        return source.digest in taught or is_most or has_long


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
