"""Real jobs whose gradients lag: the weights bear out what the logs say of each one."""

from collections import defaultdict
from statistics import median

import pytest
import torch
from test_system_faults import COUNTABLE, times_counted
from test_system_mathematics import EXACT, TOLERANCE, Reference
from test_system_own_cuts import CUTS
from tiny_models import relative_error

from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.checkpoints import load_checkpoint

RATE = 0.3


def test_each_gradient_is_that_of_the_weights_which_its_logged_lag_names(lab):
    lab.write_notes(offices=3, notes=6)
    job = lab.job(
        *(*EXACT, "train.mode=async", "train.optimizer=sgd", "local.servers=2", "train.batch=2"),
        *("train.max_lag=3", "train.learning_rate=1e-12", f"train.server_learning_rate={RATE}"),
    )
    lab.complete(job, entry="lagging:start")
    versions = defaultdict(list)
    for line in lab.events("server-*", "apply"):
        assert line["lag"] <= min(3, line["applied_at"] - line["computed_at"])
        versions[line["applied_at"]].append(line)
    reference = Reference(lab, job)
    first = reference.server.weights

    def error_if(lag_of):
        weights, predicted = first, [first]
        for number in range(max(versions) + 1):
            total = tokens = 0
            for line in (lines := versions[number]):
                reference.server.weights = predicted[number - lag_of(line)]
                batch = reference.snapshots[line["client"]].batch(0, line["index"])
                _, _, gradient, count = reference.pass_over(reference.shared, batch)
                total, tokens = total + gradient, tokens + count
            change = -RATE * total / max(1, tokens) * len(lines) / job.train.batch
            weights = weights + change
            predicted.append(weights + change)
        return relative_error(load_checkpoint(lab.out).server - first, weights - first)

    assert error_if(lambda line: line["lag"]) < TOLERANCE
    assert error_if(lambda line: max(0, line["lag"] - 1)) > 5 * TOLERANCE


@pytest.mark.parametrize("entry", ["known_gradients", "slow_merges_of_known_gradients"])
def test_each_lagging_gradient_is_in_each_block_once_whatever_fails(lab, entry):
    lab.write_notes(offices=3, notes=20)
    faults = (
        Fault(kind="kill", target="client", on="apply", nth=40),
        Fault(kind="reconnect", on="apply", nth=80),
        Fault(kind="kill", target="leader", on="apply", nth=160),
    )
    job = lab.job(*COUNTABLE, "local.servers=2", "train.batch=2", "train.max_lag=2")
    assert lab.complete(job, FaultPlan(fault=faults), f"lagging:start_with_{entry}").rollbacks
    assert any(line["lag"] for line in lab.events("server-*", "apply"))
    due, client, server = times_counted(lab, job)
    torch.testing.assert_close(server, due, rtol=0, atol=1e-4)
    torch.testing.assert_close(client, due, rtol=0, atol=1e-4)


def test_steps_go_on_beside_a_slow_merge_and_all_servers_passes_have_the_same_weights(lab):
    lab.model = lab.folder / "deep"
    write_builtin_model(lab.model, layers=4, width=32)
    lab.write_notes(offices=3, notes=7)
    keys = "local.servers=2", "train.batch=3", "train.max_lag=2", "train.merge_every=1"
    job = lab.job(*CUTS, *keys)
    summary = lab.complete(job, entry="lagging:start_with_slow_merges")
    assert summary.loss_after < summary.loss_before - 0.1
    lines = lab.events("server-*", "passes")
    versions = {(x["generation"], x["version"]) for x in lines}
    assert len({(x["generation"], x["version"], x["digest"]) for x in lines}) == len(versions)
    assert median(x["behind"] for x in lines) == 1
    record = load_checkpoint(lab.out).record
    assert record.merges < 0.6 * record.version
