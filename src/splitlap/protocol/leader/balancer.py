"""Ends a job of two shifts on the blend of their steps that has the least held-out loss.

1. Once training is over, each shift scores all the blends when it is next there. An office is
   awaited for that as it is for work: within its grace, and unless it is dismissed.
2. Offices with half a shift's text speak for it, with all that are here. Each counts by its text.
3. The best blend becomes the job's last checkpoint. The last weights and the mean of both shifts'
   are among the blends, so it is no worse than either.
4. Each shift prefers a checkpoint from its own turn, and only one shift sees the job end. So both
   also score the checkpoints that the job could go back to, and only a clearly better one stays.
5. Until that checkpoint every model is in doubt, so no other ending hands one over unchecked.
   So is a blend that is far better than the last weights, which must have forgotten a shift.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping

from msgspec.structs import replace

from splitlap.protocol import tier_messages as t
from splitlap.protocol.evaluation import CLEAR_NATS
from splitlap.protocol.leader.effects import ToShard
from splitlap.protocol.leader.evaluator import MOST_TRIES, Evaluator
from splitlap.protocol.ledger import Account
from splitlap.protocol.shifts import Balance, Blend

# A lone office's answers are right only within a factor of about 1.5 of the best boost.
BOOSTS = tuple(2 ** (step / 3) for step in range(-15, 1))
BLENDS = (
    Blend(),
    Blend(undo=0.5),
    *(Blend(boost) for boost in BOOSTS),
    *(Blend(-boost) for boost in BOOSTS if boost <= 0.5),
    Blend(undo=1),  # for a last turn that had lost its anchors
)
FORGOTTEN_NATS = 0.06  # a blend gains less than this if the anchors have held


class Balancer:
    def __init__(self, evaluator: Evaluator) -> None:
        self._evaluator, self._measures = evaluator, evaluator.measures
        self._directory = evaluator.directory
        self.asked: set[str] = set()  # the servers that have yet to finish this round
        self._index = 0  # of what this round scores
        self._silent: set[str] = set()  # the offices that it has asked, and not heard
        self._rows: defaultdict[str, list[float]] = defaultdict(list)  # unfinished, by office
        self._tries: Counter[str] = Counter()  # since an office's last score

    @property
    def _balance(self) -> Balance:
        balance, saved = self._measures.balance, self._measures.saved
        return balance if balance.saved == saved else Balance(saved)

    @property
    def is_due(self) -> bool:
        """Whether the job has yet to be balanced before it may end."""
        measures = self._measures
        if not (measures.record.shifts.are_two and measures.attendance.shifts.are_two):
            return False
        can_score = measures.ending() and self._evaluator.history.batches and all(self._voters())
        return bool(can_score) and not self.is_done

    @property
    def is_done(self) -> bool:
        return self._balance.is_applied

    @property
    def is_unsaved(self) -> bool:
        return self._measures.balance.losses != self._measures.record.balance.losses

    def note_doubt(self, accounts: Mapping[str, Account]) -> None:
        """Records in the history whether a checkpoint with these accounts lacks its balance."""
        steps = {office: len(each.saved) for office, each in accounts.items()}
        balance, measures = self._measures.balance, self._measures
        shifts = measures.attendance.seen
        groups = shifts.apart({x for x in measures.roster if steps.get(x)})
        is_balanced = balance.is_applied and balance.saved == sum(steps.values())
        is_sure = is_balanced and shifts.are_mended(steps) and not balance.has_forgotten
        history = self._evaluator.history
        self._evaluator.history = replace(history, unbalanced=() if is_sure else groups)

    def _voters(self) -> list[set[str]]:
        """Lists, by shift, the offices that have scored or still may."""
        attendance, roster = self._measures.attendance, self._measures.roster
        present = self._directory.owners.keys()
        able = {x for x in roster if x in present or attendance.grace_left(x)}
        able -= {*self._evaluator.history.non_scorers, *self._directory.suspects}
        able -= {office for office, tries in self._tries.items() if tries >= MOST_TRIES}
        able |= roster & self._balance.losses.keys()
        return [attendance.shifts.members(shift) & able for shift in (0, 1)]

    def _text(self, offices: set[str]) -> int:
        accounts = self._directory.accounts
        return sum(max(1, accounts[office].size(1)) for office in offices)

    def owing(self) -> set[str]:
        """Names the offices yet to score: those here, and all of a shift with too few scores."""
        scored = self._balance.losses.keys()
        shifts = self._voters() if self.is_due else []
        unheard = (each for each in shifts if 2 * self._text(each & scored) < self._text(each))
        here = set().union(*shifts) & self._directory.owners.keys()
        return here.union(*unheard) - scored

    def ask(self) -> bool:
        """Begins a round of scoring, and returns whether any office that is here had one to do."""
        if not (here := self.owing() & self._directory.owners.keys()):
            return False
        if self._measures.balance != self._balance:
            kept = tuple(sorted(self._evaluator.history.to_keep - {0}))
            self._measures.balance = replace(self._balance, kept=kept)
            self._rows.clear()
        # The rounds go on through the blends, and take up each office where it left off.
        reached = {len(self._rows[office]) for office in here}
        index = self._index = min(reached, key=lambda each: (each <= self._index, each))
        offices = tuple(sorted(each for each in here if len(self._rows[each]) == index))
        order = t.StartEvaluation(last=True, latecomers=offices)
        if index < len(BLENDS):
            order = replace(order, kept=self._measures.record.number, blend=BLENDS[index])
        else:
            order = replace(order, kept=self._balance.kept[index - len(BLENDS)])
        self.asked, self._silent = set(self._evaluator.servers), set(offices)
        for server in self._evaluator.servers:
            self._evaluator.core.emit(ToShard(server, order))
        return True

    def take(self, server: str, part: t.Scored) -> None:
        for office in self._silent & part.scores.keys():
            self._silent.remove(office)
            del self._tries[office]
            self._note(office, part.scores[office].mean)
        if not part.scores:
            self.asked.discard(server)
        for office in () if self.asked else sorted(self._silent):
            self._tries[office] += 1
            if self._index >= len(BLENDS) and self._tries[office] == MOST_TRIES:
                del self._tries[office]  # that checkpoint may be lost. With no loss, it stays
                self._note(office, 0)

    def _note(self, office: str, loss: float) -> None:
        balance = self._measures.balance
        self._rows[office].append(loss)
        if len(self._rows[office]) == len(BLENDS) + len(balance.kept):
            losses = balance.losses | {office: tuple(self._rows.pop(office))}
            self._measures.balance = replace(balance, losses=losses)

    def note_release(self, office: str) -> None:
        """Excuses an office that leaves in a round: it has not failed to score."""
        self._silent.discard(office)

    def forget(self, office: str) -> None:
        """Drops its unfinished scores, since a reread may have changed its held-out text."""
        self._rows.pop(office, None)

    def choose(self, checkpoint: int) -> Blend:
        """Returns the best blend, which the leader must cut as this checkpoint."""
        balance, evaluator = self._balance, self._evaluator
        shifts = self._voters()
        weights: dict[str, float] = {}
        for shift in shifts:
            scored = shift & balance.losses.keys()
            scale = self._text(shift) / self._text(scored) / sum(map(self._text, shifts))
            weights |= {office: scale * self._text({office}) for office in sorted(scored)}
        losses = [
            sum(weight * balance.losses[office][index] for office, weight in weights.items())
            for index in range(len(BLENDS) + len(balance.kept))
        ]
        best = min(range(len(BLENDS)), key=losses.__getitem__)
        earlier = zip(balance.kept, losses[len(BLENDS) :], strict=True)
        beaten = {number for number, loss in earlier if loss > losses[best] - CLEAR_NATS}
        blended = replace(self._measures.record.candidate, number=checkpoint, same_as=0)
        evaluator.history = evaluator.history.among(evaluator.history.to_keep - beaten, blended)
        # What every office gains only shows that the steps were too short.
        shared = max(0, min(balance.losses[x][0] - balance.losses[x][best] for x in weights))
        has_forgotten = losses[0] - losses[best] - shared > FORGOTTEN_NATS
        self._measures.balance = Balance(
            balance.saved, is_applied=True, has_forgotten=has_forgotten
        )
        blend = BLENDS[best]
        figures = {"loss": losses[best], "loss_of_last": losses[0], "loss_of_mean": losses[1]}
        evaluator.core.log(
            "balance", checkpoint=checkpoint, boost=blend.boost, undo=blend.undo, **figures
        )
        return blend
