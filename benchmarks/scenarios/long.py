"""What the derived recipe learns in a long job: one pass over 30M tokens of public English.

The text is the corpus and Debian's manuals, and each office holds a stretch of it. Arms run as in
studies/learning_rule.py, with no codec, for over an hour of one core each. All but the first
run only if named. `--set ARM:KEY=VALUE` tries a key, and the others are derived around it.
"""

import gzip
from argparse import Namespace
from collections.abc import Iterator
from itertools import chain
from operator import attrgetter
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec
import torch

from benchmarks.bench import Bench, path_setting
from benchmarks.corpora import made, texts
from benchmarks.manuals import manuals
from benchmarks.results import Measure, ratio
from benchmarks.studies import learning_rule
from splitlap.job import Job
from splitlap.learning.base import Base
from splitlap.learning.model_files import resolve_model
from splitlap.learning.threads import keep_freed_memory
from splitlap.planning.pace import trip_tokens
from splitlap.planning.profiles import OfficeProfile, Speed
from splitlap.planning.recipe import resolve
from splitlap.server.gathering import gathered_facts

SEEDS = (1,)
OTHER_ARMS = {
    "batch-16k": "train.batch=128",
    "batch-64k": "train.batch=512",
    "rank-16": "model.lora_rank=16",
    "adam": "train.optimizer=adam",
}
STUDIED = ("seed", "model.name", "model.lora_rank", "train.sequence_length", "train.batch")
STUDIED += ("train.learning_rate", "train.optimizer", "train.schedule")
HEAD_ROWS, HELD_OUT_TOKENS, LATE = 4096, 131_072, (1, 2)


def measure(bench: Bench) -> Iterator[Measure]:
    def write(draft: Path) -> None:
        documents = ({"text": text} for text in chain(texts(bench.request.corpus), manuals()))
        draft.write_bytes(gzip.compress(msgspec.json.Encoder().encode_lines(documents), 1))

    bench.use(path_setting("local.data", made(bench.request.out / "long.jsonl.gz", write)))
    derived = bench.arm("derived", _learn)
    yield Measure("derived: gain", derived["gain"], "nats")
    for name, setting in OTHER_ARMS.items():
        run = bench.arm(name, _learn, setting, optional=True)
        yield Measure(f"{name}: of that gain", ratio(run["gain"], derived["gain"]), "%")


def _learn(job: Job, folder: Path) -> dict[str, Any]:
    torch.set_num_threads(1)
    torch.set_flush_denormal(True)
    keep_freed_memory()
    base, trips = Base(resolve_model(job.model.name), job), job.train.max_tokens // trip_tokens(job)
    job = resolve(job, gathered_facts(base, job, [OfficeProfile(trips)], 1, [Speed()], 1))
    settings = [f"{key}={attrgetter(key)(job)}" for key in STUDIED]
    if boost := getattr(job.train, "steady_boost", None):  # which release 0.2 lacks
        settings.append(f"train.steady_boost={boost}")
    options = Namespace(trips=trips, offices=job.local.clients, late=LATE, held_out=HELD_OUT_TOKENS)
    learning_rule.make_parser().parse_args([job.local.data, *settings], options)
    with patch.object(learning_rule, "ROWS", HEAD_ROWS):
        return {"gain": learning_rule.Study(options).run()[1], "notes": [" ".join(settings)]}
