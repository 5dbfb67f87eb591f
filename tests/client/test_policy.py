"""Which jobs an office joins."""

from dataclasses import replace

import pytest

from splitlap.cli.main import main
from splitlap.client import preparation
from splitlap.client.policy import (
    Policy,
    allowed_rounds,
    give_consent,
    load_policy,
    note_joined,
    objection_to,
    passes_a_round,
)
from splitlap.errors import RunError
from splitlap.job import Job, Model, with_settings
from splitlap.protocol.messages import Settings
from splitlap.protocol.terms import Decline
from splitlap.records.snapshot_file import ACCEPTED
from splitlap.storage.events import LOG_NAME

FULL = "model.adapter=full"


def offered(*settings, model="f1", job="1"):
    return Settings(with_settings(Job(Model("org/base")), settings), model, [], id=job)


@pytest.mark.parametrize(
    ("setting", "policy", "objection"),
    [
        ("train.optimizer=adam", Policy(), None),
        ("train.optimizer=sgd", Policy(), "cover"),
        (FULL, Policy(), "cover"),
        (FULL, Policy(allow_revealing_merges=True), None),
        ("train.epochs=3", Policy(max_epochs=3), None),
        ("train.epochs=4", Policy(max_epochs=3), "epochs"),
        ("train.chat_epochs=4", Policy(max_epochs=3), "epochs"),
        ("seed=1", Policy(models=("org/base",)), None),
        ("seed=1", Policy(models=("f1",)), None),
        ("seed=1", Policy(models=("org/other",)), "model"),
        ("seed=1", Policy(models=()), "model"),
    ],
)
def test_each_term(tmp_path, setting, policy, objection):
    assert objection_to(offered(setting), policy, tmp_path) == objection


def test_consent_is_to_one_job_as_it_was_and_lifts_no_other_term(tmp_path):
    def objection(*settings, **more):
        return objection_to(offered(*settings, **more), Policy(require_consent=True), tmp_path)

    assert objection() == "consent"
    give_consent(offered("train.epochs=2"), tmp_path)
    assert objection() is objection("train.epochs=2") is None
    assert objection("train.epochs=3") == objection(job="2-abcdef") == "consent"
    assert objection(model="f2") == "consent"
    give_consent(offered(FULL), tmp_path)
    assert objection(FULL) == "cover"


@pytest.mark.parametrize("file", [ACCEPTED, LOG_NAME])
def test_a_job_that_an_earlier_release_began_goes_on_as_it_is(tmp_path, file):
    (tmp_path / file).write_text('{"event": "apply"}\n')
    for _ in range(2):
        assert objection_to(offered(FULL), Policy(), tmp_path) is None
    assert objection_to(offered(FULL, "train.epochs=2"), Policy(), tmp_path) is None
    assert objection_to(offered(FULL, "train.epochs=2"), Policy(max_epochs=1), tmp_path) == "epochs"
    assert objection_to(offered(FULL, job="2-abcdef"), Policy(), tmp_path) == "cover"


def test_a_job_that_began_with_cover_may_not_lose_it(tmp_path):
    note_joined(offered(), tmp_path)
    (tmp_path / ACCEPTED).touch()
    assert objection_to(offered("train.optimizer=sgd"), Policy(), tmp_path) == "cover"


def test_rounds_stay_within_the_passes_and_the_consent_that_an_office_gives(tmp_path):
    def allowed(*settings, **terms):
        return allowed_rounds(offered(*settings), Policy(**terms), tmp_path)

    assert (allowed(), allowed("train.rounds=2"), allowed("train.optimizer=sgd")) == (7, 2, 0)
    assert [allowed("train.chat_epochs=2", max_epochs=x) for x in (1, 2, 5)] == [0, 0, 3]
    passes = [passes_a_round(offered(), Policy(max_epochs=x)) for x in (None, 4, 30)]
    assert passes == [None, 1, 4]
    assert allowed(require_consent=True) == 0
    give_consent(offered("train.rounds=3"), tmp_path)
    assert allowed(require_consent=True) == 3


def test_rounds_that_were_taught_count_against_more_epochs(tmp_path):
    note_joined(offered(), tmp_path, rounds=2)
    note_joined(offered(), tmp_path)
    jobs = [offered(f"train.epochs={epochs}") for epochs in (1, 2, 3)]
    assert [objection_to(x, Policy(max_epochs=4), tmp_path) for x in jobs] == [None, None, "epochs"]


def test_an_office_is_awaited_again_once_the_epochs_are_lowered():
    jobs = [offered(f"train.epochs={epochs}").job for epochs in (4, 5, 6)]
    assert [*map(Decline("epochs", 5).applies_to, jobs)] == [False, True, True]


def test_servers_cannot_pass_off_their_own_model_under_a_listed_name(site, monkeypatch):
    monkeypatch.setattr(preparation, "resolve_model", lambda *_, **__: site.options.model)
    options = replace(site.options, model=None, policy=Policy(models=("org/base",)))
    with pytest.raises(RunError, match="the policy lists org/base"):
        preparation.base_model(options, offered())


def test_a_policy_is_read_as_notepad_saves_it(tmp_path):
    (path := tmp_path / "policy").write_bytes(b"\xef\xbb\xbfmax_epochs = 2\r\nmodels = ['a']\r\n")
    assert load_policy(path) == Policy(max_epochs=2, models=("a",))


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        (None, "cannot read"),
        ("max_epochs = 2".encode("utf-16"), "not UTF-8"),
        ("max_epochs = 2".encode("utf-16-le"), "not UTF-8"),
        (b"max_epoch = 2", "unknown field `max_epoch`"),
        (b"max_epochs = 0", "max_epochs"),
        (b'allow_revealing_merges = "no"', "Expected `bool`"),
    ],
)
def test_a_bad_policy_is_refused_before_anything_is_dialled(site, capsys, content, cause):
    path = site.folder / "policy.toml"
    if content:
        path.write_bytes(content)
    assert main(site.words("client", f"--data={site.options.data}", f"--policy={path}")) == 2
    assert cause in capsys.readouterr().err
    assert not site.options.folder.exists()
