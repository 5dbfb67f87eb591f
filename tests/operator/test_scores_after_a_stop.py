"""No real stop or regrouping waits for a score. A model is withheld until it has been scored."""

import logging
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_deployment import launcher, site  # noqa: F401

from splitlap.cli.main import main
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.checkpoints import export_checkpoint, last_commit, load_checkpoint
from splitlap.protocol.lifecycle.choice import pick

SERVERS, OFFICES = ["s0", "s1"], ["a", "b", "c"]


@pytest.fixture
def training(site, request):  # noqa: F811
    settings = "--set train.max_seconds=9999 --set clients.patience_seconds=9999"
    site.run(f"init job.toml --out cluster --set train.epochs=40 {settings}")
    site.invite(SERVERS, OFFICES)
    site.start(*SERVERS, entry=f"late_scores:{getattr(request, 'param', 'impatient_server')}")
    site.start(*OFFICES, more=["--keep-names", "--max-mbps=0.3"], entry="late_scores:slow_office")
    site.status_once(lambda x: x.losses and all(office.saved for office in x.clients))
    return site


def kill(cluster, *names):
    for name in names:
        cluster.nodes[name].kill()
        cluster.nodes[name].exit_code.result()


def stopped_before_its_scores(cluster, slow="c"):
    for name in slow:
        (cluster.folder / f"{name}.hold").touch()
    cluster.run("stop cluster")
    status = cluster.status_once(lambda x: x.ending)
    assert (status.ending, status.scoring, status.is_doubted) == ("stopped", "under way", True)
    assert last_commit(cluster.cluster).is_doubted
    return status


def require_handed_over(cluster, stopped):
    status = cluster.status_once(lambda x: x.ending and not (x.scoring or x.is_doubted))
    assert (status.ending, status.saved) == ("stopped", stopped.saved)
    assert status.losses[-1].checkpoint == status.checkpoint
    assert not audit_folder(cluster.cluster).violations
    return status


@pytest.mark.parametrize("leader_dies", [False, True])
def test_export_waits_for_the_score_of_a_slow_office(training, leader_dies, caplog):
    stopped = stopped_before_its_scores(training)
    with ThreadPoolExecutor() as threads, caplog.at_level(logging.WARNING):
        exporting = threads.submit(export_checkpoint, training.cluster, training.folder / "tuned")
        while not ("still scoring" in caplog.text or exporting.done()):
            time.sleep(0.1)
        assert not exporting.done()
        if leader_dies:
            kill(training, stopped.leader)
            training.start(stopped.leader)
        (training.folder / "c.hold").unlink()
        assert exporting.result() == stopped.checkpoint
    status = require_handed_over(training, stopped)
    history = last_commit(training.cluster).verdict.history
    assert history.marks[status.checkpoint]["c"].recital and not status.rollbacks


def test_a_stopped_job_is_not_judged_by_its_quickest_office_once_the_rest_are_off(training):
    stopped = stopped_before_its_scores(training, slow="bc")
    while "a" not in last_commit(training.cluster).verdict.history.gathered.scores:
        time.sleep(0.1)
    kill(training, "b", "c")
    status = training.status_once(lambda x: x.scoring != "under way")
    assert (status.scoring, status.is_doubted) == ("awaits offices", True)
    assert main(["export", "cluster", "--out", "tuned"])
    training.start("b", more=["--keep-names"])
    assert "have not checked it: c." in require_handed_over(training, stopped).notice


def score_once_awaited(cluster, caplog):
    def release():
        while "still scoring" not in caplog.text:
            time.sleep(0.1)
        (cluster.folder / "c.hold").unlink()

    threading.Thread(target=release, daemon=True).start()


def test_submit_waits_for_the_scores_too_so_the_earlier_model_is_handed_over(training, caplog):
    stopped_before_its_scores(training)
    score_once_awaited(training, caplog)
    training.run("submit cluster job.toml")
    earlier = last_commit(training.cluster, 1)
    assert (earlier.ending, earlier.is_doubted) == ("stopped", False)
    assert pick(earlier, None, "cluster") == earlier.newest


@pytest.mark.parametrize("recites", [False, True])
def test_an_approval_overrides_no_finding_that_comes_after_it(training, recites, caplog):
    stopped_before_its_scores(training)
    if recites:
        (training.folder / "c.recites").touch()
    score_once_awaited(training, caplog)
    assert main(["approve", "cluster"]) == (2 if recites else 0)
    commit = last_commit(training.cluster)
    assert (commit.ending, commit.is_doubted) == ("stopped", recites)
    assert commit.is_approved != recites


def test_a_resume_before_the_scores_are_in_trains_on_and_undoes_nothing(training):
    stopped = stopped_before_its_scores(training)
    training.run("resume cluster")
    (training.folder / "c.hold").unlink()
    status = training.status_once(lambda x: not x.ending and x.saved > stopped.saved)
    assert (status.rollbacks, status.salvages) == (0, 0)


@pytest.mark.parametrize("training", ["server"], indirect=True)
def test_offices_score_a_job_that_stopped_while_all_were_away(training):
    training.status_once(lambda x: x.losses[-1].checkpoint < x.checkpoint)
    kill(training, *OFFICES)
    training.run("stop cluster")
    stopped = training.status_once(lambda x: x.ending and not x.scoring)
    assert stopped.is_doubted and main(["export", "cluster", "--out", "tuned"])
    training.start("a", more=["--keep-names"])
    assert training.status_once(lambda x: x.scoring == "awaits offices").is_doubted
    training.start("b", more=["--keep-names"])
    assert "have not checked it: c" in require_handed_over(training, stopped).notice
    training.run("export cluster --out tuned")


@pytest.mark.parametrize("training", ["eager_server"], indirect=True)
def test_a_scoring_goes_on_after_a_server_has_left_and_nothing_is_loaded_for_it(training):
    (training.folder / "c.hold").touch()
    while not (training.folder / "c.held").exists():
        time.sleep(0.1)
    held_at = last_commit(training.cluster).newest.number
    status = training.status_once(lambda x: x.checkpoint > held_at + 1)
    gathered = load_checkpoint(training.cluster).record.history.gathered
    assert gathered.subject and gathered.checkpoint <= held_at
    (home,) = (office.server for office in status.clients if office.name == "c")
    (other,) = set(SERVERS) - {home}
    training.nodes[other].send(signal.SIGTERM)
    training.status_once(lambda x: x.generation > status.generation)
    (training.folder / "c.hold").unlink()
    training.status_once(lambda x: gathered.checkpoint in [p.checkpoint for p in x.losses])
    assert not [*training.folder.glob("*.loaded")]
