"""Picks out what a document adds to those before it. A model recites what it learns many times.

An old line is still read, with no loss, where a new one below it needs it.
"""

from collections import Counter
from collections.abc import Collection, Container, Sequence
from itertools import accumulate, groupby
from typing import NamedTuple

from msgspec.structs import replace

from splitlap.records.document import Chat
from splitlap.records.edited_chats import Answer, EditedChats, answers
from splitlap.records.lines import Line, Piece


class Stretch(NamedTuple):
    """Lines that stand together in a text."""

    start: int
    end: int
    pieces: list[Piece]
    learnt: int  # characters


class Repeats:
    def __init__(
        self,
        seen: Collection[bytes] = (),
        edited: EditedChats | None = None,
        withdrawn: Collection[bytes] = (),
        present: Container[bytes] = (),
        just_edited: EditedChats | None = None,
        only: Container[bytes] | None = None,
        unlearnt: Collection[bytes] = (),
        shut: Container[bytes] = (),
    ) -> None:
        """`seen` has the digests of earlier segments' pieces, and `withdrawn` of erased ones.

        `present` and `just_edited` have what the folder held when it was last read.
        If `only` is given, no other piece is new. An erased one that is `unlearnt` need not wait.
        What was `shut` out has not been changed back, so it waits however short it is.
        """
        self.dropped, self._present, self._only = 0, present, only
        self._shut = shut
        self.has_waiting = False  # text has been met that is left for the next job
        self._taught, self._seen, self._withdrawn = frozenset(seen), set(seen), set(withdrawn)
        self._unlearnt, self._again = frozenset(unlearnt), Counter[bytes]()
        self._edited = edited or EditedChats()
        self._just_edited = just_edited or self._edited

    def new_answers(self, chat: Chat) -> tuple[Chat, list[Answer]]:
        """An answer that was seen is still read, but not learnt."""
        own = dict(answers(chat))
        unchanged = self._edited.unchanged(list(own.values()))
        stayed = self._just_edited.unchanged(list(own.values()))
        for each in own.values():
            # A short answer that is changed back must be taught again.
            is_back = each.is_short and not (
                each.piece in self._present or each.piece in self._shut
            )
            if not is_back and (each in unchanged or each.piece in self._withdrawn):
                stayed.add(each)
        stayed = {each for each in stayed if each.piece not in self._unlearnt}
        self.has_waiting |= bool(stayed)
        old = {at for at, x in own.items() if self._seen & {x.piece, x.exchange} or x in stayed}
        old |= {at for at, x in own.items() if not self._admits([x.piece])}
        new = [each for at, each in own.items() if at not in old]
        turns = (replace(m, weight=0) if at in old else m for at, m in enumerate(chat.messages))
        return Chat(()) if old and not new else Chat(tuple(turns), chat.tools), new

    def new_stretches(self, lines: Sequence[Line], texts: Sequence[str]) -> list[Stretch]:
        """Finds the new lines, with their leads. `texts` has what may be learnt of each line."""
        self._again.update({x for line in lines for x in line.piece.digests} & self._seen)
        new = [x if text else None for x, text in zip(self._new_pieces(lines), texts, strict=True)]
        return stretches_of(new, texts)

    @property
    def boilerplate(self) -> set[bytes]:
        """The pieces that several documents have repeated. One might be a version of the first."""
        return {piece for piece, documents in self._again.items() if documents > 1}

    def _admits(self, digests: Collection[bytes]) -> bool:
        return self._only is None or any(each in self._only for each in digests)

    def _new_pieces(self, lines: Sequence[Line]) -> list[Piece | None]:
        found = []
        for _, passage in groupby(lines, lambda line: line.piece.passage or line.piece.digest):
            new, own = [], list(passage)
            for line in own:
                is_short, piece = line.is_short, line.piece
                # An answer that is changed back must be taught again, with the lines below it.
                # A wrapped line comes and goes with the margin, while its words stay.
                known = piece.digests - {(piece.digest if line.is_wrapped else b"")}
                is_back = is_short and piece.digest not in self._shut
                waits = not (is_back or line.has_stayed or self._withdrawn.isdisjoint(known))
                waits = waits and self._unlearnt.isdisjoint(piece.digests)
                is_unseen = self._seen.isdisjoint(piece.digests) and self._admits(piece.digests)
                new.append(is_unseen and not waits)
                self.has_waiting |= is_unseen and waits
                if not piece.may_recur:
                    self._seen.add(piece.digest)
            pieces = [line.piece for line in own]
            if any(new) and any(each.digest in self._taught for each in pieces):
                # These lines are not all of their paragraph, so they cannot stand for it.
                pieces = [each._replace(passage=b"") for each in pieces]
                self._seen.update(each.digest for each in pieces)
            self._seen.add(pieces[-1].passage)
            self.dropped += not any(new) and bool(piece.passage or not is_short)
            found += [each if is_new else None for each, is_new in zip(pieces, new, strict=True)]
        return found


def stretches_of(new: Sequence[Piece | None], texts: Sequence[str]) -> list[Stretch]:
    """Gathers the lines that have a piece, with their leads."""
    is_read, first = [False] * len(new), len(new)
    for at in reversed(range(len(new))):
        first = min(first, at - own.lead) if (own := new[at]) else first
        first = first if texts[at] else len(new)
        is_read[at] = first <= at
    starts, found = [0, *accumulate(map(len, texts))], []
    runs = [list(run) for read, run in groupby(range(len(new)), is_read.__getitem__) if read]
    for run in runs:
        pieces = []
        for above, at in enumerate(run):
            is_barrier = at == runs[-1][-1] < len(new) - 1
            text = texts[at].rstrip("\n> ") if is_barrier else texts[at]
            piece = new[at] or Piece(b"", 0, False)
            pieces.append(piece._replace(lines=text.count("\n"), lead=min(piece.lead, above)))
        learnt = sum(len(texts[at]) for at in run if new[at])
        found.append(Stretch(starts[run[0]], starts[at] + len(text), pieces, learnt))
    return found
