"""Gathers what each merge changes in the ledger, so that every server can be told of it."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from splitlap.protocol import tier_messages as t
from splitlap.protocol.ledger import Account
from splitlap.protocol.turns import Turns


class MergeLedger:
    def __init__(self, servers: Sequence[str], accounts: Mapping[str, Account]) -> None:
        self._servers = servers
        self._told = dict(accounts)  # the directory's, at the last merge
        self._turns: dict[str, Turns] = {}
        self._closing: t.Merged | None = None
        self._awaited: set[str] = set()

    def close(self, merged: t.Merged, accounts: Mapping[str, Account]) -> None:
        """Begins a merge's message, with the directory's accounts that are new since the last."""
        told, self._told = self._told, dict(accounts)
        changed = {name: each for name, each in accounts.items() if each is not told.get(name)}
        turns = {name: x for name, x in merged.turns.items() if x != self._turns.get(name)}
        self._closing = replace(merged, accounts=changed, turns=turns, lines={})
        self._turns, self._awaited = merged.turns, set(self._servers)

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
