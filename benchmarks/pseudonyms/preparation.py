"""Times an office's whole preparation of a large folder, with the real detector.

    python -m benchmarks.pseudonyms.preparation CORPUS MEGABYTES

The digest shows whether two versions made the same snapshot.
"""

import json
import os
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from benchmarks.corpora import texts
from splitlap import host
from splitlap.client.parts import SWITCH_SECONDS
from splitlap.job import Job, Model, Train
from splitlap.learning.model_files import resolve_model
from splitlap.records.pseudonyms.detector import load_tagger
from splitlap.records.snapshot import open_snapshot
from splitlap.storage.files import write_file

MODEL = "EleutherAI/pythia-14m"  # only its tokenizer is used


def main(corpus: Path, megabytes: float) -> None:
    rows, size = [], 0
    for text in texts(corpus):
        rows.append(json.dumps({"text": text}))
        if (size := size + len(text.encode())) > 1e6 * megabytes:
            break
    job, model = Job(Model(MODEL), train=Train(sequence_length=512)), resolve_model(MODEL)
    load_tagger(None), sys.setswitchinterval(SWITCH_SECONDS)
    with TemporaryDirectory() as scratch:
        write_file(Path(scratch, "data/notes.jsonl"), "\n".join(rows).encode())
        began, spent = time.monotonic(), sum(os.times()[:4])
        made = open_snapshot(Path(scratch, "data"), Path(scratch, "office"), model, job)
        seconds, spent = time.monotonic() - began, sum(os.times()[:4]) - spent
    cores = f"{spent / seconds:.1f} of {len(host.cores())} cores"
    print(f"{made.manifest.rereads[-1:]} on {cores}: {size / 1e6 / seconds:.4f} MB/s")


if __name__ == "__main__":
    main(Path(sys.argv[1]), float(sys.argv[2]))
