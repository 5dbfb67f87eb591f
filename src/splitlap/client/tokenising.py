"""Turns documents into token ids, each marked with whether it has a loss.

Only `tokenizers` is loaded, in a tenth of the time that importing `transformers` takes. That is
left for chat templates, and for models that have no tokenizer.json.
"""

import json
import os
import re
import threading
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import date
from functools import cached_property
from itertools import chain, islice, takewhile
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from tokenizers import Encoding, Tokenizer

from splitlap.client.documents import Chat, Document, Pair, Text, Unusable
from splitlap.client.word_cache import WordCache, cuts_at_lone_spaces, short_pieces
from splitlap.errors import UserError

# The library's own pool takes every core, and switches itself off in a forked process.
# At import, before any thread starts: glibc's setenv can crash another thread's getenv.
os.environ["TOKENIZERS_PARALLELISM"] = "false"

Tokens = NDArray[np.uint32]

NO_LOSS = np.uint32(1 << 31)  # set in a token that is read but never predicted
TASK_CHARACTERS = 2**16
# Unicode reserves these two for a program's own use. They find the answers in a rendered chat.
OPEN, CLOSE = "\ufdd0", "\ufdd1"
# Some templates print today's date, which would give a rebuilt snapshot another digest.
TEMPLATE_DATE = date(2025, 1, 1)


class Passage(NamedTuple):
    """A document as the model reads it."""

    text: str
    answers: list[tuple[int, int]] | None = None  # the spans that have a loss; None means all
    templated: bool = False  # a chat template has put control tokens into the text


class Tokeniser:
    def __init__(self, model_folder: Path) -> None:
        self._folder = model_folder
        self._settings = _json_file(model_folder / "tokenizer_config.json")
        self._plain = self._load()
        self._plain.encode_special_tokens = True  # "<|endoftext|>" in a case note is just text
        self._words = WordCache(self._plain) if cuts_at_lone_spaces(self._plain) else None
        self._using_words = threading.Lock()
        self.end_of_text = self._find_end_of_text()
        probe = self._plain.encode("a")
        starts = sum(takewhile(bool, probe.special_tokens_mask))
        self._start = np.array(probe.ids[:starts], np.uint32) | NO_LOSS

    def lay_out(self, document: Document) -> Passage:
        match document:
            case Text(text):
                return Passage(text)
            case Pair(prompt, completion):
                if prompt and not prompt[-1].isspace() and not completion[0].isspace():
                    prompt += "\n"
                return Passage(prompt + completion, [(len(prompt), len(prompt + completion))])
            case Chat():
                return self._lay_out_chat(document)

    def encode_all(self, passages: Iterable[Passage], cores: int) -> Iterator[Tokens]:
        """Each passage's tokens, in order, reading only a little ahead."""
        with ThreadPoolExecutor(cores) as pool:
            running: deque[Future[list[Tokens]]] = deque()
            for task in _tasks(passages):
                running.append(pool.submit(self._encode_task, task))
                if len(running) > 2 * cores:
                    yield from running.popleft().result()
            for future in running:
                yield from future.result()

    def decode(self, ids: list[int]) -> str:
        return str(self._plain.decode(ids, skip_special_tokens=False))

    def _encode_task(self, passages: list[Passage]) -> list[Tokens]:
        pieces = [self._pieces(passage) for passage in passages]
        encoded = iter(self._encode_texts(list(chain.from_iterable(pieces))))
        return [
            self._framed(*islice(encoded, len(own))) if own else self._encode_answers(passage)
            for passage, own in zip(passages, pieces, strict=True)
        ]

    def _pieces(self, passage: Passage) -> list[str]:
        """None for a passage with answers, which is encoded whole to find their positions."""
        if passage.answers:
            return []
        return list(short_pieces(passage.text)) if self._words else [passage.text]

    def _encode_texts(self, texts: list[str]) -> list[Tokens]:
        # The cache holds the interpreter's lock, so one thread uses it and the others the library.
        if self._words and self._using_words.acquire(blocking=False):
            try:
                return [self._words.encode(text) for text in texts]
            finally:
                self._using_words.release()
        encodings = self._plain.encode_batch_fast(texts, add_special_tokens=False)
        return [np.array(encoding.ids, np.uint32) for encoding in encodings]

    def _framed(self, *pieces: Tokens) -> Tokens:
        return np.concatenate([self._start, *pieces, [np.uint32(self.end_of_text)]])

    def _encode_answers(self, passage: Passage) -> Tokens:
        tokenizer = self._with_controls if passage.templated else self._plain
        (encoding,) = tokenizer.encode_batch([passage.text], add_special_tokens=False)
        ids = np.array(encoding.ids, np.uint32)
        has_loss = self._answer_mask(passage, encoding)
        tokens = np.where(has_loss, ids, ids | NO_LOSS)
        if not passage.templated:
            return self._framed(tokens)
        # The template has its own ends of turn. This one only keeps packed documents apart.
        already_ends = self.end_of_text in ids[np.flatnonzero(has_loss).max(initial=0) :]
        return tokens if already_ends else np.append(tokens, np.uint32(self.end_of_text))

    def _answer_mask(self, passage: Passage, encoding: Encoding) -> NDArray[np.bool_]:
        starts, ends = np.array(encoding.offsets).reshape(-1, 2).T
        mask = np.zeros(len(starts), bool)
        for start, end in passage.answers or ():
            if passage.templated and (end_of_turn := self._control.match(passage.text, end)):
                end = end_of_turn.end()
            mask |= (ends > start) & (starts < end)
        return mask

    def _lay_out_chat(self, chat: Chat) -> Passage:
        turns = []
        for message in chat.messages:
            content = re.sub(f"[{OPEN}{CLOSE}]", "", message.content)
            if message.role == "assistant":
                content = f"{OPEN}{content.strip()}{CLOSE}"
            turns.append({"role": message.role, "content": content})
        if self._has_template:
            marked = self._render(turns)
        else:
            marked = "\n".join(f"{turn['role'].title()}: {turn['content']}" for turn in turns)
        # Each earlier answer has two marks, which the text will not have.
        found = enumerate(re.finditer(f"{OPEN}[^{OPEN}{CLOSE}]*{CLOSE}", marked))
        answers = [(match.start() - 2 * n, match.end() - 2 * n - 2) for n, match in found]
        text = re.sub(f"[{OPEN}{CLOSE}]", "", marked)
        if not answers or len(marked) - len(text) != 2 * len(answers):
            raise Unusable("has answers that the model's chat template cuts; use plain answers")
        return Passage(text, answers, self._has_template)

    def _render(self, turns: list[dict[str, str]]) -> str:
        from jinja2 import TemplateError

        if any(self._control.search(turn["content"] + turn["role"]) for turn in turns):
            raise Unusable("quotes one of the model's control tokens; remove it")
        try:
            rendered = self._stock.apply_chat_template(
                turns, tokenize=False, strftime_now=TEMPLATE_DATE.strftime
            )
        except TemplateError as error:
            raise Unusable("is refused by the model's chat template; check its roles") from error
        return str(rendered)

    @cached_property
    def _has_template(self) -> bool:
        in_file = (self._folder / "chat_template.jinja").exists()
        return in_file or bool(self._settings.get("chat_template"))

    @cached_property
    def _control(self) -> re.Pattern[str]:
        """Matches a control token, with at most one space before it."""
        added = self._plain.get_added_tokens_decoder().values()
        names = [re.escape(token.content) for token in added if token.special]
        return re.compile(rf"\s?(?:{'|'.join(names) or '(?!)'})")

    @cached_property
    def _with_controls(self) -> Tokenizer:
        return self._load()

    @cached_property
    def _stock(self) -> Any:
        from transformers import AutoTokenizer

        return AutoTokenizer.from_pretrained(
            self._folder, local_files_only=True, trust_remote_code=False
        )

    def _load(self) -> Tokenizer:
        file = self._folder / "tokenizer.json"
        try:
            if file.exists():
                tokenizer = Tokenizer.from_file(str(file))
            else:
                tokenizer = Tokenizer.from_str(self._stock.backend_tokenizer.to_str())
            if tokenizer.get_vocab_size(with_added_tokens=False) < 2:
                raise ValueError("it has no vocabulary")
        except Exception as error:  # `tokenizers` raises plain Exception
            raise UserError(
                f"cannot load the tokenizer in {self._folder}: {error}. "
                "Use a model folder with a whole tokenizer.json."
            ) from error
        tokenizer.no_truncation()
        tokenizer.no_padding()
        return tokenizer

    def _find_end_of_text(self) -> int:
        name = self._settings.get("eos_token")
        name = name.get("content") if isinstance(name, dict) else name
        token = self._plain.token_to_id(name) if name else None
        if token is None:
            token = _json_file(self._folder / "config.json").get("eos_token_id")
        if token is None:
            raise UserError(
                f"the model in {self._folder} names no end-of-text token. "
                "Set eos_token in its tokenizer_config.json."
            )
        return int(token[0] if isinstance(token, list) else token)


def _json_file(path: Path) -> dict[str, Any]:
    try:
        return dict(json.loads(path.read_bytes())) if path.exists() else {}
    except ValueError as error:
        raise UserError(f"{path} is not valid JSON. Download the model again.") from error


def _tasks(passages: Iterable[Passage]) -> Iterator[list[Passage]]:
    task: list[Passage] = []
    characters = 0
    for passage in passages:
        task.append(passage)
        characters += len(passage.text)
        if characters >= TASK_CHARACTERS:
            yield task
            task, characters = [], 0
    if task:
        yield task
