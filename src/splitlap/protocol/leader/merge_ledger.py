"""Gathers what each merge changes in the ledger, so that every server can be told of it."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from splitlap.protocol import tier_messages as t
from splitlap.protocol.ledger import Account
from splitlap.protocol.shifts import Shifts


class MergeLedger:
    def __init__(self, servers: Sequence[str], accounts: Mapping[str, Account]) -> None:
        self._servers = servers
        self._told = dict(accounts)  # the directory's, at the last merge
        self._shifts: tuple[Shifts, Shifts] | None = None
        self._closing: t.Merged | None = None
        self._awaited: set[str] = set()

    def close(self, merged: t.Merged, accounts: Mapping[str, Account]) -> None:
        """Begins a merge's message, with the directory's accounts that are new since the last."""
        told, self._told = self._told, dict(accounts)
        changed = {name: each for name, each in accounts.items() if each is not told.get(name)}
        shifts = None if merged.shifts == self._shifts else merged.shifts
        self._closing = replace(merged, accounts=changed, shifts=shifts, lines={})
        self._shifts, self._awaited = merged.shifts, set(self._servers)

    def note(self, server: str, accounts: Mapping[str, Account]) -> None:
        """Adds what a server reports, up to its answer to the close."""
        if self._closing and server in self._awaited:
            self._closing.accounts.update(accounts)

    def closed(self, server: str, answer: t.Closed) -> t.Merged | None:
        """Takes a server's answer to a close, and returns the message once all have answered."""
        if not (self._closing and server in self._awaited):
            return None
        self.note(server, answer.changed)
        self._closing.lines[server] = answer.lines
        tokens = self._closing.tokens + answer.tally.folded_tokens
        self._closing = replace(self._closing, tokens=tokens)
        self._awaited.remove(server)
        return None if self._awaited else self._closing
