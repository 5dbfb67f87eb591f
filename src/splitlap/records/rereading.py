"""Brings a snapshot up to date with its folder, without changing what any number means.

1. A line that is no longer anywhere in the folder is erased from the sequences that hold it. A
   chat goes whole. A micro-batch with nothing left is withdrawn. A file that cannot be read today
   counts as holding what it held.
2. A line or an answer that the job has never had goes into a new segment, at the end, or
   is held out.
3. All else stays in its place, learnt or not. So nothing here depends on the ledger, and a rollback
   cannot make anything be learnt twice.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Container, Iterable, Iterator, Set
from dataclasses import dataclass, field
from itertools import chain

import numpy as np
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.protocol.ledger import MOST_REREADS
from splitlap.records.chats import FEEDBACK, ID_BITS, is_taught
from splitlap.records.contents import Contents, Source, Withdrawal
from splitlap.records.lines import Piece
from splitlap.records.packing import GOES_ON, LEAD, OPENS, OWNER, Indices, Owned
from splitlap.records.prose_tokens import ERASED, ProseTokens
from splitlap.records.snapshot_file import NAMES_KEPT, Manifest, Part, Writer
from splitlap.records.tokenising import NO_LOSS, Tokeniser, Tokens


@dataclass
class Earlier:
    manifest: Manifest
    contents: Contents
    sequences: Tokens | None  # None if they are lost
    is_current: bool = False  # they are earlier parts of the same reading
    tested: Collection[bytes] = ()  # the test folder's, which go as if no file held them
    recalled: Collection[bytes] = ()  # documents that go whole, to be prepared again
    doubted: Set[bytes] = frozenset()  # pieces that go, whichever document has them
    unsure: Set[bytes] = frozenset()  # those of them that are to be prepared again
    unlearnt: set[bytes] = field(default_factory=set)  # erased pieces that were never learnt
    corrected: Set[bytes] = frozenset()  # pieces that go, since a new segment has them
    begun: Set[bytes] = frozenset()  # pieces of lost sequences that were learnt only in part

    def __post_init__(self) -> None:
        self._sources = self.contents.sources.copy()  # a reading adds its own to those

    def is_tested(self, source: Source) -> bool:
        return bool(self._tested_in(source))

    def _tested_in(self, source: Source) -> list[bytes]:
        """Lists the digests of its pieces that are copies of test text."""
        asked = {each.piece for each in source.answers if each.exchange in self.tested}
        return [
            name
            for piece in source.pieces
            if piece.digest in asked or any(each in self.tested for each in piece.digests)
            for name in piece.digests
        ]

    def copy(self, writer: Writer, tokeniser: Tokeniser, held: Iterable[Owned]) -> Manifest:
        """Writes the sequences without the documents and pieces that no file holds.

        `held` joins the held-out text. Scores that saw none of what is added would count only what
        it costs the rest, and choose a checkpoint from before it.
        """
        old = self.manifest
        if self.sequences is None:
            return old
        flat, width = self.sequences.reshape(-1), self.sequences.shape[1]
        spans, prose = old.owners(), ProseTokens(tokeniser)
        changed: dict[int, dict[int, int]] = defaultdict(dict)  # tokens, by row and column
        present = set() if self.is_current else self.contents.present
        for source in filter(self.is_tested, self.contents.sources if self.tested else ()):
            present.difference_update([source.digest], self._tested_in(source))
        erased: dict[bytes, set[int]] = defaultdict(set)
        present.difference_update(self.recalled, going := self.doubted | self.corrected)
        for source in self._sources if going else ():
            if any(piece.digests & going for piece in source.pieces):
                present.discard(source.digest)
        for source, places in self._places(lambda x: not (self.is_current or x.digest in present)):
            had, is_recalled = source.pieces, source.digest in self.recalled
            now = self._withdraw(source, flat[places], () if is_recalled else present, prose)
            left = {b"", *(piece.digest for piece in source.pieces)}
            for piece, own in zip(had, _by_piece(had, source, flat, places, prose), strict=True):
                for name in piece.digests if len(places) and piece.digest not in left else ():
                    erased[name] |= old.among_training(np.unique(own // width))
                    if is_recalled or name in self.unsure:
                        self.contents.recalled.add(name)
            for at in np.flatnonzero(now != flat[places]).tolist():
                row, column = divmod(int(places[at]), width)
                changed[row][column] = int(now[at])

        self.contents.withdrawn.difference_update(self.corrected)
        self.contents.erased |= {name: (len(old.rereads), own) for name, own in erased.items()}

        def rows(part: Part) -> Iterator[Owned]:
            for row in range(part.start, part.start + part.sequences):
                start, end = row * width, (row + 1) * width
                owned = flat[start:end].astype(np.uint64)
                for owner, first, last in spans[slice(*np.searchsorted(spans[:, 1], [start, end]))]:
                    owned[first - start : last - start] |= np.uint64(owner) << OWNER
                yield _without(owned, changed[row], tokeniser) if row in changed else owned

        training, held_out, *later = (
            replace(
                writer.add_part(chain(rows(part), held if part is old.held_out else ())),
                lost=part.lost,
            )
            for part in (old.training, old.held_out, *old.later)
        )
        copied = replace(old, training=training, held_out=held_out, later=tuple(later))
        return replace(copied, erasures=(*old.erasures, len(old.rereads))) if erased else copied

    def joined(self, copied: Manifest, new: Manifest) -> Manifest:
        """With `new` as its last segment. Only a change of tokens is a reread for the servers."""
        old, is_lost = self.manifest, self.sequences is None
        tokens = [sum(p.tokens for p in (m.training, m.held_out, *m.later)) for m in (old, copied)]
        changed = is_lost or new.training.sequences or tokens[0] != tokens[1]
        changed = changed or new.pending != old.pending or copied.erasures != old.erasures
        if changed and len(old.rereads) == MOST_REREADS:
            raise UserError(f"a job takes at most {MOST_REREADS} rereads. Leave out --reread.")
        if not is_lost and old.report.replaced is not None:
            both = Counter(old.report.replaced) + Counter(new.report.replaced)
            new.report.replaced = None if new.privacy == NAMES_KEPT else dict(both)
        if not is_lost:
            new.report.altered = old.report.altered | new.report.altered
            new.report.held_families = sorted(
                {*old.report.held_families, *new.report.held_families}
            )
            new.report.main_family = [] if copied.held_out.tokens else old.report.main_family
        has_real_names = old.privacy in ("", NAMES_KEPT) and not is_lost
        return replace(
            copied,
            held_out=new.held_out if is_lost else copied.held_out,
            report=new.report,
            stops=new.stops,
            pending=new.pending,
            lacks_history=(new if is_lost else old).lacks_history,
            privacy=old.privacy if has_real_names and new.privacy != NAMES_KEPT else new.privacy,
            later=(*copied.later, new.training) if new.training.sequences else copied.later,
            rereads=(*old.rereads, new.digest[:16]) if changed else old.rereads,
        )

    def write_without(self, change: Withdrawal, writer: Writer, tokeniser: Tokeniser) -> None:
        """Writes the snapshot as a reread would if only that text had gone.

        It counts as one only if it is a job's first, or if text is then to be added.
        """
        old, report = self.manifest, self.manifest.report
        self.contents.withdraw(change)
        self.doubted, self.unsure = change.lost | change.unsure, change.unsure
        files = change.files - change.kept.keys()
        copied = self.copy(writer, tokeniser, ())
        report = replace(
            report,
            read={name: each for name, each in report.read.items() if name not in files},
            skipped={name: each for name, each in report.skipped.items() if name not in files},
            excluded=[*report.excluded, *sorted(files)],
        )
        adds = bool(self.contents.recalled or change.dealt or old.pending)  # in one more reread
        only_erases = copied.erasures != old.erasures and not adds
        if (only_erases and old.was_reread) or len(old.rereads) + adds >= MOST_REREADS:
            # By files, so that a restored folder does not reach the servers' count with more gone.
            erased, overflow = self.contents.erased, old.overflow + max(1, len(change.files))
            own = {name: rows for name, (at, rows) in erased.items() if at == len(old.rereads)}
            erased |= {name: (-overflow, rows) for name, rows in own.items()}
            uncounted = replace(copied, report=report, erasures=old.erasures, overflow=overflow)
            writer.finish(uncounted, self.contents)
            return
        nothing, report.replaced = Part(0, 0, 0), report.replaced and {}
        new = replace(
            old, digest=writer.digest(old.recipe, nothing), training=nothing, report=report
        )
        if self.contents.recalled or change.dealt:
            had, left = (sum(x.tokens for x in (m.training, *m.later)) for m in (old, copied))
            steps = (had - left) // (old.recipe.sequence_length * old.recipe.micro_batch)
            new = replace(new, pending=max(1, old.pending + (steps if self.recalled else 0)))
        writer.finish(self.joined(copied, new), self.contents)

    def texts(self, tokeniser: Tokeniser) -> Iterator[tuple[Source, str]]:
        """Yields each document with all of it that is read, with a loss or without."""
        assert self.sequences is not None
        for source, at in self._places(lambda each: bool(each.pieces)):
            ids, marks = (own := self.sequences.reshape(-1)[at]) & ID_BITS, own & (NO_LOSS | LEAD)
            # Prose that goes on in a new sequence repeats its last token there.
            is_repeat = (ids == np.roll(ids, 1)) & (marks == NO_LOSS) & (np.arange(len(ids)) > 0)
            yield source, tokeniser.decode((ids if source.is_chat else ids[~is_repeat]).tolist())

    def indents(self, tokeniser: Tokeniser) -> dict[bytes, str]:
        """Reads from the tokens how each line of prose is indented, by its digest."""
        if self.sequences is None:
            return {}
        flat, prose = self.sequences.reshape(-1), ProseTokens(tokeniser)
        found = self._places(lambda source: not source.is_chat)
        return dict(x for source, at in found for x in prose.indents(flat[at], source.pieces))

    def _places(self, is_wanted: Callable[[Source], bool]) -> Iterator[tuple[Source, Indices]]:
        """Yields those documents, each with the places of its tokens."""
        spans = self.manifest.owners()
        by_owner = spans[np.argsort(spans[:, 0], kind="stable")]
        for owner, source in enumerate(self._sources, 1):
            if is_wanted(source):
                own = by_owner[slice(*np.searchsorted(by_owner[:, 0], [owner, owner + 1]))]
                yield source, np.concatenate([np.arange(*span[1:]) for span in [*own, (0, 0, 0)]])

    def _withdraw(
        self, source: Source, tokens: Tokens, present: Container[bytes], prose: ProseTokens
    ) -> Tokens:
        """Returns what becomes of each of its tokens, and brings its pieces up to date."""
        had = source.pieces
        if not (len(tokens) or source.is_chat):  # a lost snapshot taught it
            source.pieces = [x for x in had if any(name in present for name in x.digests)]
        elif had and not source.is_chat:
            tokens, source.pieces = prose.withdraw(tokens, had, present)
        elif not all(piece.digest in present for piece in had):
            tokens, source.pieces = np.full_like(tokens, ERASED), []
        kept = {piece.digest for piece in source.pieces}
        erased = (name for piece in had if piece.digest not in kept for name in piece.digests)
        self.contents.withdrawn.update(erased)
        return tokens


def _by_piece(
    pieces: list[Piece], source: Source, flat: Tokens, places: Indices, prose: ProseTokens
) -> list[Indices]:
    """Divides a document's places among its pieces. If they cannot be told apart, each has all."""
    if source.is_chat or not pieces or (of := prose.find(flat[places], pieces)) is None:
        return [places] * len(pieces)
    return np.split(places, np.searchsorted(of, range(1, len(pieces))))


def _without(row: Owned, changes: dict[int, int], tokeniser: Tokeniser) -> Owned:
    filler, columns = np.array([tokeniser.end_of_text | NO_LOSS], np.uint64), list(changes)
    marks = row[0] & (OPENS | GOES_ON | FEEDBACK)  # which keep every micro-batch's number
    row[columns] = row[columns] >> OWNER << OWNER | np.array([*changes.values()], np.uint64)
    kept = row[row.astype(np.uint32) != ERASED]
    has_loss = is_taught(kept.astype(np.uint32))
    if not (has_loss.any() or (kept & LEAD).any()):  # a lead's line breaks are counted
        kept = kept[:0]
    elif has_loss[0]:  # the first token of a sequence is never predicted
        kept = np.concatenate([filler, kept])
    row = np.concatenate([kept, filler.repeat(len(row) - len(kept))])
    row[0] |= marks
    return row
