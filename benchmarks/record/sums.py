"""Checks that what the ledger counts is in the weights, and does not wait in an optimizer."""

from safetensors.torch import load_file

from benchmarks.record.record import Findings, Record

FILE = "client-optimizer.safetensors"
MOMENTUM = 0.6  # SOAP's
SLACK = 10  # since young variances fade too


def _optimizer(record: Record) -> str:
    return record.starts[min(record.starts)]["job"]["train"]["optimizer"]


def check_sums(record: Record, findings: Findings) -> None:
    """No checkpoint, even one that was pruned, holds a gradient that waits for a step."""
    for file in (x for x in record.servers_files() if x.name == FILE):  # some may be damaged
        has_sum = b'"waiting/' in file.read_bytes()
        findings.require(not has_sum, "private: a checkpoint holds a waiting sum", file)
    for file in record.checkpoint / FILE, *record.path.glob(f"seen/*/{FILE}"):
        findings.counts["checkpoints searched for sums"] += 1
        state = load_file(file)
        sums = (x for x in state if x.startswith("waiting/") or x.endswith("/gathered"))
        held = [name for name in sums if state[name].any()]
        findings.require(not held, "private: a checkpoint holds a waiting sum", file, held[:1])


def check_owed_steps(record: Record, findings: Findings) -> None:
    """With no more gradients, SOAP's steps must fade as its momentum does, at any lag."""
    if _optimizer(record) != "soap":
        return
    for row in record.tapped("Owed"):
        first, *later = row["lengths"]
        findings.counts["optimizers asked what they owe"] += 1
        fades = later[-1] <= SLACK * MOMENTUM ** len(later) * first
        findings.require(fades, "fresh: a step owes more than its momentum", row)
