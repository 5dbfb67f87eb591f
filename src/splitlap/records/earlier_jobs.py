"""What an office taught in earlier jobs, which a job that goes on from their model must not score.

Each job draws its held-out documents afresh, and any edit redraws a document. The model forgets
what it had learnt of such a one, so its loss there rises while the model improves.

Only the scores leave them out. The snapshot must follow from the folder alone, to be made again.
"""

from collections.abc import Iterable
from pathlib import Path

import numpy as np

from splitlap.records.contents import Source
from splitlap.records.snapshot import ACCEPTED, Snapshot, read_accepted
from splitlap.records.snapshot_file import Manifest
from splitlap.storage.files import encode_sealed, write_file
from splitlap.storage.jobs import job_folders

INHERITED = "earlier"  # in an office's folder: one folder for each job that it had in another run


def leave_taught_unscored(snapshot: Snapshot, node: Path, job_dir: Path) -> None:
    if not snapshot.manifest.contents:
        return
    taught: set[bytes] = set()
    for manifest in _manifests(each for each in _jobs(node) if each != job_dir):
        contents = manifest.read_contents()
        taught |= contents.withdrawn
        for owner in _owners(manifest, held_out=False):
            source = contents.sources[owner - 1]
            taught.update([source.digest], *(piece.digests for piece in source.pieces))
    sources, held = snapshot.manifest.read_contents().sources, _owners(snapshot.manifest, True)
    snapshot.leave_unscored([owner for owner in held if _is_among(sources[owner - 1], taught)])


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


def _is_among(source: Source, taught: set[bytes]) -> bool:
    """A short line or two may be alike by chance."""
    known = [piece for piece in source.pieces if not taught.isdisjoint(piece.digests)]
    is_most = bool(known) and 2 * len(known) >= len(source.pieces)
    has_long = any(not piece.may_recur or piece.passage in taught for piece in known)
    return source.digest in taught or is_most or has_long
