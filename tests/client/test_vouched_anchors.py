"""An office marks, in its anchors, the answers that may be held to the model's first choice."""

import json
from unittest.mock import Mock

import numpy as np
import pytest
from snapshots import open_snapshot

from splitlap.client.learner import Learner
from splitlap.client.passes import Passes
from splitlap.client.policy import Policy
from splitlap.client.session import Office
from splitlap.job import Job, Model
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.builtin import write_builtin_model
from splitlap.protocol.client import Recall
from splitlap.records.pseudonyms.options import KEEP_NAMES


def marked(tmp_path, name, are_bounded=False, **files):
    """Counts the places of its anchors that have a loss, and those that are vouched for."""
    (data := tmp_path / name).mkdir()
    for file, answers in files.items():
        rows = (json.dumps({"prompt": f"Is it {x}?", "completion": x}) for x in answers)
        (data / f"{file.replace('_', '.')}.jsonl").write_text("\n".join(rows))
    job = Job(Model(str(model := tmp_path / "model")))
    text = open_snapshot(data, tmp_path / f"{name}.state", model, job, 1, privacy=KEEP_NAMES)
    learner = Learner(job, ClientBlock(model, job), text)
    learner.lessons.passes.are_bounded = are_bounded
    anchors = [learner.carry_out(Recall(at)) for at in range(text.per_epoch)]
    masks = b"".join(x.mask for x in anchors), b"".join(x.vouched for x in anchors)
    return [np.unpackbits(np.frombuffer(each, np.uint8)).sum() for each in masks]


def test_it_marks_its_vouched_answers_and_no_confidence_beside_them(tmp_path):
    write_builtin_model(tmp_path / "model", layers=2, width=32)
    fees, secrets = ["$120", "$475", "$310"], ["gout", "a hernia"]
    of_fees, vouched = marked(tmp_path, "fees", fees_vouched=fees)
    of_both, among_secrets = marked(tmp_path, "both", fees_vouched=fees, letters=secrets)
    assert 0 < of_fees == vouched == among_secrets < of_both


@pytest.mark.parametrize(
    ("terms", "marks"),
    [({}, True), ({"max_epochs": 999}, False), ({"require_consent": True}, False)],
)
def test_an_office_that_bounds_its_passes_marks_none(tmp_path, terms, marks):
    office, passes = Mock(_may_have_repeated=False), Passes()
    office.learner.lessons.passes, office.settings = passes, Mock(id="1", job=Job(Model("any")))
    office.dialler.options = Mock(policy=Policy(**terms), folder=tmp_path)
    assert Office._offer(office).is_bounded != marks
    write_builtin_model(tmp_path / "model", layers=2, width=32)
    assert marked(tmp_path, "fees", passes.are_bounded, fees_vouched=["$120"])[1].any() == marks
