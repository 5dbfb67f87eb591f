"""A GPU's lane in a process of its own. Without `--device cuda`, the servers mock CUDA."""

import pytest
from lane_nodes import STRUCK
from test_system_faults import COUNTABLE
from test_system_mathematics import EXACT, assert_equals_unsplit_training
from test_system_own_cuts import CUTS
from test_system_survivors import assert_each_counts_once

from splitlap.learning.builtin import write_builtin_model


@pytest.mark.parametrize("servers", [1, 2])
def test_such_servers_in_lockstep_are_unsplit_training(lab, servers):
    lab.write_notes(offices=3, notes=6)
    job = lab.job(*EXACT, "train.window=3", "train.batch=9", f"local.servers={servers}")
    summary = lab.complete(job, entry="lane_nodes:apart_with_known_noise")
    assert all(lab.events(f"server-{index}", "apply") for index in range(servers))
    assert_equals_unsplit_training(lab, job, summary)


def test_graphs_stay_there_and_the_shared_blocks_part_reaches_its_merge(lab):
    """The audit checks each step's and each merge's sum against its passes' checksums."""
    lab.model = lab.folder / "deep"
    write_builtin_model(lab.model, layers=4, width=32)
    lab.write_notes(offices=3, notes=14)
    job = lab.job(*CUTS, "train.batch=3", "train.max_lag=2")
    summary = lab.complete(job, entry="lane_nodes:apart_with_graphs")
    assert any(each.get("kept_graph") for each in lab.events("server-*", "apply"))
    assert summary.loss_after < summary.loss_before - 0.1
    assert not lab.events("server-*", "expel") + lab.events("server-*", "decline")


@pytest.mark.parametrize(("blow", "why"), [("killed", "has died"), ("frozen", "has hung")])
def test_each_micro_batch_counts_once_though_a_lane_is_lost_with_its_sum(lab, blow, why):
    lab.write_notes(offices=3, notes=10)
    job = lab.job(*COUNTABLE, "local.servers=2", "train.batch=4")
    summary = lab.complete(job, entry=f"lane_nodes:{blow}")
    assert (lab.out / "nodes/server-1" / STRUCK).exists()
    assert lab.failures(summary) >= 1
    assert any(why in each.read_text() for each in lab.out.rglob("*.log"))
    assert_each_counts_once(lab, job)
