"""The model that says which words look like names.

A rebuilt snapshot must be the same snapshot. So the model is pinned by the digests of its files,
and each window of text runs alone on one thread: the result depends on that text only, whatever
the number of cores. That also lets results be kept on disk, so that interrupted work is not lost.
The hub is asked only for a model that is not yet on the box.
"""

import hashlib
import re
import sqlite3
import threading
import zlib
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from contextlib import closing, contextmanager, suppress
from functools import cache, lru_cache
from itertools import chain, pairwise
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
import torch
from huggingface_hub import constants, snapshot_download
from tokenizers.implementations.bert_wordpiece import BertWordPieceTokenizer

from splitlap.errors import UserError
from splitlap.learning.hub import knock
from splitlap.learning.kernels import encoder
from splitlap.learning.threads import executor, use_cores
from splitlap.records.pseudonyms.sieve import SIEVE, SIEVED_AFTER, is_unsettled, worth_reading

NAME = "dslim/bert-base-NER-uncased"  # MIT. Uncased, because notes are often in lower case.
REVISION = "301540b48433e31000058882c971ddd7bc726547"
DIGESTS = {
    "config.json": "7da49adfc23ce601b4abbf9051ce0dd119de10953c5889146595ad4398d1187a",
    "vocab.txt": "07eced375cec144d27c900241f3e339478dec958f92fddbc551f295c992038a3",
    "model.safetensors": "cb4581a5ae49cdb280c0cc111dd4f5ecb282526a3fe20fa2572827fc223a6e93",
}
CURE = (
    f"On a box that reaches the hub, run `hf download {NAME} {' '.join(DIGESTS)} --revision "
    f"{REVISION} --local-dir FOLDER`, and give that folder with --detector. "
    "To teach real names instead, give --keep-names. For `run` and `compare`, these are the keys "
    "local.detector and local.pseudonymise."
)
# The model learnt from news. benchmarks/pseudonyms/probe.py fits this to its hidden states.
PROBE, PROBED_LAYERS = Path(__file__).with_name("probe.npy"), slice(2, None, 2)
WINDOW = 500  # characters
CHECK_BYTES = 4
MOST_PIECES = 510  # the model has 512 positions
CUTS = [re.compile(cut) for cut in (r"\n\n", r"(?<=[a-z\d)]{4}[.?!])\s", r"\n", r"[,;]\s", r"\s")]


class Tag(NamedTuple):
    """What one word may be, in percent. Words that are surely none of these have no tag."""

    start: int
    other: int
    person: int
    organisation: int
    place: int
    famous: bool  # the model's vocabulary has it whole
    used_as_name: int = 0  # by the probe, which knows shorthand, and names that are also words


class Reading(NamedTuple):
    """A row for each word that was read to the end."""

    starts: list[int]
    whole: list[bool]
    chances: torch.Tensor  # of Tag's four kinds
    states: torch.Tensor
    has_gaps: bool  # the sieve left some words out


Reader = Callable[[str, bool], Reading]  # takes a window, and whether to sieve it
Tagger = Callable[[str], list[Tag]]


class _Model(NamedTuple):
    embed: Callable[[torch.Tensor], torch.Tensor]
    run: Callable[[torch.Tensor, range], torch.Tensor]  # see `quantise`
    classify: Callable[[torch.Tensor], torch.Tensor]
    layers: int


class Detector:
    """Tags text, and keeps the tags in a file that holds positions and digests but no words."""

    def __init__(self, tagger: Tagger, file: Path) -> None:
        self._tagger = tagger
        if not _is_sound(file):  # it only saves time
            file.unlink()
        file.touch(0o600)
        self._kept = sqlite3.connect(file, timeout=60, check_same_thread=False)  # one at a time
        self._kept.execute(
            "CREATE TABLE IF NOT EXISTS windows (digest BLOB PRIMARY KEY, tags BLOB)"
        )

    def close(self) -> None:
        self._kept.commit()
        self._kept.close()

    def study(self, texts: Iterable[str], cores: int, advance: Callable[[int], object]) -> None:
        """Tags every window that is not yet kept. `advance` hears how many characters are done."""
        running: deque[tuple[str, Future[list[Tag]]]] = deque()

        def keep_oldest() -> None:
            window, tags = running.popleft()
            self._keep(window, tags.result())
            advance(len(window))

        with executor("detector", 1, cores) as pool:
            for window in (window for text in texts for _, window in windows(text)):
                if self._recall(window) is not None:
                    advance(len(window))
                    continue
                running.append((window, pool.submit(self._tagger, window)))
                if len(running) > 4 * cores:
                    keep_oldest()
            while running:
                keep_oldest()
        self._kept.commit()

    @contextmanager
    def working_ahead(self, texts: Iterable[str], cores: int) -> Iterator[None]:
        """Tags as much of these texts as other threads can, while this one does something else."""
        every = (window for text in texts for _, window in windows(text))
        waiting = deque(each for each in every if self._recall(each) is None)
        done: list[tuple[str, list[Tag]]] = []

        def work() -> None:
            use_cores(1)
            with suppress(Exception):  # none is left, or `study` will meet that fault itself
                while threading.main_thread().is_alive():
                    window = waiting.popleft()
                    done.append((window, self._tagger(window)))

        threads = [threading.Thread(target=work, name="detector") for _ in range(cores)]
        try:
            for thread in threads:
                thread.start()
            yield
        finally:
            waiting.clear()
            for thread in filter(threading.Thread.is_alive, threads):
                thread.join()
        for window, tags in done:
            self._keep(window, tags)

    def tags(self, text: str) -> dict[int, Tag]:
        """Of a text that has been studied, by the position of each word."""
        found: dict[int, Tag] = {}
        for start, window in windows(text):
            tags = self._recall(window)
            assert tags is not None
            found |= {start + tag.start: tag for tag in tags}
        return found

    def _recall(self, window: str) -> list[Tag] | None:
        """A damaged row counts as missing, or a name might be let through."""
        query = "SELECT CAST(tags AS BLOB) FROM windows WHERE digest = ?"
        row = self._kept.execute(query, [digest := _digest(window)]).fetchone()
        sealed = (row and row[0]) or b""
        if sealed != _sealed(digest, tags := sealed[CHECK_BYTES:]):
            return None
        return msgspec.msgpack.decode(tags, type=list[Tag])

    def _keep(self, window: str, tags: list[Tag]) -> None:
        digest = _digest(window)
        row = digest, _sealed(digest, msgspec.msgpack.encode(tags))
        self._kept.execute("INSERT OR REPLACE INTO windows VALUES (?, ?)", row)
        if self._kept.total_changes % 256 == 0:
            self._kept.commit()


def windows(text: str) -> Iterator[tuple[int, str]]:
    """Cut at the strongest break in each window's second half."""
    start = 0
    while len(text) - start > WINDOW:
        ends = (
            [m.end() for m in cut.finditer(text, start + WINDOW // 2, start + WINDOW)]
            for cut in CUTS
        )
        end = next((found[-1] for found in ends if found), start + WINDOW)
        yield start, text[start:end]
        start = end
    yield start, text[start:]


@lru_cache(maxsize=1)  # a run prepares many offices in one process
def load_tagger(folder: Path | None) -> Tagger:
    read, probe = load_reader(folder), torch.from_numpy(np.load(PROBE)).double()

    def tag(window: str, is_sieved: bool = True) -> list[Tag]:
        found = read(window, is_sieved)
        probed = (found.states @ probe[:-1] + probe[-1]).sigmoid()
        if found.has_gaps and is_unsettled(window, found.starts, found.chances.sum(1), probed):
            return tag(window, is_sieved=False)
        rows = (100 * torch.column_stack([found.chances, probed])).int().tolist()
        return [
            Tag(start, row[0], row[1], row[2], row[3], whole, row[4])
            for start, whole, row in zip(found.starts, found.whole, rows, strict=True)
            if any(row)
        ]

    return tag


def load_reader(folder: Path | None) -> Reader:
    folder = find_detector(folder)
    tokenizer = BertWordPieceTokenizer(str(folder / "vocab.txt"), lowercase=True)
    first, last = tokenizer.token_to_id("[CLS]"), tokenizer.token_to_id("[SEP]")
    model = _load_model(folder)

    def read_some(
        window: str, ids: list[int], starts: list[int], words: list[Any], is_sieved: bool
    ) -> Reading:
        """`words` numbers the word of each piece. It begins with the one before, and ends so."""
        is_first = np.diff(words) != 0
        opens, firsts = np.pad(is_first[:-1], 1), np.flatnonzero(is_first[:-1])
        embedded = model.embed(torch.tensor([[first, *ids, last]]))[0]
        lower, is_read = model.run(embedded, range(SIEVED_AFTER)), np.ones(len(opens), bool)
        if is_sieved and len(firsts):
            own = worth_reading(window, [starts[at] for at in firsts], lower[-1].numpy()[opens])
            is_read[1:-1] = own[np.cumsum(opens[1:-1]) - 1]
        upper = model.run(lower[-1][is_read], range(SIEVED_AFTER, model.layers))
        rows, firsts = opens[is_read], firsts[is_read[firsts + 1]]
        states = torch.cat([lower[:-1, opens & is_read], upper[:, rows]])
        # The labels are: none, then a first and a later word of each of Tag's four kinds.
        by_kind = model.classify(states[-1]).softmax(-1)[:, 1:].view(-1, 4, 2).sum(-1)
        probed = states[PROBED_LAYERS].transpose(0, 1).flatten(1)
        whole = is_first[firsts + 1].tolist()
        return Reading([starts[x] for x in firsts], whole, by_kind, probed, not is_read.all())

    @torch.no_grad()
    def read(window: str, is_sieved: bool) -> Reading:
        pieces = tokenizer.encode(window, add_special_tokens=False)
        ids, starts, words = pieces.ids, [x for x, _ in pieces.offsets], [-1, *pieces.word_ids, -2]
        parts = [
            read_some(window, ids[at:end], starts[at:end], words[at : end + 2], is_sieved)
            for at, end in pairwise([*range(0, len(ids) or 1, MOST_PIECES), len(ids)])
        ]
        found, whole, chances, states, gaps = zip(*parts, strict=True)
        rows = torch.cat(chances), torch.cat(states)
        return Reading([*chain(*found)], [*chain(*whole)], *rows, any(gaps))

    return read


def find_detector(folder: Path | None) -> Path:
    """The given folder, or the hub's cache. Either way it holds exactly the pinned model."""
    if folder is None:
        folder = _from_hub()
    for name, expected in DIGESTS.items():
        try:
            with (folder / name).open("rb") as file:
                problem = hashlib.file_digest(file, "sha256").hexdigest() != expected and "differs"
        except OSError as error:
            problem = f"cannot be read ({error.strerror})"
        if problem:
            raise UserError(f"{folder} is not the detector of names: its {name} {problem}. {CURE}")
    return folder


def is_detector(folder: Path) -> bool:
    with suppress(UserError):
        return bool(find_detector(folder))
    return False


def detector_from_servers() -> Path:
    """Beside the hub's cache, where the commands that have no invite find it too."""
    return Path(constants.HF_ASSETS_CACHE, "splitlap", REVISION)


def _from_hub() -> Path:
    if detector_from_servers().is_dir():
        return detector_from_servers()
    problem = "it is incomplete"
    for local in (True, False):
        try:
            if not local:
                knock(NAME, REVISION)
            found = snapshot_download(
                NAME, revision=REVISION, allow_patterns=list(DIGESTS), local_files_only=local
            )
        except Exception as error:  # the hub's client raises its HTTP library's errors too
            problem = str(error).strip().partition("\n")[0]
            continue
        if all(Path(found, name).is_file() for name in DIGESTS):
            return Path(found)
    raise UserError(
        f"the Hugging Face hub did not supply the detector of names ({problem}), "
        f"so no text is prepared. {CURE}"
    )


def _load_model(folder: Path) -> _Model:
    from safetensors.torch import load_file
    from transformers import BertConfig, BertForTokenClassification

    # Not from_pretrained, which changes torch's defaults for the thread that loads the base model.
    model: Any = BertForTokenClassification(
        BertConfig.from_json_file(folder / "config.json")
    ).eval()
    weights = load_file(folder / "model.safetensors")
    model.load_state_dict({name: weights[name] for name in model.state_dict()}, assign=True)
    run = encoder.quantise(model.bert, next(reversed(encoder.builds()), None))
    layers = model.config.num_hidden_layers
    return _Model(model.bert.embeddings, run, model.classifier.double(), layers)


def _is_sound(file: Path) -> bool:
    """A full disk or a lock raises `OperationalError`, and must not cost hours of work."""
    if not file.exists():
        return True
    try:
        with closing(sqlite3.connect(file, timeout=60)) as kept:
            return bool(kept.execute("PRAGMA integrity_check(1)").fetchone() == ("ok",))
    except sqlite3.OperationalError:
        raise
    except sqlite3.DatabaseError:
        return False


def _sealed(digest: bytes, tags: bytes) -> bytes:
    return zlib.crc32(digest + tags).to_bytes(CHECK_BYTES) + tags


def _digest(window: str) -> bytes:
    return hashlib.sha256(_version() + window.encode()).digest()[:16]


@cache
def _version() -> bytes:
    return hashlib.sha256(REVISION.encode() + PROBE.read_bytes() + SIEVE.read_bytes()).digest()
