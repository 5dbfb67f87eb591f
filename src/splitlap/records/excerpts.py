"""Finds the documents that an answer rests on, among the fields of a row or of a message."""

from collections.abc import Iterator, Sequence
from typing import Any

from splitlap.records.document import Excerpt, Unusable, tidy
from splitlap.records.fields import Row, first_of, is_filled, is_prose, levels, named, unpacked

# A string in one of these is a document, whatever it looks like.
ALWAYS = "documents", "context", "contexts", "retrieved_contexts"
ATTACHED = "attachments", "files"
# These may as well list files or links.
EXCERPTS = (*ALWAYS, "passages", "sources", "source_documents", "docs", "chunks", *ATTACHED)
TEXTS = "text", "content", "contents", "page_content", "extracted_content", "document", "snippet"
TITLES = "title", "file_name", "filename"
NO_TEXT = "has `documents` without their `text`; give each its text, or remove them"


def excerpts_in(fields: Row, others: Sequence[str], said: list[str]) -> list[Excerpt]:
    """Those in the usual fields, and in `others`, but for any that the messages `said` repeat."""
    found = []
    for name in (*EXCERPTS, *others):
        own = list(_excerpts(unpacked(fields.get(name)), name in ALWAYS))
        if name == "documents" and is_filled(unpacked(fields.get(name))) and not own:
            raise Unusable(NO_TEXT)
        found += own
    asked = "\n".join(said[:-1])
    return [
        each
        for each in found
        if each.text not in asked and not all(text in each.text for text in said)
    ]


def _excerpts(value: Any, is_always: bool) -> Iterator[Excerpt]:
    for item in value if isinstance(value, list) else [value]:
        fields = named(item) if isinstance(item, dict) else {"text": item}
        texts = first_of(fields, TEXTS)
        if texts is None and is_always:
            texts = "\n".join(x for level in levels(item) for x in level if is_prose([x]))
        title, number = first_of(fields, TITLES), first_of(fields, ["doc_id"])
        for text in texts if isinstance(texts, list) else [texts]:
            is_sure = is_always or isinstance(item, dict)
            if isinstance(text, str) and tidy(text) and (is_sure or is_prose([text])):
                yield Excerpt(tidy(text), _label(title), _label(number))


def _label(value: Any) -> str:
    return tidy(str(value)) if isinstance(value, str | int) else ""
