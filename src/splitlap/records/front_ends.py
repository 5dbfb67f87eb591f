"""Turns a chat that a front end or OpenAI's preference format wrote into a row of `messages`.

Every field that is not used here is passed on, so that its rating is obeyed, or it is named.
ChatGPT's export is not read: its ratings are in another file, so bad answers would pass for good.
"""

import re
from collections.abc import Iterator
from typing import Any, TypeGuard

from splitlap.records.document import Unusable

Object = dict[str, Any]

LINKS = ("id", "parentId"), ("messageId", "parentMessageId"), ("uuid", "parent_message_uuid")
THOUGHT = re.compile(r'\A\s*<details type="reasoning".*?</summary>(.*?)</details>\s*', re.DOTALL)
QUOTATION = re.compile(r"^> ?", re.MULTILINE)
RATINGS = "thumbs_up", "feedback"  # of a message
RATED_BRANCHES = "\0rated branches"  # no file's own field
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
    return row | _branch([_open_webui_turn(each) for each in turns], last)


def _open_webui_turn(turn: Object) -> Object:
    turn = dict(turn)
    if isinstance(note := turn.get("annotation"), dict) and note.get("rating") is not None:
        # Its 1 is a thumb. The mark out of ten in its `details` only grades that.
        turn |= {"thumbs_up": note["rating"], "annotation": _without(note, "rating", "details")}
    if isinstance(text := turn.get("content"), str) and (thought := THOUGHT.match(text)):
        turn |= {"content": text[thought.end() :], "reasoning": QUOTATION.sub("", thought[1])}
    if turn.get("done") is False:
        turn["unfinished"] = True
    return _without(turn, "done")


def _open_webui_feedback(row: Object, chat: Object, meta: Object, data: Object) -> Any:
    """Only the rated answer is learnt, since the others may have been rated after this copy."""
    own = _without(_open_webui(chat, meta.get("message_id")), RATED_BRANCHES)
    turns = own["messages"]
    if not (turns and _are_objects(turns) and turns[-1].get("id") == meta.get("message_id")):
        return Unusable(NO_RATED)
    rated = _without(turns[-1], "annotation", "thumbs_up")  # which may be older than the record
    own["messages"] = _only_last_learnt([*turns[:-1], rated])
    rating = {"thumbs_up": data.get("rating"), "data": _without(data, "rating", "details")}
    return row | own | rating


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
                "messages": [*shown.values()],
                "other branches": len(others) or None,
                RATED_BRANCHES: [[*_leading_to(x, by_id, parent).values()] for x in rated],
            }
    return {"messages": turns}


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
