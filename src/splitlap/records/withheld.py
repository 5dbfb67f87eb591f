"""What an office's test folder holds. That counts as seen already, so no copy of it is learnt."""

import os
from collections.abc import Iterator, Sequence
from itertools import product
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.records.documents import Chat
from splitlap.records.edited_chats import answers
from splitlap.records.exclusions import Exclusions
from splitlap.records.families import digest_of
from splitlap.records.folder import list_files, read_documents
from splitlap.records.lines import digests_of, lines_of
from splitlap.records.pseudonyms.options import Privacy
from splitlap.records.report import Report

MOST_BYTES = 2**19  # of text. All of it crosses the link at every evaluation


def withheld(privacy: Privacy, columns: Sequence[str] = ()) -> set[bytes]:
    """Digests the test folder's documents, lines and answers. Refuses one that is of no use."""
    found, size = set[bytes](), 0
    if (folder := privacy.test_data) is None:
        return found
    for document in read_documents(
        folder, Report(), lambda each: each, None, columns, 1, privacy.exclude
    ):
        if (size := size + len(msgspec.json.encode(document))) > MOST_BYTES:
            raise UserError(
                f"the test folder {folder} has over {MOST_BYTES >> 10} KiB of text, and all of it "
                "is scored each time. Keep a sample of it there."
            )
        found.add(digest_of(document))
        if isinstance(document, Chat):
            found.update(*map(_copies_of, _spacings(document)))
        else:
            found |= digests_of(lines_of(document.text))
    return found


def _spacings(chat: Chat) -> Iterator[Chat]:
    """Yields it with and without the space that may open a message, and is not learnt."""
    yield chat
    for gaps in product(["", " "], repeat=2):
        gap = dict(zip(["user", "assistant"], gaps, strict=True))
        texts = ((x, gap.get(x.role, "") + x.content.removeprefix(" ")) for x in chat.messages)
        yield Chat(tuple(replace(message, content=text) for message, text in texts), chat.tools)


def _copies_of(chat: Chat) -> Iterator[bytes]:
    """Digests each answer as it stands, and alone. One that stands alone is known anywhere.

    Where both sides have a context, that may be what the question is about, as a contract is.
    """
    roles = [message.role for message in chat.messages]
    for at, answer in answers(chat):
        first = at
        while first and roles[first - 1] not in ("system", "assistant"):
            first -= 1
        ((_, alone),) = answers(Chat(chat.messages[first : at + 1]))
        yield from (answer.piece, answer.exchange if alone.piece == answer.piece else alone.piece)


def require_apart(test_data: Path, *others: Path) -> None:
    """Refuses a test folder that would take in the data, or what the office writes."""
    for other in others:
        if Path(os.path.realpath(other)).is_relative_to(os.path.realpath(test_data)):
            raise UserError(
                f"the test folder {test_data} holds {other}. Give a folder of test text alone."
            )


def require_none_excluded(test_data: Path, data: Path, patterns: Sequence[str]) -> None:
    """Refuses a test folder within the data if a pattern for that names one of its files."""
    of_data = Exclusions(data, patterns, to_read=False)
    for name, path in list_files(test_data, Report(), None, patterns):
        if of_data.excludes(path):
            raise UserError(
                f"--exclude names {name} of the test folder by its path in --data. Write the "
                "pattern from the test folder, or drop it: test text is never learnt."
            )
