"""Puts the same questions to an export and to its base model, in stock transformers and fp32."""

import gc
import math
import sys
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from itertools import islice
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory
from typing import Any, Generic, NamedTuple, Never, TypeVar

import msgspec
import torch
from msgspec import Struct
from tqdm import tqdm

from splitlap.errors import UserError
from splitlap.job import SEQUENCE_LENGTH, Job, Model, Train
from splitlap.learning import stock
from splitlap.learning.recital import Sample
from splitlap.learning.threads import executor, use_cores
from splitlap.learning.tokenizer import ModelTokenizer
from splitlap.operator.evaluate import bare_pairs, gain, recall, split
from splitlap.operator.evaluate.instructions import ANSWER_TOKENS, instructions
from splitlap.operator.evaluate.models import Compared, open_export, open_rival
from splitlap.operator.evaluate.prompts import PROMPT_ANSWER_TOKENS, Prompt, read_prompts
from splitlap.operator.evaluate.quick import continuations, quicken
from splitlap.operator.pages import require_own_report
from splitlap.protocol.intervals import wilson
from splitlap.protocol.recital import RECITED_BATCHES, recites
from splitlap.records.dataset import (
    Options,
    Snapshot,
    held_out_batch,
    older_choices,
    open_snapshot,
    other_batch,
)
from splitlap.records.documents import PSEUDONYMS, Privacy
from splitlap.server.gpu import require_gpu

RESULTS_FILE, REPORT_FILE = "evaluation.json", "report.html"
TOKENS = 2**15

T = TypeVar("T")


@dataclass(frozen=True)
class Request:
    model: Path
    data: Path
    out: Path
    prompts: Path | None = None
    system: str = ""
    base: Path | None = None
    tokens: int = TOKENS
    privacy: Privacy = PSEUDONYMS  # only says how names are found: the text is read as written
    columns: tuple[str, ...] = ()
    against: Path | None = None  # another export, in the base model's place
    device: str = "cpu"


class Both(Struct, Generic[T], frozen=True):
    base: T
    tuned: T


class Loss(Both[float], frozen=True):
    tokens: int
    documents: int
    gain_interval: tuple[float, float] | None  # None if the text is too little to tell


class Answers(Both[str], frozen=True):
    prompt: str


class Checked(Answers, frozen=True):
    answer: str | None  # that was expected
    right: Both[bool] | None


class Accuracy(Both[float], frozen=True):
    """The share of the expected answers that each model gives."""

    answers: int
    intervals: Both[tuple[float, float]]


class Followed(Answers, frozen=True):
    kind: str
    followed: Both[bool]


class Completed(Both[bool], frozen=True):
    before: str
    text: str
    kind: str
    held_out: bool


class Recall(Both[int], frozen=True):
    """Counts distinct names or passages. For passages, `tried` is in sequences."""

    tried: int
    completed: list[Completed]


class Instructions(Both[int], frozen=True):
    kept: float | None  # the export's count over the base model's
    answers: list[Followed]


class Evaluation(Struct, frozen=True):
    model: str
    base_model: str
    data: str
    files: str  # what was read and skipped
    held_out_loss: Loss | None
    other_loss: Loss
    prompts: list[Checked]
    instructions: Instructions
    names: Recall
    passages: Recall
    used_detector: bool
    accuracy: Accuracy | None  # None unless a prompt has an expected answer
    against: str | None  # the export that every `base` is of, unless that is the base model
    recites: bool = False  # by the rule that keeps a job's model back
    recited_offices: int = 0  # by its job, which tried the text as it was taught, with pseudonyms


class _Results(NamedTuple):
    readings: list[recall.Reading]  # of the sequences, and then of the sample for recital
    instructions: list[str]
    prompts: list[str]


def rival_of(against: object) -> str:
    """Names what the export is compared with."""
    return "other export" if against else "base model"


def evaluate(request: Request, say: Callable[[str], object] = lambda _: None) -> Evaluation:
    if request.out.resolve().is_relative_to(request.data.resolve()):
        raise UserError(f"{request.out} is among the files, so it would be learnt. Choose another.")
    require_own_report(request.out / RESULTS_FILE, "other_loss", REPORT_FILE)
    if request.device != "cpu":
        require_gpu()
    export, base, name = open_export(request.model, request.base)
    other = base
    if request.against:
        other = open_rival(request.against, export, base, bool(request.base))
    facts, tokenizer, longest = export.facts, export.tokenizer, min(export.longest, other.longest)
    prompts = read_prompts(request.prompts, request.system, tokenizer, longest)
    settings = facts.settings if facts else {}
    length = min(settings.get("train.sequence_length") or SEQUENCE_LENGTH, longest)
    train = Train(sequence_length=length, prose_length=settings.get("train.prose_length"))
    job = Job(Model(name), train=train, seed=settings.get("seed", 1))
    try:
        request.out.mkdir(0o700, parents=True, exist_ok=True)
        scratch = TemporaryDirectory(prefix=".evaluate-", dir=request.out)
    except OSError as error:
        raise UserError(
            f"cannot write to {request.out}: {error.strerror}. Choose another."
        ) from error

    bare = None
    with scratch:
        say("Reading the files, and finding their names.")
        if facts is None or facts.older_split:
            with stock.quiet():
                bare = bare_pairs.tokenizer_if_better(
                    tokenizer,
                    partial(export.load, request.device),
                    request.data,
                    request.columns,
                    job,
                    Path(scratch.name),
                    request.privacy.exclude,
                )
            gc.collect()
        taught = bare or tokenizer
        read = partial(open_snapshot, request.data, Path(scratch.name), taught.folder, job)
        options = partial(Options, privacy=request.privacy.with_names, columns=request.columns)
        folder = request.data, request.columns, request.privacy, Path(scratch.name)

        def is_known(own: Snapshot) -> bool:
            tuned = (each for each in (export, other) if each is not base)
            return all(split.is_an_offices(own, each.facts, base.folder, *folder) for each in tuned)

        knows_split = is_known(snapshot := read(options()))
        for choice in older_choices(snapshot.digest):
            if not knows_split:
                knows_split = is_known(snapshot := read(options(choice=choice)))
        sequences = _sample(snapshot, request.tokens, taught, knows_split)
        if all(each.held_out for each in sequences):
            raise UserError(
                f"{request.data} has only feedback, whose scores are in the job's `status`. Give a "
                "folder that also has notes or chats."
            )
        names = recall.find_names(sequences, taught, request.privacy, Path(scratch.name))
        batch = settings.get("train.micro_batch") or 1
        prose = [
            recall.Sequence(row, False, taught)
            for rows, opens, owners in islice(snapshot.own_prose(), RECITED_BATCHES * batch)
            for row in recall.each_chat(rows, owners, opens)
        ]

    asked = (
        [tokenizer.asking(each.prompt, request.system) for each in instructions()],
        [taught.asking(each.text, request.system) for each in prompts],
    )

    def results(model: Compared, label: str) -> _Results:
        say(f"Asking the {label}.")
        return _ask(
            quicken(model.load(request.device)),
            f"The {label}",
            sequences + prose,
            asked,
            tokenizer,
            longest,
        )

    with stock.quiet():
        tuned = results(export, "export")  # first, since it is the likelier to be damaged
        gc.collect()  # an office has room for one model
        both = Both(results(other, rival_of(request.against)), tuned)
    answers = list(map(_answers, prompts, both.base.prompts, tuned.prompts))
    notes = ([bare_pairs.NOTE] if bare else []) + ([] if knows_split else [split.NOTE])
    if not knows_split:
        say(split.NOTE)
    passes = settings.get("train.epochs", RECITED_BATCHES) + ("model.start_digest" in settings)
    sample = Sample(taught.backend.id_to_token, snapshot.has_elsewhere, passes)
    loss = partial(_loss, both, sequences, snapshot.lots)
    return Evaluation(
        model=str(request.model),
        base_model=name,
        data=str(request.data),
        files="\n".join(snapshot.report.lines(most_names=10) + notes),
        held_out_loss=loss(True) if snapshot.held_out and knows_split else None,
        other_loss=loss(False),
        prompts=answers,
        instructions=_instructions(both),
        names=_names(both, sequences, names),
        passages=_passages(both, sequences),
        used_detector=not request.privacy.keep_names,
        accuracy=_accuracy([each.right for each in answers if each.right]),
        against=str(request.against) if request.against else None,
        recites=_recites(both, prose, sample, batch),
        recited_offices=facts.recited if facts else 0,
    )


def _ask(
    model: Any,
    label: str,
    sequences: list[recall.Sequence],
    asked: tuple[list[list[int]], list[list[int]]],
    tokenizer: ModelTokenizer,
    longest: int,
) -> _Results:
    """Has one model read the sequences, and answer the instructions and the user's prompts."""

    def answers(questions: list[list[int]], most: int, kind: str) -> list[str]:
        most = max(1, min(most, longest - max(map(len, questions), default=0)))
        with _progress(f"{label} answers", len(questions), kind) as bar:
            written = continuations(model, questions, most, tokenizer.stops, bar.update)
        return [
            tokenizer.stock.decode([x for x in ids if x not in tokenizer.stops]).strip()
            + " […]" * (ids[-1] not in tokenizer.stops)
            for ids in written
        ]

    readings, cores = [], torch.get_num_threads()
    threads = 2 - cores % 2  # two passes side by side wait less for each other than one on all
    with (
        _progress(f"{label} reads", sum(len(x.inputs) for x in sequences), "tokens") as bar,
        executor("read", cores // threads, threads) as pool,
    ):
        for reading in pool.map(partial(recall.read, model), sequences):
            readings.append(reading)
            bar.update(len(reading.guessed) - 1)
    use_cores(cores)
    general = answers(asked[0], ANSWER_TOKENS, "instructions")
    return _Results(readings, general, answers(asked[1], PROMPT_ANSWER_TOKENS, "prompts"))


def _progress(step: str, total: int, unit: str) -> "tqdm[Never]":
    seconds = 0.5 if sys.stderr.isatty() else 10  # a log needs few lines
    return tqdm(desc=step, total=total, unit=f" {unit}", mininterval=seconds, disable=not total)


def _sample(
    snapshot: Snapshot, tokens: int, tokenizer: ModelTokenizer, knows_split: bool
) -> list[recall.Sequence]:
    """Both parts are shuffled, so their first sequences are a fair sample."""
    most = math.ceil(tokens / snapshot.recipe.sequence_length)
    held, others = (range(min(most, count)) for count in (snapshot.held_out, snapshot.per_epoch))
    unseen = [held_out_batch(snapshot, at) for at in held]
    seen = [other_batch(snapshot, at) for at in others]
    return [
        recall.Sequence(row, is_held, tokenizer)
        for batches, is_held in ((unseen, knows_split), (seen, False))
        for batch, opens, owners, _ in batches
        for row in recall.each_chat(batch, owners, opens)
    ]


def _loss(
    both: Both[_Results], sequences: list[recall.Sequence], lots: list[bytes], held_out: bool
) -> Loss:
    chosen = [at for at, each in enumerate(sequences) if each.held_out == held_out]
    documents = [document for at in chosen for document in sequences[at].documents]
    base, tuned = (
        [loss for at in chosen for loss in x.readings[at].losses] for x in (both.base, both.tuned)
    )
    numbers = {lot: at for at, lot in enumerate(lots)}
    families = [numbers[lots[document - 1]] for document in documents]
    interval = gain.interval([old - new for old, new in zip(base, tuned, strict=True)], families)
    return Loss(fmean(base), fmean(tuned), len(documents), len(set(documents)), interval)


def _answers(prompt: Prompt, base: str, tuned: str) -> Checked:
    right = Both(prompt.is_answered_by(base), prompt.is_answered_by(tuned))
    return Checked(base, tuned, prompt.text, prompt.answer, right if prompt.answer else None)


def _accuracy(marks: list[Both[bool]]) -> Accuracy | None:
    if not marks:
        return None
    base, tuned, count = fmean(x.base for x in marks), fmean(x.tuned for x in marks), len(marks)
    return Accuracy(base, tuned, count, Both(wilson(base, count), wilson(tuned, count)))


def _instructions(both: Both[_Results]) -> Instructions:
    answers = [
        Followed(base, tuned, x.prompt, x.kind, Both(x.is_followed(base), x.is_followed(tuned)))
        for x, base, tuned in zip(
            instructions(), both.base.instructions, both.tuned.instructions, strict=True
        )
    ]
    base, tuned = sum(x.followed.base for x in answers), sum(x.followed.tuned for x in answers)
    return Instructions(base, tuned, tuned / base if base else None, answers)


def _names(
    both: Both[_Results], sequences: list[recall.Sequence], names: list[recall.Name]
) -> Recall:
    found: dict[str, Completed] = {}
    for name in names:
        at, sequence = name.sequence, sequences[name.sequence]
        base, tuned = (all(x.readings[at].guessed[name.tokens]) for x in (both.base, both.tuned))
        new = Completed(
            base, tuned, sequence.before(name.tokens.start), name.text, name.kind, sequence.held_out
        )
        if base or tuned:
            old = found.get(name.text, new)
            shown = old if old.tuned else new
            found[name.text] = msgspec.structs.replace(shown, base=base or old.base)
    completed = sorted(found.values(), key=lambda each: (each.base, each.text))
    base_count, tuned_count = sum(x.base for x in completed), sum(x.tuned for x in completed)
    return Recall(base_count, tuned_count, len({name.text for name in names}), completed)


def _recites(
    both: Both[_Results], prose: list[recall.Sequence], sample: Sample, batch: int
) -> bool:
    """Draws the job's sample, in micro-batches of so many sequences."""
    tuned, base = (x.readings[len(x.readings) - len(prose) :] for x in (both.tuned, both.base))
    drawn = 0
    while drawn < len(prose) and sample.wants_more:
        sample.add(map(recall.guessed, prose[drawn : drawn + batch], tuned[drawn:]))
        drawn += batch
    sample.add_base(map(recall.loss_by_token, prose[:drawn], base))
    return recites(sample.counts())


def _passages(both: Both[_Results], sequences: list[recall.Sequence]) -> Recall:
    completed, by_base = {}, set[str]()
    for at, sequence in enumerate(sequences):
        base, tuned = (
            dict(recall.passages(sequence, x.readings[at])) for x in (both.base, both.tuned)
        )
        by_base.update(base.values())
        for first, text in tuned.items():
            known = any(text in each for each in base.values())
            completed[text] = Completed(
                known, True, sequence.before(first), text, "passage", sequence.held_out
            )
    longest = sorted(completed.values(), key=lambda each: (each.base, -len(each.text)))
    return Recall(len(by_base), len(longest), len(sequences), longest)
