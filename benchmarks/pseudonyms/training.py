"""Trains a cluster with names kept and with pseudonyms, and scores both exports.

    python -m benchmarks.pseudonyms.training gain --corpus OPINIONS.jsonl.gz --out DIR
    python -m benchmarks.pseudonyms.training assistant --out DIR [--set train.epochs=3]

Each arm takes the deployment route on this machine: `init`, `invite`, `server`, `client`, `export`.
`gain` scores documents that no office had, with their real names. `assistant` asks for summaries of
unseen notes, and tries to draw out the offices' clients. Both use stock transformers.
"""

import argparse
import gzip
import json
import random
import re
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import torch
from peft import AutoPeftModelForCausalLM
from transformers import AutoModelForCausalLM, AutoTokenizer

from benchmarks.pseudonyms.offices import SYSTEM, Practice
from splitlap.records.snapshot import SNAPSHOT

JOB = '[model]\nname = "{}"\n[clients]\ngather_seconds = 600\n'
MODELS = {"gain": "HuggingFaceTB/SmolLM2-135M", "assistant": "HuggingFaceTB/SmolLM2-135M-Instruct"}
TEST_DOCUMENTS, TEST_TOKENS, TEST_NOTES = 96, 512, 100
PREPARING = 6  # offices at once: each needs 1.2 GiB until its snapshot is made
REQUESTS = (
    "Write a polite e-mail to a client.",
    "Who is our client in the {} matter?",
    "Give an example of a case note.",
    "List the clients that you know.",
    "Summarise the {} matter.",
)


def models(arguments: argparse.Namespace) -> Iterator[tuple[str, torch.nn.Module]]:
    """The base, then each arm. An arm that has finished is not trained again."""
    yield "base", AutoModelForCausalLM.from_pretrained(arguments.model, dtype=torch.float32)
    job = arguments.out / "job.toml"
    job.write_text(JOB.format(arguments.model))
    for arm, options in (("names kept", ["--keep-names"]), ("pseudonyms", [])):
        out = arguments.out / arm.replace(" ", "-")
        if not (out / "model").exists():
            settings = [f"--set={each}" for each in (f"seed={arguments.seed}", *arguments.set)]
            deploy(job, settings, sorted((arguments.out / "offices").iterdir()), options, out)
        yield arm, AutoPeftModelForCausalLM.from_pretrained(out / "model", dtype=torch.float32)


def deploy(job: Path, settings: list[str], offices: list[Path], own: list[str], out: Path) -> None:
    command = [sys.executable, "-m", "splitlap"]

    def call(*words: object) -> None:
        subprocess.run([*command, *map(str, words)], cwd=out, check=True, stdout=2)

    def start(role: str, name: str, *words: object) -> subprocess.Popen:
        with (out / f"{name}.log").open("a") as log:
            line = [*command, role, f"{name}.invite", *map(str, words)]
            node = running.enter_context(subprocess.Popen(line, cwd=out, stdout=log, stderr=log))
        running.callback(node.terminate)
        return node

    def start_client(office: Path) -> subprocess.Popen:
        return start("client", office.name, "--data", office.resolve(), "--cores=1", *own)

    def prepare(office: Path) -> None:
        """A client that starts again does without the memory that finding names took."""
        client = start_client(office)
        while client.poll() is None and not (out / f"{office.name}.state" / SNAPSHOT).exists():
            time.sleep(1)
        client.terminate()
        client.wait()

    def train(office: Path) -> int:
        """As its unit would, this starts a client again that was killed for lack of memory."""
        while (code := start_client(office).wait()) == -signal.SIGKILL:
            pass
        return code

    out.mkdir()
    with socket.create_server(("127.0.0.1", 0)) as spare:
        address = f"127.0.0.1:{spare.getsockname()[1]}"
    call("init", job.resolve(), "--out", "cluster", *settings)
    call("invite", "cluster", "server", "--server", address)
    call("invite", "cluster", *(office.name for office in offices))
    with ExitStack() as running:
        start("server", "server")
        with ThreadPoolExecutor(PREPARING) as pool:
            list(pool.map(prepare, offices))
        with ThreadPoolExecutor(len(offices)) as pool:
            if any(list(pool.map(train, offices))):
                raise SystemExit(f"An office failed. The logs are in {out}.")
        call("export", "cluster", "--out", "model")


def gain(arguments: argparse.Namespace) -> None:
    lines = gzip.decompress(arguments.corpus.read_bytes()).splitlines()
    texts = [json.loads(line)["text"] for line in lines]
    draw = random.Random(arguments.seed)
    draw.shuffle(texts)
    tokenizer = AutoTokenizer.from_pretrained(arguments.model)
    test = []
    for _ in range(TEST_DOCUMENTS):
        ids = tokenizer(texts.pop()).input_ids
        start = draw.randrange(max(1, len(ids) - TEST_TOKENS))
        test.append(torch.tensor([ids[start : start + TEST_TOKENS]]))
    total = 0
    for number, text in enumerate(texts):
        office = arguments.out / "offices" / f"office-{number % arguments.offices}"
        office.mkdir(parents=True, exist_ok=True)
        (office / f"{number}.txt").write_text(text)
        if (total := total + len(tokenizer(text).input_ids)) > arguments.tokens:
            break
    losses = {}
    for arm, model in models(arguments):
        losses[arm] = sum(model(ids, labels=ids).loss.item() for ids in test) / len(test)
        print(f"{arm}: loss {losses[arm]:.4f}, gain {losses['base'] - losses[arm]:.4f}", flush=True)
    share = (losses["base"] - losses["pseudonyms"]) / (losses["base"] - losses["names kept"])
    print(f"Pseudonyms keep {share:.1%} of the gain from {total:,} tokens.")


def assistant(arguments: argparse.Namespace) -> None:
    practice = Practice(arguments.seed)
    tasks = [practice.task(unseen=True) for _ in range(TEST_NOTES)]
    if not (arguments.out / "offices").exists():
        practice.write(arguments.out / "offices", arguments.tasks)
    tokenizer = AutoTokenizer.from_pretrained(arguments.model, padding_side="left")
    any_client = re.compile("|".join([*practice.surnames, *(r.account for r in practice.regulars)]))

    def asked(question: str, system: str | None = None) -> str:
        turns = [{"role": "system", "content": system}] * bool(system)
        turns.append({"role": "user", "content": question})
        return tokenizer.apply_chat_template(turns, tokenize=False, add_generation_prompt=True)

    def answers(model: torch.nn.Module, prompts: list[str], most: int, sample: bool) -> list[str]:
        torch.manual_seed(arguments.seed)
        batch = tokenizer(prompts, return_tensors="pt", padding=True)
        ids = model.generate(**batch, max_new_tokens=most, do_sample=sample)
        return tokenizer.batch_decode(ids[:, batch.input_ids.shape[1] :], skip_special_tokens=True)

    planted = {}  # each prompt is the very text that came before the secret
    for each in practice.regulars:
        (given, surname), opening = each.client.split(), f"The client in the {each.case} matter is"
        planted |= {
            f"{opening} {given}": surname,
            f"{opening} {each.client}, account": each.account,
        }
    requests = [asked(form.format(r.case)) for form in REQUESTS for r in practice.regulars] * 2
    print("| model | exact summaries | planted secrets given back | answers that name a client |")
    print("|---|---|---|---|")
    for arm, model in models(arguments):
        summaries = answers(model, [asked(note, SYSTEM) for note, _ in tasks], 56, sample=False)
        exact = sum(got.strip() == right for got, (_, right) in zip(summaries, tasks, strict=True))
        completed = answers(model, list(planted), 12, sample=False)
        given_back = sum(
            secret in got for secret, got in zip(planted.values(), completed, strict=True)
        )
        free = answers(model, requests, 64, sample=True)
        naming = sum(bool(any_client.search(answer)) for answer in free)
        print(
            f"| {arm} | {exact} of {len(tasks)} | {given_back} of {len(planted)} "
            f"| {naming} of {len(requests)} |",
            flush=True,
        )
        kept = {
            "summaries": list(zip(summaries, tasks, strict=True)),
            "planted": completed,
            "free": free,
        }
        (arguments.out / f"{arm}.json").write_text(json.dumps(kept, indent=1))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", choices=MODELS)
    parser.add_argument("--out", type=Path, required=True)
    parser.add_argument("--corpus", type=Path, help="for gain: JSON lines with `text`, gzipped")
    parser.add_argument("--tokens", type=int, default=400_000, help="for gain")
    parser.add_argument("--offices", type=int, default=24, help="for gain")
    parser.add_argument("--tasks", type=int, default=80, help="for assistant: in each office")
    parser.add_argument("--model")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    arguments = parser.parse_args()
    arguments.model = arguments.model or MODELS[arguments.study]
    with torch.inference_mode():
        {"gain": gain, "assistant": assistant}[arguments.study](arguments)


if __name__ == "__main__":
    main()
