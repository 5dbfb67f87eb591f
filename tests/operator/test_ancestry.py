"""What a new job inherits from the models that it starts from."""

from splitlap.job import UNNAMED, Job, Model
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator.ancestry import with_known_lineage
from splitlap.protocol.lifecycle.orders import Orders
from splitlap.protocol.removal import inherited
from splitlap.storage.commit import Commit
from splitlap.storage.jobs import KeptJob


def test_a_base_that_is_at_hand_is_not_barred_for_having_been_away(tmp_path):
    write_builtin_model(base := tmp_path / "base", layers=2, width=32)
    job, traced = Job(Model(str(base))), Orders(base_offices=(UNNAMED, "north"))
    earlier = KeptJob(Commit(model="same", orders=traced), job)
    assert inherited(with_known_lineage(tmp_path, [earlier], job, "same", base)) == {"north"}
