"""A client that misbehaves, or that is not the one that joined, harms only itself."""

import json
import shutil

import pytest
from altered_nodes import DEAF, OFFENCES
from whole_job import MANY_IN_FLIGHT

from splitlap.errors import UserError
from splitlap.lab.faults import injector
from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.lab.notes import write_case_notes
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.screening import ABSURD, REPEAT, SURPRISE
from splitlap.operator.audit.folder import audit_folder
from splitlap.operator.checkpoints import load_checkpoint
from splitlap.operator.status import read_status
from splitlap.protocol.shard.conduct import MISFIT, OVERFLOW, WRONG_ANSWER

DECLINED_FOR = {"nan-activation": OVERFLOW, "nan-gradient": OVERFLOW, "absurd-gradient": MISFIT}
EXPELLED_FOR = {
    "wrong-shape": "wrong size",
    "no-credit": "without credit",
    "never-sends": "no progress",
    DEAF: "no progress",
}


def test_rogues_on_real_sockets_harm_only_themselves(lab):
    lab.write_notes(offices=2, notes=12)
    rogues = [*OFFENCES, DEAF]
    for seed, name in enumerate(rogues):
        write_case_notes(lab.folder / name, offices=1, notes=2, seed=seed)
        (lab.folder / name / "client-0").rename(lab.data / name)
    settings = "wire.codec=fp32", "clients.patience_seconds=5", "train.learning_rate=2e-3"
    summary = lab.complete(lab.job(*settings, MANY_IN_FLIGHT), entry="altered_nodes:with_rogues")

    assert all((lab.out / "nodes" / name / "offended").exists() for name in rogues)
    expelled = {line["client"]: line["reason"] for line in lab.events("server-*", "expel")}
    assert expelled.keys() == EXPELLED_FOR.keys()
    assert all(words in expelled[name] for name, words in EXPELLED_FOR.items()), expelled
    declined = [(line["client"], line["reason"]) for line in lab.events("server-*", "decline")]
    assert sorted(declined) == sorted(DECLINED_FOR.items())
    rejected = [x["client"] for x in lab.events("server-*", "reject") if x["reason"] == ABSURD]
    assert rejected == ["absurd-contribution"]
    harmed = {line["client"] for line in lab.events("*", "drop") if line["reason"] != "stale"}
    assert harmed <= set(rogues)
    assert [line["members"] for line in lab.events("server-*", "resume")] in (
        [["server-0", "server-1"]] * 2,
        [["server-1", "server-0"]] * 2,
    )
    assert summary.loss_after < summary.loss_before - 0.3
    saved = load_checkpoint(lab.out)
    assert max(saved.client.abs().max(), saved.server.abs().max()) < 1


def test_overflows_are_retired_and_faulty_offices_are_named_and_told(lab, monkeypatch):
    def allow_nonsense(node, real=injector.allow_nonsense):
        node.launch.entry = "altered_nodes:with_overflows"
        real(node)

    monkeypatch.setattr(injector, "allow_nonsense", allow_nonsense)
    lab.write_notes(offices=7, notes=6)
    faults = [
        Fault(kind=kind, target=f"client-{number}", on="resume")
        for number, kind in enumerate(["stuck", "fixed_contribution"], 2)
    ]
    job = lab.job("wire.codec=fp32", "train.mode=sync", "train.batch=7", "train.merge_every=1")
    summary = lab.run(job, FaultPlan(fault=tuple(faults)), entry="altered_nodes:with_overflows")

    offices = {office.name: office for office in read_status(lab.out).clients}
    expected = {"client-1": WRONG_ANSWER, "client-2": MISFIT, "client-3": REPEAT}
    assert {name: each.fault for name, each in offices.items() if each.fault} == expected
    for name, reason in expected.items():
        assert f"{name} ({reason})" in summary.describe()
        assert reason in (lab.out / "nodes" / name / "output.log").read_text()
    retired = [(x["client"], x["index"], x["reason"]) for x in lab.events("server-*", "retire")]
    assert sorted(retired) == [("client-0", 3, OVERFLOW), ("client-0", 5, OVERFLOW)]
    for office in (each for name, each in offices.items() if name not in expected):
        assert (office.state, office.saved + office.retired) == ("done", office.micro_batches)
    assert summary.ending == "incomplete"
    assert not audit_folder(lab.out).violations


def test_a_client_that_returns_with_other_data_is_told_so(lab):
    lab.write_notes(offices=2, notes=4)
    lab.complete(lab.job())
    shutil.rmtree(lab.out / "nodes/client-1/snapshot")
    (lab.data / "client-1/new.txt").write_text("A note that was not there before. " * 20)
    with pytest.raises(UserError, match=r"client-1 cannot run: .*other data than it joined with"):
        lab.run(lab.job("train.epochs=2"))
    assert not [line for line in lab.events("client-1", "apply") if line["generation"] > 1]


def test_a_client_with_another_base_model_is_told_so(lab):
    lab.write_notes(offices=2, notes=4)
    write_builtin_model(lab.folder / "another-model", layers=2, width=32, seed=2)
    with pytest.raises(UserError, match=r"client-1 cannot run: .*another base model"):
        lab.run(lab.job(), entry="altered_nodes:with_another_model")
    assert not lab.events("client-1", "apply")


def test_of_offices_with_short_answers_only_the_one_with_wrong_labels_is_named(lab):
    for office in range(3):
        (folder := lab.data / f"client-{office}").mkdir(parents=True)
        pairs = ({"prompt": f"{office}-{n}?", "completion": "no"} for n in range(30))
        (folder / "pairs.jsonl").write_text("\n".join(map(json.dumps, pairs)))
    job = lab.job("train.sequence_length=32", MANY_IN_FLIGHT)
    assert lab.run(job, entry="altered_nodes:with_shifted_labels").ending == "incomplete"
    offices = read_status(lab.out).clients
    assert {each.name: each.fault for each in offices if each.fault} == {"client-1": SURPRISE}
    assert {each["client"] for each in lab.events("server-*", "decline")} == {"client-1"}
