"""An office's text is removed from a deployed cluster that has trained a chain of jobs."""

import shutil
from contextlib import closing
from pathlib import Path
from sqlite3 import connect

import pytest
from msgspec import UNSET
from msgspec.structs import replace
from test_deployment import launcher, site, whole_status_once  # noqa: F401
from test_pilot import logged, stay

from splitlap.cli.main import main
from splitlap.job import load_job
from splitlap.learning.card import read_provenance
from splitlap.learning.model_files import adapter_digest
from splitlap.operator.cluster import Cluster
from splitlap.operator.control import current_job, submit
from splitlap.protocol.rollout import Rollout
from splitlap.server import model_check
from splitlap.storage.rollout import write_rollout
from splitlap.wire.connect import RELEASE

# ruff: noqa: F811 (the fixtures are imported)


def refused(capsys, command):
    capsys.readouterr()
    assert main(command.split()) == 2
    return capsys.readouterr().err


def as_office(name):
    return f"{name}.invite --dir cluster/nodes/{name} --proxy none"


def train(site, settings, out):
    site.run(f"submit cluster job.toml {settings}")
    assert whole_status_once(site, lambda status: status.ending).ending == "complete"
    site.run(f"export cluster --out {out}")


def test_an_offices_request_withdraws_its_jobs_and_their_heirs_and_the_rest_train_again(
    site, capsys
):
    site.run('init job.toml --out cluster --set clients.only=["a"]')
    site.invite(["s0"], ["a", "b", "leaver"])
    site.start("s0")
    site.start("a", "b", "leaver", more=["--keep-names", "--stay"], entry="eager_office:run")
    whole_status_once(site, lambda status: status.ending)
    site.run("export cluster --out clean")
    train(site, "--set model.start_from=clean", "taught")
    train(site, '--set model.start_from=taught --set clients.only=["a"]', "heir")
    site.run("export cluster --out merged --merged")
    site.run(f"fetch {as_office('a')} --out fetched")
    assert read_provenance(site.folder / "heir").earlier == ("a", "b", "leaver")
    assert "    leaver" in (site.folder / "heir/README.md").read_text()
    assert len(read_provenance(site.folder / "fetched").earlier) == 3
    assert "leaver" not in (site.folder / "fetched/README.md").read_text()

    site.run(f"leave {as_office('leaver')} --remove-text")
    assert "withdrawn" in whole_status_once(site, lambda status: True).notice
    for job in 2, 3:
        assert "withdrawn" in refused(capsys, f"fetch {as_office('a')} --out x --job {job}")
        for command in "export cluster --out x", "resume cluster", "approve cluster":
            assert "'leaver'" in refused(capsys, f"{command} --job {job}")
    for start in "start_from=taught", "start_from=heir", "start_from=fetched", "name=merged":
        assert "'leaver'" in refused(capsys, f"submit cluster job.toml --set model.{start}")
    shutil.copytree("taught", "bare", ignore=lambda _, x: [n for n in x if "adapter_" not in n])
    assert "'leaver'" in refused(capsys, "submit cluster job.toml --set model.start_from=bare")
    assert "removed" in refused(capsys, "invite cluster leaver --replace")
    site.run(f"fetch {as_office('a')} --out x --job 1")
    site.run("export cluster --out on-purpose --despite-removal")

    site.run("remove cluster leaver")
    record = (site.cluster / "removals/leaver.txt").read_text()
    assert "by the office" in record and "Job 1" not in record and "/clean:" not in record
    assert all(x in record for x in ("Job 2: it took", "Job 3: started", "/heir:", "/on-purpose:"))
    assert current_job(site.cluster).model.start_digest == adapter_digest(site.folder / "clean")
    done = whole_status_once(site, lambda status: status.ending)
    assert (done.ending, [x.name for x in done.clients if x.saved]) == ("complete", ["a", "b"])
    site.run("export cluster --out again")
    assert read_provenance(site.folder / "again").teachers == {"a", "b"}
    site.run("remove cluster leaver")
    assert "Job 4 trains from an earlier model" in capsys.readouterr().out
    site.run("status cluster")
    assert capsys.readouterr().out.count("withdrawn by the removal of leaver") == 2
    site.run("remove cluster a --no-retrain")
    assert "Job 2: it took part, and the job started from" in capsys.readouterr().out


def test_a_removal_stops_a_running_job_and_outlives_a_restored_registry(site, capsys):
    site.run("init job.toml --out cluster --set train.epochs=9999")
    site.invite(["s0"], ["a", "leaver"])
    site.start("s0")
    stay(site, "a", "leaver")
    site.status_once(lambda status: status.clients and all(x.saved for x in status.clients))
    assert "no office named" in refused(capsys, "remove cluster s0")
    site.run("backup cluster --out before")
    with closing(connect("cluster/registry.sqlite")) as now, closing(connect("old")) as old:
        now.backup(old)

    site.run("remove cluster leaver")
    job = current_job(site.cluster)
    assert job.model.start_from is None and "Job 2 trains from the base" in capsys.readouterr().out
    logged(site, "a", "Joining job 2")
    assert "'leaver'" in refused(capsys, "export cluster/nodes/s0 --out x --job 1")

    site.nodes["s0"].kill()
    site.nodes["s0"].exit_code.result()
    for file in site.cluster.glob("registry.sqlite*"):
        file.unlink(missing_ok=True)
    shutil.copy("old", "cluster/registry.sqlite")
    assert Cluster.open(site.cluster).removed().keys() == {"leaver"}
    for file in [*site.cluster.glob("registry.sqlite*"), *site.cluster.glob("roster*.json")]:
        file.unlink(missing_ok=True)
    site.run("recover cluster --from before --from cluster/nodes/s0")
    assert Cluster.open(site.cluster).removed().keys() == {"leaver"}


def test_a_recovery_that_loses_a_job_leaves_it_in_the_record_and_its_number_taken(
    site, capsys, caplog
):
    site.run("init job.toml --out cluster")
    site.invite(["s0"], ["a", "leaver"])
    site.start("s0")
    site.start("a", "leaver", more=["--keep-names", "--stay"], entry="eager_office:run")
    whole_status_once(site, lambda status: status.ending)
    site.run("backup cluster --out before")
    train(site, "", "lost")
    site.nodes["s0"].kill()
    site.nodes["s0"].exit_code.result()
    for file in site.cluster.glob("registry.sqlite*"):
        file.unlink(missing_ok=True)
    site.run("recover cluster --from before")
    assert "job 2, which is given up" in caplog.text

    site.run("remove cluster leaver")
    record = capsys.readouterr().out
    assert all(x in record for x in ("Job 2: a recovery", "/lost: job 2", "Job 3 trains from"))


def test_the_retraining_of_a_job_on_a_merged_export_goes_back_to_that_exports_clean_start(site):
    site.run('init job.toml --out cluster --set clients.only=["a"]')
    site.invite(["s0"], ["a", "leaver"])
    site.start("s0")
    site.start("a", "leaver", more=["--keep-names", "--stay"], entry="eager_office:run")
    whole_status_once(site, lambda status: status.ending)
    site.run("export cluster --out clean")
    base = current_job(site.cluster).model.name
    train(site, "--set model.start_from=clean", "taught")
    site.run("export cluster --out merged --merged")
    site.run("submit cluster job.toml --set model.name=merged")

    site.run("remove cluster leaver")
    model = current_job(site.cluster).model
    assert (model.name, model.start_digest) == (base, adapter_digest(site.folder / "clean"))
    done = whole_status_once(site, lambda status: status.ending)
    assert (done.ending, [x.name for x in done.clients if x.saved]) == ("complete", ["a"])


def first_job(site, settings=""):
    site.run(f"init job.toml --out cluster {settings}")
    site.invite(["s0"], ["a", "b", "leaver"])
    site.start("s0")
    site.start("a", "b", "leaver", more=["--keep-names", "--stay"], entry="eager_office:run")
    whole_status_once(site, lambda status: status.ending)


def end_server(site):
    site.nodes["s0"].kill()
    site.nodes["s0"].exit_code.result()


def test_no_retraining_is_built_on_a_folder_that_has_since_got_the_withdrawn_model(site, capsys):
    first_job(site, '--set clients.only=["a"]')
    site.run("export cluster --out base --merged")
    train(site, "--set model.name=base", "taught --merged --checkpoint last")
    shutil.move("base", "aside")
    shutil.copytree("taught", "base", ignore=shutil.ignore_patterns("training.json"))
    assert "no longer has the base model" in refused(capsys, "remove cluster leaver")
    assert "'leaver'" in refused(capsys, "submit cluster job.toml --set model.name=base")

    shutil.rmtree("base")
    shutil.move("aside", "base")
    site.run("remove cluster leaver")
    assert "Job 3 trains from the base" in capsys.readouterr().out


def test_a_pilots_retraining_fits_its_clean_start_and_takes_in_nobody_new(site):
    first_job(site, '--set clients.only=["a","b"] --set model.lora_rank=32')
    site.run("export cluster --out clean --checkpoint last")
    pilot = '--set clients.only=["a","leaver"]'
    train(site, f"--set model.start_from=clean {pilot}", "merged --merged --checkpoint last")
    site.run(f"submit cluster job.toml --set model.name=merged --set model.lora_rank=4 {pilot}")
    site.run("remove cluster leaver")
    done = whole_status_once(site, lambda status: status.ending)
    assert (done.ending, [x.name for x in done.clients if x.saved]) == ("complete", ["a"])
    assert current_job(site.cluster).model.start_digest == adapter_digest(site.folder / "clean")


def test_with_no_server_up_a_withdrawn_job_stays_so_and_its_retraining_goes_on(site, capsys):
    site.run("init job.toml --out cluster --set train.epochs=9999")
    site.invite(["s0"], ["a", leaver := "γραφείο" * 8])
    site.start("s0")
    site.start("a", leaver, more=["--keep-names", "--stay"], entry="eager_office:run")
    site.status_once(lambda status: status.clients and all(x.saved for x in status.clients))
    end_server(site)
    site.run(f"remove cluster {leaver}")
    for command in "resume", "approve":
        assert leaver in refused(capsys, f"{command} cluster --job 1")

    site.start("s0")
    site.status_once(lambda status: status.saved)
    end_server(site)
    site.run(f"remove cluster {leaver}")
    record = (site.cluster / f"removals/{leaver}.txt").read_text()
    assert "Job 2 trains from the base" in record and "Job 2:" not in record


def test_the_record_owns_up_to_work_that_a_restore_may_have_undone(site, capsys):
    first_job(site, '--set clients.only=["a"]')
    site.run("backup cluster --out before")
    end_server(site)
    for file in site.cluster.glob("registry.sqlite*"):
        file.unlink(missing_ok=True)
    site.run("recover cluster --from before")
    site.run("remove cluster leaver")
    assert "Job 1: its present model is clean. But a recovery" in capsys.readouterr().out


def test_the_end_of_an_upgrade_finds_the_teachers_of_a_base_that_no_job_names(site, capsys):
    first_job(site)
    site.run("export cluster --out merged --merged --checkpoint last")
    write_rollout(Cluster.open(site.cluster).shared, Rollout(RELEASE, "0.4.0", 1))
    with pytest.MonkeyPatch.context() as as_that_release:
        as_that_release.setattr(model_check, "with_lineage", lambda job, _: job)
        train(site, '--set model.name=merged --set clients.only=["a"]', "heir")
    assert current_job(site.cluster).model.start_offices is UNSET
    train(site, "", "later")
    assert "upgrade" in refused(capsys, "remove cluster leaver")
    whole_status_once(site, lambda status: "--finish" in status.notice)
    site.run("upgrade cluster --finish")

    site.run("remove cluster leaver --no-retrain")
    assert "Job 2: started from a model that it taught" in capsys.readouterr().out
    assert "'leaver'" in refused(capsys, "export cluster --out x --job 2")
    assert "'leaver'" in refused(capsys, "submit cluster job.toml --set model.name=merged")


def test_an_export_that_cannot_be_noted_is_not_handed_out(site, capsys):
    first_job(site)
    (site.cluster / "exports.jsonl").symlink_to("/dev/full")
    assert "exports.jsonl" in refused(capsys, "export cluster --out unlisted --checkpoint last")
    assert not [*site.folder.glob("unlisted/**/*.safetensors")]


def test_a_job_whose_start_does_not_fit_ends_as_failed_and_the_servers_stay_up(site):
    first_job(site, "--set model.lora_rank=32")
    site.run("export cluster --out wide --checkpoint last")
    job, base = model_check.check_new_job(load_job(Path("job.toml"), ["model.start_from=wide"]))
    submit(site.cluster, replace(job, model=replace(job.model, lora_rank=4)), base)
    failed = site.status_once(lambda status: status.ending or not site.nodes["s0"].running)
    assert failed.ending == "failed" and "does not fit" in failed.notice
    train(site, "", "next --checkpoint last")
