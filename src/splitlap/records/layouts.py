"""How a table's row or a JSON object becomes a document.

The names are those of TRL, axolotl, LLaMA-Factory and OpenAI's files. What would change the meaning
of a row is either kept or is the reason to skip it: an answer is never learnt without a part of its
question, nor when the row marks it as one not to learn.
"""

import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec

from splitlap.records.documents import (
    LONGEST_DOCUMENT,
    Chat,
    Document,
    Function,
    Message,
    Text,
    ToolCall,
    Unusable,
    field_name,
    tidy,
)

Row = Mapping[str, Any]

MOST_MESSAGES = 1000
DEEPEST_JSON = 32  # in a tool's definition or arguments
SAMPLE_ROWS = 200  # whose names count
PROSE_WORDS = 4  # in the average filled cell
PLAIN_SHARE = 0.35  # of those words, that are neither numbers nor capitalised
LINK_SHARE = 0.08  # of the words of prose in capitals, that are among these
LINKS = {"A", "AND", "AT", "FOR", "IN", "IS", "NO", "NOT", "OF", "ON", "RE", "THE", "TO", "WITH"}
REMARK_SHARE = 0.02  # of a table's prose; a column with less holds only remarks
MOST_COLUMNS_NAMED = 20

CHATS = ("messages", "conversations", "conversation")
NOTES = ("note", "body", "content", "narrative")  # never only remarks, however few are filled
SYSTEMS = ("system", "system_prompt")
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
WEIGHTS = ("weight", "train", "training", "loss")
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
BAD_ANSWER = "is labelled as a bad answer, which is not learnt"
MARKED_OFF = "is marked as not to be learnt"
ODD_WEIGHT = "has a weight other than 0 or 1; use one of those"
NO_ANSWER = "has no answer; add a message whose role is `assistant`"
NO_ROLE = "has a message without `role` or `content`; give each message both"
PARTLY_MARKED = "marks only a part of an answer to be learnt; mark whole messages"
NO_PROSE = "has no one column of prose"
NO_NOTES = "has no prose"
MISWRITTEN = "`", "has different text in two columns"  # how the reasons for a bad field begin
NO_PROMPT = "has an answer but no prompt; add the question"


class _Twice(str):
    """What two columns of one name hold, where they differ. It matters only if it is to be read."""


def by_name(cells: Iterable[tuple[str, Any]]) -> dict[str, Any]:
    fields: dict[str, Any] = {}
    for written, cell in cells:
        name = field_name(written)
        if name not in fields or _first(fields, [name]) is None:
            fields[name] = cell
        elif _first({name: cell}, [name]) is not None and cell != fields[name]:
            fields[name] = _Twice(f"{fields[name]} {cell}")
    return fields


def names_a_document(names: Iterable[str]) -> bool:
    names = set(map(field_name, names))
    pair = (names & set(QUESTIONS) and names & set(ANSWERS)) or {"q", "a"} <= names
    return bool(pair or names & {"text", "chosen", *CHATS})


def is_named(first_rows: Sequence[Row], columns: Sequence[str]) -> bool:
    """Whether names say what to read, so that the prose need not be looked for."""
    rows = [_by_name(row) for row in first_rows]
    is_chosen = any(field_name(name) in row for name in columns for row in rows)
    return is_chosen or names_a_document(name for row in rows for name in _meant(row))


def shared_by_rows(wrapper: Row) -> dict[str, Any]:
    """What an object says for each of the questions that it lists, such as their contract."""
    fields = _by_name(wrapper)
    names = "context", "passage", *SOURCES, *SYSTEMS
    marks = {name: False for name in ("label", "kto_tag") if fields.get(name) is False}
    marks |= {name: fields[name] for name in ("weight", "train") if _is_leaf(fields.get(name, []))}
    return {name: fields[name] for name in names if _is_prose([fields.get(name)])} | marks


def with_shared(row: Row, shared: dict[str, Any]) -> Row:
    """A question's own fields come first, and prose needs none."""
    own = _by_name(row) if shared else {}
    if not own.keys() & {*QUESTIONS, *CHATS, "q", "chosen"}:
        return row
    own |= dict.fromkeys(SYSTEMS, _first(own, SYSTEMS))
    return {**row, **{name: text for name, text in shared.items() if _first(own, [name]) is None}}


def for_table(
    first_rows: Sequence[Row], columns: Sequence[str] = ()
) -> Callable[[Row], Document | None]:
    """How to read each row of a table or object of a JSON file, given its first rows.

    The office's chosen `columns` come first, then the known names, then the one column of prose.
    """
    rows = [_by_name(row) for row in first_rows]
    names = list(dict.fromkeys(name for row in rows for name in row if name))
    if chosen := [name for name in map(field_name, columns) if name in names]:
        return partial(_from_columns, chosen)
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
        for name, cell in _by_name(row).items():
            cells[name].append(cell if name and isinstance(cell, str) else "")
    sizes = {name: sum(map(len, column)) for name, column in cells.items() if _is_prose(column)}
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
    fields = _meant(_by_name(row))
    if not names_a_document(fields):
        raise Unusable(f"has no {FIELDS}; rename the field that holds the text")
    if turns := _turns(fields):
        return _chat(turns, fields)
    if text := _text(fields.get("text"), "text"):
        if _says_no(fields, "weight", "train"):
            raise Unusable(MARKED_OFF)
        return Text(text)
    if _first(fields, QUESTIONS):
        raise Unusable("has a prompt but no completion; add the answer")
    return None


def has_rejected(row: Row) -> bool:
    return bool(_first(_by_name(row), REJECTIONS))


def _meant(fields: dict[str, Any]) -> dict[str, Any]:
    """Without the everyday words that hold something else here, such as a conversation's id."""

    def meant(name: str, value: Any) -> bool:
        if name in CHATS[1:]:
            return isinstance(value, list) or str(value).lstrip().startswith("[")
        return name not in ANSWERS[1:] or "text" not in fields or bool(fields.keys() & QUESTIONS)

    if {"q", "a"} <= fields.keys():
        fields = {"question": fields["q"], "answer": fields["a"]} | fields
    return {
        name: _messages_in(value) if name in ("prompt", "completion", "chosen") else value
        for name, value in fields.items()
        if meant(name, value)
    }


def _messages_in(cell: Any) -> Any:
    """A table's cell holds a list of messages as JSON. Any other JSON is text."""
    with suppress(Unusable):
        turns = _objects(_decoded(cell, "messages"), "messages")
        if turns and all(_message(_by_name(turn)) for turn in turns):
            return turns
    return cell


def _from_columns(columns: list[str], row: Row) -> Document | None:
    fields = _by_name(row)
    if not fields.keys() & columns:
        raise Unusable(f"has no `{columns[0][:30]}`; rename the field that holds the text")
    text = "\n\n".join(filter(None, (_text(fields.get(name), name[:30]) for name in columns)))
    return Text(text) if text else None


def _cells(rows: list[dict[str, Any]]) -> list[Any]:
    return [cell for row in rows for cell in row.values()]


def _is_prose(cells: list[Any]) -> bool:
    """Names, addresses and dates may be long too, but nearly all their words have capitals."""
    texts = [cell for cell in cells if isinstance(cell, str) and cell.strip()]
    words = [word for text in texts for word in text.split()]
    plain = sum(word[0].isalpha() and not word.istitle() for word in words)
    return len(words) >= PROSE_WORDS * len(texts) > 0 and plain >= PLAIN_SHARE * len(words)


def has_prose(value: Any) -> bool:
    return any(_is_prose([leaf]) for level in _levels(value) for leaf in level)


def _levels(value: Any) -> Iterable[list[Any]]:
    level = [value]
    while level:
        yield level
        inner = (item.values() if isinstance(item, dict) else item for item in level)
        level = [each for items in inner if not _is_leaf(items) for each in items]


def _is_leaf(value: Any) -> bool:
    return isinstance(value, str | int | float | None)


def _turns(fields: dict[str, Any]) -> list[Any]:
    """The row's messages as they are written, or none if it has neither a chat nor an answer."""
    if chat := _first(fields, CHATS):
        turns = _objects(_decoded(chat, "messages"), "messages")
        return turns + (_as_turns(fields["chosen"], "assistant") if _awaits(turns, fields) else [])
    answer = _first(fields, ANSWERS)
    if not answer or not (fields.keys() & QUESTIONS or isinstance(answer, list)):
        if answer and not _first(fields, ["text"]):
            raise Unusable(NO_PROMPT)
        return []
    answers = _as_turns(answer, "assistant")
    if isinstance(answer, str):
        answers[0]["reasoning"] = _first(fields, REASONING)
    roles = [_role(_by_name(turn)) for turn in answers]
    first = roles.index("assistant") if "assistant" in roles else 0
    said = _message(_by_name(answers[first])).content
    if "user" in roles[: first + 1]:  # the whole chat, with the prompt repeated in it
        _require_question_in(answers, fields, said)
        return answers
    if isinstance(fields.get("prompt"), list):
        # TRL learns the completion alone, and not the earlier answers in its prompt.
        prompt = [turn | {"weight": 0} for turn in _objects(fields["prompt"], "prompt")]
        _require_question_in(prompt + answers, fields, said)
        return prompt + answers
    question = {"role": "user", "content": "\n\n".join(_question(fields, said))}
    return [*answers[:first], *_history(fields), question, *answers[first:]]


def _require_question_in(turns: list[Any], fields: dict[str, Any], answer: str) -> None:
    said = [_message(_by_name(turn)).content for turn in turns]
    beside = fields | {"prompt": None} if isinstance(fields.get("prompt"), list) else fields
    if not all(part in "\n".join(said) for part in _question(beside, answer, said)):
        raise Unusable("has a part of its question apart from its messages; write it into them")


def _question(fields: dict[str, Any], answer: str, messages: Sequence[str] = ()) -> list[str]:
    """The parts of a row's question. A `completion` follows its prompt, and no other source."""
    parts = [_text(fields.get(name), name) for name in QUESTIONS]
    if not _first(fields, ["completion"]):
        if (choices := _first(fields, CHOICES)) or "b" in fields:
            if not messages:
                raise Unusable("has choices apart from its question; write them into the question")
            leaves = (each for level in _levels(choices or fields["b"]) for each in level)
            parts += [tidy(each) for each in leaves if isinstance(each, str)]
        parts += [_text(fields[name], name) for name in SOURCES if _is_prose([fields.get(name)])]
        text = _text(fields.get("text"), "text")
        if text and all(each.strip() in text for each in (answer, *parts)):
            earlier = [tidy(turn["content"]) for turn in _history(fields)]
            system = _text(_first(fields, SYSTEMS), "system")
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
    is_prose = RUNS_ON.match(after) or any(
        all(map(RUNS_ON.match, before.split(x)[1:])) for x in words
    )
    return text if is_prose or without_others(after) else without_others(before)


def _awaits(turns: list[Any], fields: dict[str, Any]) -> bool:
    return bool(turns and fields.get("chosen")) and _role(_by_name(turns[-1])) != "assistant"


def _as_turns(value: Any, role: str) -> list[Any]:
    if isinstance(value, list | dict):
        return _objects(value if isinstance(value, list) else [value], "completion")
    return [{"role": role, "content": _text(value, "completion")}]


def _history(fields: dict[str, Any]) -> list[Any]:
    try:
        pairs = _decoded(_first(fields, ["history"]) or [], "history")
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
    if _first(fields, MEDIA):
        raise Unusable(NOT_TEXT)
    is_bad = field_name(str(fields.get("label"))) == "false"  # 0 is most often a class's number
    if is_bad or _says_no(fields, "kto_tag", "weight", "train") or not _row_weight(fields):
        raise Unusable(BAD_ANSWER)
    messages = [_message(_by_name(turn)) for turn in turns]
    messages = [message for message in messages if message.content or message.role != "system"]
    system = _text(_first(fields, SYSTEMS), "system")
    if system and not any(message.role == "system" for message in messages[:1]):
        messages.insert(0, Message("system", system))
    while messages and not messages[-1].learnt:
        messages.pop()  # nothing after the last answer has a loss or bears on one
    if not messages:
        raise Unusable(NO_ANSWER)
    if any(m.role == "assistant" and not (m.content or m.tool_calls) for m in messages):
        raise Unusable("has an empty answer; fill it in or remove it")
    if any(m.role == "user" and not m.content for m in messages) or len(messages) == 1:
        raise Unusable(NO_PROMPT)
    tools = _objects(_decoded(_first(fields, ["tools", "functions"]) or [], "tools"), "tools")
    tools = [
        tool if isinstance(tool.get("function"), dict) else {"type": "function", "function": tool}
        for tool in tools
    ]
    chat = Chat(tuple(messages), tuple(map(_shallow, tools)))
    if len(msgspec.json.encode(chat).decode()) > LONGEST_DOCUMENT:
        raise Unusable(f"is longer than {LONGEST_DOCUMENT:,} characters; split it")
    return chat


def _role(turn: dict[str, Any]) -> str:
    written = field_name(_text(_first(turn, ["role", "from"]), "role"))
    if not written:
        raise Unusable(NO_ROLE)
    if written not in ROLES:
        raise Unusable("has an unknown role; use `system`, `user`, `assistant` or `tool`")
    return ROLES[written]


def _message(turn: dict[str, Any]) -> Message:
    role, written = _role(turn), _first(turn, ["content", "value"])
    calls = _first(turn, ["tool_calls", "function_call"])
    if not calls and not turn.keys() & {"content", "value"}:
        raise Unusable(NO_ROLE)
    if field_name(_first(turn, ["role", "from"])) == "function_call":
        calls, written = written, None
    if role == "tool":
        if isinstance(written, dict | int | float):
            written = msgspec.json.encode(_shallow(written)).decode()
        reply_to, name = (_text(turn.get(key), key) for key in ("tool_call_id", "name"))
        return Message(role, _content(written)[0], tool_call_id=reply_to, name=name)
    content, thought = _content(written)
    if role != "assistant":
        return Message(role, content)
    if _first(turn, PARTLY_LEARNT):
        raise Unusable(PARTLY_MARKED)
    calls = _decoded(calls or [], "tool_calls")
    return Message(
        role,
        content,
        _text(_first(turn, REASONING), "reasoning") or thought,
        tuple(map(_call, _objects([calls] if isinstance(calls, dict) else calls, "tool_calls"))),
        weight=_weight(turn),
    )


def _content(written: Any) -> tuple[str, str]:
    """The text and the reasoning, from a string or a list of parts."""
    if not isinstance(written, list):
        return _text(written, "content"), ""
    texts: list[str] = []
    thoughts: list[str] = []
    for part in written:
        part = _by_name(part) if isinstance(part, dict) else {"text": part}
        kind = part.get("type") or "text"
        if kind not in ("text", "input_text", "output_text", *REASONING):
            raise Unusable(NOT_TEXT)
        if not _weight(part):
            raise Unusable(PARTLY_MARKED)
        text = _first(part, ["text", "value", "content", *REASONING])
        if text is None and not part.keys() & {"text", "value", "content", *REASONING}:
            raise Unusable(NOT_TEXT)
        (thoughts if kind in REASONING else texts).append(_string(text, "content"))
    return _joined(texts), _joined(thoughts)


def _joined(parts: list[str]) -> str:
    """A line break goes between two parts if neither has a space there."""
    text = ""
    for part in filter(None, parts):
        text += "\n" + part if text[-1:].strip() and part[0].strip() else part
    return tidy(text)


def _weight(turn: dict[str, Any]) -> int:
    if _first(turn, WEIGHTS) not in (None, 0, 1):
        raise Unusable(ODD_WEIGHT)
    return 0 if _says_no(turn, *WEIGHTS) else 1


def _says_no(fields: dict[str, Any], *marks: str) -> bool:
    """Whether any of these is false or zero, as a value or as a table's cell writes it."""
    return any(re.fullmatch(r"false|0(\.0+)?", field_name(str(fields.get(x)))) for x in marks)


def _row_weight(fields: dict[str, Any]) -> int:
    """A table's cells are strings, and its `loss` or `training` may be about something else."""
    said = field_name(str(fields.get("weight")))
    return _weight({"weight": float(said)}) if re.fullmatch(r"-?\d*\.?\d+", said) else 1


def _call(written: dict[str, Any]) -> ToolCall:
    function = written.get("function", written)
    if isinstance(function, dict) and isinstance(function.get("name"), str):
        arguments = _decoded(_first(function, ["arguments", "parameters"]) or {}, "arguments")
        if isinstance(arguments, dict):
            call_id = _text(written.get("id"), "id")
            return ToolCall(Function(function["name"], _shallow(arguments)), call_id)
    raise Unusable("has a tool call without a `name` and an object of `arguments`; give it both")


def _by_name(fields: Row) -> dict[str, Any]:
    return by_name(fields.items())


def _first(fields: Row, names: Iterable[str]) -> Any:
    """The first of these fields that is filled in. A zero counts as filled."""
    values = (fields.get(name) for name in names)
    filled = (v for v in values if (v.strip() if isinstance(v, str) else v) not in ("", [], {}))
    return next((value for value in filled if value is not None), None)


def _string(value: Any, name: str) -> str:
    if isinstance(value, _Twice):
        raise Unusable(f"has different text in two columns that are both `{name}`; rename one")
    if not isinstance(value, str | None):
        raise Unusable(f"`{name}` is not a string; put it in quotes")
    return value or ""


def _text(value: Any, name: str) -> str:
    return tidy(_string(value, name))


def _decoded(value: Any, name: str) -> Any:
    """A table's cell holds JSON as a string, and so do some fields of JSON files."""
    try:
        return msgspec.json.decode(value) if isinstance(value, str) else value
    except (msgspec.DecodeError, RecursionError, UnicodeError) as error:
        raise Unusable(f"`{name}` is not valid JSON; correct it") from error


def _objects(value: Any, name: str) -> list[Any]:
    if not isinstance(value, list) or not all(isinstance(item, dict) for item in value):
        raise Unusable(f"`{name}` is not a list of objects; correct it")
    return value


def _shallow(value: Any) -> Any:
    if sum(1 for _ in _levels(value)) > DEEPEST_JSON:
        raise Unusable(f"has JSON nested over {DEEPEST_JSON} deep; flatten it")
    return value
