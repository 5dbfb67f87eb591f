"""The ledger: which micro-batches each block has taken in, and what a checkpoint records.

A micro-batch is (client, seq), where seq = epoch * per_epoch + index.
"""

from msgspec import Struct, field

from splitlap.protocol.evaluation import History
from splitlap.protocol.ranges import Ranges


class Account(Struct, frozen=True):
    digest: str  # of the client's snapshot, so that edited files cannot shift the numbers
    per_epoch: int
    server_set: Ranges = Ranges()
    client_set: Ranges = Ranges()

    @property
    def saved(self) -> Ranges:
        return self.server_set & self.client_set


class Record(Struct, frozen=True, kw_only=True):
    """Everything in a checkpoint but the tensors."""

    number: int = 0
    generation: int = 0
    version: int = 0
    merges: int = 0
    tokens_saved: int = 0
    seconds: float = 0
    accounts: dict[str, Account] = {}
    merged: dict[str, Ranges] = {}  # the contributions that this checkpoint took in
    absent_seconds: dict[str, float] = {}
    history: History = field(default_factory=History)

    @property
    def saved(self) -> int:
        return sum(len(account.saved) for account in self.accounts.values())


def is_new(applied: Ranges, offered: Ranges) -> bool:
    """Enforces *once*: a block takes in only micro-batches that it has never taken in."""
    return not (applied & offered).edges


def unsent(account: Account, epochs: int, held_locally: Ranges) -> Ranges:
    """Enforces *complete*: what is neither saved nor on its way to being saved is sent again."""
    return Ranges.below(account.per_epoch * epochs) - account.saved - held_locally


def is_fresh(computed_at: int, applied_at: int, bound: int) -> bool:
    """Enforces *fresh*, for the versions of either block and for merges."""
    return 0 <= applied_at - computed_at <= bound


def has_server_half(server_set: Ranges, offered: Ranges) -> bool:
    """Keeps a client's half out of a checkpoint that lacks the server's half."""
    return not (offered - server_set).edges
