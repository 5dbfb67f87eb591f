"""What a user waits for besides training, at the usual size and at ten times it."""

import json
import math
import shutil
import socket
from collections.abc import Iterator
from itertools import count
from pathlib import Path
from subprocess import PIPE, Popen
from typing import Any

import msgspec
from msgspec.structs import replace

from benchmarks.bench import Bench, Figures, path_setting
from benchmarks.commands import SPLITLAP, splitlap
from benchmarks.corpora import builtin_model, equal_data, texts
from benchmarks.results import Measure, ratio
from benchmarks.runs import events
from splitlap.job import Job

SEEDS = (1,)
MODELS = {
    "pythia-14m": "EleutherAI/pythia-14m",
    "SmolLM2-135M": "HuggingFaceTB/SmolLM2-135M",
    "phi-1_5": "microsoft/phi-1_5",
}
ONE_STEP = ("local.clients=1", "local.servers=1", "train.max_tokens=1", "train.held_out_batches=1")
LINKS_MICRO_BATCHES = 12_000
SHORT = 8  # tokens a micro-batch, to make long logs quickly


def measure(bench: Bench) -> Iterator[Measure]:
    yield from _looking_ahead(bench)
    yield from _start_up(bench)
    yield from _tokenising(bench)
    yield from _checkpoints(bench)
    yield from _exports(bench)
    yield from _reading_logs(bench)


def _looking_ahead(bench: Bench) -> Iterator[Measure]:
    for offices in 16, 160:
        arm = bench.arm(f"plan-{offices}", _plan, f"local.clients={offices}")
        yield from _wait(f"plan {offices} offices", arm, "plan")
    for names, sizes in {"names": (2000, 20_000), "pseudonyms": (40, 400)}.items():
        for kilobytes in sizes:
            setting = f"local.pseudonymise={json.dumps(names == 'pseudonyms')}"
            arm = bench.arm(f"look-{names}-{kilobytes}", _look, setting, kilobytes=kilobytes)
            for command in "preview", "check":
                yield from _wait(f"{command} {kilobytes:,} kB with {names}", arm, command)


def _start_up(bench: Bench) -> Iterator[Measure]:
    small = (builtin_model(bench), equal_data(bench), "local.skew=0")
    for offices, settings in (16, ()), (40, small), (400, small):
        size = f"local.clients={offices}", f"train.max_tokens={offices * 2000}"
        arm = bench.arm(f"start-{offices}", _start_and_resume, *settings, *size)
        for verb in "start", "resume":
            yield from _wait(f"{verb} {offices} offices", arm, verb)


def _tokenising(bench: Bench) -> Iterator[Measure]:
    for megabytes in 100, 1000:
        arm = bench.arm(f"tokenise-{megabytes}", _tokenise, *ONE_STEP, megabytes=megabytes)
        yield from _wait(f"start an office with {megabytes:,} MB of text", arm, "start")


def _checkpoints(bench: Bench) -> Iterator[Measure]:
    def speed(every: int) -> float:
        length = "train.max_tokens=600_000", f"checkpoint.every_seconds={every}"
        return bench.arm(f"checkpoint-{every}", _throughput, *length)["tokens_per_second"]

    only_the_last = speed(3600)
    for every in 30, 3:
        name = f"throughput with a checkpoint every {every} s, of that with none"
        yield Measure(name, ratio(speed(every), only_the_last), "%")


def _exports(bench: Bench) -> Iterator[Measure]:
    for name, model in MODELS.items():
        settings = f"model.name={model}", equal_data(bench, 100_000), *ONE_STEP
        arm = bench.arm(f"export-{name}", _export, *settings)
        for form in "adapter", "merged":
            yield from _wait(f"export {name}, {form}", arm, form)


def _reading_logs(bench: Bench) -> Iterator[Measure]:
    small = builtin_model(bench), equal_data(bench), f"train.sequence_length={SHORT}"
    fast = "local.shaper=none", "train.window=6", "checkpoint.every_versions=25"
    for steps in LINKS_MICRO_BATCHES, 10 * LINKS_MICRO_BATCHES:
        length = f"train.max_tokens={steps * SHORT}"
        arm = bench.arm(f"logs-{steps}", _read_logs, *small, *fast, length)
        for command in "status", "audit", "report":
            yield from _wait(f"{command} after {steps:,} micro-batches", arm, command)


def _wait(name: str, arm: Figures, key: str) -> Iterator[Measure]:
    figures = arm.get(key, {})
    yield Measure(name, figures.get("seconds", math.nan), "s")
    yield Measure("  peak memory", figures.get("peak_mib", math.nan), "MiB")


def _plan(job: Job, folder: Path) -> dict[str, Any]:
    whole = replace(job, train=replace(job.train, max_tokens=None))
    return {"plan": splitlap("plan", _job_file(whole, folder))}


def _look(job: Job, folder: Path, kilobytes: int) -> dict[str, Any]:
    """Each command gets other text, or the second would find the first one's names kept."""
    file, documents = _job_file(job, folder), _copies(job)
    for command in "preview", "check":
        _write_office(folder / command, documents, kilobytes * 1000)
    names = [] if job.local.pseudonymise else ["--keep-names"]
    preview = splitlap("preview", file, "--data", folder / "preview", *names)
    cluster, server, office = (folder / x for x in ("cluster", "server.invite", "office.invite"))
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    splitlap("init", file, "--out", cluster)
    splitlap("invite", cluster, "server-0", "--server", address, "--out", server)
    splitlap("invite", cluster, "office", "--out", office)
    with Popen([*SPLITLAP, "server", server], stderr=PIPE, text=True) as serving:
        try:
            next(line for line in serving.stderr or () if "is listening" in line)
            check = splitlap("check", office, "--data", folder / "check", *names)
        finally:
            serving.terminate()
    return {"preview": preview, "check": check}


def _copies(job: Job) -> Iterator[str]:
    """The corpus many times over, each copy with its own heading."""
    return (f"Copy {n}.\n{text}" for n in count() for text in texts(Path(job.local.data or "")))


def _write_office(office: Path, documents: Iterator[str], size: int) -> None:
    office.mkdir(parents=True)
    with (office / "text.jsonl").open("wb") as file:
        while (room := size - file.tell()) > 0:
            file.write(msgspec.json.encode({"text": next(documents)[:room]}) + b"\n")


def _start_and_resume(job: Job, folder: Path) -> dict[str, Any]:
    start = _start(job, folder)
    longer = f"train.max_tokens={2 * (job.train.max_tokens or 0)}"
    return {"start": start, "resume": _start(job, folder, "--set", longer)}


def _tokenise(job: Job, folder: Path, megabytes: int) -> dict[str, Any]:
    office = folder / "offices" / "office"
    _write_office(office, _copies(job), megabytes * 10**6)
    start = _start(job, folder / "run", "--set", path_setting("local.data", office.parent))
    shutil.rmtree(folder)
    return {"start": start}


def _throughput(job: Job, folder: Path) -> dict[str, Any]:
    _call("run", job, folder)
    return dict(msgspec.json.decode((folder / "summary.json").read_bytes()))


def _export(job: Job, folder: Path) -> dict[str, Any]:
    _call("run", job, folder)
    adapter = splitlap("export", folder, "--out", folder / "exported")
    merged = splitlap("export", folder, "--out", folder / "exported", "--merged")
    shutil.rmtree(folder / "exported")
    return {"adapter": adapter, "merged": merged}


def _read_logs(job: Job, folder: Path) -> dict[str, Any]:
    """A second `compare` finds both runs finished, so it only scores them and writes the report."""
    # Sync is pipelined to be quick, and learns slowly so that async never has to run again.
    options = "--set-sync", "train.window=6", "--set-sync", "train.learning_rate=1e-5"
    _call("compare", job, folder, *options)
    return {
        "status": splitlap("status", folder / "async"),
        "audit": splitlap("audit", folder / "async"),
        "report": _call("compare", job, folder, *options),
    }


def _start(job: Job, folder: Path, *options: str) -> dict[str, Any]:
    """The seconds are until the first update is made and every office has been taken on."""
    run = _call("run", job, folder, *options)

    def first(nodes: str, kind: str) -> float:
        times = (event["time"] for event in events(folder, nodes) if event["event"] == kind)
        return float(min(at - run["started"] for at in times if at > run["started"]))

    joined = (first(node.name, "resume") for node in folder.glob("nodes/*"))
    return run | {"seconds": max(first("server-*", "apply"), *joined)}


def _call(command: str, job: Job, folder: Path, *options: str) -> dict[str, Any]:
    return splitlap(command, _job_file(job, folder), "--out", folder, *options)


def _job_file(job: Job, folder: Path) -> Path:
    sections = msgspec.to_builtins(job)
    lines = [f"seed = {sections.pop('seed')}"]
    for name, keys in sections.items():  # JSON writes numbers, strings and lists as TOML does
        lines += [f"{name}.{k} = {json.dumps(v)}" for k, v in keys.items() if v is not None]
    file = folder.with_name(f"{folder.name}.toml")
    file.write_text("\n".join(lines))
    return file
