"""The ledger of a version that no cut has saved, so that a lost server need not undo it.

With each step the servers tell each other whose gradients are in it. The leader of the next
generation commits its newest whole version as a checkpoint that merges nothing.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from splitlap.protocol.ledger import Account, Record

Halves = dict[str, Account]  # only the server sets count


def with_halves(accounts: Halves, parts: Iterable[Halves]) -> Halves:
    accounts = dict(accounts)
    for part in parts:
        for client, new in part.items():
            known = accounts.get(client, new)
            accounts[client] = replace(known, server_set=known.server_set | new.server_set)
    return accounts


def salvage(
    newest: Record, number: int, generation: int, version: int, halves: Halves
) -> Record | None:
    """`halves` has all that `generation` applied before `version`. None if it is all saved."""
    if not newest.number:
        return None  # the base model's score is in no checkpoint yet, and would be lost
    accounts = with_halves(newest.accounts, [halves])
    if version <= newest.version or accounts == newest.accounts:
        return None
    return replace(
        newest, number=number, generation=generation, version=version, accounts=accounts, merged={}
    )
