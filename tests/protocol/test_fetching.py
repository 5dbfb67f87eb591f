"""An office gets a model only if it took part, the job has ended, and nothing holds the model."""

import pytest
from msgspec.structs import replace

from splitlap.job import Clients, Job, Model
from splitlap.job.selection import NOT_INCLUDED
from splitlap.protocol.lifecycle.fetching import DIVERGED, UNAPPROVED, UNFINISHED, refusal
from splitlap.protocol.lifecycle.orders import Orders
from splitlap.protocol.lifecycle.state import Commit, Kept, Reference, Verdict
from splitlap.protocol.status import Status

MODEL = Reference(1, 1, "a" * 64)
ENDED = Commit(checkpoints=(Kept(MODEL, ()),), final=Status(mode="async", ending="complete"))
DOUBT = Verdict(MODEL, 1, 1, 1, is_doubted=True)
APPROVED, ANOTHER_APPROVED = Orders(approval=(1, MODEL.digest)), Orders(approval=(1, "b" * 64))


@pytest.mark.parametrize(
    ("clients", "changes", "expected"),
    [
        (Clients(), {}, ""),
        (Clients(only=("north-*",)), {"orders": APPROVED}, NOT_INCLUDED),
        (Clients(), {"final": None, "orders": APPROVED}, UNFINISHED),
        (Clients(), {"checkpoints": ()}, UNFINISHED),
        (Clients(), {"verdict": Verdict(MODEL, 0, 0, 0)}, DIVERGED),
        (Clients(), {"verdict": DOUBT}, UNAPPROVED),
        (Clients(), {"verdict": DOUBT, "orders": APPROVED}, ""),
        (Clients(fetch="approved"), {"orders": ANOTHER_APPROVED}, UNAPPROVED),
        (Clients(fetch="approved"), {"orders": APPROVED}, ""),
    ],
)
def test_who_may_fetch_the_model(clients, changes, expected):
    job = Job(Model("m"), clients=clients)
    assert refusal(job, replace(ENDED, **changes), "south-1") == expected
