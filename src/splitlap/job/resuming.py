"""What a job that has begun keeps, and which of its keys may change."""

from operator import attrgetter

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job.keys import (
    DERIVED,
    FORMER_SEQUENCE_LENGTH,
    LEAST_BUDGET_MIB,
    SEQUENCE_LENGTH,
    WINDOW,
    Job,
    Server,
    filled,
    is_unset,
)

FIXED = (
    *("seed", "model.client_layers", "model.adapter", "model.lora_rank"),
    *("model.name", "model.lora_targets", "model.cuts", "model.learns_a"),
    *("model.freezes_first", "model.start_from", "model.start_digest", "model.start_rank"),
    *("train.sequence_length", "train.prose_length", "train.micro_batch", "train.chat_epochs"),
    *("train.optimizer", "train.correction", "model.cover", "train.text"),
    *("train.replay",),
)


def continued(saved: Job, new: Job) -> Job:
    """`new`, for a job that began as `saved`: a derived key that it leaves out keeps its value."""
    require_resumable(saved, new)
    new = _without_lower_cover(saved, new)
    kept = {key: attrgetter(key)(saved) for key in DERIVED}
    if new.train.mode != saved.train.mode:  # a window that was derived for overlap ends lockstep
        # A window of more than a batch may be too long for a short job: see `recipe._window`.
        safe = min(WINDOW, max(2, saved.train.batch or WINDOW), saved.model.widest_window)
        kept["train.window"] = safe if new.train.mode == "async" else None
    model = replace(new.model, start_is_export=saved.model.start_is_export)
    model = replace(model, start_offices=saved.model.start_offices)
    model = replace(model, start_recited=saved.model.start_recited)
    model = replace(model, start_taught=saved.model.start_taught, start_text=saved.model.start_text)
    return filled(replace(keeping_replay(saved, new), model=model), kept)


def require_resumable(saved: Job, new: Job) -> None:
    """Refuses a change to what the saved weights and the ledger's indices depend on."""
    new = _without_lower_cover(saved, new)
    if saved.model.cover is msgspec.UNSET:  # it began before the end of an upgrade from 0.4.0
        saved = replace(saved, model=replace(saved.model, cover=new.model.cover))
    for key in FIXED:
        before, after = attrgetter(key)(saved), attrgetter(key)(new)
        if not is_unset(new, key) and after not in (before, msgspec.UNSET):
            was = "unset" if before is msgspec.UNSET else repr(before)
            raise UserError(
                f"{key} was {was} when this job began and cannot become {after!r}. "
                "Change it back, or start a new job."
            )


def keeping_budget(saved: Job, new: Job) -> Job:
    """A job that began with the former fixed default for `server.memory_mib` keeps it."""
    was_default = (saved.server, new.server) == (Server(LEAST_BUDGET_MIB), Server())
    return replace(new, server=saved.server) if was_default else new


def keeping_replay(saved: Job, new: Job) -> Job:
    """A job that leaves `train.replay` out keeps the share that it began with."""
    if new.train.replay is not msgspec.UNSET:
        return new
    return replace(new, train=replace(new.train, replay=saved.train.replay))


def keeping_length(saved: Job, new: Job) -> Job:
    """A job that began at the former default length keeps it under today's."""
    lengths = saved.train.sequence_length, new.train.sequence_length
    if lengths != (FORMER_SEQUENCE_LENGTH, SEQUENCE_LENGTH):
        return new
    return replace(new, train=replace(new.train, sequence_length=FORMER_SEQUENCE_LENGTH))


def _without_lower_cover(saved: Job, new: Job) -> Job:
    """A cover that is too low has no effect at a job's start, and so none later."""
    had, asked = saved.model.cover, new.model.cover
    if had is msgspec.UNSET or asked is msgspec.UNSET or asked >= had:
        return new
    return replace(new, model=replace(new.model, cover=had))
