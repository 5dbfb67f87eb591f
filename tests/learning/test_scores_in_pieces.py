"""An office's score goes on from where it was cut short, and only for the same order."""

import pytest
from msgspec.structs import replace
from test_preference import ROWS, Office

from splitlap.protocol import messages as m
from splitlap.protocol.ledger import EARLIER
from splitlap.server.worker import Item, Task


@pytest.fixture
def office(tmp_path):
    rows = [x | {"prompt": f"{n} {x['prompt']}"} for n in range(6) for x in ROWS[:60]]
    return Office(tmp_path, rows)


def order_for(office):
    block = office.worker.codec.encode_block(office.learner.shared)
    return m.Evaluate((1, 1), block, with_test=True, with_answers=True, may_go_on=True)


def answer(office, sent):
    task = Task("held out", [Item(sent.payload, reference=sent.reference)])
    (out,) = office.run(task).outcomes
    return office.learner.carry_out(m.HeldOutOutput(out.payload, out.reference))


def test_a_score_that_is_asked_anew_after_each_micro_batch_is_the_same(office):
    order, learner = order_for(office), office.learner
    sent, batches = learner.carry_out(replace(order, may_go_on=False)), 0
    while isinstance(sent, m.HeldOutActivation):
        sent, batches = answer(office, sent), batches + 1
    whole, sent = sent, learner.carry_out(order)
    for index in range(batches):
        assert (sent.index, sent.number) == (index, index)
        answer(office, sent)  # which no server hears
        sent = learner.carry_out(replace(order, number=index + 1, payload=b""))
    assert batches > 1 and answer(office, sent) == replace(whole, number=batches)


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ({}, {"block": (1, 2)}),
        ({}, {"with_test": False}),
        ({"block": EARLIER}, {"block": EARLIER}),
        ({"may_go_on": False}, {"may_go_on": False}),
    ],
)
def test_any_other_order_begins_afresh(office, first, second):
    order = order_for(office)
    assert answer(office, office.learner.carry_out(replace(order, **first))).index == 1
    assert office.learner.carry_out(replace(order, **second)).index == 0
