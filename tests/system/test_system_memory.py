"""A job that release 0.2 allowed, whose checkpoints are larger than its servers' whole budget."""

import torch
from altered_nodes import folder_of

from splitlap.cli.main import main
from splitlap.lab.faults.plan import Fault, FaultPlan
from splitlap.server.copies import Copies
from splitlap.storage.checkpoints import TENSORS

BUDGET_MIB = 0.25


def is_in_a_file_under(folder, tensor):
    with open("/proc/self/maps") as maps:
        spans = [line.split()[0].split("-") for line in maps if str(folder) in line]
    return any(int(low, 16) <= tensor.data_ptr() < int(high, 16) for low, high in spans)


def with_notes_of_where_checkpoints_lie(words):
    """Asks the kernel about every tensor that is remembered, and every file that is shared."""
    folder = folder_of(words)

    def note(tensors):
        largest = max(tensors, key=torch.numel)
        (folder.parents[1] / f"on-disk-{is_in_a_file_under(folder, largest)}").touch()

    def remember(self, reference, saved, *more, real=Copies.remember, **named):
        note([saved.server]), note(saved.optimizer.values())
        real(self, reference, saved, *more, **named)

    def share(self, reference, files, real=Copies.share):
        for data in (data for name, data in files.items() if name.endswith(TENSORS)):
            note([torch.frombuffer(data, dtype=torch.uint8)])
        return real(self, reference, files)

    Copies.remember, Copies.share = remember, share
    return main(words)


def test_checkpoints_that_the_budget_cannot_hold_stay_out_of_memory(lab):
    lab.write_notes(2, 8)
    settings = "model.adapter=full", "local.servers=2", "checkpoint.every_versions=2"
    job = lab.job(*settings, "train.batch=4", f"server.memory_mib={BUDGET_MIB}")
    faults = FaultPlan(fault=(Fault(kind="kill", target="leader", on="commit", nth=2),))
    lab.complete(job, faults, entry=f"{__name__}:with_notes_of_where_checkpoints_lie")
    copy = max(lab.out.glob("nodes/*/checkpoints/0*"))
    assert sum(file.stat().st_size for file in copy.iterdir()) > BUDGET_MIB * 2**20
    assert any(line["rollback"] for line in lab.events("server-*", "resume"))
    assert [each.name for each in lab.out.glob("on-disk-*")] == ["on-disk-True"]
