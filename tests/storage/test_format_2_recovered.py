"""format-2-recovered/ was written by release 0.2.0, and must open whole in every later one.

North trained on one server, and South was dismissed. North renamed 0.txt, deleted a file, added
new.txt, and reread what is now `files/`. The job then went back from checkpoint 13 to 12, and was
exported.
"""

import re
import shutil
from collections import Counter
from pathlib import Path

import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import load_file
from snapshots import open_snapshot

from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.export import export
from splitlap.learning.export_folder import ExportFolder
from splitlap.operator.checkpoints import kept_checkpoints, load_checkpoint
from splitlap.operator.folders import read_head
from splitlap.records.pseudonyms.options import KEEP_NAMES
from splitlap.records.snapshot import Snapshot, read_accepted
from splitlap.records.tokenising import NO_LOSS, Tokeniser
from splitlap.storage.commit import HEAD_FILE
from splitlap.storage.ownership import strays_left
from splitlap.storage.registry_copy import read_copy

STORED = Path(__file__).parent / "format-2-recovered"
SERVER = STORED / "server"


@pytest.fixture
def model(tmp_path):
    write_builtin_model(tmp_path / "model", layers=2, width=32)
    return tmp_path / "model"


def test_a_servers_record_still_has_its_history_and_what_was_given_up():
    copy = read_copy(SERVER)
    commit, (stray,) = copy.commit, strays_left(SERVER, copy)
    assert commit == replace(read_head(SERVER / HEAD_FILE), orders=commit.orders)
    assert (commit.best, commit.preferred.number, commit.gone_back_to) == (12, 12, (12,))
    assert ([number for number, _ in commit.lineage], len(commit.marks)) == ([1, 10, 13], 3)
    assert commit.verdict.history.row(12).saved == commit.final.saved == 329
    assert (stray.number, commit.orders.dismissed) == (13, {"south"})
    assert kept_checkpoints(SERVER) == [12]


def test_an_export_still_knows_its_own_files_and_replaces_them(tmp_path, model):
    out = shutil.copytree(STORED / "export", tmp_path / "out")
    (out / "notes.txt").write_text("the user's")
    folder = ExportFolder(out, tmp_path)
    users = [each.name for each in sorted(out.iterdir()) if folder.is_users(each.name)]
    assert users == ["export-files.json", "notes.txt"]
    saved = load_checkpoint(SERVER)
    export(model, saved.job, saved.client, saved.server, out)
    now, then = (load_file(x / "adapter_model.safetensors") for x in (out, STORED / "export"))
    torch.testing.assert_close(now, then, rtol=0, atol=0)
    assert (out / "notes.txt").exists() and not any(out.glob("earlier-export-*"))


def test_a_snapshot_still_knows_its_files_and_fits_the_servers_account():
    saved, snapshot = load_checkpoint(SERVER), Snapshot.load(STORED / "north")
    own = snapshot.account(saved.job.train.epochs)
    assert saved.record.accounts["north"].leads_to(own.digest, own.per_epoch, own.rereads)
    contents = snapshot.manifest.read_contents()
    assert contents.files.keys() == contents.held.keys() == {x.name for x in STORED.glob("files/*")}
    assert contents.withdrawn
    assert read_accepted(STORED / "north").rereads == snapshot.manifest.rereads != ()


def test_a_reread_of_a_stored_snapshot_withdraws_a_deleted_file_and_adds_nothing(tmp_path, model):
    north, files = (shutil.copytree(STORED / each, tmp_path / each) for each in ("north", "files"))
    before, job = Snapshot.load(north), load_checkpoint(SERVER).job
    (files / "new.txt").unlink()
    after = open_snapshot(files, north, model, job, 1, privacy=KEEP_NAMES, reread="changes")

    def tokens(snapshot):
        count = snapshot.account(1).per_epoch + snapshot.account(1).rereads.added
        return sum(int((snapshot.batch(0, at)[1] >= 0).sum()) for at in range(count))

    assert after.account(1).rereads.added == before.account(1).rereads.added
    assert tokens(before) - tokens(after) == before.manifest.later[0].tokens > 0


@pytest.mark.parametrize("rereads_first", [False, True])
def test_a_stored_snapshots_long_lines_stay_and_no_line_is_lost_when_their_file_is_edited(
    tmp_path, model, rereads_first
):
    north, files = (shutil.copytree(STORED / each, tmp_path / each) for each in ("north", "files"))
    before, job = Snapshot.load(north), load_checkpoint(SERVER).job
    for name in ["2.txt"] * rereads_first + ["renamed.txt"]:
        (files / name).write_text(f"Filed.\n\n{(files / name).read_text()}")
        after = open_snapshot(files, north, model, job, 1, privacy=KEEP_NAMES, reread="changes")

    def lines(snapshot):
        text = "".join(each.learnt for each in snapshot.sequences(model))
        return Counter(re.split(r"\n|<\|endoftext\|>", text)) - Counter({"": 1000})

    assert lines(after) == lines(before) + Counter(["Filed."])
    added = after.manifest.later[len(before.manifest.later) :]
    # A page's number is under a new line now, so it moves. The model reads bytes.
    moved = ["Page 2"] * rereads_first + ["Page 0"]
    tokens = after.rows[added[0].start :].ravel()
    new = Tokeniser(model).decode(tokens[tokens < NO_LOSS].tolist())
    assert new == "Filed.\n\n" + "".join(f"{line}<|endoftext|>" for line in moved)
    total = [x.tokens + x.manifest.held_out.tokens for x in (before, after)]
    assert total[0] + sum(x.tokens for x in added) - total[1] == len("".join(moved))
