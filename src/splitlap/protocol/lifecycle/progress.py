"""The checkpoints that each job keeps after a recovery."""

from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import job_number
from splitlap.protocol.lifecycle.backups import needed
from splitlap.protocol.lifecycle.sources import Sources
from splitlap.protocol.lifecycle.state import (
    Commit,
    Kept,
    KeptJob,
    Position,
    Reference,
    Verdict,
    having,
    listed,
)
from splitlap.protocol.status import Status

Census = Mapping[str, frozenset[str]]  # the names of each server's copies

PAST_ALL_DATES = 1e10  # since release 0.2.0 numbered each step back by the Unix time
TAKEN_BACK = "A recovery took it back, and it shows no figures until it is resumed."
MODEL_LEFT_OUT = "A recovery lacked the job's model, so it shows no figures until it is resumed."


class Progress:
    """Begins with the furthest that is known of each job, and narrows it to what can be had."""

    def __init__(
        self,
        sources: Sources,
        census: Census,
        commit: Commit,
        others: Sequence[KeptJob],
        reached: Sequence[tuple[str, Position]],
    ) -> None:
        """Takes in `reached`, which is how far servers that wait have seen each job get."""
        self.commit, self.others = commit, others
        self._sources, self._census, self._reached = sources, census, reached
        ended_at = {each.commit.job: each.commit.position for each in others}
        self._behind = {job for job, position in reached if position > ended_at.get(job, position)}

    @property
    def commits(self) -> list[Commit]:
        return [*(each.commit for each in self.others), self.commit]

    @property
    def here(self) -> str:
        """Names the checkpoints that the operator could go back to."""
        if whole := self._whole(self.commit):
            return listed(sorted(whole))
        lasts = {x.commit.job: max(self._whole(x.commit), default=0) for x in self.others}
        named = [f"{last} of job {job_number(job)}" for job, last in lasts.items() if last]
        return ", ".join(named) or "none"

    def require_newest(self) -> None:
        """Refuses to give up saved steps of any job."""
        for job in sorted(self._behind):
            raise self._later_work(job)
        if self.commit.newest and not self._sources.has(self.commit.newest):
            raise self._lacking(self.commit.checkpoints[-1])
        for ended in (each.commit for each in self.others):
            # With nothing older here, there is no choice to make.
            if ended.newest and not self._is_left(ended.newest) and self._whole(ended):
                raise self._lacking(ended.checkpoints[-1], ended.job)

    def require_past(self, saved: Kept) -> None:
        """Refuses to pass over a checkpoint, as a mere try on an outdated registry would."""
        kept = self.commit.checkpoints
        if not any(x.reference == saved.reference or x.number > saved.number for x in kept):
            raise self._later_work(self.commit.job)

    def go_back(self, number: int, serial: int) -> None:
        """Goes to a checkpoint of the current job, or if none is here, to an earlier job's last."""
        earlier = [self.commit.recovered_at, *(x.recovered_at for _, x in self._reached)]
        at = max(PAST_ALL_DATES + serial, 1 + max(earlier))
        self.others = [self._taken_back(each, at) for each in self.others]
        whole = self._whole(self.commit)
        for history in () if number in whole else self._sources.unlisted(self.commit):
            if history.checkpoints[-1].number == number:
                whole.setdefault(number, (history.checkpoints[-1], history))
        lasts = [x.commit.newest for x in self.others if x.commit.newest]
        if number in whole:
            self.commit = self._lost_again(self._back(self.commit, at, *whole[number]))
        elif not whole and any(x.number == number and self._sources.has(x) for x in lasts):
            self.commit = self._back(self.commit, at)
        else:
            for each in (each for each in self.commit.checkpoints if each.number == number):
                raise self._lacking(each)
            raise UserError(f"checkpoint {number} is not kept. Here: {self.here}.")

    def keep_verdict(self, records: Sequence[Commit]) -> None:
        """Carries the choice of a model over to each job's new end, which nobody may score."""

        def judged(commit: Commit) -> Commit:
            if commit.best is not None:
                return commit
            known = [x for x in records if x.job == commit.job] + self._sources.histories(
                commit.job
            )
            has_record = commit.verdict or any(each.checkpoints for each in known)
            if (last := commit.newest) and not has_record:
                verdict = Verdict(last, 0, last.number, last.number, is_inherited=True)
                return replace(commit, verdict=replace(verdict, is_unscored=True))
            known.sort(key=lambda each: each.recency, reverse=True)
            return commit.judged_by([commit, *known], goes_on=True)

        self._change_each(judged)

    def leave_out_pruned(self) -> None:
        """Drops what a folder lists from before the servers pruned it. All must have answered."""

        def unpruned(commit: Commit) -> Commit:
            if not (commit.newest and having(self._census, commit.newest)):
                return commit
            records = self._sources.histories(commit.job) if commit.best is None else [commit]
            spared = {number for each in records for number in each.spared}

            def stays(kept: Kept) -> bool:
                if having(self._census, kept.reference) or kept.reference in needed(commit):
                    return True
                return kept.number in spared and self._sources.has(kept.reference)

            # Another backup may have a pinned one, and keeps it only if it is marked as lost.
            gone = (x for x in commit.checkpoints if x.number in commit.spared and not stays(x))
            commit = commit.without([each.reference for each in gone])
            return replace(commit, checkpoints=tuple(filter(stays, commit.checkpoints)))

        self._change_each(unpruned)

    def mark_awaited(self, heard: Census, gives_up: bool) -> None:
        """Marks the checkpoints that only the operator is known to have."""

        def marked(commit: Commit) -> Commit:
            missing = (x.reference for x in commit.checkpoints if not having(heard, x.reference))
            still = () if gives_up else commit.awaited
            return commit.awaiting([x for x in missing if x in still or self._sources.has(x)])

        self._change_each(marked)

    def _change_each(self, change: Callable[[Commit], Commit]) -> None:
        self.commit = change(self.commit)
        self.others = [replace(each, commit=change(each.commit)) for each in self.others]

    def _back(
        self, job: Commit, at: float, to: Kept | None = None, history: Commit | None = None
    ) -> Commit:
        """Goes back to the last that is left, and uses no number again that a server has seen."""
        used = [job.position, *(position for name, position in self._reached if name == job.job)]
        job = replace(
            job,
            next_checkpoint=max(x.next_checkpoint for x in used),
            generation=max(x.generation for x in used),
        )
        for each in [history] if history else [job, *self._sources.histories(job.job)]:
            kept = each.checkpoints[: each.checkpoints.index(to) + 1] if to else each.checkpoints
            if left := [x for x in kept if x == to or self._is_left(x.reference)]:
                return replace(job, lineage=each.lineage).gone_back(left, at)
        return job.gone_back((), at)

    def _lost_again(self, back: Commit) -> Commit:
        """Marks pinned ones that were lost as its newest was saved: its scores omit them.

        A verdict that has taken one back since then stands.
        """
        if not (back.newest and (timeline := self._sources.timeline_in(back.newest))):
            return back
        known, pinned = (
            {x.reference for x in timeline.checkpoints},
            self.commit.spared - back.spared,
        )
        older = (each.reference for each in back.checkpoints[:-1])
        return back.without([x for x in older if x.number in pinned and x not in known])

    def _taken_back(self, earlier: KeptJob, at: float) -> KeptJob:
        before = earlier.commit
        is_whole = all(self._is_left(each.reference) for each in before.checkpoints)
        if is_whole and before.job not in self._behind:
            return earlier
        now = self._back(replace(before, checkpoints=self._sources.listed(before)), at)
        now = now.judged_by([before, *self._sources.histories(now.job)])  # nobody scores it again
        if now.newest != before.newest:
            mode, last = earlier.job.train.mode, now.gone_back_to[-1]
            final = Status(mode=mode, ending="stopped", checkpoint=last, notice=TAKEN_BACK)
            now = now.stopped(earlier.job)
            now = now if now.is_doubted else replace(now, final=final)
        else:
            now = replace(now, final=final_after(before, now))
        return replace(earlier, commit=now)

    def _is_left(self, reference: Reference) -> bool:
        return self._sources.know_of(reference) or bool(having(self._census, reference))

    def _whole(self, commit: Commit) -> dict[int, tuple[Kept, Commit]]:
        """Finds the good copies, each with its history. Of two with a number, `commit`'s counts."""
        whole: dict[int, tuple[Kept, Commit]] = {}
        for history in commit, *self._sources.histories(commit.job):
            for kept in history.checkpoints:
                if kept.number not in whole and self._sources.has(kept.reference):
                    whole[kept.number] = kept, history
        return whole

    def _later_work(self, job: str) -> UserError:
        return UserError(
            f"a server has later work of job {job_number(job)} than these folders. Add its "
            f"folder, or give that work up with --checkpoint N. Here: {self.here}."
        )

    def _lacking(self, kept: Kept, earlier: str = "") -> UserError:
        which = f"{kept.number} of job {job_number(earlier)}" if earlier else kept.number
        return UserError(
            f"checkpoint {which} was saved, but these folders have no good copy of it. Add the "
            f"folder of {' or '.join(kept.holders) or 'another server'}. If none is left, go back "
            f"with --checkpoint N, and offices do the rest again. Here: {self.here}."
        )


def final_after(before: Commit, now: Commit) -> Status | None:
    """Keeps an ending's figures and notice only if it still hands over the same model."""
    if (final := before.final) is None or now.preferred == before.preferred:
        return final
    last = now.newest.number if now.newest else 0
    return Status(mode=final.mode, ending=final.ending, checkpoint=last, notice=MODEL_LEFT_OUT)
