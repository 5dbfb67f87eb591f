"""The checks. They judge the symbolic weights and the traffic, and take no ledger on trust.

Symbols stand in for tensors. A block's weights are the micro-batches that have gone into them.
"""

from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from random import Random
from typing import Any, NamedTuple, Self, cast

from simulator.scenario import TOKENS, Scenario
from splitlap.job import Job
from splitlap.lab.plan.clock import Clock
from splitlap.protocol.effects import Log
from splitlap.protocol.ledger import Account, Record, Rereads, all_numbers, is_round
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.status import Status

Key = tuple[str, int]  # client and seq

MOST_EMPTY_CHECKPOINTS = 25
LONGEST_SECONDS_UNSAVED = 600
LONGEST_STALL_SECONDS = 20  # well short of the time after which a hung office is cut off


class Violation(AssertionError):
    def __init__(self, promise: str, evidence: str) -> None:
        super().__init__(f"{promise}: {evidence}")
        self.promise = promise


class Term(NamedTuple):
    """One micro-batch's gradient, and the weights that its first forward pass used."""

    key: Key
    version: int
    merges: int = 0


@dataclass(frozen=True)
class Checkpoint:
    record: Record = field(default_factory=Record)
    server: frozenset[Key] = frozenset()
    client: frozenset[Key] = frozenset()
    merges: int = 0
    missed: int = 0  # versions that its weights have had, and its optimizers' moments have not


@dataclass(frozen=True)
class Shared:
    """A version of the shared client block."""

    keys: frozenset[Key] = frozenset()
    merges: int = 0


class Symbol(bytes):
    """A payload. The cores pass it on as bytes, and the shells here read what it stands for."""

    terms: tuple[Term, ...] = ()
    shared = Shared()
    before: Shared | None = None  # for news, the block that it changes
    sound = True

    @classmethod
    def of(cls, *terms: Term, shared: Shared = shared, sound: bool = True, size: int = 1) -> Self:
        symbol = cls(b"t" * size)
        symbol.terms, symbol.shared, symbol.sound = terms, shared, sound
        return symbol


def read(payload: bytes | None) -> Symbol:
    return cast(Symbol, payload)


def require(holds: object, promise: str, evidence: str, *details: object) -> None:
    if not holds:
        raise Violation(promise, evidence.format(*details))


def _retired(checkpoint: Checkpoint) -> set[Key]:
    accounts = checkpoint.record.accounts
    return {(client, seq) for client, account in accounts.items() for seq in account.retired}


class Referee:
    def __init__(self, scenario: Scenario, clock: Clock) -> None:
        self.scenario, self.clock, self.train = scenario, clock, scenario.job.train
        self.events: dict[str, list[dict[str, Any]]] = {}
        self.counts: Counter[str] = Counter()
        self.jobs: dict[int, Job] = {}  # the settings in each checkpoint
        self.committed = {0: Checkpoint()}
        self.newest = self.committed[0]
        self.work = {each.name: each.per_epoch * self.train.epochs for each in scenario.offices}
        self.texts = {each.name: Account("digest", each.per_epoch) for each in scenario.offices}
        # Each office's text after each reread, by the digests that lead to it.
        self._versions = {(name, text.rereads.digests): text for name, text in self.texts.items()}
        self._welcomed: dict[str, tuple[int, Account]] = {}  # the last, with its generation
        self.gone: dict[str, str] = {}  # the offices that will not be back, and why
        self.dismissed: set[str] = set()  # which may be back all the same
        self.spoilt: set[Key] = set()  # micro-batches that were ever sent with a bad tensor
        self.longest_stall = 0.0
        self.accepted_at: dict[int, dict[tuple[object, ...], float]] = {}  # by generation
        self._calm = not (scenario.faults or any(each.overflows for each in scenario.offices))
        self.all_are_there = self._calm  # so none may finish long before the others
        self._unlimited = not self.train.has_limit
        self._trained: Counter[str] = Counter()
        self._progress_at = max((f.at + f.seconds for f in scenario.faults), default=0)
        self._empty_checkpoints = 0
        self._short_batch = ""
        self._stepped_at = 0.0
        self._applied_at: float | None = None
        hangs = [f for f in scenario.faults if f.kind in ("hoard", "never_read")]
        self._hung = f"client-{hangs[0].target}" if hangs and len(scenario.faults) == 1 else None

    def take_settings(self, job: Job) -> None:
        """Takes those of a new generation. They may differ in what no office has to know."""
        self.scenario = replace(self.scenario, job=job)

    def record(self, node: str, generation: int, log: Log) -> None:
        leaks = [name for name, value in log.fields.items() if isinstance(value, bytes)]
        require(not leaks, "private", "{} wrote a payload into its log as {}", node, leaks)
        event = {"time": self.clock.now, "event": log.event, "generation": generation}
        self.events.setdefault(node, []).append(event | log.fields)
        self.counts[log.event] += 1
        if log.event == "round" or (log.event == "finish" and self.counts["round"]):
            self._short_batch, self._applied_at = "", None  # a pass has ended, and was checked
        if node.startswith("server") and log.event in ("accept", "apply", "replay", "drop"):
            trip = node, *(log.fields[name] for name in ("client", "epoch", "index"))
            under_way = self.accepted_at.setdefault(generation, {})
            if under_way.pop(trip, None) is None:
                under_way[trip] = self.clock.now
        if self._calm and not self.train.bound:
            wasted = log.event in ("drop", "discard", "reject", "replay")
            require(not wasted, "progress", "a fault-free synchronous run had {}", log)
        if self._calm:
            require(log.event != "expel", "progress", "an honest office was cut off: {}", log)

    def rereads(self, office: str, text: Account, withdrawn: Ranges, rng: Random) -> Account:
        """Its snapshot from now on, which has a little more text than `text`, or none."""
        old = text.rereads
        digests, added = (*old.digests, str(len(self._versions))), old.added + rng.choice([0, 1, 7])
        new = Account("digest", text.per_epoch, rereads=Rereads(digests, added, withdrawn))
        self.texts[office] = self._versions[office, digests] = new
        return new

    def sees(self, office: str, payload: bytes) -> Symbol:
        symbol = read(payload)
        strangers = {term.key[0] for term in symbol.terms} - {office}
        require(not strangers, "private", "{} was sent a tensor of {}", office, strangers)
        return symbol

    def applies(self, side: str, term: Term, version: int, is_repeat: bool) -> None:
        require(not is_repeat, "once", "{} went into the {} block twice", term.key, side)
        age = version - term.version
        require(
            0 <= age <= self.train.bound, "fresh", "{} joined the {} at age {}", term, side, age
        )
        if side == "server" and (self._calm or self._hung):
            self._note_training(*term.key)

    def steps(self, count: int, batch: int) -> None:
        took, self._stepped_at = self.clock.now - self._stepped_at, self.clock.now
        if self._calm and self._unlimited and count and not self.train.bound:
            require(not self._short_batch, "progress", "{} before the end", self._short_batch)
            require(count <= batch, "progress", "a synchronous batch had {} of {}", count, batch)
            # A version that outlasts the checkpoint interval is closed, so that its work is saved.
            if count < batch and took < (self.scenario.job.checkpoint.every_seconds or 30):
                self._short_batch = f"a batch had {count} of {batch}"

    def merges(self, base: Shared, terms: list[Term]) -> Shared:
        merged = base.keys.union(term.key for term in terms)
        repeats = len(base.keys) + len(terms) - len(merged)
        require(not repeats, "once", "{} micro-batches went into the shared block twice", repeats)
        age = base.merges - min((term.merges for term in terms), default=base.merges)
        require(age <= self.train.bound, "fresh", "an update {} merges old was merged", age)
        return Shared(merged, base.merges + 1)

    def is_whole(self, new: Checkpoint) -> None:
        """Checks a checkpoint, or a salvage, against the newest commit."""
        old, record = self.newest, new.record
        halves = new.client - new.server
        require(not halves, "saved", "only the client's half of {} was committed", halves)
        kept = old.server <= new.server and old.client <= new.client
        require(kept, "saved", "a commit lost saved work")
        for side, weights in (("server_set", new.server), ("client_set", new.client)):
            listed = {(c, n) for c, each in record.accounts.items() for n in getattr(each, side)}
            require(listed == weights, "saved", "{} is wrong about {}", side, listed ^ weights)
        wronged = _retired(new) - (self.spoilt - new.client)
        require(not wronged, "complete", "{} were retired without cause", wronged)
        for client, account in record.accounts.items():
            truly = self._versions[client, account.rereads.digests].rereads.withdrawn
            kept_out = account.rereads.withdrawn - truly
            require(not kept_out.edges, "complete", "{} never withdrew {}", client, kept_out)
        tokens = TOKENS * len(new.client)
        require(record.tokens_saved == tokens, "saved", "tokens_saved is not {}", tokens)

    def commits(self, new: Checkpoint) -> None:
        self.is_whole(new)
        old, number = self.newest, new.record.number
        require(number > old.record.number, "saved", "a commit lost saved work")
        self.newest = self.committed[number] = new
        if len(new.client) > len(old.client):
            self._progress_at = max(self._progress_at, self.clock.now)
            self._empty_checkpoints = 0
        elif self.clock.now > self._progress_at and new.server == old.server:
            self._empty_checkpoints += 1
        in_a_row = self._empty_checkpoints
        require(in_a_row <= MOST_EMPTY_CHECKPOINTS, "progress", "{} empty checkpoints", in_a_row)

    def is_welcomed(self, office: str, generation: int, number: int, account: Account) -> None:
        self._welcomed[office] = max(
            self._welcomed.get(office, (0, account)),
            (generation, account),
            key=lambda each: (each[0], len(each[1].rereads.digests)),
        )
        require(number in self.committed, "saved", "{} resumed uncommitted {}", office, number)
        saved = self.committed[number].record.accounts.get(office, account).saved
        require(not (saved - account.saved).edges, "saved", "{} is to repeat saved work", office)

    def is_told(self, office: str, number: int, account: Account) -> None:
        checkpoint = self.committed.get(number)
        require(checkpoint, "saved", "{} was told of uncommitted checkpoint {}", office, number)
        assert checkpoint is not None
        saved = sorted(seq for client, seq in checkpoint.client if client == office)
        require(list(account.saved) == saved, "saved", "{} was misled on {}", office, number)

    def check_progress(self) -> None:
        waited = self.clock.now - self._progress_at
        require(waited < LONGEST_SECONDS_UNSAVED, "progress", "nothing saved for {:.0f} s", waited)

    def ends(self, status: Status) -> None:
        last = self.committed[status.checkpoint] if status.ending == "diverged" else self.newest
        saved, train, self._last_generation = last.client, self.train, status.generation
        require(status.saved == len(saved), "saved", "the status says {} saved", status.saved)
        if status.ending == "limit":
            by_tokens = train.max_tokens and status.tokens_saved >= train.max_tokens
            by_time = train.max_seconds and status.seconds >= train.max_seconds
            require(by_tokens or by_time, "complete", "the job ended before its limit")
            return
        if status.ending == "diverged":
            faults = self.scenario.faults
            poisoned = {f.target % len(self.work) for f in faults if f.kind == "poison"}
            enough = len(poisoned) >= min(2, len(status.clients))
            require(enough, "complete", "one office's bad tensors ended the job")
            return
        paused = {each.name for each in status.clients if each.fault}
        honest = paused - {name for name, _ in self.spoilt}
        require(not honest, "complete", "{} were paused without cause", honest)
        missing = self._unsaved(self.work.keys() - self.gone.keys() - paused - self.dismissed)
        require(not missing, "complete", "the job is {} without {}", status.ending, missing)
        lost = self._unsaved(name for name, why in self.gone.items() if why == "vanish")
        lost += self._unsaved((paused | self.dismissed) - self.gone.keys())
        if status.ending == "complete":
            require(not lost, "complete", "the job claims to be complete without {}", lost)
            retired = sum(each.retired for each in status.clients if each.state != "removed")
            counts = (status.saved + retired, status.micro_batches)
            require(counts[0] == counts[1], "complete", "{} of {} were saved", *counts)
        else:
            away = self.gone.keys() | paused | self.dismissed
            unlearnt = [x for x in status.clients if x.answers and x.answers.is_mostly_wrong]
            unheard = self.dismissed - self._welcomed.keys()  # which may have had text
            lacks = lost or unheard or any(each.name in away for each in unlearnt)
            require(lacks, "complete", "the job is {} with everything saved", status.ending)
        if status.loss_after is not None:
            scored = status.losses[-1].checkpoint
            require(scored == status.checkpoint, "saved", "loss_after is of checkpoint {}", scored)

    def _unsaved(self, offices: Iterable[str]) -> list[Key]:
        keys = ((name, seq) for name in offices for seq in self._due(name))
        settled = self.newest.client | _retired(self.newest)
        return [key for key in keys if key not in settled]

    def _due(self, office: str) -> Ranges:
        """By the newest text that the ledger has, or that the last generation has welcomed."""
        record = self.newest.record
        known = [(), *(a.rereads.digests for name, a in record.accounts.items() if name == office)]
        if office in self._welcomed and self._welcomed[office][0] >= self._last_generation:
            known.append(self._welcomed[office][1].rereads.digests)
        text = self._versions[office, max(known, key=len)]
        numbers = all_numbers(text.per_epoch, text.rereads.added, self.train.epochs)
        return numbers - text.rereads.withdrawn

    def _note_training(self, office: str, seq: int) -> None:
        self._trained[office] += not is_round(seq)
        overlapped = self.train.bound > 0
        if self._hung and office != self._hung and overlapped and self._unlimited:
            stall = self.clock.now - (self._applied_at or self.clock.now)
            self._applied_at, self.longest_stall = self.clock.now, max(stall, self.longest_stall)
            require(stall < LONGEST_STALL_SECONDS, "progress", "all waited {:.0f} s for one", stall)
        is_dry = self._trained[office] == self.work[office] and not is_round(seq)
        if self.all_are_there and self._unlimited and is_dry:
            # Each of its sessions may lead the plan by a window and some slack.
            lead = 2 * (self.train.most_in_flight + 3) / self.work[office]
            behind = max(1 - self._trained[x] / work for x, work in self.work.items() if work)
            require(behind <= lead + 0.1, "progress", "{} ran dry {:.0%} early", office, behind)
