"""Fits records/pseudonyms/sieve.npy: whether the whole detector would tag a word, by its states.

    python -m benchmarks.pseudonyms.sieve OPINIONS.jsonl.gz

It learns from the probe's own material. Only ordinary words in lower case are left to it.
"""

import random
import sys
from pathlib import Path

import numpy as np
import torch

from benchmarks.pseudonyms.probe import fit, material
from splitlap.records.pseudonyms import detector, sieve, words

SHORT_TEXTS, DECAY = 1400, 1e-4
CLEAR_EMPHASIS = 5  # of a tag that could decide by itself


def examples(read: detector.Reader, text: str, probe: torch.Tensor) -> tuple[torch.Tensor, ...]:
    found = read(text, False)
    matches = [words.WORD.match(text, start) for start in found.starts]
    rows = [at for at, x in enumerate(matches) if x and x[0].islower() and x[0] not in words.NEVER]
    states, chances = found.states[rows], found.chances[rows]
    probed, entity = (states @ probe[:-1] + probe[-1]).sigmoid(), chances.sum(1)
    is_clear = (chances[:, 1] > 0.1) | (probed > 0.35) | (entity > 0.5)
    first = states[:, : states.shape[1] // 6]  # of the probed layers, which is the sieve's
    return first.float(), entity.maximum(probed) > 0.02, 1 + (CLEAR_EMPHASIS - 1) * is_clear


def main() -> None:
    read, every = detector.load_reader(None), material(Path(sys.argv[1]))
    short = random.Random(0).sample(
        [x.text for _, x in every if not isinstance(x, str)], SHORT_TEXTS
    )
    texts, probe = short + [x for _, x in every if isinstance(x, str)], np.load(detector.PROBE)
    parts = [examples(read, text, torch.from_numpy(probe).double()) for text in texts]
    np.save(sieve.SIEVE, fit(parts, DECAY).numpy())


if __name__ == "__main__":
    main()
