"""A digest of an office's files and of which documents it held out, all as they were written.

An export lists these, so `evaluate` can recognise the folder with no search for names.
"""

import hashlib
from collections.abc import Collection
from pathlib import Path

import msgspec

from splitlap.records.snapshot_file import ACCEPTED, NAMES_KEPT, Manifest, Part
from splitlap.storage.files import read_sealed

PREFIX = "split:"


class _Source(msgspec.Struct, array_like=True):
    digest: bytes


class _Contents(msgspec.Struct):
    sources: list[_Source] = []


def own_split(manifest: Manifest) -> str:
    """An office's digest. Empty after a reread, which may hold out a part of what it trains on."""
    if manifest.was_reread or not manifest.contents:
        return ""
    return split_digest(manifest, hides_names=manifest.privacy != NAMES_KEPT)


def split_digest(manifest: Manifest, hides_names: bool) -> str:
    """If it `hides_names`, a guess at them is as slow to test as one at the pseudonyms' key."""
    listing = manifest.read_listing()
    files = {listing.files[name].digest for name in listing.held}
    held = _documents(manifest, manifest.held_out)
    whole, cost = b"".join([*sorted(files), *sorted(held)]), 2**14 if hides_names else 2
    return PREFIX + hashlib.scrypt(whole, salt=b"splitlap split", n=cost, r=8, p=4, dklen=10).hex()


def accepted_digests(job_dir: Path) -> tuple[str, ...]:
    """The digests of the text that the servers accepted, unless it has been reread."""
    try:
        manifest = read_sealed(job_dir / ACCEPTED, Manifest)
    except (OSError, ValueError):
        return ()
    both = () if manifest.was_reread else (manifest.digest, own_split(manifest))
    return tuple(filter(None, both))


def is_among(manifest: Manifest, digests: Collection[str]) -> bool | None:
    """Tells whether an export's digests have its split. None: they are only of snapshots."""
    if not (splits := {each for each in digests if each.startswith(PREFIX)}):
        return None
    return any(split_digest(manifest, hides) in splits for hides in (False, True))


def trains_on_held_out(manifest: Manifest, other: Manifest) -> bool:
    """Tells whether it trains on a document that the other holds out."""
    trained = _documents(manifest, manifest.training, *manifest.later)
    return not trained.isdisjoint(_documents(other, other.held_out))


def _documents(manifest: Manifest, *parts: Part) -> set[bytes]:
    sources = msgspec.msgpack.decode(manifest.contents, type=_Contents).sources
    return {sources[owner - 1].digest for owner in manifest.documents(*parts)}
