"""A restore to checkpoints that only the backup has, with real commands, servers and offices."""

import shutil

from test_deployment import launcher, site  # noqa: F401

from splitlap.operator.checkpoints import fetch_copy, last_commit
from splitlap.protocol.lifecycle.state import TIMELINE_FILE


def test_the_tier_waits_for_what_only_the_backup_has_and_keeps_every_order(site, capsys):  # noqa: F811
    site.run('init job.toml --out cluster --set train.epochs=1 --set clients.fetch="approved"')
    site.invite(["s0"], ["a", "away"])
    site.run("dismiss cluster away")
    site.start("s0", "a")
    done = site.status_once(lambda status: status.ending)
    site.run("approve cluster"), site.run("backup cluster --out backup")
    before = last_commit(site.cluster)
    site.nodes["a"].exit_code.result()
    site.nodes["s0"].kill(), site.nodes["s0"].exit_code.result()
    shutil.rmtree("cluster/nodes/s0/checkpoints")
    for file in site.cluster.glob("registry.sqlite*"):
        file.unlink(missing_ok=True)

    site.run(f"recover cluster --from backup --checkpoint {before.newest.number}")
    assert "No server that answers has checkpoints/" in capsys.readouterr().out
    assert last_commit(site.cluster).orders == before.orders
    site.run("resume cluster --set train.epochs=2")
    site.start("s0", "a")
    waiting = site.status_once(lambda x: x.ending or "Waiting for checkpoint" in x.notice)
    assert not waiting.ending and "checkpoints/" in waiting.notice
    shutil.copytree("backup/checkpoints", "cluster/nodes/s0/checkpoints", dirs_exist_ok=True)
    assert site.status_once(lambda status: status.ending).saved == 2 * done.saved > 0
    after = last_commit(site.cluster)
    assert not after.lost and TIMELINE_FILE in fetch_copy(site.cluster, after.newest)
