"""Takes up a manifest that kept no versions. It knows a short line by its file's first name."""

import hashlib
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from splitlap.records.contents import Contents
from splitlap.records.edited_chats import DIGEST_BYTES
from splitlap.records.repeats import WORD, WORD_OR_SIGN, lines_of, parts_of
from splitlap.records.versions import Version

NAME_BYTES = 8


class Unversioned:
    def __init__(self, earlier: Contents) -> None:
        self._earlier = earlier
        self._files = earlier.held.keys() - {x for each in earlier.versions for x in each.files}
        known = {each.digest for each in earlier.versions}
        self._holders: dict[bytes, set[str]] = defaultdict(set)
        for file in self._files:
            for digest in earlier.held[file] - known:
                if len(digest) == hashlib.sha256().digest_size:  # a document's
                    self._holders[digest].add(file)
        self._unchanged = set(self._holders)
        self._known = known
        self._named: dict[bytes, list[list[bytes]]] = defaultdict(list)

    def note(self, digest: bytes, file: str, text: str) -> None:
        if digest not in self._known:
            for name in sorted(self._holders.pop(digest, {file} & self._files)):
                first = self._earlier.first_name(name)
                words = WORD if digest in self._unchanged else WORD_OR_SIGN  # an edit may be a sign
                plain = [part.piece.digest for part in parts_of(text)]
                end = hashlib.sha256(first.encode()).digest()[:NAME_BYTES]
                within = list(_with_name(text, first, words))
                self._named[digest] += [within, [x + end for x in plain], plain]

    def adopt(self, now: dict[bytes, Version]) -> None:
        """Gives lines their old digests. A new document gets only those of one that is gone."""
        sources, withdrawn = self._earlier.sources if self._named else [], self._earlier.withdrawn
        taught = withdrawn | {x.digest for each in sources for x in each.pieces}
        free = withdrawn | {x.digest for y in sources if y.digest not in now for x in y.pieces}
        above = {y.digest: x.digest for each in sources for x, y in pairwise(each.pieces)}
        for digest, choices in self._named.items():
            version, is_same = now[digest], digest in self._unchanged
            for at, named in enumerate(zip(*choices, strict=True)):
                own = [x for x in named if x in (taught if is_same else free)]
                if not is_same and at and version.lines[at - 1].asks:  # only under its question
                    question = version.identities[at - 1]
                    own = [x for x in own if above.get(x, question) == question]
                version.identities[at] = own[0] if own else version.identities[at]


def _with_name(text: str, file: str, words: re.Pattern[str]) -> Iterator[bytes]:
    counts: Counter[str] = Counter()
    for line in lines_of(text):
        counts[key := f"{file}\n{' '.join(words.findall(line.casefold()))}"] += 1
        number = f"\n{counts[key]}" * (counts[key] > 1)
        yield hashlib.sha256((key + number).encode()).digest()[:DIGEST_BYTES]
