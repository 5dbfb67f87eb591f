"""What a command still costs with a slow etcd, counted in calls. It is in the known issues."""

import msgspec
import pytest
from test_polling import calls  # noqa: F401

from splitlap.cli.main import main
from splitlap.job import Job, Model
from splitlap.operator.cluster import init_cluster
from splitlap.protocol.status import Status
from splitlap.storage.commit import Commit, read_commit

# ruff: noqa: F811 (the fixture is imported)

SLOW_CALL_SECONDS = 1.5


class TooManyCalls(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=TooManyCalls, reason="it reads one key after another")
def test_a_resume_waits_for_under_half_a_minute_of_slow_calls(etcd_settings, tmp_path, calls):
    cluster = init_cluster(tmp_path, Job(Model("any")), etcd_settings)
    stopped = Commit(final=Status(mode="async", ending="stopped"))
    cluster.shared.put("head", msgspec.json.encode(stopped))
    calls.clear()
    assert main(["resume", str(tmp_path)]) == 0
    seconds = len(calls) * SLOW_CALL_SECONDS
    assert read_commit(cluster.shared)[0].final is None
    if seconds > 30:
        raise TooManyCalls
