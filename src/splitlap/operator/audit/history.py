"""Rebuilds the checkpoints from the logs, and replays each client's ledger along them.

Each generation starts from a checkpoint and commits a chain of them. A checkpoint at version V adds
its generation's server gradients from before V, and the contributions to its merges.
This shares no rule with `protocol/`, so that a broken rule cannot excuse itself.
"""

from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field, replace
from itertools import islice
from operator import itemgetter

from splitlap.operator.audit.logs import Applied, Evidence, Generation, Life
from splitlap.operator.audit.report import Report, listed, named
from splitlap.protocol.ledger import Record
from splitlap.protocol.ranges import Ranges


@dataclass
class Checkpoint:
    number: int
    generation: int
    version: int
    merged: Mapping[str, Ranges] | None = None  # None if its leader died before logging it
    merges: int | None = None
    saved: int | None = None
    record: Record | None = None


@dataclass
class Chain:
    """One generation."""

    number: int
    start: int | None  # None if no log has its beginning
    bound: int
    whole: bool  # no line of any of its servers is missing
    has_leader: bool = False  # nor of its leader
    checkpoints: list[Checkpoint] = field(default_factory=list)


@dataclass(frozen=True)
class Ledger:
    """One client's two sets at a checkpoint. Where lines are missing, the true sets are larger."""

    server: Ranges = field(default_factory=Ranges)
    client: Ranges = field(default_factory=Ranges)
    server_exact: bool = True
    client_exact: bool = True


UNKNOWN = Ledger(server_exact=False, client_exact=False)


class History:
    def __init__(
        self, evidence: Evidence, records: Iterable[Record], bound: int, report: Report
    ) -> None:
        self.evidence, self.report = evidence, report
        self.checkpoints: dict[int, Checkpoint] = {}
        self.chains: dict[int, Chain] = {}
        self._saved: Counter[int] = Counter()
        self._inexact: set[int] = set()
        self._unseen: set[str] = set()  # clients with a merged contribution that no log has
        self._gone_back_to: Collection[int] = ()
        self._gather_commits(records)
        last = max(evidence.generations, default=0)
        for number in filter(last.__gt__, evidence.replaced_generations):
            evidence.generations.setdefault(number, Generation())  # as if its logs were gone
        for number in sorted(evidence.generations):
            self._add_chain(number, bound)
        for _, checkpoint in sorted(self.checkpoints.items()):
            self.chains[checkpoint.generation].checkpoints.append(checkpoint)
        for chain in self.chains.values():
            self._note_lost_tails(chain)

    @property
    def has_every_leader(self) -> bool:
        return not self._breaks and all(chain.has_leader for chain in self.chains.values())

    @property
    def _breaks(self) -> list[int]:
        """The generations before which the servers' logs are gone, as they are after a restore."""
        logged = {number for number, chain in self.chains.items() if chain.start is not None}
        return sorted(number for number in logged if number > 1 and number - 1 not in logged)

    def check(self, final: int | None, gone_back_to: Collection[int] = ()) -> None:
        """`final` is the checkpoint from which the job would go on."""
        self._gone_back_to = gone_back_to
        self._doubt_lives()
        self._check_starts(final)
        self._check_blocks()
        lives: dict[str, list[Life]] = defaultdict(list)
        for life in self.evidence.lives:
            if not life.in_doubt:
                self._check_resume(life)
                lives[life.client].append(life)
        clients = {c for each in self.evidence.generations.values() for c in each.applied}
        clients |= {c for each in self.checkpoints.values() for c in each.merged or ()}
        for client in sorted(clients | self.evidence.per_epoch.keys()):
            self._replay(client, lives[client])
        if self.checkpoints and (unsized := clients - self.evidence.per_epoch.keys()):
            names = listed(unsized)
            self.report.pass_over(f"The halves of the steps of {names}: no checkpoint has them.")
        if self._unseen:
            names = listed(self._unseen)
            self.report.pass_over(f"Some of the own updates of {names}: no log has them.")
        for number, checkpoint in self.checkpoints.items():
            if number not in self._inexact and checkpoint.saved not in (None, self._saved[number]):
                self._unsaved(
                    f"checkpoint {number} counts {checkpoint.saved} saved steps, "
                    f"but its merges add up to {self._saved[number]}"
                )

    # The checkpoints.

    def _gather_commits(self, records: Iterable[Record]) -> None:
        for generation, logged in self.evidence.generations.items():
            for line in logged.commits:
                number = line["checkpoint"]
                if number in self.checkpoints:
                    self._unsaved(f"checkpoint {number} was committed twice")
                self.checkpoints[number] = Checkpoint(
                    number,
                    generation,
                    line["version"],
                    line["merged"],
                    line.get("merges"),
                    line["saved"],
                )
        for record in records:
            facts = record.generation, record.version, record.merged
            known = self.checkpoints.get(record.number)
            if known and (known.generation, known.version, known.merged) != facts:
                self._unsaved(f"checkpoint {record.number} is not what its commit line says")
            self.checkpoints[record.number] = Checkpoint(
                record.number, *facts, record.merges, known.saved if known else None, record
            )
            self.evidence.generations.setdefault(record.generation, Generation())

    def _add_chain(self, number: int, bound: int) -> None:
        resumes = self.evidence.generations[number].resumes
        if not resumes:
            self.chains[number] = Chain(number, None, bound, whole=False)
            return
        if len({(line["checkpoint"], line["version"]) for line in resumes.values()}) > 1:
            self._unsaved(f"the servers of generation {number} resumed from different steps")
        line = next(iter(resumes.values()))
        start, members = line["checkpoint"], line.get("members", resumes)
        whole = [name in resumes and name not in self.evidence.partial for name in members]
        if start and start not in self.checkpoints:
            # Its leader died between the commit and the line, or the line has been rotated away.
            earlier = (chain for chain in reversed(self.chains.values()))
            parent = next((c for c in earlier if c.start is None or c.start < start), None)
            if parent is not None:
                self.checkpoints[start] = Checkpoint(
                    start, parent.number, line["version"], merges=line.get("merges")
                )
        elif line["version"] != (self.checkpoints[start].version if start else 0):
            self._unsaved(f"generation {number} resumed checkpoint {start} at another version")
        self.chains[number] = Chain(
            number, start, line.get("bound", bound), all(whole), all(whole[:1])
        )

    def _note_lost_tails(self, chain: Chain) -> None:
        """A server syncs its log at each cut, so one without the last has come back from a copy."""
        logged, last = self.evidence.generations[chain.number], chain.checkpoints[-1:]
        for name, line in logged.resumes.items():
            if line.get("logs_cuts") and last and logged.cuts.get(name, 0) < last[0].number:
                self.evidence.partial.add(name)
                chain.whole = False
                chain.has_leader &= name != line["members"][0]

    def _doubt_lives(self) -> None:
        """A restore uses numbers again, so an office's log may have two generations of one number.

        It is known to be in the servers' once it holds a block that they made.
        """
        breaks = [*self._breaks, *(each.generation + 1 for each in self.evidence.restores)]
        joined, doubted = Counter[str](), set()
        for life in self.evidence.lives:
            if life.last_block:
                made_in, block, digest = life.last_block
                if digest in self.evidence.shared.get(block, ()):
                    joined[life.node] = max(joined[life.node], made_in)
            life.in_doubt = any(joined[life.node] < each <= life.generation for each in breaks)
            life.in_doubt |= self.evidence.is_past_a_restore(life.generation, life.checkpoint or 0)
            if life.in_doubt and life.applied.edges:
                doubted.add(life.node)
        if doubted:
            self.report.pass_over(
                f"Some steps of {listed(doubted)}: a restore may have given up their history."
            )

    def _check_starts(self, final: int | None) -> None:
        newest = 0
        for chain in self.chains.values():
            if chain.start is not None:
                self._check_start(f"generation {chain.number} began", chain.start, newest)
                newest = chain.start
            for checkpoint in chain.checkpoints:
                if checkpoint.number <= newest:
                    self._unsaved(f"checkpoint {checkpoint.number} came after {newest}")
                newest = checkpoint.number
        if final is not None:
            self._check_start("the job would go on", final, newest)

    def _check_start(self, what: str, start: int, newest: int) -> None:
        if start < newest and start in self._gone_back_to:
            self.report.pass_over(f"The steps that `recover` gave up after checkpoint {start}.")
        elif start < newest and not self._diverged(start, newest):
            self._unsaved(f"{what} from checkpoint {start}, although {newest} was committed")

    def _diverged(self, start: int, newest: int) -> bool:
        """The one reason to go back past a commit."""
        losses, checkpoint = self.evidence.losses, self.checkpoints.get(newest)
        if checkpoint and self.evidence.generations[checkpoint.generation].diverged:
            return True
        return {start, newest} <= losses.keys() and losses[newest] > losses[start]

    def _check_blocks(self) -> None:
        for block, lives in self.evidence.adopted.items():
            if not (adopted := {x: life.node for x, life in lives.items() if not life.in_doubt}):
                continue
            sent = self.evidence.shared.get(block) or dict(islice(adopted.items(), 1))
            known, witness = next(iter(sent.items()))
            for digest in adopted.keys() - sent.keys():
                message = f"{block[0]} has two shared blocks: {witness} logged {known}"
                self._unsaved(f"{message}, and {adopted[digest]} {digest}")

    def _check_resume(self, life: Life) -> None:
        chain = self.chains.get(life.generation)
        if life.checkpoint is None or chain is None or not chain.whole:
            return
        checkpoint = self.checkpoints.get(life.checkpoint)
        if life.checkpoint != chain.start and not (
            checkpoint and checkpoint.generation == chain.number
        ):
            self._unsaved(
                f"{life.node} resumed from checkpoint {life.checkpoint}, "
                f"which is none of generation {chain.number}"
            )

    # One client's ledger.

    def _replay(self, client: str, lives: list[Life]) -> None:
        # A trip's number depends on an epoch's length, which only a kept checkpoint has.
        ledgers = {0: Ledger(server_exact=client in self.evidence.per_epoch)}
        for chain in self.chains.values():
            ledger = UNKNOWN if chain.start is None else ledgers.get(chain.start, UNKNOWN)
            applied = self.evidence.generations[chain.number].applied.get(client, Applied())
            self._check_server_once(client, chain, ledger, applied)
            folded = self._folded(client, chain, ledger)
            joined = sorted(zip(applied.versions, applied.seqs, strict=True))
            taken = 0
            for checkpoint in chain.checkpoints:
                cut = bisect_left(joined, (checkpoint.version,))
                if cut > taken:
                    new = Ranges.of(seq for _, seq in joined[taken:cut])
                    ledger, taken = replace(ledger, server=ledger.server | new), cut
                if not chain.whole:
                    ledger = replace(ledger, server_exact=False, client_exact=False)
                ledger = self._merge(client, chain, checkpoint, ledger, folded)
                self._saved[checkpoint.number] += len(ledger.client)
                if not ledger.client_exact:
                    self._inexact.add(checkpoint.number)
                if checkpoint.record is not None:
                    ledger = self._compare(client, checkpoint.record, ledger)
                ledgers[checkpoint.number] = ledger
        for life in lives:
            resumed = self.checkpoints.get(life.checkpoint or 0)
            if resumed and resumed.generation > life.generation:
                continue  # another of that number, which a restore gave up
            again = life.applied & ledgers.get(life.checkpoint or 0, UNKNOWN).client
            if again.edges:
                self._twice(f"{life.node} applied {named(again)} to a block that already had it")

    def _check_server_once(
        self, client: str, chain: Chain, start: Ledger, applied: Applied
    ) -> None:
        distinct = Ranges.of(applied.seqs)
        again = distinct & start.server
        if len(distinct) < len(applied.seqs):
            again |= Ranges.of(seq for seq, count in Counter(applied.seqs).items() if count > 1)
        if again.edges:
            self._twice(
                f"{named(again)} of {client} joined the server block a second time "
                f"in generation {chain.number}"
            )

    def _folded(self, client: str, chain: Chain, start: Ledger) -> list[tuple[int, Ranges]]:
        """The client block's set after each merge that changed it, by the servers' logs."""
        sets = [(0, start.client)]
        folds = self.evidence.generations[chain.number].folds.get(client, [])
        for merge, seqs in sorted(folds, key=itemgetter(0)):
            if (again := seqs & sets[-1][1]).edges:
                self._twice(f"merge {merge} took {named(again)} of {client} a second time")
            sets.append((merge, sets[-1][1] | seqs))
        return sets

    def _merge(
        self,
        client: str,
        chain: Chain,
        checkpoint: Checkpoint,
        ledger: Ledger,
        folded: list[tuple[int, Ranges]],
    ) -> Ledger:
        by_folds = None
        if ledger.client_exact and checkpoint.merges is not None:
            last = bisect_right(folded, checkpoint.merges, key=itemgetter(0)) - 1
            by_folds = folded[last][1] - ledger.client
        seqs = by_folds if checkpoint.merged is None else checkpoint.merged.get(client, Ranges())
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
        if self.evidence.generations[chain.number].folds and by_folds is not None:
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

    def _compare(self, client: str, record: Record, ledger: Ledger) -> Ledger:
        """The checkpoint's own ledger must be what the logs add up to."""
        account = record.accounts.get(client)
        kept = Ledger(account.server_set, account.client_set) if account else Ledger()
        where = f"the ledger of checkpoint {record.number}"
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
        return kept

    def _twice(self, what: str) -> None:
        self.report.violate("once", f"{what}.")

    def _unsaved(self, what: str) -> None:
        self.report.violate("saved", f"{what}.")
