"""The hard passages' errors stay within the recorded counts. The benchmark has the rest."""

import json
from contextlib import closing
from importlib import import_module

import pytest

from splitlap.records.pseudonyms.detector import Detector, load_tagger


@pytest.fixture
def detection(monkeypatch, pytestconfig):
    monkeypatch.syspath_prepend(pytestconfig.rootpath)
    return import_module("benchmarks.pseudonyms.detection")


@pytest.fixture
def recorded(detection):
    return json.loads(detection.RECORDED.read_text())


def test_no_more_is_missed_or_needlessly_replaced_in_hard_passages(detection, recorded, tmp_path):
    counts = {}
    with closing(Detector(load_tagger(None), tmp_path / "tags")) as detector:
        for name in "hard dates", "hard names":
            passages = detection.read_notes(detection.HERE / f"{name.replace(' ', '_')}.txt", False)
            for errors in detection.measure_lookalikes(name, passages, detector):
                counts[errors.name] = len(errors.found)
    assert len(counts) == 4 and not detection.worsened(recorded, {"corpora": {}, "errors": counts})


def test_one_more_error_of_any_kind_or_another_corpus_fails_the_benchmark(detection, recorded):
    assert not detection.worsened(recorded, recorded)
    assert detection.worsened(recorded, recorded | {"corpora": {"TAB": "other"}})
    for name, count in recorded["errors"].items():
        assert detection.worsened(recorded, recorded | {"errors": {name: count + 1}})
