"""A round trains only the servers' layers, and the ledger still has both halves of its trips."""

import pytest
from msgspec.structs import replace
from test_protocol_scenarios import events
from test_rounds import scenario

from simulator.rounds import run_with_rounds
from simulator.world import World
from splitlap.operator.audit.checks import audit_events
from splitlap.protocol.client import Client
from splitlap.protocol.ledger import ROUND_EPOCHS, is_round
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.shard import stand_ins


def audited(drawn, result):
    records = [each.record for each in result.referee.committed.values()]
    return audit_events(result.events, drawn.job, records, ending="complete")


@pytest.mark.parametrize("is_older_office", [False, True])
@pytest.mark.parametrize("keys", [{}, {"mode": "sync"}, {"max_lag": 2}])
def test_no_merge_has_a_gradient_of_a_round(monkeypatch, keys, is_older_office):
    hello = Client.hello
    monkeypatch.setattr(
        Client, "hello", lambda self: replace(hello(self), takes_bare_results=not is_older_office)
    )
    result = run_with_rounds(World(drawn := scenario("slow", **keys)))
    taught = [x for x in events(result, "apply") if x["epoch"] > ROUND_EPOCHS]
    waived = sum(len(Ranges(each["seqs"])) for each in events(result, "waive"))
    assert waived == sum(each["side"] == "server" for each in taught) > 0
    assert any(each["side"] == "client" for each in taught) == is_older_office
    assert not any(is_round(each["seqs"][-1] - 1) for each in events(result, "fold"))
    assert result.status.saved == result.status.micro_batches
    report = audited(drawn, result)
    assert not report.violations and report.counts["checked"] == report.counts["offices"]


def test_a_rounds_anchors_leave_the_shared_block_alone(monkeypatch):
    finish, weights = stand_ins.StandIns.finish, []

    def note(self, task, length):
        earlier = self.core.take_effects()
        finish(self, task, length)
        made = self.core.take_effects()
        joins = [x for x in made if isinstance(x, stand_ins.JoinAnchor)]
        weights.extend(each.weight_in_merge for each in joins if self._pupils)
        for effect in earlier + made:
            self.core.emit(effect)

    monkeypatch.setattr(stand_ins.StandIns, "finish", note)
    run_with_rounds(World(scenario("slow")))
    assert set(weights) == {0}


def test_the_audit_excuses_no_other_client_half():
    result = run_with_rounds(World(drawn := scenario("slow")))
    events(result, "fold")[0]["event"] = "waive"
    assert "in no round" in audited(drawn, result).describe()
