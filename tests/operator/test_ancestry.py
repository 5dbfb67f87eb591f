"""What a new job inherits from the models that it starts from."""

from unittest.mock import Mock

import pytest

from splitlap.job import UNNAMED, Job, Model
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator import ancestry
from splitlap.operator.ancestry import with_known_lineage
from splitlap.protocol.lifecycle.orders import Orders
from splitlap.protocol.marks import Completions, Recital
from splitlap.protocol.removal import inherited
from splitlap.storage.commit import Commit
from splitlap.storage.jobs import KeptJob


def test_a_base_that_is_at_hand_is_not_barred_for_having_been_away(tmp_path):
    write_builtin_model(base := tmp_path / "base", layers=2, width=32)
    job, traced = Job(Model(str(base))), Orders(base_offices=(UNNAMED, "north"))
    earlier = KeptJob(Commit(model="same", orders=traced), job)
    assert inherited(with_known_lineage(tmp_path, [earlier], job, "same", base)) == {"north"}


@pytest.mark.xfail(strict=True, reason="only `submit` looks for an ancestor's recital")
def test_finishing_an_upgrade_holds_the_heir_of_a_reciting_model(tmp_path, monkeypatch):
    finding = {3: {"north": Recital(Completions(8, 8))}}
    parent = KeptJob(Commit(job="1-aaaaaa", model="same", recitals=finding), Job(Model("m")))
    heir = KeptJob(Commit(job="2-bbbbbb", model="same"), Job(Model("m", start_from=str(tmp_path))))
    monkeypatch.setattr(ancestry, "all_jobs", lambda _: [parent, heir])
    monkeypatch.setattr(ancestry, "notes_of", lambda *_: [Mock(job=1, checkpoint=3, recited=1)])
    monkeypatch.setattr(ancestry, "give", give := Mock())
    ancestry.trace_bases(Mock())
    assert give.called
