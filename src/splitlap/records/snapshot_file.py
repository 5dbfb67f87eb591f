"""The snapshot on disk: one private file, replaced atomically and verified whenever it is opened.

training | held out | later segments | manifest (JSON) | its length | SHA-256 of all before
"""

import hashlib
import mmap
import os
import sqlite3
import struct
from array import array
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import lru_cache
from itertools import pairwise
from pathlib import Path
from typing import IO, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitlap import host
from splitlap.errors import UserError
from splitlap.job import Taught
from splitlap.protocol.ledger import Account, Parts, is_new
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rounds import MOST_EDGES
from splitlap.records.chats import FEEDBACK, is_taught
from splitlap.records.contents import Contents, Listing
from splitlap.records.packing import GOES_ON, OPENS, OWNER, Indices, Owned
from splitlap.records.report import Report
from splitlap.records.roll import Roll, roll_of
from splitlap.records.tokenising import NO_LOSS, Tokens
from splitlap.storage.files import locked, make_folder, read_sealed

FORMAT = 1  # of the tokens. A release that finds another makes the snapshot again
MANIFEST_FORMAT = 2  # 1 has no roll of chats. An earlier release reads 2 as 1
SNAPSHOT = Path("snapshot/tokens.bin")
TAGS = SNAPSHOT.with_name("tags.sqlite")
ACCEPTED = "accepted.json"
NAMES_KEPT = "kept"
LENGTH = struct.Struct("<Q")
CHECKSUM_BYTES = hashlib.sha256().digest_size
READS = 3

T = TypeVar("T")


class Damaged(Exception):
    """The file is not a whole snapshot."""


class Recipe(msgspec.Struct, frozen=True):
    """Everything besides the text that decides what a micro-batch holds."""

    format: int
    tokenizer: str
    sequence_length: int
    micro_batch: int
    seed: int
    longest_chat: int = 0  # if that is over `sequence_length`
    chat_epochs: int = 1
    replay: float | None = None  # unless all text is taught

    @property
    def longest(self) -> int:
        return max(self.sequence_length, self.longest_chat)


class Part(msgspec.Struct, frozen=True):
    documents: int
    sequences: int  # rows in the file, of which a long chat has several
    tokens: int  # those that have a loss
    start: int = 0  # its first sequence in the file
    lost: int = 0  # micro-batches that the ledger has, and this office no longer
    continued: bytes = b""  # the rows that go on from the one before, as int64s
    chats: int = 0  # the sequences at its end that are chats
    chat_tokens: int = 0
    feedback: int = 0  # the sequences before those, which are of rated answers

    @property
    def firsts(self) -> Indices:
        """Each sequence's first row."""
        later = np.frombuffer(self.continued, "<i8") - self.start
        return self.start + np.delete(np.arange(self.sequences), later)


class Forerunner(msgspec.Struct, frozen=True):
    """A snapshot that was lost in the same job."""

    manifest: "Manifest"
    saved: Ranges  # the indices of its first epoch that were, by then


class Manifest(msgspec.Struct, frozen=True):
    recipe: Recipe
    digest: str  # of the first segment as it was made
    training: Part
    held_out: Part
    report: Report
    privacy: str = ""  # how names were treated; empty if made by a release that kept them all
    stops: tuple[int, ...] = ()  # one ends each answer; release 0.1.0 left some without
    later: tuple[Part, ...] = ()
    rereads: tuple[str, ...] = ()
    empty: tuple[int, ...] = ()  # sequences with no loss: all withdrawn, or all repeats
    spans: bytes = b""  # see `owners`
    contents: bytes = b""  # release 0.1.0 kept none
    is_blind: bool = False  # it stands in for a lost one, and cannot tell what that one taught
    unlearnt: Ranges = Ranges()  # numbers of a lost one, whose text this one may hold again
    lacks_history: bool = False  # it cannot tell what the office taught the starting model
    longest_example: int = 0  # of the first segment's chats: any limit above it gives these tokens
    parts: Parts = Parts()  # this and the next are as in `Rereads`
    pending: int = 0
    start: str = ""  # as in `Taught`
    breaks: bytes = b""  # the line breaks in each span, as uint32s; release 0.2.0 kept none
    erasures: tuple[int, ...] = ()  # the places in `rereads` of those that erased text
    forerunners: tuple[Forerunner, ...] = ()
    overflow: int = 0  # as in `Rereads`
    format: int = 1
    roll: Roll = Roll()
    is_unmarked: bool = False  # its feedback, if it has any. See chats.py

    @property
    def rows(self) -> int:
        return sum(part.sequences for part in (self.training, self.held_out, *self.later))

    def among_training(self, rows: Iterable[int]) -> set[int]:
        """Numbers these rows without the held-out ones, of which a reread may add more."""
        start, count = self.held_out.start, self.held_out.sequences
        return {int(x - (count if x >= start else 0)) for x in rows if not 0 <= x - start < count}

    def is_overtaken(self, account: Account) -> bool:
        """Whether the lost snapshot went on teaching, from another disk, after this was made."""
        return not is_new(account.server_set, self.unlearnt)

    def gave(self, taught: Taught) -> bool:
        """Tells whether that account is of this snapshot, as it is or before later rereads."""
        is_same = self.digest.startswith(taught.snapshot) and self.start in ("", taught.start)
        tells = bool(self.rows) or not self.is_blind
        return is_same and taught.reread in ("", *self.rereads) and tells

    def spans_in(self, edges: Sequence[int]) -> NDArray[np.bool_]:
        """Tells which spans are in these ranges of the first epoch's micro-batches."""
        is_in, first = np.zeros(self.rows, bool), 0
        for part in (self.training, *self.later):
            order = self.order(part, 0)
            indices = first + np.arange(len(order)) // self.recipe.micro_batch
            is_in[order[np.searchsorted(edges, indices, "right") % 2 == 1]] = True
            first += self.micro_batches(part)
        return self.spans_of(is_in)

    def spans_of(self, firsts: NDArray[np.bool_]) -> NDArray[np.bool_]:
        """Tells which spans are in the training sequences whose first rows are marked."""
        is_in = firsts.copy()
        for part in (self.training, *self.later):
            for row in np.frombuffer(part.continued, "<i8"):
                is_in[row] = is_in[row - 1]
        return is_in.take(self.owners()[:, 1] // (self.recipe.sequence_length + 1))

    def micro_batches(self, part: Part) -> int:
        once = part.sequences - len(np.frombuffer(part.continued, "<i8"))
        again = (self.recipe.chat_epochs - 1) * part.chats
        return part.lost or -(-(once + again) // self.recipe.micro_batch)

    def order(self, part: Part, epoch: int) -> Indices:
        """Returns the first rows of an epoch's sequences, in its own order."""
        return _order(part, self.recipe.seed, epoch, self.recipe.chat_epochs)

    @property
    def chats(self) -> int:
        """The micro-batches that its chats would fill by themselves."""
        parts = self.training, *self.later
        return sum(-(-part.chats // self.recipe.micro_batch) for part in parts)

    @property
    def first_chats(self) -> Ranges:
        """The indices of the earliest micro-batches with chats, which an epoch mixes with prose."""
        indices, first = [], 0
        for part in (self.training, *self.later):
            if part.chats:  # only their first pass, if they have several
                places = np.flatnonzero(self.order(part, 0) >= part.firsts[-part.chats])
                indices += (first + places[: part.chats] // self.recipe.micro_batch).tolist()
            first += self.micro_batches(part)
        return Ranges(Ranges.of(indices).edges[:MOST_EDGES])

    def rows_of(self, epoch: int, index: int) -> Indices:
        size, rest = self.recipe.micro_batch, index
        for part in (self.training, *self.later):
            if 0 <= rest < self.micro_batches(part):
                return self.order(part, epoch)[rest * size : (rest + 1) * size]
            rest -= self.micro_batches(part)
        raise IndexError(f"the snapshot has no micro-batch {index}")

    def owners(self) -> Indices:
        """A row for each stretch of tokens: its document, and its start and end in the file."""
        return np.frombuffer(self.spans, "<i8").reshape(-1, 3)

    def documents(self, *parts: Part) -> set[int]:
        """Numbers the documents that have tokens in these parts."""
        spans = self.owners()
        rows = spans[:, 1] // (self.recipe.sequence_length + 1)
        found = (spans[(rows >= x.start) & (rows < x.start + x.sequences), 0] for x in parts)
        return {owner for owners in found for owner in owners.tolist()}

    def read_roll(self) -> Roll:
        if self.format < MANIFEST_FORMAT and self.contents:
            return roll_of(self.read_contents(), self.has_replaced)
        return self.roll

    @property
    def has_feedback(self) -> bool:
        return any(part.feedback for part in (self.training, self.held_out, *self.later))

    @property
    def was_reread(self) -> bool:
        return len(self.rereads) > self.parts.digests

    @property
    def has_replaced(self) -> bool:
        """Whether pseudonyms may have changed any of its text. A reread may have other options."""
        return bool(self.report.replaced) or (self.report.replaced is None and self.was_reread)

    def read_listing(self) -> Listing:
        return msgspec.msgpack.decode(self.contents, type=Listing)

    def read_contents(self) -> Contents:
        contents = msgspec.msgpack.decode(self.contents, type=Contents)
        contents.upgrade()
        if contents.owed is None:
            contents.owed = contents.untaught() if self.pending else set()
            if self.pending:  # release 0.3.0 did not list a file that came as it began to read
                contents.unread = self.report.read.keys() - contents.held.keys()
        return contents


@lru_cache(maxsize=8)
def _order(part: Part, seed: int, epoch: int, passes: int) -> Indices:
    """Each of the passes has all the chats, mixed with its share of the prose."""
    order = shuffled(0, len(firsts := part.firsts), seed, epoch)
    if passes == 1:
        return firsts[order]
    is_chat, mixed = order >= len(order) - part.chats, []
    chats, prose = order[is_chat], order[~is_chat]
    for at in range(passes):
        own = np.append(chats, prose[at * len(prose) // passes : (at + 1) * len(prose) // passes])
        mixed.append(own[shuffled(0, len(own), seed, epoch * passes + at)])
    return firsts[np.concatenate(mixed)]


def shuffled(start: int, count: int, seed: int, epoch: int) -> Indices:
    # RandomState is frozen, where Generator may shuffle differently in another NumPy release.
    return start + np.random.RandomState([*divmod(seed, 2**32), epoch]).permutation(count)


class Writer:
    def __init__(
        self,
        file: IO[bytes],
        count: Callable[[Tokens], Indices] = np.zeros_like,
        marks_feedback: bool = True,
    ) -> None:
        """`count` gives the line breaks in each token."""
        self._marks_feedback = marks_feedback
        self._file, self._count, self._breaks = file, count, list[int]()
        self._checksum = hashlib.sha256()
        self._rows = 0
        self._spans = array("q")
        self._empty: list[int] = []

    def add_part(self, rows: Iterable[Owned]) -> Part:
        start, tokens, spans = self._rows, 0, len(self._spans)
        continued, chats, chat_tokens, feedback, head = [], 0, 0, 0, start
        for owned in rows:
            row, owners = owned.astype("<u4"), owned >> OWNER
            self._write(row.tobytes())
            cuts = [0, *(np.flatnonzero(owners[1:] != owners[:-1]) + 1).tolist(), len(row)]
            at, breaks = self._rows * len(row), self._count(row)
            for first, last in pairwise(cuts):
                if owner := int(owners[first]):
                    self._spans.extend((owner, at + first, at + last))
                    self._breaks.append(breaks[first:last].sum())
            if goes_on := bool(row[0] & GOES_ON):
                continued.append(self._rows)
            else:
                self._empty.append(head := self._rows)
            labels = row[not goes_on :]
            tokens += (taught := int(np.count_nonzero(is_taught(labels))))
            if taught and self._empty[-1:] == [head]:
                self._empty.pop()
            if row[0] & FEEDBACK:
                feedback += not goes_on
            elif row[0] & (OPENS | GOES_ON):
                chats += bool(row[0] & OPENS)
                chat_tokens += int(np.count_nonzero(labels < NO_LOSS))
            self._rows += 1
        documents, later = len(set(self._spans[spans::3])), np.array(continued, "<i8").tobytes()
        kinds = chats, chat_tokens, feedback
        return Part(documents, self._rows - start, tokens, start, 0, later, *kinds)

    def digest(self, recipe: Recipe, training: Part) -> str:
        """It leaves out the report, so renaming a file or adding a scan does not change it."""
        shape = [recipe.sequence_length, recipe.micro_batch, recipe.seed, training.sequences]
        return hashlib.sha256(self._checksum.digest() + msgspec.json.encode(shape)).hexdigest()

    def finish(self, manifest: Manifest, contents: Contents) -> None:
        spans, listed = np.array(self._spans, "<i8").tobytes(), msgspec.msgpack.encode(contents)
        whole = replace(manifest, empty=tuple(self._empty), spans=spans, contents=listed)
        whole = replace(whole, breaks=np.array(self._breaks, "<u4").tobytes())
        whole = replace(whole, is_unmarked=not self._marks_feedback)
        roll = roll_of(contents, whole.has_replaced)
        encoded = msgspec.json.encode(replace(whole, format=MANIFEST_FORMAT, roll=roll))
        self._write(encoded + LENGTH.pack(len(encoded)))
        self._file.write(self._checksum.digest())
        self._file.flush()
        os.fsync(self._file.fileno())

    def _write(self, content: bytes) -> None:
        self._file.write(content)
        self._checksum.update(content)


@contextmanager
def writing_in(node_dir: Path) -> Iterator[None]:
    try:
        make_folder(folder := node_dir / SNAPSHOT.parent)
        with locked(folder):
            yield
    except (OSError, sqlite3.OperationalError) as error:
        cause = error.strerror if isinstance(error, OSError) else error
        raise UserError(
            f"cannot keep a snapshot of the text in {node_dir}: {cause}. "
            "Use a folder that you can write to, with room for 24 bytes a token."
        ) from error


def insisting(read: Callable[[], T]) -> T:
    """A read error is damage only if it lasts: the files may no longer give the same snapshot."""
    for _ in range(READS):
        try:
            return read()
        except OSError as error:
            if error.errno not in host.DISK_FAULTS:
                raise
    raise Damaged


def read_accepted(job_dir: Path) -> Manifest | None:
    try:
        return insisting(lambda: read_sealed(job_dir / ACCEPTED, Manifest))
    except (FileNotFoundError, ValueError, Damaged):
        return None


def open_verified(path: Path) -> tuple[Manifest, mmap.mmap]:
    with path.open("rb") as file:
        checked = os.fstat(file.fileno()).st_size - CHECKSUM_BYTES
        if checked < LENGTH.size:
            raise Damaged
        checksum = hashlib.sha256()
        for start in range(0, checked, 2**20):
            checksum.update(file.read(min(2**20, checked - start)))
        if checksum.digest() != file.read():
            raise Damaged
        content = host.contents(file)
    end = checked - LENGTH.size
    (length,) = LENGTH.unpack(content[end:checked])
    try:
        manifest = msgspec.json.decode(content[end - length : end], type=Manifest)
    except msgspec.DecodeError as error:
        raise Damaged from error
    held_out = manifest.held_out  # release 0.1.0 wrote no starts
    held_out = replace(held_out, start=held_out.start or manifest.training.sequences)
    return replace(manifest, held_out=held_out), content
