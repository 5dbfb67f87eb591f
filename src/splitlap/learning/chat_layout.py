"""Lays out one answer with a model's chat template, and checks the result.

- What stands before the answer is the prompt that a user's program sends, token for token.
- The answer runs to the token that ends its turn, or to an end-of-text token if it has none.
- Every word of the messages is in the result. A copy with a numbered mark after each word is laid
  out too, and its marks are counted: the words themselves might be there for another reason.
  Only the reasoning of earlier answers may be missing, and ids that the order already gives.
"""

import json
import re
from collections import Counter
from contextlib import suppress
from copy import deepcopy
from functools import cached_property
from typing import Any, NamedTuple

from splitlap.learning.tokenizer import (
    ANSWER,
    PLAIN_TEMPLATE,
    QUESTION,
    ModelTokenizer,
    Refused,
    Turn,
)

PROBE = "probe-field"
REASONING, DOCUMENTS = "reasoning_content", "documents"
THOUGHT_FIELDS = (REASONING, "reasoning", "thinking")
IN_PARTS = "parts"  # in place of a field: the template takes a content of typed parts
PRINTED_PART = re.compile(r"""["']type["']: ?["']thinking""")  # by one that expects a string
# A model writes only the closing tag if its prompt had the other. Inside a line, that is a mention.
UNOPENED = r"(?=.*\n</think>|.*</think>\n)(?!.*<think>)"
THOUGHT = re.compile(rf"\A(?:\s*<think>|{UNOPENED})(.*?)</think>(?:\s*\n| (?=\S))?", re.DOTALL)
OPENING_TAG = re.compile(r"([<\[])([\w:]+[>\]])\Z")
MARK = "73910468"  # digits, so that a number stays one. The part's own number follows
WORD_END = re.compile(r"(?<=\S)(?=[\s<]|\Z)")
CONTENTS = {
    "system": "a system message",
    "user": "text in a question",
    "assistant": "text in an answer",
    "tool": "a tool's reply",
}
NO_THOUGHT = "has reasoning, but the model's chat template asks for answers with none; remove it"
STOPS_EARLY = "has an answer inside which the model's chat template puts a stop token; simplify it"
OTHER_PROMPT = (
    "has an answer that the model's chat template does not write after its own prompt; "
    "correct the template"
)


class Unfit(Refused):
    """The template takes these messages, but not rightly. The reason quotes none of them."""


class Exchange(NamedTuple):
    prompt: list[int]
    answer: list[int]
    tail: list[int]  # the rest of the template


class ChatLayout:
    def __init__(self, model: ModelTokenizer, thinks: bool | None = None) -> None:
        """`thinks` is the template's `enable_thinking`, if a chat sets that."""
        self._model = model
        self._settings = {} if thinks is None else {"enable_thinking": thinks}
        self._end = model.name(model.end_of_text)
        self._stop = re.compile("|".join(re.escape(model.name(token)) for token in model.stops))

    def require_whole(self, turns: list[Turn], tools: list[Turn]) -> None:
        """Raises `Unfit` if a part of the chat would be missing from its exchange."""
        marks = _Marks()
        try:
            prompt, answer, tail = self._texts(*marks.put_in(turns, tools))
        except Unfit:
            # The marks may have parted a phrase on which the template opens its thought.
            thought, bare = split_thought(turns[-1])
            if not thought or thought not in self._texts(turns, tools)[1]:
                raise
            self.require_whole([*turns[:-1], bare], tools)
            return
        marks.require_in(prompt + answer + tail)
        if MARK in tail:
            raise Unfit(STOPS_EARLY)

    def exchange(self, turns: list[Turn], tools: list[Turn]) -> Exchange:
        """Encodes a chat whose last turn is the answer. Raises `Refused`."""
        prompt, answer, tail = self._texts(turns, tools)
        asked, whole, rest = self._encode(prompt, prompt + answer, self._end + tail)
        if whole[: len(asked)] == asked:
            return Exchange(asked, whole[len(asked) :], rest[self._end_size :])
        # One token would span the prompt's end. Some tokenizers put a space before a bare text.
        (own,) = self._encode(self._end + answer)
        return Exchange(asked, own[self._end_size :], rest[self._end_size :])

    def _encode(self, *texts: str) -> list[list[int]]:
        encodings = self._model.backend.encode_batch_fast(list(texts), add_special_tokens=False)
        return [each.ids for each in encodings]

    def _render(
        self, turns: list[Turn], tools: list[Turn] | None = None, prompt: bool = False
    ) -> str:
        """A question's `documents` go to the template, or if it takes none, before the question."""
        documents = [each for turn in turns for each in turn.get(DOCUMENTS, ())]
        settings: dict[str, Any] = dict(self._settings)
        if documents and self._takes_documents:
            settings[DOCUMENTS] = documents
        else:
            turns = list(map(_after_its_documents, turns))
        turns = [{x: value for x, value in turn.items() if x != DOCUMENTS} for turn in turns]
        if any(REASONING in turn for turn in turns) and self._thought_field == IN_PARTS:
            turns = list(map(_in_parts, turns))
        return self._model.render(turns, tools, prompt, **settings)

    def _texts(self, turns: list[Turn], tools: list[Turn]) -> tuple[str, str, str]:
        *context, last = map(self._with_calls_in_form, map(self._with_thought_in_place, turns))
        if [turn["role"] for turn in context[:2]] == ["system", "user"] and not self._takes_system:
            joined = "\n\n".join(turn["content"] for turn in context[:2])
            context[:2] = [context[1] | {"content": joined}]
        prompt = self._render(context, tools, prompt=True)
        if prompt.rstrip().endswith("</think>"):
            thought, last = split_thought(last)
            if thought:
                raise Unfit(NO_THOUGHT)
        text = self._after(prompt, self._render([*context, last], tools), last, tools)
        if stop := self._stop.search(text):
            return prompt, text[: stop.end()], text[stop.end() :]
        return prompt, text.removesuffix(self._model.after_answer) + self._end, ""

    def _after(self, prompt: str, finished: str, answer: Turn, tools: list[Turn]) -> str:
        """What the model must write. A finished chat need not begin with its own last prompt."""
        thought, bare = split_thought(answer)
        is_written = not thought or self._thought_field
        if is_written and finished.startswith(prompt):
            return finished.removeprefix(prompt)
        asked = self._render([QUESTION], tools, prompt=True)
        header = self._header(tools)
        # What a prompt has beyond the header, other than spaces, may close the thought.
        heads = [asked] if thought and asked.split() != header.split() else [asked, header]
        tag = OPENING_TAG.search(prompt.rstrip())
        if tag and not header.rstrip().endswith(tag[0]):  # the prompt opens a thought
            gap = "" if prompt.endswith("\n") else "\n"
            lead, answer, heads = f"{gap}{thought}\n{tag[1]}/{tag[2]}\n\n", bare, [header, asked]
        elif is_written:
            lead = ""
        else:
            lead, answer = _in_tags(thought), bare
        alone = self._render([QUESTION, answer], tools)
        for head in filter(alone.startswith, heads):
            return lead + alone.removeprefix(head)
        raise Unfit(NO_THOUGHT if thought and not lead else OTHER_PROMPT)

    def _with_thought_in_place(self, turn: Turn) -> Turn:
        thought, bare = split_thought(turn)
        if self._thought_field == IN_PARTS:
            return bare | {REASONING: thought} if thought else bare
        if self._thought_field in THOUGHT_FIELDS:
            return bare | {self._thought_field: thought} if thought else bare
        if REASONING in turn:
            return bare | {"content": (_in_tags(thought) + bare["content"]).rstrip()}
        return turn

    def _with_calls_in_form(self, turn: Turn) -> Turn:
        return _with_json(turn) if turn.get("tool_calls") and self._wants_json else turn

    @cached_property
    def _wants_json(self) -> bool:
        """Whether the template writes a call's arguments only if they come as a string."""
        call = {"type": "function", "function": {"name": "probe", "arguments": {PROBE: 1}}}
        turn = ANSWER | {"tool_calls": [call]}
        return not self._shows([QUESTION, turn]) and self._shows([QUESTION, _with_json(turn)])

    @cached_property
    def _thought_field(self) -> str:
        """The field from which the template writes the last answer's reasoning, if any."""
        probes = {field: ANSWER | {field: PROBE} for field in THOUGHT_FIELDS}
        probes[IN_PARTS] = _in_parts(ANSWER | {REASONING: PROBE})
        probes["content"] = ANSWER | {"content": _in_tags(PROBE) + "."}
        for field, answer in probes.items():
            with suppress(Refused):
                text = self._model.render([QUESTION, answer], None, False, **self._settings)
                if PROBE in text and not PRINTED_PART.search(text):
                    return field
        return ""

    @cached_property
    def has_place_for_thought(self) -> bool:
        """Whether the model has a form of its own for reasoning. It is taught no other."""
        prompt = self._render([QUESTION], prompt=True)
        tag, header = OPENING_TAG.search(prompt.rstrip()), self._header([])
        is_opened = bool(tag and not header.rstrip().endswith(tag[0]))
        template = str(self._model.template)
        has_tags = "<think>" in self._model.added or "think>" in template
        is_written = self._thought_field not in ("", "content")
        return is_written or is_opened or has_tags or PLAIN_TEMPLATE in template

    def _header(self, tools: list[Turn]) -> str:
        return self._render([QUESTION, ANSWER], tools).partition(ANSWER["content"])[0]

    @cached_property
    def _takes_system(self) -> bool:
        return self._shows([{"role": "system", "content": PROBE}, QUESTION], prompt=True)

    @cached_property
    def _takes_documents(self) -> bool:
        with suppress(Refused):
            return PROBE in self._model.render([QUESTION], prompt=True, documents=[{"text": PROBE}])
        return False

    @cached_property
    def _end_size(self) -> int:
        return len(self._encode(self._end)[0])

    def _shows(self, turns: list[Turn], prompt: bool = False) -> bool:
        with suppress(Refused):
            return PROBE in self._render(turns, prompt=prompt)
        return False


def split_thought(turn: Turn) -> tuple[str, Turn]:
    """An answer's reasoning, from a field or from the tags that open it, and the rest of it."""
    bare = dict(turn)
    thoughts = [bare.pop(field, "") for field in THOUGHT_FIELDS]
    if turn["role"] == "assistant" and (inline := THOUGHT.match(turn["content"])):
        thoughts.append(inline[1].strip())
        bare["content"] = turn["content"][inline.end() :]
    return "\n\n".join(dict.fromkeys(filter(None, thoughts))), bare


def _after_its_documents(turn: Turn) -> Turn:
    if DOCUMENTS not in turn:
        return turn
    texts = (f"{each.get('title', '')}\n{each['text']}".lstrip("\n") for each in turn[DOCUMENTS])
    return turn | {"content": "\n\n".join([*texts, turn["content"]])}


def _in_parts(turn: Turn) -> Turn:
    if REASONING not in turn:
        return turn
    parts = [{"type": "thinking", "thinking": turn[REASONING]}]
    parts += [{"type": "text", "text": turn["content"]}] if turn["content"] else []
    return {x: value for x, value in turn.items() if x != REASONING} | {"content": parts}


def _with_json(turn: Turn) -> Turn:
    turn = deepcopy(turn)
    for function in (call["function"] for call in turn["tool_calls"]):
        function["arguments"] = json.dumps(function.get("arguments", {}), ensure_ascii=False)
    return turn


def _in_tags(thought: str) -> str:
    return f"<think>\n{thought}\n</think>\n\n"


class _Marks:
    """Marks the parts of one chat, and finds which of them a template has left out."""

    def __init__(self) -> None:
        self._parts: dict[str, tuple[str, int]] = {}  # what each mark is in, and how many times

    def put_in(self, turns: list[Turn], tools: list[Turn]) -> tuple[list[Turn], list[Turn]]:
        thought, last = split_thought(turns[-1])
        turns = [*(split_thought(turn)[1] for turn in turns[:-1]), last]
        if thought:
            last[REASONING] = self._marked(thought, "reasoning")
        awaited: list[str] = []
        for turn in turns:
            turn["content"] = self._marked(turn["content"], CONTENTS[turn["role"]])
            if documents := turn.get(DOCUMENTS):
                turn[DOCUMENTS] = [
                    each | {"text": self._marked(each["text"], "a document")} for each in documents
                ]
            if calls := turn.get("tool_calls"):
                turn["tool_calls"] = [self._function(call, "a tool call") for call in calls]
                awaited = [call.get("id") for call in calls]
            elif (call_id := turn.get("tool_call_id")) and call_id in awaited:
                if call_id != awaited[0]:
                    turn["tool_call_id"] = self._id_out_of_order(call_id)
                awaited.remove(call_id)
        return turns, [self._function(tool, "a tool's definition") for tool in tools]

    def require_in(self, text: str) -> None:
        found = Counter(re.findall(MARK + r"\d{6}", text))
        for mark, (part, count) in self._parts.items():
            if found[mark] < count and text.count(mark) < count:
                raise Unfit(
                    f"has {part} that the model's chat template leaves out; remove it, or write "
                    "it as a plain question or answer"
                )

    def _id_out_of_order(self, call_id: str) -> str:
        """Its mark is as long as it is, since some templates insist on one length."""
        mark = f"q{len(self._parts)}z".ljust(max(len(call_id), 8), "q")
        self._parts[mark] = "replies that are out of order, with ids", 1
        return mark

    def _function(self, tool: Turn, part: str) -> Turn:
        function = dict(tool["function"])
        for field in filter(function.get, ("name", "description", "arguments")):
            function[field] = self._marked(function[field], part)
        return tool | {"function": function}

    def _marked(self, value: Any, part: str) -> Any:
        if isinstance(value, dict):
            return {self._marked(k, part): self._marked(v, part) for k, v in value.items()}
        if isinstance(value, list):
            return [self._marked(each, part) for each in value]
        if not value or value is True:  # a template may test these, and their keys are marked
            return value
        mark = f"{MARK}{len(self._parts):06}"
        value, count = WORD_END.subn(mark, value) if isinstance(value, str) else (int(mark), 1)
        self._parts[mark] = part, count
        return value
