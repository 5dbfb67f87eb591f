"""Turns documents into token ids, each marked with whether it has a loss."""

import os
import re
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import cached_property
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from splitlap.learning.chat_layout import THOUGHT
from splitlap.learning.tokenizer import ModelTokenizer
from splitlap.records.chats import NO_LOSS as NO_LOSS
from splitlap.records.chats import ChatEncoder
from splitlap.records.chats import Tokens as Tokens
from splitlap.records.document import Chat, Document, Message, Text, Unusable, strings

# The library's own pool takes every core, and switches itself off in a forked process.
# At import, before any thread starts: glibc's setenv can crash another thread's getenv.
os.environ["TOKENIZERS_PARALLELISM"] = "false"

TASK_SIZE = 2**16  # characters of prose, or tokens of chats
NO_REASONING = (
    "has reasoning, which is left out since the model's chat template has no place for it; the "
    "answer is learnt alone"
)

# Prose may be cut anywhere. A chat is a list of examples, each of which stays whole.
Passage = str | list[Tokens]
Encoded = Tokens | list[Tokens]


class Tokeniser:
    def __init__(self, model_folder: Path, marks_feedback: bool = True) -> None:
        self.marks_feedback = marks_feedback
        self._model = model = ModelTokenizer(model_folder)
        self._tokenizer = model.backend
        self.end_of_text = model.end_of_text
        self.start: Tokens = np.array(model.start, np.uint32) | NO_LOSS
        names = sorted(model.controls, key=len, reverse=True)
        self._control = re.compile("|".join(map(re.escape, names)))

    def lay_out(self, document: Document, length: int) -> Passage:
        """Raises `Unusable` for a document that cannot be learnt in sequences of that length."""
        document = self.without_controls(document)
        return self._chats.encode(document, length) if isinstance(document, Chat) else document.text

    def left_out_of(self, document: Document) -> str | None:
        """What `lay_out` leaves out of a document that it takes, for the report."""
        messages = document.messages if isinstance(document, Chat) else ()
        has_reasoning = any(each.taught and each.reasoning_content for each in messages)
        return NO_REASONING if has_reasoning and self._chats.drops_reasoning else None

    def without_controls(self, document: Document) -> Document:
        """Text for other trainers often has the start and end tokens, which are added here anyway.

        Any other control token raises `Unusable`, but for the tags around an answer's reasoning.
        """
        if not any(self._control.search(text) for _, text in strings(document)):
            return document
        if isinstance(document, Text):
            document = Text(self._bare(document.text, [self.end_of_text]))
            self._refuse_controls(document)
            return document
        messages = tuple(map(self._bare_message, document.messages))
        self._refuse_controls(Chat(tuple(map(_untagged, messages)), document.tools))
        return Chat(messages, document.tools)

    def encode_all(self, passages: Iterable[Passage], cores: int) -> Iterator[Encoded]:
        """Each passage's tokens, in order, reading only a little ahead."""
        with ThreadPoolExecutor(cores) as pool:
            running: deque[Future[list[Encoded]]] = deque()
            for task in _tasks(passages):
                running.append(pool.submit(self._encode_task, task))
                if len(running) > 2 * cores:
                    yield from running.popleft().result()
            for future in running:
                yield from future.result()

    @property
    def stops(self) -> tuple[int, ...]:
        """Those that end every answer. An ordinary token might be joined to the word before it."""
        model = self._model
        return tuple(model.stops) if model.end_of_text in model.added.values() else ()

    def decode(self, ids: list[int]) -> str:
        return str(self._tokenizer.decode(ids, skip_special_tokens=False))

    @cached_property
    def _chats(self) -> ChatEncoder:
        return ChatEncoder(self._model, self.marks_feedback)

    def _bare_message(self, message: Message) -> Message:
        text = self._bare(message.content, self._model.stops if message.role == "assistant" else [])
        correction = message.correction and self._bare_message(message.correction)
        return replace(message, content=text, correction=correction)

    def _bare(self, text: str, stops: list[int]) -> str:
        bare = text.removeprefix("".join(map(self._model.name, self._model.start)))
        ends = [self._model.name(token) for token in stops]
        for _ in ends:
            if end := next(filter(bare.rstrip().endswith, ends), None):
                bare = bare.rstrip().removesuffix(end)
        if text and not bare.strip():
            raise Unusable("has no text")
        return bare

    def _refuse_controls(self, document: Document) -> None:
        """As a token it would forge a turn. Spelt in pieces, it would teach the model to."""
        texts = (text for _, text in strings(document))
        if found := next(filter(None, map(self._control.search, texts)), None):
            raise Unusable(
                f"quotes the model's control token {found[0]}; remove it, or give a chat as "
                "`messages` without its template"
            )

    def _encode_task(self, passages: list[Passage]) -> list[Encoded]:
        texts = [passage for passage in passages if isinstance(passage, str)]
        encodings = iter(self._tokenizer.encode_batch_fast(texts, add_special_tokens=False))
        return [
            np.array([*self.start, *next(encodings).ids, self.end_of_text], np.uint32)
            if isinstance(passage, str)
            else passage
            for passage in passages
        ]


def _untagged(message: Message) -> Message:
    if message.role != "assistant":
        return message
    correction = message.correction and _untagged(message.correction)
    return replace(message, content=THOUGHT.sub(r"\1 ", message.content), correction=correction)


def _tasks(passages: Iterable[Passage]) -> Iterator[list[Passage]]:
    task: list[Passage] = []
    size = 0
    for passage in passages:
        task.append(passage)
        size += len(passage) if isinstance(passage, str) else sum(map(len, passage))
        if size >= TASK_SIZE:
            yield task
            task, size = [], 0
    if task:
        yield task
