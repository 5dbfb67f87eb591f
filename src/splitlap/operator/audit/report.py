"""What an audit found, and what it could not look at."""

from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import Literal, get_args

from splitlap.protocol.ranges import Ranges
from splitlap.text import counted, first_few, printable

Promise = Literal["once", "fresh", "saved", "private", "accepted", "complete"]
EXAMPLES = 10  # for each promise
RANGES_NAMED = 5
NAMES_LISTED = 10


@dataclass(frozen=True)
class Violation:
    promise: Promise
    message: str


@dataclass
class Report:
    violations: list[Violation] = field(default_factory=list)  # the first few of each promise
    unchecked: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    totals: Counter[Promise] = field(default_factory=Counter)
    has_gaps: bool = False  # some log is absent or partial

    @property
    def broken(self) -> set[Promise]:
        return set(self.totals)

    def violate(self, promise: Promise, message: str) -> None:
        self.totals[promise] += 1
        if self.totals[promise] <= EXAMPLES:
            self.violations.append(Violation(promise, message))

    def pass_over(self, what: str) -> None:
        if what not in self.unchecked:
            self.unchecked.append(what)

    def describe(self) -> str:
        counts = self.counts
        lines = [
            f"{counted(counts['events'], 'event')} in {counted(counts['logs'], 'log')}: "
            f"{counted(counts['generations'], 'generation')}, "
            f"{counted(counts['checkpoints'], 'checkpoint')}, "
            f"{counts['saved']:,} micro-batches saved.",
            "",
        ]
        for promise in get_args(Promise):
            if total := self.totals[promise]:
                lines.append(f"{promise:9} VIOLATED ({total:,})")
                lines += [f"  {v.message}" for v in self.violations if v.promise == promise]
            else:
                lines.append(f"{promise:9} {self._evidence(promise)}")
        if self.unchecked:
            lines += ["", "Not checked:", *(f"  {what}" for what in self.unchecked)]
        # Names come from the logs, and must not be able to steer a terminal.
        return "\n".join(map(printable, lines))

    def _evidence(self, promise: Promise) -> str:
        counts = self.counts
        if promise == "complete" and not counts["complete"]:
            return "not checked: the job has not ended as complete"
        endings = ("apply", "replay", "stale", "abandoned", "invalid", "rolled_back", "died")
        words = {"apply": "applied", "replay": "replayed", "died": "lost with their server"}
        ended = [f"{counts[e]:,} {words.get(e, e.replace('_', ' '))}" for e in endings if counts[e]]
        anchors = f", with {counted(counts['anchor'], 'anchor')}" if counts["anchor"] else ""
        evidence = {
            "once": f"{counts['apply']:,} server and {counts['client apply']:,} client gradients"
            + (f", and {counted(counts['sums'], 'sum')} added up" if counts["sums"] else ""),
            "fresh": f"the oldest applied gradient was {counts['oldest']} versions old{anchors}",
            "saved": "each saved step has both halves, and each resume is from a commit",
            "private": "the logs hold only names, counts and reasons",
            "accepted": f"{counts['accept']:,} accepted = {' + '.join(ended) or 0}",
            "complete": f"all the data of {counts['complete']:,} clients is saved or retired"
            + (f", but for {counts['withdrawn']:,} withdrawn" if counts["withdrawn"] else ""),
        }
        limited = self.has_gaps and promise != "complete"  # which the newest ledger shows alone
        where = " in the events here" if limited else ""
        if (
            promise in ("once", "fresh", "saved", "private")
            and counts["checked"] < counts["offices"]
        ):
            seen = f"and at {counts['checked']:,} of {counted(counts['offices'], 'office')}"
            where = f"{where or ' at the servers'} {seen if counts['checked'] else 'only'}"
        return f"held{where}: {evidence[promise]}"


def listed(names: Collection[str]) -> str:
    return first_few(sorted(names), NAMES_LISTED)


def named(seqs: Ranges) -> str:
    """Such as `micro-batches 3, 7-12`."""
    pairs = list(zip(seqs.edges[::2], seqs.edges[1::2], strict=True))
    parts = [f"{a}" if b == a + 1 else f"{a}-{b - 1}" for a, b in pairs[:RANGES_NAMED]]
    noun = "micro-batch" if len(seqs) == 1 else "micro-batches"
    return f"{noun} {', '.join(parts)}{', ...' * (len(pairs) > RANGES_NAMED)}"
