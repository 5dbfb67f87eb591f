"""The roll of an office's chats: every one in its folder, whether or not its snapshot has it."""

from msgspec import Struct

from splitlap.records.contents import Contents
from splitlap.records.vouching import Row, rows_in

MISSING = 0  # in place of a document's number


class Roll(Struct, frozen=True):
    """Documents go by their numbers in the snapshot."""

    chats: tuple[tuple[int, ...], ...] = ()  # the documents that have each one's answers
    vouched: tuple[int, ...] = ()
    replaced: tuple[int, ...] = ()  # in which a word was, or may have been


def roll_of(contents: Contents, has_replaced: bool) -> Roll:
    """`has_replaced` tells whether pseudonyms changed anything at all in the folder."""
    sources = {at: x for at, x in enumerate(contents.sources, 1) if x.is_chat and x.pieces}
    numbers = {source.digest: at for at, source in sources.items()}
    teachers = {piece.digest: at for at, source in sources.items() for piece in source.pieces}
    chats, plain, vouched = dict[bytes, tuple[int, ...]](), set[bytes](), set[bytes]()
    for row in _rows(contents):
        number = numbers.get(row.digest, MISSING)
        own = {piece.digest for piece in sources[number].pieces} if number in sources else set()
        homes = {number if x in own else teachers.get(x, MISSING) for x in row.pieces}
        chats[row.digest] = tuple(sorted(homes))
        plain.update(row.pieces)
        vouched.update(row.pieces if row.is_vouched else ())
    wanted = {at: plain.intersection(y.digest for y in x.pieces) for at, x in sources.items()}
    unaltered = {"nowhere"} if has_replaced else {"nowhere", "unknown"}
    return Roll(
        tuple(chats.values()),
        tuple(
            at
            for at, source in sources.items()
            if wanted[at] and wanted[at] <= vouched and source.replaced != "answer"
        ),
        tuple(at for at, source in sources.items() if source.replaced not in unaltered),
    )


def _rows(contents: Contents) -> list[Row]:
    """Lists the chats that the files still hold.

    A file that no reading has listed, as up to release 0.5.0, has those that were taught from it.
    """
    rows = list[Row]()
    sources = {x.digest: x for x in contents.sources if x.is_chat and x.pieces}
    for file, held in contents.held.items():
        if file in contents.rows:
            rows += (row for row in contents.rows[file] if row.digest in held)
        else:
            rows += rows_in(file, [(x, sources[x].answers) for x in sorted(held & sources.keys())])
    return rows
