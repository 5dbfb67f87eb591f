"""Takes up a manifest that kept no versions. It knows a short line by its file's first name."""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterator

from splitlap.records.contents import Contents
from splitlap.records.edited_chats import DIGEST_BYTES
from splitlap.records.repeats import WORD, lines_of, parts_of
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
                self._named[digest] += [list(_within(text, first)), list(_beside(text, first))]

    def adopt(self, now: dict[bytes, Version]) -> None:
        """Gives lines their old digests. A new document gets only those of one that is gone."""
        sources, withdrawn = self._earlier.sources if self._named else [], self._earlier.withdrawn
        taught = withdrawn | {x.digest for each in sources for x in each.pieces}
        free = withdrawn | {x.digest for y in sources if y.digest not in now for x in y.pieces}
        for digest, choices in self._named.items():
            own, identities = taught if digest in self._unchanged else free, now[digest].identities
            for at, named in enumerate(zip(*choices, strict=True)):
                identities[at] = next((x for x in named if x in own), identities[at])


def _within(text: str, file: str) -> Iterator[bytes]:
    counts: Counter[str] = Counter()
    for line in lines_of(text):
        counts[key := f"{file}\n{' '.join(WORD.findall(line.casefold()))}"] += 1
        number = f"\n{counts[key]}" * (counts[key] > 1)
        yield hashlib.sha256((key + number).encode()).digest()[:DIGEST_BYTES]


def _beside(text: str, file: str) -> Iterator[bytes]:
    name = hashlib.sha256(file.encode()).digest()[:NAME_BYTES]
    return (part.piece.digest + name for part in parts_of(text))
