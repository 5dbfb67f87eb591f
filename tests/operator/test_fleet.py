"""Why each box is not at work, its hours, and the alerts."""

import json
import shutil
import subprocess
import sys
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest
from msgspec.structs import replace
from test_dashboard import printed, samples

from splitlap.client.hours import Hours
from splitlap.operator.monitoring.fleet import joined
from splitlap.operator.monitoring.metrics import prometheus_text
from splitlap.protocol.status import ClientLoad, ClientStatus, Sighting, Status
from splitlap.storage.roster import Member
from splitlap.storage.sightings import Sightings, read_sightings
from splitlap.storage.sqlite import SqliteRegistry

RULES = Path(__file__).parents[2] / "deploy" / "splitlap-alerts.yml"
PROMTOOL = shutil.which("promtool") or shutil.which("promtool", path=Path(sys.executable).parent)
DAY, HOUR = 86400, 3600
FRIDAY_NOON = datetime(2027, 1, 8, 12, tzinfo=UTC).timestamp()
NIGHTS = Hours.parse("Mon-Fri 19:00-07:00").minutes


def fleet(status, now=FRIDAY_NOON, alive=("server-0",), **sightings):
    """`sightings` are of enrolled offices."""
    members = {x.name: Member("server", x.name, "1") for x in status.servers}
    members |= {name: Member("client", name, "1", key="key") for name in sightings}
    return joined(status, members, sightings, set(alive), now)


@pytest.mark.parametrize(
    ("text", "starts_in", "day_of_work_takes"),
    [
        ("19:00-07:00", 7, 43),
        ("Mon-Fri 19:00-07:00", 7, 91),
        ("mon-thu 19:00-07:00; Sat,Sun", 12, 36),
        ("Sun-Tue", 36, 60),
        ("Thu 13:00-13:00", 0, 168),
        ("00:00-00:00", 0, 24),
    ],
)
def test_hours_of_the_week(text, starts_in, day_of_work_takes):
    for offset in (0, -5 * HOUR):
        hours, now = Hours(Hours.parse(text).minutes, offset), FRIDAY_NOON - offset
        assert hours.next_start(now) - now == starts_in * HOUR
        assert hours.end_of(DAY, now) - now == day_of_work_takes * HOUR
        ten_weeks = 600 * len(hours.minutes)
        assert hours.end_of(DAY + ten_weeks, now) == hours.end_of(DAY, now) + 70 * DAY


def test_the_time_left_counts_the_hours_of_offices_that_sleep():
    load, sleeps = ClientLoad(0.5, 1), Sighting(hours=NIGHTS, event="left")
    large = ClientStatus("large", "absent", None, 0, DAY, load)
    small = ClientStatus("small", "training", "server-0", 0, 100, load)
    status = Status(mode="async", time=time.time(), seconds_left=HOUR, clients=[large, small])
    whole = fleet(status, large=sleeps, small=Sighting())
    assert (whole.clients[0].state, whole.seconds_left) == ("sleeping", 91 * HOUR)
    assert whole.clients[0].returns_at == FRIDAY_NOON + 7 * HOUR
    limited = replace(status, has_limit=True)
    assert fleet(limited, large=sleeps, small=Sighting()).seconds_left == HOUR
    assert fleet(limited, large=sleeps).seconds_left == 8 * HOUR


def test_a_dead_server_stays_listed_and_an_office_is_not_here_because_of_it(status):
    came = Sighting(event="came", process="server-1/1", release="0.2.0", serial="1")
    ended = replace(came, expires_at=FRIDAY_NOON - 1)
    whole = fleet(replace(status, clients=[]), came=came, ended=ended)
    assert [office.state for office in whole.clients] == ["absent", "expired"]
    assert [server.state for server in whole.servers].count("dead") == 15
    text = printed(whole)
    assert "server-1 (dead)" in text and "Its certificate expired on" in text
    found = samples(prometheus_text(whole).decode())
    assert found["splitlap_server_state", "dead", "server-1"] == 1
    assert found["splitlap_office_expiry_timestamp_seconds", "ended"] == FRIDAY_NOON - 1


def test_an_offices_late_departure_from_one_server_does_not_hide_that_it_is_at_another(tmp_path):
    registry = SqliteRegistry(str(tmp_path / "registry"))
    first, second = Sightings(registry, "first"), Sightings(registry, "second")
    for server, fields in (
        (first, {"event": "came", "process": first.process, "enrolled_at": 1.0}),
        (second, {"event": "came", "process": second.process, "enrolled_at": 2.0}),
        (first, {"event": "left", "reason": "moved"}),
    ):
        server.note("office", **fields)
        server.write()
    seen = read_sightings(registry)["office"]
    assert (seen.event, seen.process, seen.enrolled_at) == ("came", second.process, 1)


def test_an_ended_job_shows_the_losses_of_its_summary_and_a_running_one_its_curve(status):
    status = replace(status, loss_after=2.125)
    assert "2.5156 from 2.7500" in " ".join(printed(status).split())
    assert "2.1250 from 3.0000" in " ".join(printed(replace(status, ending="complete")).split())


@pytest.mark.parametrize(
    ("ending", "silence", "state"),
    [(None, 0, "standby"), ("stopped", 60, "standby"), ("stopped", HOUR, "absent")],
)
def test_an_office_that_only_waits_neither_prepares_nor_has_lost_its_server(ending, silence, state):
    members = {"s": Member("server", "s", "1"), "a": Member("client", "a", "1", key="key")}
    came = Sighting(FRIDAY_NOON, event="came", process="s/1")
    seen = {"s": came, "a": replace(came, at=FRIDAY_NOON - silence)}
    (own,) = joined(Status(mode="async", ending=ending), members, seen, {"s"}, FRIDAY_NOON).clients
    assert own.state == state and "server stopped" not in own.why


def office(state):
    return f'splitlap_office_state{{office="a",state="{state}"}}'


RUNNING, HELD, RISING = 'splitlap_state{state="running"}', "1x60", "1+1x60"
HEALTHY = {
    'up{job="splitlap"}': HELD,
    "splitlap_up": HELD,
    RUNNING: HELD,
    "splitlap_version": RISING,
    "splitlap_checkpoint": RISING,
    'splitlap_server_state{server="s",state="serving"}': HELD,
    office("training"): HELD,
    'splitlap_office_expiry_timestamp_seconds{office="a"}': f"{15 * DAY}x60",
}
STILL = {"splitlap_version": HELD, "splitlap_checkpoint": HELD}
EXPIRING = {'splitlap_office_expiry_timestamp_seconds{office="a"}': f"{13 * DAY}x60"}
CASES = [
    ({}, None),
    (dict.fromkeys(HEALTHY, "_x60"), "StatusDown"),
    (dict.fromkeys(HEALTHY, "_x60") | {'up{job="splitlap"}': "0x60"}, "StatusDown"),
    ({"splitlap_up": "0x60"}, "NoLeader"),
    (STILL | {RUNNING: "_x60", 'splitlap_state{state="failed"}': HELD}, "JobFailed"),
    (STILL | {RUNNING: "_x60", 'splitlap_state{state="complete"}': HELD}, None),
    (STILL, "JobStalled"),
    (STILL | {office("sleeping"): HELD}, "JobStalled"),
    (STILL | {office("sleeping"): HELD, office("training"): "_x60"}, None),
    (
        STILL | {office("sleeping"): HELD, office("standby"): HELD, office("training"): "_x60"},
        "JobStalled",
    ),
    ({"splitlap_checkpoint": HELD}, "SaveLate"),
    ({'splitlap_server_state{server="t",state="dead"}': HELD}, "ServerDead"),
    ({office("paused"): "1x57 stale 1x2"}, "OfficePaused"),
    ({office("refused"): HELD}, "OfficeRefused"),
    ({office("failed"): HELD}, "OfficeFailed"),
    (EXPIRING, "CredentialExpiring"),
    (EXPIRING | {office("revoked"): HELD}, None),
]


@pytest.mark.skipif(not PROMTOOL, reason="needs Prometheus's promtool")
def test_each_trouble_fires_its_alert_and_no_other(tmp_path, status):
    tests = [
        {
            "name": f"{number}: {alert}",
            "interval": "1m",
            "input_series": [{"series": k, "values": v} for k, v in (HEALTHY | series).items()],
            "promql_expr_test": [
                {
                    "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                    "eval_time": "60m",
                    "exp_samples": [{"labels": f'{{alertname="Splitlap{alert}"}}', "value": 1}]
                    * bool(alert),
                }
            ],
        }
        for number, (series, alert) in enumerate(CASES)
    ]
    file = tmp_path / "cases.yml"
    file.write_text(json.dumps({"rule_files": [str(RULES)], "tests": tests}))
    subprocess.run([PROMTOOL, "test", "rules", file], check=True)
    served = prometheus_text(fleet(status, a=Sighting(serial="1", expires_at=1)))
    subprocess.run([PROMTOOL, "check", "metrics"], input=served, check=True)
    assert {name for name, *_ in samples(served.decode())} >= {
        series.partition("{")[0] for series in HEALTHY if series.startswith("splitlap")
    }
