"""Three kinds of text, dealt so that large and small clients hold different ones.

- prose: the corpus
- code: this Python's standard library (Python Software Foundation licence)
- german: the quotations in Debian's fortunes-de (collected by Andreas Tille, GPL-2+)
"""

import random
import sysconfig
from collections.abc import Iterator, Sequence
from pathlib import Path

import torch
from peft import PeftModel
from tokenizers import Tokenizer
from transformers import AutoModelForCausalLM

from benchmarks.corpora import texts, write_texts
from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.learning.model_files import resolve_model
from splitlap.learning.stock import loss_sum, quiet
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import open_snapshot

KINDS = ("prose", "code", "german")
QUOTATIONS = Path("/usr/share/games/fortunes/de/zitate")
CHARACTERS = 3000  # of each document, so that the smallest client has several
QUOTATIONS_IN_A_DOCUMENT = 15
TRAINING_TOKENS, TEST_TOKENS = 500_000, 16_000


def shares(job: Job) -> list[tuple[str, float]]:
    """Each client's kind and share. The largest eighth hold prose, and the next quarter code."""
    count = job.local.clients or 1
    sizes = [(number + 1) ** -job.local.skew for number in range(count)]
    kinds = [KINDS[(8 * number >= count) + (8 * number >= 3 * count)] for number in range(count)]
    return [(kind, size / sum(sizes)) for kind, size in zip(kinds, sizes, strict=True)]


def write_kinds(job: Job, corpus: Path, out: Path, held: Sequence[tuple[str, float]] = ()) -> None:
    """Fills `out`/offices, and `out`/test with whole documents that no office has."""
    tokenizer = Tokenizer.from_file(str(resolve_model(job.model.name) / "tokenizer.json"))
    sources = {"prose": texts(corpus), "code": _code(), "german": _german()}
    documents = {kind: _shuffled_middles(source) for kind, source in sources.items()}

    def take(kind: str, tokens: float) -> Iterator[str]:
        while tokens > 0:
            if not documents[kind]:
                raise UserError(f"there is too little {kind} for this scenario.")
            text = documents[kind].pop()
            tokens -= len(tokenizer.encode(text))
            yield text

    for kind in KINDS:
        write_texts(out / "test" / f"{kind}.jsonl", take(kind, TEST_TOKENS))
    for number, (kind, share) in enumerate(held or shares(job)):
        file = out / "offices" / f"client-{number}" / f"{kind}.jsonl"
        write_texts(file, take(kind, share * TRAINING_TOKENS))


@torch.no_grad()
def gains(
    job: Job, folder: Path, test: Path, adapter: Path, kinds: Sequence[str] = KINDS
) -> dict[str, float]:
    """Of an exported adapter, on each kind of text."""
    source = resolve_model(job.model.name)
    with quiet():
        base = AutoModelForCausalLM.from_pretrained(source, dtype=torch.float32)
    model, found = PeftModel.from_pretrained(base, adapter).eval(), {}
    for kind in kinds:
        text = open_snapshot(
            test / f"{kind}.jsonl", folder / "test" / kind, source, job, privacy=KEEP_NAMES
        )
        batches = [[*map(torch.tensor, text.batch(0, index))] for index in range(text.per_epoch)]
        with model.disable_adapter():
            before = sum(float(loss_sum(model, *batch)) for batch in batches)
        after = sum(float(loss_sum(model, *batch)) for batch in batches)
        found[kind] = (before - after) / text.tokens
    return found


def _shuffled_middles(documents: Iterator[str]) -> list[str]:
    """A source file begins with prose and imports."""
    middles = [text[max(0, len(text) - CHARACTERS) // 2 :][:CHARACTERS] for text in documents]
    random.Random(0).shuffle(middles)
    return middles


def _code() -> Iterator[str]:
    library = Path(sysconfig.get_path("stdlib"))
    for path in sorted([*library.glob("*.py"), *library.glob("*/*.py")]):
        wanted = path.parent.name not in ("site-packages", "test", "encodings", "pydoc_data")
        if wanted and path.stat().st_size > 2 * CHARACTERS:
            yield path.read_text(encoding="utf-8")


def _german() -> Iterator[str]:
    if not QUOTATIONS.exists():
        raise UserError(f"{QUOTATIONS} is missing. Run `apt-get install fortunes-de`.")
    quotations = QUOTATIONS.read_text(encoding="utf-8").split("\n%\n")
    for start in range(0, len(quotations), QUOTATIONS_IN_A_DOCUMENT):
        yield "\n\n".join(quotations[start : start + QUOTATIONS_IN_A_DOCUMENT])
