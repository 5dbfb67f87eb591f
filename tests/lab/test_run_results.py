import io
import json

import pytest

from splitlap.errors import UserError
from splitlap.job import Job, Model, continued, with_settings
from splitlap.lab.compare.comparison import compare_modes
from splitlap.lab.compare.study import study_modes
from splitlap.lab.run_folder import RunFolder, claim_folder
from splitlap.lab.summary import summarise
from splitlap.operator.monitoring.progress import Progress
from splitlap.protocol.status import Status

JOB = Job(model=Model(name="some/model"))


def write_events(folder, *events):
    folder.mkdir(parents=True)
    lines = [json.dumps({"time": at, "event": event, **fields}) for at, event, fields in events]
    (folder / "events.jsonl").write_text("\n".join(lines) + "\n")


def load(wire_bytes, rss_mib=1):
    return {"wire_bytes": wire_bytes, "rss_bytes": rss_mib << 20, "peak_held_bytes": 0}


def test_the_summary_spans_restarts_and_leaves_out_the_pause_between_runs(tmp_path):
    write_events(
        tmp_path / "server-0",
        (102, "apply", {"computed_at": 0, "applied_at": 3}),
        (103, "load", load(50)),
        (104, "load", load(80, rss_mib=7)),
        (105, "load", load(10)),  # restarted
        (106, "apply", {"computed_at": 4, "applied_at": 4}),
        (110, "refuse", {}),
        (1001, "load", load(20)),  # the second run
        (1002, "apply", {"computed_at": 4, "applied_at": 5}),
        (1003, "drop", {"reason": "abandoned"}),
    )
    write_events(
        tmp_path / "client-0",
        (1004, "drop", {"reason": "stale"}),
        (1008, "apply", {"computed_at": 1, "applied_at": 6}),
    )
    status = Status(mode="async", ending="complete", tokens_saved=500)
    summary = summarise(status, tmp_path, starts=[100, 1000], ended=1010)
    assert (summary.seconds, summary.start_up_seconds, summary.tokens_per_second) == (20, 2, 50)
    assert (summary.wire_bytes, summary.peak_server_rss_mib) == (110, 7)
    assert (summary.max_age_applied, summary.dropped_stale, summary.refused) == (5, 1, 1)


def test_the_rate_does_not_rise_once_the_oldest_events_are_gone(tmp_path):
    update = {"computed_at": 0, "applied_at": 0}
    write_events(tmp_path / "server-0", (190, "apply", update), (200, "apply", update))
    (tmp_path / "server-0/events.17.jsonl").touch()
    status = Status(mode="async", ending="complete", tokens_saved=500, seconds=100)
    assert summarise(status, tmp_path, starts=[95], ended=201).tokens_per_second == 5


def finish(path, ending):
    with claim_folder(path) as folder:
        folder.begin(JOB, ["server-0", "server-1"], 1)
        folder.end(summarise(Status(mode="async", ending=ending), path / "nodes", [1], 2))
    (path / "model").mkdir()


@pytest.mark.parametrize(("ending", "over"), [("complete", 1), ("limit", 1), ("stopped", 0)])
def test_only_an_unchanged_finished_job_is_reported_again(tmp_path, ending, over):
    finish(tmp_path, ending)
    with claim_folder(tmp_path) as folder:
        assert bool(folder.finished(JOB)) == over
        assert folder.finished(with_settings(JOB, ["train.epochs=2"])) is None


def test_a_resumed_job_keeps_its_model_registry_and_nodes(tmp_path):
    finish(tmp_path, "stopped")
    with claim_folder(tmp_path) as folder:
        folder.require_same_nodes(["server-0", "server-1", "server-2"])
        with pytest.raises(UserError, match="server-1"):
            folder.require_same_nodes(["server-0"])
        for key, value in [("model.lora_rank", "4"), ("local.registry", "etcd")]:
            with pytest.raises(UserError, match=key):
                folder.require_same_job(with_settings(JOB, [f"{key}={value}"]))


def test_two_runs_cannot_share_a_folder(tmp_path):
    with claim_folder(tmp_path), pytest.raises(UserError, match="another run"):  # noqa: SIM117
        with claim_folder(tmp_path):
            pass


def test_a_run_does_not_overwrite_what_it_did_not_make(tmp_path):
    (tmp_path / "cluster").mkdir()
    for _ in range(2):
        with pytest.raises(UserError, match="not from a run"), claim_folder(tmp_path):
            pass
    assert (tmp_path / "cluster").exists()


def test_progress_without_a_terminal_is_a_few_plain_lines(monkeypatch):
    monkeypatch.setattr("splitlap.operator.monitoring.progress.START_SECONDS", 0)
    stream = io.StringIO()
    status = Status(mode="sync", version=3, progress=0.5, seconds_left=75, notice="a\x1b[2Jb")
    with Progress(stream) as progress:
        for _ in range(100):
            progress.show(status)
    assert stream.getvalue() == " 50% 01:15 left, 0 tokens saved, version 3\na\\x1b[2Jb\n"


def test_a_run_holds_a_job_to_what_was_chosen_for_it(tmp_path):
    finish(tmp_path, "complete")
    with claim_folder(tmp_path) as folder:
        folder.note_chosen({"model.client_layers": 3, "model.lora_rank": 32})
    spelt_out = with_settings(JOB, ["model.client_layers=3", "model.lora_rank=32"])
    with claim_folder(tmp_path) as folder:
        assert folder.finished(JOB)
        assert folder.finished(spelt_out)
        folder.require_same_job(spelt_out)
        with pytest.raises(UserError, match="lora_rank was 32"):
            folder.require_same_job(with_settings(JOB, ["model.lora_rank=16"]))


def test_a_derived_window_is_kept_only_within_its_mode():
    begun = with_settings(JOB, ["train.window=9"])
    assert continued(begun, JOB).train.most_in_flight == 9
    assert continued(begun, with_settings(JOB, ["train.mode=sync"])).train.most_in_flight == 1


@pytest.mark.parametrize("name", ["cluster", "etcd", "dealt", "model", "faults.jsonl"])
def test_a_failed_run_gives_the_next_no_right_to_the_users_files(tmp_path, name):
    with claim_folder(tmp_path) as folder:
        folder.make("cluster")
        (tmp_path / "cluster/cluster.json").touch()
    assert [each.name for each in tmp_path.iterdir()] == ["run.lock"]
    (tmp_path / name).mkdir()
    (tmp_path / name / "key").write_text("mine")
    with pytest.raises(UserError, match=f"{name} is not from a run"), claim_folder(tmp_path):
        pass
    assert (tmp_path / name / "key").read_text() == "mine"


def test_what_a_killed_start_left_is_set_aside_and_a_begun_jobs_folders_stay(tmp_path):
    RunFolder(tmp_path).make("etcd")
    (tmp_path / "etcd/key").write_text("mine")
    with claim_folder(tmp_path) as folder:
        folder.make("etcd")
        folder.begin(JOB, [], 1)
    assert [each.read_text() for each in tmp_path.glob(".*/etcd/key")] == ["mine"]
    assert not any((tmp_path / "etcd").iterdir())


@pytest.mark.parametrize("name", ["report.html", "compare.json", "study.png"])
def test_a_report_does_not_overwrite_the_users_file(tmp_path, name):
    (tmp_path / name).write_text('{"mine": 1}')
    with pytest.raises(UserError, match=f"{name} is not from this command"):
        (study_modes if "study" in name else compare_modes)(JOB, tmp_path)
