"""What a new job inherits from the models that it starts from."""

import shutil
from pathlib import Path

import pytest
from chains import CLUSTER, Chain, stand_ins
from msgspec.structs import replace

from splitlap.job import UNNAMED, Job, Model
from splitlap.learning.builtin import write_builtin_model
from splitlap.operator import control
from splitlap.operator.ancestry import with_known_lineage
from splitlap.operator.checkpoints import export_checkpoint
from splitlap.operator.lineage import EXPORTS_FILE
from splitlap.protocol.lifecycle.orders import Orders
from splitlap.protocol.messages import Refused
from splitlap.protocol.removal import inherited
from splitlap.server.model_check import check_new_job
from splitlap.storage.commit import Commit
from splitlap.storage.jobs import KeptJob


def test_a_base_that_is_at_hand_is_not_barred_for_having_been_away(tmp_path):
    write_builtin_model(base := tmp_path / "base", layers=2, width=32)
    job, traced = Job(Model(str(base))), Orders(base_offices=(UNNAMED, "north"))
    earlier = KeptJob(Commit(model="same", orders=traced), job)
    assert inherited(with_known_lineage(tmp_path, [earlier], job, "same", base)) == {"north"}


@pytest.fixture
def chain(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with stand_ins():
        yield Chain(0)


def go_on_from(chain, out, is_merged=False):
    model = (
        Model(str(out))
        if is_merged
        else Model(chain.jobs()[-1].job.model.name, start_from=str(out))
    )
    control.submit(CLUSTER, *check_new_job(Job(replace(model, lora_rank=2))))


def trained_export(chain, name, is_merged=False, recites=False):
    chain.train(recites)
    export_checkpoint(CLUSTER, out := Path(name).resolve(), "last", is_merged)
    chain.let_out(out, chain.jobs()[-1], is_merged)
    return out


def held(chain):
    chain.train(recites=False)
    answers = (chain.ask_weights(each, "office-0") for each in chain.jobs())
    return [isinstance(each, Refused) for each in answers]


@pytest.mark.parametrize(
    ("start", "recites"),
    [("adapter", True), ("merged", True), ("deleted", True), ("lost", True), ("lost", False)],
)
def test_finishing_an_upgrade_holds_the_heirs_of_a_reciting_model(chain, start, recites):
    with chain.before_the_upgrade():
        first = trained_export(chain, "first", start == "merged", recites)
        go_on_from(chain, first, start == "merged")
        second = trained_export(chain, "second")  # whose card counts no recital
        if start in ("deleted", "lost"):
            shutil.rmtree(first)
        if start == "lost":
            (CLUSTER / EXPORTS_FILE).unlink()
    go_on_from(chain, second)
    assert held(chain) == [recites] * 3
