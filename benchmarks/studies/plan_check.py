"""Sets `splitlap plan` beside real runs of the same jobs. Give it eight idle cores.

python benchmarks/studies/plan_check.py CORPUS [CASE...]
"""

import json
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from splitlap.lab.notes import write_case_notes
from splitlap.learning.builtin import write_builtin_model

PYTHIA = ["model.name=EleutherAI/pythia-14m", "local.data={corpus}"]
SMOL = ["model.name=HuggingFaceTB/SmolLM2-135M", "local.data={corpus}"]
CASES = {
    "upload": [
        *("model.name={scratch}/tiny", "local.data={scratch}/notes/client-0", "local.clients=6"),
        *("local.mbps=[0.5,1.0]", "local.servers=2", "local.server_cores=1"),
    ],
    "round-trips": [
        *PYTHIA,
        *("local.clients=4", "local.rtt_ms=[200,400]", "train.max_tokens=40000"),
        *("local.servers=1", "local.server_cores=2"),
    ],
    "servers": [
        *PYTHIA,
        *("local.clients=8", "local.rtt_ms=[10,30]", "train.max_tokens=100000"),
        *("local.servers=2", "local.server_cores=1"),
    ],
    "uneven": [
        *("model.name=EleutherAI/pythia-14m", "local.data={scratch}/notes/client-0"),
        *("local.clients=6", "local.skew=1.2", "train.epochs=8", "local.rtt_ms=[10,30]"),
        *("local.servers=2", "local.server_cores=1"),
    ],
    "lanes": [
        *PYTHIA,
        *("local.clients=12", "local.rtt_ms=[10,30]", "train.max_tokens=150000"),
        *("local.servers=1", "local.server_cores=2"),
    ],
    "graphs": [
        *SMOL,
        *("local.clients=4", "local.rtt_ms=[10,30]", "train.max_tokens=20000"),
        *("train.sequence_length=256", "local.servers=2", "local.server_cores=2"),
    ],
    # The model's constants were set on the cases above, and only checked on these.
    "many": [
        *PYTHIA,
        *("local.clients=20", "train.max_tokens=150000"),
        *("local.servers=3", "local.server_cores=1"),
    ],
    "large-trips": [
        *PYTHIA,
        *("local.clients=4", "local.rtt_ms=40", "train.max_tokens=160000", "train.micro_batch=2"),
        *("train.sequence_length=256", "local.servers=2", "local.server_cores=2"),
    ],
    "deep": [
        *SMOL,
        *("local.clients=4", "train.max_tokens=10000", "train.sequence_length=64"),
        *("local.servers=1", "local.server_cores=4"),
    ],
    "full": [
        *PYTHIA,
        *("local.clients=5", "local.rtt_ms=[20,60]", "train.max_tokens=80000"),
        *("model.adapter=full", "train.learning_rate=2e-5"),
        *("local.servers=2", "local.server_cores=1"),
    ],
    "narrow-links": [
        *PYTHIA,
        *("local.clients=5", "local.mbps=[1,2]", "train.max_tokens=35000"),
        *("local.servers=2", "local.server_cores=1"),
    ],
    "three-lanes": [
        *PYTHIA,
        *("local.clients=6", "local.rtt_ms=[20,60]", "train.max_tokens=150000", "train.batch=12"),
        *("train.sequence_length=192", "local.servers=1", "local.server_cores=3"),
    ],
}
LOOPBACK = ["local.tier_mbps=20000", "local.tier_rtt_ms=0.2"]  # the stream shaper leaves it alone


def splitlap(*words: str) -> str:
    command = [sys.executable, "-m", "splitlap", *words]
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def check(case: str, corpus: Path, scratch: Path) -> None:
    write_builtin_model(scratch / "tiny")
    write_case_notes(scratch / "notes", 1, 90, seed=1)
    (scratch / "job.toml").write_text("train.sequence_length = 128\nlocal.pseudonymise = false\n")
    job = [str(scratch / "job.toml")]
    job += [f"--set={each.format(corpus=corpus, scratch=scratch)}" for each in CASES[case]]
    job += [f"--set={each}" for each in LOOPBACK]
    for forecast in json.loads(splitlap("plan", *job, "--json"))["forecasts"]:
        out = scratch / forecast["mode"]
        splitlap("run", *job, "--mode", forecast["mode"], "--out", str(out))
        real = json.loads((out / "summary.json").read_text())
        seconds = real["tokens_saved"] / real["tokens_per_second"]
        traffic = sum(each["bytes_up"] + each["bytes_down"] for each in forecast["offices"])
        print(
            f"| {case} | {forecast['mode']} | {forecast['bottleneck']} | "
            f"{forecast['seconds']:.1f} | {seconds:.1f} | "
            f"{forecast['seconds'] / seconds - 1:+.0%} | "
            f"{traffic / 1e6:.1f} | {real['wire_bytes'] / 1e6:.1f} | "
            f"{traffic / real['wire_bytes'] - 1:+.0%} |",
            flush=True,
        )


if __name__ == "__main__":
    for name in sys.argv[2:] or CASES:
        with TemporaryDirectory() as folder:
            check(name, Path(sys.argv[1]).resolve(), Path(folder))
