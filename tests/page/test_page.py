"""The page's answers, with no browser and no server."""

import argparse
import errno
import io
import mimetypes
import re
from pathlib import Path
from typing import get_args
from unittest.mock import Mock

import pytest
from hypothesis import given, strategies
from msgspec.structs import replace
from werkzeug.test import Client

from splitlap.cli import client as client_command
from splitlap.cli.text_options import chosen_privacy
from splitlap.client import checkup
from splitlap.client.news import Announced, Finding, Passage, Progress, Read, Reread, Withdrawn
from splitlap.client.policy import Policy, describe_job, load_policy
from splitlap.client.state import Kind, State
from splitlap.job import Job, Model, Train
from splitlap.page import office as office_module
from splitlap.page import wording
from splitlap.page.actions import ACTIONS
from splitlap.page.app import App
from splitlap.page.errands import Errand
from splitlap.page.folders import patterns_for
from splitlap.page.guard import Guard
from splitlap.page.office import CHOICES, Office
from splitlap.page.shortcut import add_shortcuts
from splitlap.page.views import VIEWS, key_of
from splitlap.protocol.messages import Settings
from splitlap.records.exclusions import Exclusions
from splitlap.records.report import Report

ADDRESS = "127.0.0.1:5000"
SETTINGS = Settings(Job(model=Model(name="some/model"), train=Train(epochs=1)), "abc", [])
FORM = {"when": "always", "hours_from": "19:00", "hours_to": "07:00"} | dict.fromkeys(
    ("proxy", "models", "max_epochs", "cores", "max_mbps", "columns"), ""
)
FORM |= dict.fromkeys(("test_data", "model", "detector"), "")


class IdleErrand:
    said, activity, code, problem = (), None, None, ""

    def __init__(self, command, options, variables, hear=None, on_success=None):
        self.options, self.variables, self.hear = options, variables, hear

    @property
    def is_running(self):
        return self.code is None

    def stop(self):
        self.code = 0


class Page:
    def __init__(self, folder):
        self.data, self.home = folder / "data", folder / "home"
        self.data.mkdir(exist_ok=True)
        self.office, self.guard = Office(self.home, {}), Guard(ADDRESS)
        self.client = Client(App(self.office, self.guard))

    def get(self, view, **query):
        return self.client.get(self.guard.root + view, f"http://{ADDRESS}", query_string=query)

    def post(self, action, origin=f"http://{ADDRESS}", **form):
        headers = {"Origin": origin} if origin else {}
        path = self.guard.root + action
        return self.client.post(path, f"http://{ADDRESS}", data=form, headers=headers)

    def checked(self, *news):
        self.post("check")
        for each in news:
            self.office.errands["check"].hear(each)
        self.office.errands["check"].code = 0

    def client_arguments(self):
        client_command.add_arguments(parser := argparse.ArgumentParser())
        return parser.parse_args(self.office.errands["client"].options)


@pytest.fixture
def page(tmp_path, monkeypatch):
    monkeypatch.setattr(office_module, "Errand", IdleErrand)
    monkeypatch.setattr(Office, "name", "smith")
    page = Page(tmp_path)
    page.post("use-folder", path=key_of(page.data))
    return page


def test_only_a_request_with_the_secret_and_the_pages_own_host_is_answered(page):
    own = f"http://{ADDRESS}"
    for view in "", "page.css", *VIEWS:
        answer = page.get(view)
        assert answer.status_code == 200 and "Set-Cookie" not in answer.headers
        assert answer.headers["Cache-Control"] == "no-store"
        assert "frame-ancestors 'none'" in answer.headers["Content-Security-Policy"]
        for path, host in (
            (f"/{view}", own),
            (Guard(ADDRESS).root + view, own),
            (f"/é/{view}", own),
            (page.guard.root + view, "http://rebound.example:5000"),
        ):
            refusal = page.client.get(path, host)
            assert refusal.status_code == 403 and page.guard.root not in refusal.text
    assert page.get("../choices.py").status_code == 404


@pytest.mark.parametrize("origin", [None, "null", "http://127.0.0.1:5001", "https://site.example"])
def test_no_other_site_can_press_a_button(page, origin):
    assert {page.post(action, origin, certain="on").status_code for action in ACTIONS} == {403}
    assert {page.get(action).status_code for action in ACTIONS} == {303}
    assert not page.office.errands


def test_text_from_files_and_servers_stays_text(page, markup):
    name = "a & 'b' {{7}}"
    (page.data / name).mkdir()
    report = Report({markup: 1}, excluded=[markup], idle_patterns=[markup])
    report.skip(markup, markup, markup)
    report.count_chats(markup, 1, 3)
    page.post("save-names", names=markup, keep_words=f"</textarea>{markup}")
    job = replace(SETTINGS.job, model=Model(name=markup))
    page.checked(
        Announced(replace(SETTINGS, job=job)),
        Read(report, [("person", markup, 1)], {markup: [markup]}),
        Passage(markup, False),
        Finding("FAILED", "files", markup),
    )
    tabs = "checks", "text", "names", "files", "skipped", "left-out"
    shown = [page.get("review", tab=tab, find="<img") for tab in tabs]
    for answer in *shown, page.get("overview"), page.get("names"), page.get("choose", typed=markup):
        assert "&lt;img src=x" in answer.text and "<img src=x" not in answer.text
    assert "Short answers that stand alone: 3." in shown[0].text and "not judged" in shown[2].text
    assert "a &amp; &#39;b&#39; {{7}}" in page.get("documents").text


NAMES = strategies.text(" \t\n\xa0\ufeff\\*?[]!#^-:,.'\"`\u201c\u201daZé", min_size=1, max_size=8)


@given(strategies.lists(NAMES.filter(lambda name: name.strip(". ")), min_size=1, max_size=2))
def test_a_file_of_any_name_can_be_left_out_alone(names):
    data = Path("/data").absolute()
    rules = Exclusions(data, patterns_for([str(path := data.joinpath(*names))], data), False)
    assert rules.excludes(path)
    assert not rules.excludes(path.with_name(f"{path.name}x"))
    assert not rules.excludes(data.joinpath("other", *names))


def test_what_is_left_out_stays_so_in_a_wider_folder_and_after_a_restart(page, tmp_path):
    (sealed := page.data / "cases/sealed").mkdir(parents=True)
    page.post("use-folder", path=key_of(sealed.parent))
    page.post("leave-out", path=key_of(sealed))
    page.post("save-patterns", patterns="!sealed\r\n*.pdf")
    assert "You have left that folder out" in page.post("use-folder", path=key_of(sealed)).text
    assert "own files" in page.post("use-folder", path=key_of(tmp_path)).text
    page.post("use-folder", path=key_of(page.data))
    page.post("start")

    page = Page(tmp_path)
    page.office.keep_client_running()
    rules = Exclusions(page.data, page.client_arguments().exclude)
    assert rules.excludes(sealed) and rules.excludes(page.data / "cases/a.pdf")
    first = page.office.errands["client"]
    page.post("leave-out", path=key_of(sealed.parent))
    assert not first.is_running and "/cases" in page.client_arguments().exclude


def test_another_path_to_the_folder_keeps_its_exclusions_and_pauses_for_a_reread(page, tmp_path):
    (page.data / "sealed").mkdir()
    page.post("leave-out", path=key_of(page.data / "sealed"))
    page.post("start")
    (alias := tmp_path / "alias").symlink_to(page.data)
    assert page.post("use-folder", path=key_of(alias / "sealed")).status_code == 400
    page.post("use-folder", path=key_of(alias))
    assert page.office.state == "paused" and page.office.choices.exclude == ["/sealed"]
    page.post("use-folder", path=key_of(page.data.rename(tmp_path / "moved")))
    assert page.office.choices.exclude == ["/sealed"]

    page = Page(tmp_path)
    page.post("check")
    assert "--reread" in page.office.errands["check"].options
    page.post("start")
    assert page.client_arguments().reread
    page.office.errands["client"].hear(Reread())
    page.office.keep_client_running()
    page.post("pause")
    page.post("start")
    assert not page.client_arguments().reread


def test_a_typed_pattern_ignores_case_and_an_undecodable_name_can_be_left_out(page):
    page.post("save-patterns", patterns="*privileged*\n*.pdf\nÉtude [0-9]")
    page.post("leave-out", path=key_of(odd := page.data / "caf\udce9.txt"))
    rules = Exclusions(page.data, page.office.choices.exclude)
    for name in "Privileged advice.txt", "a/PRIVILEGED", "b.PDF", "étude 1", odd.name:
        assert rules.excludes(page.data / name)
    assert not rules.excludes(page.data / "advice.txt")
    assert page.post("save-patterns", patterns=r"cases\sealed").status_code == 400


def test_damaged_choices_teach_nothing(page, tmp_path):
    page.post("start")
    path = page.home / CHOICES
    path.write_bytes(path.read_bytes().replace(b"19:00", b"18:00"))
    page = Page(tmp_path)
    page.office.keep_client_running()
    assert not page.office.errands and "could not be read" in page.get("overview").text


def test_each_setting_reaches_the_client_as_its_own_option(page):
    page.post("save-names", names="Zoë Brandão\tAcme Ltd\r\n\r\n", keep_words="")
    typed = {"when": "hours", "all_weekend": "on", "cores": "2", "max_mbps": "1.5"}
    typed |= {"proxy": "me:word@proxy:3128", "models": 'a/"b"', "max_epochs": "3"}
    assert page.post("save-settings", **FORM | typed).status_code == 303
    page.post("start")
    given = page.client_arguments()
    assert (given.hours, given.cores, given.max_mbps) == ("19:00-07:00; Sat,Sun", 2, 1.5)
    assert load_policy(given.policy) == Policy(models=('a/"b"',), max_epochs=3)
    assert chosen_privacy(given).names.read_text("utf-8") == "Zoë Brandão\nAcme Ltd"
    assert page.office.errands["client"].variables["https_proxy"] == "http://me:word@proxy:3128"


@pytest.mark.parametrize(
    "wrong",
    [
        {"cores": "0"},
        {"max_mbps": "nan"},
        {"max_epochs": "1.5"},
        {"when": "hours", "hours_to": ""},
        {"proxy": "socks5://proxy"},
        {"model": "nowhere"},
    ],
)
def test_a_wrong_setting_is_explained_and_what_was_typed_is_kept(page, wrong):
    before, answer = (
        page.office.choices,
        page.post("save-settings", **FORM | wrong | {"models": "m1"}),
    )
    assert answer.status_code == 400 and "m1</textarea>" in answer.text
    assert page.office.choices == before


def test_a_wrong_invite_leaves_the_last_one(page):
    page.office.invite.write_text("the last")
    answer = page.post("give-invite", invite=(io.BytesIO(b"\xff\x00"), "photo.jpg"))
    assert "photo.jpg is not an invite" in answer.text
    assert page.office.invite.read_text() == "the last"


def test_consent_is_only_to_the_job_that_was_shown(page):
    page.post("start")
    hear = page.office.errands["client"].hear
    hear(Announced(longer := replace(SETTINGS, job=replace(SETTINGS.job, train=Train(epochs=9)))))
    hear(State("consent"))
    assert "has changed" in page.post("start", job=describe_job(SETTINGS)).text
    assert "waiting for your consent" in page.get("overview").text and not page.office.has_work
    page.post("start", job=describe_job(longer))
    hear(Progress(1, 4, 0.5))
    hear(State("teaching"))
    assert page.office.state == "teaching" and "25%" in page.get("overview").text
    assert page.office.has_work
    hear(Announced(replace(longer, id="2-abcdef")))
    hear(State("consent"))
    assert page.office.state == "consent" and "25%" not in page.get("overview").text


@pytest.mark.parametrize("kind", get_args(Kind))
def test_the_page_shows_the_state_that_its_client_tells_and_forgets_it_with_that(page, kind):
    page.post("start")
    page.office.errands["client"].hear(State(kind, "The folder has gone."))
    text = page.get("overview").text
    assert wording.STATES[kind][0] in text
    assert kind != "cannot" or ("dot bad" in text and "The folder has gone." in text)
    page.post("pause")
    page.post("start")
    assert page.office.state == "connecting"


def test_a_failure_stands_until_a_new_try_has_worked():
    failure = State("cannot", "why")
    assert failure.then(State("preparing")).then(State("waiting")) == failure
    assert failure.then(State("teaching")) == State("teaching")


def test_each_reread_and_each_change_of_columns_reads_the_folder_again(page):
    page.post("start")
    for action, form in ("save-settings", FORM | {"columns": "a"}), ("reread", {}), ("reread", {}):
        earlier = page.office.errands["client"]
        page.post(action, **form)
        assert not earlier.is_running and page.client_arguments().reread


def test_on_a_full_disk_a_choice_holds_and_the_next_start_is_paused(page, tmp_path, monkeypatch):
    page.post("start")
    first, full = page.office.errands["client"], OSError(errno.ENOSPC, "No space left")
    with monkeypatch.context() as disk:
        disk.setattr(office_module, "write_choices", Mock(side_effect=full))
        page.post("leave-out", path=key_of(page.data / "sealed"))
        assert not first.is_running and page.client_arguments().exclude == ["/sealed"]
        assert "No space left" in page.get("overview").text
        assert (later := Page(tmp_path)).office.state == "paused"
        assert "could not be saved" in later.get("overview").text
    page.office.keep_client_running()
    assert Page(tmp_path).office.choices == page.office.choices


def test_nothing_starts_while_a_folder_that_was_left_out_may_have_another_name(page):
    (sealed := page.data / "sealed").mkdir()
    page.post("leave-out", path=key_of(sealed))
    sealed.rename(page.data / "Sealed-2026")
    assert "no longer there" in page.post("start").text and "client" not in page.office.errands
    assert "no longer there" in page.get("documents").text
    page.post("put-back", path=key_of(sealed))
    assert page.post("start").status_code == 303


def test_no_job_begins_unasked_while_a_folder_that_was_left_out_is_missing(page):
    (sealed := page.data / "sealed").mkdir()
    page.post("leave-out", path=key_of(sealed))
    page.post("save-settings", **FORM)
    page.post("start")
    for name in "renamed", "sealed":
        sealed = sealed.rename(page.data / name)
        page.office.look_at_folder()
        page.office.keep_client_running()
        assert load_policy(page.client_arguments().policy).require_consent == (name == "renamed")


def test_a_leave_that_has_failed_still_asks_for_removal(page):
    page.post("leave-job", certain="on", text="remove")
    page.office.errands["leave"].code = 2
    assert 'value="remove" checked' in page.get("leave").text


def test_a_script_is_one_whatever_the_box_calls_it(page, monkeypatch):
    monkeypatch.setattr(mimetypes, "guess_type", lambda *_: ("text/plain", None))
    assert page.get("page.js").mimetype == "text/javascript"


def test_a_fault_in_a_view_does_not_log_the_secret_address(page, monkeypatch, caplog):
    monkeypatch.setitem(VIEWS, "names", Mock(side_effect=KeyError))
    assert page.get("names").status_code == 500
    assert "KeyError" in caplog.text and page.guard.root not in caplog.text


def test_a_withdrawn_model_is_to_be_deleted_and_not_handed_on(page):
    page.post("start")
    (model := page.office.models / "job-1").mkdir(parents=True)
    (model / "config.json").touch()
    assert "Give that folder" in page.get("overview").text
    page.office.errands["client"].hear(Withdrawn(1))
    text = page.get("overview").text
    assert "Stop using it" in text and "Give that folder" not in text
    assert "Stop using it" in Page(page.home.parent).get("overview").text


def test_each_failure_of_check_has_a_cure(page):
    source = Path(checkup.__file__).read_text("utf-8")
    subjects = set(re.findall(r'Finding\(\s*[^,]+, "([a-z ]+)"', source))
    assert subjects == set(wording.CHECKS)
    page.checked(*(Finding("FAILED", each, "Raise --max-mbps.") for each in subjects))
    text = page.get("review").text
    assert text.count('class="cure"') == len(subjects) and "--" not in text


def test_a_view_of_50_000_files_shows_one_sheet_of_them(page):
    names = [f"note {number}.txt" for number in range(50_000)]
    page.checked(Read(Report(dict.fromkeys(names, 1))), *(Passage(x, False) for x in names))
    assert page.get("review", tab="files", sheet=500).text.count("<tr>") == 100
    for tab in "files", "text":
        assert "1 found" in page.get("review", tab=tab, find="NOTE 49999.").text


def test_a_name_is_found_across_lines_and_passages(page):
    texts = (
        "wrote to Marcus Whit",
        "⟦ Whit⟧field, and",
        "to Marcus",
        "⟦ Whit⟧field",
        "Marcus\nWhitfield",
    )
    page.checked(*(Passage(each, False) for each in texts))
    assert page.office.review.passages.holding("marcus whitfield") == [0, 2, 4]


def test_the_shortcuts_open_the_same_home_whatever_its_name(tmp_path, monkeypatch):
    for name in "XDG_DATA_HOME", "XDG_CONFIG_HOME":
        monkeypatch.setenv(name, str(tmp_path))
    menu, start = (each.read_text() for each in add_shortcuts(Path('/srv/"A" $1 100%')))
    assert menu.endswith(r'"page" "--home=/srv/\\"A\\" \\$1 100%%"' + "\n")
    assert start == menu.replace('%%"', '%%" "--no-browser"')


def test_a_commands_refusal_comes_back_as_its_message(tmp_path):
    errand = Errand("leave", [str(tmp_path / "é.invite")], {})
    errand._thread.join()
    assert errand.code == 2 and errand.problem.startswith("cannot read the invite")
    assert "é.invite" in errand.problem


def test_a_check_can_be_stopped_and_then_vouches_for_nothing(page):
    page.post("check")
    check = page.office.errands["check"]
    assert "Stop the check" in page.get("review").text
    page.post("stop-check")
    shown = page.get("review").text
    assert not check.is_running and "Check and show me" in shown and "in order" not in shown


@pytest.mark.parametrize("since", ["another job", "a model"])
def test_a_refused_fetch_is_not_shown_once_it_is_outdated(page, since):
    page.post("start")
    hear, ended = page.office.errands["client"].hear, replace(SETTINGS, ending="complete")
    hear(Announced(ended))
    page.post("fetch")
    fetch = page.office.errands["fetch"]
    fetch.code, fetch.problem = 2, "It was refused."
    assert "It was refused." in page.get("overview").text
    if since == "another job":
        hear(Announced(replace(ended, id="2-abcdef")))
    else:
        (folder := page.office.models / "job-1").mkdir(parents=True)
        (folder / "config.json").touch()
    assert "It was refused." not in page.get("overview").text
