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

KINDS = ("prose", "code", "german")
QUOTATIONS = Path("/usr/share/games/fortunes/de/zitate")
CHARACTERS = 3000  # of each document, so that the smallest client has several
QUOTATIONS_IN_A_DOCUMENT = 15
TRAINING_TOKENS, TEST_TOKENS = 500_000, 16_000
SCORED_ROWS = 2  # at a time, so that their logits stay near the cache


def shares(job: Job) -> list[tuple[str, float]]:
    """Each client's kind and share. The largest eighth hold prose, and the next quarter code."""
    count = job.local.clients or 1
    sizes = [(number + 1) ** -job.local.skew for number in range(count)]
    kinds = [KINDS[(8 * number >= count) + (8 * number >= 3 * count)] for number in range(count)]
    return [(kind, size / sum(sizes)) for kind, size in zip(kinds, sizes, strict=True)]


def write_kinds(
    job: Job, corpus: Path, out: Path, held: Sequence[tuple[str, float]] = (), more_prose: int = 0
) -> None:
    """Fills `out`/offices, and `out`/test with whole documents that no office has.

    `more_prose` adds that many tokens to the test, and leaves the offices' text as it is.
    """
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

    tests = {kind: list(take(kind, TEST_TOKENS)) for kind in KINDS}
    for number, (kind, share) in enumerate(held or shares(job)):
        file = out / "offices" / f"client-{number}" / f"{kind}.jsonl"
        write_texts(file, take(kind, share * TRAINING_TOKENS))
    tests["prose"] += take("prose", more_prose)
    for kind, test in tests.items():
        write_texts(out / "test" / f"{kind}.jsonl", test)


@torch.no_grad()
def gains(job: Job, test: Path, adapter: Path, kinds: Sequence[str] = KINDS) -> dict[str, float]:
    """Scores an exported adapter against its base model, on each kind of text.

    The text is cut into rows here and not by an office's reader, or a change to that reader would
    move the measure (journal/bugs/crowd-measure-moved.md).
    """
    source, length = resolve_model(job.model.name), job.train.length
    tokenizer = Tokenizer.from_file(str(source / "tokenizer.json"))
    with quiet():
        base = AutoModelForCausalLM.from_pretrained(source, dtype=torch.float32)
    model, found = PeftModel.from_pretrained(base, adapter).eval(), {}

    def loss(rows: torch.Tensor) -> float:
        sums = (loss_sum(model, part[:, :-1], part[:, 1:]) for part in rows.split(SCORED_ROWS))
        return sum(map(float, sums)) / (len(rows) * length)

    for kind in kinds:
        documents = tokenizer.encode_batch(list(texts(test / f"{kind}.jsonl")))
        ids = [token for each in documents for token in (*each.ids, base.config.eos_token_id)]
        rows = torch.tensor(ids).unfold(0, length + 1, length)
        with model.disable_adapter():
            before = loss(rows)
        found[kind] = before - loss(rows)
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
