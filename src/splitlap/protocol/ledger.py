"""The ledger: which micro-batches each block has taken in, and what a checkpoint records.

A micro-batch is (client, seq), where seq = epoch * per_epoch + index. Text that an office adds
later has the indices from per_epoch on, and numbers of its own, so that no number ever changes.
So has each round, in which an office teaches its chats again.
"""

from functools import cached_property
from typing import Annotated

from msgspec import Meta, Struct, field
from msgspec.structs import replace

from splitlap.protocol.evaluation import Candidate, History
from splitlap.protocol.handover import Handover, hand_over
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.rounds import MOST_IN_ROUND, ROUNDS_FROM
from splitlap.protocol.turns import Turns

BlockId = tuple[int, int]  # a shared client block: the generation that made it, and its merges
UNTRAINED: BlockId = (0, 0)
EARLIER: BlockId = (0, -1)  # that of a kept checkpoint, which an office scores to compare with
ADDED_FROM, MOST_ADDED = 2**48, 2**30
ROUND_EPOCHS = 1_000_000  # round n is the epoch n after this, which no job reaches
MOST_REREADS = 500  # so that a Hello stays small
LONGEST_DELAY_SECONDS = 30  # of a barrier, for a micro-batch that it would make too old
Added = Annotated[int, Meta(ge=0, lt=MOST_ADDED)]  # micro-batches an epoch


class Parts(Struct, frozen=True):
    """How much of `Rereads` is no reread, but the later parts of a large folder's first reading."""

    digests: Annotated[int, Meta(ge=0, le=MOST_REREADS)] = 0
    added: Added = 0


class Rereads(Struct, frozen=True):
    """What an office has changed in its text since it joined."""

    digests: Annotated[
        tuple[Annotated[str, Meta(max_length=16)], ...], Meta(max_length=MOST_REREADS)
    ] = ()  # of its snapshot after each, so that an older copy cannot bring deleted text back
    added: Added = 0
    withdrawn: Ranges = Ranges()
    parts: Parts = Parts()
    pending: Added = 0  # roughly, of text that it is still preparing; they have no numbers yet
    overflow: Added = 0  # withdrawals that have no place in `digests`

    @property
    def was_reread(self) -> bool:
        return len(self.digests) > self.parts.digests


class Account(Struct, frozen=True, dict=True):
    digest: str  # of the client's snapshot, so that edited files cannot shift the numbers
    per_epoch: int
    server_set: Ranges = Ranges()
    client_set: Ranges = Ranges()
    retired: Ranges = Ranges()  # declined too often, and not to be sent again

    rebuildable: bool = False  # a snapshot of release 0.1.0 cannot be made again from its files
    rereads: Rereads = Rereads()

    @cached_property
    def saved(self) -> Ranges:
        return self.server_set & self.client_set

    @property
    def passed_over(self) -> Ranges:
        """The gaps in what is saved. First text is sent in order, and so is added text."""
        first, gaps = self.saved & Ranges.below(ADDED_FROM), Ranges()
        added = self.saved & Ranges((ADDED_FROM, ROUNDS_FROM))
        for start, saved in (0, first), (ADDED_FROM, added):
            if saved.edges:
                gaps |= Ranges((start, saved.edges[-1])) - saved
        return gaps

    def due(self, epochs: int) -> Ranges:
        numbers = all_numbers(self.per_epoch, self.rereads.added, epochs)
        return numbers - self.rereads.withdrawn if self.rereads.digests else numbers

    def size(self, epochs: int) -> int:
        """Computes the length of `due`, quickly, with what is pending."""
        return self.whole_epoch * epochs - len(self.rereads.withdrawn)

    @property
    def whole_epoch(self) -> int:
        return self.per_epoch + self.rereads.added + self.rereads.pending

    def deferred(self, epochs: int) -> int:
        """Counts what cannot be sent yet. A second epoch waits until all of the first is ready."""
        pending = self.rereads.pending
        return pending and pending + self.whole_epoch * (epochs - 1)

    def total(self, epochs: int) -> int:
        """Counts its micro-batches, with those of its rounds, and of epochs since taken away."""
        retired_in_rounds = len(self.retired - Ranges.below(ROUNDS_FROM))
        return self.due_but(self.client_set, epochs) + len(self.client_set) + retired_in_rounds

    def due_but(self, done: Ranges, epochs: int) -> int:
        """Counts as `size` does, less `done`. Added text has too many ranges to list often."""

        def below(edge: int) -> int:
            epoch, index = divmod(max(0, edge - ADDED_FROM), MOST_ADDED)
            added = epoch * self.rereads.added + min(index, self.rereads.added)
            return min(edge, self.per_epoch * epochs) + min(added, epochs * self.rereads.added)

        edges = (done | self.rereads.withdrawn).edges
        gone = sum(map(below, edges[1::2])) - sum(map(below, edges[::2]))
        return self.whole_epoch * epochs - gone

    def has(self, seq: int, epochs: int) -> bool:
        epoch, index = place(self.per_epoch, seq)
        exists = epoch < epochs and index < self.per_epoch + self.rereads.added
        return exists and seq not in self.rereads.withdrawn

    def leads_to(self, digest: str, per_epoch: int, rereads: Rereads) -> bool:
        """Tells whether each number in this account means the same to an office with that text."""
        own = self.rereads
        follows = rereads.digests[: len(own.digests)] == own.digests and rereads.added >= own.added
        follows = follows and rereads.overflow >= own.overflow
        return (digest, per_epoch) == (self.digest, self.per_epoch) and follows

    def precedes(self, later: "Account") -> bool:
        """Tells whether that is of the same snapshot, after more parts or rereads."""
        has_more = later.rereads.digests != self.rereads.digests
        return has_more and self.leads_to(later.digest, later.per_epoch, later.rereads)

    def after(self, rereads: Rereads, epochs: int) -> "Account":
        """Applies an office's rereads. What is saved or retired already cannot be withdrawn."""
        if not (rereads.digests or rereads.pending):
            return self
        offered = rereads.withdrawn & all_numbers(self.per_epoch, rereads.added, epochs)
        withdrawn = offered - self.client_set - self.retired
        return replace(self, rereads=replace(rereads, withdrawn=withdrawn))


class Record(Struct, frozen=True, dict=True, kw_only=True):
    """Everything in a checkpoint but the tensors."""

    number: int = 0
    generation: int = 0
    version: int = 0
    merges: int = 0
    tokens_saved: int = 0
    seconds: float = 0
    accounts: dict[str, Account] = {}
    merged: dict[str, Ranges] = {}  # what the client block took in since the checkpoint before
    absent_seconds: dict[str, float] = {}
    same_as: int = 0  # the checkpoint that first had these weights, if this one took in no work
    history: History = field(default_factory=History)
    turns: dict[str, Turns] = {}
    missed_versions: int = 0  # by the optimizers' moments, in all salvages so far

    @property
    def block(self) -> BlockId:
        """The id of its shared block, since a checkpoint is a merge that is also written."""
        return self.generation, self.merges

    @property
    def older_split(self) -> bool:
        """Whether release 0.1.0 chose some office's held-out text, by a rule that is gone."""
        return not all(account.rebuildable for account in self.accounts.values())

    @property
    def trained(self) -> int:
        """Its number, or 0 if it only counts absences and has the weights before training."""
        return self.number if any(each.server_set.edges for each in self.accounts.values()) else 0

    @property
    def weights_from(self) -> int:
        return self.same_as or self.number

    @property
    def work(self) -> dict[str, tuple[Ranges, Ranges]]:
        """What each block has taken in."""
        trained = (each for each in self.accounts.items() if each[1].server_set.edges)
        return {client: (each.server_set, each.client_set) for client, each in trained}

    @cached_property
    def candidate(self) -> Candidate:
        added = sum(
            len(x.saved & Ranges((ADDED_FROM + x.rereads.parts.added, ADDED_FROM + MOST_ADDED)))
            for x in self.accounts.values()
            if x.rereads.added
        )
        figures = self.tokens_saved, self.seconds, self.saved, self.steps
        return Candidate(self.trained, *figures, added=added, same_as=self.same_as)

    def handover(self, history: History, has_diverged: bool = False) -> Handover:
        """Says what a job with these scores hands over, if this checkpoint is its last."""
        last = replace(self.candidate, number=self.number)
        return hand_over(history, last, has_diverged, self.apart)

    @property
    def apart(self) -> list[str]:
        return [x for x, own in self.turns.items() if own.is_apart(self.candidate.steps.get(x, 0))]

    @property
    def steps(self) -> dict[str, int]:
        return {client: len(account.saved) for client, account in self.accounts.items()}

    @cached_property
    def saved(self) -> int:
        return sum(len(account.saved) for account in self.accounts.values())


def number(per_epoch: int, epoch: int, index: int) -> int:
    if epoch > ROUND_EPOCHS:
        return ROUNDS_FROM + (epoch - ROUND_EPOCHS) * MOST_IN_ROUND + index
    if index < per_epoch:
        return epoch * per_epoch + index
    return ADDED_FROM + epoch * MOST_ADDED + index - per_epoch


def place(per_epoch: int, seq: int) -> tuple[int, int]:
    """Returns a micro-batch's epoch and index."""
    if seq < ADDED_FROM:
        return divmod(seq, per_epoch)
    if is_round(seq):
        round_, index = divmod(seq - ROUNDS_FROM, MOST_IN_ROUND)
        return ROUND_EPOCHS + round_, index
    epoch, index = divmod(seq - ADDED_FROM, MOST_ADDED)
    return epoch, per_epoch + index


def chat_epoch(per_epoch: int, chat_epochs: int, seq: int) -> int | None:
    """Numbers its pass over the chats, within which no text comes twice. None if it is unknown."""
    epoch, index = place(per_epoch, seq)
    if is_round(seq):
        return None
    if index >= per_epoch:  # each added part has passes of its own
        return epoch if chat_epochs == 1 else None
    return epoch * chat_epochs + ((index + 1) * chat_epochs - 1) // per_epoch


def all_numbers(per_epoch: int, added: int, epochs: int) -> Ranges:
    starts = range(ADDED_FROM, ADDED_FROM + epochs * MOST_ADDED, MOST_ADDED) if added else ()
    first = Ranges.below(min(per_epoch * epochs, ADDED_FROM - 1))
    return Ranges((*first.edges, *(edge for start in starts for edge in (start, start + added))))


def is_round(seq: int) -> bool:
    return seq >= ROUNDS_FROM


def is_new(applied: Ranges, offered: Ranges) -> bool:
    """Enforces *once*: a block takes in only micro-batches that it has never taken in."""
    return not (applied & offered).edges


def unsent(account: Account, epochs: int) -> Ranges:
    """Enforces *complete*: what is not in both blocks, retired or withdrawn is sent again."""
    return account.due(1 if account.rereads.pending else epochs) - account.saved - account.retired


def unsent_in(account: Account, round_: Ranges) -> Ranges:
    """A round's numbers are sent as any others are, but only while it is open."""
    return round_ - account.saved - account.retired


def count_unsent(account: Account, epochs: int) -> int:
    return account.due_but(account.saved | account.retired, epochs)


def is_fresh(computed_at: int, applied_at: int, bound: int) -> bool:
    """Enforces *fresh*, for the versions of either block and for merges."""
    return 0 <= applied_at - computed_at <= bound


def oldest_before_merge(bound: int) -> int:
    """Returns the age in merges at which a micro-batch holds up the next.

    The rest is for checkpoints.
    """
    return bound - bound // 3


def has_server_half(server_set: Ranges, offered: Ranges) -> bool:
    """Keeps a client's half out of a checkpoint that lacks the server's half."""
    return not (offered - server_set).edges
