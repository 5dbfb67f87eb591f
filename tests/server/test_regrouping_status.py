"""What `status` says between two generations."""

import asyncio
from unittest.mock import AsyncMock, Mock

from splitlap.job import Job, Model
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.lifecycle.commands import Lead, State, apply
from splitlap.protocol.ranges import Ranges
from splitlap.server import tier
from splitlap.server.committer import _save, waiting_status
from splitlap.storage.checkpoints import Reference
from splitlap.storage.commit import Commit, Kept


def test_a_notice_during_a_regrouping_still_counts_what_is_saved(monkeypatch):
    monkeypatch.setattr(tier, "require_workable", AsyncMock())
    monkeypatch.setattr(tier, "require_cover", AsyncMock())
    start = Mock(record=Record(number=3, tokens_saved=900), job=Job(Model("any")))
    leader = Mock(
        watch=Mock(job=Job(Model("any")), take_commit=AsyncMock(return_value=Commit())),
        _load=AsyncMock(return_value=start),
        _rules=Mock(phase="probing", notice="b sits out."),
        _survives=lambda _: False,
    )
    leader.watch.own_commit, leader.watch.offices = Commit(), frozenset()
    leader.notices.publish.side_effect = lambda _: setattr(leader._rules, "phase", "leading")
    asyncio.run(tier.Tier._prepare(leader))
    assert leader.notices.publish.call_args.args[0].tokens_saved == 900


def test_a_job_that_waits_for_its_checkpoint_does_not_say_that_nothing_is_saved():
    commit, job = Commit(), Job(Model("any"))
    for number in range(1, 9):
        done = Ranges.below(10 * number)
        accounts = {"a": Account("", 100, done, done)}
        record = Record(number=number, accounts=accounts, tokens_saved=900)
        save = _save(Kept(Reference(number, 1, "0" * 64), ("b",)), job, record, record.history, ())
        commit = apply(State(commit, job, ["b"]), Lead(commit, save))
    for status in waiting_status(job, commit, "Waiting for b."), commit.stopped(job).final:
        assert (status.saved, status.tokens_saved) == (80, 900)
    assert len(commit.sizes) == len(commit.checkpoints) < 8
