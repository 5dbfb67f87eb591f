"""Puts the same questions to an export and to its base model, in stock transformers and fp32."""

import gc
import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec
import torch
from msgspec import Struct
from peft import PeftConfig, PeftModel
from transformers import AutoConfig

from splitlap.errors import UserError
from splitlap.job import SEQUENCE_LENGTH, Job, Model, Train
from splitlap.learning import stock
from splitlap.learning.answering import continuations
from splitlap.learning.base import auto_class
from splitlap.learning.card import Provenance, read_provenance
from splitlap.learning.model_files import is_model, require_whole, resolve_model
from splitlap.learning.tokenizer import ModelTokenizer, Refused, is_assistant
from splitlap.operator.evaluate import bare_pairs, gain, recall, split
from splitlap.operator.evaluate.instructions import ANSWER_TOKENS, instructions
from splitlap.operator.pages import require_own_report
from splitlap.records.pseudonyms.options import PSEUDONYMS, Privacy
from splitlap.records.snapshot import Snapshot, open_snapshot

RESULTS_FILE, REPORT_FILE = "evaluation.json", "report.html"
TOKENS = 2**15
PROMPT_ANSWER_TOKENS = 200
MOST_PROMPTS = 500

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


class Both(Struct, Generic[T], frozen=True):
    base: T
    tuned: T


class Loss(Both[float], frozen=True):
    tokens: int
    documents: int
    gain_interval: tuple[float, float] | None  # None if the text is too little to tell


class Answers(Both[str], frozen=True):
    prompt: str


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
    prompts: list[Answers]
    instructions: Instructions
    names: Recall
    passages: Recall
    used_detector: bool


class _Results(NamedTuple):
    readings: list[recall.Reading]
    instructions: list[str]
    prompts: list[str]


def evaluate(request: Request, say: Callable[[str], object] = lambda _: None) -> Evaluation:
    if request.out.resolve().is_relative_to(request.data.resolve()):
        raise UserError(f"{request.out} is among the files, so it would be learnt. Choose another.")
    require_own_report(request.out / RESULTS_FILE, "other_loss", REPORT_FILE)
    is_adapter, facts = _is_adapter(request.model), read_provenance(request.model)
    name, base = _base_of(request, is_adapter, facts)
    # An export of release 0.1.0 may lack its base model's template.
    words = request.model if facts or is_assistant(request.model) else base
    tokenizer, longest = ModelTokenizer(words), _longest(base)
    room = longest - _system_tokens(request.system, tokenizer, longest)
    prompts = _read_prompts(request.prompts, tokenizer, room) if request.prompts else []
    settings = facts.settings if facts else {}
    length = min(settings.get("train.sequence_length") or SEQUENCE_LENGTH, longest)
    train = Train(sequence_length=length, prose_length=settings.get("train.prose_length"))
    job = Job(Model(name), train=train)
    try:
        request.out.mkdir(0o700, parents=True, exist_ok=True)
        scratch = TemporaryDirectory(prefix=".evaluate-", dir=request.out)
    except OSError as error:
        raise UserError(
            f"cannot write to {request.out}: {error.strerror}. Choose another."
        ) from error

    def load_export() -> Any:
        return _load(base, request.model) if is_adapter else _load(request.model)

    bare = None
    with scratch:
        say("Reading the files, and finding their names.")
        if facts is None or facts.older_split:
            with stock.quiet():
                bare = bare_pairs.tokenizer_if_better(
                    tokenizer,
                    load_export,
                    request.data,
                    request.columns,
                    job,
                    Path(scratch.name),
                    request.privacy.exclude,
                )
            gc.collect()
        taught = bare or tokenizer
        snapshot = open_snapshot(
            request.data,
            Path(scratch.name),
            taught.folder,
            job,
            privacy=request.privacy.with_names,
            columns=request.columns,
        )
        knows_split = split.is_an_offices(
            snapshot,
            facts,
            base,
            request.data,
            request.columns,
            request.privacy,
            Path(scratch.name),
        )
        sequences = _sample(snapshot, request.tokens, taught, knows_split)
        names = recall.find_names(sequences, taught, request.privacy, Path(scratch.name))

    def results(model: Any) -> _Results:
        def answers(questions: list[str], most: int, layout: ModelTokenizer) -> list[str]:
            asked = [layout.asking(question, request.system) for question in questions]
            most = max(1, min(most, longest - max(map(len, asked), default=0)))
            written = continuations(model, asked, most, tokenizer.stops)
            return [
                tokenizer.stock.decode([x for x in ids if x not in tokenizer.stops]).strip()
                + " […]" * (ids[-1] not in tokenizer.stops)
                for ids in written
            ]

        readings = [recall.read(model, each) for each in sequences]
        general = answers([each.prompt for each in instructions()], ANSWER_TOKENS, tokenizer)
        return _Results(readings, general, answers(prompts, PROMPT_ANSWER_TOKENS, taught))

    with stock.quiet():
        say("Asking the export.")  # first, since it is the likelier to be damaged
        tuned = results(load_export())
        gc.collect()  # an office has room for one model
        say("Asking the base model.")
        both = Both(results(_load(base)), tuned)
    notes = [bare_pairs.NOTE] * bool(bare) + [split.NOTE] * (not knows_split)
    if not knows_split:
        say(split.NOTE)
    loss = partial(_loss, both, sequences, snapshot.lots)
    return Evaluation(
        model=str(request.model),
        base_model=name,
        data=str(request.data),
        files="\n".join(snapshot.report.lines(most_names=10) + notes),
        held_out_loss=loss(True) if snapshot.held_out and knows_split else None,
        other_loss=loss(False),
        prompts=list(map(Answers, both.base.prompts, tuned.prompts, prompts)),
        instructions=_instructions(both),
        names=_names(both, sequences, names),
        passages=_passages(both, sequences),
        used_detector=not request.privacy.keep_names,
    )


def _is_adapter(model: Path) -> bool:
    if not any((model / file).is_file() for file in ("adapter_config.json", "config.json")):
        raise UserError(f"{model} holds no model. Give the folder that `export` or `fetch` wrote.")
    return (model / "adapter_config.json").is_file()


def _base_of(request: Request, is_adapter: bool, facts: Provenance | None) -> tuple[str, Path]:
    if request.base:
        name, revision = str(request.base), None
    elif facts:
        name, revision = facts.base_model, facts.revision
    elif is_adapter:
        config = _reading(request.model, lambda: PeftConfig.from_pretrained(str(request.model)))
        name, revision = config.base_model_name_or_path, config.revision
    else:
        name = ""
    if not name or ((request.base or Path(name).is_absolute()) and not Path(name).is_dir()):
        raise UserError(
            f"the base model of {request.model} is {f'not at {name}' if name else 'not named'}. "
            "Give its folder with --base."
        )
    folder = resolve_model(name, revision)
    require_whole(folder)
    if facts and not is_model(facts.fingerprint, folder):
        raise UserError(
            f"{name} is not the model that {request.model} was trained from. Give that with --base."
        )
    return name, folder


def _longest(base: Path) -> int:
    return int(getattr(_config(base).get_text_config(), "max_position_embeddings", None) or 2**17)


def _config(folder: Path) -> Any:
    return _reading(folder, lambda: AutoConfig.from_pretrained(folder, trust_remote_code=False))


def _load(folder: Path, adapter: Path | None = None) -> Any:
    options: dict[str, Any] = {"dtype": torch.float32, "trust_remote_code": False}
    options |= {"use_safetensors": True, "local_files_only": True}
    loader = auto_class(_config(folder))
    model = _reading(folder, lambda: loader.from_pretrained(folder, **options))
    if adapter is None:
        return model.eval()
    if not (adapter / "adapter_model.safetensors").is_file():  # or peft would ask the hub for it
        raise UserError(f"{adapter} has no adapter_model.safetensors. Copy the whole export again.")
    return _reading(adapter, lambda: PeftModel.from_pretrained(model, adapter).merge_and_unload())


def _reading(folder: Path, load: Callable[[], Any]) -> Any:
    try:
        return load()
    except Exception as error:  # several libraries, each with its own ways to fail
        cause = " ".join(str(error).split())[:200]
        raise UserError(
            f"cannot load the model in {folder}: {cause}. Copy it again, or check --base."
        ) from error


def _read_prompts(file: Path, tokenizer: ModelTokenizer, longest: int) -> list[str]:
    try:
        lines = file.read_text("utf-8-sig").split("\n")
    except (OSError, UnicodeDecodeError) as error:
        raise UserError(f"cannot read --prompts {file}: {error}. Give UTF-8 text.") from error
    prompts = []
    for number, line in enumerate(map(str.strip, lines), 1):
        if not line:
            continue
        place, prompt = f"line {number} of {file}", line
        if file.suffix.lower() == ".jsonl":
            try:
                prompt = msgspec.json.decode(line, type=_Prompt).prompt
            except msgspec.DecodeError as error:
                raise UserError(f'{place} is not {{"prompt": "..."}}. Correct it.') from error
        _require_askable(prompt, place, tokenizer, longest)
        prompts.append(prompt)
    if not 0 < len(prompts) <= MOST_PROMPTS:
        raise UserError(f"{file} has {len(prompts):,} prompts. Give 1 to {MOST_PROMPTS}.")
    return prompts


def _system_tokens(system: str, tokenizer: ModelTokenizer, longest: int) -> int:
    if system:
        _require_askable(system, "--system", tokenizer, longest)
    try:
        return len(tokenizer.asking("?", system)) - len(tokenizer.asking("?"))
    except Refused as error:
        raise UserError(
            "this model's template takes no system prompt. Leave --system out."
        ) from error


def _require_askable(text: str, place: str, tokenizer: ModelTokenizer, longest: int) -> None:
    if control := next((each for each in tokenizer.controls if each in text), None):
        raise UserError(f"{place} quotes the model's control token {control}. Remove it.")
    if len(tokenizer.asking(text)) + PROMPT_ANSWER_TOKENS > longest:
        raise UserError(f"{place} leaves the model no room to answer. Shorten it.")


class _Prompt(Struct):
    prompt: str


def _sample(
    snapshot: Snapshot, tokens: int, tokenizer: ModelTokenizer, knows_split: bool
) -> list[recall.Sequence]:
    """Both parts are shuffled, so their first sequences are a fair sample."""
    most = math.ceil(tokens / snapshot.recipe.sequence_length)
    held, others = (range(min(most, count)) for count in (snapshot.held_out, snapshot.per_epoch))
    unseen = [
        (snapshot.held_out_batch(at), snapshot.held_out_owners(at), snapshot.held_out_opens(at))
        for at in held
    ]
    seen = [(snapshot.batch(0, at), snapshot.owners(0, at), snapshot.opens(0, at)) for at in others]
    return [
        recall.Sequence(row, is_held, tokenizer)
        for batches, is_held in ((unseen, knows_split), (seen, False))
        for batch in batches
        for row in recall.each_chat(*batch)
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
