"""A digest of an office's files and of which documents it held out, all as they were written.

An export lists these, so `evaluate` can recognise the folder with no search for names.
"""

import hashlib

import msgspec

from splitlap.records.contents import Listing
from splitlap.records.snapshot_file import NAMES_KEPT, Manifest

PREFIX = "split:"


class _Source(msgspec.Struct, array_like=True):
    digest: bytes


class _Contents(Listing):
    sources: list[_Source] = []  # noqa: RUF012 (msgspec copies it)


def own_split(manifest: Manifest) -> str:
    """An office's digest. Empty after a reread, which may hold out a part of what it trains on."""
    if len(manifest.rereads) > manifest.parts.digests or not manifest.contents:
        return ""
    return split_digest(manifest, hides_names=manifest.privacy != NAMES_KEPT)


def split_digest(manifest: Manifest, hides_names: bool) -> str:
    """If it `hides_names`, a guess at them is as slow to test as one at the pseudonyms' key."""
    contents = msgspec.msgpack.decode(manifest.contents, type=_Contents)
    files = {contents.files[name].digest for name in contents.held}
    held = {contents.sources[owner - 1].digest for owner in manifest.documents(manifest.held_out)}
    whole, cost = b"".join([*sorted(files), *sorted(held)]), 2**14 if hides_names else 2
    return PREFIX + hashlib.scrypt(whole, salt=b"splitlap split", n=cost, r=8, p=4, dklen=10).hex()
