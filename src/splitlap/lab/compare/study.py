"""Repeats a comparison over seeds, and over the values of one key."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from statistics import median
from urllib.parse import quote

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job, with_settings
from splitlap.lab.compare.comparison import HELD_OUT_TOKENS, compare_modes
from splitlap.lab.compare.jobs import is_shared, mode_jobs
from splitlap.lab.compare.measures import Comparison
from splitlap.lab.compare.study_figures import Row, Spread, Study
from splitlap.operator.pages import require_own_report
from splitlap.storage.files import write_file


def spread(by_seed: list[float | None]) -> Spread:
    known = [each for each in by_seed if each is not None]
    middle = median(known) if len(known) == len(by_seed) else None
    return Spread(by_seed, middle, min(known, default=None), max(known, default=None))


def study_modes(
    job: Job,
    out: Path,
    *,
    seeds: int = 1,
    key: str = "",
    values: Sequence[str] = (),
    set_sync: Sequence[str] = (),
    set_async: Sequence[str] = (),
    held_out_tokens: int = HELD_OUT_TOKENS,
    progress: bool = True,
) -> Study:
    """Seeds go in the outer loop, so that a machine's slow hour does not fall on one value."""
    if seeds < 1 or bool(key) != bool(values) or len(set(values)) < len(values):
        raise UserError("give at least one seed, and to sweep, a key and its different values.")
    if key in ("seed", "train.mode"):
        raise UserError(f"{key} cannot be swept. Both modes run anyway, and --seeds repeats them.")
    require_own_report(out / "study.json", "seeds", "report.html", "study.png")
    arms = {value: (job, list(set_async)) for value in values or [""]}
    for value in values:
        setting = f"{key}={value}"
        both, alone = ([setting], []) if is_shared(key) else ([], [setting])
        arms[value] = with_settings(job, both), [*set_async, *alone]
        mode_jobs(arms[value][0], set_sync, arms[value][1])  # a mistake must not wait for hours

    numbers = list(range(job.seed, job.seed + seeds))
    results: dict[str, dict[str, Comparison]] = {value: {} for value in arms}
    for seed in numbers:
        for value, (arm, own) in arms.items():
            folder = Path(f"seed-{seed}", quote(f"{key}={value}", safe="=") if key else "")
            results[value][str(folder)] = compare_modes(
                with_settings(arm, [f"seed={seed}"]),
                out / folder,
                set_sync=set_sync,
                set_async=own,
                held_out_tokens=held_out_tokens,
                progress=progress,
                baseline=None if is_shared(key) else out / f"seed-{seed}" / "sync",
            )

    study = summarise(key, numbers, results)
    write_file(out / "study.json", msgspec.json.format(msgspec.json.encode(study)) + b"\n")
    from splitlap.lab.compare.study_report import write_report  # matplotlib is slow to import

    write_report(study, out)
    return study


def summarise(key: str, seeds: list[int], results: dict[str, dict[str, Comparison]]) -> Study:
    """`results` are by value, and then by folder."""
    every = {folder: each for found in results.values() for folder, each in found.items()}
    first = next(iter(every.values()))
    notes: defaultdict[str, list[str]] = defaultdict(list)  # a shared sync run repeats its own
    for folder, each in every.items():
        for note in each.notes:
            notes[note].append(folder)
    return Study(
        about=first.about,
        shaper=first.shaper,
        key=key,
        seeds=seeds,
        rows=[_row(value, list(found), found.values()) for value, found in results.items()],
        notes=[f"{note} ({', '.join(folders)})" for note, folders in notes.items()],
        succeeded=all(each.succeeded for each in every.values()),
    )


def _row(value: str, folders: list[str], results: Iterable[Comparison]) -> Row:
    return Row(
        value=value,
        time_to_quality_speedup=spread([each.time_to_quality_speedup for each in results]),
        throughput_speedup=spread([each.throughput_speedup for each in results]),
        gain_kept=spread([each.gain_kept for each in results]),
        folders=folders,
    )
