"""A job's status as Prometheus metrics."""

from collections.abc import Iterator
from dataclasses import dataclass
from operator import attrgetter
from typing import get_args

from prometheus_client import generate_latest
from prometheus_client.core import (
    CounterMetricFamily,
    GaugeMetricFamily,
    HistogramMetricFamily,
    Metric,
)
from prometheus_client.registry import Collector

from splitlap.operator.monitoring.words import is_known, is_running
from splitlap.protocol.status import Sighting, Stage, Status

AGE_BUCKETS = (0, 1, 2, 4, 6, 8, 10, 16, 32, 64)

# Each row is a metric's name, the field that it reports, and its help text.
_JOB_GAUGES = (
    ("report_timestamp_seconds", "time", "When the leader made this report, in Unix time."),
    ("generation", "generation", "The current generation."),
    ("version", "version", "The server block's version."),
    ("checkpoint", "checkpoint", "The last committed checkpoint."),
    ("rollbacks", "rollbacks", "Rollbacks since the job began."),
    ("salvages", "salvages", "Failures after which the survivors kept the unsaved work."),
    ("saved_micro_batches", "saved", "Micro-batches in the last committed checkpoint."),
    ("micro_batches", "micro_batches", "Micro-batches that the job calls for."),
    ("saved_tokens", "tokens_saved", "Tokens in the last committed checkpoint."),
    ("tokens_per_second", "tokens_per_second", "Saved tokens a second."),
    ("progress_ratio", "progress", "How much of the job is done, from 0 to 1."),
    ("remaining_seconds", "seconds_left", "The estimated time left."),
    ("base_loss", "curve_start", "The base model's held-out loss."),
)
_SERVER_GAUGES = (
    ("offices", "clients", "Offices connected to the server."),
    ("slow", "slow", "1 if the server is much slower than the others."),
    ("held_bytes", "load.held_bytes", "Bytes held for accepted work."),
    ("budget_bytes", "load.budget_bytes", "The most bytes that accepted work may hold."),
    ("resident_bytes", "load.rss_bytes", "The process's resident memory."),
    ("busy_ratio", "load.busy_share", "The share of time spent computing."),
)
_SERVER_COUNTERS = (
    ("refused", "load.refused", "Explicit refusals in this generation."),
    ("dropped_stale", "load.dropped_stale", "Updates dropped as too old in this generation."),
    ("abandoned", "load.abandoned", "Micro-batches whose office went away in this generation."),
    ("wire_bytes", "load.wire_bytes", "Bytes to and from offices in this generation."),
)
_OFFICE_GAUGES = (
    ("saved_micro_batches", "saved", "The office's saved micro-batches."),
    ("micro_batches", "micro_batches", "The office's micro-batches in the whole job."),
    ("rtt_seconds", "load.rtt_seconds", "The round trip of the office's link."),
    ("upload_seconds", "load.upload_seconds", "Upload time of one micro-batch."),
    ("download_seconds", "load.download_seconds", "Download time of one micro-batch."),
    ("compute_seconds", "load.compute_seconds", "The office's compute time for one micro-batch."),
    ("loss_before", "loss_before", "The loss on the office's held-out text before training."),
    ("loss_after", "loss_after", "The same when the job ended."),
    ("grace_seconds", "grace_seconds_left", "How much longer the job waits for the office."),
    ("expiry_timestamp_seconds", "expires_at", "When its invite or certificate ends."),
    ("return_timestamp_seconds", "returns_at", "When a sleeping office's hours begin."),
)
_SIGHTING_GAUGES = (
    ("seen_timestamp_seconds", "seen.at", "When it was last seen."),
    ("enrolled_timestamp_seconds", "seen.enrolled_at", "When it enrolled."),
)
_INFO = ("release", "address", "enrolled_from", "reason")


def prometheus_text(status: Status | None) -> bytes:
    return generate_latest(_StatusCollector(status))


@dataclass
class _StatusCollector(Collector):
    status: Status | None

    def collect(self) -> Iterator[Metric]:
        reporting = bool(self.status and (self.status.ending or is_running(self.status)))
        yield GaugeMetricFamily("splitlap_up", "1 if a server reports the job.", value=reporting)
        if self.status is not None:
            yield from _job(self.status) if is_known(self.status) else ()
            yield from _nodes(self.status)
            yield _ages(self.status)


def _job(status: Status) -> Iterator[Metric]:
    for name, field, meaning in _JOB_GAUGES:
        if (value := getattr(status, field)) is not None:
            yield GaugeMetricFamily(f"splitlap_{name}", meaning, value=value)
    if status.losses:
        loss = status.losses[-1].loss
        yield GaugeMetricFamily("splitlap_loss", "The newest held-out loss.", value=loss)
    state = GaugeMetricFamily("splitlap_state", "1 for the job's state.", labels=["mode", "state"])
    state.add_metric([status.mode, status.ending or "running"], 1)
    yield state
    slowest = GaugeMetricFamily("splitlap_bottleneck", "1 for the slowest stage.", labels=["stage"])
    for stage in get_args(Stage):
        slowest.add_metric([stage], stage == status.bottleneck)
    yield slowest


def _nodes(status: Status) -> Iterator[Metric]:
    for role, nodes, kind, rows in (
        ("server", status.servers, GaugeMetricFamily, _SERVER_GAUGES),
        ("server", status.servers, CounterMetricFamily, _SERVER_COUNTERS),
        ("office", status.clients, GaugeMetricFamily, _OFFICE_GAUGES),
        ("server", [x for x in status.servers if x.seen], GaugeMetricFamily, _SIGHTING_GAUGES),
        ("office", [x for x in status.clients if x.seen], GaugeMetricFamily, _SIGHTING_GAUGES),
    ):
        for name, field, meaning in rows:
            family = kind(f"splitlap_{role}_{name}", meaning, labels=[role])
            for node in nodes:
                if (value := attrgetter(field)(node)) is not None:
                    family.add_metric([node.name], value)
            yield family
    for role, nodes in (("server", status.servers), ("office", status.clients)):
        states = GaugeMetricFamily(
            f"splitlap_{role}_state", "1 for its state.", labels=[role, "state"]
        )
        info = GaugeMetricFamily(
            f"splitlap_{role}_info", "Its last sighting.", labels=[role, *_INFO]
        )
        for node in nodes:
            states.add_metric([node.name, node.state], 1)
            info.add_metric([node.name, *attrgetter(*_INFO)(node.seen or Sighting())], 1)
        yield from (states, info)


def _ages(status: Status) -> Metric:
    family = HistogramMetricFamily(
        "splitlap_update_age", "Ages of applied updates, in versions.", labels=["server"]
    )
    for server in status.servers:
        ages = server.load.ages.items()
        buckets = [(str(top), sum(n for age, n in ages if age <= top)) for top in AGE_BUCKETS]
        buckets.append(("+Inf", sum(n for _, n in ages)))
        family.add_metric([server.name], buckets, sum(age * n for age, n in ages))
    return family
