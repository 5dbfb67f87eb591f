"""The terminal view, the live page and the metrics."""

import io
from threading import Lock
from unittest.mock import Mock
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import msgspec
import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families
from rich.console import Console
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from splitlap.cli import status as cli_status
from splitlap.cli.main import main
from splitlap.errors import UserError
from splitlap.operator.monitoring import live_page
from splitlap.operator.monitoring.curves import Curves
from splitlap.operator.monitoring.live_page import parse_address, serve
from splitlap.operator.monitoring.terminal import render
from splitlap.operator.monitoring.words import NOTHING, facts
from splitlap.protocol.status import LossPoint, Status


def printed(status, width=200, **options):
    console = Console(file=io.StringIO(), width=width)
    console.print(render(status, **options))
    return console.file.getvalue()


def get(url, **headers):
    with urlopen(Request(url, headers=headers), timeout=10) as answer:
        return answer.read().decode()


def samples(text):
    return {
        (sample.name, *sorted(sample.labels.values())): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }


def names_on(browser):
    cells = "[...document.querySelectorAll('#offices tbody td:first-child')]"
    return browser.execute_script(f"return {cells}.map(cell => cell.textContent)")


def test_the_terminal_shows_the_headline_and_the_offices_in_trouble(status, markup):
    text = printed(status)
    for fact in (
        "376,000 of 940,000",
        "3.8 h",
        "2.5156",
        "upload",
        "server-7 (slow)",
        "48 refused",
    ):
        assert fact in text
    assert markup in text
    assert text.count("office-") == 19
    assert printed(status, every_office=True).count("office-") == 399


def test_names_and_notices_cannot_steer_the_terminal(status):
    nasty = "a\x1b[2J\x9b1m\x07\r\n\u202eb"
    status.clients[-1].name = status.servers[0].name = status.notice = nasty
    text = printed(status)
    assert text.count(r"a\x1b[2J\x9b1m\x07\r\n\u202eb") == 3
    assert all(line.isprintable() for line in text.split("\n"))


def test_a_killed_run_is_not_shown_as_running(status):
    status.time = 1
    text = printed(status)
    assert "not reporting" in text
    assert "Bottleneck" not in text
    status.ending = "complete"
    assert "report" not in printed(status)


def test_no_figure_is_cut_on_a_narrow_terminal(status):
    status.clients.pop()
    text = printed(status, width=80)
    assert "200.0/512 MiB" in text
    assert "…" not in text


@pytest.mark.parametrize("early", [None, Status(mode="sync", time=4e9)])
def test_a_job_that_has_not_begun_has_a_page_and_metrics(early):
    with serve(lambda: early, "127.0.0.1", 0) as url:
        assert ("sync job" if early else "No server has reported") in get(url)
        assert samples(get(url + "metrics"))["splitlap_up",] == (early is not None)


def test_a_loss_that_is_not_finite_stays_off_the_chart(status):
    status.losses.insert(3, LossPoint(4, 20_000_000, 1000, float("nan")))
    with serve(lambda: status, "127.0.0.1", 0) as url:
        assert ",nan" not in get(url)


def test_metrics_and_json_carry_the_status(status):
    status.clients[-1].name = name = 'a"} 1\nsplitlap_up 0\\'
    with serve(lambda: status, "127.0.0.1", 0) as url:
        found = samples(get(url + "metrics"))
        assert msgspec.json.decode(get(url + "status.json"), type=Status) == status
    assert found["splitlap_up",] == 1
    assert found["splitlap_checkpoint",] == 31
    assert found["splitlap_bottleneck", "upload"] == 1
    assert found["splitlap_bottleneck", "servers"] == 0
    assert found["splitlap_server_refused_total", "server-3"] == 3
    assert found["splitlap_server_held_bytes", "server-3"] == 200 << 20
    assert found["splitlap_update_age_bucket", "4", "server-3"] == 70
    assert found["splitlap_update_age_count", "server-3"] == 200
    assert found["splitlap_office_state", name, "absent"] == 1


def test_the_last_status_stays_while_no_leader_answers(status, monkeypatch):
    answers = [status, None, UserError("The registry does not answer."), status]

    def read():
        if isinstance(answer := answers.pop(0), UserError):
            raise answer
        return answer

    monkeypatch.setattr(live_page, "FRESH_SECONDS", 0)
    with serve(read, "127.0.0.1", 0) as url:
        seen = [msgspec.json.decode(get(url + "status.json")) for _ in range(4)]
    assert {each["saved"] for each in seen} == {status.saved}
    assert "regrouping" in seen[1]["notice"]
    assert "registry" in seen[2]["notice"]
    assert seen[3] == seen[0]


def test_a_scrape_is_answered_while_the_registry_hangs(status, monkeypatch):
    hangs, answers = Lock(), iter([status, replace(status, checkpoint=32)])

    def read():
        with hangs:
            return next(answers, None)

    monkeypatch.setattr(live_page, "FRESH_SECONDS", 0)
    with serve(read, "127.0.0.1", 0) as url:
        get(url + "metrics")
        with hangs, monkeypatch.context() as patch:
            patch.setattr(live_page, "ANSWER_SECONDS", 0.1)
            assert samples(get(url + "metrics"))["splitlap_checkpoint",] == 31
            assert "slow to answer" in get(url)
        assert samples(get(url + "metrics"))["splitlap_checkpoint",] == 32


def test_a_job_that_is_resumed_with_its_servers_down_is_not_up(status, monkeypatch):
    monkeypatch.setattr(live_page, "FRESH_SECONDS", 0)
    answers = [replace(status, ending="stopped", time=1), None]
    with serve(lambda: answers.pop(0), "127.0.0.1", 0) as url:
        stopped, resumed = (get(url + "metrics") for _ in range(2))
    assert "splitlap_up 1.0" in stopped and "splitlap_up 0.0" in resumed


def test_the_page_with_curves_outlives_the_registry(status, tmp_path, monkeypatch):
    answers = [status, UserError("the registry does not answer"), status, KeyboardInterrupt()]
    monkeypatch.setattr(cli_status, "CURVE_SECONDS", 0)
    monkeypatch.setattr(cli_status, "read_status", Mock(side_effect=answers))
    monkeypatch.setattr(cli_status, "supply_servers", lambda _: "")
    assert main(["status", str(tmp_path), "--serve", "0", "--tensorboard", str(tmp_path)]) == 0
    assert cli_status.read_status.call_count == len(answers)


@pytest.mark.parametrize(
    ("ending", "scored", "shown"),
    [
        ("stopped", [0], (NOTHING, "from 5.0000")),
        ("stopped", [0, 2], (NOTHING, "from 5.0000")),
        (None, [0], (NOTHING, "from 5.0000")),
        (None, [0, 2], ("3.0000", "from 5.0000, at checkpoint 2")),
    ],
)
def test_a_loss_is_never_shown_as_that_of_a_newer_checkpoint(ending, scored, shown):
    losses = [LossPoint(number, number, number, 5 - number) for number in scored]
    status = Status(mode="async", ending=ending, checkpoint=4, loss_before=5, losses=losses)
    assert facts(status)[0] == ("Held-out loss", *shown)


def test_the_server_only_reads_and_only_under_its_own_name(status):
    with serve(lambda: status, *parse_address("0")) as url:
        assert url.startswith("http://127.0.0.1:")
        assert "async job" in get(url, Host="localhost:8000")
        for request, code in (
            (Request(url, headers={"Host": "elsewhere.example"}), 403),
            (Request(url, data=b"stop"), 501),
            (Request(url + "../job.py"), 404),
        ):
            with pytest.raises(HTTPError) as refusal:
                urlopen(request, timeout=10)
            refusal.value.close()
            assert refusal.value.code == code


@pytest.mark.parametrize("text", ["", "localhost", "70000", "host:", "-1", "9" * 5000])
def test_a_bad_address_names_the_cure(text):
    with pytest.raises(UserError, match="HOST:PORT"):
        parse_address(text)


def test_a_port_in_use_names_the_cure():
    with serve(lambda: None, "127.0.0.1", 0) as url:
        port = int(url.rstrip("/").rpartition(":")[2])
        with pytest.raises(UserError, match="another port"), serve(lambda: None, "127.0.0.1", port):
            pass


def test_the_live_page_in_a_browser(browser, status, markup):
    def until(condition):
        WebDriverWait(browser, 30, poll_frequency=0.1).until(lambda _: condition())

    with serve(lambda: status, "127.0.0.1", 0) as url:
        browser.get(url)
        assert len(names_on(browser)) == 400
        assert names_on(browser)[0] == markup

        Select(browser.find_element(By.NAME, "order")).select_by_visible_text("size")
        until(lambda: names_on(browser)[0] == "office-0")
        browser.find_element(By.NAME, "find").send_keys("<IMG")
        until(lambda: names_on(browser) == [markup])

        status.bottleneck = "servers"
        until(lambda: "Bottleneck now: servers" in browser.page_source)
        assert names_on(browser) == [markup]
        assert browser.find_elements(By.TAG_NAME, "img") == []
        assert browser.title == "splitlap status"
        assert browser.get_log("browser") == []
    until(browser.find_element(By.ID, "lost").is_displayed)
    browser.get("about:blank")
    browser.get_log("browser")


def test_tensorboard_has_each_point_once(status, tmp_path):
    for _ in range(2):
        curves = Curves(tmp_path)
        curves.add(status)
        curves.add(status)
        curves.close()
    points = EventAccumulator(str(tmp_path)).Reload().Scalars("held_out_loss")
    assert [point.step for point in points] == [point.tokens for point in status.losses]
    assert [point.value for point in points] == pytest.approx([p.loss for p in status.losses])
