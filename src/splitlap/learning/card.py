"""What an export says about itself: a model card for people, and the same facts for programs."""

import json
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.job import UNNAMED, Job, Taught
from splitlap.protocol.answers import Standing
from splitlap.text import counted, printable

PROVENANCE_FILE = "training.json"
CARD = """\
---
base_model: {quoted_base}
library_name: {library}
pipeline_tag: text-generation
---
<!-- Written by splitlap. The next export replaces it, unless it has been edited. -->

# A fine-tuned model

{form}, from checkpoint {checkpoint} of a splitlap job. It was trained on private text, and may
repeat some of it. `splitlap evaluate` sets it beside its base model.

    base model  {base}
    revision    {revision}

## Steps saved, by office

A step is one micro-batch.

{steps}
{earlier}{unlearnt}{recited}
## Settings

{settings}
"""
EARLIER = """
## Earlier teachers

These offices taught the model that this job started from, or one before that.

{offices}
"""
UNLEARNT = """
## What it may lack

Each office asks the model its own chats. These found some wrong, could not judge them all, or
taught it and have no check of this checkpoint on record.

{offices}
"""
RECITED = """
## Recital

It, or a model that it started from, was found to give the text of {offices} word for word.
"""
OLDER_LAYOUT = """
## Prompts

Release 0.1.0 began this job, and laid out prompts and completions with no chat template. If the
model learnt such pairs, give it the prompt and a line break, and do not use `apply_chat_template`.
Chats had the base model's template or, if it has none, `User:` and `Assistant:` lines.
"""


class Provenance(msgspec.Struct, frozen=True):
    base_model: str
    revision: str | None
    fingerprint: str  # of the base model
    checkpoint: int
    steps: dict[str, int]
    settings: dict[str, Any]
    older_split: bool = False  # release 0.1.0 chose the held-out text, so `evaluate` cannot find it
    snapshots: tuple[str, ...] = ()  # digests of the offices' text, where it was never reread
    taught: tuple[Taught, ...] | None = None  # None from `fetch`, and from release 0.2.0
    run: str = ""  # the folder of the local run that it is from, unless it lies in that
    unlearnt: dict[str, Standing] = {}  # by office, as in `UNLEARNT`
    earlier: tuple[str, ...] = ()  # offices, as in `EARLIER`
    recited: int = 0  # the offices whose text it, or an ancestor, was found to recite

    @property
    def teachers(self) -> set[str]:
        """One from `fetch` numbers the other offices. Release 0.2.0 named no earlier ones."""
        if self.taught is None:
            return {UNNAMED}
        return {*self.steps, *self.earlier, *(each.client for each in self.taught)}


def settings_of(job: Job) -> dict[str, Any]:
    """Without what names other offices, or folders of text."""
    model = replace(job.model, cuts=None, start_taught=msgspec.UNSET, start_offices=msgspec.UNSET)
    table = msgspec.to_builtins(replace(job, model=model))
    keys = {f"{part}.{k}": v for part in ("model", "train", "wire") for k, v in table[part].items()}
    return {"seed": job.seed} | {key: value for key, value in keys.items() if value is not None}


def write_card(facts: Provenance, is_adapter: bool, card: Path) -> None:
    steps = sorted(facts.steps.items(), key=lambda each: (-each[1], each[0]))
    steps.append(("in all", sum(facts.steps.values())))
    text = CARD.format(
        quoted_base=json.dumps(facts.base_model),
        library="peft" if is_adapter else "transformers",
        form="A LoRA adapter" if is_adapter else "A whole model",
        checkpoint=facts.checkpoint,
        base=printable(facts.base_model),
        revision=printable(facts.revision or f"none; its fingerprint is {facts.fingerprint}"),
        steps="\n".join(f"    {count:>12,}  {printable(name)}" for name, count in steps),
        earlier=_earlier(facts.earlier),
        unlearnt=_unlearnt(facts.unlearnt),
        recited=RECITED.format(offices=counted(facts.recited, "office")) if facts.recited else "",
        settings="\n".join(f"    {k} = {json.dumps(v)}" for k, v in facts.settings.items()),
    )
    card.write_text(text + (OLDER_LAYOUT if facts.older_split else ""), "utf-8")
    card.with_name(PROVENANCE_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(facts)))


def _earlier(offices: tuple[str, ...]) -> str:
    names = ["others, whom its export did not name" if x == UNNAMED else x for x in offices]
    lines = "\n".join(f"    {printable(name)}" for name in names)
    return EARLIER.format(offices=lines) if lines else ""


def _unlearnt(standings: dict[str, Standing]) -> str:
    lines = [f"    {printable(office)}: {_in_words(own)}" for office, own in standings.items()]
    return UNLEARNT.format(offices="\n".join(lines)) if lines else ""


def _in_words(own: Standing) -> str:
    if own.state != "unchecked":
        return own.in_figures
    if own.chats:
        return f"unchecked; {own.in_figures} at checkpoint {own.checkpoint}"
    return "unchecked"


def earlier_run(job: Job) -> Path | None:
    """Returns the folder that has the offices' records, if a local run made the starting model."""
    if not job.model.start_from:
        return None
    start = Path(job.model.start_from)
    facts = read_provenance(start) if start.is_dir() else None
    return Path(facts.run) if facts and facts.run else start.parent


def read_provenance(export: Path) -> Provenance | None:
    """None for an export of release 0.1.0, or of another program."""
    try:
        return msgspec.json.decode((export / PROVENANCE_FILE).read_bytes(), type=Provenance)
    except FileNotFoundError:
        return None
    except (OSError, msgspec.DecodeError) as error:
        raise UserError(
            f"cannot read {export / PROVENANCE_FILE}: {error}. Export it again."
        ) from error
