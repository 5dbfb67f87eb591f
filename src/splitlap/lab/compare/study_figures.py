"""What a study has found over its seeds."""

from msgspec import Struct

from splitlap.lab.compare.measures import About


class Spread(Struct, frozen=True):
    """Of one figure over the seeds."""

    by_seed: list[float | None]
    median: float | None  # None if a seed has no figure, since the others alone would flatter
    lowest: float | None
    highest: float | None


class Row(Struct, kw_only=True):
    value: str
    time_to_quality_speedup: Spread
    throughput_speedup: Spread
    gain_kept: Spread
    folders: list[str]  # of each seed's own comparison


class Study(Struct, kw_only=True):
    """The content of study.json."""

    about: About
    shaper: str
    key: str
    seeds: list[int]
    rows: list[Row]
    notes: list[str]
    succeeded: bool
