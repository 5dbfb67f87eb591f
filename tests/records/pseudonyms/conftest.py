"""An office whose detector knows a few names, so that most tests need no model."""

import json
from contextlib import closing

import pytest
from snapshots import open_snapshot

from splitlap.job import Job, Model, Train
from splitlap.learning.builtin import write_builtin_model
from splitlap.records.pseudonyms import detector, words
from splitlap.records.pseudonyms.cells import Layout
from splitlap.records.pseudonyms.options import PSEUDONYMS
from splitlap.records.pseudonyms.pseudonymiser import Pseudonymiser, known_names
from splitlap.records.tokenising import Tokeniser

TAGGED = {"Orla", "Venkatrell", "Tobias", "Quillfeather", "Miranda", "Wade", "Roe", "Hill", "Zyx"}
TAGGED |= {"Rang"}  # as the real one does


@pytest.fixture
def tagged(monkeypatch):
    """The windows that reached the stand-in detector."""
    seen = []

    def tag(window):
        seen.append(window)
        found = words.WORD.finditer(window)
        return [detector.Tag(w.start(), 0, 99, 0, 0, False) for w in found if w[0] in TAGGED]

    monkeypatch.setattr(detector, "load_tagger", lambda folder: tag)
    return seen


@pytest.fixture
def replace(tagged, tmp_path):
    def replace(*texts, listed=(), key=b"key", others=()):
        with closing(detector.Detector(detector.load_tagger(None), tmp_path / "tags")) as tags:
            names = Pseudonymiser(tags, known_names(listed), key)
            names.study(lambda: [Layout(x).text for x in (*texts, *others)], 1, lambda _: None)
            layouts = [Layout(x, (), y) for x, y in zip(texts, ["", *texts], strict=False)]
            return "|".join(names.replace(layouts, [[(0, len(t))] for t in texts], b"document"))

    return replace


@pytest.fixture(scope="session")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    write_builtin_model(folder, layers=2, width=32)
    return folder


class Office:
    def __init__(self, folder, model):
        self.folder, self.model, self._tokeniser = folder, model, Tokeniser(model)
        self.job = Job(Model(str(model)), train=Train(sequence_length=2048))

    def write(self, documents, node="node", file="notes.jsonl"):
        data = self.folder / f"{node}-data"
        data.mkdir(exist_ok=True)
        lines = [{"text": each} if isinstance(each, str) else each for each in documents]
        (data / file).write_text("\n".join(map(json.dumps, lines)))
        return data

    def prepare(self, documents, privacy=PSEUDONYMS, node="node", file="notes.jsonl", cores=1):
        data, node = self.write(documents, node, file), self.folder / node
        return open_snapshot(data, node, self.model, self.job, cores, self._tokeniser, privacy)

    def texts(self, snapshot, held_out=(False, True)):
        """What is learnt of each document."""
        end = self._tokeniser.decode([self._tokeniser.end_of_text])
        sequences = [each for each in snapshot.sequences(self.model) if each.held_out in held_out]
        return [text for text in "".join(each.learnt for each in sequences).split(end) if text]


@pytest.fixture
def office(tmp_path, model):
    return Office(tmp_path, model)
