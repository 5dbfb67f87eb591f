"""orders-0.2.0/ has a registry's keys and a server's copy of them, as release 0.2.0 wrote them.

Both jobs were resumed with a hold, and had their office dismissed. The first ended, and its model
was approved. The second has been asked to stop.
"""

import json
from pathlib import Path

import pytest

from simulator.lifecycle.stores import MemoryRegistry
from splitlap.protocol.lifecycle.commands import Resume
from splitlap.protocol.scores import Candidate, Sums
from splitlap.storage.changes import change
from splitlap.storage.commit import CommitReader, JobRegistry, is_approved, read_commit, read_job
from splitlap.storage.jobs import Outdated, other_jobs, read_followed
from splitlap.storage.migration import read_record
from splitlap.storage.registry_copy import read_copy
from splitlap.storage.roster import RosterView

STORED = Path(__file__).parent / "orders-0.2.0"


@pytest.fixture
def shared():
    registry = MemoryRegistry()
    for key, value in json.loads((STORED / "keys.json").read_text()).items():
        registry.put(key, value.encode())
    return registry


def resume(shared):
    registry = JobRegistry(shared, read_commit(shared)[0].job)
    change(registry, lambda: RosterView({}), Resume(read_job(registry), 0))
    return read_commit(shared)[0]


def test_every_order_stands_and_reading_writes_nothing(shared):
    before, current = dict(shared.entries), read_commit(shared)[0]
    (first,) = (each.commit for each in other_jobs(shared, current.job))
    assert first.orders.dismissed == current.orders.dismissed == {"office"}
    assert (first.orders.is_stopping, current.orders.is_stopping) == (False, True)
    approved = [is_approved(JobRegistry(shared, x.job), x.preferred) for x in (first, current)]
    assert approved == [True, False] and shared.entries == before


def test_the_old_keys_count_no_more_after_a_command(shared):
    commit = resume(shared)
    assert not commit.is_stopping and commit.orders.dismissed == {"office"}


def test_a_server_follows_its_registry_before_and_after_that(shared):
    copy = read_copy(STORED)
    assert [each.commit.orders.dismissed for each in copy.jobs] == [{"office"}] * 2
    assert read_followed(CommitReader(shared), copy.commit, copy.jobs)[0].is_stopping
    resume(shared)
    assert not read_followed(CommitReader(shared), copy.commit, copy.jobs)[0].is_stopping


def test_but_not_a_snapshot_from_before_the_last_resume(shared):
    head, copy = json.loads(shared.get("head").value), read_copy(STORED)
    head["resume_asked_at"] -= 0.01
    shared.put("head", json.dumps(head).encode())
    with pytest.raises(Outdated):
        read_followed(CommitReader(shared), copy.commit, copy.jobs)


@pytest.mark.parametrize("head", [None, b'{"generation":1,"running":true}'])
def test_a_stop_of_the_first_release_stands_until_a_resume(shared, head):
    shared.put("head", head) if head else shared.delete("head")
    shared.put("stop", b"stop")
    assert read_commit(shared)[0].is_stopping and not resume(shared).is_stopping


def test_stored_scores_lead_to_the_verdicts_that_their_release_gave():
    """Seven offices chose checkpoint 1. Three chose 2 and scored 3, and one of those has reread."""
    history = read_record(STORED.with_name("scores-0.2.0.json").read_bytes()).history
    assert (history.best_checkpoint, history.rival, history.held) == (2, 1, (1, 2))
    best = history.row(2)
    assert (best.tokens, best.saved, best.steps, best.lacks) == (200, 20, {"a": 20}, ("z",))
    assert history.befores == dict.fromkeys("abcdxy", 9) and history.before_and_after(3) == (9, 2.5)
    ruin = Candidate(4, scores=dict.fromkeys("abcdz", Sums(1200, 300)))
    assert history.lacking(ruin, 7) == {2: {*"abcdz"}}
    history = history.with_scores(ruin.without({"z"}), 7)
    assert (history.diverged, history.best_checkpoint) == (True, 2)
