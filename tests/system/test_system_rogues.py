"""A client that misbehaves, or that is not the one that joined, harms only itself."""

import shutil

import pytest
from altered_nodes import DEAF, OFFENCES

from splitlap.errors import UserError
from splitlap.lab.control import load_checkpoint
from splitlap.lab.notes import write_case_notes
from splitlap.learning.builtin import write_builtin_model

EXPELLED_FOR = {
    "nan-activation": "not finite",
    "nan-gradient": "not finite",
    "absurd-gradient": "absurdly large",
    "absurd-contribution": "absurdly large",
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
    job = lab.job("wire.codec=fp32", "clients.patience_seconds=5", "train.learning_rate=2e-3")
    summary = lab.complete(job, entry="altered_nodes:with_rogues")

    assert all((lab.out / "nodes" / name / "offended").exists() for name in rogues)
    expelled = {line["client"]: line["reason"] for line in lab.events("server-*", "expel")}
    assert expelled.keys() == EXPELLED_FOR.keys()
    assert all(words in expelled[name] for name, words in EXPELLED_FOR.items()), expelled
    harmed = {line["client"] for line in lab.events("*", "drop") if line["reason"] != "stale"}
    assert harmed <= set(rogues)
    assert [line["members"] for line in lab.events("server-*", "resume")] in (
        [["server-0", "server-1"]] * 2,
        [["server-1", "server-0"]] * 2,
    )
    assert summary.loss_after < summary.loss_before - 0.3
    saved = load_checkpoint(lab.out)
    assert max(saved.client.abs().max(), saved.server.abs().max()) < 1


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
