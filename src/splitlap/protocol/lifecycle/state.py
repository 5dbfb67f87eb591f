"""The commit record, and what servers and backups keep with it."""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Annotated, NamedTuple

from msgspec import Meta, Struct
from msgspec.structs import replace

from splitlap.job import FIRST_JOB, Job, JobId
from splitlap.protocol import recital
from splitlap.protocol.answers import Standing
from splitlap.protocol.evaluation import History
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle.orders import Orders, merged
from splitlap.protocol.status import Ending, LateScoring, Status

Number = Annotated[int, Meta(ge=0, le=2**63 - 1)]
Digest = Annotated[str, Meta(pattern=r"\A[0-9a-f]{64}\Z")]

JOB_FILE, RECORD_FILE, TIMELINE_FILE = "job.json", "record.json", "timeline.json"  # in a checkpoint
LINEAGE_KEPT = 200
UNSCORED = (
    "Its model is not handed over, since it is unchecked: no office has scored it. `resume` asks "
    "again. Or export it with --checkpoint, `evaluate` it, and `approve` it if it is good."
)
SCORED_BY_FEW = (
    "Its model is not handed over, since too few offices had scored it when the next job began. "
    "`resume` asks again. Or export it with --checkpoint, `evaluate` it, and `approve` it."
)
BEING_SCORED = (
    "All work is saved. The model is not handed over until the offices have scored it, which they "
    "are doing now. `export` waits for that."
)
AWAITS_SCORERS = "They score it with no `resume`, once most of them are connected."
STILL_IN_DOUBT = (
    "Its model is not handed over, since the last scores put it in doubt. `resume` scores it "
    "again. Or export it with --checkpoint, `evaluate` it, and `approve` it if it is good."
)


class Reference(Struct, frozen=True):
    number: Number
    generation: Number
    digest: Digest  # SHA-256 of the manifest


class Position(NamedTuple):
    """How far a job has come, in the order of weight. Work and endings count before tries."""

    recovered_at: float
    turn: int
    next_checkpoint: int
    endings: int
    generation: int


class Kept(Struct, frozen=True):
    reference: Reference
    holders: tuple[str, ...]

    @property
    def number(self) -> int:
        return self.reference.number


class Verdict(Struct, frozen=True):
    """What the scores say of the kept checkpoints, by number. 0 is the base model."""

    newest: Reference | None  # it holds for as long as this is
    best: int
    start: int
    preferred: int
    history: History | None = None  # if that of `start` is outdated
    spared: tuple[int, ...] = ()  # from pruning, since a later verdict may hand them over
    absent_seconds: dict[str, float] | None = None  # if those of `start` are outdated
    is_doubted: bool = False  # `preferred` may be worse than its start, or have forgotten a shift
    is_inherited: bool = False  # through a recovery, which tells only the model and its doubt
    is_unscored: bool = False  # `preferred`, so an ending puts it in doubt
    is_unlearnt: bool = False  # likewise; see `Doubt`

    @property
    def has_scorers(self) -> bool:
        return self.is_unscored or bool(self.history.points if self.history else self.best)

    def vouches_for(self, number: int) -> bool:
        """Tells whether it would hand over that checkpoint, or has done so, with no more scores."""
        if number == self.preferred:
            return not self.is_unscored
        return number in (self.best, *(self.history or History()).held)


class Timeline(Struct, frozen=True):
    """Where a checkpoint comes from. Numbers cannot say, since a restore uses them again."""

    checkpoints: tuple[Kept, ...]  # those that were kept when it was written
    lineage: tuple[tuple[int, str], ...]


class Restore(Struct, frozen=True):
    """Where a recovery put the job. Any later work that it did not know of has the same numbers."""

    generation: int
    next_checkpoint: int
    mark: int  # random, and logged by the generations that follow
    listed: tuple[Reference, ...] | None = None  # None if release 0.3.0 wrote the record


class Commit(Struct, frozen=True, kw_only=True):
    """The registry's record of a job: its orders, its checkpoints and its ending.

    Every change is a compare-and-swap, so a leader that was replaced can commit nothing.
    """

    job: JobId = FIRST_JOB
    turn: int = 0  # how often the cluster has moved to another job
    orders: Orders = Orders()
    generation: int = 0
    leader: str = ""
    model: str = ""  # the base model's fingerprint
    shape: tuple[int, int] | None = None  # its width, and the size of the client block
    checkpoints: tuple[Kept, ...] = ()  # oldest first
    verdict: Verdict | None = None
    next_checkpoint: int = 1
    rollbacks: int = 0
    salvages: int = 0
    defects: int = (
        0  # generations that an exception of the rules has ended, with nothing saved since
    )
    running: bool = False  # the generation may have unsaved work
    began_at: float | None = None  # Unix time of the first generation
    final: Status | None = None
    endings: int = 0  # so far, since one may come with no new checkpoint or generation
    # A restored backup uses generation and checkpoint numbers again, so offices go by this too.
    resumed_at: float = 0
    recovered_at: float = 0  # orders the operator's steps back to a checkpoint
    gathers: bool = False  # nothing has been saved since a resume
    gathered_seconds: float = 0  # for which it has waited for its offices since then
    renews_grace: bool = False  # the absences in `start` count no more
    was_over: bool = False  # before a resume, so offices that had finished may have exited
    gone_back_to: tuple[int, ...] = ()  # each such checkpoint of this job
    # The number and digest of each generation's first checkpoint, since numbers alone can repeat.
    lineage: tuple[tuple[int, str], ...] = ()
    marks: tuple[int, ...] = ()  # a random one for each of the last generations, saved or not
    lost: tuple[Reference, ...] = ()  # no server had a good copy, so the job went on without them
    restores: tuple[Restore, ...] = ()  # for the audit
    # A recovery had good copies, and no server has been seen with them. They are never given up.
    awaited: tuple[Reference, ...] = ()
    # These outlast every checkpoint and verdict. `removal.py` reads the first, which only grows.
    teachers: tuple[str, ...] | None = None  # None until a release that keeps them has saved
    recitals: recital.Findings = {}
    sizes: dict[str, tuple[int, int]] = {}  # the steps and tokens of kept ones, by `copy_name`
    # The last few that were written but not committed, and all of whose work a salvage has saved.
    superseded: tuple[Reference, ...] = ()

    @property
    def newest(self) -> Reference | None:
        return self.checkpoints[-1].reference if self.checkpoints else None

    @property
    def start(self) -> Reference | None:
        """Where a generation starts: the newest checkpoint, or after a divergence the best."""
        return self._numbered(verdict.start) if (verdict := self._verdict) else self.newest

    @property
    def preferred(self) -> Reference | None:
        """The job's model: the newest checkpoint, unless a scored one is clearly better."""
        return self._numbered(verdict.preferred) if (verdict := self._verdict) else self.newest

    @property
    def is_approved(self) -> bool:
        return self.preferred is not None and self.orders.approves(self.preferred.digest)

    @property
    def is_doubted(self) -> bool:
        """Whether the job's model is in doubt, and has no approval."""
        recites = self.preferred and recital.recited(self.recitals, self.preferred.number)
        has_doubt = recites or self.late_scoring or (self._verdict and self._verdict.is_doubted)
        return bool(has_doubt) and not self.is_approved

    def finding(self, counts: recital.Findings) -> "Commit":
        """Takes up the offices' counts of recital."""
        return replace(self, recitals=recital.lasting(recital.joined(self.recitals, counts)))

    def awaits_approval(self, job: Job) -> bool:
        """No office's count can clear an ancestor's recital, whose text it may not have."""
        needs_approval = is_held(job) or bool(self.inherited_recital(job))
        return self.is_doubted or (needs_approval and not self.is_approved)

    def inherited_recital(self, job: Job) -> int:
        """Counts the offices whose text its base, its start or an ancestor was found to recite."""
        return max(job.model.start_recited or 0, self.orders.base_recited)

    @property
    def best(self) -> int | None:
        """The number of the best checkpoint, or None if that is not known."""
        return self.verdict.best if self.verdict and not self.is_unjudged else None

    @property
    def is_unjudged(self) -> bool:
        """Whether a recovery has outdated its verdict, so that any kept one may be the best."""
        return self.verdict is not None and (self._verdict is None or self.verdict.is_inherited)

    @property
    def spared(self) -> set[int]:
        """The best, and any others that a verdict may yet hand over."""
        if not (verdict := self._verdict):
            return set()
        return {verdict.best, *verdict.spared, *(verdict.history or History()).to_keep}

    def without(self, lost: Collection[Reference]) -> "Commit":
        left = tuple(each for each in self.checkpoints if each.reference not in lost)
        return replace(self, checkpoints=left, lost=(*self.lost, *lost))

    def with_found(self, found: Collection[Reference]) -> "Commit":
        """Lists lost checkpoints again."""
        kept = sorted([*(Kept(x, ()) for x in found), *self.checkpoints], key=lambda x: x.number)
        lost = tuple(each for each in self.lost if each not in found)
        return replace(self, checkpoints=tuple(kept), lost=lost)

    def awaiting(self, missing: Collection[Reference]) -> "Commit":
        """Marks as awaited those of `missing` that it keeps, and no others."""
        kept = (each.reference for each in self.checkpoints)
        return replace(self, awaited=tuple(each for each in kept if each in missing))

    def updated(self, record: Record) -> Record:
        """Returns the record of `start`, with what has been learnt since it was written."""
        verdict = self._verdict
        if verdict and verdict.history and verdict.start == record.number:
            record = replace(record, history=verdict.history)
        findings = recital.joined(record.history.recitals, self.recitals)
        record = replace(record, history=replace(record.history, recitals=findings))
        if verdict and verdict.absent_seconds is not None and verdict.start == record.number:
            return replace(record, absent_seconds=verdict.absent_seconds)
        return replace(record, absent_seconds={}) if self.renews_grace else record

    def unlearnt(self, record: Record) -> dict[str, Standing]:
        """Names those whose answers that checkpoint lacks, and those who did not check it."""
        history = self._history(record)
        standings = history.standings(record.weights_from)
        taught = history.teachers(record.candidate) & standings.keys()
        wrong = {x for x in taught if standings[x].falls_short}
        named = sorted(wrong | history.unchecked(record.candidate))
        return {office: standings.get(office, Standing()) for office in named}

    def recited(self, record: Record, job: Job) -> int:
        """Counts the offices whose prose that checkpoint, or an ancestor, was found to recite."""
        counts = recital.joined(self.recitals, self._history(record).recital_counts)
        return max(recital.offices_recited(counts, record.number), self.inherited_recital(job))

    def recited_at(self, checkpoint: int, job: Job) -> int:
        """The same with no checkpoint at hand."""
        own = recital.offices_recited(self.recital_counts, checkpoint)
        return max(own, self.inherited_recital(job))

    @property
    def recital_counts(self) -> recital.Findings:
        """Before 0.6.0, only a verdict kept them."""
        history = (self.verdict and self.verdict.history) or History()
        return recital.joined(self.recitals, history.recital_counts)

    def _history(self, record: Record) -> History:
        return (self._verdict and self._verdict.history) or record.history

    @property
    def has_begun(self) -> bool:
        """Whether it has had a generation.

        A step back to before its start keeps only the count of a job's generations.
        """
        return bool(self.leader or self.checkpoints or (self.generation and not self.gone_back_to))

    @property
    def is_incomplete(self) -> bool:
        return self.final is not None and self.final.ending == "incomplete"

    @property
    def is_stopped(self) -> bool:
        return self.final is not None and self.final.ending == "stopped"

    @property
    def late_scoring(self) -> LateScoring | None:
        return self.final.scoring if self.final else None

    @property
    def ending(self) -> Ending | None:
        """The job's ending, once servers and offices have no more to do for it."""
        return self.final.ending if self.final and not self.final.scoring else None

    @property
    def lacks_scores(self) -> bool:
        """Whether it has stopped with a model that offices could free by scoring it."""
        is_unscored = self._verdict is not None and self._verdict.is_unscored
        is_stopped = self.ending == "stopped" and self.orders.is_stopping
        return is_stopped and is_unscored and self.is_doubted

    @property
    def is_stopping(self) -> bool:
        """Whether a stop has yet to be obeyed."""
        return self.final is None and self.orders.is_stopping

    def at_rest(self, job: Job) -> Status:
        """What the record alone says of the job, with no checkpoint at hand."""
        start = self.start
        steps, tokens = self.sizes.get(copy_name(start), (0, 0)) if start else (0, 0)
        number = start.number if start else 0
        return Status(mode=job.train.mode, checkpoint=number, saved=steps, tokens_saved=tokens)

    def stopped(self, job: Job) -> "Commit":
        """Ends it where it is, with no leader to give figures."""
        final = replace(self.at_rest(job), ending="stopped")
        commit, notice = self, STILL_IN_DOUBT
        if (verdict := self._verdict) and verdict.is_unscored:
            commit, notice = replace(self, verdict=replace(verdict, is_doubted=True)), UNSCORED
        elif verdict and verdict.is_unlearnt:
            commit = replace(self, verdict=replace(verdict, is_doubted=True))
        if commit.is_doubted:
            final = replace(final, is_doubted=True, notice=notice)
        return replace(commit, final=final)

    def without_late_scoring(self) -> "Commit":
        """Gives that up, and keeps its model withheld."""
        if not (self.final and self.final.scoring):
            return self
        verdict = self.verdict and replace(self.verdict, is_doubted=True, is_unscored=True)
        final = replace(self.final, scoring=None, notice=SCORED_BY_FEW)
        return replace(self, verdict=verdict, final=final)

    def resumed(self, now: float) -> "Commit":
        if self.final is None:
            return self
        renews = self.renews_grace or self.is_incomplete
        own = replace(self, was_over=self.was_over or self.final.ending != "stopped", defects=0)
        return replace(
            own, final=None, resumed_at=now, gathers=True, gathered_seconds=0, renews_grace=renews
        )

    def restored(self, mark: int) -> "Commit":
        earlier = (each for each in self.restores if each.generation < self.generation)
        kept = tuple(each.reference for each in self.checkpoints)
        this = Restore(self.generation, self.next_checkpoint, mark, kept)
        return replace(self, restores=(*earlier, this))

    def after(self, base: "Commit") -> "Commit":
        """Adds the lineage of the checkpoints that it has beyond `base`."""
        lineage, last = base.lineage, base.newest
        for each in (kept.reference for kept in self.checkpoints):
            if each.number >= base.next_checkpoint:
                has_gone_back = last and lineage and lineage[-1][0] > last.number
                if has_gone_back or not (last and last.generation == each.generation):
                    lineage = (*lineage, (each.number, each.digest[:16]))
                last = each
        return replace(self, lineage=lineage[-LINEAGE_KEPT:])

    @property
    def timeline(self) -> Timeline:
        """The timeline of the next checkpoint."""
        return Timeline(self.checkpoints, self.lineage)

    def adopting(self, kept: Kept, timeline: Timeline) -> "Commit":
        """Takes up a later checkpoint, with the history that it was written in."""
        base = Commit(checkpoints=timeline.checkpoints, lineage=timeline.lineage)
        adopted = replace(self, checkpoints=(*timeline.checkpoints, kept), teachers=None)
        return adopted.after(replace(base, next_checkpoint=kept.number))

    def gone_back(self, kept: Sequence[Kept], at: float) -> "Commit":
        """Goes back to the last of `kept`. No later checkpoint is an ancestor any more."""
        number = kept[-1].reference.number if kept else 0
        lineage = *(x for x in self.lineage if x[0] <= number), (number + 1, f"back at {at:.0f}")
        verdict, left = self.verdict, {0, *(each.reference.number for each in kept)}
        if verdict and verdict.preferred not in left:  # the newest, which is worse, is no stand-in
            verdict = replace(verdict, best=0, preferred=0)
        return replace(
            self,
            checkpoints=(*kept,),
            lost=tuple(x for x in self.lost if all(x != each.reference for each in kept)),
            verdict=verdict,
            next_checkpoint=max(self.next_checkpoint, number + 1),  # it may be another history's
            generation=max(self.generation, kept[-1].reference.generation if kept else 0),
            lineage=lineage,
            recovered_at=at,
            gone_back_to=(*self.gone_back_to, number),
            recitals=recital.gone_back(self.recitals, number),
        )

    def judged_by(self, records: Iterable["Commit"], goes_on: bool = False) -> "Commit":
        """Takes up what its job's records, the latest first, say of the checkpoints that are left.

        A job that `goes_on` starts from its newest checkpoint, with the scores that are in that,
        or that a record had while that was its newest.
        """
        judged = [(each, each._verdict) for each in records if each._verdict]
        if not (judged and self.newest):
            return self
        last, left = self.newest.number, {each.reference for each in self.checkpoints}

        def is_left(record: Commit, number: int) -> bool:
            theirs = {each.reference for each in record.checkpoints}
            return not number or any(each.number == number for each in theirs & left)

        best = next((v.best for x, v in judged if not v.is_inherited and is_left(x, v.best)), None)
        knowing = [(x, v) for x, v in judged if x.newest == self.newest or x.descends_from(self)]
        heeded = knowing or judged
        as_newest = [v for x, v in judged if x.newest == self.newest]
        if any(v.preferred == last and not v.is_unscored for v in as_newest):
            # That a later checkpoint lacks its scores says nothing against this one's.
            heeded = [(x, v) for x, v in heeded if x.newest == self.newest or not v.is_unscored]
        doubt = any(verdict.is_doubted for _, verdict in heeded)
        start, preferred, history = last, last, None
        knowing.sort(key=lambda x: x[1].history is None and x[1].preferred == last)  # unscored
        for record, verdict in knowing:
            if verdict.preferred <= last:
                preferred = verdict.preferred if is_left(record, verdict.preferred) else best or 0
                if verdict.start in (preferred, last):
                    start, history = verdict.start, verdict.history
                elif verdict.start < last and preferred:  # after a divergence, both are the best
                    start = preferred
                break
        if goes_on or best is None:
            verdict = Verdict(self.newest, preferred, last, preferred, is_inherited=True)
            history = next((v.history for v in as_newest if v.history and v.start == last), None)
            verdict = replace(verdict, history=history, spared=tuple(sorted(judged[0][0].spared)))
        else:
            spared = tuple(sorted({number for record, _ in judged for number in record.spared}))
            verdict = Verdict(self.newest, best, start, preferred, history, spared)
        # Scores of a later checkpoint say nothing of this one.
        is_scored = any(is_left(x, last) and v.vouches_for(last) for x, v in judged)
        is_unscored = preferred == last and not is_scored and any(v.has_scorers for _, v in judged)
        return replace(self, verdict=replace(verdict, is_doubted=doubt, is_unscored=is_unscored))

    def descends_from(self, earlier: "Commit", checkpoint: Reference | None = None) -> bool:
        """Tells whether it is known to descend from that checkpoint of `earlier`, or its newest."""
        checkpoint = checkpoint or earlier.newest
        number = checkpoint.number if checkpoint else 0
        ours, theirs = ([x for x in each.lineage if x[0] <= number] for each in (self, earlier))
        return number < self.next_checkpoint and ours[-1:] == theirs[-1:]

    @property
    def _verdict(self) -> Verdict | None:
        return self.verdict if self.verdict and self.verdict.newest == self.newest else None

    def _numbered(self, number: int) -> Reference | None:
        """Finds a kept checkpoint.

        The newest stands in for one that a backup lacks, lest the job start afresh.
        """
        found = (each.reference for each in self.checkpoints if each.reference.number == number)
        return next(found, self.newest) if number else None

    @property
    def position(self) -> Position:
        """How far it has come. That never goes down, unless the registry has lost data."""
        return Position(
            self.recovered_at, self.turn, self.next_checkpoint, self.endings, self.generation
        )

    @property
    def recency(self) -> tuple[Position, int, float, bool]:
        """The key by which a recovery orders records.

        It agrees with `is_behind`, or a recovery could choose what a server will not follow.
        """
        return self.position, self.orders.resume, self.resumed_at, self.final is not None

    @property
    def progress(self) -> tuple[Position, int, float, bool]:
        """The same among the records of one job. To have been current later is no progress."""
        return replace(self, turn=0).recency


class KeptJob(Struct, frozen=True):
    commit: Commit
    job: Job


def copy_name(reference: Reference) -> str:
    return f"{reference.number:08}-{reference.generation}-{reference.digest[:16]}"


def furthest(*commits: Commit) -> Commit:
    """Takes the most recent of one job's commits, with the orders of them all.

    Scores come with no new position, so it also takes the findings of the same checkpoints.
    """
    latest = max(commits, key=lambda each: each.recency)
    latest = latest.finding(
        recital.joined(*(x.recitals for x in commits if x.newest == latest.newest))
    )
    return replace(latest, orders=merged(each.orders for each in commits))


def having(census: Mapping[str, frozenset[str]], reference: Reference) -> list[str]:
    """Names the servers that have a copy."""
    return sorted(server for server, names in census.items() if copy_name(reference) in names)


def still_awaiting(commit: Commit, census: Mapping[str, frozenset[str]]) -> Commit:
    """Leaves as awaited only the checkpoints that none of these servers has."""
    return commit.awaiting([each for each in commit.awaited if not having(census, each)])


def listed(numbers: Iterable[int]) -> str:
    return ", ".join([str(number) for number in numbers][-20:]) or "none"


def is_held(job: Job) -> bool:
    """Tells whether offices may fetch its model only once the operator has approved it."""
    return job.clients.fetch == "approved"


def restore_mark(restores: Sequence[Restore], generation: int) -> int:
    """Returns the mark of the last recovery before that generation, or 0."""
    return next((x.mark for x in reversed(restores) if x.generation < generation), 0)
