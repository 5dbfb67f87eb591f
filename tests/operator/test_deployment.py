"""A real cluster's route: init, invite, server, client and export, with its registry lost too."""

import asyncio
import json
import os
import re
import shutil
import time

import pytest
import torch
from peft import PeftModel
from ports import reserved_address
from safetensors.torch import load_file
from transformers import AutoConfig, AutoModelForCausalLM, AutoTokenizer

from splitlap.cli.main import main
from splitlap.client.enrol import enrol
from splitlap.errors import UserError
from splitlap.job import load_job
from splitlap.lab.etcd import LocalEtcd
from splitlap.lab.forkserver import Launch
from splitlap.lab.launcher import Launcher
from splitlap.lab.network.base import loopback_hosts
from splitlap.lab.notes import write_case_notes
from splitlap.learning.base import open_weights
from splitlap.learning.builtin import byte_tokenizer, write_builtin_model
from splitlap.learning.export import export
from splitlap.learning.model import initial_weights
from splitlap.operator import control
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.checkpoints import kept_checkpoints, load_record
from splitlap.operator.cluster import Cluster, init_cluster
from splitlap.operator.monitoring.fleet import with_fleet
from splitlap.operator.status import read_status
from splitlap.records.snapshot import Snapshot
from splitlap.storage.events import read_events
from splitlap.storage.registry import RegistrySettings

JOB = """
model.name = "model"
train.sequence_length = 64
train.learning_rate = 5e-3
checkpoint.every_seconds = 0.3
"""


@pytest.fixture(scope="module")
def launcher():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", os.path.dirname(__file__), prepend=os.pathsep)
        launcher = Launcher()
    with launcher:
        launcher.preload(["splitlap.cli.main", "splitlap.cli.server", "splitlap.cli.client"])
        yield launcher


class Site:
    """The operator's commands run in this process, and each node in its own."""

    def __init__(self, folder, launcher):
        self.folder, self.cluster, self.nodes = folder, folder / "cluster", {}
        self._launcher = launcher
        write_builtin_model(folder / "model", layers=2, width=32)
        (folder / "job.toml").write_text(JOB)

    def run(self, command):
        assert main(command.split()) == 0

    def invite(self, servers, offices):
        for name in servers:
            self.run(f"invite cluster {name} --server {reserved_address()}")
        write_case_notes(self.folder / "notes", len(offices), 4, seed=1)
        self.data = dict(zip(offices, sorted((self.folder / "notes").iterdir()), strict=True))
        self.run(f"invite cluster {' '.join(offices)}")

    def start(self, *names, more=(), entry="splitlap.cli.main:main"):
        for name in names:
            words = [f"{self.folder / name}.invite", f"--dir={self.cluster}/nodes/{name}"]
            words += ["--cores=1", *more]
            if name in self.data:
                words = ["client", *words, f"--data={self.data[name]}", "--proxy=none"]
                words += [f"--model={self.folder / 'model'}"] * ("--stay" not in more)
            else:
                words = ["server", *words]
            log = str(self.folder / f"{name}.log")
            self.nodes[name] = self._launcher.start(Launch(entry, words, log))

    def status_once(self, condition):
        while True:
            try:
                if (status := read_status(self.cluster)) and condition(status):
                    return status
            except UserError:
                pass
            time.sleep(0.1)

    def status_refuses(self, words):
        while True:
            try:
                read_status(self.cluster)
            except UserError as error:
                if words in str(error):
                    return
            time.sleep(0.1)

    def events(self, name, event):
        return [e for e in read_events(self.cluster / "nodes" / name) if e["event"] == event]


@pytest.fixture
def site(tmp_path, launcher, monkeypatch):
    monkeypatch.chdir(tmp_path)
    site = Site(tmp_path, launcher)
    yield site
    for process in site.nodes.values():
        process.kill()


def write_opt(folder):
    """Its norms follow its layers, so it has no final one."""
    sizes = {"hidden_size": 32, "ffn_dim": 48, "num_attention_heads": 4}
    sizes |= {"do_layer_norm_before": False}
    config = AutoConfig.for_model("opt", vocab_size=257, num_hidden_layers=2, **sizes)
    torch.manual_seed(0)
    AutoModelForCausalLM.from_config(config).save_pretrained(folder)
    byte_tokenizer().save_pretrained(folder)


def stock_loss(model, text):
    ids = AutoTokenizer.from_pretrained("model")(text, return_tensors="pt").input_ids[:, :64]
    return model(input_ids=ids, labels=ids).loss.item()


def test_a_cluster_trains_a_model_and_comes_back_from_a_backup_alone(site, capsys):
    site.run("init job.toml --out cluster --set train.epochs=2")
    site.invite(["s0"], ["a", "b", "gone"])
    site.run("revoke cluster gone")
    site.start("s0", "a", "b")
    done = site.status_once(lambda status: status.ending)
    assert (done.ending, done.saved) == ("complete", done.micro_batches)
    assert [site.nodes[name].exit_code.result() for name in "ab"] == [0, 0]
    site.run("audit cluster")
    site.run("export cluster --out tuned")
    text = next(path for path in site.data["a"].rglob("*") if path.is_file()).read_text()
    before = stock_loss(base := AutoModelForCausalLM.from_pretrained("model"), text)
    assert stock_loss(PeftModel.from_pretrained(base, "tuned"), text) < before - 0.05

    site.run("backup cluster --out backup")
    assert main(["backup", "cluster", "--out", "model"]) == 2
    site.nodes["s0"].kill()
    for file in site.cluster.glob("registry.sqlite*"):
        file.unlink(missing_ok=True)  # SQLite removes its own log as the last reader closes
    assert main(["export", "cluster", "--out", "none"]) == 2
    assert "splitlap recover" in capsys.readouterr().err
    for source in "cluster/nodes/s0", "backup":
        site.run(f"export {source} --out again")
        weights = [load_file(f"{out}/adapter_model.safetensors") for out in ("tuned", "again")]
        torch.testing.assert_close(*weights, rtol=0, atol=0)

    shutil.rmtree("cluster/nodes/s0")
    shutil.copytree("backup", "cluster/nodes/s0")
    site.run("recover cluster --from backup")
    assert read_status(site.cluster) == done
    site.run("resume cluster --set train.epochs=3")
    site.start("s0", "a", "b", "gone")
    more = site.status_once(lambda status: status.ending)
    assert (more.ending, more.saved) == ("complete", done.saved * 3 // 2)
    assert len(site.events("s0", "apply")) == done.saved // 2
    assert site.nodes["gone"].exit_code.result() == 2


def test_a_server_that_joins_after_the_end_gets_the_model_and_outlives_the_first(site):
    site.run("init job.toml --out cluster")
    site.invite(["old"], ["office"])
    site.start("old", "office")
    ended = site.status_once(lambda status: status.ending)
    site.run(f"invite cluster new --server {reserved_address()}")
    site.start("new")
    kept = set(kept_checkpoints(site.cluster))
    while not kept <= {e["checkpoint"] for e in site.events("new", "repair")}:
        time.sleep(0.1)
    site.nodes["old"].kill()
    assert load_record(site.cluster, ended.checkpoint).number == ended.checkpoint


def test_status_says_why_each_box_is_not_at_work(site, monkeypatch, capsys):
    def once(**states):
        def has_them(status):
            whole = with_fleet(site.cluster, None, status)
            return (
                states.items() <= {x.name: x.state for x in whole.clients + whole.servers}.items()
            )

        return site.status_once(has_them)

    site.run("init job.toml --out cluster --set clients.gather_seconds=0")
    site.invite(["s0"], ["good", "changed", "asleep", "gone"])
    site.run("revoke cluster gone")
    with monkeypatch.context() as patch:
        patch.setattr(
            type(Cluster.open(site.cluster).shared), "now", lambda _: time.time() - 31 * 86400
        )
        site.run("invite cluster expired")
    site.start("s0", "good", "changed", "gone")
    site.start("asleep", more=[time.strftime("--hours=%a", time.gmtime(time.time() + 3 * 86400))])
    site.status_once(lambda status: sum(each.saved > 0 for each in status.clients) == 2)
    site.nodes["changed"].kill()
    site.nodes["changed"].exit_code.result()
    shutil.rmtree("cluster/nodes/changed/snapshot")
    site.data["changed"] = site.data["gone"]
    site.start("changed")
    once(changed="refused", asleep="sleeping", gone="revoked", expired="expired", s0="serving")
    capsys.readouterr()
    site.run("status cluster")
    said = " ".join(capsys.readouterr().out.split())
    for words in ("has other data", "Outside its --hours until", "Its invite expired", "127.0.0."):
        assert words in said
    assert "Refused changed at 127.0.0." in (site.folder / "s0.log").read_text()

    site.run("dismiss cluster changed asleep expired")
    done = site.status_once(lambda status: status.ending)
    (good,) = (office for office in done.clients if office.name == "good")
    assert done.ending == "incomplete" and good.loss_after < good.loss_before
    site.nodes["good"].exit_code.result()
    told = f"now: {good.loss_after:.4f}, from {good.loss_before:.4f} before"
    assert told in (site.folder / "good.log").read_text()


def test_status_says_what_stopped_an_office_and_nothing_of_its_files(site):
    site.run("init job.toml --out cluster --set clients.gather_seconds=0")
    site.invite(["s0"], ["unreadable", "misled"])
    shutil.rmtree(site.data["unreadable"])
    site.data["unreadable"].mkdir()
    german = "Der Mandant hat heute angerufen und gesagt, dass er die Wohnung nicht verlassen wird."
    (site.data["unreadable"] / "secret.txt").write_text(german)
    site.start("s0")
    site.start("unreadable", more=["--stay"])
    write_builtin_model(site.folder / "other", layers=2, width=64)
    assert main(f"client misled.invite --data {site.data['misled']} --model other".split()) == 2

    def whole(status):
        return with_fleet(site.cluster, None, status)

    status = site.status_once(lambda x: {each.state for each in whole(x).clients} == {"failed"})
    misled, unreadable = whole(status).clients
    assert "could not get the base model" in misled.why
    assert "could not prepare its files" in unreadable.why
    assert "secret" in (site.folder / "unreadable.log").read_text()
    assert "secret" not in repr(whole(status))


def whole_status_once(site, condition):
    def whole(status):
        return with_fleet(site.cluster, None, status)

    return whole(site.status_once(lambda status: condition(whole(status))))


def states(status):
    return [each.state for each in status.clients]


def test_offices_decline_a_job_that_shows_their_words_and_it_ends_without_them(site, capsys):
    (site.folder / "open.toml").write_text("allow_revealing_merges = true")
    site.run(
        "init job.toml --out cluster --set=train.optimizer=sgd --set=clients.gather_seconds=9e9"
    )
    site.invite(["s0"], ["once", "stays", "willing"])
    site.start("s0")
    site.start("once", more=["--keep-names"])
    site.start("stays", more=["--keep-names", "--stay"], entry="eager_office:run")
    site.start("willing", more=["--keep-names", f"--policy={site.folder}/open.toml"])
    done = whole_status_once(site, lambda status: status.ending)
    assert (done.ending, states(done)) == ("incomplete", ["declined", "declined", "done"])
    assert [site.nodes[name].exit_code.result() for name in ("once", "willing")] == [2, 0]
    for name in "once", "stays":
        assert "allow_revealing_merges" in (site.folder / f"{name}.log").read_text()
    assert {each["client"] for each in site.events("s0", "apply")} == {"willing"}
    site.run("status cluster")
    shown = " ".join(capsys.readouterr().out.split())
    assert "2 offices declined" in shown and "may show its words" in shown

    site.run("revoke cluster once")
    site.run("revoke cluster willing")
    site.run("submit cluster job.toml")
    done = whole_status_once(site, lambda status: status.ending == "complete")
    assert states(done)[1] == "done" and done.clients[1].saved


def test_an_office_consents_to_a_job_and_again_when_it_asks_for_more(site):
    (site.folder / "policy.toml").write_text("require_consent = true\nmax_epochs = 2")
    accept = "accept a.invite --dir cluster/nodes/a --proxy none"
    site.run("init job.toml --out cluster --set clients.gather_seconds=1")
    site.invite(["s0"], ["a"])
    site.start("s0")
    more = ["--keep-names", "--stay", f"--policy={site.folder}/policy.toml"]
    site.start("a", more=more, entry="eager_office:run")
    while "consent" not in with_fleet(site.cluster, None, None).clients[0].why:
        time.sleep(0.1)
    assert "cannot begin" in whole_status_once(site, lambda status: status.clients).notice
    site.run(accept)
    first = whole_status_once(site, lambda status: status.ending == "complete")

    site.run("resume cluster --set train.epochs=3")
    ended = whole_status_once(site, lambda status: status.ending == "incomplete")
    assert "more epochs" in ended.clients[0].why and ended.saved == first.saved
    site.run("resume cluster --set train.epochs=2")
    asked = whole_status_once(
        site, lambda x: "consent" in x.clients[0].why and x.clients[0].grace_seconds_left
    )
    assert asked.saved == first.saved and not asked.ending
    site.run(accept)
    assert site.status_once(lambda status: status.ending == "complete").saved == 2 * first.saved
    site.run("audit cluster")


def test_a_folder_that_is_excluded_during_a_job_is_withdrawn(site):
    site.run("init job.toml --out cluster --set train.epochs=1000")
    site.invite(["s0"], ["a"])
    data, node = site.data["a"], site.cluster / "nodes/a"

    def text():
        return "".join(each.text for each in Snapshot.load(node).sequences(site.folder / "model"))

    (data / "SEALED").mkdir()
    (data / "SEALED/order.txt").write_text("".join(f"Gagged {n}. " for n in range(300)))
    (data / "draft.txt").write_text("Unsent. " * 20)
    site.start("s0")
    site.start("a", more=["--keep-names", "--exclude=draft.*"])
    site.status_once(lambda status: status.saved)
    assert "Gagged" in text() and "Unsent" not in text()
    (data / "new.txt").write_text("Latest. " * 20)
    (data / ".splitlapignore").write_text("SEALED/\n")
    then = site.status_once(lambda status: "withdrawn" in status.notice)
    assert not any(word in text() for word in ("Gagged", "Unsent", "Latest"))
    site.status_once(lambda status: status.saved > then.saved)

    (data / ".splitlapignore").write_text("SEALED/\n", "utf-16")
    assert site.nodes["a"].exit_code.result() == 2
    assert "not UTF-8" in (site.folder / "a.log").read_text()
    site.run("stop cluster")
    site.status_once(lambda status: status.ending)
    site.run("audit cluster")


def test_init_finds_that_etcd_is_down_before_it_looks_for_the_model(site, capsys):
    etcd = f"--etcd=http://{reserved_address()}"
    assert main(["init", "job.toml", "--out=cluster", etcd, "--set=model.name=./missing"]) == 2
    assert "the registry did not answer" in capsys.readouterr().err


def test_a_running_job_outlives_an_outdated_etcd_and_a_lost_one(site, tmp_path):
    data, servers = tmp_path / "etcd/member-0", ["s0", "s1", "s2"]
    recover = "recover cluster --from " + " ".join(f"cluster/nodes/{name}" for name in servers)

    def with_etcd_down(*changes):
        etcd.stop()
        for change in changes:
            change()
        etcd.start()

    def saves_again(after):
        return site.status_once(lambda now: now.checkpoint > after + 3 and now.saved).checkpoint

    def newest():
        return max(e["checkpoint"] for name in servers for e in site.events(name, "commit"))

    with LocalEtcd(tmp_path / "etcd", list(loopback_hosts(["etcd"]).values())) as etcd:
        tls = "--etcd-ca etcd/certificate.pem --etcd-cert etcd/certificate.pem"
        tls += f" --etcd-key etcd/key.pem --etcd {etcd.settings.endpoints[0]}"
        site.run(f"init job.toml --out cluster {tls} --set train.epochs=10000")
        site.invite(servers, ["a", "b", "gone"])
        site.start(*servers, "a", "b", "gone")
        saves_again(0)
        with_etcd_down(lambda: shutil.copytree(data, "snapshot"))
        site.run("revoke cluster gone")
        saves_again(newest())
        site.run("backup cluster --out backup")

        for restore in [lambda: shutil.copytree("snapshot", data)], []:
            with_etcd_down(lambda: shutil.rmtree(data), *restore)
            site.status_refuses("splitlap recover")
            saved = newest()
            site.run(recover)
            assert kept_checkpoints(site.cluster)[-1] >= saved
            saves_again(saved)
            assert Cluster.open(site.cluster).roster.read().clients == {"a", "b"}
        assert all(site.nodes[name].running for name in [*servers, "a", "b"])
        assert site.nodes["gone"].exit_code.result() == 2

        site.run("stop cluster")
        site.status_once(lambda status: status.ending)
        reached = max(e["epoch"] for name in servers for e in site.events(name, "apply"))
        site.run(f"resume cluster --set train.epochs={reached + 1}")
        site.status_once(lambda status: not status.ending)
        for name in "ab":  # or they would sleep for a while before they look again
            site.nodes[name].kill()
            site.start(name)
        done = site.status_once(lambda status: status.ending)
        assert all(each.saved == each.micro_batches for each in done.clients if each.name != "gone")
        for name in "ab":
            site.nodes[name].exit_code.result()
        assert audit_folder(site.cluster).violations == []


@pytest.mark.parametrize(
    ("setting", "words"),
    [
        ("model.name=opt", "no final norm"),
        ("model.name=adapter", "is an adapter"),
        ("model.name=./mistyped", "is not a folder"),
        ("model.client_layers=2", "the server needs one"),
        ("server.memory_mib=0.0001", "server.memory_mib"),
    ],
)
def test_init_refuses_what_cannot_be_trained(site, tmp_path, capsys, setting, words):
    write_opt(tmp_path / "opt")
    (tmp_path / "adapter").mkdir()
    (tmp_path / "adapter/adapter_config.json").write_text(json.dumps({"peft_type": "LORA"}))
    assert main(["init", "job.toml", "--out", "cluster", "--set", setting]) == 2
    assert words in capsys.readouterr().err
    site.run("init job.toml --out cluster")


def test_an_office_trains_on_its_own_tensors_alone_and_then_fetches_a_whole_model(site):
    write_builtin_model(site.folder / "deep", layers=3, width=32)
    site.run("init job.toml --out cluster --set model.name=deep --set model.client_layers=2")
    site.invite(["s0"], ["a"])
    site.start("s0")
    site.start("a", more=["--keep-names", "--stay"], entry="eager_office:run")
    assert site.status_once(lambda status: status.ending).ending == "complete"
    (own,) = (site.cluster / "nodes/a/files").iterdir()
    assert set(re.findall(r"\.(\d+)\.", " ".join(open_weights(own)))) == {"0", "1"}
    site.run("fetch a.invite --dir cluster/nodes/a --proxy none --merged --out fetched")
    site.run("export cluster --merged --out exported")
    assert (
        len({(site.folder / x / "model.safetensors").read_bytes() for x in ("fetched", "exported")})
        == 1
    )


def test_a_server_checks_a_model_that_init_did_not(site, tmp_path):
    write_opt(tmp_path / "opt")
    job = load_job(tmp_path / "job.toml", ["model.name=opt"])
    init_cluster(site.cluster, job, RegistrySettings(path="cluster/registry.sqlite"))
    site.invite(["s0"], ["a"])
    site.start("s0")
    assert site.nodes["s0"].exit_code.result() == 2
    assert "no final norm" in (tmp_path / "s0.log").read_text()


@pytest.mark.skipif(torch.backends.cuda.is_built(), reason="needs a torch without CUDA")
def test_a_server_that_cannot_use_a_gpu_says_so_before_any_office_comes(site, tmp_path):
    site.run("init job.toml --out cluster")
    site.invite(["s0"], ["a"])
    site.start("s0", more=["--device=cuda"])
    assert site.nodes["s0"].exit_code.result() == 2
    assert "without CUDA" in (tmp_path / "s0.log").read_text()


def test_a_resume_that_overtakes_a_stop_is_not_lost(site):
    site.run("init job.toml --out cluster --set train.epochs=10000")
    site.invite(["s0"], ["a", "b"])
    site.start("s0", "a", "b")
    site.status_once(lambda status: status.saved)
    site.nodes["b"].kill()  # the stop now waits for it
    site.run("stop cluster")
    time.sleep(2)
    site.run("resume cluster")
    stopped = site.status_once(lambda status: status.saved)
    beyond = stopped.checkpoint + 5  # a stop that is lifted in time needs no regrouping
    later = site.status_once(lambda x: x.ending or x.generation > 1 or x.checkpoint > beyond)
    assert later.ending is None
    site.start("b")
    assert not site.status_once(lambda x: x.ending or x.saved > later.saved).ending


def test_one_enrolment_serves_many_jobs(site, capsys):
    def ends():
        return site.status_once(lambda status: status.ending == "complete")

    site.run("init job.toml --out cluster --set train.epochs=10000")
    site.invite(["s0"], ["a", "b"])
    site.start("s0", "b")
    site.start("a", more=["--stay"])
    site.status_once(lambda status: [each.saved > 0 for each in status.clients] == [True] * 2)
    assert main(["submit", "cluster", "job.toml"]) == 2
    site.run("stop cluster")
    first = site.status_once(lambda status: status.ending)

    (site.data["a"] / "new.txt").write_text(" ".join(f"clause {n} holds." for n in range(200)))
    write_builtin_model(site.folder / "other", layers=3, width=16)
    site.run("submit cluster job.toml --set model.lora_rank=4 --set model.name=other")
    assert site.nodes["b"].exit_code.result() == 0  # it had agreed to one job
    site.start("b")
    second = ends()
    assert second.clients[0].micro_batches > first.clients[0].micro_batches // 10000
    assert second.clients[1].micro_batches == first.clients[1].micro_batches // 10000
    assert site.nodes["b"].exit_code.result() == 0
    assert read_status(site.cluster, 1) == first
    site.run("status cluster")
    assert "Job 1: " in capsys.readouterr().out
    for number, rank in (1, 16), (2, 4):
        site.run(f"audit cluster --job {number}")
        for command in "export cluster", "fetch a.invite --dir cluster/nodes/a --proxy none":
            site.run(f"{command} --job {number} --out tuned")
            assert json.loads((site.folder / "tuned/adapter_config.json").read_text())["r"] == rank
            shutil.rmtree("tuned")

    reached = max(event["epoch"] for event in site.events("s0", "apply"))
    site.run(f"resume cluster --job 1 --set train.epochs={reached + 2}")
    site.start("b", more=["--stay"])
    again = ends()
    assert again.saved == first.micro_batches // 10000 * (reached + 2)
    site.run("audit cluster")
    assert read_status(site.cluster, 2) == second
    assert site.nodes["a"].running


def test_an_adapter_reaches_servers_that_cannot_read_its_folder(site):
    job = load_job(site.folder / "job.toml", ["model.lora_rank=4"])
    draw = torch.Generator().manual_seed(0)
    blocks = initial_weights(site.folder / "model", job)
    blocks = [each + 0.1 * torch.randn(len(each), generator=draw) for each in blocks]
    export(site.folder / "model", job, *blocks, site.folder / "start")
    start = load_file("start/adapter_model.safetensors")
    site.run("init job.toml --out cluster --set model.start_from=start --set model.lora_rank=4")
    shutil.rmtree("start")
    site.run("resume cluster --set train.learning_rate=1e-9")
    site.invite(["s0", "s1"], ["a", "b"])
    site.start("s0", "s1", "a", "b")
    site.status_once(lambda status: control.supply_servers(site.cluster) or status.ending)
    site.run("export cluster --out tuned")
    torch.testing.assert_close(
        load_file("tuned/adapter_model.safetensors"), start, atol=1e-3, rtol=0
    )
    assert not (site.cluster / "nodes/a/files").exists()


def test_inviting_a_name_that_is_in_use_needs_replace(site, capsys):
    site.run("init job.toml --out cluster")
    site.invite(["s0"], ["a", "b"])
    site.start("s0")
    asyncio.run(enrol(site.folder / "a.invite", site.folder / "a.state"))
    before = Cluster.open(site.cluster).roster.read()
    assert main(["invite", "cluster", "a", "b", "c"]) == 2
    assert main(["invite", "cluster", "s0", "--server=127.0.0.1:1"]) == 2
    assert "already in use: 'a'. " in capsys.readouterr().err
    assert Cluster.open(site.cluster).roster.read() == before
    site.run("invite cluster b c")
    site.run("invite cluster a --replace")
    asyncio.run(enrol(site.folder / "a.invite", site.folder / "another.state"))
