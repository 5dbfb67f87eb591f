"""The jobs that a comparison runs, derived from the user's one."""

from collections.abc import Iterable
from operator import attrgetter

from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import MOST_KEPT, Job, with_settings
from splitlap.job.choices import FEWEST_LAYERS, Choices, choices

KEEP_ALL = MOST_KEPT

# Two runs are comparable only with the same model, text, links, machines and length.
SHARED = (
    "seed",
    "model",
    "local",
    "train.sequence_length",
    "train.prose_length",
    "train.micro_batch",
    "train.epochs",
    "train.chat_epochs",
    "train.max_tokens",
    "train.max_seconds",
)
# Where the user leaves these unset, the mode that runs first chooses for both. Each mode gets the
# batch, window, rate and bits that suit it.
CHOSEN_ONCE = (
    "model.revision",
    "model.client_layers",
    "model.freezes_first",
    "model.lora_rank",
    "model.learns_a",
    "train.merge_every",
)


def is_shared(key: str) -> bool:
    return key in SHARED or key.partition(".")[0] in SHARED


def mode_jobs(job: Job, set_sync: Iterable[str], set_async: Iterable[str]) -> dict[str, Job]:
    """Sync is lockstep unless `set_sync` gives it a window."""
    keep = f"checkpoint.keep={KEEP_ALL}"
    jobs = {
        "sync": with_settings(job, ["train.window=1", *set_sync, "train.mode=sync", keep]),
        "async": with_settings(job, [*set_async, "train.mode=async", keep]),
    }
    for key in SHARED:
        if attrgetter(key)(jobs["sync"]) != attrgetter(key)(jobs["async"]):
            raise UserError(f"both modes must have the same {key} settings. Give them with --set.")
    return jobs


def chosen_for_both(jobs: Iterable[Job], first: Choices) -> Choices:
    """A key that the user set for one mode is not passed on to the other."""
    given = {key for job in jobs for key in choices(job)}
    if FEWEST_LAYERS in first:  # each office's own cut comes with its own window
        given.add("model.client_layers")
    return {key: first[key] for key in CHOSEN_ONCE if key in first and key not in given}


def at_equal_tokens(job: Job, sync_tokens: int) -> Job:
    """A limit in seconds would give the faster mode more text, unless sync has saved none."""
    if job.train.max_seconds is None or not sync_tokens:
        return job
    return replace(job, train=replace(job.train, max_seconds=None, max_tokens=sync_tokens))


def at_twice_the_tokens(job: Job, sync_tokens: int) -> Job:
    train = replace(job.train, epochs=2 * job.train.epochs, max_tokens=2 * sync_tokens)
    return replace(job, train=train)
