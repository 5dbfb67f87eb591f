"""An answer that an office has in only one wording must be taught, and not held out."""

import json

import pytest

from splitlap.job import Job, Model, Train
from splitlap.lab.notes import write_case_notes
from splitlap.learning.builtin import write_builtin_model
from splitlap.records.chat_sample import chat_sample
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import open_snapshot

FACTS = {"What colour are our folders?": "Blue.", "Which drink do we serve?": "Tea."}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="short chats fill the held-out share first"
)
def test_a_few_chats_among_long_notes_are_taught(tmp_path):
    write_builtin_model(model := tmp_path / "model", layers=2, width=32)
    write_case_notes(tmp_path / "offices", 1, 8, seed=1)
    (data,) = (tmp_path / "offices").iterdir()
    rows = (json.dumps({"prompt": asked, "completion": said}) for asked, said in FACTS.items())
    (data / "chats.jsonl").write_text("\n".join(rows))
    job = Job(Model(str(model)), train=Train(sequence_length=128))
    snapshot = open_snapshot(data, tmp_path / "state", model, job, 1, privacy=KEEP_NAMES)
    assert sum(int(each.opens.sum()) for each in chat_sample(snapshot, 16)) == len(FACTS)
