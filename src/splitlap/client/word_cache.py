"""Tokenises prose several times faster by tokenising each distinct word only once.

A byte-level tokenizer of GPT-2's kind cuts text before every lone space, and never merges across a
cut. So the tokens of a text are exactly those of its words, one after another.
"""

import json
import re
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray
from tokenizers import Tokenizer, normalizers

LONE_SPACE = re.compile(r" (?<=\S )(?=\S)")
PIECE_CHARACTERS = 2**14
MOST_CHARACTERS = 2**21  # of remembered words; beyond it they are all forgotten


def cuts_at_lone_spaces(tokenizer: Tokenizer) -> bool:
    if tokenizer.pre_tokenizer is None:
        return False
    settings = json.loads(tokenizer.pre_tokenizer.__getstate__())
    *earlier, last = settings.get("pretokenizers") or [settings]
    added = tokenizer.get_added_tokens_decoder().values()
    return (
        isinstance(tokenizer.normalizer, normalizers.NFC | None)
        and all(step["type"] == "Digits" for step in earlier)
        and last["type"] == "ByteLevel"
        and last["use_regex"]
        and not last["add_prefix_space"]
        and not any(token.rstrip or token.single_word for token in added)
        and not any(re.search(r"^ $|\S | \S", token.content) for token in added)
    )


def short_pieces(text: str) -> Iterator[str]:
    """Cuts at lone spaces. A tokenizer's working memory is many times the text that it holds."""
    start = 0
    while space := LONE_SPACE.search(text, start + PIECE_CHARACTERS):
        yield text[start : space.start()]
        start = space.start()
    yield text[start:]


class WordCache:
    def __init__(self, tokenizer: Tokenizer) -> None:
        self._tokenizer = tokenizer
        self._known: dict[str, bytes] = {}
        self._characters = 0

    def encode(self, text: str) -> NDArray[np.uint32]:
        if self._characters > MOST_CHARACTERS:
            self._known, self._characters = {}, 0
        known = self._known
        first, *words = LONE_SPACE.split(text)
        new = list(set(words).difference(known))
        pieces = [first, *(f" {word}" for word in new)]
        encodings = self._tokenizer.encode_batch_fast(pieces, add_special_tokens=False)
        start, *rest = (np.array(encoding.ids, np.uint32).tobytes() for encoding in encodings)
        known.update(zip(new, rest, strict=True))
        self._characters += sum(map(len, new))
        return np.frombuffer(start + b"".join(map(known.__getitem__, words)), np.uint32)
