"""An office's `max_epochs` holds though it loses its records, and the job's epochs are raised."""

import json
import shutil

import pytest
from test_deployment import launcher, site  # noqa: F401

from splitlap.learning.builtin import write_builtin_model


@pytest.mark.parametrize("spent_by", ["rounds", "a blind reread"])
def test_an_office_declines_epochs_that_its_lost_record_would_have_ruled_out(site, spent_by):  # noqa: F811
    def run_office(*more):
        site.start("a", more=["--keep-names", f"--policy={site.folder}/policy.toml", *more])
        return site.nodes["a"].exit_code.result()

    def lose_disk():
        shutil.rmtree(site.cluster / "nodes/a")
        (site.folder / "a.invite").unlink()
        site.run("invite cluster a --replace")

    write_builtin_model(site.folder / "model", layers=3, width=32)
    (site.folder / "policy.toml").write_text("max_epochs = 4")
    site.run(f"init job.toml --out cluster --set train.rounds={int(spent_by == 'rounds')}")
    site.invite(["s0"], ["a"])
    rows = ({"prompt": f"Fee {n}?", "completion": f"${n}90"} for n in range(3))
    (site.data["a"] / "fees.vouched.jsonl").write_text("\n".join(map(json.dumps, rows)))
    site.start("s0")
    assert run_office() == 0
    assert bool(site.events("s0", "round")) == (spent_by == "rounds")
    lose_disk()
    if spent_by == "a blind reread":
        (site.data["a"] / "new.txt").write_text("A note that came later. " * 20)
        site.run("resume cluster --set train.epochs=2")
        assert run_office("--reread") == 0
    taught = len(site.events("s0", "apply"))
    site.run("resume cluster --set train.epochs=4")
    assert (run_office(), len(site.events("s0", "apply"))) == (2, taught)
    assert "more epochs than its policy allows" in (site.folder / "a.log").read_text()
