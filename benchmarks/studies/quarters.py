"""How much of the first quarter's gain outlasts two jobs of new text. Prints a JSON line a job.

Each job is a whole local run of two offices. Stock transformers scores text of the first and of the
newest quarter: some that was in the folders, and some of the same kind that never was.
"""

import argparse
import gzip
import json
from pathlib import Path

import torch
from peft import PeftModel
from transformers import AutoModelForCausalLM, AutoTokenizer

import splitlap
from splitlap.learning.model_files import resolve_model

CHARACTERS, SCORED = 4000, 24  # of each document; documents on each side
LOCAL = {"local.servers": 1, "local.shaper": "none", "local.pseudonymise": False}


def make_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("corpus", type=Path, help="a .jsonl.gz file with `text`, in order of time")
    add("out", type=Path)
    add("--first", type=Path, help="another corpus for the first quarter")
    add("--model", default="EleutherAI/pythia-14m")
    add("--documents", type=int, default=100, help="in a quarter")
    add("--replay", nargs="+", default=["0", "0.25", "all"])
    add("--seed", type=int, default=1)
    return parser


def read(corpus: Path) -> list[str]:
    with gzip.open(corpus) as lines:
        return [json.loads(line)["text"][:CHARACTERS] for line in lines]


@torch.no_grad()
def losses(base: Path, adapter: Path | None, samples: list[list[str]]) -> torch.Tensor:
    model = AutoModelForCausalLM.from_pretrained(base, dtype=torch.float32)
    tuned = PeftModel.from_pretrained(model, adapter) if adapter else model
    tokenizer = AutoTokenizer.from_pretrained(base)

    def loss(text: str) -> float:
        ids = tokenizer(text, return_tensors="pt").input_ids[:, :512]
        return float(tuned(input_ids=ids, labels=ids).loss)

    return torch.tensor([[*map(loss, texts)] for texts in samples]).mean(1)


def main() -> None:
    options = make_parser().parse_args()
    texts, size, base = read(options.corpus), options.documents, resolve_model(options.model)
    quarters = [texts[n * len(texts) // 3 :] for n in range(3)]
    quarters[0] = read(options.first) if options.first else quarters[0]
    samples = [x for n in (0, 2) for x in (quarters[n][:SCORED], quarters[n][size:][:SCORED])]
    for last in range(3):
        for office in range(2):
            own = (x for each in quarters[: last + 1] for x in each[office:size:2])
            (folder := options.out / f"data-{last}/{office}").mkdir(parents=True, exist_ok=True)
            (folder / "notes.jsonl").write_text("\n".join(json.dumps({"text": x}) for x in own))

    def run(name: str, quarter: int, more: dict[str, object]) -> int:
        own = {"model.name": options.model, "seed": options.seed}
        data = {"local.data": str(options.out / f"data-{quarter}")}
        return splitlap.run(None, options.out / name, settings=LOCAL | own | data | more).saved

    before, steps = losses(base, None, samples), run("first", 0, {})
    gain = before - losses(base, options.out / "first/model", samples)
    print(json.dumps({"steps": steps, "gain": gain[:2].tolist()}), flush=True)
    for replay in options.replay:
        name, steps = "first", 0
        text = {} if replay == "all" else {"train.text": "new", "train.replay": float(replay)}
        for quarter in 1, 2:
            start = {"model.start_from": str(options.out / name / "model")}
            steps += run(name := f"{replay}-{quarter}", quarter, text | start)
        now = before - losses(base, options.out / name / "model", samples)
        row = {"kept": (now / gain)[:2].tolist(), "newest": now[2:].tolist()}
        print(json.dumps({"replay": replay, "steps": steps} | row), flush=True)


if __name__ == "__main__":
    main()
