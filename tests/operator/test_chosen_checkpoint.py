"""Which kept checkpoint a job goes on from, and which it hands over."""

import numpy as np
import pytest
from msgspec.structs import replace
from registries import submit

from splitlap.errors import UserError
from splitlap.job import Job, Model
from splitlap.operator import recovery
from splitlap.operator.checkpoints import last_commit
from splitlap.operator.cluster import init_cluster
from splitlap.protocol.lifecycle.choice import pick
from splitlap.protocol.status import Status
from splitlap.storage.checkpoints import seal
from splitlap.storage.commit import Commit, Kept, Verdict, swap_commit
from splitlap.storage.registry import RegistrySettings

KEPT = tuple(Kept(seal(number, 1, {})[0], ()) for number in (2, 5, 6))


def judged(best, start, preferred):
    return Commit(checkpoints=KEPT, verdict=Verdict(KEPT[-1].reference, best, start, preferred))


def picks(commit, *choices):
    return [pick(commit, choice, "here").number for choice in choices]


def test_a_verdict_chooses_and_leaves_every_checkpoint_in_reach():
    assert picks(judged(2, 2, 2), None, "best", "last", 5) == [2, 2, 6, 5]
    assert picks(judged(5, 6, 6), None, "best", "last") == [6, 5, 6]


def test_a_model_that_is_worse_than_its_base_is_handed_over_only_by_name():
    commit = judged(0, 0, 0)
    assert commit.start is None and picks(commit, "last") == [6]
    with pytest.raises(UserError, match="--checkpoint last"):
        picks(commit, None)


def test_a_backup_has_the_best_checkpoint_wherever_it_is_listed(tmp_path, monkeypatch):
    registry = RegistrySettings(path=str(tmp_path / "cluster" / "registry.sqlite"))
    cluster = init_cluster(tmp_path / "cluster", Job(Model("m")), registry)
    swap_commit(cluster.registry, 0, replace(judged(5, 5, 5), next_checkpoint=7))
    monkeypatch.setattr(recovery, "fetch_copy", lambda _, wanted: seal(wanted.number, 1, {})[1])
    recovery.back_up(tmp_path / "cluster", tmp_path / "backup")
    assert picks(last_commit(tmp_path / "backup"), None, "last") == [5, 6]


def test_a_backup_keeps_the_best_of_an_earlier_job_that_has_no_verdict(tmp_path, monkeypatch):
    """Release 0.1.0 wrote none, and listed its best first."""
    registry = RegistrySettings(path=str(tmp_path / "cluster" / "registry.sqlite"))
    cluster = init_cluster(tmp_path / "cluster", Job(Model("m")), registry)
    ended = Commit(checkpoints=KEPT, next_checkpoint=7, final=Status(mode="async", ending="limit"))
    swap_commit(cluster.registry, 0, ended)
    submit(cluster.shared, Job(Model("m")))
    monkeypatch.setattr(recovery, "fetch_copy", lambda _, wanted: seal(wanted.number, 1, {})[1])
    recovery.back_up(tmp_path / "cluster", tmp_path / "backup")
    assert picks(last_commit(tmp_path / "backup", 1), 2, "last") == [2, 6]
    with pytest.raises(UserError, match="has not recorded its best"):
        picks(ended, "best")


def test_a_verdict_does_not_outlive_a_recovery_to_another_checkpoint():
    commit = replace(judged(2, 2, 2), checkpoints=KEPT[:2])
    assert commit.start == commit.preferred == KEPT[1].reference


def test_a_choice_is_never_taken_for_another():
    assert picks(judged(5, 6, 6), np.int64(2)) == [2]
    for choice in ("2", "Best", 2.0, np.int64(99)):
        with pytest.raises(UserError, match="checkpoint"):
            picks(judged(5, 6, 6), choice)
