"""What an office's test folder holds. That counts as seen already, so no copy of it is learnt."""

import re
from bisect import bisect_left
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from itertools import accumulate, chain, groupby, pairwise, product, starmap
from pathlib import Path

import msgspec
from msgspec.structs import replace

from splitlap.errors import UserError
from splitlap.records.document import Chat, Document, Text, Unusable, bare
from splitlap.records.edited_chats import answers
from splitlap.records.exchanges import exchanges
from splitlap.records.families import digest_of
from splitlap.records.folder import Placed, read_documents
from splitlap.records.lines import (
    FEWEST_CHARACTERS,
    WORD,
    digest,
    digests_of,
    lines_of,
    split_lines,
    words_of,
)
from splitlap.records.pseudonyms.options import Privacy
from splitlap.records.report import NoUsableText, Report
from splitlap.storage.lookout import real_path

MOST_BYTES = 2**19  # of text. All of it crosses the link at every evaluation
OPENING = 3  # words by which a run is looked up

Words = tuple[str, ...]


class Tested(set[bytes]):
    """The digests of the test folder's documents, lines and answers, and of their known copies."""

    def __init__(self) -> None:
        super().__init__()
        # The words of its documents, paragraphs and long lines: by their opening, then by length.
        self._runs: dict[Words, dict[int, set[Words]]] = {}
        self._paragraphs: set[Words] = set()  # those of them that no margin has cut short
        self.parted: set[bytes] = set()  # the lines that have other words too
        self.mark = b""  # of its documents

    def take(self, document: Document) -> None:
        self.add(own := digest_of(document))
        self.mark = digest(self.mark + own)
        if isinstance(document, Chat):
            for chat in document, *(plain for _, plain in _rated(document)):
                self.update(*map(_copies_of, _spacings(chat)))
            return
        lines, texts = lines_of(document.text), split_lines(document.text)
        self.update(digests_of(lines))
        passages = groupby(zip(lines, texts, strict=True), lambda x: x[0].piece.passage)
        whole = ["".join(text for _, text in each) for name, each in passages if name]
        unwrapped = (text for line, text in zip(lines, texts, strict=True) if not line.is_wrapped)
        self._paragraphs.update(map(_words, [document.text, *whole, *unwrapped]))
        for words in map(_words, [document.text, *whole, *texts]):
            if len(" ".join(WORD.findall(" ".join(words)))) >= FEWEST_CHARACTERS:
                self._runs.setdefault(words[:OPENING], {}).setdefault(len(words), set()).add(words)

    def noting_copies(self, found: Iterable[Placed]) -> Iterator[Placed]:
        """Passes documents on, and adds each line of theirs that lies wholly within test text.

        A line's digest depends on its wrapping and on what is above it, so the words are compared.
        A paragraph that shares a line with other words gets a line of its own, and those stay.
        """
        for file, place, document in found:
            if self._runs and isinstance(document, Text):
                document = Text(self.set_apart(document.text), document.tables)
            if self and isinstance(document, Chat):
                for at, plain in _rated(document):
                    if not self.isdisjoint([(x := dict(answers(plain))[at]).piece, x.exchange]):
                        self.add(dict(answers(document))[at].piece)
            yield file, place, document

    def set_apart(self, text: str) -> str:
        """Does that for one text."""
        by_line = [*map(_words, texts := split_lines(text))]
        words, copied, edges = tuple(chain.from_iterable(by_line)), set[int](), set[int]()
        for at in range(len(words)):
            for length, runs in self._runs.get(words[at : at + OPENING], {}).items():
                if (run := words[at : at + length]) in runs:
                    copied.update(range(at, at + length))
                    edges.update([at, at + length] if run in self._paragraphs else ())
        if not copied:
            return text
        spans = starmap(range, pairwise(accumulate(map(len, by_line), initial=0)))
        parted = ""
        for line, own, span in zip(lines_of(text), texts, spans, strict=True):
            is_copy = bool(span) and copied.issuperset(span)
            cuts = [at - span.start for at in span[1:] if at in edges and not is_copy]
            parted += (broken := _broken(own, cuts))
            if is_copy or broken != own:
                self.add(line.piece.digest)
            if broken != own:
                self.parted.add(line.piece.digest)
        return text if parted == "".join(texts) else self.set_apart(parted)


def _broken(line: str, cuts: Iterable[int]) -> str:
    """Breaks a line after each of these numbers of words, if a space is there."""
    for count in cuts:
        gaps = [each.span() for each in re.finditer(r"(?<=\S)\s+(?=\S)", line)]
        at = bisect_left(gaps, count, key=lambda gap: len(_words(line[: gap[0]])))
        for start, end in gaps[at : at + 1]:
            if len(_words(line[:start])) == count and not line[start:end].strip(" "):
                line = f"{line[:start]}\n{line[end:]}"
    return line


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
            if (size := size + len(msgspec.json.encode(bare(document)))) > MOST_BYTES:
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


def _rated(chat: Chat) -> Iterator[tuple[int, Chat]]:
    """Yields the place of each side of its feedback, and a chat with that as a plain answer."""
    rated = (x for x in exchanges(chat) if x.label is not None and chat.messages[x.at].taught)
    return ((each.at, replace(each.alone, tools=chat.tools)) for each in rated)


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
        if real_path(other).is_relative_to(real_path(test_data)):
            raise UserError(
                f"the test folder {test_data} holds {other}. Give a folder of test text alone."
            )
