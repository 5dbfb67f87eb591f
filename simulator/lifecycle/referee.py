"""Checks the life cycle's promises against what truly happened, and uses none of its rules.

1. No command is undone while a copy of it survives.
2. No hold lifts itself.
3. No pinned copy is deleted: one that is listed, or the last or the best of its history.
4. No saved work is given up unasked, and no two leaders commit from one record.
5. No checkpoint of another history is taken for one that was scored.
6. A complete model has every office's text, and none that is worse than the base goes out unasked.
7. No recovery hands over a model that the records given to it had refused, or that is
   worse than the base.
"""

from collections import Counter
from collections.abc import Callable, Collection, Iterator, Sequence
from dataclasses import dataclass

from simulator.lifecycle.stores import Checkpoint, Folder
from splitlap.job import Job
from splitlap.protocol.lifecycle.commands import State
from splitlap.protocol.lifecycle.state import Commit, Reference

BASE_LOSS, CLEARLY = 9.0, 0.05


class Broken(AssertionError):
    """Its text begins with the promise's name and a colon."""


@dataclass(frozen=True)
class Order:
    """One thing that a command set."""

    job: str
    subject: str
    value: object
    tick: int


class Referee:
    def __init__(self) -> None:
        self.orders: list[Order] = []
        self.written: dict[Reference, Checkpoint] = {}
        self.saved: set[Reference] = set()
        self.scored: set[Reference] = set()
        self.brought: set[Reference] = set()  # to a recovery, and not yet to any server
        self._ruined: set[Reference] = set()  # a job that diverged went back from them
        self._is_refused: dict[Reference, bool] = {}  # by every ending that had it as the last
        self.first_loss = BASE_LOSS / 2
        self.newcomers: tuple[str, ...] = ()  # if there are any, the others have finished
        self.counts: Counter[str] = Counter()

    def note(self, order: Order) -> int:
        self.orders.append(order)
        return len(self.orders) - 1

    def note_start(self, commit: Commit) -> None:
        self._ruined |= {*self._ancestry(commit.newest)} - {*self._ancestry(commit.start)}

    def check_orders(self, state: State, known: Collection[int]) -> None:
        """Requires, of each subject, the last order that is known here, or one given later."""
        job, final = state.commit.job, state.commit.final
        last = {self.orders[x].subject: x for x in sorted(known) if self.orders[x].job == job}
        for subject, index in last.items():
            order, found = self.orders[index], _found(state, subject)
            # A stop on an outdated registry is meant for whichever job is current.
            since = [x for x in self.orders[index:] if x.job == job or x.value == "stopped"]
            allowed = [each.value for each in since if each.subject == subject]
            if subject == "course" and final:
                is_kept = "stopped" in allowed or not (
                    state.is_current and 0 < final.time < order.tick
                )
            else:
                is_kept = found in allowed or (subject == "hold" and found is True)
            if not is_kept:
                promise = "a hold lifted itself" if subject == "hold" else "a command was undone"
                raise Broken(f"{promise}: {subject} is {found}, after {order}")
            self.counts["orders checked"] += 1

    def check_approval(self, commit: Commit) -> None:
        if commit.final is None:
            raise Broken("a hold lifted itself: a model was approved before the job had ended")

    def check_backup(self, commit: Commit, backup: Folder) -> None:
        self.counts["backups"] += 1
        if not all(map(backup.has, filter(None, [commit.start, commit.preferred]))):
            raise Broken("saved work was given up: a backup lacks its job's start or model")

    def check_deletion(self, copy: Reference, commits: Sequence[Commit]) -> None:
        self.counts["deletions"] += 1
        if any(copy == kept.reference for commit in commits for kept in commit.checkpoints):
            raise Broken(f"a pinned copy was deleted: the registry lists {copy}")
        if any(copy in commit.lost for commit in commits):
            raise Broken(f"a pinned copy was deleted: {copy} was only out of sight")
        if copy not in self.saved or copy in self._ruined:
            return
        lines = [line for each in self.saved if copy in (line := [*self._ancestry(each)])[1:]]
        if not lines:
            raise Broken(f"a pinned copy was deleted: nothing was saved after {copy}")
        if all(self._best(line) == copy for line in lines):
            raise Broken(f"a pinned copy was deleted: {copy} is the best")

    def check_loss(self, lost: Collection[Reference]) -> None:
        self.counts["losses"] += 1
        if self.brought.intersection(lost):
            raise Broken(f"saved work was given up: the operator has one of {lost}")

    def check_ending(self, state: State, obeyed: Job) -> None:
        """Requires that an ending which was just committed went by the newest orders."""
        assert state.commit.final
        self.counts[f"ended {state.commit.final.ending}"] += 1
        is_unasked = state.commit.final.ending == "stopped" != _found(state, "course")
        if is_unasked or state.job != obeyed:
            raise Broken("a command was undone: the job ended by earlier orders")

    def check_model(
        self, ended: Commit, last: Reference | None, can_get: Callable[[Reference], bool]
    ) -> None:
        """Judges what an ending hands over, of the history that leads to `last`."""
        model = _handed_over(ended)
        for each in filter(None, [last, model]):
            self._is_refused[each] = self._is_refused.get(each, True) and each != model
        self.counts["doubts"] += ended.is_doubted
        if not ended.gone_back_to and any(map(can_get, {*ended.lost} & {*self._ancestry(last)})):
            raise Broken("a wrong model was handed over: a lost checkpoint had turned up")
        if not (model and last and ended.final):
            return
        self._check_against_base(model)
        lacked = self.written[last].steps.keys() - self.written[model].steps.keys()
        if lacked and ended.final.ending == "complete":
            raise Broken(f"a wrong model was handed over: {model} has nothing of {lacked}")

    def check_recovered_model(self, commit: Commit, given: Sequence[Commit]) -> None:
        model = _handed_over(commit)
        self._check_against_base(model)
        if model and self._is_refused.get(model):
            for each in (x for x in given if x.final and x.final.time and x.newest == model):
                raise Broken(f"a wrong model was handed over: {each.final} had refused {model}")

    def _check_against_base(self, model: Reference | None) -> None:
        if model and self.written[model].loss > BASE_LOSS + CLEARLY:
            raise Broken(f"a wrong model was handed over: {model} is worse than the base")

    def check_pins(self, commit: Commit, pinned: Collection[int]) -> None:
        """Requires that the numbers in the scores mean the checkpoints that were scored."""
        known = {*self._ancestry(commit.start), *self._ruined}
        for each in commit.checkpoints:
            if each.number in pinned and each.reference not in known:
                raise Broken(f"two histories were mixed: {each.reference} was never scored")

    def check_save(self, new: Reference, before: Commit) -> None:
        """`before` is what the registry held as the leader began to commit."""
        if self.written[new].parent != before.start:
            raise Broken(f"saved work was given up: {new} does not follow {before.start}")

    def check_kept(self, seen: Commit, now: Commit) -> None:
        """Requires that a record which takes the place of another has got at least as far."""
        if (seen.job, seen.recovered_at) != (now.job, now.recovered_at) or not seen.newest:
            return
        if not now.newest or now.newest.number < seen.newest.number:
            raise Broken(f"saved work was given up: {seen.newest}, for {now.newest}")

    def _ancestry(self, reference: Reference | None) -> Iterator[Reference]:
        while reference:
            yield reference
            reference = self.written[reference].parent

    def _best(self, line: Sequence[Reference]) -> Reference | None:
        scored = (x for x in line if x in self.scored and self.written[x].loss < BASE_LOSS)
        return min(scored, key=lambda each: self.written[each].loss, default=None)


def _handed_over(commit: Commit) -> Reference | None:
    """Returns the model that offices get with no word from the operator."""
    is_unasked = commit.final and not (commit.is_doubted or commit.is_approved)
    return commit.preferred if is_unasked else None


def _found(state: State, subject: str) -> object:
    orders = state.commit.orders
    values = {
        "course": "stopped" if orders.is_stopping else "running",
        "hold": state.job.clients.fetch == "approved",
        "epochs": state.job.train.epochs,
        "approval": orders.approval[1],
    }
    return values.get(subject, subject in orders.dismissed)
