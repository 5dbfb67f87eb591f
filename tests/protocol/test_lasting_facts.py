"""The commit record keeps who taught a job, and what it was found to recite, whatever follows."""

import random

import msgspec
import pytest
from msgspec.structs import replace

from splitlap.job import UNNAMED, Job, Model
from splitlap.protocol.evaluation import History
from splitlap.protocol.ledger import Record
from splitlap.protocol.lifecycle import commands as c
from splitlap.protocol.lifecycle.fetching import UNAPPROVED, refusal
from splitlap.protocol.lifecycle.state import Commit, Kept, Reference, furthest
from splitlap.protocol.marks import Completions, OfficeMarks, Recital
from splitlap.protocol.recital import recited
from splitlap.protocol.removal import among, known_teachers, teachers
from splitlap.protocol.status import ClientLoad, ClientStatus, Status

JOB, OFFICES = Job(Model("m")), ["a", "b", "c", "d", "e", "f"]
RECITING, CLEAN = Recital(Completions(8, 8)), Recital(Completions(8, 0))


def applied(commit, command):
    command = command if isinstance(command, c.Order) else c.Lead(commit, command)
    after = c.apply(c.State(commit, JOB, ["s"]), command)
    return msgspec.json.decode(msgspec.json.encode(after), type=Commit)


def saved(commit, ledger=()):
    number = commit.next_checkpoint
    kept, none = Kept(Reference(number, 1, f"{number:064}"), ("s",)), frozenset()
    return applied(commit, c.Save(kept, 2, none, number, none, True, teachers=frozenset(ledger)))


@pytest.mark.parametrize("seed", range(30))
def test_no_history_of_saves_scores_stops_and_steps_back_forgets_a_teacher_or_a_finding(seed):
    rng, commit = random.Random(seed), saved(Commit())
    taught, counts = set(), []
    for _ in range(40):
        before, newest = commit, commit.newest.number
        match rng.choice(["save", "score", "restart", "back"]):
            case "save":
                taught.update(ledger := rng.sample(OFFICES, rng.randrange(2)))
                commit = saved(commit, ledger)
            case "score" if all(number < newest for number, _, _ in counts):
                office, count = rng.choice(OFFICES[:2]), rng.choice([RECITING, CLEAN])
                counts.append((newest, office, count))
                history = History(marks={newest: {office: OfficeMarks(recital=count)}})
                commit = furthest(before, applied(commit, c.Score(history, newest)))
            case "restart":
                commit = applied(commit.stopped(JOB), c.Resume(JOB, 0))
            case "back":
                commit = commit.gone_back(commit.checkpoints[:1], 1)
                newest = commit.newest.number
                left = (x for x in counts if x[0] <= newest or x[2] == RECITING)
                counts = [(min(number, newest), office, own) for number, office, own in left]
        last = {office: own for number, office, own in counts if number <= commit.newest.number}
        reciting = {office for office, own in last.items() if own == RECITING}
        assert teachers(JOB, commit) == teachers(JOB, commit.stopped(JOB)) == taught
        if reciting and commit.preferred == commit.newest:
            assert refusal(JOB, commit.stopped(JOB), "a") == UNAPPROVED
        history = commit.updated(Record()).history
        assert recited(history.recital_counts, commit.newest.number).keys() >= reciting
        assert len(commit.recitals) <= len(counts)


def test_only_that_offices_clean_count_or_an_approval_releases_a_model_that_recited():
    def scored(commit, office, count):
        number = commit.newest.number
        history = History(marks={number: {office: OfficeMarks(recital=count)}})
        return applied(commit, c.Score(history, number))

    later = saved(saved(saved(scored(saved(Commit()), "a", RECITING))))
    assert scored(later, "b", CLEAN).is_doubted and not scored(later, "a", CLEAN).is_doubted
    assert not applied(later.stopped(JOB), c.Approve()).is_doubted


def test_a_clean_count_of_other_text_lifts_no_finding():
    found = History(marks={1: {"a": OfficeMarks(recital=RECITING)}})
    for history, stands in (found, False), (found.without("a"), True):
        clean = replace(history, marks=history.marks | {2: {"a": OfficeMarks(recital=CLEAN)}})
        assert applied(saved(saved(Commit())), c.Score(clean, 2)).is_doubted == stands


def test_no_notice_calls_an_earlier_releases_running_job_withdrawn():
    assert not among(["b"], known_teachers(JOB, replace(saved(Commit()), teachers=None)))


def test_an_earlier_releases_record_is_judged_by_its_figures_and_without_any_by_the_worst():
    old = replace(saved(Commit()), teachers=None)
    figures = Status(mode="async", clients=[ClientStatus("a", "ready", None, 5, 5, ClientLoad())])
    assert teachers(JOB, old, figures) == teachers(JOB, replace(old, final=figures)) == {"a"}
    assert teachers(JOB, old.stopped(JOB)) == {UNNAMED}
    assert among(["b"], teachers(JOB, old)) and not among(["b"], teachers(JOB, saved(old, "a")))
