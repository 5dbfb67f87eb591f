"""Of four servers, one falls sick at some stage of a job, and the other three do all the rest.

A seed picks the fault, the stage and the server, and 50 in a row cover every combination. To run
more than the usual few, name a range: SICK_SEEDS=0-49.
"""

import os
import random
import time
from pathlib import Path

import pytest
import torch
from ports import reserved_address
from safetensors.torch import load_file
from test_deployment import launcher, site  # noqa: F401

from splitlap.job import load_job
from splitlap.lab.etcd import LocalEtcd
from splitlap.lab.network.base import loopback_hosts
from splitlap.operator.cluster import init_cluster
from splitlap.operator.monitoring.fleet import with_fleet
from splitlap.operator.status import read_status
from splitlap.storage.commit import ALIVE_LEASES, read_commit

# ruff: noqa: F811 (the fixtures are imported)
SERVERS, OFFICES = ["s0", "s1", "s2", "s3"], ["a", "b", "c", "d"]
PATIENCE_SECONDS = 270
STAGES = "starting", "gathering", "training", "stopping", "ended"
FAULTS = {
    "hung disk": "its disk does not answer",
    "full disk": "No space left",
    "vanished disk": "lost its disk",
    "no DNS": "look up",
    "no etcd": "cannot reach the registry",
}


def seeds():
    if chosen := os.environ.get("SICK_SEEDS"):
        return range(int(chosen.split("-")[0]), int(chosen.split("-")[-1]) + 1)
    return [10, 32]


def plan(seed):
    """The fault, its stage, and whether it strikes the leader, if there is one by then."""
    return [*FAULTS][seed % 5], STAGES[seed // 5 % 5], not seed // 25 % 2


@pytest.fixture
def cluster(site):
    with LocalEtcd(Path("etcd"), [*loopback_hosts("a").values()]) as etcd:
        job = load_job(Path("job.toml"), ["train.epochs=1000", "checkpoint.every_seconds=1"])
        yield init_cluster(site.cluster, job, etcd.settings)


@pytest.mark.parametrize("seed", seeds(), ids=lambda x: "{} {} {} {}".format(x, *plan(x)))
def test_the_others_train_save_stop_back_up_and_hand_over(site, cluster, seed):
    (fault, when, strikes_leader), rng, sick = plan(seed), random.Random(seed), []

    def reach(stage):
        if stage == when:
            leader = read_commit(cluster.shared)[0].leader
            others = [name for name in SERVERS if name != leader]
            sick.append(leader if leader and strikes_leader else rng.choice(others))
            (order := Path(f"{sick[0]}.fault")).symlink_to(fault)
            while site.nodes and order.is_symlink():
                time.sleep(0.01)

    def once(what, condition):
        """Fails with the last status, some time before the test's own limit would end it."""
        while not condition(status := with_fleet(site.cluster, None, read_status(site.cluster))):
            assert time.monotonic() < deadline, f"never {what} without {sick}: {status.notice}"
            time.sleep(0.3)
        print(f"{time.monotonic() - deadline + PATIENCE_SECONDS:.0f} s: {what}. {status.notice}")
        return status

    def all_save_more(than):
        before = {office.name: office.saved for office in than.clients}
        return once("saved", lambda now: all(x.saved > before[x.name] for x in now.clients))

    def names_it(status):
        (server,) = (each for each in status.servers if each.name == sick[0])
        if when == "starting" and server.state == "invited":  # it could never tell of itself
            return True
        said = status.notice.partition(f"{server.name} needs mending")[2]
        return FAULTS[fault] in said + server.why

    deadline = time.monotonic() + PATIENCE_SECONDS
    addresses = {name: reserved_address() for name in SERVERS}
    for name, address in addresses.items():
        site.run(f"invite cluster {name} --server localhost:{address.split(':')[1]}")
    site.invite([], OFFICES)
    reach("starting")
    for name, address in addresses.items():
        site.start(name, more=[f"--listen={address}"], entry="sick_server:liable_to_faults")
    site.start(*OFFICES[1:], more=["--keep-names"])
    once("started", lambda _: len(cluster.shared.holders(ALIVE_LEASES)) >= 4 - len(sick))
    status = once("gathered", lambda now: sum(x.state == "ready" for x in now.clients) == 3)
    reach("gathering")
    site.start(OFFICES[0], more=["--keep-names"])
    status = all_save_more(status)
    time.sleep(rng.random())  # to any moment between two checkpoints
    reach("training")
    if sick:
        all_save_more(all_save_more(once("named", names_it)))
    site.run("stop cluster")
    reach("stopping")
    stopped = once("stopped", lambda now: now.ending)
    assert stopped.ending == "stopped" and stopped.saved >= status.saved
    reach("ended")

    site.run("backup cluster --out backup")
    site.run("export cluster --out exported")
    site.run("export backup --out restored")
    site.run("fetch a.invite --dir cluster/nodes/a --model model --proxy none --out fetched")
    first, *rest = (
        load_file(f"{out}/adapter_model.safetensors") for out in ("exported", "restored", "fetched")
    )
    torch.testing.assert_close(rest, [first, first], rtol=0, atol=0)
    once("named", names_it)
    site.run("resume cluster")
    all_save_more(stopped)
    site.run("resume cluster --set train.max_seconds=0.01")
    assert once("ended", lambda now: now.ending).ending == "limit"
    assert all(site.nodes[name].running for name in SERVERS if name not in sick)
