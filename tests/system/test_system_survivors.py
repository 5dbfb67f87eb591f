"""Real servers die, and the others keep what they had not saved."""

import mortals
import pytest
import torch
from test_system_faults import COUNTABLE, times_counted
from test_system_own_cuts import CUTS

from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.operator.monitoring.metrics import prometheus_text
from splitlap.operator.status import read_status
from splitlap.server.shared_block import holds_sum
from splitlap.storage.events import OTHERS_NAME
from splitlap.storage.registry_copy import read_copy

NO_CUTS = "checkpoint.every_seconds=3600"


def complete_through(lab, job, deaths, entry):
    (lab.folder / mortals.DEATHS).write_text("\n".join(deaths))
    summary = lab.complete(job, entry=entry)
    assert all((lab.out / each).exists() for each in deaths)
    assert summary.rollbacks == 0
    assert not audit_folder(lab.out).has_gaps
    for commit in lab.salvages():
        shares = lab.events("server-*", "share")
        last = max(x["merges"] for x in shares if x["generation"] < commit["generation"])
        assert commit["merges"] >= last - 1
    kept = {int(x.name.partition("-")[0]) for x in lab.out.glob("nodes/*/checkpoints/[0-9]*")}
    saved = kept & {each["checkpoint"] for each in lab.events("server-*", "commit")}
    assert saved and not any(holds_sum(load_checkpoint(lab.out, x)) for x in saved)
    return summary


def assert_each_counts_once(lab, job):
    due, client, server = times_counted(lab, job)
    torch.testing.assert_close(server, due, rtol=0, atol=1e-4)
    torch.testing.assert_close(client, due, rtol=0, atol=1e-4)


@pytest.mark.parametrize(
    ("deaths", "entry"),
    [
        (
            (mortals.IN_MERGE, mortals.COMMITTING, mortals.RETURN),
            "mortals:start_with_known_gradients",
        ),
        ((mortals.IN_EXCHANGE, mortals.STORING), "mortals:start_with_loans"),
    ],
    ids=["leaders", "lenders"],
)
def test_each_micro_batch_counts_once_though_a_survivor_dies_too(lab, deaths, entry):
    lab.write_notes(offices=3, notes=10)
    job = lab.job(*COUNTABLE, NO_CUTS, "local.servers=5", "train.batch=4", "train.max_lag=2")
    complete_through(lab, job, deaths, entry)
    assert len(lab.salvages()) == 1
    assert_each_counts_once(lab, job)
    for kept in lab.out.glob(f"nodes/*/{OTHERS_NAME}"):
        kept.unlink()
    assert audit_folder(lab.out).has_gaps


def real_recipe(lab, servers):
    lab.model = lab.folder / "deep"
    write_builtin_model(lab.model, layers=4, width=32)
    lab.write_notes(offices=3, notes=14)
    keys = "model.learns_a=true", "train.batch=4", "train.merge_every=2", "checkpoint.keep=20"
    return lab.job(*CUTS, NO_CUTS, *keys, f"local.servers={servers}")


def assert_moments_are_fresh(lab):
    (commit,) = lab.salvages()
    steps = load_checkpoint(lab.out, commit["checkpoint"]).optimizer["steps"]
    assert 8 * (commit["version"] - steps) <= load_checkpoint(lab.out).record.version


def test_a_real_recipe_with_own_cuts_learns_through_its_leaders_death(lab):
    summary = complete_through(lab, real_recipe(lab, 4), [mortals.IN_MERGE], "mortals:start")
    assert [each["checkpoint"] for each in lab.salvages()] == [1]
    assert summary.loss_after < summary.loss_before - 0.1
    assert_moments_are_fresh(lab)


def test_a_long_job_keeps_its_work_through_two_deaths_with_older_moments(lab):
    deaths = [mortals.IN_MERGE, mortals.IN_EXCHANGE, mortals.RETURN]
    complete_through(lab, real_recipe(lab, 5), deaths, "mortals:start_as_if_long")
    status = read_status(lab.out)
    assert (status.rollbacks, status.salvages) == (0, 2)
    assert b"_salvages 2.0" in prometheus_text(status)
    for commit in lab.salvages():
        saved = load_checkpoint(lab.out, commit["checkpoint"])
        assert saved.optimizer.get("steps", 0) < commit["version"]


def test_a_dead_leaders_copy_is_no_stray_once_the_survivors_have_saved_its_work(lab):
    lab.write_notes(offices=3, notes=10)
    job = lab.job(*COUNTABLE, "checkpoint.every_versions=8", "local.servers=4", "train.batch=4")
    complete_through(lab, job, [mortals.HOLDING], "mortals:start_with_known_gradients")
    assert len(lab.salvages()) == 1
    assert_each_counts_once(lab, job)
    dead = lab.out / "nodes" / (lab.out / mortals.HOLDING).read_text()
    noted = read_copy(dead)
    assert noted.commit.salvages == 1 and not noted.strays
