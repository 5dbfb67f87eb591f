"""The adapter that a job goes on from: what fixes it, and how it fits another cut or rank."""

import logging
import math
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
from msgspec.structs import replace
from safetensors import SafetensorError, safe_open

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning import hub
from splitlap.learning.card import PROVENANCE_FILE, Provenance, read_provenance
from splitlap.learning.model_files import (
    ADAPTER_FILES,
    adapter_digest,
    fingerprint,
    has_digest,
    omits_processor_template,
)
from splitlap.protocol.removal import inherited

if TYPE_CHECKING:
    from torch import Tensor, nn

PEFT_PREFIX = "base_model.model."
MERGE = "Merge it, and give that as model.name"
WHOLE = "Save the whole adapter again, in the program that trained it"
TARGETING = ("target_modules", "exclude_modules", "layers_to_transform", "layers_pattern")
RECITING_START = (
    "This job starts from a model that recites an office's text, so its own model waits for "
    "`splitlap approve`."
)

_log = logging.getLogger(__name__)


class _Config(msgspec.Struct):
    r: Annotated[int, msgspec.Meta(ge=1, le=1024)]
    lora_alpha: float
    use_rslora: bool = False
    base_model_name_or_path: str | None = None
    revision: str | None = None
    # These say which tensors its file must have.
    target_modules: list[str] | str | None = None
    exclude_modules: list[str] | str | None = None
    layers_to_transform: list[int] | int | None = None
    layers_pattern: list[str] | str | None = None
    modules_to_save: list[str] | None = None
    # Each of these changes what the same tensors compute.
    alpha_pattern: dict[str, float] | None = None
    rank_pattern: dict[str, int] | None = None
    layer_replication: list[list[int]] | None = None
    alora_invocation_tokens: list[int] | None = None
    use_dora: bool = False
    lora_bias: bool = False
    target_parameters: list[str] | None = None
    trainable_token_indices: list[int] | dict[str, list[int]] | None = None
    init_lora_weights: bool | str = True

    @property
    def is_plain(self) -> bool:
        uneven = self.alpha_pattern or self.rank_pattern or self.layer_replication
        leaves_base = self.init_lora_weights in (True, False, "gaussian", "eva", "orthogonal")
        has_more = self.lora_bias or self.target_parameters or self.trainable_token_indices
        is_variant = self.alora_invocation_tokens or self.use_dora
        return leaves_base and not (uneven or has_more or is_variant)


def with_start(job: Job) -> Job:
    """Fixes the adapter by its digest. Unless the job names one, the base's commit is its own."""
    model = job.model
    if model.start_from is None:
        return job
    config = _config(folder := Path(model.start_from))
    if model.adapter != "lora":
        raise refusal(folder, 'is an adapter, and model.adapter is "full"', "Name a merged export")
    if (model.lora_rank or config.r) < config.r:
        raise refusal(folder, f"has rank {config.r}", "Raise model.lora_rank, or leave it out")
    facts = read_provenance(folder)
    if model.name in (config.base_model_name_or_path, facts and facts.base_model):
        model = replace(model, revision=model.revision or config.revision)
    model = replace(model, start_digest=adapter_digest(folder), start_rank=config.r)
    model = replace(model, start_is_export=facts is not None)
    if facts and facts.taught is not None:
        model = replace(model, start_taught=facts.taught)
    if job.train.text == "new" and model.start_taught is msgspec.UNSET:
        cause = 'does not say what it has learnt, which train.text = "new" needs'
        raise refusal(folder, cause, 'Write it again with `splitlap export`, or choose "all"')
    return replace(job, model=model)


def with_lineage(job: Job, base: Path) -> Job:
    """Notes the offices that taught its start, or its base if that is a merged export."""
    start = read_provenance(Path(job.model.start_from)) if job.model.start_from else None
    cards = [each for each in (base_card(job, base), start) if each]
    names = {name for each in cards for name in each.teachers}
    return inheriting(job, names, max((each.recited for each in cards), default=0))


def inheriting(job: Job, teachers: set[str], recited: int) -> Job:
    """Adds to a job's lineage, which only grows. What an ancestor recites, its heirs may too."""
    model = job.model
    if not teachers <= inherited(job):
        model = replace(
            model, start_offices=tuple(sorted({*teachers, *(model.start_offices or ())}))
        )
    if recited > (model.start_recited or 0):
        _log.warning(RECITING_START)
        model = replace(model, start_recited=recited)
    return replace(job, model=model)


def base_card(job: Job, base: Path) -> Provenance | None:
    """Only the operator fetches a hub's, since it names offices."""
    is_from_hub = base.parent.name == "snapshots" and not Path(job.model.name).is_absolute()
    if is_from_hub and not hub.cached(job.model.name, base.name, [PROVENANCE_FILE], listed=False):
        hub.download(job.model.name, base.name, [PROVENANCE_FILE])
    return read_provenance(base)


def job_fingerprint(job: Job, base: Path) -> str:
    """Names a new job's base, with the chat template that its starting export was taught."""
    facts = read_provenance(Path(job.model.start_from)) if job.model.start_from else None
    return fingerprint(base, omits_processor_template(facts.fingerprint if facts else "", base))


def require_same_base(start: Path, job: Job, base: Path) -> None:
    """Where nothing says whether the two are the same, only the shapes vouch for it."""
    theirs, ours = _config(start).base_model_name_or_path or job.model.name, job.model.name
    if provenance := read_provenance(start):
        differs = not has_digest(provenance.fingerprint, base)
    elif Path(theirs, "config.json").is_file():
        differs = not has_digest(fingerprint(base), Path(theirs))
    else:
        differs = theirs != ours and not (Path(theirs).is_absolute() or Path(ours).is_absolute())
    if differs:
        raise refusal(
            start, f"was trained on {theirs!r}", "Give that, at its revision, as the model"
        )


def put_start(start: Path, weights: dict[str, "Tensor"]) -> None:
    """Into a fresh adapter's tensors. Its further ranks keep B at zero, and so change nothing."""
    config = _config(start)
    rank = config.r
    scale = config.lora_alpha / (math.sqrt(rank) if config.use_rslora else rank)
    try:
        file = safe_open(start / ADAPTER_FILES[1], "pt")
    except (OSError, SafetensorError) as error:
        raise refusal(start, f"cannot be read ({error})", "Export it again") from error
    for key in file.keys():  # noqa: SIM118 (it is no dict)
        given, place = file.get_tensor(key).float(), weights.get(key.removeprefix(PEFT_PREFIX))
        is_a = key.endswith("lora_A.weight")
        if place is None:
            cure = f"{MERGE}, unless it is only model.lora_targets that leaves this out"
            raise refusal(start, f"has a tensor that this job does not train ({key})", cure)
        place = first_ranks(key, place, rank)
        if place.shape != given.shape:
            raise refusal(start, f"has a tensor that does not fit ({key})", "Give its base model")
        if not given.isfinite().all():
            raise refusal(start, f"has numbers that are not finite ({key})", "Give a sound one")
        place.copy_(given if is_a else scale * given)


def first_ranks(name: str, matrix: "Tensor", rank: int) -> "Tensor":
    """The part of an A or a B that an adapter of a lower rank takes up."""
    return matrix[:rank] if name.endswith("lora_A.weight") else matrix[:, :rank]


def require_complete(start: Path, model: "nn.Module") -> None:
    """peft would make up, with only a warning, whatever the config names and the file lacks."""
    from peft import LoraConfig
    from peft.tuners.tuners_utils import check_target_module_exists
    from torch import nn
    from transformers.pytorch_utils import Conv1D

    config = _config(start)
    with safe_open(start / ADAPTER_FILES[1], "pt") as file:
        stored = {key.removeprefix(PEFT_PREFIX) for key in file.keys()}  # noqa: SIM118
    targets = LoraConfig()  # its constructor refuses mixtures of these that peft has saved
    vars(targets).update({key: getattr(config, key) for key in TARGETING})
    promised = {key.rpartition(".lora_")[0] for key in stored}
    for name, module in model.named_modules():
        if any(name.endswith(each) for each in config.modules_to_save or ()):
            raise refusal(start, f"lacks {name}, which its config says that it saved", WHOLE)
        is_matrix = isinstance(module, nn.Linear | nn.Embedding | Conv1D)
        if is_matrix and config.target_modules and check_target_module_exists(targets, name):
            promised.add(name)
    pairs = {f"{name}.lora_{half}.weight" for name in promised for half in "AB"}
    if not stored or pairs - stored:
        lacking = min(pairs - stored, default="any tensor")
        raise refusal(start, f"lacks {lacking}, which its config calls for", WHOLE)


def _config(folder: Path) -> _Config:
    try:
        (folder / ADAPTER_FILES[1]).open("rb").close()
        config = msgspec.json.decode((folder / ADAPTER_FILES[0]).read_bytes(), type=_Config)
    except (OSError, msgspec.DecodeError) as error:
        cure = "Give a folder that `splitlap export` wrote. A whole model goes in model.name"
        raise refusal(folder, f"is not a LoRA adapter ({error})", cure) from error
    if not config.is_plain:
        raise refusal(folder, "is not plain LoRA", MERGE)
    return config


def refusal(folder: Path, cause: str, cure: str) -> UserError:
    return UserError(f"model.start_from: {folder} {cause}. {cure}.")
