"""A server's budget follows its lanes, unless the job has one."""

import msgspec
import pytest

from splitlap.job import Job, Model, keeping_budget, with_settings
from splitlap.protocol.shard.admission import Budget, Costs

UNSET = Job(Model("any"))
RELEASED = with_settings(UNSET, ["server.memory_mib=4096"])  # as 0.2.0 stored its default


@pytest.mark.parametrize(
    ("job", "lanes", "pass_size", "mib"),
    [(UNSET, 1, 1, 4096), (UNSET, 8, 1, 8192), (UNSET, 32, 8, 4096), (RELEASED, 8, 1, 4096)],
)
def test_only_a_budget_that_is_not_set_grows_with_the_graphs(job, lanes, pass_size, mib):
    stored = msgspec.json.decode(msgspec.json.encode(job), type=Job)
    assert Budget.of(stored, Costs(1, 1, 1, 1, pass_size, lanes)).limit == mib * 2**20


def test_a_large_adapters_checkpoints_take_nothing_from_a_budget_that_is_not_set():
    costs = Costs(1, 1, 1, 1, 1, 4, checkpoint_bytes=650 * 2**20)
    unset, given = (Budget.of(job, costs) for job in (UNSET, RELEASED))
    assert unset.free == given.limit == 4096 * 2**20
    assert unset.checkpoints == given.checkpoints == given.limit - given.free > 0


def test_a_job_file_with_no_budget_is_still_the_job_that_a_release_began():
    assert keeping_budget(RELEASED, UNSET) == RELEASED
