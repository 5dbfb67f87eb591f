"""The values that a job's derived keys have, as users are shown them."""

from operator import attrgetter

from msgspec import UNSET

from splitlap.job import DERIVED, Job, filled

Choices = dict[str, bool | int | float | str | tuple[int, ...]]  # by key of the job file
FEWEST_LAYERS = "fewest_client_layers"  # only where each office has its own cut
PREDICTING = "predicting_offices"

_BY_OFFICE = "model.cuts", "wire.predicted", "wire.drafted"
_LABELS = {
    "model.client_layers": "client layers",
    "model.lora_rank": "rank",
    "model.rehearsal": "rehearsal",
    "train.optimizer": "optimizer",
    "train.learning_rate": "rate",
    "train.schedule": "schedule",
    "train.batch": "batch",
    "train.window": "window",
    "train.max_lag": "lag",
    "wire.bits": "bits",
    PREDICTING: "offices with smaller uploads",
    "train.merge_every": "versions a merge",
    "train.text": "text",
    "train.replay": "replay",
}


def choices(job: Job) -> Choices:
    """`model.cuts` has a row for each office, so only its least is shown."""
    values = {key: attrgetter(key)(job) for key in DERIVED if key not in _BY_OFFICE}
    values[PREDICTING] = len(job.wire.predicted or ()) or None
    values[FEWEST_LAYERS] = min((each.layers for each in job.model.cuts or ()), default=None)
    if job.train.text == "new":
        values |= {"train.text": "new", "train.replay": job.train.replay}
    return {key: value for key, value in values.items() if value not in (None, UNSET, "auto")}


def keys_and_rest(chosen: Choices) -> tuple[Choices, Choices]:
    """Parts what a job file can set from what only sums up the offices' own settings."""
    rest = {key: chosen[key] for key in (FEWEST_LAYERS, PREDICTING) if key in chosen}
    return {key: value for key, value in chosen.items() if key not in rest}, rest


def with_choices(job: Job, chosen: Choices) -> Job:
    """Keys that the job sets stay as they are."""
    return filled(job, {key: value for key, value in chosen.items() if key in DERIVED})


def in_words(chosen: Choices, mode: str) -> dict[str, str]:
    words = {
        label: "/".join(map(str, value)) if isinstance(value, tuple) else str(value)
        for key, label in _LABELS.items()
        if (value := chosen.get(key)) is not None
    }
    if mode == "sync" and "lag" in words:  # the job keeps its own for a resume in async mode
        words["lag"] = "0"
    if "train.prose_length" in chosen:
        words["longest chat"] = str(chosen.get("train.sequence_length"))
    if FEWEST_LAYERS in chosen:
        words["client layers"] = f"{chosen[FEWEST_LAYERS]} to {words['client layers']}"
        words["window"] = f"up to {chosen.get('train.window')}"
    return words


def describe_choices(chosen: Choices, mode: str = "async") -> str:
    return ", ".join(f"{label} {value}" for label, value in in_words(chosen, mode).items())
