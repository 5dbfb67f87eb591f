"""Text and models that scenarios make for themselves, once for each folder."""

import fcntl
import shutil
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import islice
from pathlib import Path
from statistics import NormalDist

import msgspec
import numpy as np

from benchmarks.bench import Bench, path_setting
from splitlap.job import Job, with_settings
from splitlap.records.folder import read_documents
from splitlap.records.report import Report
from splitlap.storage.files import write_file

PIECE_CHARACTERS = 1000
SMALL_PHI = dict(hidden_size=128, intermediate_size=512, num_hidden_layers=3, num_attention_heads=2)
RANDOM_SHAPES = {"random": {}, "random-small": SMALL_PHI}  # by model.name; the first is phi-1_5's


def made(path: Path, make: Callable[[Path], None]) -> Path:
    """Calls `make` unless `path` exists. Several commands may ask at once."""
    with path.with_name(f"{path.name}.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not path.exists():
            draft = path.with_name(f"draft-{path.name}")
            shutil.rmtree(draft, ignore_errors=True)
            make(draft)
            draft.rename(path)
    return path


def texts(corpus: Path) -> Iterator[str]:
    return read_documents(corpus, Report(), lambda document: document.text)


def write_texts(path: Path, documents: Iterable[str]) -> None:
    write_file(path, msgspec.json.Encoder().encode_lines({"text": text} for text in documents))


def equal_data(bench: Bench, characters: int | None = None) -> str:
    """The setting for a corpus in short pieces, which can be dealt evenly to many clients.

    Held-out pieces then have neighbours in training, so it is for timing only.
    """
    pieces = (
        text[start : start + PIECE_CHARACTERS]
        for text in texts(bench.request.corpus)
        for start in range(0, len(text), PIECE_CHARACTERS)
    )
    wanted = islice(pieces, characters and characters // PIECE_CHARACTERS)
    path = bench.request.out / f"pieces-{characters or 'all'}.jsonl"
    return path_setting("local.data", made(path, lambda draft: write_texts(draft, wanted)))


def builtin_model(bench: Bench) -> str:
    """The setting for a random transformer of 4 layers and width 128."""

    def write(draft: Path) -> None:
        from splitlap.learning.builtin import write_builtin_model  # seconds of imports

        write_builtin_model(draft, layers=4, width=128)

    return path_setting("model.name", made(bench.request.out / "builtin-model", write))


def use_random_weights_if_asked(bench: Bench) -> None:
    """`--set model.name=random` stands for phi-1_5's shape, where only speed matters."""
    bench.job = with_random_weights(bench.job, bench.request.corpus, bench.request.out)


def with_random_weights(job: Job, corpus: Path, folder: Path) -> Job:
    """Writes the random model that the job names, if it names one, into `folder`."""
    if (shape := RANDOM_SHAPES.get(job.model.name)) is None:
        return job
    model = made(folder / job.model.name, partial(write_random_phi, corpus, **shape))
    return with_settings(job, [path_setting("model.name", model)])


def write_random_phi(corpus: Path, out: Path, **shape: int) -> None:
    """Writes the same bytes on any processor, so that no machine need be sent them.

    The model knows how common each token is, or a server would check every trip as one-sided.
    """
    import torch  # seconds of imports
    from transformers import AutoModelForCausalLM, PhiConfig

    from splitlap.learning.builtin import byte_tokenizer

    tokenizer = byte_tokenizer()
    end = tokenizer.eos_token_id
    config = PhiConfig(bos_token_id=end, eos_token_id=end, **shape)  # by default phi-1.5's
    with torch.device("meta"):
        model = AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    # Integers pick quantiles, since torch's normal draws round differently on each instruction set.
    quantiles = torch.tensor(NormalDist(0, config.initializer_range).quantiles(257)).bfloat16()
    draws = np.random.default_rng(0)
    for name, weights in model.to_empty(device="cpu").named_parameters():
        if weights.dim() == 2:
            weights.data = quantiles[torch.from_numpy(draws.integers(256, size=weights.shape))]
        else:
            weights.data.fill_(name.endswith("weight"))
    ids = torch.tensor(tokenizer("".join(islice(texts(corpus), 100)), verbose=False).input_ids)
    model.lm_head.bias.data[:] = (ids.bincount(minlength=config.vocab_size).double() + 1e-3).log()
    model.model.final_layernorm.weight.data /= 4  # or its random logits would outweigh those
    model.save_pretrained(out)
    tokenizer.save_pretrained(out)
