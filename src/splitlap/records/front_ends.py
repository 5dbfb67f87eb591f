"""Turns a chat that a front end or OpenAI's preference format wrote into a row of `messages`.

Every field that is not used here is passed on, so that its rating is obeyed, or it is named.
ChatGPT's export is not read: its ratings are in another file, so bad answers would pass for good.
"""

import html
import re
from collections.abc import Iterator
from contextlib import suppress
from typing import Any, TypeGuard

from splitlap.records.document import Unusable
from splitlap.records.fields import decoded

Object = dict[str, Any]

LINKS = ("id", "parentId"), ("messageId", "parentMessageId"), ("uuid", "parent_message_uuid")
BLOCK = re.compile(r'<details (type="[^>]*)>(?:\s*<summary>.*?</summary>)?(.*?)</details>\s*', re.S)
QUOTATION = re.compile(r"^> ?", re.MULTILINE)
RATINGS = "thumbs_up", "feedback"  # of a message
OUTLIVED = "do_not_train"
RATED_BRANCHES = "\0rated branches"  # no file's own field
EXPORTED = "\0exported"  # marks a front end's chat, all of whose ratings are known
NOT_THE_JSON = "is LibreChat's export with no ratings and no order; export the chat as JSON instead"
NO_RATED = "rates a message that its chat does not have; export it again"


def as_row(value: Any) -> Any:
    """Returns anything else as it is."""
    match value:
        case {"snapshot": {"chat": {"chat": dict(chat)}}, "meta": dict(meta), "data": dict(data)}:
            return _open_webui_feedback(_without(value, "snapshot", "data"), chat, meta, data)
        case {"chat": {"messages": list()} as chat} | {"chat": {"history": dict()} as chat}:
            return _without(value, "chat") | _open_webui(chat)
        case {"history": {"messages": dict()}}:
            return _open_webui(value)
        case {"chat_messages": list(turns)} if _are_objects(turns):
            return _without(value, "chat_messages") | _branch([_claude(x) for x in turns])
        case {"messagesTree": list(turns)}:
            return as_row(_without(value, "messagesTree") | {"messages": turns})
        case {"messages": [{"isCreatedByUser": _}, *_] as turns} if _are_objects(turns):
            return _with_prefix(value) | _branch([_librechat(each) for each in _flattened(turns)])
        case {"input": {"messages": list(turns)} as given, "preferred_output": chosen}:
            rest = _without(value, "input", "preferred_output", "non_preferred_output")
            pair = {"chosen": chosen, "rejected": value.get("non_preferred_output")}
            return rest | _without(given, "messages") | {"prompt": turns} | pair
    return value


def with_rated_branches(row: Object) -> Iterator[Object]:
    """Yields what `as_row` gave, and a row for each rated answer that was then answered anew."""
    yield (own := _without(row, RATED_BRANCHES))
    for turns in row.get(RATED_BRANCHES, ()):
        yield own | {"messages": _only_last_learnt(turns)}


def _only_last_learnt(turns: list[Object]) -> list[Object]:
    earlier = (_without(each, *RATINGS) | {"weight": 0} for each in turns[:-1])
    return [*earlier, turns[-1]]


def _open_webui(chat: Object, last: Any = None) -> Object:
    """Its `history` has every branch, and its `messages` are a copy of one."""
    row, turns = _without(chat, "history", "messages"), chat.get("messages")
    match chat.get("history"):
        case {"messages": dict(by_id), **history}:
            turns, last = list(by_id.values()), last or history.get("currentId")
    match chat.get("params"):
        case {"system": system, **params}:
            row |= {"system": system, "params": params}
    if not _are_objects(turns):
        return row | {"messages": turns}
    first = {
        x.get("feedbackId"): x for x in reversed(turns) if isinstance(x.get("feedbackId"), str)
    }
    row |= _branch(
        [_open_webui_turn(x, first.get(str(x.get("feedbackId")), x)) for x in turns], last
    )
    branches = row["messages"], *row.get(RATED_BRANCHES, ())
    shown, *rated = ([x for turn in each for x in _unfolded(turn)] for each in branches)
    return row | {"messages": shown, RATED_BRANCHES: rated}


def _open_webui_turn(turn: Object, original: Object) -> Object:
    """An answer keeps its thumb when it is edited or copied, so that may be of other words."""
    is_edited = turn.get("originalContent") not in (None, turn.get("content"))
    is_copy = turn is not original and turn.get("annotation") == original.get("annotation")
    turn = dict(turn) if is_edited else _without(turn, "originalContent")
    if isinstance(note := turn.get("annotation"), dict):
        # Its 1 is a thumb. The mark out of ten in its `details` only grades that.
        turn |= {"thumbs_up": note.get("rating"), "annotation": _without(note, "rating", "details")}
        if note.get("rating") not in (None, 1) and (is_edited or is_copy):
            turn[OUTLIVED] = True
    if turn.get("done") is False:
        turn["unfinished"] = True
    return _without(turn, "done")


def _unfolded(turn: Object) -> list[Object]:
    """An answer's calls of tools and their results, which are only read, and then its own words."""
    text, output = turn.get("content"), turn.get("output")
    if turn.get("role") != "assistant":
        return [turn]
    if isinstance(text, str) and BLOCK.search(text):
        output = list(_items_in(text))
    elif text or not _are_objects(output):
        return [turn]
    lead, parts = list[Object](), list[Any]()
    for item in output:
        match item:
            case {"type": "message", "content": list(own)}:
                parts += own
            case {"type": "reasoning"} if _are_objects(own := item.get("content") or []):
                parts += [{"type": "reasoning", "text": each.get("text")} for each in own]
            case {"type": "function_call"}:
                calls = [item | {"id": item.get("call_id")}]
                lead += [{"role": "assistant", "content": parts, "tool_calls": calls, "weight": 0}]
                parts = []
            case {"type": "function_call_output", "output": result}:
                lead += [{"role": "tool", "content": result, "tool_call_id": item.get("call_id")}]
            case _:
                parts.append({"type": "other"})
    return [*lead, _without(turn, "output") | {"content": parts}]


def _items_in(text: str) -> Iterator[Object]:
    """What Open WebUI's HTML shows, as its later releases list it under `output`."""
    *pieces, last = BLOCK.split(text)
    for said, head, body in zip(pieces[::3], pieces[1::3], pieces[2::3], strict=True):
        own = {name: html.unescape(x) for name, x in re.findall(r'(\w+)="([^"]*)"', head)}
        yield {"type": "message", "content": [said]}
        if own.get("type") == "tool_calls":
            call = {"call_id": own.get("id"), "name": own.get("name")}
            yield call | {"type": "function_call", "arguments": _value(own.get("arguments", ""))}
            result = _value(own.get("result") or html.unescape(body))
            yield call | {"type": "function_call_output", "output": result}
        else:
            thought = QUOTATION.sub("", html.unescape(body))
            yield {"type": own.get("type"), "content": [{"text": thought}]}
    yield {"type": "message", "content": [last]}


def _value(text: str) -> str:
    """It writes a text as JSON once more."""
    with suppress(Unusable):
        if isinstance(inner := decoded(text, ""), str):
            return inner
    return text


def _open_webui_feedback(row: Object, chat: Object, meta: Object, data: Object) -> Any:
    """Only the rated answer is learnt, since the others may have been rated after this copy."""
    own = _without(_open_webui(chat, meta.get("message_id")), RATED_BRANCHES)
    turns = own["messages"]
    if not (turns and _are_objects(turns) and turns[-1].get("id") == meta.get("message_id")):
        return Unusable(NO_RATED)
    rated = _without(turns[-1], "annotation", "thumbs_up", OUTLIVED)  # the record is newer
    own["messages"] = _only_last_learnt([*turns[:-1], rated])
    rating = {"thumbs_up": data.get("rating"), "data": _without(data, "rating", "details")}
    return row | own | rating | {OUTLIVED: data.get("rating") != 1 and "originalContent" in rated}


def _with_prefix(chat: Object) -> Object:
    """LibreChat's name for a system prompt."""
    match chat:
        case {"options": {"promptPrefix": str(system), **options}}:
            return chat | {"system": system, "options": options}
        case {"promptPrefix": str(system), **rest}:
            return rest | {"system": system}
    return chat


def _flattened(turns: list[Object]) -> list[Object]:
    """LibreChat's recursive export has each message among the `children` of the one before."""
    waiting, found = turns[::-1], []
    while waiting:
        children = (turn := waiting.pop()).get("children")
        found.append(_without(turn, "children"))
        waiting += children[::-1] if _are_objects(children) else []
    return found


def _librechat(turn: Object) -> Object:
    role = "user" if turn.get("isCreatedByUser") else "assistant"
    content = turn.get("content") or turn.get("text")
    if _are_objects(content):
        content = [_librechat_part(each) for each in content]
    match turn:
        case {"feedback": {"rating": thumb, **remarks}}:  # its `tag` only says why
            turn = turn | {"feedback": thumb, "remarks": remarks.get("text")}
    return _without(turn, "isCreatedByUser", "text") | {"role": role, "content": content}


def _librechat_part(part: Object) -> Object:
    match part:
        case {"type": "think"}:
            return {"type": "thinking", "thinking": part.get("think")}
        case {"text": {"value": text}}:
            return part | {"text": text}
    return part


def _claude(turn: Object) -> Object:
    content = turn.get("content") or turn.get("text")
    return _without(turn, "sender", "text") | {"role": turn.get("sender"), "content": content}


def _branch(turns: list[Object], last: Any = None) -> Object:
    """The messages that lead to `last`, or to the latest. The rest were edited or answered anew."""
    for own, parent in LINKS:
        if turns and all(own in x for x in turns) and any(parent in x for x in turns):
            by_id = {str(each[own]): each for each in turns}
            shown = _leading_to(str(last or turns[-1][own]), by_id, parent)
            others = [name for name in by_id if name not in shown]
            rated = (name for name in others if any(map(by_id[name].get, RATINGS)))
            return {
                EXPORTED: True,
                "messages": [*shown.values()],
                "other branches": len(others) or None,
                RATED_BRANCHES: [[*_leading_to(x, by_id, parent).values()] for x in rated],
            }
    return {EXPORTED: True, "messages": turns}


def _leading_to(last: str, by_id: dict[str, Object], parent: str) -> dict[str, Object]:
    found = dict[str, Object]()
    while last in by_id and last not in found:
        found[last] = by_id[last]
        last = str(found[last].get(parent))
    return dict(reversed(found.items()))


def _are_objects(value: Any) -> TypeGuard[list[Object]]:
    return isinstance(value, list) and all(isinstance(each, dict) for each in value)


def _without(fields: Object, *names: str) -> Object:
    return {name: value for name, value in fields.items() if name not in names}
