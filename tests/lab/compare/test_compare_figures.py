"""A comparison's arithmetic and its report, on made-up runs."""

import msgspec
import pytest
from selenium.webdriver.common.by import By

from splitlap.errors import UserError
from splitlap.job import Job, Model, with_settings
from splitlap.lab.compare import study_report
from splitlap.lab.compare.history import Commit, commit_seconds, read_history
from splitlap.lab.compare.jobs import (
    at_equal_tokens,
    at_twice_the_tokens,
    chosen_for_both,
    mode_jobs,
)
from splitlap.lab.compare.measures import Curves, Point, measure, seconds_to
from splitlap.lab.compare.report import excerpt, write_report
from splitlap.lab.compare.study import Spread, study_modes, summarise
from splitlap.lab.summary import OfficeSummary, Summary
from splitlap.protocol.leader.checkpointing import Cadence
from splitlap.protocol.ledger import ROUND_EPOCHS

JOB = Job(model=Model(name="some/model"))
JOBS = mode_jobs(JOB, [], [])


def curve(losses, seconds_apart, first=0):
    return [
        Point(n, 50 * n, 1000 * n, seconds_apart * n, loss) for n, loss in enumerate(losses, first)
    ]


def measured(sync, async_, extension=()):
    counts = {field.name: 0 for field in msgspec.structs.fields(Summary) if field.required}
    summaries = {
        mode: Summary(**counts | {"mode": mode, "ending": "limit", "tokens_per_second": rate})
        for mode, rate in (("sync", 100), ("async", 450))
    }
    curves = Curves(
        sync=curve(sync, 40), async_=curve(async_, 10), extension=curve(extension, 10, len(async_))
    )
    return measure(JOBS, summaries, curves, 4096, offices=3)


def write_logs(run, office, step, age):
    """An office that starts a trip of 0.5 s every `step` seconds, logged in two bursts."""
    events = []
    for index in [*range(20, 68), *range(300, 348)]:
        at = 1000 + index * step
        trace = {
            "forward": [at, at + 0.01],
            "sent1": at + 0.02,
            "got2": at + 0.23,
            "loss": [at + 0.23, at + 0.25],
            "sent3": at + 0.26,
            "got4": at + 0.48,
            "backward": [at + 0.48, at + 0.5],
        }
        events.append({"event": "trip", "trace": trace})
        for side in ("server", "client"):
            versions = {"computed_at": 7, "applied_at": 7 + age}
            events.append({"event": "apply", "side": side, "epoch": 0} | versions)
    folder = run / "nodes" / office
    folder.mkdir(parents=True)
    lines = [{"time": 0, "generation": 1} | event for event in events]
    (folder / "events.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(lines))
    return read_history(run)


def test_both_modes_are_timed_to_their_first_checkpoint_with_99_percent_of_syncs_gain():
    result = measured([4, 3.5, 3.005, 3.0], [4, 3.6, 3.02, 3.009])
    assert result.target_loss == pytest.approx(3.01)
    assert (result.sync_seconds_to_quality, result.async_seconds_to_quality) == (80, 30)
    assert result.time_to_quality_speedup == pytest.approx(80 / 30)
    assert result.throughput_speedup == 4.5
    assert result.gain_kept == pytest.approx(0.991)
    assert result.notes == []
    assert {"sync", "async", "curves"} <= msgspec.to_builtins(result).keys()


def test_no_checkpoint_is_timed_that_lacks_its_runs_rounds(tmp_path):
    lesson = {"event": "apply", "side": "server", "epoch": ROUND_EPOCHS + 1, "computed_at": 0}
    commit = {"event": "commit", "time": 0, "tokens_saved": 1}
    events = [commit | {"checkpoint": n, "version": 10 * n} for n in (1, 2, 3)]
    (folder := tmp_path / "nodes/server-0").mkdir(parents=True)
    lines = msgspec.json.Encoder().encode_lines([*events, lesson | {"applied_at": 19}])
    (folder / "events.jsonl").write_bytes(lines)
    commits = read_history(tmp_path).commits.items()
    curve = [Point(n, x.version, 1, 60 * n, 3, 0, x.lacks_lessons) for n, x in commits]
    assert seconds_to(3, curve) == 120


def test_running_on_adds_time_and_leaves_the_gain_at_equal_tokens():
    result = measured([4, 3.5, 3.0], [4, 3.6, 3.1], extension=[3.05, 3.0])
    assert result.time_to_quality_speedup == 2
    assert result.gain_kept == pytest.approx(0.9)
    assert "2.00 times sync's tokens" in result.notes[0]


@pytest.mark.parametrize(
    ("sync", "async_", "note"),
    [
        ([4, 3.5, 3.0], [4, 3.6, 3.1], "did not reach"),
        ([4, 3.5, 3.0], [4, 5.0, None], "did not reach"),
        ([4, 4.1, 4.2], [4, 3.6, 3.1], "did not lower"),
        ([4, 4.1, None], [4, 3.6, 3.1], "did not lower"),
        ([4], [4], "did not lower"),
    ],
)
def test_without_the_quality_there_is_no_speed_up(sync, async_, note):
    result = measured(sync, async_)
    assert result.time_to_quality_speedup is None
    assert note in result.notes[0]


def test_a_weak_baseline_and_unequal_tokens_are_stated():
    notes = " ".join(measured([4, 3.95], [4, 3.95, 3.9]).notes)
    for words in ("only 0.050 nats", "only 50 versions", "sync 1,000, async 2,000"):
        assert words in notes


def test_every_start_up_counts_and_the_pauses_between_runs_do_not():
    commits = {n: Commit(at, 0, 0) for n, at in enumerate([110, 120, 915, 925], 1)}
    assert commit_seconds(commits, [100, 500, 900]) == {1: 10, 2: 20, 3: 35, 4: 45}


def test_sync_is_lockstep_unless_it_is_given_a_window():
    job = with_settings(JOB, ["train.window=5", "train.mode=sync"])
    jobs = mode_jobs(job, ["train.learning_rate=0.25"], [])
    assert [(each.train.mode, each.train.most_in_flight) for each in jobs.values()] == [
        ("sync", 1),
        ("async", 5),
    ]
    assert [each.train.learning_rate for each in jobs.values()] == [0.25, JOB.train.learning_rate]
    assert mode_jobs(job, ["train.window=6"], [])["sync"].train.most_in_flight == 6


@pytest.mark.parametrize("setting", ["local.rtt_ms=1", "train.epochs=3", "model.lora_rank=2"])
def test_one_mode_cannot_get_other_links_text_or_model(setting):
    with pytest.raises(UserError, match="both modes"):
        mode_jobs(JOB, [], [setting])


def test_the_first_mode_chooses_the_model_and_the_merges_but_not_what_the_user_set():
    model = {"model.client_layers": 3, "model.lora_rank": 64}
    first = model | {"train.merge_every": 7, "train.batch": 400, "train.learning_rate": 0.1}
    assert chosen_for_both(JOBS.values(), first) == model | {"train.merge_every": 7}
    assert chosen_for_both(mode_jobs(JOB, ["train.merge_every=7"], []).values(), first) == model


def test_a_job_limited_by_seconds_gives_async_syncs_tokens():
    assert at_equal_tokens(JOB, 700) == JOB
    equal = at_equal_tokens(with_settings(JOB, ["train.max_seconds=60"]), 700)
    assert (equal.train.max_seconds, equal.train.max_tokens) == (None, 700)
    longer = at_twice_the_tokens(equal, 700).train
    assert (longer.epochs, longer.max_tokens) == (2, 1400)


def test_the_timeline_shows_one_span_of_unbroken_trips_in_both_modes(tmp_path):
    shown = excerpt(
        {
            "sync": write_logs(tmp_path / "sync", "north", 0.5, 0),
            "async": write_logs(tmp_path / "async", "north", 0.125, 4),
        }
    )
    assert (shown.office, shown.seconds) == ("north", 2)
    assert [len(trips) for trips in shown.trips.values()] == [4, 16]


def test_a_report_is_written_even_if_nothing_was_learnt_or_logged(tmp_path):
    write_report(
        measured([4], [4, None]), JOBS, dict.fromkeys(JOBS, read_history(tmp_path)), tmp_path
    )
    assert "did not lower" in (tmp_path / "report.html").read_text()
    assert (tmp_path / "compare.png").read_bytes().startswith(b"\x89PNG")


def test_the_report_in_a_browser(browser, markup, tmp_path):
    office = markup.replace("/", "")
    histories = {
        "sync": write_logs(tmp_path / "sync", office, 0.5, 0),
        "async": write_logs(tmp_path / "async", office, 0.1, 4),
    }
    assert histories["async"].ages == {"server": {4: 96}, "client": {4: 96}}
    result = measured([4, 3.5, 3.0], [4, 3.6, 3.1], extension=[3.05, 3.0])
    write_report(result, JOBS, histories, tmp_path)

    browser.get((tmp_path / "report.html").as_uri())
    pictures = browser.find_elements(By.TAG_NAME, "img")
    assert [picture.get_attribute("id") for picture in pictures] == ["losses", "timeline", "ages"]
    assert all(picture.get_property("naturalWidth") > 0 for picture in pictures)
    assert browser.find_element(By.ID, "office").text == office
    text = browser.find_element(By.TAG_NAME, "body").text
    assert "2.00x" in text
    assert "Stream shaper" in text
    assert browser.execute_script("return performance.getEntriesByType('resource')") == []
    assert browser.get_log("browser") == []


def test_a_study_shows_the_range_and_no_median_where_a_seed_fell_short(browser, markup, tmp_path):
    quick, slow = measured([4, 3.5, 3], [4, 3, 2.9]), measured([4, 3.5, 3], [4, 3.5, 3])
    short = measured([4, 3.5, 3], [4, 3.6, 3.5])
    results = {"16": {"a": quick, "b": slow}, markup + "$^$": {"c": quick, "d": short}}
    study = summarise("train.window", [1, 2], results)
    assert study.rows[0].time_to_quality_speedup == Spread([8, 4], 6, 4, 8)
    assert study.rows[1].time_to_quality_speedup.median is None

    study_report.write_report(study, tmp_path)
    browser.get((tmp_path / "report.html").as_uri())
    assert browser.find_element(By.ID, "plot").get_property("naturalWidth") > 0
    assert browser.find_element(By.ID, "about").text.startswith("some/model, 3 offices, 2,000")
    text = browser.find_element(By.TAG_NAME, "body").text
    assert all(part in text for part in ("6.00x (4.00 to 8.00)", "none in 1 of 2", markup))


@pytest.mark.parametrize("sweep", [("train.windoe", "2"), ("train.window", "0"), ("seed", "2")])
def test_a_mistake_in_a_sweeps_last_value_is_found_before_any_run(sweep, tmp_path):
    with pytest.raises(UserError, match=sweep[0].split(".")[-1]):
        study_modes(JOB, tmp_path, key=sweep[0], values=["1", sweep[1]])
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(("seconds", "fewest", "most"), [(25, 15, 25), (3600, 120, 170)])
def test_even_a_short_comparison_has_a_curve(seconds, fewest, most):
    job = mode_jobs(Job(model=Model(name="any")), [], [])["async"]
    cadence, cuts = Cadence(job.checkpoint, 0, 0, 0, 0), 0
    for version in range(10 * seconds):
        if cadence.is_due(version, True, version / 10, False):
            cadence.barrier_at, cuts = version / 10, cuts + 1
    assert fewest <= cuts <= most


def test_a_summary_counts_an_office_whose_loss_fell_to_nothing():
    summary = measured([4, 3], [4, 3]).sync
    summary.offices = {str(after): OfficeSummary(1, 1, 2, after) for after in (0, 1, 3, None)}
    assert "It fell at 2 of the 3 offices" in summary.describe()
