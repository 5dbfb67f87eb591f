"""Turns a chat into examples, each of which fits in one sequence.

- `ChatLayout` gives each answer's tokens and its prompt's, or the reason to skip the chat.
- Answers share an example for as long as it fits, and each prompt begins with the example so far.
  Some templates rewrite earlier turns, to drop old reasoning.
- A chat that is too long is cut before a question, and each part keeps the system message.
- A rated answer is an example of its own, and a pair is two that stay together. Their tokens have
  no ordinary loss, so whatever knows nothing of feedback takes them for text that is only read.
- Release 0.4.0 takes those marks for ids. While an office may go back to it, a good answer is
  a plain one, and a bad one is only read.
"""

import re
from collections.abc import Iterator

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from splitlap.learning.chat_layout import REASONING, ChatLayout, Exchange, Unfit
from splitlap.learning.tokenizer import ModelTokenizer, Refused, Turn
from splitlap.records.document import Chat, Message, Unusable
from splitlap.records.report import TOO_LONG

Tokens = NDArray[np.uint32]

NO_LOSS = np.uint32(1 << 31)  # set in a token that is read but never predicted
GOOD, BAD = np.uint32(1 << 27), np.uint32(1 << 26)  # set in a rated answer's tokens, with NO_LOSS
PAIRED = np.uint32(1 << 25)  # and this too, in both answers of a pair. The good one comes first
FEEDBACK = np.uint32(1 << 24)  # set in the first token of each such answer's prompt
ID_BITS = FEEDBACK - np.uint32(1)
LENGTH_STEP = 64  # the length that a chat needs is rounded up, so that the report has few reasons
HOPELESS = 2**14  # tokens; past this, the rest of a chat that is too long is not measured
AWAITS_UPGRADE = "is rated bad, which teaches nothing in a job that was joined during an upgrade"
# Files for other trainers open a completion with a space. It is an indent if another line has it.
SEPARATOR = re.compile(r"\A (?=\S)(?!.*\n \S)", re.DOTALL)


def is_taught(tokens: Tokens) -> NDArray[np.bool_]:
    return (tokens < NO_LOSS) | (tokens & (GOOD | BAD) > 0)


class ChatEncoder:
    def __init__(self, model: ModelTokenizer, marks_feedback: bool = True) -> None:
        self._model, self._marks_feedback = model, marks_feedback
        self._layouts = {thinks: ChatLayout(model, thinks) for thinks in (None, True, False)}

    @property
    def drops_reasoning(self) -> bool:
        """That of a field. What an answer's own text has between tags is a part of that text."""
        return not self._layouts[None].has_place_for_thought

    def encode(self, chat: Chat, length: int) -> list[Tokens]:
        try:
            rated = self._feedback if self._marks_feedback else self._good_answers
            examples = [*self._examples(chat, length), *rated(chat, length)]
        except Unfit as error:
            raise Unusable(str(error)) from error
        except Refused as error:
            # Words that are not the template's own may be the office's.
            is_own = str(error) in str(self._model.template)
            cure = f'it says "{error}"' if is_own else "check its roles and tool calls"
            raise Unusable(f"is refused by the model's chat template; {cure}") from error
        if not examples and any(_answers(chat.messages, are_rated=True)):
            raise Unusable(AWAITS_UPGRADE)
        if not examples:
            raise Unusable("has an answer but no prompt; add the question")
        return examples

    def _examples(self, chat: Chat, length: int) -> Iterator[Tokens]:
        first = needed = 0  # the first message of the current part
        current: Tokens | None = None
        so_far: list[int] = []  # up to the end of its last answer
        for answer, question in _answers(chat.messages, are_rated=False):
            new = self._exchange(chat, first, answer)
            if sum(map(len, new)) > length + 1 and first < question:
                # Calls to tools that this question has had already stay in the part before.
                first, so_far = question, []
                new = self._exchange(chat, first, answer)
            tokens = np.array(new.prompt + new.answer + new.tail, np.uint32) | NO_LOSS
            tokens[len(new.prompt) :][: len(new.answer)] = new.answer
            needed = max(needed, len(tokens) - 1)
            if needed > max(length, HOPELESS):
                break
            if current is not None and so_far and new.prompt[: len(so_far)] == so_far:
                tokens[: len(so_far)] = current[: len(so_far)]
            elif current is not None:
                yield current
            current, so_far = tokens, new.prompt + new.answer
        _require_room(needed, length)
        if current is not None:
            yield current

    def _feedback(self, chat: Chat, length: int) -> Iterator[Tokens]:
        for answer, question in _answers(chat.messages, are_rated=True):
            tokens = self._rated(chat, 0, answer)
            if len(tokens) > length + 1:
                tokens = self._rated(chat, question, answer)
            _require_room(len(tokens) - 1, length)
            yield tokens

    def _good_answers(self, chat: Chat, length: int) -> Iterator[Tokens]:
        for answer, _ in _answers(chat.messages, are_rated=True):
            own = chat.messages[answer]
            if good := own.correction or (own if own.label else None):
                read = (replace(each, weight=0) for each in chat.messages[:answer])
                plain = Chat((*read, replace(good, label=None)), chat.tools)
                yield from self._examples(plain, length)

    def _rated(self, chat: Chat, first: int, answer: int) -> Tokens:
        own = chat.messages[answer]
        sides = [(own, GOOD if own.label else BAD)]
        if own.correction:
            sides = [(own.correction, GOOD | PAIRED), (own, BAD | PAIRED)]
        examples = []
        for message, marks in sides:
            asked = Chat((*chat.messages[:answer], message), chat.tools)
            new = self._exchange(asked, first, answer)
            tokens = np.array(new.prompt + new.answer + new.tail, np.uint32) | NO_LOSS
            tokens[len(new.prompt) :][: len(new.answer)] |= marks
            tokens[0] |= FEEDBACK
            examples.append(tokens)
        return np.concatenate(examples)

    def _exchange(self, chat: Chat, first: int, answer: int) -> Exchange:
        """The messages from `first` to `answer`, and the system's before them."""
        kept = [message for message in chat.messages[:first] if message.role == "system"]
        kept += chat.messages[first : answer + 1]
        turns: list[Turn] = msgspec.json.decode(msgspec.json.encode(kept))
        cut_off = [x for message in chat.messages[:first] for x in message.documents]
        if cut_off:
            question = next(turn for turn in turns if turn["role"] == "user")
            question["documents"] = [*msgspec.to_builtins(cut_off), *question.get("documents", ())]
        thinks = [each.enable_thinking for each in chat.messages[:answer]]
        for turn in turns:
            for name in "weight", "enable_thinking", "label", "correction":
                turn.pop(name, None)
            if REASONING in turn and self.drops_reasoning:
                del turn[REASONING]
            turn["content"] = SEPARATOR.sub("", turn["content"].lstrip("\n").rstrip())
        layout = self._layouts[next((x for x in reversed(thinks) if x is not None), None)]
        layout.require_whole(turns, list(chat.tools))
        exchange = layout.exchange(turns, list(chat.tools))
        if never := self._model.unlearnable.intersection(exchange.answer):
            raise Unusable(
                f"needs {self._model.name(min(never))}, a token that this model was never trained "
                "on; use its instruction-tuned version"
            )
        return exchange


def _require_room(needed: int, length: int) -> None:
    if needed > length:
        raise Unusable(f"{TOO_LONG}{-(-needed // LENGTH_STEP) * LENGTH_STEP}")


def _answers(messages: tuple[Message, ...], are_rated: bool) -> Iterator[tuple[int, int]]:
    """The place of each such answer to teach, and of the first message of its question."""
    question, asking = 0, False
    for place, message in enumerate(messages):
        if message.role == "user" and not asking:
            question = place
        asking = message.role == "user" or (asking and message.role == "system")
        is_wanted = message.taught and (message.label is not None) == are_rated
        if is_wanted and any(each.role != "assistant" for each in messages[:place]):
            yield place, question
