"""Counts the clients' names and numbers in the text that an operator rebuilds from the tensors.

    python -m benchmarks.pseudonyms.tensors

It takes every micro-batch of the six invented offices through the leak study's best method.
"""

import argparse
import re
import tempfile
from pathlib import Path

import torch
from transformers import AutoModelForCausalLM

from benchmarks.pseudonyms.offices import Practice
from benchmarks.studies.leak import Trips, from_tensors_2_and_3
from splitlap.job import Job, Model, Train
from splitlap.learning.model_files import resolve_model
from splitlap.records.pseudonyms.options import KEEP_NAMES, PSEUDONYMS
from splitlap.records.snapshot import Options, open_snapshot
from splitlap.records.tokenising import Tokeniser


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    name = parser.parse_args().model
    folder, job = resolve_model(name), Job(Model(name), train=Train(sequence_length=512))
    head = AutoModelForCausalLM.from_pretrained(folder).get_output_embeddings().weight
    trips, decode = Trips(folder, job, draft=True), Tokeniser(folder).decode
    practice = Practice(seed=1)
    secret = re.compile("|".join([*practice.surnames, *(r.account for r in practice.regulars)]))
    with tempfile.TemporaryDirectory() as scratch:
        practice.write(Path(scratch, "offices"), tasks=80)
        for arm, privacy in (("names kept", KEEP_NAMES), ("pseudonyms", PSEUDONYMS)):
            prepared = rebuilt = right = tokens = 0
            for data in sorted(Path(scratch, "offices").iterdir()):
                text = open_snapshot(
                    data, Path(scratch, arm, data.name), folder, job, Options(privacy=privacy)
                )
                prepared += sum(len(secret.findall(each.text)) for each in text.sequences(folder))
                for index in range(text.per_epoch):
                    ids, labels = map(torch.from_numpy, text.batch(0, index))
                    (_, second, third), _ = trips.send(ids, labels)
                    found = from_tensors_2_and_3(trips, second, third, head.detach().float())
                    rebuilt += len(secret.findall(decode(found[labels >= 0].tolist())))
                    right += int((found == labels).sum())
                    tokens += int((labels >= 0).sum())
            print(
                f"{arm}: {right / tokens:.1%} of {tokens:,} learnt tokens rebuilt, with "
                f"{rebuilt:,} names and numbers. With its questions, the text has {prepared:,}."
            )


if __name__ == "__main__":
    main()
