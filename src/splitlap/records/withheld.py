"""What an office's test folder holds. That counts as seen already, so no copy of it is learnt."""

import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import accumulate, chain, groupby, pairwise, product, starmap
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.records.documents import Chat, Document, Text, Unusable
from splitlap.records.edited_chats import answers
from splitlap.records.exclusions import Exclusions
from splitlap.records.families import digest_of
from splitlap.records.folder import Placed, list_files, read_documents
from splitlap.records.lines import (
    FEWEST_CHARACTERS,
    WORD,
    digests_of,
    lines_of,
    split_lines,
    words_of,
)
from splitlap.records.pseudonyms.options import Privacy
from splitlap.records.report import NoUsableText, Report

MOST_BYTES = 2**19  # of text. All of it crosses the link at every evaluation
OPENING = 3  # words by which a run is looked up

Words = tuple[str, ...]


class Tested(set[bytes]):
    """The digests of the test folder's documents, lines and answers, and of their known copies."""

    def __init__(self) -> None:
        super().__init__()
        # The words of its documents, paragraphs and long lines: by their opening, then by length.
        self._runs: dict[Words, dict[int, set[Words]]] = {}

    def take(self, document: Document) -> None:
        self.add(digest_of(document))
        if isinstance(document, Chat):
            self.update(*map(_copies_of, _spacings(document)))
            return
        lines, texts = lines_of(document.text), split_lines(document.text)
        self.update(digests_of(lines))
        passages = groupby(zip(lines, texts, strict=True), lambda x: x[0].piece.passage)
        whole = ["".join(text for _, text in each) for name, each in passages if name]
        for words in map(_words, [document.text, *whole, *texts]):
            if len(" ".join(WORD.findall(" ".join(words)))) >= FEWEST_CHARACTERS:
                self._runs.setdefault(words[:OPENING], {}).setdefault(len(words), set()).add(words)

    def noting_copies(self, found: Iterable[Placed]) -> Iterator[Placed]:
        """Passes documents on, and adds each line of theirs that lies wholly within test text.

        A line's digest depends on its wrapping and on what is above it, so the words are compared.
        """
        for placed in found:
            if self._runs and isinstance(document := placed[2], Text):
                self.update(self._copies_in(document.text))
            yield placed

    def _copies_in(self, text: str) -> list[bytes]:
        by_line = [*map(_words, split_lines(text))]
        words, copied = tuple(chain.from_iterable(by_line)), set[int]()
        for at in range(len(words)):
            for length, runs in self._runs.get(words[at : at + OPENING], {}).items():
                if words[at : at + length] in runs:
                    copied.update(range(at, at + length))
        if not copied:
            return []
        spans = starmap(range, pairwise(accumulate(map(len, by_line), initial=0)))
        lines = zip(lines_of(text), spans, strict=True)
        return [line.piece.digest for line, span in lines if span and copied.issuperset(span)]


def _words(text: str) -> Words:
    return tuple(words_of(text)[0].decode().partition("\n")[2].split())


def withheld(
    privacy: Privacy,
    columns: Sequence[str] = (),
    screen: Callable[[Document], Document] = lambda document: document,
) -> Tested:
    """Reads the test folder, and refuses one that is of no use, unless its files are excluded.

    `screen` is what the data's documents pass through before they are compared.
    """
    found, size, report = Tested(), 0, Report()
    if (folder := privacy.test_data) is None:
        return found
    try:
        for document in read_documents(
            folder, report, lambda each: each, None, columns, 1, privacy.exclude
        ):
            if (size := size + len(msgspec.json.encode(document))) > MOST_BYTES:
                raise UserError(
                    f"the test folder {folder} has over {MOST_BYTES >> 10} KiB of text, and all of "
                    "it is scored each time. Keep a sample of it there."
                )
            found.take(document)
            with suppress(Unusable):  # and so is its copy
                found.take(screen(document))
    except NoUsableText:
        if report.skipped or not report.excluded:
            raise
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
