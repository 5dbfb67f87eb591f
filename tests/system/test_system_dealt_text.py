"""What a run has dealt among its clients, when a file of the corpus is excluded."""

import pytest

from splitlap.lab import run
from splitlap.records.exclusions import IGNORE_FILE
from splitlap.records.snapshot import Snapshot


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a client sees only its share")
def test_a_run_withdraws_a_dealt_file_that_is_excluded_as_it_trains(lab, monkeypatch):
    lab.data.mkdir()
    for name in "lease", "sealed":
        lines = (f"Clause {n} of the {name} papers was read out in court." for n in range(8))
        (lab.data / f"{name}.txt").write_text("\n\n".join(lines))

    def excluding(*given, watch=run._watch):
        (lab.data / IGNORE_FILE).write_text("sealed.txt")
        return watch(*given)

    monkeypatch.setattr(run, "_watch", excluding)
    lab.run(lab.job("local.servers=1", "local.clients=1", "train.epochs=1"))
    snapshot = Snapshot.load(lab.out / "nodes/client-0")
    text = "".join(each.learnt for each in snapshot.sequences(lab.model))
    assert {name for name in ("lease", "sealed") if name in text} == {"lease"}
