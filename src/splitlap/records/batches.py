"""An office's text, tokenised once, so that a micro-batch's index always means the same tokens."""

import hashlib
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from splitlap import host
from splitlap.errors import UserError
from splitlap.protocol.ledger import Account, Rereads, number
from splitlap.protocol.ranges import Ranges
from splitlap.records import packing
from splitlap.records.chats import BAD, GOOD, PAIRED, is_taught
from splitlap.records.chats import ID_BITS as ID_BITS
from splitlap.records.contents import differences, stamps
from splitlap.records.earlier_jobs import history_of
from splitlap.records.formats.found import NEEDS
from splitlap.records.formats.readers import reader
from splitlap.records.presence import Stamp
from splitlap.records.reading import Size
from splitlap.records.rereading import Earlier
from splitlap.records.returns import lacks_ledger, never_learnt, note_ledger
from splitlap.records.snapshot_file import (
    ACCEPTED,
    CHECKSUM_BYTES,
    MANIFEST_FORMAT,
    SNAPSHOT,
    Damaged,
    insisting,
    open_verified,
    shuffled,
)
from splitlap.records.tokenising import NO_LOSS, Tokeniser, Tokens
from splitlap.storage.files import (
    encode_sealed,
    write_file,
)
from splitlap.text import counted, printable

Batch = tuple[NDArray[np.int64], NDArray[np.int64]]

IGNORED_LABEL = -100
MOST_GAPS = 1500  # in the ledger, which each gap slows. Further empty micro-batches are sent.
SAMPLE_TOKENS = 160
MOST_SEARCHED = 2**21  # tokens
SHOWN = {
    np.uint32(0): "{}",
    NO_LOSS: "⟦{}⟧",
    NO_LOSS | GOOD: "⟦good answer:⟧ {}",
    NO_LOSS | BAD: "⟦bad answer:⟧ {}",
}
BLIND = (
    "This office has lost its record of what it taught in this job, so some of this text may be "
    "learnt twice. It holds nothing out for the rest of the job, since that score would flatter."
)
GIVEN_UP = (
    "This office lost its record of what it taught in this job, and has added no text since. To "
    "add its folder, though some of it may then be learnt twice, start `client` with --reread."
)
NO_HISTORY = (
    "This office has no record of an earlier job that taught the starting model, so it cannot tell "
    "what that has learnt of its text. It trains and scores as usual, but a rise over the starting "
    "model's loss ends the job only if it goes beyond the base model's."
)


class Decoded(NamedTuple):
    text: str
    learnt: str  # the part of the text that has a loss
    marked: str  # safe to print, with the other parts in ⟦brackets⟧
    held_out: bool


class Feedback(NamedTuple):
    """A micro-batch's rated answers, with an entry for each label."""

    labels: NDArray[np.int64]  # which its `Batch` lacks
    signs: NDArray[np.int64]  # 1 in a good answer, -1 in a bad one, and otherwise 0
    is_paired: NDArray[np.bool_]


class Snapshot:
    def __init__(self, path: Path) -> None:
        self.manifest, self._content = manifest, _ = insisting(lambda: open_verified(path))
        self.recipe, self._made_at = manifest.recipe, path.stat().st_mtime_ns
        self.digest, self.size = manifest.digest, len(self._content)
        self.checksum = self._content[-CHECKSUM_BYTES:]
        self.report, self.privacy = manifest.report, manifest.privacy
        # By kind and original. Only a new snapshot has these: real names are not stored.
        self.replaced: Counter[tuple[str, str]] = Counter()
        self.altered: dict[str, list[str]] = {}  # likewise: those of each plain chat, by its place
        self.lots: list[bytes] = []  # of each added document's family; not stored either
        self.drawn: set[int] = set()  # the documents of the rows that it has given out
        self.is_fresh = False  # just made, with no usable one before it
        self._parts = manifest.training, *manifest.later
        again = self.recipe.chat_epochs - 1
        # With a loss, in one epoch.
        self.tokens = sum(part.tokens + again * part.chat_tokens for part in self._parts)
        self.per_epoch = manifest.micro_batches(manifest.training)
        rows, width = manifest.rows, self.recipe.sequence_length + 1
        self.rows = np.frombuffer(self._content, "<u4", rows * width).reshape(rows, width)
        held = manifest.held_out
        firsts = np.concatenate([part.firsts for part in (*self._parts, held)])
        self._bounds = np.append(np.sort(firsts), rows)  # between sequences, in rows
        self._hold_out(self.rows[held.start : held.start + held.sequences])

    @classmethod
    def load(cls, node_dir: Path) -> "Snapshot":
        try:
            return cls(node_dir / SNAPSHOT)
        except (Damaged, OSError) as error:
            raise UserError(
                f"{node_dir} has no whole snapshot of its text. Start that client to make one."
            ) from error

    @property
    def has_given_up(self) -> bool:
        """Whether it is blind and took no file, as all such did up to release 0.3.0."""
        return self.manifest.is_blind and not self.manifest.read_listing().held

    def leave_taught_unscored(self, node_dir: Path, job_dir: Path) -> None:
        """Takes the loss off held-out text that earlier jobs may have taught. The file stays."""
        documents = history_of(node_dir, job_dir).taught_among_held_out(self.manifest)
        part, spans = self.manifest.held_out, self.manifest.owners()
        held = self.rows[part.start : part.start + part.sequences].copy()
        for first, end in spans[np.isin(spans[:, 0], documents), 1:] - part.start * held.shape[1]:
            held.reshape(-1)[max(0, first) : max(0, end)] |= NO_LOSS
        self._hold_out(held)

    def _hold_out(self, rows: Tokens) -> None:
        self._held, firsts = rows, self.manifest.held_out.firsts
        every = {at: self._sequence(at) for at in firsts[shuffled(0, len(firsts), 0, 0)]}
        scored = {at: each.tobytes() for at, each in every.items() if (each[1:] < NO_LOSS).any()}
        self._held_at = np.array([*scored], np.int64)
        self.held_out = -(-len(scored) // self.recipe.micro_batch)
        rated = [at for at, each in every.items() if (each & (GOOD | BAD)).any()]
        self._rated_at = np.array(rated, np.int64)
        self.held_out_feedback = -(-len(rated) // self.recipe.micro_batch)
        self.held_out_digest = hashlib.sha256(b"".join(scored.values())).hexdigest()[:16]

    @property
    def has_feedback(self) -> bool:
        return self.manifest.has_feedback

    def long_chats(self) -> list[int]:
        """Returns the lengths of the chats that fill several rows, with the end of their turn."""
        firsts = self._bounds[:-1][np.diff(self._bounds) > 1]
        return [len(self._sequence(first)) for first in firsts]

    @property
    def longest(self) -> int:
        """No sequence has more inputs."""
        return int(np.diff(self._bounds).max(initial=1)) * (self.recipe.sequence_length + 1) - 1

    def measure(self) -> Size:
        ready = sum(map(self.manifest.micro_batches, self._parts))
        whole = ready + self.manifest.pending
        prose = sum(len(part.firsts) - part.chats - part.feedback for part in self._parts)
        share = prose / self.recipe.micro_batch / (ready or 1)
        return Size(whole, self.tokens * whole // (ready or 1), min(1, share))

    def as_earlier(self, job_dir: Path | None = None) -> Earlier:
        """With its `job_dir`, that knows which withdrawn text may be taught again."""
        earlier = Earlier(self.manifest, contents := self.manifest.read_contents(), self.rows)
        if job_dir:
            earlier.unlearnt = never_learnt(job_dir, self.manifest, contents)
            if not lacks_ledger(job_dir, self.manifest):
                contents.owed = contents.recalled & earlier.unlearnt | (contents.owed or set())
                contents.recalled = set()
        return earlier

    def account(self, epochs: int) -> Account:
        """What the servers are told of it."""
        manifest, per_epoch, size = self.manifest, self.per_epoch, self.recipe.micro_batch
        gone, emptied, first = Ranges(), [], 0
        for part in self._parts:
            for epoch in range(epochs if part.lost or (manifest.empty and manifest.rereads) else 0):
                start = number(per_epoch, epoch, first)
                if part.lost:
                    gone |= Ranges((start, start + part.lost))
                empty = np.isin(manifest.order(part, epoch), manifest.empty)
                empty = np.append(empty, np.ones(-len(empty) % size, bool)).reshape(-1, size)
                emptied += (start + np.flatnonzero(empty.all(1))).tolist()
            first += manifest.micro_batches(part)
        withdrawn = gone | Ranges(Ranges.of(emptied).edges[-2 * MOST_GAPS :])
        added = first - per_epoch
        rereads = Rereads(
            manifest.rereads, added, withdrawn, manifest.parts, manifest.pending, manifest.overflow
        )
        return Account(self.digest, per_epoch, rereads=rereads)

    def batch(self, epoch: int, index: int) -> Batch:
        """Inputs and shifted labels."""
        return self._gather(self.manifest.rows_of(epoch, index))

    def held_out_batch(self, index: int) -> Batch:
        """The order is shuffled, so the first few batches are a fair sample."""
        return self._gather(self._held_rows(index))

    def opens(self, epoch: int, index: int) -> NDArray[np.bool_]:
        """For each input of that batch, whether a chat begins there. Release 0.1.0 marked none."""
        return self._opens(self.manifest.rows_of(epoch, index))

    def held_out_opens(self, index: int) -> NDArray[np.bool_]:
        return self._opens(self._held_rows(index))

    def own_prose(self) -> Iterator[tuple[Batch, NDArray[np.bool_], packing.Indices]]:
        """Yields the prose that it teaches, in the first epoch's order, with opens and owners.

        A label has no owner if it has no loss, or if its document teaches others' boilerplate.
        """
        size, empty = self.recipe.micro_batch, np.array(self.manifest.empty, np.int64)
        stock = [*self.manifest.read_listing().stock] if self.manifest.contents else []
        for part in self._parts if self.manifest.spans else ():  # release 0.1.0 marked no chat
            firsts, order = part.firsts, self.manifest.order(part, 0)
            own = np.setdiff1d(firsts[: len(firsts) - part.chats - part.feedback], empty)
            rows = order[np.isin(order, own)]
            for each in (rows[at : at + size] for at in range(0, len(rows), size)):
                batch, owners = self._gather(each), self._owners(each)
                owners[(batch[1] == IGNORED_LABEL) | np.isin(owners, stock)] = 0
                if owners.any():
                    yield batch, self._opens(each), owners

    def has_elsewhere(self, ids: Sequence[int], document: int) -> bool:
        """Whether any other document has these tokens. Of a large text, only some is searched."""
        step, width = -(-self.rows.size // MOST_SEARCHED), self.rows.shape[1]
        searched = self.rows[::step]
        rows, columns = np.nonzero(searched[:, : width + 1 - len(ids)] & ID_BITS == ids[0])
        for at, token in enumerate(ids):
            goes_on = searched[rows, columns + at] & ID_BITS == token
            rows, columns = rows[goes_on], columns[goes_on]
        spans = self.manifest.owners()
        found = np.searchsorted(spans[:, 1], rows * step * width + columns + len(ids) - 1, "right")
        return bool((spans[found - 1, 0] != document).any())

    def feedback(self, epoch: int, index: int) -> Feedback | None:
        return self._feedback(self.manifest.rows_of(epoch, index))

    def held_out_rated(self, index: int) -> tuple[Batch, NDArray[np.bool_], Feedback]:
        """One of the `held_out_feedback` micro-batches, with its opens. None has a plain label."""
        size = self.recipe.micro_batch
        rows = self._rated_at[index * size : (index + 1) * size]
        feedback = self._feedback(rows)
        assert feedback is not None
        return self._gather(rows), self._opens(rows), feedback

    def _feedback(self, rows: packing.Indices) -> Feedback | None:
        if not self.has_feedback:
            return None
        tokens = self._tokens(rows)[:, 1:]
        signs = (tokens & GOOD > 0).astype(np.int64) - (tokens & BAD > 0)
        labels = np.where(signs != 0, (tokens & ID_BITS).astype(np.int64), IGNORED_LABEL)
        return Feedback(labels, signs, tokens & PAIRED > 0) if signs.any() else None

    def feedback_counts(self) -> tuple[int, int, int]:
        """Counts the pairs, and the good and the bad single answers, held out or not."""
        counts = Counter[int]()
        for part in (*self._parts, self.manifest.held_out):
            for first in part.firsts if part.feedback else ():
                marks = self._sequence(first) & (GOOD | BAD | PAIRED)
                counts.update(marks[1:][marks[1:] != marks[:-1]].tolist())
        return counts[int(GOOD | PAIRED)], counts[int(GOOD)], counts[int(BAD)]

    def owners(self, epoch: int, index: int) -> packing.Indices:
        """Numbers the document of each label in that batch."""
        return self._owners(self.manifest.rows_of(epoch, index))

    def held_out_owners(self, index: int) -> packing.Indices:
        return self._owners(self._held_rows(index))

    def _owners(self, rows: packing.Indices) -> packing.Indices:
        spans, width = self.manifest.owners(), self.rows.shape[1]
        columns = np.arange(1, self._tokens(rows).shape[1])
        places = np.resize(rows, self.recipe.micro_batch)[:, None] * width + columns
        return np.take(spans[:, 0], np.searchsorted(spans[:, 1], places, "right") - 1)

    def differences(self, data: Path, node_dir: Path, exclude: Sequence[str] = ()) -> str:
        """How the folder has changed since it was last read. Empty if that changes nothing."""
        if self.has_given_up:
            return ""
        known = self.manifest.read_listing().files if self.manifest.contents else {}
        try:
            now = stamps(data, node_dir, known, exclude)
        except UserError:
            return f"{printable(str(data))} cannot be read"
        if not self.manifest.contents:  # release 0.1.0 kept only names
            older = {name: each for name, each in now.items() if each.modified <= self._made_at}
            names = filter(reader, [*self.report.read, *self.report.skipped])
            known = {name: older.get(name, Stamp(0, 0, b"")) for name in names}
        return differences(known, now)

    def is_outdated(
        self, data: Path, node_dir: Path, columns: Sequence[str], exclude: Sequence[str] = ()
    ) -> bool:
        if any(why.startswith(NEEDS) for each in self.report.skipped.values() for why in each):
            return True  # that program may have been installed since
        if self.manifest.format < MANIFEST_FORMAT and self.manifest.read_roll().chats:
            return True  # it cannot tell all that the office vouches for
        if self.report.waiting:
            return True  # the ledger may have shown since that it was never learnt
        listing = self.manifest.read_listing() if self.manifest.contents else None
        if listing and listing.struck and listing.excluded:
            return True  # what has been withdrawn may have rated an answer as bad
        chosen = listing.columns if listing else columns
        return tuple(chosen) != tuple(columns) or bool(self.differences(data, node_dir, exclude))

    def note_accepted(self, job_dir: Path) -> None:
        """A copy of the manifest, which tells what was learnt if the snapshot is lost."""
        if self.manifest.contents:
            with suppress(OSError):
                write_file(job_dir / ACCEPTED, encode_sealed(self.manifest))

    def note_ledger(self, job_dir: Path, account: Account) -> None:
        note_ledger(job_dir, self.manifest, account)

    def describe(self) -> str:
        """What was read, what was skipped and why, and how much will be trained on."""
        if self.has_given_up:
            return GIVEN_UP
        held = self.manifest.held_out
        lines = [str(self.report), *([NO_HISTORY] if self.manifest.lacks_history else [])]
        if self.manifest.is_blind:
            lines.append(BLIND)
        if self.report.repeats:
            lines.append(f"Dropped {counted(self.report.repeats, 'repeated passage')}.")
        if self.report.replaced is None:
            lines.append("Names and numbers are kept as they are written.")
        else:
            kinds = ", ".join(f"{kind} {count:,}" for kind, count in self.report.replaced.items())
            lines.append(f"Replaced with pseudonyms: {kinds or 'nothing'}.")
        lines.append(
            f"Training on {counted(self.tokens, 'token')} an epoch. Holding out "
            f"{counted(held.documents, 'document')} ({counted(held.tokens, 'token')}) "
            "to measure the loss."
        )
        if self.has_feedback:
            pairs, good, bad = self.feedback_counts()
            lines.append(
                f"Among it is feedback: {counted(pairs, 'pair')} of answers, {good:,} rated good "
                f"and {bad:,} rated bad."
            )
        if steps := self.manifest.pending:
            lines.append(f"About {counted(steps, 'more step')} an epoch are yet to be prepared.")
        return "\n".join(lines)

    def describe_replaced(self, most: int | None = None) -> str:
        """The commonest originals of each kind. They are for the office's eyes, never for a log."""
        by_kind = defaultdict(list)
        for (kind, original), count in self.replaced.most_common():
            by_kind[kind].append(printable(original) + (f" ({count:,})" if count > 1 else ""))
        lines = []
        for kind, originals in by_kind.items():
            shown = originals[:most]
            more = len(originals) - len(shown)
            lines.append(
                f"Replaced {kind}: {'; '.join(shown)}" + (f"; and {more:,} more" if more else "")
            )
        if chats := [*self.altered.items()][:most]:
            each = (f"    {place}: {printable('; '.join(words))}" for place, words in chats)
            lines.append("\n".join(["Replaced in chats, which are then not judged:", *each]))
        return "".join(f"{line}\n\n" for line in lines)

    def sequences(self, model_folder: Path) -> Iterator[Decoded]:
        """Every sequence as text, without its padding."""
        tokeniser, held = Tokeniser(model_folder), self.manifest.held_out
        for index in self._filled():
            row = self._sequence(index)
            filled = np.flatnonzero(row != tokeniser.end_of_text | NO_LOSS)
            tokens = row[: filled.max(initial=0) + 1].copy()
            tokens[0] |= NO_LOSS  # nothing comes before it
            yield _decoded(tokens, tokeniser, bool(0 <= index - held.start < held.sequences))

    def sample_text(self, model_folder: Path) -> str:
        """The start of one training sequence. Text that is read but not learnt is in ⟦brackets⟧."""
        if not len(filled := self._filled()):
            return ""
        row = self._sequence(filled[0]).copy()
        row[0] |= NO_LOSS
        learnt = np.flatnonzero(is_taught(row))
        shown = row[max(0, learnt[0] - SAMPLE_TOKENS // 2) : learnt[-1] + 1][:SAMPLE_TOKENS]
        return _decoded(shown, Tokeniser(model_folder), held_out=False).marked

    def _filled(self) -> packing.Indices:
        return np.setdiff1d(self._bounds[:-1], self.manifest.empty)

    def _sequence(self, first: int) -> Tokens:
        """Returns the one that begins in that row. A long chat ends with its last label."""
        end, held = self._bounds[np.searchsorted(self._bounds, first) + 1], self.manifest.held_out
        is_held = 0 <= first - held.start < held.sequences
        rows = (
            self._held[first - held.start : end - held.start] if is_held else self.rows[first:end]
        )
        used = np.flatnonzero(is_taught(rows)).max(initial=0) + 1
        return rows.reshape(-1)[: max(used, rows.shape[1])]

    def _held_rows(self, index: int) -> packing.Indices:
        size = self.recipe.micro_batch
        return self._held_at[index * size : (index + 1) * size]

    def _tokens(self, rows: packing.Indices) -> Tokens:
        sequences, spans = [*map(self._sequence, rows)], self.manifest.owners()
        for first, sequence in zip(rows * self.rows.shape[1], sequences, strict=True):
            edges = (bisect_left(spans[:, 1], at) for at in (first, first + len(sequence)))
            self.drawn.update(spans[slice(*edges), 0].tolist())
        width = max(map(len, sequences), default=self.rows.shape[1])
        tokens = np.full((self.recipe.micro_batch, width), NO_LOSS)
        for row, sequence in zip(tokens, sequences, strict=False):
            row[: len(sequence)] = sequence
        host.forget_pages(self._content)  # or resident memory grows to the file's size
        return tokens

    def _opens(self, rows: packing.Indices) -> NDArray[np.bool_]:
        return (self._tokens(rows)[:, :-1] & packing.OPENS).astype(bool)

    def _gather(self, rows: packing.Indices) -> Batch:
        tokens = self._tokens(rows)
        ids = (tokens & ID_BITS).astype(np.int64)
        return ids[:, :-1].copy(), np.where(tokens[:, 1:] < NO_LOSS, ids[:, 1:], IGNORED_LABEL)


def _decoded(tokens: Tokens, tokeniser: Tokeniser, held_out: bool) -> Decoded:
    ids, has_loss = tokens & ID_BITS, tokens < NO_LOSS
    kinds = tokens & (NO_LOSS | GOOD | BAD)
    runs = np.split(np.arange(len(ids)), np.flatnonzero(np.diff(kinds)) + 1)
    marked = "".join(SHOWN[kinds[x[0]]].format(tokeniser.decode(ids[x].tolist())) for x in runs)
    text, learnt = tokeniser.decode(ids.tolist()), tokeniser.decode(ids[has_loss].tolist())
    return Decoded(text, learnt, printable(marked, keep="\n\t\xa0"), held_out)
