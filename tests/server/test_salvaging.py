"""What a salvage keeps of the optimizers, and of the servers' logs."""

import msgspec
import pytest
import torch
from tier_helpers import on_tier

from splitlap.job import Job, Model, Train, with_settings
from splitlap.learning.layout import Layout
from splitlap.learning.rare_steps import SUM
from splitlap.protocol.failover_messages import Offer, Salvage
from splitlap.protocol.ledger import Account, Record
from splitlap.server.collective import Collective
from splitlap.server.peers import Begin, Sealed
from splitlap.server.replica import WAITING, Replica
from splitlap.server.salvaging import (
    AtMerge,
    Salvaged,
    earlier_moments,
    last_origin,
    origin_of,
    shared_out,
    superseded_by,
)
from splitlap.storage.checkpoints import RECORD_FILE, TENSORS, Reference
from splitlap.storage.commit import Commit
from splitlap.storage.contents import Contents
from splitlap.storage.events import LOG_NAME, keep_stranded, read_together
from splitlap.storage.room import Room

pytestmark = pytest.mark.timeout(120, method="thread")

NAMES = tuple(f"{layer}.fc.lora_{factor}.weight" for layer in range(3) for factor in "AB")
LAYOUT = Layout(NAMES, ((4, 24), (24, 4)) * 3)
JOB = Job(Model("unused"), train=Train(learning_rate=0.1, sequence_length=128, optimizer="soap"))
COUNTS = [3, 6, 8, 2, 2, 9, 8, 1]  # of each merge. Fewer than 8 wait, and A steps at the sixth


def test_the_sums_that_wait_are_the_merges_own_whichever_checkpoint_gives_the_moments(monkeypatch):
    monkeypatch.setattr(Job, "tokens_to_hide", lambda *_: 128 * 25)

    def replica_of(collective, state):
        return Replica(LAYOUT, JOB, collective, torch.zeros(LAYOUT.size), state, shared_width=24)

    def merge_all(collective):
        replica, states = replica_of(collective, None), [({}, {})]
        for count in COUNTS:
            if collective.rank == 0:
                replica.accumulate(torch.randn(LAYOUT.size), 128 * count, count)
            replica.step(batch=8, progress=0)
            states += [(replica.optimizer_state(), replica.unstepped_state())]
        return states

    def sums(state):
        return {key: tensor for key, tensor in state.items() if WAITING in key or SUM in key}

    def salvage_each(collective):
        for merge, (whole, kept) in enumerate(states):
            for checkpoint, *_ in states[:merge]:
                replica = replica_of(collective, earlier_moments(checkpoint) | kept)
                torch.testing.assert_close(sums(replica.optimizer_state()), sums(whole))

    states = on_tier(3, merge_all)[-1]
    of_a = [bool(kept[f"{NAMES[2]}/{SUM}"].any()) for _, kept in states[1:]]
    assert of_a == [False, True, True, True, True, False, True, True]
    on_tier(1, salvage_each)


@pytest.mark.parametrize("lag", [0, 2])
def test_a_checkpoints_momentum_does_not_move_the_weights_again(lag):
    job = with_settings(JOB, [f"train.max_lag={lag}"])

    def work(collective):
        replica = Replica(LAYOUT, job, collective, torch.zeros(LAYOUT.size), None)
        replica.accumulate(torch.randn(LAYOUT.size), 128, 1, age_sum=lag)
        weights, state = replica.step(1, 0), replica.optimizer_state()
        moved = []
        for each in state, earlier_moments(state, lag > 0):
            replica = Replica(LAYOUT, job, collective, weights, each)
            replica.accumulate(torch.zeros(LAYOUT.size), 128, 1)
            moved.append(not torch.equal(replica.step(1, 0), weights))
        return moved

    assert on_tier(1, work) == [[True, False]]


@pytest.mark.parametrize("moments", ["the checkpoint's", "later", "the merge's own"])
def test_members_that_lack_a_salvage_get_it_and_all_seal_the_same_checkpoint(tmp_path, moments):
    replica, states = (
        Replica(LAYOUT, JOB, Collective.alone("cpu"), torch.zeros(LAYOUT.size), None),
        [],
    )
    for _ in range(3):
        replica.accumulate(torch.randn(LAYOUT.size), 128, 1)
        replica.step(1, 0)
        states.append(replica.optimizer_state())
    base = Contents(
        Record(number=1), JOB, *torch.randn(2, LAYOUT.size), states[0], (LAYOUT, LAYOUT)
    )
    gathered = states[["the checkpoint's", "later", "the merge's own"].index(moments)], states[0]
    unstepped = None if gathered[0] is states[2] else (replica.unstepped_state(), {})
    at = AtMerge(JOB, *torch.randn(3, LAYOUT.size), gathered, unstepped)
    own = Salvaged(Record(number=1, version=3, accounts={"a": Account("", 9)}), at)
    salvage = Salvage(Offer(3, "", None, 4), ("b", "d"), False)
    begin = Begin(2, JOB, dict.fromkeys("abcde", ""), None, False, salvage=salvage)

    def sealed(salvaged):
        files = salvaged.after(base).to_files()
        tensors = [data for name, data in files.items() if name.endswith(TENSORS)]
        return salvaged.record, salvaged.at.digests, tensors

    def share(collective):
        has_it = "abcde"[collective.rank] in salvage.holders
        return sealed(shared_out(own if has_it else None, begin, base, collective, Room(tmp_path)))

    assert on_tier(5, share) == [sealed(own)] * 5


def test_a_recovery_or_another_generation_of_that_number_ends_a_merges_offer():
    commit = Commit(generation=3, marks=(5, 7))
    own = origin_of(Begin(3, JOB, {}, None, False, commit.marks))
    others = commit.restored(9), Commit(generation=3, marks=(5, 8))
    assert own == last_origin(commit) and own not in map(last_origin, others)


@pytest.mark.parametrize(("on_disk", "read"), [(2, 2), (3, 6), (5, 6)])
def test_a_salvages_lines_end_a_log_only_if_they_leave_no_gap(tmp_path, on_disk, read):
    events = [{"time": time, "event": "accept", "generation": 1} for time in range(6)]
    events[0]["event"] = "resume"  # as every whole log begins
    own, other, lines = tmp_path / "own", tmp_path / "other", msgspec.json.Encoder().encode_lines
    for end in 6, 4:  # two tries
        keep_stranded(other, 1, 2, {"own": lines(events[2:end])}, salvaged=True)
    own.mkdir()
    (own / LOG_NAME).write_bytes(lines(events[:on_disk]))
    assert list(read_together({"own": own, "other": other})["own"]) == events[:read]


@pytest.mark.parametrize(
    ("version", "next_checkpoint", "mark", "is_superseded"),
    [(8, 3, 5, True), (9, 3, 5, True), (7, 3, 5, False), (9, 4, 5, False), (9, 3, 6, False)],
    ids=["the same merge", "a later one", "an earlier one", "it was committed", "another history"],
)
def test_a_salvage_supersedes_only_an_open_checkpoint_whose_work_it_has(
    version, next_checkpoint, mark, is_superseded
):
    commit = Commit(generation=2, marks=(mark,), next_checkpoint=next_checkpoint)
    record = msgspec.json.encode(Record(number=3, version=8))
    sealed = Sealed(Reference(3, 2, "a" * 64), {RECORD_FILE: record})
    salvage = Salvage(Offer(version, "", None, 4), ("a",), False)
    found = superseded_by(salvage, ((2, 5, 0), sealed), commit)
    assert found == ((sealed.reference,) if is_superseded else ())
    assert not superseded_by(None, ((2, 5, 0), sealed), commit)
