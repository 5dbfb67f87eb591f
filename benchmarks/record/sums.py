"""Checks that no checkpoint, even one that was pruned, holds a gradient that waits for a step."""

from safetensors.torch import load_file

from benchmarks.record.record import Findings, Record

FILE = "client-optimizer.safetensors"


def check_sums(record: Record, findings: Findings) -> None:
    for file in record.checkpoint / FILE, *record.path.glob(f"seen/*/{FILE}"):
        findings.counts["checkpoints searched for sums"] += 1
        state = load_file(file)
        sums = (x for x in state if x.startswith("waiting/") or x.endswith("/gathered"))
        held = [name for name in sums if state[name].any()]
        findings.require(not held, "private: a checkpoint holds a waiting sum", file, held[:1])
