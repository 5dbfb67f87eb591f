"""How a table's row or a JSON object becomes a document.

The names are those of TRL, axolotl, LLaMA-Factory, verl and OpenAI. What would change the meaning
of a row is either kept or is the reason to skip it: an answer is never learnt without a part of its
question, nor when the row marks it as one not to learn.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from splitlap.records.document import (
    LONGEST_DOCUMENT,
    Chat,
    Document,
    Excerpt,
    Function,
    Message,
    Text,
    ToolCall,
    Unusable,
    field_name,
    labelled,
    tidy,
)
from splitlap.records.excerpts import ATTACHED, EXCERPTS, excerpts_in
from splitlap.records.fields import (
    PROSE_WORDS,
    decoded,
    first_of,
    is_filled,
    is_leaf,
    is_prose,
    levels,
    named,
    string,
    text_of,
    unpacked,
    with_inner,
)
from splitlap.records.fields import Row as Row
from splitlap.records.fields import by_name as by_name
from splitlap.records.fields import has_prose as has_prose
from splitlap.records.front_ends import NOT_THE_JSON
from splitlap.records.ratings import (
    ROW_WEIGHTS,
    UNCLEAR,
    WEIGHTS,
    correction_in,
    feedback_of,
    is_against,
    may_rate_a_note,
    unclear,
    weights_in,
)

MOST_MESSAGES = 1000
DEEPEST_JSON = 32  # in a tool's definition or arguments
SAMPLE_ROWS = 200  # whose names count
LINK_SHARE = 0.08  # of the words of prose in capitals, that are among these
LINKS = {"A", "AND", "AT", "FOR", "IN", "IS", "NO", "NOT", "OF", "ON", "RE", "THE", "TO", "WITH"}
REMARK_SHARE = 0.02  # of a table's prose; a column with less holds only remarks
MOST_COLUMNS_NAMED = 20

CHATS = ("messages", "conversations", "conversation")
NOTES = ("note", "body", "content", "narrative")  # never only remarks, however few are filled
SYSTEMS = ("system", "system_prompt", "custom_instructions")
# All of these that are filled in make the question, in this order.
QUESTIONS: tuple[str, ...] = ("instruction", "prompt", "context", "passage", "input", "inputs")
QUESTIONS += ("question", "query", "problem")
# What a question may be about. They follow it if they hold prose, and not a file's name.
SOURCES = ("document", "article", "contract", "clause", "facts", "background", "transcript")
ANSWERS: tuple[str, ...] = ("completion", "output", "response", "answer", "reply", "chosen")
ANSWERS += ("solution", "outputs", "target", "targets")
REJECTIONS = ("rejected", *(f"rejected_{name}" for name in ANSWERS))
CHOICES = ("choices", "options", "option b", "option_b", "option 2", "choice b", "choice_b")
REASONING = ("reasoning_content", "reasoning", "thinking")
SETTINGS = "chat_template_kwargs"
SETTINGS_READ = "documents", "custom_instructions", "enable_thinking"
OUTER = "(outer)"  # holds the other fields of an object that lists its rows
PARTLY_LEARNT = ("train_detail", "training_detail")
MEDIA = ("image", "images", "videos", "audios")
ROLES = {
    **dict.fromkeys(["system", "developer"], "system"),
    **dict.fromkeys(["user", "human"], "user"),
    **dict.fromkeys(["assistant", "gpt", "model", "bot", "function_call"], "assistant"),
    **dict.fromkeys(["tool", "observation", "function", "ipython"], "tool"),
}
# What templates put around an example: Alpaca's opening, control tokens, and labels.
TEMPLATE = re.compile(
    r"Below is an instruction.{,200}?request\.|(?:<\|\w+\|>|<\w+_of_turn>)(?:[a-z]+\b(?=\n|<))?"
    r"|</?s>|<[be]os>|<</?SYS>>|\[/?INST\]|(?:#+ ?|\b)\w+: *$|#+ *$",
    re.M,
)
RUNS_ON = re.compile(r" [a-z]+[ .,]")  # as a sentence does, and no template
FIELDS = "`text`, `messages`, or `prompt` and `completion`"
NOT_TEXT = "has a picture, a recording or another part that is not text; remove it"
BAD_ANSWER = "is marked off or as a bad answer, but not by clear feedback, so it is left out"
MARKED_OFF = "is marked as not to be learnt"
ODD_WEIGHT = "has a weight other than 0 or 1; use one of those"
RATED_QUESTION = f"{UNCLEAR}, on a question; put it on the answer that it is about"
NO_ANSWER = "has no answer; add a message whose role is `assistant`"
NOT_TO_LEARN = BAD_ANSWER, MARKED_OFF, NO_ANSWER, UNCLEAR  # a reread withdraws such a row
NO_FILE = "has a question about a file whose text is not there; put that in its `documents`"
NO_ROLE = "has a message without `role` or `content`; give each message both"
PARTLY_MARKED = "marks only a part of an answer to be learnt; mark whole messages"
NO_PROSE = "has no one column of prose"
NO_NOTES = "has no prose"
MISWRITTEN = "`", "has different text in two columns"  # how the reasons for a bad field begin
NO_PROMPT = "has an answer but no prompt; add the question"
# These hold text to learn, whose own words and keys rate nothing.
CONTENTS = {*CHATS, *SYSTEMS, *QUESTIONS, *SOURCES, *ANSWERS, *REASONING, *EXCERPTS, *CHOICES}
CONTENTS |= {"text", "content", "value", "history", "tools", "functions", "tool_calls", "q", "a"}
CONTENTS |= {"function_call", "name", *REJECTIONS}


def names_a_document(names: Iterable[str]) -> bool:
    names = set(map(field_name, names))
    pair = (names & set(QUESTIONS) and names & set(ANSWERS)) or {"q", "a"} <= names
    return bool(pair or names & {"text", "chosen", *CHATS})


def is_named(first_rows: Sequence[Row], columns: Sequence[str]) -> bool:
    """Whether names say what to read, so that the prose need not be looked for."""
    rows = [named(row) for row in first_rows]
    is_chosen = any(field_name(name) in row for name in columns for row in rows)
    return is_chosen or names_a_document(name for row in rows for name in meant(row))


def shared_by_rows(wrapper: Row) -> dict[str, Any]:
    """What an object says for each of the questions that it lists, such as their contract."""
    fields = named(wrapper)
    names = "context", "passage", *SOURCES, *SYSTEMS
    shared = {name: fields[name] for name in names if is_prose([fields.get(name)])}
    shared |= {name: fields[name] for name in ROW_WEIGHTS if is_leaf(fields.get(name, []))}
    rest = {name: x for name, x in fields.items() if name not in shared and not _lists_rows(x)}
    shared |= {name: rest.pop(name) for name in (*EXCERPTS, "label", "kto_tag") if name in rest}
    return shared | {OUTER: rest} if rest else shared


def _lists_rows(value: Any) -> bool:
    is_list = isinstance(value, list)
    return is_list and all(isinstance(row, dict) and names_a_document(row) for row in value)


def with_shared(row: Row, shared: dict[str, Any]) -> Row:
    """A row's own fields come first, and prose needs only what may rate it."""
    if not shared:
        return row
    own = named(row)
    if not own.keys() & {*QUESTIONS, *CHATS, "q", "chosen"}:
        shared = {name: value for name, value in shared.items() if name not in CONTENTS}
    own |= dict.fromkeys(SYSTEMS, first_of(own, SYSTEMS))
    return {**row, **{name: text for name, text in shared.items() if first_of(own, [name]) is None}}


def for_table(
    first_rows: Sequence[Row], columns: Sequence[str] = ()
) -> Callable[[Row], Document | None]:
    """How to read each row of a table or object of a JSON file, given its first rows.

    The office's chosen `columns` come first, then the known names, then the one column of prose.
    """
    rows = [named(row) for row in first_rows]
    names = list(dict.fromkeys(name for row in rows for name in row if name))
    if chosen := [name for name in map(field_name, columns) if name in names]:
        return partial(_from_columns, chosen)
    if "iscreatedbyuser" in names:  # whose bad answers would pass for notes
        raise Unusable(NOT_THE_JSON)
    if not names or is_named(rows[:SAMPLE_ROWS], ()):
        return from_fields
    prose, _ = prose_columns(rows)
    nested = any(isinstance(cell, list | dict) and has_prose(cell) for cell in _cells(rows))
    if len(prose) == 1 and not nested and _holds_notes(prose[0], rows, names):
        return partial(_from_columns, prose)
    listed = ", ".join(f"`{name[:30]}`" for name in names[:MOST_COLUMNS_NAMED])
    raise Unusable(f"{NO_PROSE} among {listed}; choose with --column, or name them {FIELDS}")


def prose_columns(first_rows: Sequence[Row]) -> tuple[list[str], list[str]]:
    """The columns that may hold a table's notes, and those that hold only a few remarks."""
    cells = defaultdict(list)
    for row in first_rows:
        for name, cell in named(row).items():
            cells[name].append(cell if name and isinstance(cell, str) else "")
    sizes = {name: sum(map(len, column)) for name, column in cells.items() if is_prose(column)}
    least, known = REMARK_SHARE * sum(sizes.values()), {*NOTES, *QUESTIONS, *ANSWERS}
    remarks = [
        name
        for name, size in sizes.items()
        if size < least and re.split(r"[\W_]", name)[-1].removesuffix("s") not in known
    ]
    return [name for name in sizes if name not in remarks], remarks


def _holds_notes(column: str, rows: list[dict[str, Any]], names: list[str]) -> bool:
    """Not questions without their answers, nor addresses in capitals."""
    singular = {name.removesuffix("s") for name in names}
    is_asked = column.removesuffix("s") in QUESTIONS and not singular.isdisjoint(ANSWERS)
    text = " ".join(str(row.get(column) or "") for row in rows)
    words = text.split()
    is_list = text.isupper() and sum(word in LINKS for word in words) < LINK_SHARE * len(words)
    return column not in (*QUESTIONS, *SYSTEMS, "rejected") and not is_asked and not is_list


def from_fields(row: Row) -> Document | None:
    """The document in one row or object, or None if it is blank."""
    fields = meant(row)
    if not names_a_document(fields):
        raise Unusable(f"has no {FIELDS}; rename the field that holds the text")
    if turns := _turns(fields):
        return _chat(turns, fields)
    if text := text_of(fields.get("text"), "text"):
        return _unless_marked_off(Text(text), fields)
    if first_of(fields, QUESTIONS):
        raise Unusable("has a prompt but no completion; add the answer")
    return None


def objected(row: Row) -> Chat:
    """The row's chat, in which each answer that is marked off, or may be, is a bad one."""

    def is_open(judge: Callable[[Row, str], bool], fields: Row, answer: Message) -> bool:
        with suppress(Unusable):
            return judge(fields, answer.content)
        return True

    with suppress(Unusable):
        turns = [*map(named, _turns(fields := meant(row)))]
        said = _with_sources([*map(_said, turns)], turns, fields)
        own = [at for at, each in enumerate(said) if each.role == "assistant"]
        bad = {at for at in own if is_open(is_rated_bad, turns[at], said[at])}
        bad.update(at for at in own[-1:] if is_open(_is_marked_bad, fields, said[at]))
        system = text_of(first_of(fields, SYSTEMS), "system")
        marked = (replace(x, label=False) if at in bad else x for at, x in enumerate(said))
        return Chat((*([Message("system", system)] if system else []), *marked))
    return Chat(())


def has_rejected(row: Row) -> bool:
    return bool(first_of(named(row), REJECTIONS))


def meant(row: Row) -> dict[str, Any]:
    """Without the everyday words that hold something else here, such as a conversation's id."""

    def is_meant(name: str, value: Any) -> bool:
        if name in CHATS[1:]:
            return isinstance(value, list) or str(value).lstrip().startswith("[")
        return name not in ANSWERS[1:] or "text" not in fields or bool(fields.keys() & QUESTIONS)

    fields = named(row)
    if {"q", "a"} <= fields.keys():
        fields = {"question": fields["q"], "answer": fields["a"]} | fields
    if isinstance(settings := unpacked(fields.get(SETTINGS)), dict):
        given = (x for x in named(settings).items() if x[0] in SETTINGS_READ)
        fields |= {name: value for name, value in given if first_of(fields, [name]) is None}
    found = {
        name: _messages_in(value) if name in ("prompt", "completion", "chosen") else value
        for name, value in fields.items()
        if is_meant(name, value)
    }
    # "True" and "False" are flags only beside another answer.
    worded = [x for x in ("chosen", "rejected") if isinstance(found.get(x), str)]
    if (flags := [x for x in worded if _is_flag(found[x])]) and not _has_own_answer(found):
        found |= {name: _as_turns(found[name], "assistant") for name in flags}
    return found


def _has_own_answer(fields: Row) -> bool:
    if chat := first_of(fields, CHATS):
        return any(
            is_answer(named(x)) for x in _objects(decoded(chat, "messages"), "messages")[-1:]
        )
    return bool(first_of(fields, {"text", *ANSWERS} - {"chosen"}))


def _is_flag(value: Any) -> bool:
    return str(value).lower() in ("true", "false")


def _messages_in(cell: Any) -> Any:
    """A table's cell holds a list of messages as JSON. Any other JSON is text."""
    with suppress(Unusable):
        turns = _objects(decoded(cell, "messages"), "messages")
        if turns and all(_said(named(turn)) for turn in turns):
            return turns
    return cell


def _from_columns(columns: list[str], row: Row) -> Document | None:
    fields = named(row)
    if not fields.keys() & columns:
        raise Unusable(f"has no `{columns[0][:30]}`; rename the field that holds the text")
    document = labelled([(name, text_of(fields.get(name), name[:30])) for name in columns])
    rest = {name: cell for name, cell in fields.items() if name not in columns}
    return _unless_marked_off(document, rest) if document.text else None


def _unless_marked_off(prose: Text, fields: Row) -> Text:
    if _is_marked_bad({x: v for x, v in fields.items() if may_rate_a_note(x, v)}, prose.text):
        raise Unusable(MARKED_OFF)
    return prose


def _is_marked_bad(fields: Row, taught: str) -> bool:
    """Whether a row of any layout speaks against the text that it would teach."""
    chosen, rejected = (_last_said(first_of(fields, x)) for x in (["chosen"], REJECTIONS))
    is_rejected = rejected in (taught, True) and chosen != taught
    is_off = 0 in weights_in(fields, ROW_WEIGHTS)
    return is_off or is_rejected or _speaks_against(fields, taught)


def _cells(rows: list[dict[str, Any]]) -> list[Any]:
    return [cell for row in rows for cell in row.values()]


def _turns(fields: dict[str, Any]) -> list[Any]:
    """The row's messages as they are written, or none if it has neither a chat nor an answer."""
    if chat := first_of(fields, CHATS):
        turns = _objects(decoded(chat, "messages"), "messages")
        return turns + _awaited(turns, fields)
    answer = first_of(fields, ANSWERS)
    if not answer or not (fields.keys() & QUESTIONS or isinstance(answer, list)):
        if answer and not first_of(fields, ["text"]):
            raise Unusable(NO_PROMPT)
        return []
    answers = _as_turns(answer, "assistant")
    if isinstance(answer, str):
        answers[0]["reasoning"] = first_of(fields, REASONING)
    roles = [_role(named(turn)) for turn in answers]
    first = roles.index("assistant") if "assistant" in roles else 0
    said = _said(named(answers[first])).content
    if "user" in roles[: first + 1]:  # the whole chat, with the prompt repeated in it
        _require_question_in(answers, fields, said)
        return answers
    if isinstance(fields.get("prompt"), list):
        # TRL learns the completion alone, and not the earlier answers in its prompt.
        prompt = [turn | {"weight": 0} for turn in _objects(fields["prompt"], "prompt")]
        _require_question_in(prompt + answers, fields, said)
        if prompt and is_answer(named(prompt[-1])) and roles[0] == "assistant":
            raise Unusable(PARTLY_MARKED)  # TRL goes on with that very message
        return prompt + answers
    question = {"role": "user", "content": "\n\n".join(_question(fields, said))}
    return [*answers[:first], *_history(fields), question, *answers[first:]]


def _require_question_in(turns: list[Any], fields: dict[str, Any], answer: str) -> None:
    said = [_said(named(turn)).content for turn in turns]
    beside = fields | {"prompt": None} if isinstance(fields.get("prompt"), list) else fields
    if not all(part in "\n".join(said) for part in _question(beside, answer, said)):
        raise Unusable("has a part of its question apart from its messages; write it into them")


def _question(fields: dict[str, Any], answer: str, messages: Sequence[str] = ()) -> list[str]:
    """The parts of a row's question. A `completion` follows its prompt, and no other source."""
    asked = (name for name in QUESTIONS if name not in EXCERPTS or is_leaf(fields.get(name)))
    parts = [text_of(fields.get(name), name) for name in asked]
    if not first_of(fields, ["completion"]):
        if (choices := first_of(fields, CHOICES)) or "b" in fields:
            if not messages:
                raise Unusable("has choices apart from its question; write them into the question")
            leaves = (each for level in levels(choices or fields["b"]) for each in level)
            parts += [tidy(each) for each in leaves if isinstance(each, str)]
        parts += [text_of(fields[name], name) for name in SOURCES if is_prose([fields.get(name)])]
        text = text_of(fields.get("text"), "text")
        if text and all(each.strip() in text for each in (answer, *parts)):
            earlier = [tidy(turn["content"]) for turn in _history(fields)]
            system = text_of(first_of(fields, SYSTEMS), "system")
            text = _beyond_example(text, [system, *earlier, *parts, *messages], answer)
        parts.append(text)
    return list(dict.fromkeys(filter(None, parts)))


def _beyond_example(text: str, others: list[str], answer: str) -> str:
    """Returns what a `text` that holds its row's question and answer adds to them.

    One that ends with the answer is the example again, as Alpaca's is. Any other is a source.
    """

    def without_others(part: str) -> str:
        for each in sorted(filter(None, map(str.strip, others)), key=len, reverse=True):
            part = re.sub(rf"(?<!\w){re.escape(each)}(?!\w)", "\n", part)
        left = tidy(TEMPLATE.sub("\n", part)).strip()
        return left if len(re.findall(r"\w+", left)) >= PROSE_WORDS else ""

    before, _, after = text.rpartition(answer.strip() or text)
    words = (x for x in map(str.strip, others) if x[-1:].isalnum() and x in before)
    runs_on = RUNS_ON.match(after) or any(
        all(map(RUNS_ON.match, before.split(x)[1:])) for x in words
    )
    return text if runs_on or without_others(after) else without_others(before)


def _awaited(turns: list[Any], fields: dict[str, Any]) -> list[Any]:
    """The answer beside messages that end with a question."""
    answer = first_of(fields, ["chosen", *ANSWERS])
    is_open = bool(turns and answer) and _role(named(turns[-1])) != "assistant"
    return _as_turns(answer, "assistant") if is_open else []


def _as_turns(value: Any, role: str) -> list[Any]:
    if isinstance(value, list | dict):
        return _objects(value if isinstance(value, list) else [value], "completion")
    return [{"role": role, "content": text_of(value, "completion")}]


def _history(fields: dict[str, Any]) -> list[Any]:
    try:
        pairs = decoded(first_of(fields, ["history"]) or [], "history")
        return [
            {"role": role, "content": content}
            for pair in msgspec.convert(pairs, list[tuple[str, str]])
            for role, content in zip(("user", "assistant"), pair, strict=True)
        ]
    except msgspec.ValidationError as error:
        raise Unusable("`history` is not a list of [question, answer] pairs") from error


def _chat(turns: list[Any], fields: dict[str, Any]) -> Chat:
    if len(turns) > MOST_MESSAGES:
        raise Unusable(f"has more than {MOST_MESSAGES:,} messages; split it")
    if first_of(fields, MEDIA):
        raise Unusable(NOT_TEXT)
    messages = [_message(named(turn)) for turn in turns]
    messages = _as_rated(messages, turns, fields)
    messages = _with_sources(messages, turns, fields)
    messages = [message for message in messages if message.content or message.role != "system"]
    system = text_of(first_of(fields, SYSTEMS), "system")
    if system and not any(message.role == "system" for message in messages[:1]):
        messages.insert(0, Message("system", system))
    while messages and not messages[-1].taught:
        messages.pop()  # nothing after the last answer has a loss or bears on one
    if not messages:
        raise Unusable(NO_ANSWER)
    if any(m.role == "assistant" and not (m.content or m.tool_calls) for m in messages):
        raise Unusable("has an empty answer; fill it in or remove it")
    if any(m.role == "user" and not m.content for m in messages) or len(messages) == 1:
        raise Unusable(NO_PROMPT)
    tools = _objects(decoded(first_of(fields, ["tools", "functions"]) or [], "tools"), "tools")
    tools = [
        tool if isinstance(tool.get("function"), dict) else {"type": "function", "function": tool}
        for tool in tools
    ]
    chat = Chat(tuple(messages), tuple(map(_shallow, tools)))
    if len(msgspec.json.encode(chat).decode()) > LONGEST_DOCUMENT:
        raise Unusable(f"is longer than {LONGEST_DOCUMENT:,} characters; split it")
    return chat


def _as_rated(messages: list[Message], turns: list[Any], fields: dict[str, Any]) -> list[Message]:
    """Puts the row's feedback on its last answer.

    Raises if the row, or its only answers, are marked off or in a way that is unclear.
    """
    last = max((at for at, each in enumerate(messages) if each.role == "assistant"), default=0)
    before, answer, weights = messages[:last], messages[last], weights_in(fields, ROW_WEIGHTS)
    rated = _as_pair(before, answer, fields) or _with_feedback(answer, fields)
    if rated.label is False and 0 not in weights:
        before = [replace(x, weight=0) if x.learnt else x for x in before]  # as TRL has them
    elif _is_marked_bad(fields, answer.content):
        raise Unusable(BAD_ANSWER)
    if weights - {1, None}:
        raise Unusable(ODD_WEIGHT)
    chosen = _last_said(first_of(fields, ["chosen"]))
    if chosen not in (None, (rated.correction or answer).content, True):
        raise unclear("chosen")
    if not any(each.taught for each in messages) and is_rated_bad(named(turns[last])):
        raise Unusable(BAD_ANSWER)
    return [*before, rated, *messages[last + 1 :]]


def _as_pair(before: list[Message], answer: Message, fields: Row) -> Message | None:
    """The `rejected` answer, with the chosen one as its correction. Both follow one prompt."""
    chosen, rejected = (_answers_in(first_of(fields, x)) for x in (["chosen"], REJECTIONS))
    if not (rejected and before and answer.learnt) or _speaks_against(fields):
        return None
    (*lead, worse), better = rejected, chosen[-1] if chosen else answer
    if answer.content not in (better.content, worse.content):
        return None
    better = answer if better.content == answer.content != worse.content else better
    asked = [replace(each, weight=1, label=None) for each in before]
    is_alike = lead == asked[-len(lead) :] if lead else len(chosen) < 2 or asked[-1].role == "user"
    is_answer = worse.role == "assistant" and (worse.content or worse.tool_calls)
    if not (is_alike and is_answer) or worse == better:
        return None
    return replace(worse, label=False, correction=better)


def _with_feedback(answer: Message, fields: Row) -> Message:
    """Takes the fields of its row, or its own. What is already against it stands."""
    outside = {name: value for name, value in fields.items() if name not in CONTENTS}
    label = feedback_of(outside, answer.content)
    if label is None or not answer.taught or (label and answer.label is False):
        return answer
    if _last_said(first_of(fields, REJECTIONS)) not in (None, False):
        return answer  # a pair that is also rated, on either of its answers
    written = (
        _answers_in(correction_in(each, answer.content)) for each in with_inner(outside, CONTENTS)
    )
    better = [x for x, *more in filter(None, written) if not more and x.content != answer.content]
    correction = better[0] if better and better[0].role == "assistant" else answer.correction
    return replace(answer, label=label, correction=None if label else correction)


def _answers_in(value: Any) -> list[Message]:
    """The messages in a field such as `rejected`. A flag has none."""
    if not is_filled(value) or _is_flag(value):
        return []
    value = _messages_in(value)
    if isinstance(value, dict) and not is_answer(named(value)):
        return []
    if isinstance(value, list) and not all(isinstance(each, dict) for each in value):
        return []
    turns = _as_turns(str(value) if is_leaf(value) else value, "assistant")
    return [_said(named(turn)) for turn in turns]


def _last_said(value: Any) -> str | bool | None:
    """The text of a `chosen` or `rejected` answer, or the flag that stands there."""
    value = _messages_in(value)
    if isinstance(value, list | dict):
        return _said(named(_as_turns(value, "assistant")[-1])).content if value else None
    if _is_flag(value):
        return str(value).lower() == "true"
    return None if value is None else tidy(str(value))


def _speaks_against(fields: Row, answer: str = "") -> bool:
    return is_against({x: value for x, value in fields.items() if x not in CONTENTS}, answer)


def is_rated_bad(turn: Row, answer: str = "") -> bool:
    """A message's own weight is no rating."""
    return _speaks_against(_unmasked(turn), answer)


def _unmasked(turn: Row) -> Row:
    return {name: value for name, value in turn.items() if name not in (*WEIGHTS, "masked")}


def _with_sources(messages: list[Message], turns: list[Any], fields: Row) -> list[Message]:
    """Gives each question the documents that its answer rests on, and the row's to the first."""
    said = [each.content for each in messages]
    beside: tuple[str, ...] = ("passage", *SOURCES)
    if first_of(fields, CHATS):
        beside += "instruction", "input"
    questions = [at for at, each in enumerate(messages) if each.role == "user"]
    if not questions:
        return messages
    found = {questions[0]: _sources_in(fields, beside, said)}
    thinks = {questions[0]: fields.get("enable_thinking")}
    for at, turn in enumerate(map(named, turns)):
        question = max((each for each in questions if each <= at), default=questions[0])
        found[question] = found.get(question, []) + _sources_in(turn, ("passage", *SOURCES), said)
        if turn.get("enable_thinking") is not None:
            thinks[question] = turn["enable_thinking"]
    if any(first_of(named(turns[at]), ATTACHED) and not found[at] for at in questions):
        raise Unusable(NO_FILE)
    return [
        replace(
            each,
            documents=tuple(dict.fromkeys(found.get(at, ()))),
            enable_thinking={"true": True, "false": False}.get(field_name(str(thinks.get(at)))),
        )
        for at, each in enumerate(messages)
    ]


def _sources_in(fields: Row, beside: Sequence[str], said: list[str]) -> list[Excerpt]:
    """Like a rating, a source counts at any depth."""
    return [x for each in with_inner(fields, CONTENTS) for x in excerpts_in(each, beside, said)]


def is_answer(turn: Row) -> bool:
    return ROLES.get(field_name(str(first_of(turn, ["role", "from"])))) == "assistant"


def _role(turn: dict[str, Any]) -> str:
    written = field_name(text_of(first_of(turn, ["role", "from"]), "role"))
    if not written:
        raise Unusable(NO_ROLE)
    if written not in ROLES:
        raise Unusable("has an unknown role; use `system`, `user`, `assistant` or `tool`")
    return ROLES[written]


def _message(turn: dict[str, Any]) -> Message:
    """An answer that is marked off or masked is still read, for the answers after it."""
    message, weights = _said(turn), weights_in(turn, WEIGHTS)
    if message.role == "tool":  # whose scores and errors are its own
        return message
    is_bad = is_rated_bad(turn, message.content)
    if message.role != "assistant":
        if is_bad:  # which may be about the answer before it, or the one after
            raise Unusable(RATED_QUESTION)
        return message
    if first_of(turn, PARTLY_LEARNT):
        raise Unusable(PARTLY_MARKED)
    if not weights <= {0, 1}:
        raise Unusable(ODD_WEIGHT)
    rated = _with_feedback(message, _unmasked(turn))
    is_masked = 0 in weights or weights_in(turn, ("masked",)) - {0}
    is_off = is_masked or (is_bad and rated.label is None)
    return replace(message, weight=0) if is_off else rated


def _said(turn: dict[str, Any]) -> Message:
    role, written = _role(turn), first_of(turn, ["content", "value"])
    calls = first_of(turn, ["tool_calls", "function_call"])
    if not calls and not turn.keys() & {"content", "value"}:
        raise Unusable(NO_ROLE)
    if field_name(first_of(turn, ["role", "from"])) == "function_call":
        calls, written = written, None
    if role == "tool":
        if isinstance(written, dict | int | float):
            written = msgspec.json.encode(_shallow(written)).decode()
        reply_to, name = (text_of(turn.get(key), key) for key in ("tool_call_id", "name"))
        return Message(role, _content(written)[0], tool_call_id=reply_to, name=name)
    content, thought = _content(written)
    if role != "assistant":
        return Message(role, content)
    calls = decoded(calls or [], "tool_calls")
    return Message(
        role,
        content,
        text_of(first_of(turn, REASONING), "reasoning") or thought,
        tuple(map(_call, _objects([calls] if isinstance(calls, dict) else calls, "tool_calls"))),
    )


def _content(written: Any) -> tuple[str, str]:
    """The text and the reasoning, from a string or a list of parts."""
    if not isinstance(written, list):
        return text_of(written, "content"), ""
    texts: list[str] = []
    thoughts: list[str] = []
    for part in written:
        part = named(part) if isinstance(part, dict) else {"text": part}
        kind = part.get("type") or "text"
        if kind not in ("text", "input_text", "output_text", *REASONING):
            raise Unusable(NOT_TEXT)
        if weights_in(part, WEIGHTS) - {1} or is_rated_bad(part):
            raise Unusable(PARTLY_MARKED)
        text = first_of(part, ["text", "value", "content", *REASONING])
        if text is None and not part.keys() & {"text", "value", "content", *REASONING}:
            raise Unusable(NOT_TEXT)
        (thoughts if kind in REASONING else texts).append(string(text, "content"))
    return _joined(texts), _joined(thoughts)


def _joined(parts: list[str]) -> str:
    """A line break goes between two parts if neither has a space there."""
    text = ""
    for part in filter(None, parts):
        text += "\n" + part if text[-1:].strip() and part[0].strip() else part
    return tidy(text)


def _call(written: dict[str, Any]) -> ToolCall:
    function = written.get("function", written)
    if isinstance(function, dict) and isinstance(function.get("name"), str):
        arguments = decoded(first_of(function, ["arguments", "parameters"]) or {}, "arguments")
        if isinstance(arguments, dict):
            call_id = text_of(written.get("id"), "id")
            return ToolCall(Function(function["name"], _shallow(arguments)), call_id)
    raise Unusable("has a tool call without a `name` and an object of `arguments`; give it both")


def _objects(value: Any, name: str) -> list[Any]:
    if not isinstance(value, list) or not all(isinstance(item, dict) for item in value):
        raise Unusable(f"`{name}` is not a list of objects; correct it")
    return value


def _shallow(value: Any) -> Any:
    if sum(1 for _ in levels(value)) > DEEPEST_JSON:
        raise Unusable(f"has JSON nested over {DEEPEST_JSON} deep; flatten it")
    return value
