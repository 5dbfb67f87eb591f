"""Jobs of new text, on a deployed cluster and in local runs."""

import json

from test_deployment import launcher, site, states, whole_status_once  # noqa: F401
from test_pilot import logged

from splitlap.cli.main import main
from splitlap.operator.status import read_status

# ruff: noqa: F811 (the fixtures are imported)
NEW = "--set train.text=new --set train.replay=0 --set model.start_from="


def add_note(folder, name):
    lines = (f"The {name} of flat {n} wrote to say that the rent will be paid." for n in range(4))
    (folder / f"{name}.txt").write_text("\n".join(lines))


def steps(status):
    assert status.ending == "complete"
    return [each.saved for each in status.clients]


def test_offices_that_stay_teach_what_the_starting_model_lacks(site, capsys):
    def job(name, words=""):
        if words:
            site.run(f"submit cluster job.toml {words}")
        done = whole_status_once(site, lambda status: status.ending)
        site.run("audit cluster")
        site.run(f"export cluster --out {name}")
        return steps(done)

    site.run("init job.toml --out cluster")
    site.invite(["s0"], ["a", "b"])
    site.start("s0")
    site.start("a", "b", more=["--keep-names", "--stay"], entry="eager_office:run")
    whole = job("first")
    for folder in site.data.values():
        add_note(folder, "tenant")
    note, _ = job("pilot", f'{NEW}first --set clients.only=["a"]')
    assert 0 < note < min(whole) / 2
    assert job("second", f"{NEW}pilot") == [0, note]
    logged(site, "a", "this office only scores")
    site.run("status cluster")
    assert "text new, replay 0" in " ".join(capsys.readouterr().out.split())
    site.run(f"submit cluster job.toml {NEW}second")
    done = whole_status_once(site, lambda status: status.ending)
    assert steps(done) == [0, 0] and states(done) == ["done", "done"]
    assert "had taught it anything" not in (site.folder / "a.log").read_text()


def test_a_run_and_its_plan_cost_what_is_new(site, capsys):
    def run(name, words=""):
        site.run(f"run {job} --out {name} {words}")
        return read_status(site.folder / name)

    for office in "ab":
        (folder := site.folder / "notes" / office).mkdir(parents=True)
        for name in "tenant", "lodger", "lender", "lessee", "lessor":
            add_note(folder, name)
    local = ("data=notes", "servers=1", "shaper=none", "pseudonymise=false")
    job = "job.toml " + " ".join(f"--set local.{each}" for each in local)
    whole = steps(run("first"))
    site.run("export first --out elsewhere")
    for out, keys in ("none", NEW), ("unset", NEW.replace("--set train.replay=0", "")):
        for command in f"run {job} --out {out}", f"plan {job}":
            assert main(f"{command} {keys}elsewhere".split()) == 2
            assert "no office has text that is new" in capsys.readouterr().err
    add_note(site.folder / "notes/a", "keeper")
    add_note(site.folder / "notes/b", "keeper")
    (note,) = steps(run("pilot", f'{NEW}elsewhere --set clients.only=["a"]'))
    capsys.readouterr()
    site.run(f"plan {job} {NEW}pilot/model --json")
    a, b = json.loads(capsys.readouterr().out)["forecasts"][0]["offices"]
    done = run("second", f"{NEW}pilot/model")
    assert steps(done) == [0, note] and 0 < note < min(whole) / 2
    assert (a["tokens"], b["tokens"]) == (0, done.tokens_saved)

    (site.folder / "elsewhere/training.json").unlink()
    assert main(f"run {job} --out other {NEW}elsewhere".split()) == 2
    assert "does not say what it has learnt" in capsys.readouterr().err
