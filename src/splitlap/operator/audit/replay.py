"""Replays the clients' ledgers along the checkpoints, one checkpoint at a time.

A checkpoint at version V adds its generation's server gradients from before V, and the
contributions to its merges. A generation's first also adds those of the salvage that it began from.
This shares no rule with `protocol/`, so that a broken rule cannot excuse itself.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from math import inf

from splitlap.operator.audit.history import Chain, Checkpoint, History, Salvage
from splitlap.operator.audit.logs import BEGINNING, Life
from splitlap.operator.audit.report import listed, named
from splitlap.operator.audit.spool import Cursor, Row
from splitlap.protocol.ranges import Ranges


@dataclass(frozen=True)
class Ledger:
    """One client's two sets at a checkpoint. Where lines are missing, the true sets are larger."""

    server: Ranges = field(default_factory=Ranges)
    client: Ranges = field(default_factory=Ranges)
    server_exact: bool = True
    client_exact: bool = True


UNKNOWN = Ledger(server_exact=False, client_exact=False)


def _inexact(ledger: Ledger) -> Ledger:
    return Ledger(ledger.server, ledger.client, False, False)


class Replay:
    def __init__(self, history: History) -> None:
        self.history, self.evidence, self.report = history, history.evidence, history.report
        self._clients = sorted(self.evidence.clients | self.evidence.per_epoch.keys())
        self._unseen: set[str] = set()  # clients with a merged contribution that no log has
        self._wanted = sorted({x.salvage for x in history.chains.values() if x.salvage})
        # At each of those: the ledgers, and the client block's sets by the servers' logs.
        self._salvaged: dict[Salvage, tuple[dict[str, Ledger], dict[str, Ranges]]] = {}
        self._lives: dict[int, list[Life]] = defaultdict(list)  # by the checkpoint they resumed
        for life in self.evidence.lives:
            if not life.in_doubt:
                self._lives[life.checkpoint or 0].append(life)

    def check(self) -> None:
        # A trip's number depends on an epoch's length, which only a kept checkpoint has.
        sized, chains = self.evidence.per_epoch, self.history.chains.values()
        starts = {0: {client: Ledger(server_exact=client in sized) for client in self._clients}}
        last_use = {chain.start: chain.number for chain in chains}
        for chain in chains:
            start = starts.get(BEGINNING if chain.start is None else chain.start, {})
            folded: dict[str, Ranges] = {}
            if chain.salvage:
                start, folded = self._salvaged.get(chain.salvage, ({}, {}))
            ledgers = dict.fromkeys(self._clients, UNKNOWN) | start
            folded = {client: ledger.client for client, ledger in ledgers.items()} | folded
            for checkpoint in self._follow(chain, ledgers, folded):
                if checkpoint.number in last_use:
                    starts[checkpoint.number] = dict(ledgers)
            starts = {at: x for at, x in starts.items() if last_use.get(at, 0) > chain.number}
        if self.history.checkpoints and (unsized := self.evidence.clients - sized.keys()):
            names = listed(unsized)
            self.report.pass_over(f"The halves of the steps of {names}: no checkpoint has them.")
        if self._unseen:
            names = listed(self._unseen)
            self.report.pass_over(f"Some of the own updates of {names}: no log has them.")

    def _follow(
        self, chain: Chain, ledgers: dict[str, Ledger], folded: dict[str, Ranges]
    ) -> Iterator[Checkpoint]:
        """Brings `ledgers` to each of the chain's checkpoints in turn, and checks them there."""
        applies, folds = (Cursor(self.evidence.spool, x, chain.number) for x in ("apply", "fold"))
        previous, has_folds = BEGINNING, bool(chain.salvage) or not folds.is_empty
        for checkpoint in chain.checkpoints:
            self._apply(chain, applies.below(checkpoint.version), ledgers)
            if checkpoint.merges is not None:
                self._fold(folds.below(checkpoint.merges + 1), folded)
            is_logged = self.history.has_every_line(chain, previous, checkpoint.number)
            merged = self.history.merged(checkpoint)
            for client, ledger in ledgers.items():
                known = ledger if is_logged else _inexact(ledger)
                ledgers[client] = self._merge(
                    client, chain, checkpoint, known, merged, folded[client], has_folds
                )
            self._check_count(checkpoint, ledgers)
            if (stated := self.history.stated_ledgers(checkpoint)) is not None:
                for client in self._clients if checkpoint.record else self.evidence.per_epoch:
                    kept = Ledger(*stated.get(client, (Ranges(), Ranges())))
                    self._compare(client, checkpoint.number, kept, ledgers[client])
                    ledgers[client] = kept
                    if checkpoint.merges is not None:  # or its own folds are yet to be read
                        folded[client] |= kept.client
            self._check_lives(checkpoint, ledgers)
            previous = checkpoint.number
            yield checkpoint
        for salvage in (each for each in self._wanted if each.generation == chain.number):
            self._apply(chain, applies.below(salvage.version), ledgers)
            self._fold(folds.below(salvage.merges + 1), folded)
            is_logged = self.history.reaches(chain, salvage)
            there = {x: own if is_logged else _inexact(own) for x, own in ledgers.items()}
            self._salvaged[salvage] = there, dict(folded)
        self._apply(chain, applies.below(inf), ledgers)  # work that was never saved
        self._fold(folds.below(inf), folded)

    def _apply(
        self, chain: Chain, rows: Iterator[tuple[int, Row]], ledgers: dict[str, Ledger]
    ) -> None:
        applied: dict[str, list[int]] = defaultdict(list)
        for _, (client, seq) in rows:
            applied[client].append(seq)
        for client, seqs in applied.items():
            distinct, ledger = Ranges.of(seqs), ledgers[client]
            again = distinct & ledger.server
            if len(distinct) < len(seqs):
                again |= Ranges.of(seq for seq, count in Counter(seqs).items() if count > 1)
            if again.edges:
                self._twice(
                    f"{named(again)} of {client} joined the server block a second time "
                    f"in generation {chain.number}"
                )
            ledgers[client] = replace(ledger, server=ledger.server | distinct)

    def _fold(self, rows: Iterator[tuple[int, Row]], folded: dict[str, Ranges]) -> None:
        """`folded` is each client's set in the client block, by the servers' logs."""
        for merge, (client, edges) in rows:
            seqs = Ranges(tuple(edges))
            if (again := seqs & folded[client]).edges:
                self._twice(f"merge {merge} took {named(again)} of {client} a second time")
            folded[client] |= seqs

    def _check_count(self, checkpoint: Checkpoint, ledgers: dict[str, Ledger]) -> None:
        saved = sum(len(ledger.client) for ledger in ledgers.values())
        if checkpoint.saved not in (None, saved) and all(x.client_exact for x in ledgers.values()):
            self._unsaved(
                f"checkpoint {checkpoint.number} counts {checkpoint.saved} saved steps, "
                f"but its merges add up to {saved}"
            )

    def _check_lives(self, checkpoint: Checkpoint, ledgers: dict[str, Ledger]) -> None:
        for life in self._lives.get(checkpoint.number, ()):
            if checkpoint.generation > life.generation:
                continue  # another of that number, which a restore gave up
            if (again := life.applied & ledgers.get(life.client, UNKNOWN).client).edges:
                self._twice(f"{life.node} applied {named(again)} to a block that already had it")

    def _merge(
        self,
        client: str,
        chain: Chain,
        checkpoint: Checkpoint,
        ledger: Ledger,
        merged: Mapping[str, Ranges] | None,
        folded: Ranges,
        has_folds: bool,
    ) -> Ledger:
        by_folds = None
        if ledger.client_exact and checkpoint.merges is not None:
            by_folds = folded - ledger.client
        seqs = by_folds if merged is None else merged.get(client, Ranges())
        if seqs is None:
            self.report.pass_over(
                f"Which contributions checkpoint {checkpoint.number} merged: no log has its commit."
            )
            return replace(ledger, client_exact=False)
        where = f"checkpoint {checkpoint.number} merged"
        if (again := seqs & ledger.client).edges:
            self._twice(f"{where} {named(again)} of {client} a second time")
        if (alone := seqs - ledger.server).edges and ledger.server_exact:
            self._unsaved(f"{where} {named(alone)} of {client} without the server's half")
        offered, base = self.evidence.offers.get(
            (client, chain.number, checkpoint.number), (None, None)
        )
        if has_folds and by_folds is not None:
            offered = by_folds
        elif not seqs.edges:
            return ledger
        if offered is None:
            self._unseen.add(client)
        elif offered != seqs:
            self._unsaved(f"{where} {named(seqs)} of {client}, which offered {named(offered)}")
        elif base is not None and checkpoint.merges is not None:
            age = checkpoint.merges - 1 - base
            if age > chain.bound:
                message = f"{where} {client}'s contribution at an age of {age}."
                self.report.violate("fresh", message)
        return replace(ledger, client=ledger.client | seqs)

    def _compare(self, client: str, number: int, kept: Ledger, ledger: Ledger) -> None:
        """The checkpoint's own ledger must be what the logs add up to."""
        where = f"the ledger of checkpoint {number}"
        for side, in_record, in_logs, exact in (
            ("server", kept.server, ledger.server, ledger.server_exact),
            ("client", kept.client, ledger.client, ledger.client_exact),
        ):
            if (forgotten := in_logs - in_record).edges:
                self._twice(f"{where} omits {named(forgotten)} of {client}, in the {side} block")
            if (unlogged := in_record - in_logs).edges and exact:
                self._unsaved(f"{where} has {named(unlogged)} of {client}, not in the {side} block")
            elif unlogged.edges:
                self.report.counts["unlogged"] += len(unlogged)
        if (alone := kept.client - kept.server).edges:
            self._unsaved(f"{where} has only the client's half of {named(alone)} of {client}")

    def _twice(self, what: str) -> None:
        self.report.violate("once", f"{what}.")

    def _unsaved(self, what: str) -> None:
        self.report.violate("saved", f"{what}.")
