"""The figures of a comparison, and what a reader must know before quoting them."""

from collections.abc import Iterable, Iterator
from datetime import date
from pathlib import Path

from msgspec import Struct

from splitlap.job import Job
from splitlap.lab.summary import Summary
from splitlap.text import counted, printable

QUALITY = 0.99  # of sync's final gain
LEAST_GAIN = 0.1
LEAST_VERSIONS = 100
TOKEN_TOLERANCE = 0.02


class Point(Struct, frozen=True):
    """One committed checkpoint. The base model is the point with no tokens."""

    checkpoint: int
    version: int
    tokens: int
    seconds: float
    loss: float | None  # None if it is not finite
    error: float = 0  # the standard error of a loss that was estimated from part of the text
    lacks_lessons: bool = False  # that its run's rounds went on to teach


class Curves(Struct, kw_only=True, rename={"async_": "async"}):
    sync: list[Point]
    async_: list[Point]
    extension: list[Point] = []  # a longer async run, beyond equal tokens


class About(Struct, frozen=True):
    """What a figure is of, which must go wherever the figure goes."""

    model: str
    offices: int
    data: str
    tokens: int  # that sync trained on
    date: date

    def describe(self) -> str:
        offices, tokens = counted(self.offices, "office"), counted(self.tokens, "token")
        return printable(f"{self.model}, {offices}, {tokens} of '{self.data}', {self.date}")


class Comparison(Struct, kw_only=True, rename={"async_": "async"}):
    """The content of compare.json."""

    about: About
    time_to_quality_speedup: float | None
    throughput_speedup: float | None
    gain_kept: float | None
    sync_seconds_to_quality: float | None
    async_seconds_to_quality: float | None
    sync_gain: float | None
    async_gain: float | None
    base_loss: float
    target_loss: float | None
    held_out_tokens: int
    shaper: str
    notes: list[str]
    sync: Summary
    async_: Summary
    curves: Curves

    @property
    def succeeded(self) -> bool:
        return self.sync.succeeded and self.async_.succeeded


def gain(curve: list[Point]) -> float | None:
    before, after = curve[0].loss, curve[-1].loss
    return None if before is None or after is None else before - after


def target_loss(base: float | None, sync: float | None) -> float | None:
    """The loss to which both modes are timed. There is none if sync learnt nothing."""
    if base is None or sync is None or sync >= base:
        return None
    return base - QUALITY * (base - sync)


def reaches(point: Point, target: float | None) -> bool:
    """A loss cannot speak for answers, and rounds raise it. So none before them counts."""
    is_as_low = target is not None and point.loss is not None and point.loss <= target
    return is_as_low and not point.lacks_lessons


def seconds_to(target: float | None, curve: Iterable[Point]) -> float | None:
    return next((point.seconds for point in curve if reaches(point, target)), None)


def measure(
    jobs: dict[str, Job],
    summaries: dict[str, Summary],
    curves: Curves,
    held_out_tokens: int,
    offices: int,
) -> Comparison:
    base, job, began = curves.sync[0].loss, jobs["sync"], summaries["sync"].started
    model = Path(job.model.name).name if Path(job.model.name).is_absolute() else job.model.name
    data = Path(job.local.data or "").name
    assert base is not None
    target = target_loss(base, curves.sync[-1].loss)
    sync_seconds = seconds_to(target, curves.sync)
    async_seconds = seconds_to(target, curves.async_ + curves.extension)
    rates = {mode: summary.tokens_per_second for mode, summary in summaries.items()}
    comparison = Comparison(
        about=About(model, offices, data, curves.sync[-1].tokens, date.fromtimestamp(began)),
        time_to_quality_speedup=_ratio(sync_seconds, async_seconds),
        throughput_speedup=_ratio(rates["async"], rates["sync"]),
        gain_kept=_ratio(gain(curves.async_), gain(curves.sync)),
        sync_seconds_to_quality=sync_seconds,
        async_seconds_to_quality=async_seconds,
        sync_gain=gain(curves.sync),
        async_gain=gain(curves.async_),
        base_loss=base,
        target_loss=target,
        held_out_tokens=held_out_tokens,
        shaper=jobs["sync"].local.shaper,
        notes=[],
        sync=summaries["sync"],
        async_=summaries["async"],
        curves=curves,
    )
    comparison.notes += _notes(comparison, jobs.values())
    return comparison


def _ratio(top: float | None, bottom: float | None) -> float | None:
    return None if top is None or bottom is None or bottom <= 0 else top / bottom


def _notes(result: Comparison, jobs: Iterable[Job]) -> Iterator[str]:
    curves = result.curves
    sync, equal, last = curves.sync[-1], curves.async_[-1], (curves.async_ + curves.extension)[-1]
    for run in (result.sync, result.async_):
        if not run.succeeded:
            yield f"The {run.mode} run ended as {run.ending}. {run.notice}".strip()
    if result.sync_gain is None or result.target_loss is None:
        yield "Sync did not lower the held-out loss, so there is no quality to time."
    elif result.sync_gain < LEAST_GAIN:
        yield (
            f"Sync gained only {result.sync_gain:.3f} nats. Under {LEAST_GAIN}, time to quality "
            "and gain kept are mostly noise."
        )
    if sync.version < LEAST_VERSIONS:
        yield (
            f"Sync made only {sync.version} versions. Under {LEAST_VERSIONS}, start-up and "
            "warm-up decide the result."
        )
    if result.target_loss is not None and result.async_seconds_to_quality is None:
        yield f"Async did not reach sync's quality in {last.tokens:,} tokens: there is no speed-up."
    elif curves.extension:
        yield (
            f"Async needed {last.tokens / sync.tokens:.2f} times sync's tokens. Its time is that "
            "of a second, longer run."
        )
    if abs(equal.tokens - sync.tokens) > TOKEN_TOLERANCE * sync.tokens:
        yield f"The modes ended at unequal tokens: sync {sync.tokens:,}, async {equal.tokens:,}."
    if len({(job.train.optimizer, job.train.schedule) for job in jobs}) > 1:
        yield "The modes differ in their optimizer or schedule, and not only in overlap."
