"""What `status` and an office's log say while a job starts."""

import time

from test_deployment import launcher, site, whole_status_once  # noqa: F401

from splitlap import activity
from splitlap.cli.main import main


def test_the_time_left_follows_the_recent_pace(monkeypatch):
    now = 0
    monkeypatch.setattr(activity, "monotonic", lambda: now)
    with activity.doing("text"):
        activity.advance("model", 1, 2)
        assert activity.current() == activity.Activity("text")
        activity.advance("text", 0, 1000)
        for now in range(1, 201):  # the first half was cached
            activity.advance("text", 500 + now, 1000)
        assert activity.current() == activity.Activity("text", 70, 300)


def test_a_job_that_is_starting_does_not_read_like_an_outage(site, capsys):  # noqa: F811
    def shown_once(words):
        while True:
            main(["status", "cluster"])
            if words in (shown := " ".join(" ".join(capsys.readouterr()).split())):
                return shown
            time.sleep(0.2)

    site.run("init job.toml --out cluster")
    site.invite(["s0"], ["a"])
    site.start("s0", entry="slow_nodes:run")
    site.start("a", more=["--keep-names"], entry="slow_nodes:run")
    shown_once("1 office getting ready: a is preparing its text, 25% done, about")
    (site.folder / "a.go").touch()
    shown_once("s0 is loading its layers")
    shown = shown_once("1 server getting ready: s0 is loading its layers, 25% done, about")
    assert "async job, starting" in shown and "No server has reported" not in shown
    log = site.folder / "a.log"
    while not any(words in log.read_text() for words in ("Waiting for the servers", "Lost")):
        time.sleep(0.1)
    assert "peer closed" not in log.read_text()
    (site.folder / "s0.go").touch()
    assert whole_status_once(site, lambda status: status.ending).ending == "complete"
    whole_status_once(site, lambda status: status.servers[0].state == "idle")
