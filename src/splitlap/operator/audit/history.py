"""Rebuilds the checkpoints from the logs: each generation starts from one and commits a chain."""

from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import islice
from typing import NamedTuple

from splitlap.operator.audit.logs import BEGINNING, Block, Event, Evidence, Generation, Life
from splitlap.operator.audit.report import Report, listed
from splitlap.protocol.ledger import Record
from splitlap.protocol.ranges import Ranges


@dataclass
class Checkpoint:
    number: int
    generation: int
    version: int
    merges: int | None = None
    saved: int | None = None
    record: Record | None = None


class Salvage(NamedTuple):
    """A merge that no checkpoint has, and from which a later generation went on."""

    generation: int
    version: int
    merges: int


@dataclass
class Chain:
    """One generation."""

    number: int
    start: int | None  # None if no log has its beginning
    bound: int
    whole: bool  # no line of any of its servers is missing
    has_leader: bool = False  # nor of its leader
    members: Sequence[str] = ()  # empty if no log names them
    salvage: Salvage | None = None  # that it began from, which is later than `start`
    checkpoints: list[Checkpoint] = field(default_factory=list)


class History:
    def __init__(
        self, evidence: Evidence, records: Iterable[Record], bound: int, report: Report
    ) -> None:
        self.evidence, self.report = evidence, report
        self.checkpoints: dict[int, Checkpoint] = {}
        self.chains: dict[int, Chain] = {}
        self._gone_back_to: Collection[int] = ()
        self._gather_commits(records)
        last = max(evidence.generations, default=0)
        for number in filter(last.__gt__, evidence.replaced_generations):
            evidence.generations.setdefault(number, Generation())  # as if its logs were gone
        for number in sorted(evidence.generations):
            self._add_chain(number, bound)
            self._add_base_of_salvage(self.chains[number])
        for _, checkpoint in sorted(self.checkpoints.items()):
            self.chains[checkpoint.generation].checkpoints.append(checkpoint)
        for chain in self.chains.values():
            self._note_lost_tails(chain)
            if chain.salvage and chain.checkpoints:
                self._note_short_logs(chain.salvage)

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
        for life in self.evidence.lives:
            if not life.in_doubt:
                self._check_resume(life)

    def has_every_line(self, chain: Chain, after: int, until: int) -> bool:
        """Whether all the servers' logs are unbroken between these two checkpoints."""
        logged = self.evidence.generations[chain.number]

        def has_them(server: str) -> bool:
            if server in logged.resumes and server not in self.evidence.holed:
                return True
            spans = () if server in self.evidence.filled else logged.spans.get(server, ())
            return any(first <= after and until <= last for first, last in spans)

        return bool(chain.members) and all(map(has_them, chain.members))

    def reaches(self, chain: Chain, salvage: Salvage) -> bool:
        """Whether all the servers' logs reach that merge, with the lines that others kept."""
        logged, holed = self.evidence.generations[chain.number], self.evidence.holed
        whole = {name for name in logged.resumes if (name, salvage.version) in logged.salvaged}
        return bool(chain.members) and whole - holed >= set(chain.members)

    def merged(self, checkpoint: Checkpoint) -> Mapping[str, Ranges] | None:
        """What it added to the client block. None if its leader died before logging that."""
        return checkpoint.record.merged if checkpoint.record else self._logged_merged(checkpoint)

    def stated_ledgers(self, checkpoint: Checkpoint) -> dict[str, tuple[Ranges, Ranges]] | None:
        """Each client's server and client sets, if the checkpoint is kept or a log has them."""
        if record := checkpoint.record:
            return {name: (x.server_set, x.client_set) for name, x in record.accounts.items()}
        stated = self.evidence.spool.get("ledger", checkpoint.generation, checkpoint.number)
        version, sets = stated or (None, None)
        # A salvage of release 0.4.0 took the number of a cut that was never committed.
        if sets is None or version not in (None, checkpoint.version):
            return None
        return {name: (Ranges(tuple(a)), Ranges(tuple(b))) for name, (a, b) in sets.items()}

    def _logged_merged(self, checkpoint: Checkpoint) -> dict[str, Ranges] | None:
        merged = self.evidence.spool.get("merged", checkpoint.generation, checkpoint.number)
        return None if merged is None else {name: Ranges(tuple(x)) for name, x in merged.items()}

    def _gather_commits(self, records: Iterable[Record]) -> None:
        for generation, logged in self.evidence.generations.items():
            for line in logged.commits:
                number = line["checkpoint"]
                if number in self.checkpoints:
                    self._unsaved(f"checkpoint {number} was committed twice")
                self.checkpoints[number] = Checkpoint(
                    number, generation, line["version"], line.get("merges"), line["saved"]
                )
        for record in records:
            facts = record.generation, record.version
            known = self.checkpoints.get(record.number)
            if known and (
                (known.generation, known.version) != facts
                or self._logged_merged(known) != record.merged
            ):
                self._unsaved(f"checkpoint {record.number} is not what its commit line says")
            self.checkpoints[record.number] = Checkpoint(
                record.number, *facts, record.merges, known.saved if known else None, record
            )
            self.evidence.generations.setdefault(record.generation, Generation())

    def _add_chain(self, number: int, bound: int) -> None:
        resumes = self.evidence.generations[number].resumes
        if not resumes:
            line = self.evidence.generations[number].restated
            self.chains[number] = Chain(
                number, None, line.get("bound", bound), False, members=line.get("members", ())
            )
            return
        if len({(x["checkpoint"], x["version"], _salvage(x)) for x in resumes.values()}) > 1:
            self._unsaved(f"the servers of generation {number} resumed from different steps")
        line = next(iter(resumes.values()))
        start, members = line["checkpoint"], line.get("members", resumes)
        whole = [name in resumes and name not in self.evidence.partial for name in members]
        if start and start not in self.checkpoints:
            # Its leader died between the commit and the line, or the line has been rotated away.
            earlier = (chain for chain in reversed(self.chains.values()))
            parent = next((c for c in earlier if c.start is None or c.start < start), None)
            if (parent := self._last_at_barrier(start) or parent) is not None:
                self.checkpoints[start] = Checkpoint(
                    start, parent.number, line["version"], merges=line.get("merges")
                )
        elif line["version"] != (self.checkpoints[start].version if start else 0):
            self._unsaved(f"generation {number} resumed checkpoint {start} at another version")
        logged = all(whole), all(whole[:1]), list(members)
        self.chains[number] = Chain(
            number, start, line.get("bound", bound), *logged, _salvage(line)
        )

    def _last_at_barrier(self, checkpoint: int) -> Chain | None:
        """Returns the last logged generation, if each of its servers' logs ends with that cut.

        A server syncs its log at a cut, so a generation that a power loss took had made none.
        """
        chain = next((x for x in reversed(self.chains.values()) if x.start is not None), None)
        if not (chain and chain.whole):
            return None
        spans = self.evidence.generations[chain.number].spans
        have_barrier = all(x in spans and spans[x][-1][1] == checkpoint for x in chain.members)
        return chain if have_barrier else None

    def _add_base_of_salvage(self, chain: Chain) -> None:
        """Adds the checkpoint before a salvage that release 0.4.0 committed, if it has no line."""
        for line in self.evidence.generations[chain.number].commits:
            if "base" in line and chain.start is not None:
                number, version, merges = line["base"]
                if number > chain.start and number not in self.checkpoints:
                    self.checkpoints[number] = Checkpoint(number, chain.number, version, merges)

    def _note_lost_tails(self, chain: Chain) -> None:
        """A server syncs its log at each cut, so one without the last has come back from a copy."""
        logged, last = self.evidence.generations[chain.number], chain.checkpoints[-1:]
        cutting = {name for name, line in logged.resumes.items() if line.get("logs_cuts")}
        rotated = (logged.unended.keys() & self.evidence.partial) - logged.resumes.keys()
        for name in cutting | rotated:
            reached = max((end for _, end in logged.spans.get(name, ())), default=BEGINNING)
            if last and reached < last[0].number:
                self.evidence.note_hole(name)
                chain.whole = False
                chain.has_leader &= name not in chain.members[:1]

    def _note_short_logs(self, salvage: Salvage) -> None:
        """Saved work came by way of that merge, so its generation's logs should all reach it."""
        logged = self.evidence.generations.get(salvage.generation, Generation())
        for name in logged.resumes:
            if (name, salvage.version) not in logged.salvaged:
                self.evidence.note_hole(name)

    def _blocks(self) -> Iterator[tuple[Block, dict[str, str], list[tuple[str, Life]]]]:
        """Each shared block, with the servers that sent it by digest, and those who adopted it.

        It may have several digests, since processors may round the news differently.
        """
        spool = self.evidence.spool
        for made_in in spool.generations("block"):
            for merges, rows in spool.groups("block", made_in):
                for form in sorted({row[:2] for row in rows}):
                    seen = [row[2:] for row in rows if row[:2] == form]
                    sent = {digest: by for digest, by in seen if isinstance(by, str)}
                    adopted = [
                        (x, self.evidence.lives[by]) for x, by in seen if isinstance(by, int)
                    ]
                    yield Block(made_in, merges, *form), sent, adopted

    def _doubt_lives(self) -> None:
        """A restore uses numbers again, so an office's log may have two generations of one number.

        It is known to be in the servers' once it holds a block that they made.
        """
        breaks = [*self._breaks, *(each.generation + 1 for each in self.evidence.restores)]
        joined, doubted = Counter[str](), set()
        last = {life.last_block for life in self.evidence.lives}
        blocks = self._blocks() if breaks and last else ()
        made = {(block, x) for block, sent, _ in blocks for x in sent if (block, x) in last}
        for life in self.evidence.lives:
            if life.last_block in made:
                joined[life.node] = max(joined[life.node], life.last_made_in)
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
        for block, shared, lives in self._blocks() if self.evidence.lives else ():
            if not (adopted := {x: life.node for x, life in lives if not life.in_doubt}):
                continue
            sent = shared or dict(islice(adopted.items(), 1))
            known, witness = next(iter(sent.items()))
            for digest in adopted.keys() - sent.keys():
                message = f"{block.name} has two shared blocks: {witness} logged {known}"
                self._unsaved(f"{message}, and {adopted[digest]} {digest}")

    def _check_resume(self, life: Life) -> None:
        chain = self.chains.get(life.generation)
        if life.checkpoint is None or chain is None or not chain.whole:
            return
        if self._may_be_unlogged(chain, life.checkpoint):
            return
        checkpoint = self.checkpoints.get(life.checkpoint)
        if life.checkpoint != chain.start and not (
            checkpoint and checkpoint.generation == chain.number
        ):
            self._unsaved(
                f"{life.node} resumed from checkpoint {life.checkpoint}, "
                f"which is none of generation {chain.number}"
            )

    def _may_be_unlogged(self, chain: Chain, number: int) -> bool:
        """Whether its servers cut that checkpoint, and their logs then skip a generation.

        A power loss takes every line since the last cut, with any that would show the commit.
        """
        following = self.chains.get(chain.number + 1)
        if (following and following.start is not None) or chain.number == max(self.chains):
            return False
        spans = self.evidence.generations[chain.number].spans.values()
        return any(
            max(first, chain.start or 0) <= number <= last for x in spans for first, last in x
        )

    def _unsaved(self, what: str) -> None:
        self.report.violate("saved", f"{what}.")


def _salvage(resume: Event) -> Salvage | None:
    if "salvaged_from" not in resume:
        return None
    return Salvage(*(resume[f"salvaged_{name}"] for name in ("from", "version", "merges")))
