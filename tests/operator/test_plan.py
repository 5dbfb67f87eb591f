"""The plan's model against cases that can be worked out on paper, and the command itself."""

import itertools
import json
import time
from dataclasses import replace

import pytest

from splitlap.cli.main import main
from splitlap.client.introduction import LEAST_TIMED_BYTES
from splitlap.job import Job, Model, with_settings
from splitlap.lab.cores import usable_cores
from splitlap.lab.network.links import LinkSettings
from splitlap.lab.plan import forecasts, timing
from splitlap.lab.plan.forecasts import Holding, forecast
from splitlap.lab.plan.model import Depth, Machines, PassTime
from splitlap.lab.plan.timing import Timing
from splitlap.learning.builtin import write_builtin_model
from splitlap.protocol.leader.anchoring import ANCHORS_A_TRIP
from splitlap.protocol.messages import PROBE_BYTES
from splitlap.protocol.shard.admission import Costs

INSTANT = Machines((1,) * 4, Costs(1, 1, 1, 1, 1), (0, 0, 0), *[PassTime(0, 1e-6)] * 2)
NEVER_SAVED_OR_MERGED = ["checkpoint.every_versions=1000000000", "train.merge_every=1000000000"]
FAR = LinkSettings(1000, 200, 0)


def expect(*settings, machines=INSTANT, link=FAR, work=(600,) * 4, away=0):
    job = with_settings(Job(Model("any")), [*NEVER_SAVED_OR_MERGED, *settings])
    holdings = {f"office-{n}": Holding(each, 128 * each, 0) for n, each in enumerate(work)}
    links = dict.fromkeys(holdings, link)
    return forecast(job, Timing(machines, 0, 0, 0), holdings, links, away=away)


def test_lockstep_pays_two_round_trips_a_step_and_overlap_a_sixth_of_that():
    lockstep, overlapped = expect("train.mode=sync"), expect()
    assert lockstep.seconds == pytest.approx(600 * 0.4, rel=0.02)
    assert overlapped.seconds == pytest.approx(600 * 0.4 / 6, rel=0.02)
    assert lockstep.bottleneck == overlapped.bottleneck == "round trips"


def test_a_merge_costs_lockstep_one_more_round_trip_and_overlap_nothing():
    lockstep, overlapped = (
        expect(f"train.mode={x}", "train.merge_every=4") for x in ("sync", "async")
    )
    assert lockstep.seconds == pytest.approx(600 * (0.4 + 0.2 / 4), rel=0.02)
    assert overlapped.seconds == pytest.approx(600 * 0.4 / 6, rel=0.02)


def test_the_largest_office_on_a_slow_link_sets_the_length_of_an_epoch():
    machines = replace(INSTANT, sizes=(100_000, 10_000, 25_000, 10_000))
    result = expect(machines=machines, link=LinkSettings(1, 19, 0), work=(50, 500, 5))
    assert result.seconds == pytest.approx(500 * 1500 / 1448, rel=0.02)
    assert (result.bottleneck, result.slowest_office) == ("upload", "office-1")
    # The last byte is the one contribution.
    assert [x.bytes_up for x in result.offices] == [125_000 * n + 1 for n in (50, 500, 5)]


def test_busy_servers_share_the_work_over_their_lanes():
    machines = replace(INSTANT, forward=PassTime(0, 0.1), backward=PassTime(0, 0.3))
    machines = replace(machines, costs=replace(INSTANT.costs, lanes=2))
    result = expect("train.batch=32", machines=machines, work=(200,) * 16)
    assert result.seconds == pytest.approx(3200 * 0.4 / 4, rel=0.05)
    assert result.bottleneck == "servers"


def test_absences_cost_busy_servers_their_anchors_and_a_slow_office_its_hours():
    busy = {"machines": replace(INSTANT, backward=PassTime(0, 0.4)), "work": (50,) * 16}
    slow = {"machines": replace(INSTANT, client=(1, 0, 0)), "work": (100, 10)}
    for inputs, longer in (busy, 1 + forecasts.ANCHOR_COST * ANCHORS_A_TRIP), (slow, 2):
        present, absent = (expect("train.batch=32", **inputs, away=x) for x in (0, 0.5))
        assert absent.seconds / present.seconds == pytest.approx(longer, rel=0.05)
        assert absent.bottleneck == present.bottleneck


def test_feedback_costs_servers_its_reference_pass_and_links_its_fine_tensors():
    job = with_settings(Job(Model("any")), [*NEVER_SAVED_OR_MERGED, "train.batch=32"])
    busy = Timing(replace(INSTANT, backward=PassTime(0, 0.4)), 0, 1000, 0)
    links = {f"office-{n}": FAR for n in range(16)}
    plain, half = (
        forecast(job, busy, dict.fromkeys(links, Holding(50, 6400, 0, rated=rated)), links)
        for rated in (0, 25)
    )
    assert half.seconds / plain.seconds == pytest.approx(1 + forecasts.REFERENCE_COST / 2, rel=0.03)
    assert half.offices[0].bytes_down - plain.offices[0].bytes_down == 25 * 2000


def test_in_lockstep_an_office_that_is_away_misses_versions():
    inputs = {"machines": replace(INSTANT, step=2), "work": (50,) * 4}
    present, absent = (expect("train.mode=sync", **inputs, away=x) for x in (0, 0.5))
    assert absent.seconds > 1.8 * present.seconds


def test_a_tight_bound_slows_small_batches():
    result = expect("train.batch=1", "train.max_staleness=5")
    assert result.seconds == pytest.approx(2400 * 0.2 / 6, rel=0.02)  # K + 1 out at a time


@pytest.mark.parametrize("mode", ["sync", "async"])
def test_limits_end_the_job_early(mode):
    whole = expect(f"train.mode={mode}")
    by_tokens = expect(f"train.mode={mode}", f"train.max_tokens={whole.tokens // 2}")
    by_time = expect(f"train.mode={mode}", f"train.max_seconds={whole.seconds / 2}")
    for half in (by_tokens, by_time):
        assert half.seconds == pytest.approx(whole.seconds / 2, rel=0.03)
        assert half.tokens == pytest.approx(whole.tokens / 2, rel=0.03)


def test_a_job_in_miniature_takes_as_long_as_the_whole(monkeypatch):
    work = (4000, 1500, 500)
    whole = expect("train.mode=sync", work=work)
    monkeypatch.setattr(forecasts, "MODELLED_TRIPS", 1200)
    assert expect("train.mode=sync", work=work).seconds == pytest.approx(whole.seconds, rel=0.03)


def test_each_merge_costs_an_office_one_contribution_and_one_news():
    machines = replace(INSTANT, costs=replace(INSTANT.costs, contribution_bytes=10_000))
    result = expect("train.mode=sync", "train.merge_every=4", machines=machines)
    timed = 12 * PROBE_BYTES  # the least that times a quick link
    for office in result.offices:
        assert office.bytes_up - timed == pytest.approx(600 / 4 * 10_000, rel=0.02)
        assert office.bytes_down - timed == pytest.approx(600 / 4 * 10_000, rel=0.02)
    assert result.merge_bytes == pytest.approx(4 * 2 * 600 / 4 * 10_000, rel=0.02)


@pytest.mark.parametrize(
    ("server_seconds", "work", "cut_short"),
    [(1e-6, (500, 175, 75, 25), 1), (0.2, (300, 150, 100, 75, 60, 50, 40, 30), 8)],
)
def test_a_shorter_deadline_covers_what_a_job_with_that_limit_would(
    server_seconds, work, cut_short
):
    inputs = {"machines": replace(INSTANT, backward=PassTime(0, server_seconds)), "work": work}
    half = expect("train.batch=8", **inputs).deadlines[0]
    limited = expect("train.batch=8", f"train.max_seconds={half.seconds}", **inputs)
    assert half.share == pytest.approx(limited.share, abs=0.05)
    assert half.offices_cut_short == limited.offices_cut_short == cut_short


def test_with_busy_servers_and_one_very_large_office_a_deadline_is_still_right():
    inputs = {"machines": replace(INSTANT, backward=PassTime(0, 0.2)), "work": (500, 175, 75, 25)}
    half = expect("train.batch=8", **inputs).deadlines[0]
    limited = expect("train.batch=8", f"train.max_seconds={half.seconds}", **inputs)
    assert half.share == pytest.approx(limited.share, abs=0.03)
    assert half.offices_cut_short >= limited.offices_cut_short == 2


def test_offices_that_run_more_layers_cost_the_servers_less():
    machines = replace(INSTANT, backward=PassTime(0, 0.4))
    job = with_settings(Job(Model("any")), [*NEVER_SAVED_OR_MERGED, "train.batch=16"])
    holdings = {f"office-{n}": Holding(50, 128 * 50, 0) for n in range(8)}
    depths = {name: Depth(server=0.5) for name in list(holdings)[:4]}
    inputs = job, Timing(machines, 0, 0, 0), holdings, dict.fromkeys(holdings, FAR)
    share = forecast(*inputs, depths).seconds / forecast(*inputs).seconds
    assert share == pytest.approx(0.75, rel=0.08)


def test_servers_pay_for_the_contributions_and_the_news_that_they_handle():
    costs = replace(INSTANT.costs, contribution_bytes=1000)
    machines = replace(INSTANT, costs=costs, backward=PassTime(0, 0.2), news_a_block=1)
    keys, work = ("train.batch=16", "train.merge_every=1", "train.window=1"), (10,) * 100
    free, dear = (
        expect(*keys, machines=replace(machines, merging=each), work=work) for each in (0, 1e-4)
    )
    assert 1.5 * free.seconds < dear.seconds < 2.1 * free.seconds


def test_the_command_plans_from_a_size_alone(tmp_path, capsys, monkeypatch):
    write_builtin_model(small_model := tmp_path / "model", layers=2, width=32)
    monkeypatch.setattr(forecasts, "MODELLED_TRIPS", 1000)
    monkeypatch.setattr(timing, "TIMING_SECONDS", 0.1)
    monkeypatch.setattr(time, "perf_counter", itertools.count(step=0.005).__next__)
    (tmp_path / "job.toml").write_text(f'[model]\nname = "{small_model}"\n')
    words = ["plan", str(tmp_path / "job.toml"), "--set=local.server_cores=1", "--office-cores=1"]
    assert main(words) == 2
    assert "--tokens" in capsys.readouterr().err
    assert main([*words, "--tokens=1e5", "--set=server.memory_mib=0.001"]) == 2
    assert "server.memory_mib" in capsys.readouterr().err
    assert main([*words, "--tokens=1e9", "--set=local.clients=20", "--hours=Sun", "--json"]) == 0
    plan = json.loads(capsys.readouterr().out)
    lockstep, overlapped = plan["forecasts"]
    assert 1 < lockstep["chosen"]["train.window"] < lockstep["chosen"]["train.batch"]
    largest = max(office["tokens"] for office in lockstep["offices"])
    assert plan["pseudonym_seconds"] == pytest.approx(largest / 850, rel=0.02)
    assert lockstep["tokens"] == pytest.approx(1e9, rel=0.01)
    assert len(overlapped["offices"]) == 20
    assert lockstep["calendar_seconds"] == pytest.approx(7 * lockstep["seconds"], abs=7 * 86400)
    assert lockstep["seconds"] > overlapped["seconds"] > 0

    chats = {"client-0": Holding(micro_batches=100, tokens=500, held_out=1)}
    monkeypatch.setattr(forecasts, "_dealt", lambda *_: chats)
    assert main([*words, "--tokens=1", "--set=train.sequence_length=64", "--json"]) == 0
    assert json.loads(capsys.readouterr().out)["pseudonym_seconds"] >= 100 * 64 / 850


def test_a_small_jobs_traffic_has_what_an_office_sends_to_time_its_link():
    machines = replace(INSTANT, sizes=(50_000,) * 4)
    near, far = (
        expect(machines=machines, link=link, work=(50,)).offices[0]
        for link in (LinkSettings(1000, 1, 0), FAR)
    )
    assert far.bytes_up - near.bytes_up == pytest.approx(LEAST_TIMED_BYTES, rel=0.01)
    assert far.bytes_down - near.bytes_down == pytest.approx(LEAST_TIMED_BYTES, rel=0.01)


GRAPH_BYTES = 400 * 2**20
LARGE = replace(
    INSTANT,
    costs=replace(INSTANT.costs, lanes=4),
    forward=PassTime(0, 1.6),
    backward=PassTime(0, 4),
    graph_bytes=GRAPH_BYTES,
    graph_trip=(1.8, 2.2),
    step=0.1,
)


@pytest.mark.parametrize(
    ("settings", "step", "stage", "cure"),
    [
        (["train.max_lag=0", "train.batch=8"], 0.1, "versions", "train.max_lag=3"),
        (["train.mode=sync", "train.batch=8"], 0.1, "versions", "train.batch=64"),
        (
            ["server.memory_mib=900", "train.max_lag=0"],
            0.1,
            "room for graphs",
            "server.memory_mib=4096",
        ),
        (["server.memory_mib=500"], 0.1, "room for graphs", "server.memory_mib=4096"),
        ([], 16, "exchange between servers", "train.batch=96"),
        ([], 0.1, "servers", "local.servers=6"),
    ],
)
def test_the_named_bottleneck_is_one_whose_cure_helps(settings, step, stage, cure):
    keys = "local.servers=4", "train.batch=32", "train.max_lag=2", *settings
    inputs = {"machines": replace(LARGE, step=step), "work": (25,) * 24}
    before, after = expect(*keys, **inputs), expect(*keys, cure, **inputs)
    assert before.bottleneck == stage
    assert after.seconds < 0.85 * before.seconds


def test_many_offices_that_may_send_long_chats_leave_room_for_graphs():
    machines = replace(LARGE, costs=replace(LARGE.costs, trip_bytes=2**21))
    keys = "local.servers=2", "train.batch=32", "train.max_lag=2", "train.prose_length=512"
    short, long = (
        expect(*keys, f"train.sequence_length={x}", machines=machines, work=(10,) * 60)
        for x in (512, 4096)
    )
    assert long.seconds == pytest.approx(short.seconds, rel=0.03)
    assert long.bottleneck == "servers"


def test_a_step_that_full_lanes_slow_down_can_be_the_bottleneck():
    keys, work = ("local.servers=4", "train.batch=32", "train.max_lag=2"), (25,) * 24
    idle, crowded = (
        expect(*keys, machines=replace(LARGE, step=5, crowded=each), work=work) for each in (1, 3.5)
    )
    assert (idle.bottleneck, crowded.bottleneck) == ("servers", "exchange between servers")


def test_steps_that_run_beside_the_passes_do_not_make_the_servers_look_full():
    machines = replace(LARGE, client=(1, 1, 1), step=4)
    keys = "local.servers=4", "train.batch=8", "train.max_lag=4"
    assert expect(*keys, machines=machines, work=(100,) * 4).bottleneck == "client compute"


def test_a_pass_that_is_alone_has_the_idle_lanes_cores():
    keys = "train.mode=sync", "train.batch=1", "local.servers=1"
    shared = expect(*keys, machines=replace(LARGE, alone=2, step=0), work=(100,))
    assert shared.seconds == pytest.approx(100 * (4 / 2 + 0.4), rel=0.03)


def test_the_command_scales_to_more_cores_than_it_has(tmp_path, capsys, monkeypatch):
    write_builtin_model(small_model := tmp_path / "model", layers=2, width=32)
    monkeypatch.setattr(forecasts, "MODELLED_TRIPS", 300)
    monkeypatch.setattr(forecasts, "usable_cores", lambda: usable_cores()[:1])
    monkeypatch.setattr(timing, "TIMING_SECONDS", 0.1)
    monkeypatch.setattr(time, "perf_counter", itertools.count(step=0.005).__next__)
    (tmp_path / "job.toml").write_text(f'[model]\nname = "{small_model}"\n')
    timed = []
    monkeypatch.setattr(
        forecasts, "forecast", lambda *x: timed.append(x[1].machines) or forecast(*x)
    )
    words = ["plan", str(tmp_path / "job.toml"), "--tokens=1e6", "--set=wire.bits=[4,4,4,4]"]
    assert main([*words, "--set=local.server_cores=1", "--office-cores=1"]) == 0
    assert "scaled" not in capsys.readouterr().out
    assert main([*words, "--set=local.server_cores=4", "--office-cores=2"]) == 0
    said = " ".join(capsys.readouterr().out.split())
    assert "A server's times are scaled from 1 to 4 cores" in said
    assert "An office's times are scaled from 1 to 2 cores" in said
    assert "Lag 0 0" in said
    assert (timed[3].costs.lanes, timed[3].pace) == (4, pytest.approx(timed[1].pace / 4))
    assert sum(timed[3].client) < 0.7 * sum(timed[1].client)


def test_it_plans_gpus_from_a_stated_speed_with_chats_and_needs(tmp_path, capsys, monkeypatch):
    write_builtin_model(tmp_path / "model", layers=3, width=32)
    monkeypatch.setattr(forecasts, "MODELLED_TRIPS", 500)
    (tmp_path / "job.toml").write_text('model.name = "model"\nlocal.servers = 2\n')
    words = ["plan", str(tmp_path / "job.toml"), "--set=local.server_cores=1", "--office-cores=1"]
    words += ["--tokens=1e7", "--chats=10%", "--server-speed=500", "--set=local.clients=8"]
    assert main([*words, "--json"]) == 0
    plan = json.loads(capsys.readouterr().out)
    overlapped = plan["forecasts"][1]
    assert overlapped["tokens_per_second"] == pytest.approx(2 * 500, rel=0.1)
    assert plan["round_micro_batches"] == pytest.approx(8 * 1e6 / 512, rel=0.01)
    assert 0.8 < plan["round_seconds"] / overlapped["seconds"] < 3.2
    server, office = overlapped["server"], overlapped["largest_office"]
    assert server["memory"] > 4096 * 2**20 > office["memory"] > 0
    assert office["disk"] > 4 * overlapped["offices"][0]["tokens"]
    assert 2 * server["receives"] > sum(each["bytes_up"] for each in overlapped["offices"])
    assert main([*words, "--away=0.25"]) == 0
    said = " ".join(capsys.readouterr().out.split())
    assert "With 7 rounds of answers" in said and "Each server" in said


@pytest.mark.parametrize("word", ["--chats=3", "--chats=nan", "--away=100%", "--server-speed=0"])
def test_a_share_or_a_speed_that_cannot_be_is_refused(word, capsys):
    with pytest.raises(SystemExit, match="2"):
        main(["plan", "job.toml", word])
    assert "give a" in capsys.readouterr().err


def test_a_job_file_takes_all_that_the_plan_has_chosen():
    planned = expect("wire.predicted=['elsewhere']")
    settings = [f"{key}={json.dumps(value)}" for key, value in planned.chosen.items()]
    assert with_settings(Job(Model("any")), settings).train.merge_every == 10**9
    assert planned.by_office == {"predicting_offices": 1}


def test_it_plans_an_assistants_chats_and_names_their_rounds(tmp_path, capsys, monkeypatch):
    write_builtin_model(tmp_path / "model", layers=3, width=32)
    template = "{% for m in messages %}{{ m.role }}: {{ m.content }}{{ eos_token }}{% endfor %}"
    template += "{% if add_generation_prompt %}assistant: {% endif %}"
    (tmp_path / "model/chat_template.jinja").write_text(template)
    (office := tmp_path / "offices/a").mkdir(parents=True)
    pairs = ({"prompt": f"Fee {n}?", "completion": f"It is {n}."} for n in range(40))
    (office / "pairs.jsonl").write_text("\n".join(map(json.dumps, pairs)))
    rated = ({"prompt": f"Room {n}?", "chosen": f"No. {n}.", "rejected": "No."} for n in range(40))
    (office / "rated.jsonl").write_text("\n".join(map(json.dumps, rated)))
    planned = []
    monkeypatch.setattr(forecasts, "forecast", lambda *x: planned.append(x[2]) or forecast(*x))
    monkeypatch.setattr(timing, "TIMING_SECONDS", 0)
    (tmp_path / "job.toml").write_text('model.name = "model"\nlocal.data = "offices"\n')
    words = ["plan", str(tmp_path / "job.toml"), "--set=local.server_cores=1", "--office-cores=1"]
    assert main([*words, "--set=train.sequence_length=64", "--json"]) == 0
    plan = json.loads(capsys.readouterr().out)
    assert all(each["chosen"]["model.rehearsal"] for each in plan["forecasts"])
    assert plan["most_rounds"] and plan["round_micro_batches"] and plan["round_seconds"] > 0
    assert 0 < planned[0]["a"].rated < planned[0]["a"].micro_batches


def test_a_round_of_a_large_adapter_is_charged_for_its_first_ranks_alone():
    job = with_settings(Job(Model("any")), [*NEVER_SAVED_OR_MERGED, "train.batch=8"])
    holdings = {"office": Holding(64, 128 * 64, 0, chats=8)}

    def seconds(share):
        timed = Timing(replace(INSTANT, step=8), 0, 0, 0, round_share=share)
        return forecasts._round_seconds(job, timed, holdings, {"office": FAR}, {"office": Depth()})

    assert seconds(1 / 4) == pytest.approx(seconds(1) / 4, rel=0.2)
