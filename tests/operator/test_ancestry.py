"""What a new job inherits from the models that it starts from."""

import pytest

from splitlap.job import UNNAMED, Job, Model
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.export import export
from splitlap.learning.model import initial_weights
from splitlap.operator.ancestry import with_known_teachers
from splitlap.protocol.lifecycle.orders import Orders
from splitlap.protocol.removal import inherited
from splitlap.server.model_check import check_new_job
from splitlap.storage.commit import Commit
from splitlap.storage.jobs import KeptJob


def test_a_base_that_is_at_hand_is_not_barred_for_having_been_away(tmp_path):
    write_builtin_model(base := tmp_path / "base", layers=2, width=32)
    job, traced = Job(Model(str(base))), Orders(base_offices=(UNNAMED, "north"))
    earlier = KeptJob(Commit(model="same", orders=traced), job)
    assert inherited(with_known_teachers(tmp_path, [earlier], job, "same", base)) == {"north"}


class HandedOut(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=HandedOut, reason="no card has an inherited finding")
def test_the_hold_for_recital_reaches_an_heirs_heir(tmp_path):
    write_builtin_model(base := tmp_path / "base", layers=2, width=32)

    def heir_of(job, out, recited):
        export(base, job, *initial_weights(base, job), out, recited=recited)
        return check_new_job(Job(Model(str(base), lora_rank=4, start_from=str(out))))[0]

    second = heir_of(Job(Model(str(base), lora_rank=4)), tmp_path / "first", recited=1)
    assert second.clients.fetch == "approved"
    if heir_of(second, tmp_path / "second", recited=0).clients.fetch != "approved":
        raise HandedOut
