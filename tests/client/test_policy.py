"""Which jobs an office joins."""

import re
from dataclasses import replace

import pytest

from splitlap.cli.main import main
from splitlap.client import preparation
from splitlap.client.passes import Passes
from splitlap.client.policy import (
    CONSENT,
    JOINED,
    Policy,
    describe_job,
    describe_passes,
    epochs_left,
    give_consent,
    load_policy,
    note_joined,
    objection_to,
    passes_in,
    spare_passes,
)
from splitlap.errors import RunError
from splitlap.job import MOST_ROUNDS, Job, Model, with_settings
from splitlap.protocol.ledger import Account
from splitlap.protocol.messages import Settings
from splitlap.protocol.rounds import round_numbers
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


def test_lessons_stay_within_the_passes_and_the_consent_that_an_office_gives(tmp_path):
    def spare(*settings, **terms):
        return spare_passes(offered(*settings), Policy(**terms), tmp_path)

    assert [spare("train.chat_epochs=2", max_epochs=x) for x in (1, 2, 5)] == [0, 0, 3]
    assert spare(require_consent=True) == 0
    give_consent(offered("train.rounds=3"), tmp_path)
    assert "up to 96 more times" in describe_job(offered("train.rounds=3"))
    assert spare(require_consent=True) == 96
    note_joined(offered("train.epochs=3"), tmp_path)
    assert spare("train.epochs=1", max_epochs=5) == 2


def test_an_office_offers_the_rounds_that_its_terms_allow_whatever_the_jobs_bound(tmp_path):
    def offer(**terms):
        passes.spare = spare_passes(offered("train.rounds=1"), Policy(**terms), tmp_path)
        return passes.most_rounds

    passes = Passes()
    assert [offer(max_epochs=x) for x in (1, 2, 8, None)] == [0, 1, 3, 7]
    passes.note_lesson(1, 4)
    assert [offer(max_epochs=x) for x in (4, 5, 8, None)] == [0, 1, 3, 7]


@pytest.mark.parametrize(
    ("settings", "limit", "numbers"),
    [
        ((), None, "once. .* 224 more times"),
        ((), 8, "once. .* 7 more times"),
        ((), 1, "once"),
        (("train.rounds=0", "train.epochs=2"), None, "up to 2 times"),
        (("train.rounds=1", "train.chat_epochs=3"), 99, "once, .* 3 times. .* 32 more times"),
    ],
)
def test_the_terms_are_worded_in_passes_over_one_chat(settings, limit, numbers):
    words = describe_passes(offered(*settings), limit)
    assert re.fullmatch(rf"It goes over your text {numbers}\.", words)


def test_what_release_0_5_0_recorded_allows_no_more_than_it_worded(tmp_path):
    terms = '{"model": "f1", "epochs": 1, "has_cover": true, "rounds": %d}'
    (tmp_path / CONSENT).write_text(terms % 7)
    (tmp_path / JOINED).write_text(terms % 2)  # passes
    policy, passes = Policy(require_consent=True), passes_in(tmp_path)
    assert objection_to(offered(), policy, tmp_path) is None
    passes.spare = spare_passes(offered(), policy, tmp_path)
    passes.note_ledger(round_numbers(1, 5))
    assert (passes.spare, passes.for_lesson(MOST_ROUNDS)) == (7, 5)


def test_rounds_that_were_taught_count_against_more_epochs(tmp_path):
    note_joined(offered(), tmp_path)
    Passes(tmp_path).note_lesson(1, 2)
    jobs = [offered(f"train.epochs={epochs}") for epochs in (1, 2, 3)]
    assert [objection_to(x, Policy(max_epochs=4), tmp_path) for x in jobs] == [None, None, "epochs"]


def test_rounds_count_against_the_text_of_a_lost_snapshot_too(tmp_path):
    account = Account("", 5, server_set=round_numbers(1, 5))
    assert [epochs_left(Policy(max_epochs=x), tmp_path, account) for x in (8, 40)] == [1, 8]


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
