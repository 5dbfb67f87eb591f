"""Turns a chat into examples, each of which fits in one sequence.

- An answer is learnt after exactly the text that the template gives a user who asks for it. It runs
  to the token that ends its turn, or to an end-of-text token if the template has none.
- Answers share an example for as long as it fits, and the template leaves the earlier turns as they
  were. Some rewrite them, to drop old reasoning.
- A chat that is too long is cut before a question, and each part keeps the system message.
- What the template would leave out in silence is a reason to skip the chat.
"""

import json
import re
from collections.abc import Iterator
from functools import cached_property
from os.path import commonprefix
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray
from tokenizers import Tokenizer

from splitlap.learning.tokenizer import ANSWER, QUESTION, ModelTokenizer, Refused, Turn
from splitlap.records.documents import Chat, Message, Unusable

Tokens = NDArray[np.uint32]

NO_LOSS = np.uint32(1 << 31)  # set in a token that is read but never predicted
LENGTH_STEP = 64  # the length that a chat needs is rounded up, so that the report has few reasons
HOPELESS = 2**14  # tokens; past this, the rest of a chat that is too long is not measured
PROBE = "probe-field"


class Example(NamedTuple):
    text: str  # up to the end of the last answer
    tail: str  # the rest of the template
    answers: list[tuple[int, int]]  # the spans that have a loss


class ChatEncoder:
    def __init__(self, model: ModelTokenizer, tokenizer: Tokenizer) -> None:
        self._model, self._tokenizer = model, tokenizer
        self._end = model.name(model.end_of_text)
        self._stop = re.compile("|".join(re.escape(model.name(token)) for token in model.stops))

    def encode(self, chat: Chat, length: int) -> list[Tokens]:
        try:
            return list(self._examples(chat, length))
        except Refused as error:
            raise Unusable("is refused by the model's chat template; check its roles") from error

    def _examples(self, chat: Chat, length: int) -> Iterator[Tokens]:
        messages = chat.messages
        first = needed = 0  # the first message of the current part
        current: tuple[Example, Tokens] | None = None
        for answer, question in _answers(messages):
            example = self._example(chat, first, answer)
            continues = False
            if current and example.text.startswith(current[0].text):
                example = example._replace(answers=[*current[0].answers, *example.answers])
                continues = True
            tokens = self._tokens(example)
            if len(tokens) > length + 1 and first < question:
                # Calls to tools that this question has had already stay in the part before.
                first, continues = question, False
                example = self._example(chat, first, answer)
                tokens = self._tokens(example)
            needed = max(needed, len(tokens) - 1)
            if needed > max(length, HOPELESS):
                break
            if current and not continues:
                yield current[1]
            current = example, tokens
        if needed > length:
            raise Unusable(
                "is too long for an answer to be learnt with its whole question; shorten it, or "
                f"have train.sequence_length raised to {-(-needed // LENGTH_STEP) * LENGTH_STEP}"
            )
        if current is None:
            raise Unusable("has an answer but no prompt; add the question")
        yield current[1]

    def _example(self, chat: Chat, first: int, answer: int) -> Example:
        """The messages from `first` on, and the system's before it, with a loss on `answer`."""
        kept = [message for message in chat.messages[:first] if message.role == "system"]
        *context, last = *kept, *chat.messages[first : answer + 1]
        turns, tools = self._turns([*context, last]), list(chat.tools)
        prompt = self._model.render(turns[:-1], tools, prompt=True)
        text = self._model.render(turns, tools)
        start = len(commonprefix([prompt, text]))  # noqa: RUF071 (of characters, not paths)
        if text.startswith(self._unprompted_header, start):
            start += len(self._unprompted_header)
        # Earlier answers are left out of this: a template may rightly shorten them.
        _require_in(text[:start], [m.content for m in context if m.role != "assistant"])
        _require_in(text[:start], [str(tool["function"].get("name", "")) for tool in tools])
        _require_in(text[start:], [last.content, last.reasoning_content])
        _require_in(text[start:], [call.function.name for call in last.tool_calls])
        if stop := self._stop.search(text, start):
            return Example(text[: stop.end()], text[stop.end() :], [(start, stop.end())])
        text = text.removesuffix(self._model.after_answer) + self._end
        return Example(text, "", [(start, len(text))])

    def _turns(self, messages: list[Message]) -> list[Turn]:
        turns: list[Turn] = msgspec.json.decode(msgspec.json.encode(messages))
        for turn in turns:
            turn.pop("weight", None)
            turn["content"] = turn["content"].strip()
            if "reasoning_content" in turn and not self._takes_reasoning:
                thought = turn.pop("reasoning_content")
                turn["content"] = f"<think>\n{thought}\n</think>\n\n{turn['content']}".rstrip()
        if [turn["role"] for turn in turns[:2]] == ["system", "user"] and not self._takes_system:
            system = turns.pop(0)["content"]
            turns[0]["content"] = f"{system}\n\n{turns[0]['content']}"
        return turns

    def _tokens(self, example: Example) -> Tokens:
        encoding = self._tokenizer.encode(example.text + example.tail, add_special_tokens=False)
        ids = np.array(encoding.ids, np.uint32)
        starts, ends = np.array(encoding.offsets).T
        has_loss = np.zeros(len(ids), bool)
        for start, end in example.answers:
            has_loss |= (ends > start) & (starts < end)
        has_loss[0] = False
        if never := self._model.unlearnable.intersection(ids[has_loss].tolist()):
            raise Unusable(
                f"needs {self._model.name(min(never))}, a token that this model was never trained "
                "on; use its instruction-tuned version"
            )
        return np.where(has_loss, ids, ids | NO_LOSS)

    @cached_property
    def _unprompted_header(self) -> str:
        """What opens an answer's turn, if the template has no generation prompt to write it."""
        asked = self._model.render([QUESTION])
        if asked != self._model.render([QUESTION], prompt=True):
            return ""
        answered = self._model.render([QUESTION, ANSWER]).removeprefix(asked)
        return answered.partition(ANSWER["content"])[0]

    @cached_property
    def _takes_system(self) -> bool:
        return self._shows([{"role": "system", "content": PROBE}, QUESTION, ANSWER])

    @cached_property
    def _takes_reasoning(self) -> bool:
        return self._shows([QUESTION, ANSWER | {"reasoning_content": PROBE}])

    def _shows(self, turns: list[Turn]) -> bool:
        try:
            return PROBE in self._model.render(turns)
        except Refused:
            return False


def _answers(messages: tuple[Message, ...]) -> Iterator[tuple[int, int]]:
    """The place of each answer to learn, and of the first message of its question."""
    question, asking = 0, False
    for place, message in enumerate(messages):
        if message.role == "user" and not asking:
            question = place
        asking = message.role == "user" or (asking and message.role == "system")
        if message.learnt and any(each.role != "assistant" for each in messages[:place]):
            yield place, question


def _require_in(rendered: str, texts: list[str]) -> None:
    """A template may change spaces, or quote a text as JSON."""
    if missing := [text for text in texts if text.strip() not in rendered]:
        squeezed = "".join(rendered.split())
        for text in missing:
            forms = text, json.dumps(text.strip(), ensure_ascii=False)[1:-1]
            if not any("".join(form.split()) in squeezed for form in forms):
                raise Unusable(
                    "has tools, tool calls or messages that the model's chat template leaves out; "
                    "write them as plain messages"
                )
