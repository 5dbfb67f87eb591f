"""A lost server undoes only the open version, and the weights still count everything once."""

import torch
from test_system_faults import COUNTABLE, times_counted

from splitlap.lab.fault_plan import Fault, FaultPlan


def test_a_salvage_leaves_each_micro_batch_in_each_block_once(lab):
    lab.write_notes(offices=4, notes=30)
    job = lab.job(*COUNTABLE, "local.servers=4", "checkpoint.every_versions=25", "train.batch=4")
    kills = [Fault(kind="kill", target="server", on="apply", nth=n, seconds=6) for n in (170, 560)]
    lab.complete(job, FaultPlan(fault=tuple(kills)), "altered_nodes:with_known_gradients")
    assert any(line.get("salvaged") for line in lab.events("server-*", "commit"))
    assert lab.events("*", "carry_on")
    due, client, server = times_counted(lab, job)
    torch.testing.assert_close(server, due, rtol=0, atol=1e-4)
    torch.testing.assert_close(client, due, rtol=0, atol=1e-4)
