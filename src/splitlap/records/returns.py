"""Tells which withdrawn text was never learnt, so that it is taught if it comes back.

A micro-batch goes on being sent once some of its text is erased. So only the ledger as it was when
the servers first heard of that shows what they had taken of the text. Any later one shows too much,
which is safe: what may have been learnt waits for the next job.
"""

from contextlib import suppress
from functools import cache
from pathlib import Path

from msgspec import Struct

from splitlap.protocol.ledger import Account, place
from splitlap.protocol.ranges import Ranges
from splitlap.records.contents import Contents
from splitlap.records.snapshot_file import Manifest
from splitlap.storage.files import encode_sealed, read_sealed, write_file

LEDGERS = "ledgers.json"


class Ledgers(Struct):
    taken: dict[str, Ranges]  # by the digest of a reread, what the server block had taken in


def read_ledgers(job_dir: Path) -> dict[str, Ranges]:
    with suppress(OSError, ValueError):
        return read_sealed(job_dir / LEDGERS, Ledgers).taken
    return {}


def note_ledger(job_dir: Path, manifest: Manifest, account: Account) -> None:
    """Takes the account with which the servers have welcomed that snapshot."""
    ledgers = read_ledgers(job_dir)
    if new := {*_erasures(manifest).values()} - ledgers.keys():
        ledgers |= dict.fromkeys(new, account.server_set)
        with suppress(OSError):
            write_file(job_dir / LEDGERS, encode_sealed(Ledgers(ledgers)))


def lacks_ledger(job_dir: Path, manifest: Manifest) -> bool:
    return bool({*_erasures(manifest).values()} - read_ledgers(job_dir).keys())


def _erasures(manifest: Manifest) -> dict[int, str]:
    """Names each one's ledger, by its place as `Contents.erased` has it."""
    last = (
        {-manifest.overflow: _uncounted(manifest, manifest.overflow)} if manifest.overflow else {}
    )
    return {at: manifest.rereads[at] for at in manifest.erasures} | last


def _uncounted(manifest: Manifest, overflow: int) -> str:
    return f"{manifest.digest[:16]}-{overflow}"


def never_learnt(job_dir: Path, manifest: Manifest, contents: Contents) -> set[bytes]:
    """Returns the erased pieces of which no epoch had reached any token."""
    ledgers, per_epoch = read_ledgers(job_dir), manifest.micro_batches(manifest.training)
    names = _erasures(manifest)

    @cache
    def taken(reread: int) -> set[int] | None:
        since = (_uncounted(manifest, x) for x in range(-reread, manifest.overflow + 1))
        own = since if reread < 0 else [names.get(reread, "")]
        if (numbers := next((ledgers[x] for x in own if x in ledgers), None)) is None:
            return None
        rows = (row for seq in numbers for row in manifest.rows_of(*place(per_epoch, seq)))
        return manifest.among_training(rows)

    return {
        piece
        for piece, (reread, own) in contents.erased.items()
        if (rows := taken(reread)) is not None and rows.isdisjoint(own)
    }
