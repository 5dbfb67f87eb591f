"""What a run has dealt among its clients, when a file of the corpus is excluded."""

import threading

import pytest

from splitlap.lab import run
from splitlap.records import dealt_files
from splitlap.records.exclusions import IGNORE_FILE
from splitlap.records.snapshot import Snapshot


@pytest.mark.parametrize("clients", [1, 2])
def test_a_run_withdraws_a_dealt_file_that_is_excluded_as_it_trains(lab, monkeypatch, clients):
    lab.data.mkdir()
    for name in "lease", "sealed":
        lines = (f"Clause {n} of the {name} papers was read out in court." for n in range(8))
        (lab.data / f"{name}.txt").write_text("\n\n".join(lines))
    is_seen = threading.Event()

    def looking(*given, look=dealt_files.DealtFiles.withdraw_excluded):
        is_excluded = (lab.data / IGNORE_FILE).exists()
        look(*given)
        if is_excluded:
            is_seen.set()

    def excluding(*given, watch=run._watch):
        dealt_files.write_file(lab.data / IGNORE_FILE, b"sealed.txt")
        assert is_seen.wait(120)
        return watch(*given)

    monkeypatch.setattr(dealt_files.DealtFiles, "withdraw_excluded", looking)
    monkeypatch.setattr(run, "_watch", excluding)
    lab.run(lab.job("local.servers=1", f"local.clients={clients}", "train.epochs=1"))
    snapshots = [Snapshot.load(lab.out / f"nodes/client-{n}") for n in range(clients)]
    text = "".join(each.learnt for own in snapshots for each in own.sequences(lab.model))
    assert {name for name in ("lease", "sealed") if name in text} == {"lease"}
