"""Jobs that offices decline, or have yet to consent to."""

import time

from test_deployment import launcher, site, states, whole_status_once  # noqa: F401

from splitlap.server.gathering import LONGEST_SECONDS

# ruff: noqa: F811 (the fixtures are imported)


def ask(site, *offices):
    (site.folder / "policy.toml").write_text("require_consent = true")
    more = ["--keep-names", "--stay", f"--policy={site.folder}/policy.toml"]
    site.start(*offices, more=more, entry="eager_office:run")
    whole_status_once(site, lambda status: states(status).count("declined") == len(offices))


def accept(site, office):
    site.run(f"accept {office}.invite --dir cluster/nodes/{office} --proxy none")


def test_a_job_that_every_office_declines_ends_and_can_be_offered_again(site):
    site.run("init job.toml --out cluster --set train.optimizer=sgd --set clients.gather_seconds=1")
    site.invite(["s0"], ["a"])
    site.start("s0")
    site.start("a", more=["--keep-names"])
    assert site.nodes["a"].exit_code.result() == 2
    ended = whole_status_once(site, lambda status: status.ending)
    assert (ended.ending, states(ended)) == ("incomplete", ["declined"])

    (site.folder / "open.toml").write_text("allow_revealing_merges = true")
    more = ["--keep-names", "--stay", f"--policy={site.folder}/open.toml"]
    site.start("a", more=more, entry="eager_office:run")
    whole_status_once(site, lambda status: states(status) != ["declined"])
    site.run("resume cluster")
    assert site.status_once(lambda status: status.ending).ending == "complete"


def test_a_job_to_which_nobody_consents_ends_with_the_grace(site):
    keys = "--set clients.gather_seconds=0 --set clients.grace_seconds=1"
    site.run(f"init job.toml --out cluster {keys}")
    site.invite(["s0"], ["a"])
    site.start("s0")
    ask(site, "a")
    assert site.status_once(lambda status: status.ending).ending == "incomplete"


def test_a_job_that_began_without_a_consent_ends_with_the_grace_and_none_of_that_text(site):
    keys = "--set clients.gather_seconds=0 --set clients.grace_seconds=3600"
    site.run(f"init job.toml --out cluster {keys}")
    site.invite(["s0"], ["a", "b"])
    site.start("s0")
    ask(site, "b")
    site.start("a", more=["--keep-names"])
    assert not site.status_once(lambda status: status.saved).ending
    site.run("stop cluster")
    site.status_once(lambda status: status.ending)
    site.run("resume cluster --set clients.grace_seconds=5")
    ended = whole_status_once(site, lambda status: status.ending == "incomplete")
    assert states(ended)[1] == "declined" and not ended.clients[1].saved
    assert not list((site.folder / "cluster/nodes/b").rglob("tokens.bin"))


def test_the_first_consent_does_not_size_the_job_and_the_last_is_awaited(site):
    site.run("init job.toml --out cluster --set clients.gather_seconds=0")
    site.invite(["s0"], ["a", "b", "c"])
    site.start("s0")
    ask(site, "a", "b", "c")
    accept(site, "a")
    whole_status_once(site, lambda status: states(status)[0] not in ("declined", "invited"))
    site.status_once(lambda status: status.micro_batches)
    time.sleep(2 * LONGEST_SECONDS)  # the server looks at least once, and must not begin
    accept(site, "b")
    begun = whole_status_once(site, lambda status: status.saved or status.ending)
    assert {each.get("client") for each in site.events("s0", "profile")} == {None, "a", "b"}
    assert begun.clients[2].grace_seconds_left and not begun.ending
    accept(site, "c")
    done = site.status_once(lambda status: status.ending)
    assert done.ending == "complete" and all(each.saved for each in done.clients)


def test_dismissals_end_the_waits_for_consents_before_and_after_the_start(site):
    site.run("init job.toml --out cluster --set clients.gather_seconds=0")
    site.invite(["s0"], ["a", "c", "d"])
    site.start("s0")
    ask(site, "c", "d")
    site.start("a", more=["--keep-names"])
    site.status_once(lambda status: "ready" in states(status))
    site.run("dismiss cluster c")
    assert not site.status_once(lambda status: status.saved).ending
    site.run("dismiss cluster d")
    ended = whole_status_once(site, lambda status: status.ending)
    assert (ended.ending, states(ended)) == ("incomplete", ["done", "declined", "declined"])
