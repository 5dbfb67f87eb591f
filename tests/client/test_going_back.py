"""An office that may go back to release 0.4.0 stores nothing that it would crash on."""

import json
import shutil
from dataclasses import replace
from threading import Event
from unittest.mock import Mock

import numpy as np
import pytest

from splitlap.client.preparation import prepare
from splitlap.learning.model_files import fingerprint
from splitlap.records.chats import AWAITS_UPGRADE
from splitlap.records.dataset import SNAPSHOT
from splitlap.server.node import Node
from splitlap.storage.commit import Commit

MARKS_UNKNOWN_TO_0_4_0 = np.uint32(0b1111 << 24)
NO_RECORD = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no digest says which")


def greeting(site, is_upgraded):
    node, channel, upgraded = Mock(), Mock(), Event()
    if is_upgraded:
        upgraded.set()
    node.watch.server.upgraded, node.watch.roster = upgraded, site.cluster.roster.read()
    channel.peer.name = "office"
    Node._greet(node, channel, site.job, Commit(model=fingerprint(site.options.model)))
    return channel.send.call_args.args[0]


def rated(folder, topic):
    rows = [{"prompt": f"{topic} {n}?", "chosen": f"Yes {n}", "rejected": "No"} for n in range(9)]
    rows += [
        {"prompt": f"{topic}, {x}?", "completion": f"So {x}", "label": x} for x in (True, False)
    ]
    folder.mkdir(exist_ok=True)
    (folder / "rated.jsonl").write_text("\n".join(map(json.dumps, rows)))
    return folder


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_feedback_is_marked_only_once_no_office_can_go_back(site, is_upgraded):
    privacy = replace(site.options.privacy, test_data=rated(site.folder / "test", "Week"))
    options = replace(site.options, data=rated(site.options.data, "Day"), privacy=privacy)
    learner = prepare(options, greeting(site, is_upgraded))
    for snapshot in learner.snapshot, learner.test.snapshot:
        assert (snapshot.rows & MARKS_UNKNOWN_TO_0_4_0).any() == is_upgraded
    if not is_upgraded:
        learnt = "".join(each.learnt for each in learner.snapshot.sequences(options.model))
        assert all(each in learnt for each in ("So True", *(f"Yes {n}" for n in range(9))))
        assert "So False" not in learnt and AWAITS_UPGRADE in str(learner.snapshot.report)


@pytest.mark.parametrize("was_upgraded", [False, True])
@pytest.mark.parametrize("lost", ["snapshot", pytest.param("state folder", marks=NO_RECORD)])
def test_the_same_files_give_a_lost_snapshot_again_under_another_greeting(site, lost, was_upgraded):
    options = replace(site.options, data=rated(site.options.data, "Day"))
    joined = prepare(options, greeting(site, was_upgraded)).snapshot
    joined.note_accepted(options.job_folder)
    (options.job_folder / SNAPSHOT).unlink()
    if lost == "state folder":
        shutil.rmtree(options.folder)
    again = prepare(options, greeting(site, not was_upgraded), joined.account(1)).snapshot
    assert again.digest == joined.digest
