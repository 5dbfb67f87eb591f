"""The leader's part in held-out loss: has the servers score a checkpoint, and keeps the history.

1. A scoring has a list: the offices that are here as it begins. One that drops out and is soon back
   stays on it. Whoever comes later belongs to the next, unless too few have scored for a verdict.
2. Scorings come by the job's clock. No regrouping waits for one or begins one: the next generation
   asks those who are missing, on the same checkpoint.
3. A stop calls off a scoring on the way, since the last checkpoint's takes its place. So does any
   ending, if both would be of the same weights.

A checkpoint after which all would wait for its scores is scored *ahead*, while it is being saved.
Those scores are set aside until its commit, so the history knows only committed checkpoints.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from math import inf, log

from msgspec.structs import replace

from splitlap.job import UNNAMED
from splitlap.protocol import marks, recital
from splitlap.protocol import tier_messages as t
from splitlap.protocol.answers import Standing
from splitlap.protocol.effects import Core
from splitlap.protocol.evaluation import Candidate, Subject
from splitlap.protocol.leader.checking import Checking
from splitlap.protocol.leader.directory import Directory
from splitlap.protocol.leader.effects import KeepScores, ToShard
from splitlap.protocol.leader.measures import Measures
from splitlap.protocol.ledger import Account, Record, count_unsent
from splitlap.protocol.removal import inherited
from splitlap.protocol.rounds import RoundBook
from splitlap.protocol.scorecard import Scorecards, scorecards
from splitlap.protocol.scores import but, speak_for
from splitlap.protocol.turns import LITTLE, did_much, undisturbed, unharmed

LEAST_EVALUATION_GAP_SECONDS = 45
POINTS_A_JOB = 15  # at the least, if checkpoints come often enough
GAP_FOR_EACH_SECOND_TAKEN = 30
LEAST_GAP_FOR_EACH_SECOND_TAKEN = 4  # even if that leaves the job fewer points
MOST_TRIES = 3  # for an office's score that no later evaluation could make up for
RETURN_SECONDS, LAST_RETURN_SECONDS = 15, 60  # for offices that have lost their connection
ARRIVAL_SECONDS = 5  # for a moved office. If it takes longer, it scores in a round of its own
SETTLED = 0.1  # of an office's work: a rise that outlasts this is not from the others' turn
KEEP_SWEEPS = 3  # of an evaluation, that a crash may cost
EPOCHS_ALL_SCORED, EPOCHS_GROWTH = 4, 1.3  # later ones are scored at ever longer gaps


class Evaluator:
    def __init__(
        self,
        core: Core,
        servers: Sequence[str],
        directory: Directory,
        measures: Measures,
        scores_start: bool = False,
        is_current: bool = True,
    ) -> None:
        self.core, self.servers, self.directory, self.measures = core, servers, directory, measures
        self._start = start = measures.record
        self._is_current = is_current  # see `Rollout.is_current`
        history = start.history.with_batches(measures.job.train.scored_batches)
        self.history = replace(
            history, ancestors=tuple(sorted(inherited(measures.job) - {UNNAMED}))
        )
        if scores_start or start.history.latest_checkpoint < 0:
            self.history = replace(self.history, due_seconds=0)
        self._rose_at = self.history.rose_at  # the first of this turn's scores that rose
        self.loss_rose = self.history.diverged and not measures.crew.turns.are_taken
        self._start_was_scored = start.history.latest_checkpoint == start.trained > 0
        self.scoring: Record | None = None
        self.due_at = measures.now + max(0, self.history.due_seconds - measures.seconds)
        # As soon as the offices are here, and need not wait for a commit.
        self.is_owed = self.due_at <= measures.now or bool(self.history.gathered.subject)
        self._began_at = self._kept_at = self._rests_until = measures.now
        self._awaited: set[str] = set()  # servers
        self._order = t.StartEvaluation()
        self._set_aside: list[t.Scored] = []
        self._has_unkept = False  # scores that the commit record lacks
        self._is_void = False  # it is called off, or its checkpoint will never be committed
        self._late: set[str] = set()  # by rule 1
        self._listed_at, self._is_list_open = measures.now, False
        self._catching_up = False  # at the end, offices that missed the start score the base
        self._caught_up: set[str] = set()  # who has been asked to
        self._has_retried_base = False
        self._near_misses = 0  # in a row
        self._kept: int | None = None  # the earlier checkpoint that this round scores, to compare
        self._kept_tries: Counter[tuple[int, str]] = Counter()  # in this evaluation
        self.scored_last = -1  # the checkpoint that this generation has judged as the last
        self._tries: Counter[tuple[int, str]] = Counter()  # by checkpoint and office
        self._checks: Counter[tuple[int, str]] = Counter()  # likewise, on taught text
        self._asked: set[str] = set()  # in this round, and on the connection that each has now
        self._ordered: set[str] = set()  # likewise, with those who hold nothing out
        self._heard: set[str] = set()  # in the last checkpoint's scoring, likewise
        self._left_at: dict[str, float] = {}
        waited = min(self.history.waited_seconds, LAST_RETURN_SECONDS - RETURN_SECONDS)
        self._led_since = measures.now - waited  # or leaders that keep dying would wait for ever
        self.kept_out_at = -inf  # when the servers last let no office in
        self.is_stopping = False
        self.moved: set[str] = set()  # or cut off by their servers, which must not cost their votes
        self._stage: int | None = None  # of the epochs, at the last barrier for a score
        self._outdated: set[str] = set()  # who may have scored other text in this evaluation
        self._scorecards: dict[int, Scorecards] = {}
        self._checking = Checking(directory, measures.job.train.max_seconds)
        self._looked_at = measures.now
        self._passes: tuple[Record | None, dict[str, int]] = None, {}
        self._prune_marks()

    def standings(self) -> dict[str, Standing]:
        """Tells how far the newest checkpoint has learnt the answers of each teacher of chats."""
        return self.history.standings(self.measures.record.weights_from)

    def check(
        self, newest: Record, now: float, only: set[str] | None = None, is_last: bool = False
    ) -> bool:
        """Has those who are here count their right answers. Tells whether counts are to come."""
        owing = self._checking.owing(self.history, newest)
        if not self.is_stopping:
            owing |= self._checking.owing_pieces(self.history, newest, now, is_last)
        asked = (owing if only is None else owing & only) - self._late
        if asked and self.scoring is None:
            self._checking.note_asked(asked, newest)
            others = frozenset(self.directory.accounts.keys() - asked)
            self._order = t.StartEvaluation(done=others, is_check=True)
            self.scoring, self._awaited, self._outdated = newest, set(self.servers), set()
            for server in self.servers:
                self.core.emit(ToShard(server, replace(self._order, is_ahead=self._is_ahead)))
        return bool(asked)

    @property
    def _is_ahead(self) -> bool:
        return self.scoring is not None and self.scoring.number > self.measures.record.number

    @property
    def listed(self) -> set[str]:
        """Names the offices that are here, but for those who belong to the next scoring."""
        return self.directory.owners.keys() - self._late

    def open_list(self) -> None:
        """A stopped job that gathers its offices anew has no next scoring, and holds up nothing."""
        self._is_list_open, self._late = True, set()

    def close_list(self) -> None:
        """Call it once all that follows from the end of a round has begun."""
        if self.scoring is None:
            self._late, self._heard, self._listed_at = set(), set(), self.measures.now

    def score_if_due(self, record: Record, now: float) -> None:
        if now >= self.due_at:
            self.is_owed |= self.scoring is not None and self._order.is_check
            self.score(record, now)

    def note_commit(self, record: Record, now: float) -> None:
        """Takes in the scores that were ahead of it."""
        if self.scoring and self.scoring.number == record.number:
            self.scoring, parts, self._set_aside = record, self._set_aside, []
            for part in parts:
                self._gather(record, part, now)

    def note_abandoned_checkpoint(self) -> None:
        self._is_void |= self._is_ahead

    def note_ending(self) -> None:
        """Call it when the newest checkpoint is the job's last, and no round can follow."""
        is_last = self.scoring and self.scoring.weights_from == self.measures.record.weights_from
        if is_last and not (self._order.is_check or self._is_void):
            self._call_off()

    def _call_off(self) -> None:
        """Applies rule 3. The base model's scores are needed in any case."""
        if self._is_current and self.scoring and self.scoring.trained and not self._order.last:
            self._is_void = True
            for server in sorted(self._awaited):
                self.core.emit(ToShard(server, t.EndEvaluation()))

    def _check_those_on_the_move(self, now: float) -> None:
        if self.history.checks and now - self._looked_at >= self.measures.sweep_seconds:
            newest, self._looked_at = self.measures.record, now
            if moving := self._checking.on_the_move(newest, now):
                self.check(newest, now, moving)

    def scorecards(self, checkpoint: int) -> Scorecards:
        """Pools the marks, once for each evaluation: a status is made far more often."""
        if checkpoint not in self._scorecards:
            self._scorecards[checkpoint] = scorecards(self.history.marks, checkpoint)
        return self._scorecards[checkpoint]

    def _prune_marks(self) -> None:
        history = self.history
        models = history.best_checkpoint, history.lowest, history.latest_checkpoint
        shown = 0, *models, history.gathered.checkpoint
        history = replace(history, recitals=recital.lasting(history.recital_counts))
        self.history = replace(history, marks=marks.only(history.marks, shown))
        self._scorecards.clear()

    def _is_ruin(self, scored: Candidate) -> bool:
        """Tells whether the job has diverged.

        Where offices take turns, their loss also rises in the others' turn. A rise then counts only
        if the others have not trained since the best, or if it outlasts a tenth of their own work.
        Only another such turn begins that count again, and no score that an office misses.
        """
        history, first = self.history, self._rose_at
        takes_turns = self.measures.crew.turns.are_taken
        if not ((history.diverged or history.may_have_diverged) and takes_turns):
            self._rose_at = None
            return history.diverged
        if history.judged != scored.number:
            return False
        own, other = scored.scores.keys(), scored.steps.keys() - scored.scores.keys()
        group = {*own, *self._present()}
        group.update(() if group.isdisjoint(history.rose_for) else history.rose_for)
        if not first or did_much(other - group, first, scored):
            self._rose_at, first, group = scored, scored, {*own, *self._present()}
        self.history = replace(history, rose_for=tuple(sorted(group)))
        work = sum(scored.steps.get(x, 0) + scored.left.get(x, 0) for x in own)
        has_lasted = scored.steps_since(first, own) >= max(1, SETTLED * work)
        had_turn = scored.steps_since(Candidate(0, steps=history.best_steps), other)
        return history.diverged and (has_lasted or not had_turn)

    @property
    def fallbacks(self) -> set[int]:
        """The checkpoints that a job which diverges may go back to."""
        subject = self.history.gathered.subject
        scored = self.scoring or (subject and subject.candidate)
        return {*self.history.to_keep, *([scored.number] if scored else [])}

    @property
    def is_at_scored_start(self) -> bool:
        """Whether no step has been saved since the scored checkpoint that the job went on from."""
        return self._start_was_scored and self.measures.record.saved == self._start.saved

    def note_time(self, now: float) -> None:
        """Keeps the time of the next scoring, for whichever generation comes next."""
        wait = 0 if self.is_owed else max(0, self.due_at - now)
        self.history = replace(self.history, due_seconds=wait and self.measures.seconds + wait)

    def wants_checkpoint(self) -> bool:
        """Tells whether the job has come far enough in its epochs to need another score.

        Overfitting goes by epochs and not by the clock, so even a short job must have a best.
        """
        if self._stage is None:
            self._stage = _stage(self.measures.epochs_trained)
        is_new = _stage(self.measures.epochs_trained) != self._stage
        is_last = self.measures.epochs_trained >= self.measures.job.train.epochs
        return is_new and bool(self.directory.scorers) and not (is_last or self.scoring)

    def note_barrier(self, now: float) -> None:
        if self.wants_checkpoint():
            self._stage, self.due_at = None, now
        self.is_owed &= self.measures.started_at is None

    def note_reread(self, client: str) -> None:
        self.forget(client)
        self.is_owed |= self.is_at_scored_start

    def forget(self, client: str) -> None:
        """Drops an office's scores after a reread, unless its held-out text is as it was."""
        if (text := self.history.texts.get(client)) and text == self._text_of(client):
            return
        book = marks.without_held_out(self.history.marks, client)
        self.history = replace(self.history.without(client), marks=book)
        self._caught_up.discard(client)
        self._outdated.add(client)

    def _text_of(self, client: str) -> str:
        return self.directory.held_out_digests.get(client, "")

    def note_arrival(self, client: str) -> None:
        """Records an office's split, and whether it scores.

        One that holds nothing out has no say, even when it is away in a later generation.
        A score holds only for the text that it was of, whichever leader saw that change.
        """
        if self.history.texts.get(client):
            self.forget(client)
        known = self.history.non_scorers
        if (client in known) == (client in self.directory.scorers):
            self.history = replace(self.history, non_scorers=tuple(sorted({*known} ^ {client})))
        if (client in (exiting := self.history.exiting)) != self.directory.exits.get(client, False):
            self.history = replace(self.history, exiting=tuple(sorted({*exiting} ^ {client})))
        splits, texts = self.history.splits, self.directory.texts.get(client)
        if (client in (checkers := self.history.checkers)) != bool(texts and texts.taught_digest):
            self.history = replace(self.history, checkers=tuple(sorted({*checkers} ^ {client})))
        checks = self.history.checks
        if not (texts and texts.chat_batches):
            self.history = replace(self.history, checks=but(checks, {client}))
        else:  # a reread may change what it vouches for, and no weight
            own = tuple(x for x in checks.get(client, ()) if x.digest == texts.chats_digest)
            self.history = replace(self.history, checks=checks | {client: own})
        was_away = self.measures.now - self._left_at.get(client, self._led_since) > RETURN_SECONDS
        latest = self.history.row(self.history.latest_checkpoint)
        weights = latest.same_as or latest.number
        if was_away and all(each.checkpoint < weights for each in checks.get(client, ())):
            self._checking.arrived.add(client)
        if self.scoring and not self._is_list_open and self._is_late(client):
            self._late.add(client)
        if texts and texts.split not in ("", splits.get(client)):
            self.history = replace(self.history, splits=splits | {client: texts.split})

    def note_release(self, client: str, now: float) -> None:
        for offices in self._asked, self._ordered, self._heard:
            offices.discard(client)
        self._left_at[client] = now

    def note_roster(self, clients: frozenset[str]) -> None:
        departed = tuple(sorted(self.directory.accounts.keys() - clients))
        self.history = replace(self.history, departed=departed)

    def note_rounds(self, book: RoundBook) -> None:
        self.history = replace(self.history, rounds=book)

    def note_round(self, newest: Record, pupils: Iterable[str]) -> None:
        self.history = self.history.before_round(newest.candidate, pupils)

    def note_doubt(self, accounts: dict[str, Account], scored: int = -1) -> None:
        self.history = self.measures.with_doubt(self.history, accounts, scored)

    def note_ruin(self) -> None:
        self.loss_rose = True

    def note_kept_out(self, now: float) -> None:
        self.kept_out_at = now

    def note_stop(self) -> None:
        if not self.is_stopping:
            self._call_off()
        self.is_stopping = True

    def note_moves(self, clients: Iterable[str]) -> None:
        self.moved.update(clients)

    def lift_stop(self) -> None:
        self.is_stopping, self.moved = False, set()

    def note_start(self, now: float) -> None:
        if self.is_owed:
            self.due_at = now + LEAST_EVALUATION_GAP_SECONDS

    def score_last(self, newest: Record, now: float) -> bool:
        """Scores the last checkpoint. First, those who missed the start score the base."""
        on_their_way = (self._left_at.get(x, -inf) for x in self.moved - self.listed)
        if now - max(on_their_way, default=-inf) < ARRIVAL_SECONDS:
            return True
        if self.scoring is None and self.scored_last == newest.trained:
            self._reopen_for_arrivals(newest.trained)
        unscored = self._present() - self._scored_base() | self._untested()
        unscored -= self._caught_up | self._late
        has_use = newest.trained or self.history.began_untrained
        if self.scoring is None and unscored and has_use:
            self._caught_up |= unscored
            self._catching_up = True
            self._begin(Record(), t.StartEvaluation(last=True), now)
        is_due = self._catching_up or self.score(newest, now, last=True)
        return is_due or self._checks_again(newest, now) or self.check(newest, now, is_last=True)

    def _reopen_for_arrivals(self, number: int) -> None:
        """Those who have come since its scoring ended score it too. The others' scores stand."""
        scores = self.history.row(number).scores
        arrived = self._present() - self._asked - scores.keys()
        if self.is_stopping:  # nothing else would check their chats for recital
            chatting = self.listed & self.history.checks.keys()
            arrived |= chatting - self._ordered - self.history.marks.get(number, {}).keys()
        arrived -= self._late
        if self.history.batches and any(self._tries[number, x] < MOST_TRIES for x in arrived):
            history = self.history.with_gathered(number, scores)
            self.scored_last, self.history = -1, replace(history, latest_is_open=True)

    def _checks_again(self, newest: Record, now: float) -> bool:
        """Tells whether a check on taught text may yet come after a passing fault."""
        owing = self.history.owing_checks(newest.candidate)
        owing = {x for x in owing if self._checks[newest.trained, x] < MOST_TRIES}
        if not (here := owing & self.directory.owners.keys()):
            return self._may_return(owing, now)
        self._checks.update((newest.trained, client) for client in here)
        self._caught_up, self._late, self.scored_last = self._caught_up - here, set(), -1
        book = marks.without_first_taught(self.history.marks, here)
        self.history = replace(self.history, marks=book, latest_is_open=True)
        return self.score_last(newest, now)

    def awaits_turn(self, newest: Record, now: float) -> bool:
        """Tells whether the verdict on the last checkpoint waits for offices with other hours.

        Where offices take turns, those who end the job cannot tell whether it forgot the rest.
        After only a little of that, most can speak for all, if none of them has been forgotten.
        One that finished before the others came, and is asked in vain, leaves the model in doubt.
        """
        measures, history = self.measures, self.history
        scored = history.row(newest.trained).scores.keys()
        unheard = (measures.crew.overtaken & history.lows.keys()) - scored
        measures.await_scores({x for x in unheard if self._tries[newest.trained, x] >= MOST_TRIES})
        can_ask = history.batches and (unheard - measures.owing_scores) & self._present()
        if can_ask or history.gathered_for(newest.trained):  # in a round that gave way
            return self._begin_next(newest, now)
        if checkers := history.owing_checks(newest.candidate):
            return self._awaits(checkers & measures.roster)
        lacks_scores = unheard or history.lacks_scores(newest.candidate)
        is_needed = measures.crew.turns.are_taken or lacks_scores
        if not (is_needed and history.points and history.batches):
            return False
        taught = {x for x in measures.roster & newest.steps.keys() if newest.steps[x]}
        owing = {
            client
            for client in taught - scored - self._mute()
            if self._tries[newest.trained, client] < MOST_TRIES
        }
        text = {client: newest.accounts[client].whole_epoch for client in taught}
        at_risk = sum(text[x] for x in owing if measures.crew.turns.has_missed_one(x))
        is_slight = not did_much(newest.apart, Candidate(0), newest.candidate)
        has_witness = bool(scored - {*newest.apart})
        is_vouched_for = is_slight and has_witness and not history.forgotten(newest.trained)
        is_safe = is_vouched_for or at_risk <= LITTLE * sum(text.values())
        if 2 * len(scored) > self._voters() and is_safe:
            return False
        if owing & self._present():
            return self._begin_next(newest, now)
        return self._awaits(owing)

    def _begin_next(self, newest: Record, now: float) -> bool:
        self._late.clear()
        self._begin(newest, t.StartEvaluation(True, self.history.befores), now)
        return True

    def _awaits(self, owing: set[str]) -> bool:
        """Tells whether any of them is away, and may yet come within its grace."""
        measures, away = self.measures, owing - self.directory.owners.keys() - self._sent_home()
        awaited = set(filter(measures.attendance.can_wait_for_idle, away))
        if awaited:
            measures.await_scores(awaited)
        return bool(awaited)

    def _sent_home(self) -> set[str]:
        """Names those that an earlier ending let go, unless they have been seen since."""
        return self.measures.attendance.sent_home - self.directory.answered

    def score_start(self, start: Record, now: float) -> None:
        """Finishes an earlier generation's scoring, or else scores the starting checkpoint.

        It does so again if too few judged it, or many of those here are new or have reread.
        """
        history, present, self.is_owed = self.history, self._present(), False
        if unfinished := self._unfinished():
            self._begin(unfinished, t.StartEvaluation(asks_all=True), now)
            return
        known = present & history.best.keys()
        is_same_text = self._start.history.batches in (None, history.batches)
        can_compare = is_same_text and 2 * len(known) > len(present)
        is_unjudged = history.judged < start.weights_from and present - history.latest.keys()
        if self.is_at_scored_start and present and (is_unjudged or not can_compare):
            self._begin(start, t.StartEvaluation(), now)
        else:
            self.score(start, now)

    def _unfinished(self) -> Record | None:
        """Stands for the checkpoint of such a scoring. `Subject` has what else differs."""
        subject, newest = self.history.gathered.subject, self.measures.record
        if self.scoring or not subject:
            return None
        if subject.candidate.number == newest.number:
            return newest
        older = replace(newest, number=subject.candidate.number, same_as=subject.candidate.same_as)
        return older if self._is_current else None

    def score(self, newest: Record, now: float, last: bool = False) -> bool:
        """Returns whether that checkpoint's score is still to come."""
        history = self.history
        again = last and history.latest_is_open and self.scored_last != newest.trained
        if history.latest_checkpoint >= newest.trained and not again:
            return False
        if self.scoring is None and not last and self._owes_base(newest):
            self._has_retried_base = True
            self._begin(Record(), t.StartEvaluation(), now)
        elif self.scoring is None:
            self._begin(newest, t.StartEvaluation(last, history.befores if last else {}), now)
        return True

    def _owes_base(self, newest: Record) -> bool:
        """Checkpoints overtook its evaluation, and then a fault ended that."""
        is_unscored = self.history.latest_checkpoint <= 0 and not self.history.points
        can_score = self.history.batches and self._present() and not self._has_retried_base
        return is_unscored and bool(newest.trained and can_score)

    def note_halt(self) -> None:
        self.history = replace(self.history, listed=len(self._teachers_at_hand()))

    def has_most_of_list(self) -> bool:
        """Tells whether enough have scored a stopped job, or are here to.

        Those who were at it may be switched off, since all is saved. The quickest are no sample.
        """
        teachers = len(self._teachers())
        listed = min(teachers, self.history.listed or teachers)
        return not listed or 2 * len(self._teachers_at_hand()) > listed

    def _teachers(self) -> set[str]:
        return {x for x in self.measures.roster if self.measures.record.candidate.steps.get(x)}

    def _teachers_at_hand(self) -> set[str]:
        record = self.measures.record
        unheard = self.history.unchecked(record.candidate) - self._gathered(record).scores.keys()
        return self._teachers() - (unheard - self.directory.owners.keys())

    def owing_nothing(self) -> set[str]:
        """Names those who have scored the newest checkpoint, and all that it is compared with."""
        scored = self._gathered(self.measures.record)
        if self.history.gathered.subject or not scored.scores:
            return set()
        return set(scored.scores).difference(*self.history.lacking(scored, self._voters()).values())

    def _gathered(self, record: Record) -> Candidate:
        return Candidate(record.trained, scores=self.history.gathered_for(record.trained))

    def _present(self) -> set[str]:
        """Names the offices that can score now."""
        return self.directory.scorers & self.directory.owners.keys()

    def _testers(self) -> set[str]:
        """Names the offices that are here and score a test text, or taught text."""
        texts, here = self.directory.texts, self.directory.owners
        if not self.history.batches:
            return here.keys() & self.history.checkers
        return {x for x in here if x in texts and texts[x].test_batches}

    def _untested(self) -> set[str]:
        """Names the testers that have not scored the weights before training on that very text."""
        first = self.history.marks.get(0, {})
        scored = {name: each.test.digest for name, each in first.items() if each.test}
        taught = {name: each.taught.digest for name, each in first.items() if each.taught}
        texts, is_on = self.directory.texts, self.history.batches
        needs_taught = not (is_on and self._present())
        return {
            x
            for x in self._testers()
            if (is_on and scored.get(x, "") != texts[x].test_digest)
            or (needs_taught and taught.get(x, "") != texts[x].taught_digest)
        }

    def _scored_base(self) -> set[str]:
        return {*self.history.befores, *self._mute()} - self._untested()

    def _voters(self) -> int:
        """Counts the offices that have a say.

        Those that have never come have one only while the job may yet hear it.
        """
        directory, measures = self.directory, self.measures
        came = directory.accounts.keys()
        offices = measures.roster & came if self._order.last else measures.remaining(came)
        return len(offices - self._mute())

    def _mute(self) -> set[str]:
        """Names the offices that hold nothing out."""
        return {*self.directory.answered, *self.history.non_scorers} - self.directory.scorers

    def _begin(self, record: Record, order: t.StartEvaluation, now: float) -> None:
        if not record.trained or self.is_at_scored_start:  # no later scoring could make up for it
            order = replace(order, asks_all=True)
        self.scoring, self._order, self._began_at, self._kept_at = record, order, now, now
        if order.last:
            self.history = self.history.without_subject()
        elif record.trained and record.number == self.measures.record.number:
            passes = self.measures.passes(record)
            passes = {x: passes[x] for x in self.history.checks if passes.get(x)}
            subject = Subject(record.candidate, record.block, passes)
            self.history = self.history.with_subject(subject)
        self._ask(record)

    def _subject(self, record: Record) -> Subject | None:
        gathered = self.history.gathered
        return gathered.subject if gathered.checkpoint == record.trained else None

    def _ask(self, record: Record) -> None:
        """Begins a round for the offices that are there and have not scored."""
        done = self._done(record) | self._late
        if self._order.last and record.trained:
            done |= self._heard - self.directory.scorers  # no score shows that they are done
        order = replace(self._order, done=done, is_untrained=not record.trained)
        self._awaited, self._outdated = set(self.servers), set()
        if self._is_ahead:
            order = replace(order, is_ahead=True)
        elif record.trained != self.measures.record.trained:
            subject = self._subject(record)
            able = self.listed if subject else self._present() | self._testers()
            order = replace(order, latecomers=tuple(sorted(able - done)), kept=record.trained)
            order = replace(order, overtaken=subject.block if subject else None)
            if not order.latecomers:
                self._awaited.clear()
        self._asked, self._ordered = self._present() - self._late, self.listed - done
        self._tries.update((record.trained, client) for client in self._asked | self._ordered)
        self._kept = None
        for server in filter(self._awaited.__contains__, self.servers):
            self.core.emit(ToShard(server, order))

    @property
    def at_work(self) -> set[str]:
        """Names the servers that have yet to end this round."""
        return self._awaited

    @property
    def owing(self) -> set[str]:
        """Names those who are at the last checkpoint's score, and could go on elsewhere."""
        return self._ordered - self._heard if self._last_round() else set()

    def ask_at(self, server: str) -> None:
        """Has a server that has ended its part of this round take on those who have come to it."""
        if not (record := self._last_round()) or server in self._awaited:
            return
        new = self.listed - self._ordered - self._heard - self._done(record)
        there = {x for x in new if self.directory.owners[x] == server}
        if offices := {x for x in there if self._tries[record.trained, x] < MOST_TRIES}:
            self._tries.update((record.trained, client) for client in offices)
            self._ordered, self._asked = self._ordered | offices, self._asked | offices
            self._awaited.add(server)
            others = frozenset(self.directory.accounts.keys() - offices)
            order = replace(self._order, done=others, is_ahead=self._is_ahead)
            self.core.emit(ToShard(server, order))

    def _last_round(self) -> Record | None:
        """Returns the last checkpoint, while servers score it on weights that all have at hand."""
        record, is_plain = self.scoring, self._order.last and self._kept is None
        if not (record and record.trained and is_plain and self._is_current):
            return None
        is_newest = self._is_ahead or record.number == self.measures.record.number
        return record if is_newest and not self._is_void else None

    def _done(self, record: Record) -> frozenset[str]:
        befores = self._scored_base() if self._catching_up else ()
        return frozenset({*self.history.gathered_for(record.trained), *befores})

    def take(self, server: str, part: t.Scored, now: float) -> None:
        if self.scoring is None:
            return
        if not (part.scores or part.marks):
            self._awaited.discard(server)
            self.advance(now)
            return
        if self._last_round():
            self._heard.update(part.scores, part.marks)
        if self._is_ahead:
            self._set_aside.append(part)
        else:
            self._gather(self.scoring, part, now)

    def advance(self, now: float) -> None:
        """Decides what follows a round.

        A passing fault must not cost a score that cannot be had later.
        """
        if (record := self.scoring) is None:
            is_next = self.is_owed and self.measures.started_at is not None
            if not (is_next or self.is_stopping):
                self._check_those_on_the_move(now)
            return
        self._keep_scores(now)
        if self._awaited:
            return
        if self._is_void:
            self.scoring, self._set_aside, self._is_void = None, [], False
            self.history = self.history.without_subject()
            self._late, self._heard = set(), set()
            return
        if self._is_ahead:
            return
        if self._order.is_check:
            self.scoring = None
            self.core.emit(KeepScores())
            return
        order, done = self._order, self._done(record)
        if (order.last or order.asks_all) and self.history.batches:
            too_few = 2 * len(done) <= self._voters()
            if too_few and not (self.is_stopping and done):
                self._late.clear()
            missing = self._present() - self._late - done - (set() if too_few else self._asked)
            if any(self._tries[record.trained, client] < MOST_TRIES for client in missing):
                if order.last and not self._catching_up:
                    self.scoring = None  # `score_last` asks next, for the base first
                else:
                    self._ask(record)
                return
            if too_few and self._may_return(
                self.directory.accounts.keys() - self._mute() - done, now
            ):
                return
            if self._may_return(self.moved - self._mute() - done, now):
                return
        if not self._scores_kept(record, now):
            self._conclude(record, now)

    def _may_return(self, clients: set[str], now: float) -> bool:
        """Tells whether any has only just left."""
        exited = self._sent_home().intersection(self.history.exiting)
        away = (clients & self.measures.remaining(())) - self._present() - exited
        if not (expected := [x for x in away if self._is_expected(x, now)]):
            return False
        left_at = max(map(self._away_since, expected))
        if self._is_final and abs(now - left_at - self.history.waited_seconds) > ARRIVAL_SECONDS:
            self.history = replace(self.history, waited_seconds=now - left_at)
            self.core.emit(KeepScores())
        return True

    @property
    def _is_final(self) -> bool:
        return self._order.last and not self.is_stopping

    def _is_late(self, client: str) -> bool:
        came_at, _ = self.directory.stays[client]
        is_first = client not in self._left_at and came_at - self._led_since < RETURN_SECONDS
        return came_at > self._listed_at and not (is_first or self._is_expected(client, came_at))

    def _is_expected(self, client: str, now: float) -> bool:
        patience = LAST_RETURN_SECONDS if self._is_final else RETURN_SECONDS
        return now - self._away_since(client) < patience

    def _away_since(self, client: str) -> float:
        unseen = self._led_since if self._is_final else -inf  # it may have left in a restart
        return max(self._left_at.get(client, unseen), self.kept_out_at)

    def _scores_kept(self, record: Record, now: float) -> bool:
        """Tells whether the verdict waits for scores of a kept checkpoint. It asks for them."""
        scored = replace(self._gathered(record), same_as=record.same_as)
        owed = [*self.history.lacking(scored, self._voters()).items()]
        if not self._order.last:  # `score_last` has asked for the base
            owed.append((0, self.history.off_curve(scored)))
        elif lowest := self.history.lower_than(record.weights_from):  # the ending shows its scores
            owed.append((lowest, scored.scores.keys() - self.history.row(lowest).scores.keys()))
        for kept, lacking in owed:
            lacking = {each for each in lacking if self._kept_tries[kept, each] < MOST_TRIES}
            if here := sorted(lacking & self._present()):
                self._kept, self._awaited, self._outdated = kept, set(self.servers), set()
                self._kept_tries.update((kept, client) for client in here)
                order = t.StartEvaluation(self._order.last, latecomers=tuple(here), kept=kept)
                for server in self.servers:
                    self.core.emit(ToShard(server, replace(order, is_untrained=not kept)))
                return True
            if self._order.last and self._may_return(lacking, now):
                return True
        return False

    def _conclude(self, record: Record, now: float) -> None:
        self.scoring, scores = None, self.history.gathered_for(record.trained)
        if self._catching_up:
            self._catching_up = False
            if not self.history.began_untrained:
                self.history = self.history.with_base(scores)
            self._prune_marks()
            return
        if self._order.last:
            self.scored_last, self._heard = record.trained, set()
        self._kept_tries.clear()
        self.history = replace(self.history, waited_seconds=0)
        voters, epochs = self._voters(), self.measures.job.train.epochs
        scorers = scores.keys() | self.history.row(record.trained).scores.keys()
        is_open = not self._order.last or 2 * len(scorers) <= voters
        expected = self.measures.remaining(()) & record.accounts.keys()
        left = {client: count_unsent(record.accounts[client], epochs) for client in expected}
        subject = self._subject(record)
        scored = replace((subject or record).candidate, scores=scores, left=left)
        history = self.history.with_scores(scored, voters, is_open)
        before = self.history.row(self.history.latest_checkpoint)
        history = history.with_own_rises(before, undisturbed(record.turns, before, scored))
        history = replace(history, scored_at=history.scored_at | unharmed(record.turns, scored))
        self.history = history
        self.loss_rose = self._is_ruin(scored)
        first = self._rose_at and Candidate(self._rose_at.number, steps=self._rose_at.steps)
        group = self.history.rose_for if first else ()
        history = self.history = replace(history, rose_at=first, rose_for=group)
        if scores and (loss := history.loss_of(scored.number)) is not None:
            self.core.log("evaluate", checkpoint=record.number, loss=loss)
        elif record is self._start and not history.points:
            # Nothing speaks against the checkpoint that we began from, so never go back beyond it.
            self.history = history.with_best(scored)
        self._prune_marks()
        took = now - self._began_at
        self._rests_until = self._began_at + LEAST_GAP_FOR_EACH_SECOND_TAKEN * took
        gap = max(LEAST_EVALUATION_GAP_SECONDS, GAP_FOR_EACH_SECOND_TAKEN * took)
        self._near_misses = self._near_misses + 1 if self._was_near_miss(scored, now) else 0
        is_due_again = 0 < self._near_misses <= MOST_TRIES
        self.due_at = now if is_due_again else max(now, self._began_at + gap)
        self.note_time(now)
        if scores and not self._order.last:  # the generation may fail before any barrier
            self.core.emit(KeepScores())

    def _was_near_miss(self, scored: Candidate, now: float) -> bool:
        """Tells whether too few scored, though enough are at work: they were changing servers."""
        moving = {x for x, at in self._left_at.items() if now - at < ARRIVAL_SECONDS}
        able = self._present() | (moving & self.directory.scorers) | scored.scores.keys()
        voters = self._voters()
        return speak_for(len(able), voters) and not scored.speaks_for(voters)

    def _is_of_its_chats(self, office: str, own: marks.OfficeMarks) -> bool:
        """It may have reread while its server waited for the others' counts."""
        texts = self.directory.texts.get(office)
        return texts is None or own.census is None or own.census.digest == texts.chats_digest

    def _gather(self, record: Record, part: t.Scored, now: float) -> None:
        if not self._outdated.isdisjoint([*part.scores, *part.marks]):
            return
        if any(each.answers or each.census for each in part.marks.values()):
            if self._passes[0] is not record:
                subject = self._subject(record)
                self._passes = record, subject.passes if subject else self.measures.passes(record)
            passes = self._passes[1]
            current = {x: own for x, own in part.marks.items() if self._is_of_its_chats(x, own)}
            self.history = self.history.with_checks(record.weights_from, passes, current)
        if self._order.is_check:
            return
        texts = {client: self._text_of(client) for client in part.scores}
        number = record.trained if self._kept is None else self._kept
        shown = {client: replace(each, answers=None) for client, each in part.marks.items()}
        book = marks.entered(self.history.marks, number, shown)
        self.history = replace(self.history, texts=self.history.texts | texts, marks=book)
        if self._kept is not None:
            self.history = self.history.with_kept(self._kept, part.scores)
        elif self._catching_up and self.history.began_untrained:
            self.history = self.history.with_first(part.scores)
        else:
            self.history = self.history.with_gathered(record.trained, part.scores)
        self._has_unkept = True

    def _keep_scores(self, now: float) -> None:
        is_time = now - self._kept_at >= KEEP_SWEEPS * self.measures.sweep_seconds
        if self._has_unkept and (is_time or not self._awaited):
            self._kept_at, self._has_unkept = now, False
            self.core.emit(KeepScores())

    def expect(self, job_seconds: float) -> None:
        gap = max(LEAST_EVALUATION_GAP_SECONDS, job_seconds / POINTS_A_JOB)
        self.due_at = min(self.due_at, max(self._began_at + gap, self._rests_until))


def _stage(epochs: float) -> int:
    later = log(max(1, epochs / EPOCHS_ALL_SCORED), EPOCHS_GROWTH)
    return int(min(epochs, EPOCHS_ALL_SCORED) + later)
