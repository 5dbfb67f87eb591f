"""Whether an export takes a question bare, as release 0.1.0 taught prompts and completions.

That release gave chats a template and pairs none, and recorded neither. So the model is asked.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from copy import copy
from itertools import islice
from pathlib import Path
from typing import Any

import numpy as np
import torch

from splitlap.job import Job
from splitlap.learning.tokenizer import ModelTokenizer
from splitlap.records.dataset import IGNORED_LABEL, NO_LOSS, Tokeniser
from splitlap.records.documents import Chat, Document, Report, Unusable, read_documents

TEMPLATE = (
    "{% for message in messages %}{{ message.content }}"
    "{{ eos_token if message.role == 'assistant' else '\\n' }}{% endfor %}"
)
TRIED = 32
NOTE = "Questions were put with no chat template, since the export answers them better that way."


def tokenizer_if_better(
    own: ModelTokenizer,
    load: Callable[[], Any],
    data: Path,
    columns: Sequence[str],
    job: Job,
    scratch: Path,
    exclude: Sequence[str] = (),
) -> ModelTokenizer | None:
    """One that lays pairs out bare, if the model then has the lower loss on the folder's own."""
    documents = read_documents(data, Report(), lambda x: x, scratch, columns, None, exclude)
    pairs = list(islice(filter(_is_pair, documents), TRIED))
    documents.close()
    if not pairs:
        return None
    stock, folder = copy(own.stock), scratch / "bare"
    stock.chat_template = TEMPLATE
    stock.save_pretrained(folder)
    model, layouts, gain = load(), (Tokeniser(own.folder), Tokeniser(folder)), 0.0
    for pair in pairs:
        with suppress(Unusable):
            templated, bare = (_loss(model, each, pair, job.train.longest) for each in layouts)
            gain += templated - bare
    return ModelTokenizer(folder) if gain > 0 else None


def _is_pair(document: Document) -> bool:
    return isinstance(document, Chat) and len(document.messages) == 2 and not document.tools


@torch.no_grad()
def _loss(model: Any, layout: Tokeniser, pair: Document, length: int) -> float:
    """Of the whole answer, which the two layouts may cut into different tokens."""
    marked = torch.from_numpy(np.array(layout.lay_out(pair, length)[0], np.int64)).to(model.device)
    ids = marked & ~int(NO_LOSS)
    labels = torch.where(ids == marked, ids, IGNORED_LABEL)
    logits = model(input_ids=ids[None, :-1], use_cache=False).logits[0]
    return float(torch.nn.functional.cross_entropy(logits, labels[1:], reduction="sum"))
