"""Stands in for a snapshot that is lost, so that a reread can go on from the servers' account.

All of the lost one is withdrawn. The reread adds every line and chat, but those that the office's
copy of the manifest shows the server block to have taken whole.

If that copy is missing or out of date, the office is blind: whatever it adds may have been learnt.
It teaches that again rather than lose it, and holds none of it out, since the score would flatter.
"""

from collections.abc import Iterator, Set

import numpy as np
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.protocol.ledger import Account, all_numbers, place
from splitlap.protocol.ranges import Ranges
from splitlap.records.contents import Contents
from splitlap.records.learnt import wholly_in
from splitlap.records.lines import Piece
from splitlap.records.report import Report
from splitlap.records.rereading import Earlier
from splitlap.records.snapshot_file import Forerunner, Manifest, Part, Recipe

TOO_MANY_PASSES = (
    "this office has lost its record of what it taught in this job. To add its folder again may "
    "make {} passes over some text, and its policy allows {}. Raise `max_epochs`, give "
    "--reread-all, or restore its --dir."
)


def lost(
    account: Account,
    epochs: int,
    copy: Manifest | None,
    recipe: Recipe,
    limit: int | None = None,
    unsent: Set[bytes] = frozenset(),
) -> Earlier:
    """In place of the snapshot that `account` is of. No text gets more passes than `limit`.

    `unsent` has the pieces that were withdrawn from it before any epoch had reached them.
    """
    passes = _most_epochs(account, epochs) * recipe.chat_epochs
    may_repeat = passes <= (limit or passes)
    rereads, contents, begun = account.rereads, Contents(), set[bytes]()
    forerunners: tuple[Forerunner, ...] = ()
    is_blind = bool(account.server_set.edges)
    if is_blind and copy and _has_same_numbers(copy, account):
        contents, begun = _taken(copy, account, may_repeat, unsent)
        places = (place(account.per_epoch, seq) for seq in account.saved)
        saved = Ranges.of(index for epoch, index in places if not epoch)
        forerunners = (*copy.forerunners, Forerunner(replace(copy, forerunners=()), saved))
        is_old = len(copy.rereads) < len(rereads.digests) or copy.overflow < rereads.overflow
        is_blind = is_old or copy.is_blind or copy.is_overtaken(account)
    if is_blind and not may_repeat:
        raise UserError(TOO_MANY_PASSES.format(passes, limit))
    unlearnt = all_numbers(account.per_epoch, rereads.added, epochs) - account.server_set
    emptied = Manifest(
        recipe,
        account.digest,
        training=Part(0, 0, 0, lost=account.per_epoch),
        held_out=Part(0, 0, 0),
        report=Report(),
        later=(Part(0, 0, 0, lost=rereads.added),),
        rereads=rereads.digests,
        parts=rereads.parts,
        overflow=rereads.overflow,
        is_blind=is_blind,
        forerunners=forerunners,
        unlearnt=Ranges() if is_blind else unlearnt,
    )
    return Earlier(emptied, contents, None, begun=begun)


def _most_epochs(account: Account, epochs: int) -> int:
    """Bounds the epochs of any text, if all is added again. Each reread may have done that."""
    begun = {place(account.per_epoch, seq)[0] for seq in account.server_set}
    readings = 1 + len(account.rereads.digests) - account.rereads.parts.digests
    return readings * len(begun) + epochs


def _has_same_numbers(copy: Manifest, account: Account) -> bool:
    """An earlier or a later copy has, since no reread changes what a number means."""
    both = zip(copy.rereads, account.rereads.digests, strict=False)
    return copy.digest == account.digest and all(own == told for own, told in both)


def _taken(
    copy: Manifest, account: Account, may_repeat: bool, unsent: Set[bytes]
) -> tuple[Contents, set[bytes]]:
    """Returns its contents, owing what is to be added, and any pieces that stay half learnt."""
    contents, is_taken = copy.read_contents(), np.zeros(copy.rows, bool)
    known = sum(map(copy.micro_batches, (copy.training, *copy.later)))
    for epoch, index in (place(account.per_epoch, seq) for seq in account.server_set):
        if index < known:
            is_taken[copy.rows_of(epoch, index)] = True
    touched, owed, begun = copy.spans_of(is_taken), contents.owed or set(), set[bytes]()
    whole = dict(wholly_in(copy, contents, touched))
    gone = set(whole) - set(copy.owners()[touched, 0].tolist())
    for owner, untouched in wholly_in(copy, contents, ~touched):
        source = contents.sources[owner - 1]
        every = {name for piece in source.pieces for name in piece.digests}
        due = every - whole[owner] if may_repeat else untouched
        source.pieces = list(_without(source.pieces, due))
        owed |= due
        begun |= {piece.digest for piece in source.pieces if piece.digest} - whole[owner]
        if due:
            contents.chats.pop(source.digest, None)
    rows = copy.among_training(np.flatnonzero(is_taken))
    spared = {name for name, (_, own) in contents.erased.items() if rows.isdisjoint(own)} | unsent
    for source in contents.sources:
        source.answers = tuple(x for x in source.answers if source.pieces or x.piece not in spared)
    spared -= {name for x in contents.sources for piece in x.pieces for name in piece.digests}
    owed |= contents.recalled & spared
    contents.owed, contents.erased, contents.recalled = owed, {}, set()
    contents.withdrawn -= owed | spared
    contents.sources = [x for owner, x in enumerate(contents.sources, 1) if owner not in gone]
    return contents, begun


def _without(pieces: list[Piece], names: set[bytes]) -> Iterator[Piece]:
    """Lines that are not all of their paragraph cannot stand for it."""
    parted = {piece.passage for piece in pieces if piece.digest in names}
    for piece in pieces:
        if piece.digest not in names:
            yield piece._replace(passage=b"") if piece.passage in parted else piece
