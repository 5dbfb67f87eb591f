"""Checks that what the ledger counts is in the weights, and does not wait in an optimizer."""

from safetensors.torch import load_file

from benchmarks.record.record import Findings, Record

FILE = "client-optimizer.safetensors"
MOMENTA = {"soap": 0.6, "sgd": 0}  # as with no lag
ADAMS_MOMENTUM = 0.9
SLACK = 4  # since variances fade too, and a young momentum is corrected for its start


def check_sums(record: Record, findings: Findings) -> None:
    """No checkpoint, even one that was pruned, holds a gradient that waits for a step."""
    for file in record.checkpoint / FILE, *record.path.glob(f"seen/*/{FILE}"):
        findings.counts["checkpoints searched for sums"] += 1
        state = load_file(file)
        sums = (x for x in state if x.startswith("waiting/") or x.endswith("/gathered"))
        held = [name for name in sums if state[name].any()]
        findings.require(not held, "private: a checkpoint holds a waiting sum", file, held[:1])


def check_owed_steps(record: Record, findings: Findings) -> None:
    """With no more gradients, steps must fade as the momentum does, at any lag."""
    optimizer = record.starts[min(record.starts)]["job"]["train"]["optimizer"]
    momentum = MOMENTA.get(optimizer, ADAMS_MOMENTUM)
    for row in record.tapped("Owed"):
        first, *later = row["lengths"]
        findings.counts["optimizers asked what they owe"] += 1
        fades = later[-1] <= SLACK * momentum ** len(later) * first
        findings.require(fades, "fresh: a step owes more than its momentum", row)
