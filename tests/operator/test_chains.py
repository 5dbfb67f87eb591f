"""No chain of jobs lets out a model that a removed office taught, or that may recite."""

from collections import Counter
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from chains import CLUSTER, Chain, stand_ins
from safetensors.torch import load_file, save_file

from splitlap.cli import remove
from splitlap.errors import UserError
from splitlap.job import Job, Model
from splitlap.learning.card import PROVENANCE_FILE
from splitlap.operator import control, holdings
from splitlap.operator.checkpoints import export_checkpoint
from splitlap.protocol.lifecycle.retention import Holding, may_delete
from splitlap.server import peers
from splitlap.server.model_check import check_new_job

SEEDS, STEPS, STEPS_BEFORE_AN_UPGRADE = (3, 4), 28, 12


def test_no_door_opens_for_a_withdrawn_or_reciting_model_and_every_card_is_true(
    tmp_path_factory, monkeypatch
):
    seen = Counter()
    for seed in SEEDS:
        monkeypatch.chdir(tmp_path_factory.mktemp(f"seed-{seed}"))
        with stand_ins():
            seen += Chain(seed).run_and_upgrade(STEPS_BEFORE_AN_UPGRADE).run(STEPS)
    doors = "submit", "export", "fetch"
    rare = "retrained", "held for an ancestor", "restore", "approve", "resume"
    rare += "held by the upgrade", "held by its key", "come_back", "lost job in a record"
    assert all(seen[each] for each in (*doors, *(f"{x} refused" for x in doors), *rare)), seen


def test_a_job_on_a_merged_export_that_has_lost_its_card_is_trained_again(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with stand_ins():
        (chain := Chain(0)).train()
        export_checkpoint(CLUSTER, merged := tmp_path / "merged", "last", merged=True)
        (merged / PROVENANCE_FILE).unlink()
        control.submit(CLUSTER, *check_new_job(Job(Model(str(merged), lora_rank=2))))
        remove.run(SimpleNamespace(cluster=CLUSTER, name="office-0", no_retrain=False))
    assert [x.job.model.name for x in chain.jobs()][1:] == [str(merged), str(tmp_path / "base")]


def test_no_notice_asks_for_copies_of_a_withdrawn_model(tmp_path, monkeypatch):
    def notice():
        return holdings.shortage(chain.cluster, {"server": "anywhere"}, {"server"})

    monkeypatch.chdir(tmp_path)
    emptied = {"server": peers.TellCopies(frozenset(), ())}
    with stand_ins(), patch.object(peers, "holdings", return_value=emptied):
        (chain := Chain(0)).train()
        control.submit(CLUSTER, *check_new_job(chain.jobs()[0].job))
        assert "Copies are short" in notice()
        remove.run(SimpleNamespace(cluster=CLUSTER, name="office-0", no_retrain=True))
        assert not notice()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`--despite-removal` needs them")
def test_a_removal_leaves_no_withdrawn_checkpoint_on_a_server(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with stand_ins():
        (chain := Chain(0)).train()
        remove.run(SimpleNamespace(cluster=CLUSTER, name="office-0", no_retrain=True))
        chain.look()
    (withdrawn,) = (each.commit for each in chain.jobs())
    assert not withdrawn.newest or may_delete(Holding(withdrawn, needs_room=True), withdrawn.newest)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it looks like a stranger's")
def test_no_job_starts_from_a_withdrawn_model_that_was_saved_again_bare(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with stand_ins():
        (chain := Chain(0)).train()
        export_checkpoint(CLUSTER, out := tmp_path / "out", "last")
        (out / PROVENANCE_FILE).unlink()
        weights = load_file(path := out / "adapter_model.safetensors")
        save_file({name: each.half() for name, each in weights.items()}, path)
        remove.run(SimpleNamespace(cluster=CLUSTER, name="office-0", no_retrain=True))
        checked = check_new_job(Job(Model(chain.outs[0].base, lora_rank=2, start_from=str(out))))
        with pytest.raises(UserError, match="whose text was removed"):
            control.submit(CLUSTER, *checked)
