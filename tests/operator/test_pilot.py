"""A job of some of a deployed cluster's offices, and offices that fetch each model themselves."""

import asyncio
import json
import time

import pytest
from test_deployment import launcher, site, states, whole_status_once  # noqa: F401

from splitlap.cli.main import main
from splitlap.client.dialler import FROM_SERVER, OfficeOptions
from splitlap.client.requests import ask_folder, ask_weights, open_dialler
from splitlap.errors import RunError, UserError
from splitlap.job.selection import NOT_INCLUDED
from splitlap.lab.notes import write_case_notes
from splitlap.operator.checkpoints import last_commit
from splitlap.operator.status import read_status
from splitlap.protocol import messages as m

# ruff: noqa: F811 (the fixtures are imported)
WEIGHTS = "adapter_model.safetensors"


def stay(site, *names):
    for name in names:
        more = ["--keep-names", "--stay", f"--fetch-to={site.folder}/{name}-models"]
        site.start(name, more=more, entry="eager_office:run")


def logged(site, name, words, times=1):
    log = site.folder / f"{name}.log"
    while not log.exists() or log.read_text().count(words) < times:
        time.sleep(0.1)


def trainers(site):
    return {each["client"] for each in site.events("s0", "apply")}


async def answer_to_hello(options):
    """As an office of release 0.2.0 would say it, which knows nothing of `clients.only`."""
    dialler = await open_dialler(options)
    channel, settings = await dialler.greet(dialler.address)
    channel.send(m.Hello(0, None, (), "digest", 1, 0, settings.model))
    return await channel.receive(FROM_SERVER)


def test_the_others_get_nothing_of_a_pilot_and_join_the_next_job(site, capsys):
    site.run(
        'init job.toml --out cluster --set clients.only=["a*"] --set clients.gather_seconds=1e4'
    )
    site.invite(["s0"], ["a", "away", "never", "once", "stays"])
    assert "leaves 3 offices of these out" in capsys.readouterr().out
    site.run('resume cluster --set clients.only=["a"]')
    site.start("s0")
    site.start("once", more=["--keep-names"])
    stay(site, "stays", "a")
    done = whole_status_once(site, lambda status: status.ending)
    assert (done.ending, states(done)) == ("complete", ["done", *["excluded"] * 4])
    assert trainers(site) == {"a"} and site.nodes["once"].exit_code.result() == 2
    logged(site, "stays", "Job 1 does not include this office")
    site.run("audit cluster")

    other = OfficeOptions(site.folder / "once.invite", site.cluster / "nodes/once")
    with pytest.raises(UserError, match="not included"):
        asyncio.run(ask_weights(other, 2**30))
    base = last_commit(site.cluster).model
    with pytest.raises(RunError, match="no server has"):
        asyncio.run(ask_folder(other, base, site.folder / "taken", bool))
    assert asyncio.run(answer_to_hello(other)) == m.Refused(NOT_INCLUDED)

    site.run("export cluster --out pilot")
    for command in ("submit cluster job.toml", "resume cluster"):
        assert main([*command.split(), '--set=clients.only=["a","stay"]']) == 2
        assert "'stay', which no office matches" in capsys.readouterr().err
    site.run('submit cluster job.toml --set model.start_from=pilot --set clients.only=["a","st*"]')
    done = whole_status_once(site, lambda status: status.ending)
    assert (done.ending, states(done)) == ("complete", ["done", *["excluded"] * 3, "done"])
    site.run("audit cluster")
    site.run("export cluster --out full")
    for name, jobs in (("a", {"job-1": "pilot", "job-2": "full"}), ("stays", {"job-2": "full"})):
        logged(site, name, "Fetched job 2's model")
        fetched = {x.name: (x / WEIGHTS).read_bytes() for x in site.folder.glob(f"{name}-models/*")}
        assert fetched == {job: (site.folder / x / WEIGHTS).read_bytes() for job, x in jobs.items()}
    for name, job in (("stays", 1), ("once", 2)):
        words = f"fetch {name}.invite --dir cluster/nodes/{name} --proxy none --out x --job {job}"
        assert main(words.split()) == 2 and NOT_INCLUDED in capsys.readouterr().err


def test_a_running_job_changes_its_offices_and_a_held_model_is_fetched_once_approved(site):
    settings = '--set clients.only=["a"] --set train.epochs=9999 --set clients.fetch=approved'
    site.run(f"init job.toml --out cluster {settings}")
    site.invite(["s0"], ["a", "b"])
    site.start("s0")
    site.start("a", more=["--keep-names"])
    stay(site, "b")
    site.status_once(lambda status: status.saved)
    site.run('resume cluster --set clients.only=["b"]')
    assert site.nodes["a"].exit_code.result() == 2
    whole_status_once(site, lambda status: status.clients[1].saved)
    site.run("resume cluster --set train.max_tokens=1")
    done = whole_status_once(site, lambda status: status.ending)
    assert (done.ending, states(done)[0]) == ("limit", "excluded")
    site.run("audit cluster")
    logged(site, "b", "has yet to approve")
    site.run("approve cluster")
    logged(site, "b", "Fetched job 1's model")
    assert (site.folder / "b-models/job-1" / WEIGHTS).exists()


def test_a_run_and_its_plan_take_the_same_offices_and_the_run_can_be_widened(site, capsys):
    write_case_notes(site.folder / "notes", 3, 4, seed=1)
    names = sorted(each.name for each in (site.folder / "notes").iterdir())
    local = ("data=notes", "servers=1", "shaper=none", "pseudonymise=false")
    job = "job.toml " + " ".join(f"--set local.{each}" for each in local) + " --set clients.only="
    assert main(f'run {job}["x"] --out run'.split()) == main(f'plan {job}["x"]'.split()) == 2
    site.run(f'plan {job}["{names[1]}"] --json')
    offices = json.loads(capsys.readouterr().out)["forecasts"][0]["offices"]
    assert [each["name"] for each in offices] == [names[1]]
    for own in (names[1:2], names[1:]):
        site.run(f"run {job}{json.dumps(own, separators=',:')} --out run")
        status = read_status(site.folder / "run")
        assert (status.ending, [x.name for x in status.clients if x.saved]) == ("complete", own)
        site.run("audit run")


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        ("--fetch-to models", "goes with --stay"),
        ("--stay --fetch-to notes/models", "within --data"),
        ("--stay --fetch-to job.toml", "cannot write"),
    ],
)
def test_a_bad_folder_for_models_is_refused_at_the_start(site, capsys, words, cause):
    assert main(f"client a.invite --data notes {words}".split()) == 2
    assert cause in capsys.readouterr().err
