"""`stop` and `resume` against a leader that is just ending the job, and against each other."""

import asyncio
import shutil
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM

from splitlap.cli.main import main
from splitlap.errors import UserError
from splitlap.job import Clients, Job, Model, with_settings
from splitlap.learning.base import Base
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.model_files import fingerprint
from splitlap.learning.start import with_start
from splitlap.operator import control, delivery
from splitlap.operator.cluster import Cluster, init_cluster
from splitlap.operator.delivery import keep_start
from splitlap.operator.serials import last_serial
from splitlap.operator.status import _record_once, read_status
from splitlap.planning.profiles import Box, Layer, OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.protocol.evaluation import History
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.lifecycle.commands import Close, End, Open, Save, Score
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.status import Status
from splitlap.server.enrol import open_server
from splitlap.server.gathering import Gathering, gathered_facts
from splitlap.server.watch import GenerationOver, Watch
from splitlap.storage.checkpoints import RECORD_FILE, seal
from splitlap.storage.commit import Kept, read_commit, read_job, swap_commit
from splitlap.storage.profiles import note_office, note_server
from splitlap.storage.registry import RegistrySettings

JOB = Job(Model("m"), clients=Clients(gather_seconds=3600))
CLUSTER = Path("cluster")


@pytest.fixture
def leader(tmp_path, monkeypatch):
    """The registry as a server sees it that has just begun a generation."""
    monkeypatch.chdir(tmp_path)
    cluster = init_cluster(
        CLUSTER, JOB, RegistrySettings(path=f"{tmp_path}/cluster/registry.sqlite")
    )
    cluster.invite_server("s0", "127.0.0.1:1", Path("s0.invite"))
    cluster.invite_client("office", Path("office.invite"))
    Path("s0").mkdir()
    watch = Watch(open_server(Path("s0.invite")), tmp_path / "s0")
    asyncio.run(watch.take_commit())
    asyncio.run(watch.apply(Open(("s0",), "", (64, 1000), 0, 0)))
    return watch


def save(leader, reference):
    asyncio.run(leader.apply(Save(Kept(reference, ()), 1, frozenset(), 0, frozenset(), True)))


def end(leader, ending):
    asyncio.run(leader.apply(End(Status(mode="async", ending=ending), JOB, leader.roster.clients)))
    final = read_commit(leader.registry)[0].final
    return final and final.ending


def resume(*settings):
    assert main(["resume", "cluster", *(word for x in settings for word in ("--set", x))]) == 0


@pytest.mark.parametrize(("settings", "ending"), [(["train.epochs=2"], None), ([], "complete")])
def test_more_epochs_in_the_last_second_overrule_the_end(leader, settings, ending):
    resume(*settings)
    assert end(leader, "complete") == ending


@pytest.mark.parametrize("ending", ["complete", "incomplete", "limit"])
def test_an_office_that_is_invited_in_the_last_second_is_awaited(leader, ending):
    Cluster.open(CLUSTER).invite_client("late", Path("late.invite"))
    resume()
    assert end(leader, ending) == (ending if ending == "limit" else None)


def test_so_do_more_epochs_between_the_leaders_last_look_and_its_swap(leader, monkeypatch):
    def late(*arguments):
        monkeypatch.setattr("splitlap.storage.changes.swap_commit", swap_commit)
        resume("train.epochs=2")
        return swap_commit(*arguments)

    monkeypatch.setattr("splitlap.storage.changes.swap_commit", late)
    assert end(leader, "complete") is None


@pytest.mark.parametrize(("last", "ending"), [("resume", None), ("stop", "stopped")])
def test_the_last_of_stop_and_resume_wins(leader, last, ending):
    control.request_stop(CLUSTER)
    resume()
    if last == "stop":
        control.request_stop(CLUSTER)
    assert end(leader, "stopped") == ending


def test_a_resume_costs_a_leader_no_commit_and_another_leader_still_fences_it(leader):
    resume("train.epochs=2")
    save(leader, seal(1, 1, {})[0])
    commit, revision = read_commit(leader.registry)
    swap_commit(leader.registry, revision, replace(commit, generation=2))
    with pytest.raises(GenerationOver):
        save(leader, seal(2, 1, {})[0])


def test_two_resumes_at_once_both_count(leader):
    others = ["checkpoint.keep=9"]

    def change(job):
        if others:
            resume(others.pop())
        return with_settings(job, ["train.epochs=7"])

    control.resume(CLUSTER, change)
    job = read_job(leader.registry)
    assert (job.train.epochs, job.checkpoint.keep) == (7, 9)


def test_a_stop_that_came_after_a_run_was_started_stands(leader):
    started = last_serial(CLUSTER)
    control.request_stop(CLUSTER)
    control.resume(CLUSTER, JOB, since=started)
    assert end(leader, "stopped") == "stopped"


@pytest.mark.parametrize(
    ("ending", "settings", "absence", "dismissed"),
    [
        ("incomplete", [], {}, set()),
        ("incomplete", ["train.epochs=2"], {}, {"office"}),
        ("limit", [], {"office": 99}, {"office"}),
    ],
)
def test_an_incomplete_job_that_is_resumed_waits_again(
    leader, ending, settings, absence, dismissed
):
    control.dismiss(CLUSTER, ["office"])
    end(leader, ending)
    resume(*settings)
    commit = read_commit(leader.registry)[0]
    assert commit.gathers
    assert commit.updated(Record(absent_seconds={"office": 99})).absent_seconds == absence
    assert commit.orders.dismissed == dismissed


def test_the_time_waited_outlives_a_generation_but_not_an_incomplete_ending(leader):
    def after(step):
        asyncio.run(leader.apply(step))
        resume()
        return asyncio.run(leader.take_commit()).updated(Record()).absent_seconds

    assert after(Score(History(), 0, {"office": 3})) == {"office": 3}
    assert after(close := Close(History(), 0, 0, absent_seconds={"office": 5})) == {"office": 5}
    ending = End(Status(mode="async", ending="incomplete"), JOB, leader.roster.clients)
    assert after(replace(close, end=ending)) == {}


def test_resume_refuses_a_budget_that_holds_no_message(leader, capsys):
    assert main(["resume", "cluster", "--set", "server.memory_mib=0.001"]) == 2
    assert "server.memory_mib" in capsys.readouterr().err and read_job(leader.registry) == JOB
    resume("server.memory_mib=64")


def test_the_gathering_does_not_wait_for_a_dismissed_office(leader, tmp_path):
    write_builtin_model(tmp_path / "base", layers=2, width=32)
    Cluster.open(CLUSTER).invite_client("here", Path("here.invite"))
    note_office(leader.registry, "here", OfficeProfile(100))
    note_server(leader.registry, "s0", Speed())
    gathering, base = Gathering(leader), Base(tmp_path / "base", JOB)
    for dismissed in ([], ["office"]):
        control.dismiss(CLUSTER, dismissed)
        asyncio.run(leader.look())
        assert gathering._resolve_if_gathered(base) == bool(dismissed)


def test_the_server_that_resolves_a_job_logs_each_timing_and_cut(leader, tmp_path):
    write_builtin_model(tmp_path / "base", layers=2, width=32)
    speed, logged = Speed(0.5, box=Box("a", (0, 1), 2), int8=Layer(0.25)), []
    note_office(leader.registry, "office", OfficeProfile(100, speed))
    note_server(leader.registry, "s0", Speed(0.125))
    gathering = Gathering(leader, lambda _, **fields: logged.append(fields))
    for _ in range(2):
        gathering._resolve_if_gathered(Base(tmp_path / "base", JOB))
    server, office = logged
    assert (server["source"], server["layer_seconds"]) == ("s0", 0.125)
    assert (office["client"], office["int8_seconds"], office["layers"]) == ("office", 0.25, 1)
    assert all(isinstance(each, str | int | float) for each in office.values())  # for the audit


def test_a_gathering_outlasts_the_loss_of_its_profiles(leader, tmp_path):
    write_builtin_model(tmp_path / "base", layers=2, width=32)
    gathering, base = Gathering(leader), Base(tmp_path / "base", JOB)
    asyncio.run(gathering._note_speed(base, 1, "cuda"))
    asyncio.run(gathering.introduce("office", OfficeProfile(100)))
    for key in leader.registry.scan("profiles/"):
        leader.registry.delete(key)
    assert any(gathering._resolve_if_gathered(base) for _ in range(2))
    assert read_job(leader.registry).train.batch


@pytest.mark.parametrize("doubt", ["", "It is in doubt."])
def test_a_job_that_ended_with_no_leader_shows_its_checkpoints_figures(leader, monkeypatch, doubt):
    saved = Account("digest", 9, Ranges.below(4), Ranges.below(4))
    record = msgspec.json.encode(Record(number=5, accounts={"office": saved}))
    reference, files = seal(5, 1, {RECORD_FILE: record})
    final = Status(mode="async", ending="stopped", checkpoint=5)
    final = replace(final, is_doubted=bool(doubt), notice=doubt)
    _record_once.cache_clear()
    save(leader, reference), control.request_stop(CLUSTER)
    asyncio.run(leader.apply(End(final, JOB)))
    assert "out of reach" in read_status(CLUSTER).notice
    monkeypatch.setattr("splitlap.operator.checkpoints.fetch_copy", lambda *_: files)
    status = read_status(CLUSTER)
    assert (status.ending, status.saved, status.micro_batches) == ("stopped", 4, 9)
    assert [(each.name, each.saved) for each in status.clients] == [("office", 4)]
    assert (status.is_doubted, status.notice) == (bool(doubt), doubt)


@pytest.fixture
def unbegun(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, width in ("base", 32), ("other", 16):
        write_builtin_model(tmp_path / name, layers=2, width=width)
    monkeypatch.setattr(control, "base_folder", lambda x: tmp_path / (x.model.revision or "base"))
    settings = RegistrySettings(path="cluster/registry.sqlite")
    return init_cluster(CLUSTER, JOB, settings, fingerprint(tmp_path / "base")).registry


@pytest.mark.parametrize(
    ("key", "wrong", "right"),
    [("train.sequence_length", 100_000, 32), ("model.revision", "other", "base")],
)
def test_a_setting_that_no_node_could_use_is_not_stored(unbegun, key, wrong, right):
    assert main(["resume", "cluster", "--set", f"{key}={wrong}"]) == 2
    assert read_job(unbegun) == JOB
    resume(f"{key}={right}")
    assert read_job(unbegun) != JOB


@pytest.mark.parametrize("wrong", ["lora_rank=4", "adapter=full", 'lora_targets=["dense"]'])
def test_a_setting_that_the_starting_adapter_does_not_fit_is_not_stored(unbegun, wrong):
    base = AutoModelForCausalLM.from_pretrained("base")
    get_peft_model(base, LoraConfig(r=8, target_modules="all-linear")).save_pretrained("start")
    job = with_start(replace(JOB, model=Model(str(Path("base").resolve()), start_from="start")))
    keep_start(CLUSTER, job), shutil.rmtree("start")
    unbegun.put("job", msgspec.json.encode(job))
    with pytest.raises(UserError, match=r"model\.start_from"):
        control.resume(CLUSTER, lambda job: with_settings(job, [f"model.{wrong}"]))
    assert read_job(unbegun) == job
    resume("model.lora_rank=8")
    assert (read_job(unbegun).model.lora_rank, read_job(unbegun).model.start_from) == (8, "start")


@pytest.mark.parametrize("command", ["init", "submit"])
def test_settings_are_checked_with_the_folder_that_the_job_was_given(unbegun, monkeypatch, command):
    def no_hub(_):
        raise UserError("the hub does not have it")

    monkeypatch.setattr(control, "base_folder", no_hub)
    Path("job.toml").write_text('[model]\nname = "our/own"\n[train]\nsequence_length = 32\n')
    control.request_stop(CLUSTER)
    folder = "new" if command == "init" else "cluster"
    words = ["job.toml", "--out", folder] if command == "init" else [folder, "job.toml"]
    assert main([command, *words, "--model", "base"]) == 0
    assert main(["resume", folder, "--set", "train.sequence_length=100000"]) == 2
    assert main(["resume", folder, "--set", "server.memory_mib=77"]) == 0
    assert control.current_job(Path(folder)).server.memory_mib == 77


def test_a_change_is_taken_though_another_model_is_where_the_adapters_base_was(unbegun):
    Path("old").mkdir(), Path("old/config.json").write_text("{}")
    adapted = get_peft_model(
        AutoModelForCausalLM.from_pretrained("base"), LoraConfig(r=8, target_modules="all-linear")
    )
    adapted.peft_config["default"].base_model_name_or_path = "old"
    adapted.save_pretrained("start", save_embedding_layers=False)
    job = with_start(replace(JOB, model=Model(str(Path("base").resolve()), start_from="start")))
    keep_start(CLUSTER, job)
    unbegun.put("job", msgspec.json.encode(job))
    resume("model.lora_rank=8")
    assert read_job(unbegun).model.lora_rank == 8


def gather(registry, meanwhile):
    """Returns the job once it is resolved, or once the server has seen that it has ended."""
    cluster = Cluster.open(CLUSTER)
    cluster.invite_server("s0", "127.0.0.1:1", Path("s0.invite"))
    cluster.invite_client("office", Path("office.invite"))
    note_office(registry, "office", OfficeProfile(4000, trip_tokens=JOB.train.length))
    Path("s0").mkdir()
    gathering = Gathering(watch := Watch(open_server(Path("s0.invite")), Path("s0").resolve()))
    note_speed, todo = gathering._note_speed, [meanwhile]

    async def noted(*what):
        await note_speed(*what)
        if todo:
            todo.pop()()
            await watch.look()

    gathering._note_speed = noted
    gathering._end = AsyncMock(side_effect=lambda _: gathering.over.set())
    asyncio.run(gathering.run(Path("base"), 1, "cuda"))
    assert all(call.args == ("stopped",) for call in gathering._end.await_args_list)
    return read_job(registry)


def test_a_job_that_a_recovery_left_stopped_is_not_resolved(unbegun):
    commit, revision = read_commit(unbegun)
    stopped = replace(commit, final=Status(mode="async", ending="stopped"))
    assert gather(unbegun, lambda: swap_commit(unbegun, revision, stopped)) == JOB


def test_a_job_that_changes_while_it_gathers_is_resolved_from_its_new_sizes(unbegun, monkeypatch):
    monkeypatch.setattr("splitlap.server.gathering.resolve", spy := Mock(wraps=resolve))
    changes = f"train.sequence_length={JOB.train.length // 4}", "model.lora_rank=2"
    gather(unbegun, lambda: resume(*changes))
    job, facts = spy.call_args.args
    anew = gathered_facts(Base(Path("base"), job), job, [OfficeProfile(1)], 1, [Speed()], 1)
    assert (facts.offices[0].per_epoch, facts.learnt_a_rank) == (16_000, anew.learnt_a_rank)


def test_a_server_is_sent_the_folder_that_the_job_was_given(unbegun, monkeypatch):
    monkeypatch.setattr(delivery, "resolve_model", Mock(side_effect=UserError("on no hub")))
    monkeypatch.setattr(delivery, "deliver", sent := Mock())
    delivery.note_given(CLUSTER, key := fingerprint(Path("base")), Path("base"))
    unbegun.hold(f"wants/{key}/s0", "waiting", 600)
    assert control.supply_servers(CLUSTER) == ""
    assert sent.call_args.args[1:] == (key, Path("base"))
