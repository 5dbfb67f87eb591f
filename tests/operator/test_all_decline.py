"""A job that no office will join."""

import time

import pytest
from test_deployment import launcher, site  # noqa: F401

from splitlap.operator.status import read_status


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it waits for one to agree")
def test_a_job_that_every_office_declines_ends(site):  # noqa: F811
    keys = "train.optimizer=sgd", "clients.gather_seconds=1", "clients.grace_seconds=1"
    site.run("init job.toml --out cluster " + " ".join(f"--set {each}" for each in keys))
    site.invite(["s0"], ["a"])
    site.start("s0")
    site.start("a", more=["--keep-names"])
    assert site.nodes["a"].exit_code.result() == 2
    for _ in range(50):
        if (status := read_status(site.cluster)) and status.ending:
            return
        time.sleep(0.1)
    pytest.fail("it has no ending")
