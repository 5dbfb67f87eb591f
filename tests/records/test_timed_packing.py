"""What loose packing costs a job that the clock ends."""

import json

import pytest
from test_snapshot import model  # noqa: F401

from splitlap.job import Job, Model, Train
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import open_snapshot


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="packing cannot depend on a limit")
def test_a_job_that_is_short_of_time_spends_little_of_it_on_padding(tmp_path, model):  # noqa: F811
    pairs = ({"prompt": f"Who has file {n}?", "completion": "North."} for n in range(60))
    (data := tmp_path / "data").mkdir()
    (data / "pairs.jsonl").write_text("\n".join(map(json.dumps, pairs)))
    job = Job(Model("unused"), train=Train(epochs=100, max_seconds=15))
    assert open_snapshot(data, tmp_path / "node", model, job, 1, privacy=KEEP_NAMES).per_epoch < 16
