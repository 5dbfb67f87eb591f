"""What loose packing costs a job that the clock ends."""

import json

from snapshots import open_snapshot

from splitlap.client.learner import Learner
from splitlap.job import Job, Model, Train
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.builtin import write_builtin_model
from splitlap.protocol.client import Forward
from splitlap.records.pseudonyms.options import KEEP_NAMES


def test_a_job_that_is_short_of_time_spends_little_of_it_on_padding(tmp_path):
    pairs = ({"prompt": f"Who has file {n}?", "completion": "North."} for n in range(60))
    (data := tmp_path / "data").mkdir()
    (data / "pairs.jsonl").write_text("\n".join(map(json.dumps, pairs)))
    write_builtin_model(model := tmp_path / "model", layers=2, width=32)
    job = Job(Model("unused"), train=Train(epochs=100, max_seconds=15))
    text = open_snapshot(data, tmp_path / "node", model, job, 1, privacy=KEEP_NAMES)
    office = Learner(job, ClientBlock(model, job), text)
    sent = [office.carry_out(Forward(seq)).payload for seq in range(text.per_epoch)]
    assert sum(office.codec.decode(1, [each]).shape[1] for each in sent) < 16 * 512
