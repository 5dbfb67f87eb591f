"""Real servers hold a pilot that has exited, though the one that served it was killed."""

import time

from test_deployment import launcher, site  # noqa: F401

from splitlap.learning.builtin import write_builtin_model


def test_a_latecomer_neither_waits_for_the_pilot_nor_trains_without_its_anchors(site):  # noqa: F811
    write_builtin_model(site.folder / "model", layers=3, width=32)
    site.run('init job.toml --out cluster --set clients.only=["pilot"]')
    site.invite(["s0", "s1"], ["pilot", "late"])
    site.start("s0", "s1", entry="sparing_server:run")
    site.start("pilot", more=["--keep-names"])
    first = site.status_once(lambda status: status.ending)
    assert site.nodes["pilot"].exit_code.result() == 0
    while not (site.folder / f"pilot.{first.saved}").exists():
        time.sleep(0.1)
    _, holder = max((x["time"], name) for name in ("s0", "s1") for x in site.events(name, "apply"))
    site.nodes[holder].kill()
    site.nodes[holder].exit_code.result()
    site.start(holder)
    site.run('resume cluster --set clients.only=["*"]')
    site.start("late", more=["--keep-names", "--stay"], entry="eager_office:run")
    last = site.status_once(lambda status: status.ending and status.saved > first.saved)
    assert (last.ending, last.is_doubted) == ("complete", False)
    assert any(x["client"] == "pilot" for name in ("s0", "s1") for x in site.events(name, "anchor"))
