"""The part of the documents' interface that loads torch: the detector of names."""

from contextlib import closing
from pathlib import Path

import torch

from splitlap.records.pseudonyms import detector
from splitlap.records.pseudonyms.detector import (
    detector_from_servers,
    find_detector,
    is_detector,
    load_tagger,
)
from splitlap.records.pseudonyms.options import Privacy, kept_words, listed_names
from splitlap.records.pseudonyms.patterns import Kind, Span


def names_in(texts: list[str], privacy: Privacy, scratch: Path) -> list[list[Span]]:
    """Finds what a client would replace in each text."""
    from splitlap.records.pseudonyms.pseudonymiser import Pseudonymiser, known_names  # slow

    # A box that keeps its names may lack the detector. Lists and patterns find some without it.
    tagger = (lambda _: []) if privacy.keep_names else detector.load_tagger(privacy.detector)
    with closing(detector.Detector(tagger, scratch / "tags.sqlite")) as tags:
        finder = Pseudonymiser(tags, known_names(listed_names(privacy)), b"", kept_words(privacy))
        finder.study(lambda: texts, torch.get_num_threads(), lambda _: None)
        return [finder.spans([text])[0] for text in texts]
