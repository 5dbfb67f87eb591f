"""Which checkpoint a recovery goes on from, and who is a member afterwards."""

import asyncio
import fcntl
import itertools
import os
import shutil
import time
from contextlib import nullcontext, suppress
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from msgspec.structs import replace
from ports import reserved_address
from registries import submit

from splitlap.cli.main import main
from splitlap.errors import UserError
from splitlap.job import Job, Model, job_number
from splitlap.operator import control, recovery, upgrade
from splitlap.operator.checkpoints import kept_checkpoints, last_commit, load_checkpoint
from splitlap.operator.cluster import Cluster, init_cluster
from splitlap.operator.folders import Folders
from splitlap.operator.recovery import recover
from splitlap.operator.status import read_status
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.lifecycle.commands import End, Open
from splitlap.protocol.lifecycle.orders import Orders
from splitlap.protocol.lifecycle.retention import Holding
from splitlap.protocol.rollout import Rollout
from splitlap.protocol.status import Status
from splitlap.protocol.terms import Decline
from splitlap.server import enrol
from splitlap.server.committer import open_generation
from splitlap.server.enrol import open_server
from splitlap.server.gathering import Gathering
from splitlap.server.watch import GenerationOver, Watch
from splitlap.server.witness import JobChanged
from splitlap.storage import rebuilding
from splitlap.storage.checkpoints import CheckpointStore, copy_name, seal
from splitlap.storage.commit import (
    HEAD_KEY,
    Commit,
    Kept,
    Verdict,
    read_commit,
    read_job,
)
from splitlap.storage.declines import add_decline, read_declines, remove_decline
from splitlap.storage.files import encode_sealed, read_sealed
from splitlap.storage.jobs import JobRegistry, job_folder
from splitlap.storage.profiles import is_resolved
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable
from splitlap.storage.registry_copy import read_copy
from splitlap.storage.rollout import read_rollout, write_rollout
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.credentials import Identity

JOB = Job(Model("m"), seed=7)
HELD = replace(JOB, clients=replace(JOB.clients, fetch="approved"))
OPEN = Open(("s0",), "", (1, 1), 0, 0)
S0, S1, BACKUP = Path("s0"), Path("s1"), Path("backup")


def new_cluster(name):
    cluster = init_cluster(Path(name), JOB, RegistrySettings(path=f"{name}/registry.sqlite"))
    for server in S0, S1:
        cluster.invite_server(server.name, reserved_address(), server.with_suffix(".invite"))
    cluster.invite_client("office", Path("office.invite"))
    return cluster


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return new_cluster("cluster")


def write(folder, number, generation=1):
    reference, files = seal(number, generation, {"job.json": msgspec.json.encode(JOB)})
    CheckpointStore(folder / "checkpoints").write(reference, files)
    return Kept(reference, (folder.name,))


def commit(cluster, *kept, **fields):
    last = kept[-1].reference
    made = Commit(generation=last.generation, checkpoints=kept, next_checkpoint=last.number + 1)
    made = replace(made, **{"orders": read_commit(cluster.shared)[0].orders} | fields)
    cluster.registry.put(HEAD_KEY, msgspec.json.encode(made))


def orders(cluster, job=-1):
    return cluster.commits()[job].orders


def look(folder):
    """A server starts, and writes its copy of the registry."""
    watch = Watch(open_server(folder.with_suffix(".invite")), folder)
    watch._disk.shutdown()
    return watch


def next_job(cluster, seed):
    return submit(cluster.shared, replace(JOB, seed=seed))


def lose(cluster):
    for key in cluster.registry.scan(""):
        cluster.registry.delete(key)


def recovered(*folders, number=None):
    return recover(Cluster.open(Path("cluster")), folders, number).checkpoints


def steps(kept):
    return [(each.reference.number, each.reference.generation) for each in kept]


def test_a_copy_newer_than_every_known_commit_is_used_and_a_dead_leaders_is_not(cluster):
    commit(cluster, write(S0, 1))
    look(S0)
    write(S1, 2), write(S0, 3), write(S1, 2, generation=2)
    lose(cluster)
    assert steps(recovered(S0, S1)) == [(1, 1), (2, 2)]
    after = read_commit(cluster.registry)[0]
    assert (after.generation, read_job(cluster.registry)) == (2, JOB)


@pytest.mark.parametrize("salvaged", range(6, 10))
def test_a_salvage_comes_before_the_cut_whose_number_it_took(cluster, salvaged):
    commit(cluster, write(S0, 1))
    look(S0)
    for version in 5, salvaged:
        parts = {"job.json": JOB, "record.json": {"version": version}}
        reference, files = seal(2, 1, {x: msgspec.json.encode(each) for x, each in parts.items()})
        CheckpointStore(S0 / "checkpoints").write(reference, files)
    lose(cluster)
    assert recovered(S0)[-1].reference == reference


def test_checkpoints_that_diverged_are_not_brought_back(cluster):
    best, _ = write(S0, 1), write(S0, 2)
    commit(cluster, best, next_checkpoint=3, final=Status(mode="async", ending="diverged"))
    look(S0)
    lose(cluster)
    assert recovered(S0) == (best,)
    assert read_status(Path("cluster")).ending == "diverged"


def test_saved_steps_are_given_up_only_when_the_operator_says_so(cluster):
    commit(cluster, write(S0, 1), write(S1, 2))
    look(S0), look(S1)
    lose(cluster)
    with pytest.raises(UserError, match=r"checkpoint 2 was saved.*folder of s1.*Here: 1"):
        recovered(S0)
    assert cluster.registry.get(HEAD_KEY) is None
    assert steps(recovered(S0, number=1)) == [(1, 1)]
    assert steps(look(S1).commit.checkpoints) == [(1, 1)]
    lose(cluster)
    assert steps(recovered(S0, S1)) == [(1, 1)]


def test_a_server_does_not_follow_the_registry_back_and_an_old_backup_does_not_overrule_it(cluster):
    commit(cluster, first := write(S0, 1))
    look(S0)
    shutil.copytree(S0, "backup")
    commit(cluster, first, write(S0, 2))
    look(S0)
    commit(cluster, first)
    with pytest.raises(RegistryUnavailable, match="splitlap recover"):
        look(S0)
    with pytest.raises(UserError, match="older than what 's0' has seen"):
        control.resume(Path("cluster"), JOB)
    with pytest.raises(UserError, match="checkpoint 2 was saved"):
        recovered(Path("backup"))
    assert steps(recovered(S0)) == steps(look(S0).commit.checkpoints) == [(1, 1), (2, 1)]


def test_another_clusters_folder_and_its_leftovers_are_not_used(cluster):
    commit(cluster, write(S0, 9, generation=5))
    look(S0)
    other = new_cluster("other")
    with pytest.raises(UserError, match="another cluster"):
        recover(other, [S0])
    with pytest.raises(UserError, match=r"checkpoints of another cluster.*--dir"):
        look(S0)
    assert read_copy(S0).cluster == cluster.id
    (S0 / "checkpoints").rename("moved")
    look(S0)
    write(S0, 1)
    assert steps(recover(other, [S0]).checkpoints) == [(1, 1)]


def test_a_recovery_that_is_not_needed_undoes_no_command(cluster, monkeypatch):
    commit(cluster, write(S0, 1))
    look(S0)
    changed = replace(JOB, seed=8)

    def meanwhile(*_):
        commit(cluster, write(S0, 2))
        cluster.registry.put("job", msgspec.json.encode(changed))
        control.request_stop(Path("cluster"))

    monkeypatch.setattr(rebuilding, "_restore_other_jobs", meanwhile)
    with pytest.raises(UserError, match="needs no recovery"):
        recovered(S0)
    assert read_job(cluster.registry) == changed and orders(cluster).is_stopping


def test_what_a_recovery_leaves_behind_is_never_pruned(cluster):
    commit(cluster, write(S0, 1), newest := write(S1, 2))
    look(S0), look(S1)
    lose(cluster)
    recovered(S0, number=1)
    assert look(S1).record.strays == (newest.reference,)


def test_a_backup_removes_no_checkpoint_that_it_did_not_write(cluster, monkeypatch):
    theirs, out = write(Path("out"), 1), Path("out")
    store = CheckpointStore(S0 / "checkpoints")
    monkeypatch.setattr(recovery, "fetch_copy", lambda _, reference: store.read(reference))
    for number in 5, 6:
        commit(cluster, ours := write(S0, number))
        recovery.back_up(Path("cluster"), out)
    left = CheckpointStore(out / "checkpoints").references()
    assert {*left} == {theirs.reference, ours.reference}


def test_backups_that_fail_keep_only_the_copies_that_are_still_wanted(cluster, monkeypatch):
    monkeypatch.setattr(recovery, "backup_strays", lambda *_: Path("/dev/full").write_text("x"))
    for number in 1, 2:
        commit(cluster, newest := write(S0, number))
        with pytest.raises(UserError, match="No space"):
            back_up(monkeypatch, S0)
    assert CheckpointStore(BACKUP / ".incoming/checkpoints").references() == [newest.reference]


def test_a_folder_of_the_first_release_is_enough(cluster):
    shutil.copytree(Path(__file__).parents[1] / "storage/format-1", S0 / "checkpoints")
    lose(cluster)
    assert steps(recovered(S0)) == [(1, 1)]
    assert load_checkpoint(S0).job == read_job(cluster.registry)


@pytest.mark.parametrize("witness", ["server", "operator"])
@pytest.mark.parametrize("ending", ["revoke", "invite"])
def test_a_restore_does_not_let_an_ended_invite_back_in(cluster, witness, ending):
    office = Identity("invite", "office", cluster.roster.read().members["office"].serial)
    snapshot = cluster.registry.scan("")
    assert main([ending, "cluster", "office"]) == 0
    look(S0)
    for key, entry in snapshot.items():
        cluster.registry.put(key, entry.value)
    newcomer = open_server(Path("s1.invite")).roster
    assert newcomer.objection(office) is None
    look(S0) if witness == "server" else control.resume(Path("cluster"), JOB)
    assert newcomer.objection(office) and newcomer.claim(office, "key")


def test_a_recovery_from_an_old_backup_keeps_later_revocations_and_known_keys(cluster):
    serial = cluster.roster.read().members["office"].serial
    assert cluster.roster.claim(Identity("invite", "office", serial), "key") is None
    commit(cluster, write(S0, 1))
    look(S0)
    cluster.revoke("s1")
    lose(cluster)
    recovered(S0)
    roster = open_server(Path("s0.invite")).roster
    assert list(roster.read().servers) == ["s0"]
    assert roster.objection(Identity("client", "office", serial, "key")) is None


def test_a_dismissal_reaches_the_servers_and_outlives_the_registry(cluster):
    with pytest.raises(UserError, match="no office named 's0'"):
        control.dismiss(Path("cluster"), ["office", "s0"])
    assert look(S0).dismissed == set()
    control.dismiss(Path("cluster"), ["office"])
    assert look(S0).dismissed == {"office"} == look(S0).roster.clients
    lose(cluster)
    recovered(S0)
    assert look(S1).dismissed == {"office"}


def test_a_damaged_copy_of_the_registry_is_left_out_and_written_anew(cluster, caplog):
    commit(cluster, write(S0, 1))
    look(S0)
    file = S0 / "registry.json"
    file.write_bytes(file.read_bytes().replace(b'"seed":7', b'"seed":6'))
    lose(cluster)
    assert steps(recovered(S0)) == [(1, 1)] and "s0/registry.json is damaged" in caplog.text
    look(S0)
    assert read_copy(S0).job == HELD  # the damaged record may have held its model back


def test_no_flipped_bit_changes_what_a_sealed_file_says(tmp_path):
    value, file = Commit(generation=68, leader="s0"), tmp_path / "head.json"
    sealed = encode_sealed(value)
    for bit in range(8 * len(sealed)):
        damaged = bytearray(sealed)
        damaged[bit // 8] ^= 1 << bit % 8
        file.write_bytes(damaged)
        try:
            assert read_sealed(file, Commit) == value
        except ValueError:
            continue
    file.write_bytes(msgspec.json.encode(value))
    assert read_sealed(file, Commit) == value


ENDED = Status(mode="async", ending="complete")


@pytest.mark.parametrize("writes", range(4))
def test_a_crash_in_the_middle_of_submit_loses_neither_job(cluster, monkeypatch, writes):
    commit(cluster, first := write(S0, 1), final=ENDED)
    left = iter(range(writes))

    def until_the_crash(real):
        def call(*arguments):
            if next(left, None) is None:
                raise KeyboardInterrupt
            return real(*arguments)

        return call

    with monkeypatch.context() as patch, suppress(KeyboardInterrupt):
        for name in "put", "swap":
            patch.setattr(cluster.shared, name, until_the_crash(getattr(cluster.shared, name)))
        next_job(cluster, 2)
    if control.current_job(Path("cluster")) == JOB:
        assert writes < 3 and len(control.list_jobs(Path("cluster"))) == 1
        next_job(cluster, 2)
    jobs = control.list_jobs(Path("cluster"))
    assert [(job_number(each.commit.job), each.job.seed) for each in jobs] == [(1, 7), (2, 2)]
    assert jobs[0].commit.checkpoints == (first,)


@pytest.mark.parametrize("number", [None, 1])
def test_a_recovery_that_is_cut_short_and_run_again_keeps_the_jobs_settings(cluster, number):
    cluster.registry.put("job", msgspec.json.encode(HELD))  # later than the checkpoint's
    commit(cluster, write(S0, 1), final=ENDED)
    look(S0)

    def failing(write, left):
        def until_none_is_left(*arguments):
            if next(left) < 1:
                raise RegistryUnavailable("cut")
            return write(*arguments)

        return until_none_is_left

    for writes in itertools.count():
        lose(cluster)
        first, left, is_whole = Cluster.open(Path("cluster")), itertools.count(writes, -1), False
        for name in "put", "swap", "delete":
            setattr(first.shared, name, failing(getattr(first.shared, name), left))
        with suppress(UserError):
            is_whole = recover(first, [S0], number)
        recovered(S0, number=number)
        assert read_job(cluster.registry) == HELD
        if is_whole:
            break
    assert writes > 3


def test_a_leader_of_the_last_job_can_commit_nothing(cluster):
    commit(cluster, write(S0, 1), final=ENDED)
    watch = Watch(open_server(S0.with_suffix(".invite")), S0.resolve())
    asyncio.run(watch.take_commit())
    next_job(cluster, 2)
    with pytest.raises(GenerationOver):
        asyncio.run(watch.apply(OPEN))
    with pytest.raises(JobChanged):
        asyncio.run(watch.take_commit())


def test_recovery_brings_back_every_job_and_never_an_earlier_one_as_current(cluster):
    commit(cluster, first := write(S0, 7, generation=5), final=ENDED)
    look(S0), look(S1)
    snapshot = cluster.shared.scan("")
    job = next_job(cluster, 2)
    commit(cluster, second := write(job_folder(S0, job), 1), job=job, turn=1)
    look(S0)
    lose(cluster)
    for key, entry in snapshot.items():
        cluster.shared.put(key, entry.value)
    with pytest.raises(RegistryUnavailable):
        look(S0)
    with pytest.raises(UserError, match="gone on to job 2"):
        recover(cluster, [S1])
    lose(cluster)
    recover(cluster, [S1, S0])
    jobs = control.list_jobs(Path("cluster"))
    assert [(x.job.seed, x.commit.checkpoints) for x in jobs] == [(7, (first,)), (2, (second,))]


def back_up(monkeypatch, *reachable):
    monkeypatch.setattr(recovery, "RESTART_SECONDS", 0)  # the others never come back
    monkeypatch.setattr(recovery, "fetch_copy", lambda _, it: Folders(reachable).files(it))
    recovery.back_up(Path("cluster"), BACKUP)


def test_a_backup_keeps_what_it_had_of_a_job_whose_servers_are_away(cluster, monkeypatch):
    commit(cluster, first := write(S0, 1))
    back_up(monkeypatch, S0)
    commit(cluster, write(S0, 5), final=ENDED)
    control.dismiss(Path("cluster"), ["office"])
    next_job(cluster, 2)
    with pytest.raises(UserError, match="job 1's model"):
        back_up(monkeypatch)
    assert kept_checkpoints(BACKUP, 1) == [1, 5]
    assert Folders([BACKUP]).files(first.reference)
    back_up(monkeypatch, S0)
    assert kept_checkpoints(BACKUP, 1) == [5]
    lose(cluster)
    recovered(BACKUP)
    assert orders(cluster, 0).dismissed == {"office"}


@pytest.mark.parametrize("has_moved_on", [False, True])
def test_a_backup_that_cannot_get_the_best_checkpoint_says_so_and_keeps_the_last_best(
    cluster, monkeypatch, has_moved_on
):
    commit(cluster, first := write(S0, 1))
    back_up(monkeypatch, S0)
    best, last = write(S1, 4), write(S0, 9)
    commit(cluster, best, last, verdict=Verdict(last.reference, 4, 9, 9), final=ENDED)
    if has_moved_on:
        next_job(cluster, 2)
    with pytest.raises(UserError, match="checkpoint 4 of job 1"):
        back_up(monkeypatch, S0)
    assert kept_checkpoints(BACKUP, 1) == [1, 9]
    assert Folders([BACKUP]).files(first.reference) and Folders([BACKUP]).files(last.reference)
    back_up(monkeypatch, S0, S1)
    assert kept_checkpoints(BACKUP, 1) == [4, 9]


def test_a_backup_can_be_restored_into_a_registry_that_outlived_the_servers(cluster, monkeypatch):
    commit(cluster, first := write(S0, 2))
    back_up(monkeypatch, S0)
    commit(cluster, write(S0, 8))
    with pytest.raises(UserError, match=r"checkpoint 8 was saved.*Here: 2"):
        recovered(BACKUP)
    assert recovered(BACKUP, number=2) == (first,)


def test_a_backup_beside_a_servers_folder_drops_no_kept_checkpoint(cluster, monkeypatch):
    commit(cluster, *(kept := tuple(write(S0, number) for number in range(1, 5))), final=ENDED)
    look(S0)
    back_up(monkeypatch, S0)
    lose(cluster)
    assert recovered(BACKUP, S0) == kept
    assert read_commit(cluster.shared)[0].final == ENDED
    next_job(cluster, 2)
    look(S0)
    back_up(monkeypatch, S0)
    for folders in [S0, BACKUP], [BACKUP]:
        lose(cluster)
        recovered(*folders)
        listed = control.list_jobs(Path("cluster"))[0].commit.checkpoints
        assert listed == (kept if S0 in folders else (kept[0], kept[-1]))
    assert {*look(S0).record.strays} == {each.reference for each in kept[1:-1]}


@pytest.mark.parametrize("moved_on", [False, True])
def test_a_server_that_was_down_does_not_follow_a_recovery_that_knew_less(cluster, moved_on):
    commit(cluster, write(S1, 1), final=ENDED)
    look(S1)
    job = next_job(cluster, 2) if moved_on else "1"
    commit(cluster, newest := write(job_folder(S0, job), 2), job=job, turn=int(moved_on))
    look(S0)
    lose(cluster)
    recovered(S1)
    with pytest.raises(RegistryUnavailable, match="splitlap recover"):
        look(S0)
    assert recovered(S0)[-1] == look(S0).commit.checkpoints[-1] == newest


def test_a_submit_to_an_outdated_registry_hides_no_work_of_the_last_job(cluster):
    commit(cluster, newest := write(S0, 9), final=ENDED)
    look(S0)
    commit(cluster, write(S1, 1), final=ENDED)
    next_job(cluster, 2)
    with pytest.raises(RegistryUnavailable, match="earlier job"):
        look(S0)
    recovered(S0)
    assert look(S0).other_jobs[0].commit.checkpoints == (newest,)


def test_a_server_as_old_as_the_registry_leads_nobody_past_saved_work(cluster):
    commit(cluster, first := write(S1, 1))
    look(S1)
    commit(cluster, write(S0, 9))
    look(S0)
    commit(cluster, first, generation=2)  # restored, and s1 has begun a generation on it
    with pytest.raises(RegistryUnavailable, match="older than this server's"):
        look(S0)
    with pytest.raises(RegistryUnavailable, match="older than what 's0' has seen"):
        look(S1)
    assert steps(recovered(S0)) == [(9, 1)] and look(S1).commit.generation == 2


def test_a_copy_that_was_never_committed_does_not_stand_in_for_the_saved_one(cluster):
    commit(cluster, first := write(S1, 1))
    look(S1), write(S1, 2)
    commit(cluster, first, write(S0, 2, generation=2))
    look(S0)
    lose(cluster)
    with pytest.raises(RegistryUnavailable):
        look(S0)
    with pytest.raises(UserError, match="checkpoint 2 was saved"):
        recovered(S1)


def test_a_server_does_not_follow_another_clusters_registry(cluster):
    look(S0)
    lose(cluster)
    other = init_cluster(Path("other"), JOB, cluster.settings)
    with pytest.raises(RegistryUnavailable, match="another cluster"):
        look(S0)
    assert not other.roster.read().members


def test_a_cluster_does_not_move_into_another_of_the_first_release(cluster):
    commit(cluster, write(S0, 1))
    look(S0)
    other = new_cluster("other")
    other.shared.delete("cluster")
    with pytest.raises(UserError, match="serves another cluster"):
        recover(Cluster.open(Path("cluster"), other.settings), [S0])


def test_a_folder_whose_record_is_damaged_still_has_every_job(cluster):
    commit(cluster, first := write(S0, 7), final=ENDED)
    job = next_job(cluster, 2)
    second = write(job_folder(S0, job), 1)
    (S0 / "registry.json").write_text("{")
    assert (kept_checkpoints(S0), kept_checkpoints(S0, 1)) == ([1], [7])
    lose(cluster)
    recovered(S0)
    jobs = control.list_jobs(Path("cluster"))
    assert [each.commit.newest for each in jobs] == [first.reference, second.reference]


def test_a_running_servers_name_is_still_in_use_after_a_recovery(cluster):
    commit(cluster, write(S0, 1))
    (server := look(S0).server).note_start()
    server.sightings.write()
    lose(cluster)
    recovered(S0)
    server.sightings.note("s0", event="came")
    server.sightings.write()
    assert cluster.in_use(["s0"]) == ["s0"]


def test_revoke_does_not_go_by_a_registry_that_has_lost_its_data(cluster):
    commit(cluster, write(S0, 1))
    look(S0)
    lose(cluster)
    assert main(["revoke", "cluster", "s0"]) == 2


def test_going_back_to_a_backup_keeps_the_model_held_back(cluster, monkeypatch):
    commit(cluster, write(S0, 2))
    back_up(monkeypatch, S0)
    control.resume(Path("cluster"), replace(JOB, clients=replace(JOB.clients, fetch="approved")))
    commit(cluster, write(S0, 8))
    recovered(BACKUP, number=2)
    assert control.current_job(Path("cluster")).clients.fetch == "approved"


def test_a_backup_can_be_restored_into_a_registry_that_has_moved_to_the_next_job(
    cluster, monkeypatch
):
    commit(cluster, first := write(S0, 2))
    back_up(monkeypatch, S0)
    commit(cluster, write(S0, 8), final=ENDED)
    job = next_job(cluster, 2)
    commit(cluster, write(job_folder(S0, job), 1), job=job, turn=1)
    look(S0)
    with pytest.raises(UserError, match=r"checkpoint 1 was saved.*Here: 2 of job 1\."):
        recovered(BACKUP)
    assert recovered(BACKUP, number=2) == ()
    earlier, _ = control.list_jobs(Path("cluster"))
    assert (earlier.commit.checkpoints, earlier.commit.final.ending) == ((first,), "stopped")
    assert sorted(each.number for each in look(S0).record.strays) == [1, 8]
    back_up(monkeypatch, S0)


@pytest.mark.parametrize(
    ("at_the_end", "afterwards"),  # the best, the start and the model
    [
        pytest.param((8, 8, 8), (8, 8, 8), id="diverged"),
        pytest.param((8, 20, 8), (8, 19, 8), id="overfitted"),
        pytest.param((18, 18, 18), (8, 8, 8), id="its best is lost"),
        pytest.param((0, 0, 0), (0, 0, 0), id="nothing beat the base"),
        pytest.param((20, 20, 20), (8, 19, 19), id="still improving"),
    ],
)
def test_an_earlier_job_that_is_taken_back_keeps_its_verdict(
    cluster, monkeypatch, at_the_end, afterwards
):
    kept = {number: write(S0, number) for number in (1, 8, 18, 19, 20)}
    *before, last = kept.values()
    commit(cluster, *before, verdict=Verdict(kept[19].reference, 8, 19, 19))
    back_up(monkeypatch, S0)
    commit(cluster, *before, last, verdict=Verdict(last.reference, *at_the_end), final=ENDED)
    next_job(cluster, 2)
    recovered(BACKUP, number=19)
    job = control.list_jobs(Path("cluster"))[0].commit
    assert (job.best, *(x.number if x else 0 for x in (job.start, job.preferred))) == afterwards
    back_up(monkeypatch, BACKUP)
    assert not job.best or Folders([BACKUP]).files(kept[job.best].reference)


@pytest.mark.parametrize(("model", "is_doubted"), [(8, False), (19, True), (19, False)])
def test_a_stopped_job_that_is_taken_back_keeps_its_verdict(
    cluster, monkeypatch, model, is_doubted
):
    *before, last = (write(S0, number) for number in (8, 19, 20))
    verdict = Verdict(before[-1].reference, 8, model, model, is_doubted=is_doubted)
    commit(cluster, *before, verdict=verdict, final=ENDED)
    back_up(monkeypatch, S0)
    verdict, stopped = Verdict(last.reference, 20, 20, 20), replace(ENDED, ending="stopped")
    commit(cluster, *before, last, verdict=verdict, final=stopped)
    recovered(BACKUP, number=19)
    job = read_commit(cluster.shared)[0]
    assert (job.is_stopped, job.start.number, job.preferred.number) == (True, 19, model)
    assert job.is_doubted == job.final.is_doubted == is_doubted


@pytest.mark.parametrize("is_earlier", [False, True])
@pytest.mark.parametrize(("number", "is_doubted"), [(19, True), (7, True), (8, False)])
def test_a_step_back_hands_over_no_checkpoint_that_is_not_known_to_have_been_scored(
    cluster, monkeypatch, is_earlier, number, is_doubted
):
    *before, last = (write(S0, number) for number in (7, 8, 19, 20))
    commit(cluster, *before, verdict=Verdict(before[-1].reference, 8, 19, 19, is_unscored=True))
    back_up(monkeypatch, S0)
    verdict, stopped = Verdict(last.reference, 20, 20, 20), replace(ENDED, ending="stopped")
    commit(cluster, *before, last, verdict=verdict, final=stopped)
    if is_earlier:
        next_job(cluster, 2)
        for kept in (each for each in before if each.number > number):
            shutil.rmtree(CheckpointStore(BACKUP / "checkpoints").path(kept.reference))
    recovered(BACKUP, number=number)
    job = control.list_jobs(Path("cluster"))[0].commit
    assert (job.is_stopped, job.preferred.number) == (True, number)
    assert job.is_doubted == job.final.is_doubted == is_doubted


def test_a_running_server_keeps_the_approval_of_an_earlier_job_for_a_recovery(cluster):
    commit(cluster, write(S0, 2), final=ENDED)
    next_job(cluster, 2)
    watch = Watch(open_server(S0.with_suffix(".invite")), S0.resolve())
    control.approve(Path("cluster"), 1)
    asyncio.run(watch.look())
    watch._disk.shutdown()
    lose(cluster)
    recovered(S0)
    assert cluster.commits()[0].is_approved


def test_a_step_back_takes_a_good_copy_of_this_job_that_no_record_lists(cluster):
    first = write(S0, 1)
    earlier = Commit(checkpoints=(first,)).after(Commit())
    files = {"job.json": JOB, "timeline.json": earlier.timeline}
    unlisted, files = seal(2, 1, {name: msgspec.json.encode(x) for name, x in files.items()})
    CheckpointStore(S0 / "checkpoints").write(unlisted, files)
    commit(cluster, write(S1, 5), lineage=earlier.lineage)
    look(S0)
    lose(cluster)
    assert recovered(S0, number=2)[-1].reference == unlisted


def test_a_recovery_restores_an_upgrade_that_was_under_way(cluster):
    commit(cluster, write(S0, 1))
    write_rollout(cluster.shared, Rollout(to="9.0.0"))
    look(S0)
    lose(cluster)
    recovered(S0)
    assert read_rollout(cluster.shared).is_open


def test_an_old_folder_brings_back_no_upgrade_that_was_called_off(cluster):
    commit(cluster, write(S0, 1))
    for server, release in (S0, "9.0.0"), (S1, "8.0.0"):
        upgrade.start(Path("cluster"), release)
        look(server)
    lose(cluster)
    recovered(S0, S1)
    assert read_rollout(cluster.shared).to == "8.0.0"


def with_declines(cluster):
    """Both servers have seen two offices decline, and only S1 that one has been won over."""
    commit(cluster, write(S0, 1))
    for name in "firm", "won over":
        add_decline(cluster.registry, name, Decline("consent", 1))
    watches = []
    for server in S0, S1:
        look(server)
        watches.append(Watch(open_server(server.with_suffix(".invite")), server.resolve()))
        remove_decline(cluster.registry, "won over")
    return watches


def start_and_wait(*servers):
    for server in servers:
        with pytest.raises(RegistryUnavailable):
            look(server)


@pytest.mark.parametrize("running", [2, 1, 0])
def test_a_recovery_restores_a_decline_unless_it_was_lifted(cluster, running):
    watches = with_declines(cluster)
    lose(cluster)
    for watch in watches[:running]:
        with suppress(RegistryUnavailable):
            asyncio.run(watch.look())
    recovered(S0)
    declines = read_declines(cluster.registry, JOB)
    assert "won over" not in declines and ("firm" in declines or running < 2)


@pytest.mark.parametrize("are_copied_back", [False, True])
def test_restarted_servers_vouch_for_declines_only_from_their_own_folders(cluster, are_copied_back):
    for watch in with_declines(cluster):
        watch._disk.shutdown()
    lose(cluster)
    for server in (S0, S1) * are_copied_back:
        shutil.copytree(server.rename(server.with_suffix(".old")), server)
    start_and_wait(S0, S1)
    recovered(S0)
    assert [*read_declines(cluster.registry, JOB)] == ([] if are_copied_back else ["firm"])


def test_a_recovery_drops_a_lifted_decline_that_a_snapshot_has_brought_back(cluster):
    for watch in with_declines(cluster):
        watch._disk.shutdown()
    old = cluster.registry.get(HEAD_KEY).value
    commit(cluster, write(S0, 1), write(S0, 2))
    look(S0)
    cluster.registry.put(HEAD_KEY, old)
    add_decline(cluster.registry, "won over", Decline("model", 1))
    start_and_wait(S0)
    recovered(S0)
    assert [*read_declines(cluster.registry, JOB)] == ["firm"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be lifted")
def test_a_recovery_restores_a_decline_while_the_servers_are_down(cluster):
    with_declines(cluster)
    lose(cluster)
    recovered(S0)
    assert "firm" in read_declines(cluster.registry, JOB)


@pytest.mark.parametrize("scoring", ["under way", "awaits offices"])
def test_a_recovery_leaves_no_earlier_job_waiting_for_its_scores(cluster, scoring):
    kept, stopped = write(S0, 1), Status(mode="async", ending="stopped", scoring=scoring)
    verdict = Verdict(kept.reference, 0, 1, 1, is_doubted=True, is_unscored=True)
    commit(cluster, kept, final=stopped, verdict=verdict)
    snapshot = cluster.shared.scan("")
    next_job(cluster, 2), look(S0), lose(cluster)
    for key, entry in snapshot.items():
        cluster.shared.put(key, entry.value)
    recovered(S0)
    assert cluster.commits()[0].is_doubted and not cluster.commits()[0].late_scoring
    assert control.approve(Path("cluster"), 1) == 1


@pytest.mark.parametrize("was_resumed", [False, True])
def test_a_generation_for_late_scores_is_not_taken_for_a_resume(cluster, was_resumed, monkeypatch):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    kept, stopped = write(S0, 1), Status(mode="async", ending="stopped")
    verdict = Verdict(kept.reference, 0, 1, 1, is_doubted=True, is_unscored=True)
    control.request_stop(Path("cluster"))
    commit(cluster, kept, final=stopped, verdict=verdict), look(S0)
    shutil.copytree(S0, "earlier")
    if was_resumed:
        control.resume(Path("cluster"), lambda job: job)
    final = None if was_resumed else replace(stopped, scoring="awaits offices")
    commit(cluster, kept, final=final, verdict=verdict, generation=2), look(S0), lose(cluster)
    start_and_wait(S0)
    after = recover(Cluster.open(Path("cluster")), [Path("earlier")])
    assert after.is_stopped == after.lacks_scores == (not was_resumed)


def test_no_command_waits_for_ever_on_a_scoring_that_no_server_can_begin(cluster, monkeypatch):
    monkeypatch.setattr("splitlap.operator.checkpoints.REGROUPING_SECONDS", 0)
    commit(cluster, write(S0, 1), final=Status(mode="async", ending="stopped", scoring="under way"))
    cluster.shared.hold("alive/s1", "it lacks the checkpoint", 20)
    control.require_ended(Path("cluster"))
    assert cluster.shared.holders("alive/")


def test_a_running_server_learns_what_a_recovery_gives_back_to_an_earlier_job(cluster):
    commit(cluster, last := write(S1, 8), final=ENDED)
    look(S1)
    commit(cluster, write(S0, 2), final=ENDED)  # restored from an image
    next_job(cluster, 2)
    watch = Watch(open_server(S0.with_suffix(".invite")), S0.resolve())
    recovered(S1)
    with suppress(JobChanged):  # on which it starts afresh
        asyncio.run(watch.look())
        assert watch.other_jobs[0].commit.newest == last.reference


def test_a_recovery_brings_back_no_dismissal_that_a_resume_has_ended(cluster, monkeypatch):
    control.dismiss(Path("cluster"), ["office"])
    commit(cluster, write(S0, 2), final=replace(ENDED, ending="incomplete"))
    back_up(monkeypatch, S0)
    control.resume(Path("cluster"), JOB)
    recovered(BACKUP, number=2)
    assert not orders(cluster).dismissed


def save(cluster, folder, count):
    """One generation, as a leader commits it. The last three checkpoints are kept."""
    old = read_commit(cluster.shared)[0]
    first, generation = old.next_checkpoint, old.generation + 1
    store, kept = CheckpointStore(job_folder(folder, old.job) / "checkpoints"), old.checkpoints
    for number in range(first, first + count):
        files = {"job.json": msgspec.json.encode(JOB), "weights": bytes(store.folder)}
        reference, files = seal(number, generation, files)
        store.write(reference, files)
        kept += (Kept(reference, (folder.name,)),)
    new = replace(old, generation=generation, checkpoints=kept, next_checkpoint=first + count)
    new = replace(new.after(old), checkpoints=kept[-3:])
    cluster.shared.put(HEAD_KEY, msgspec.json.encode(new))
    return new.checkpoints


@pytest.mark.parametrize("left_by", [None, "restore", "recovery"])
def test_a_backup_gives_up_a_checkpoint_only_for_its_descendant(cluster, monkeypatch, left_by):
    save(cluster, S0, 1)
    look(S0)
    snapshot = cluster.shared.get(HEAD_KEY).value
    first, _, last = save(cluster, S1, 2)
    back_up(monkeypatch, S0, S1)
    if left_by == "restore":
        cluster.shared.put(HEAD_KEY, snapshot)
    elif left_by:
        recovered(S0, number=1)
    for _ in range(2):
        save(cluster, S0, 5)
        back_up(monkeypatch, S0)
        assert bool(Folders([BACKUP]).files(last.reference)) == bool(left_by)
        assert not Folders([BACKUP]).files(first.reference)


def test_a_backup_is_not_overwritten_with_less_of_an_earlier_job(cluster, monkeypatch):
    commit(cluster, write(S0, 9), final=ENDED)
    back_up(monkeypatch, S0)
    commit(cluster, write(S1, 1), final=ENDED)
    next_job(cluster, 2)
    with pytest.raises(UserError, match="newer than the registry"):
        back_up(monkeypatch, S1)


@pytest.mark.parametrize("saved_since", [0, 1, 9])
def test_a_second_recovery_brings_back_nothing_that_the_first_gave_up(cluster, saved_since):
    save(cluster, S0, 1)
    look(S0)
    for _ in range(3):
        save(cluster, S1, 2)
    look(S1)
    lose(cluster)
    kept = recovered(S0, number=1)
    if saved_since:
        kept = save(cluster, S0, saved_since)
    look(S0)
    assert recovered(S0, S1) == kept


def test_a_job_that_was_given_up_does_not_take_its_number_back(cluster):
    commit(cluster, write(S0, 1), final=ENDED)
    look(S0)
    next_job(cluster, 2), save(cluster, S1, 1), look(S1)
    lose(cluster)
    recovered(S0, number=1)
    next_job(cluster, 3), save(cluster, S0, 1), look(S0)
    recovered(S0, S1)
    assert [each.job.seed for each in control.list_jobs(Path("cluster"))] == [7, 3]


def test_a_job_gives_way_to_another_of_its_number_only_when_the_operator_says_so(cluster):
    commit(cluster, write(S0, 1), final=ENDED)
    look(S0)
    next_job(cluster, 2), save(cluster, S1, 9), look(S1)
    lose(cluster)
    recovered(S0)
    next_job(cluster, 3), save(cluster, S0, 1), look(S0)
    with pytest.raises(UserError, match="two jobs numbered 2"):
        recovered(S0, S1)
    recovered(S0, S1, number=9)
    assert [each.job.seed for each in control.list_jobs(Path("cluster"))] == [7, 2]
    assert len(look(S0).record.strays) == 1


def test_a_backup_of_a_history_that_was_saved_past_can_be_named(cluster, monkeypatch):
    save(cluster, S0, 1)
    snapshot = cluster.shared.get(HEAD_KEY).value
    *_, last = save(cluster, S1, 2)
    back_up(monkeypatch, S0, S1)
    cluster.shared.put(HEAD_KEY, snapshot)
    save(cluster, S0, 3)
    look(S0)
    assert recovered(BACKUP, number=3)[-1] == last
    recovered(BACKUP, S0)
    assert kept_checkpoints(Path("cluster")) == [1, 3]


@pytest.mark.parametrize("source", [BACKUP, S1])
def test_going_back_lists_only_what_the_folders_know_of(cluster, monkeypatch, source):
    """S0 is down. A server's record lists what the others hold, and a backup's does not."""
    save(cluster, S0, 2)
    earlier = save(cluster, S1, 1)
    next_job(cluster, 2)
    save(cluster, S0, 2)
    kept = save(cluster, S1, 1)
    look(S0), look(S1)
    back_up(monkeypatch, S0, S1)
    recovered(source, number=3)
    listed = [each.commit.checkpoints for each in control.list_jobs(Path("cluster"))]
    assert listed == ([earlier, kept] if source == S1 else [(earlier[0], earlier[-1]), kept[::2]])
    assert len(look(S0).record.strays) == (0 if source == S1 else 2)


@pytest.mark.parametrize("gives_up", [False, True])
def test_a_server_with_an_earlier_jobs_later_work_is_named_and_not_revoked(
    cluster, monkeypatch, gives_up
):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, newest := write(S0, 9), final=ENDED)
    look(S0)
    commit(cluster, older := write(S1, 1), final=ENDED)
    look(S1), next_job(cluster, 2)
    with pytest.raises(RegistryUnavailable):
        look(S0)
    with pytest.raises(UserError, match="older than what 's0' has seen"):
        last_commit(Path("cluster"), 1)
    assert main(["revoke", "cluster", "s0"]) == 2
    with pytest.raises(UserError, match="later work of job 1"):
        recovered(S1)
    recovered(S1, number=1) if gives_up else recovered(S0)
    assert last_commit(Path("cluster"), 1).newest == (older if gives_up else newest).reference
    assert look(S0).record.strays == (newest.reference,) * gives_up


@pytest.mark.parametrize("number", [None, 2])
def test_a_recovery_from_a_backup_keeps_what_a_running_server_was_told_since(
    cluster, monkeypatch, number
):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, kept := write(S0, 2))
    back_up(monkeypatch, S0)
    control.resume(Path("cluster"), replace(JOB, clients=replace(JOB.clients, fetch="approved")))
    control.dismiss(Path("cluster"), ["office"])
    commit(cluster, kept, generation=2)
    look(S0)
    lose(cluster)
    with pytest.raises(RegistryUnavailable):
        look(S0)
    recovered(BACKUP, number=number)
    assert (look(S0).job.clients.fetch, look(S0).dismissed) == ("approved", {"office"})


def test_a_recovery_ends_a_dismissal_that_a_snapshot_brought_back(cluster):
    control.dismiss(Path("cluster"), ["office"])
    commit(cluster, write(S0, 2), final=replace(ENDED, ending="incomplete"))
    snapshot = cluster.shared.scan("")
    control.resume(Path("cluster"), JOB)
    look(S0)
    for key, entry in snapshot.items():
        cluster.shared.put(key, entry.value)
    recovered(S0)
    assert not orders(cluster).dismissed


def test_every_step_back_is_recorded_for_the_audit(cluster):
    for number in 2, 5:
        save(cluster, S0, 3), look(S0)
        recovered(S0, number=number)
    assert last_commit(Path("cluster")).gone_back_to == (2, 5)


@pytest.mark.parametrize("has_moved_on", [False, True])
def test_a_returning_servers_later_work_does_not_lift_a_hold(cluster, has_moved_on):
    commit(cluster, write(S0, 1), final=ENDED), look(S0)
    commit(cluster, newest := write(S1, 9), final=ENDED), look(S1)
    lose(cluster)
    recovered(S0)
    cluster.registry.put("job", msgspec.json.encode(HELD))
    if has_moved_on:
        next_job(cluster, 2)
    recovered(S0, S1)
    first, *later = control.list_jobs(Path("cluster"))
    assert (first.commit.newest, first.job) == (newest.reference, HELD)
    assert all(each.job.clients == JOB.clients for each in later)


@pytest.mark.parametrize("has_other_record", [False, True])
def test_a_model_is_held_if_the_only_record_of_its_settings_is_damaged(
    cluster, capsys, has_other_record
):
    commit(cluster, write(S0, 1), final=ENDED), look(S0), look(S1)
    (S0 / "registry.json").write_text("{")
    lose(cluster)
    assert main(["recover", "cluster", "--from", "s0", *["s1"] * has_other_record]) == 0
    assert read_job(cluster.registry) == (JOB if has_other_record else HELD)
    assert ("splitlap approve" in capsys.readouterr().out) != has_other_record


@pytest.mark.parametrize("where", ["current", "ended", "a folder"])
def test_a_rival_of_an_earlier_job_is_not_dropped_unasked(cluster, where):
    commit(cluster, write(S0, 1), final=ENDED), look(S0)
    for seed in 2, 3, 4:
        next_job(cluster, seed), save(cluster, S1, 2)
    look(S1)
    lose(cluster)
    recovered(S0)
    next_job(cluster, 5), save(cluster, S0, 1)
    if where == "ended":
        next_job(cluster, 6)
    look(S0)
    if where == "a folder":
        lose(cluster)
    folders = [S1, S0] if where == "a folder" else [S1]
    with pytest.raises(UserError, match="two jobs numbered 2"):
        recovered(*folders)
    for number in 2, None:
        recovered(*folders, number=number)
        assert [each.job.seed for each in control.list_jobs(Path("cluster"))] == [7, 2, 3, 4]


def test_what_the_registrys_current_job_saved_stays_when_a_later_job_returns(cluster):
    save(cluster, S0, 1), look(S0)
    next_job(cluster, 2), save(cluster, S1, 1), look(S1)
    lose(cluster)
    recovered(S0)
    kept = save(cluster, S0, 5)
    recovered(S1)
    first, _ = control.list_jobs(Path("cluster"))
    assert (first.commit.checkpoints, first.commit.final.ending) == (kept, "stopped")


@pytest.mark.parametrize("ending", ["revoke", "invite"])
def test_a_server_with_later_work_exits_once_its_invite_has_ended(cluster, ending):
    commit(cluster, write(S0, 1)), look(S0)
    commit(cluster, write(S1, 9)), look(S1)
    server = open_server(Path("s1.invite"))
    lose(cluster)
    recovered(S0)
    if ending == "revoke":
        cluster.revoke("s1")
    else:
        cluster.invite_server("s1", reserved_address(), Path("new.invite"))
    with pytest.raises(UserError, match="new invite"):
        Watch(server, S1)
    assert kept_checkpoints(Path("cluster")) == [1]


def test_a_returning_servers_later_job_can_be_given_up(cluster, monkeypatch):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, first := write(S0, 1), final=ENDED), look(S0)
    next_job(cluster, 2)
    (later,) = save(cluster, S1, 1)
    look(S1)
    lose(cluster)
    recovered(S0)
    with pytest.raises(RegistryUnavailable):
        look(S1)
    with pytest.raises(UserError, match="gone on to job 2"):
        recovered(S0)
    assert recovered(S0, number=1) == look(S1).commit.checkpoints == (first,)
    assert look(S1).record.strays == (later.reference,)


@pytest.mark.parametrize("up", [["s0"], ["s0", "s1"]])
def test_a_job_is_not_taken_back_to_what_no_server_has(cluster, monkeypatch, up):
    commit(cluster, first := write(S0, 4))
    back_up(monkeypatch, S0)
    commit(cluster, last := write(S0, 27), final=ENDED)
    held = {copy_name(last.reference)}
    census = AsyncMock(side_effect=lambda *_: dict.fromkeys(up, held))
    monkeypatch.setattr(recovery.peers, "census", census)
    if len(up) == 2:
        with pytest.raises(UserError, match=f"copy checkpoints/{copy_name(first.reference)} to"):
            recovered(BACKUP, number=4)
        assert kept_checkpoints(Path("cluster")) == [27]
        held.add(copy_name(first.reference))
    assert recovered(BACKUP, number=4) == (first,)


@pytest.mark.parametrize("case", ["no server", "servers", "later work", "no registry"])
def test_a_backup_from_before_a_submit_does_what_the_guide_says(cluster, monkeypatch, case):
    first = save(cluster, S0, 1)
    back_up(monkeypatch, S0)
    ended = save(cluster, S0, int(case == "later work"))
    next_job(cluster, 2)
    second = save(cluster, S0, 2)
    census = {"s0": {copy_name(x.reference) for x in ended + second}} if case != "no server" else {}
    monkeypatch.setattr(recovery.peers, "census", AsyncMock(return_value=census))
    if case == "no registry":
        lose(cluster)
    with pytest.raises(UserError) if case == "later work" else nullcontext():
        recovered(BACKUP, number=1)
    kept = {"no server": [first, ()], "no registry": [first]}.get(case, [ended, second])
    assert [each.checkpoints for each in cluster.commits()] == kept


def test_a_recovery_that_is_refused_takes_no_earlier_job_back(cluster, monkeypatch):
    save(cluster, S0, 1)
    back_up(monkeypatch, S0)
    earlier = save(cluster, S1, 3)
    next_job(cluster, 2)
    restore = rebuilding._restore_other_jobs
    monkeypatch.setattr(
        rebuilding, "_restore_other_jobs", lambda *x: (restore(*x), save(cluster, S1, 1))
    )
    with pytest.raises(UserError, match="needs no recovery"):
        recovered(BACKUP, number=1)
    assert control.list_jobs(Path("cluster"))[0].commit.checkpoints == earlier


def test_a_backup_that_fails_leaves_the_earlier_ones_model_as_it_was(cluster, monkeypatch):
    commit(cluster, first := write(S0, 1))
    back_up(monkeypatch, S0)
    best, ruined = write(S1, 8), write(S0, 20)
    commit(cluster, best, ruined, verdict=Verdict(ruined.reference, 8, 8, 8), final=ENDED)
    with pytest.raises(UserError, match="checkpoint 8"):
        back_up(monkeypatch, S0)
    assert last_commit(BACKUP).preferred == first.reference
    back_up(monkeypatch, S1)  # it has kept what it had fetched
    assert last_commit(BACKUP).preferred == best.reference
    assert Folders([BACKUP]).files(ruined.reference)
    assert {each.name for each in BACKUP.iterdir()} == {"checkpoints", "registry.json"}


def test_a_backup_has_its_folder_to_itself(cluster, monkeypatch):
    commit(cluster, write(S0, 1))
    back_up(monkeypatch, S0)
    commit(cluster, write(S0, 2))

    def fetch(_, reference):
        other = os.open(BACKUP, os.O_RDONLY)
        with pytest.raises(BlockingIOError):
            fcntl.flock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)
        os.close(other)
        return Folders([S0]).files(reference)

    monkeypatch.setattr(recovery, "fetch_copy", fetch)
    assert recovery.back_up(Path("cluster"), BACKUP).newest.number == 2


@pytest.mark.parametrize("beside", [S0, Path("later backup")])
def test_a_recovery_lists_nothing_that_the_servers_have_pruned(cluster, monkeypatch, beside):
    save(cluster, S0, 3)
    back_up(monkeypatch, S0)
    kept = save(cluster, S0, 4)
    recovery.back_up(Path("cluster"), Path("later backup"))
    for _ in range(4):  # pruned
        shutil.rmtree(min((S0 / "checkpoints").glob("0*")))
    look(S0)
    lose(cluster)
    assert recovered(BACKUP, beside) == (kept if beside == S0 else kept[::2])


@pytest.mark.parametrize("is_current", [True, False])
def test_giving_up_a_later_job_keeps_an_earlier_ones_hold_and_numbers(
    cluster, monkeypatch, caplog, is_current
):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, first := write(S0, 1), final=ENDED)
    if not is_current:
        job = next_job(cluster, 2)
        commit(cluster, write(job_folder(S0, job), 1), job=job, turn=1, final=ENDED)
    back_up(monkeypatch, S0)
    control.resume(Path("cluster"), HELD, 1)
    commit(cluster, write(S0, 5, generation=2), turn=2, final=ENDED)
    later = job_number(next_job(cluster, 3))
    look(S0)
    lose(cluster)
    with pytest.raises(RegistryUnavailable):
        look(S0)
    recovered(BACKUP, number=1)
    kept = control.list_jobs(Path("cluster"))[0]
    assert (kept.job, kept.commit.checkpoints) == (HELD, (first,))
    assert (kept.commit.generation, kept.commit.next_checkpoint) == (2, 6)
    assert f"job {later}, which is given up" in caplog.text
    assert [each.number for each in look(S0).record.strays] == [5]


def test_a_running_server_learns_of_a_hold_that_a_recovery_gives_an_earlier_job(cluster):
    commit(cluster, write(S1, 8), final=ENDED)
    cluster.registry.put("job", msgspec.json.encode(HELD))
    look(S1)
    cluster.registry.put("job", msgspec.json.encode(JOB))
    next_job(cluster, 2)
    watch = Watch(open_server(S0.with_suffix(".invite")), S0.resolve())
    recovered(S1)
    with pytest.raises(JobChanged):
        asyncio.run(watch.look())


def test_a_recovery_that_is_refused_leaves_the_settings(cluster, monkeypatch):
    cluster.registry.put("job", msgspec.json.encode(HELD))
    save(cluster, S0, 1), look(S0)
    cluster.registry.put("job", msgspec.json.encode(JOB))
    monkeypatch.setattr(rebuilding, "_restore_other_jobs", lambda *_: save(cluster, S1, 1))
    with pytest.raises(UserError, match="needs no recovery"):
        recovered(S0)
    assert read_job(cluster.registry) == JOB


def test_a_recovery_that_is_refused_leaves_the_dismissals(cluster, monkeypatch):
    save(cluster, S0, 1)
    snapshot = cluster.shared.get(HEAD_KEY).value
    control.dismiss(Path("cluster"), ["office"]), look(S0)
    cluster.shared.put(HEAD_KEY, snapshot)
    monkeypatch.setattr(rebuilding, "_restore_other_jobs", lambda *_: save(cluster, S1, 1))
    with pytest.raises(UserError, match="needs no recovery"):
        recovered(S0)
    assert not orders(cluster).dismissed


def test_no_change_succeeds_on_an_empty_registry_and_a_revocation_is_kept(cluster):
    commit(cluster, write(S0, 1)), look(S0)
    lose(cluster)
    assert main(["revoke", "cluster", "office"]) == main(["invite", "cluster", "another"]) == 2
    with pytest.raises(UserError, match="lost its data"):
        control.request_stop(Path("cluster"))
    recovered(S0)
    assert not cluster.roster.read().clients


def test_two_backups_list_nothing_that_was_pruned_after_the_best(cluster, monkeypatch):
    commit(cluster, best := write(S0, 1), write(S0, 3))
    back_up(monkeypatch, S0)
    commit(cluster, best, last := write(S0, 9))
    recovery.back_up(Path("cluster"), Path("later backup"))
    lose(cluster)
    assert recovered(BACKUP, Path("later backup")) == (best, last)


def set_back(cluster, snapshot):
    """S0 has seen more, and says so."""
    lose(cluster)
    for key, entry in snapshot.items():
        cluster.shared.put(key, entry.value)
    with pytest.raises(RegistryUnavailable):
        look(S0)


@pytest.mark.parametrize("is_empty", [True, False])
def test_no_invite_is_refused_because_the_registry_has_forgotten_it(cluster, monkeypatch, is_empty):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    snapshot = {} if is_empty else cluster.shared.scan("")
    commit(cluster, write(S0, 1))
    cluster.revoke("office")
    server = look(S0).server
    cluster.invite_client("new", Path("new.invite"))
    members = cluster.roster.read().members
    set_back(cluster, snapshot)

    def objection(name):
        return asyncio.run(enrol._objection(server, Identity("invite", name, members[name].serial)))

    with pytest.raises(ChannelClosed) as closed:
        objection("new")
    assert not closed.value.refused and "was revoked" in objection("office")
    recovered(S0)
    assert objection("new") is None


def test_an_outdated_registry_does_not_make_a_name_free(cluster, monkeypatch):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    snapshot, serial = cluster.shared.scan(""), cluster.roster.read().members["office"].serial
    cluster.roster.claim(Identity("invite", "office", serial), "key")
    commit(cluster, write(S0, 1)), look(S0)
    set_back(cluster, snapshot)
    assert main(["invite", "cluster", "office"]) == 2
    assert main(["invite", "cluster", "office", "--replace"]) == 0


def on_all_servers(monkeypatch, *kept):
    names = {copy_name(each.reference) for each in kept}
    census = AsyncMock(side_effect=lambda servers, _: dict.fromkeys(servers, names))
    monkeypatch.setattr(recovery.peers, "census", census)
    return names


def test_a_recovery_that_is_refused_leaves_an_empty_registry_empty(cluster, monkeypatch):
    commit(cluster, first := write(S0, 4))
    back_up(monkeypatch, S0)
    on_all_servers(monkeypatch, write(S0, 27))
    lose(cluster)
    with pytest.raises(UserError, match=f"servers waiting, copy .*{copy_name(first.reference)}"):
        recovered(BACKUP, number=4)
    assert not cluster.shared.scan("")


def test_so_is_one_beside_servers_that_wait_and_do_not_listen_yet(cluster, monkeypatch):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, first := write(S0, 4))
    back_up(monkeypatch, S0)
    commit(cluster, write(S0, 27)), look(S0), look(S1)
    shutil.rmtree(S0 / (path := f"checkpoints/{copy_name(first.reference)}"))  # pruned
    lose(cluster)

    def both_wait():
        for server in S0, S1:
            with pytest.raises(RegistryUnavailable):
                look(server)

    both_wait()
    with pytest.raises(UserError, match=f"no server has all.*copy {path} to"):
        recovered(BACKUP, number=4)
    assert not cluster.shared.scan("")
    shutil.copytree(BACKUP / path, S1 / path), both_wait()
    assert recovered(BACKUP, number=4) == (first,) and not look(S0).commit.awaited


def test_what_only_a_server_that_is_down_may_have_is_awaited(cluster, monkeypatch, capsys):
    commit(cluster, best := write(S0, 2), last := write(S1, 4)), look(S1)
    back_up(monkeypatch, S0, S1)
    census = {"s1": {copy_name(last.reference)}}
    monkeypatch.setattr(recovery.peers, "census", AsyncMock(return_value=census))
    assert main(["recover", "cluster", "--from", "backup", "--checkpoint", "4"]) == 0
    assert f"has checkpoints/{copy_name(best.reference)}. Start" in capsys.readouterr().out
    for number, awaited in (None, (best.reference,)), (4, ()):  # only a number gives it up
        recovered(S1, number=number)
        assert look(S1).commit.awaited == awaited


@pytest.mark.parametrize("state", ["no leader", "stopped", "ended", "earlier"])
def test_status_names_an_awaited_copy_once_until_a_server_has_it(
    cluster, monkeypatch, capsys, state
):
    commit(cluster, best := write(S0, 2), write(S1, 4), awaited=(best.reference,))
    if state != "no leader":
        now = read_commit(cluster.shared)[0].stopped(JOB)
        final = now.final if state == "stopped" else replace(ENDED, notice="It is over.")
        cluster.shared.put(HEAD_KEY, msgspec.json.encode(replace(now, final=final)))
    if state == "earlier":
        next_job(cluster, 2)

    def mentions():
        main(["status", "cluster", "--job", "1"])
        return "".join(capsys.readouterr()).count(f"checkpoints/{copy_name(best.reference)}")

    assert mentions() == 1
    cluster.shared.hold("alive/s0", "s0", 600)
    monkeypatch.setattr("splitlap.storage.profiles.is_resolved", lambda _: True)
    told = Mock(names=set(), strays=())
    monkeypatch.setattr(recovery.peers, "holdings", AsyncMock(return_value={"s0": told}))
    assert mentions() == 1
    told.names.add(copy_name(best.reference))
    monkeypatch.setattr("splitlap.operator.status._record_once", lambda *_: Record(number=4))
    assert mentions() == 0


def test_an_earlier_job_is_not_taken_back_to_what_no_server_has(cluster, monkeypatch):
    commit(cluster, first := write(S0, 4))
    back_up(monkeypatch, S0)
    commit(cluster, write(S0, 27), final=ENDED)
    next_job(cluster, 2)
    held = on_all_servers(monkeypatch)
    with pytest.raises(UserError, match=f"Stop the job, copy .*{copy_name(first.reference)}"):
        recovered(BACKUP, number=4)
    held.add(copy_name(first.reference))
    recovered(BACKUP, number=4)
    assert kept_checkpoints(Path("cluster"), 1) == [4]


@pytest.mark.parametrize(
    ("source", "has_moved_on"),
    [("step back", False), *itertools.product(["old folder", "damaged record"], [False, True])],
)
def test_a_recovery_lists_nothing_that_the_running_servers_lack(
    cluster, monkeypatch, source, has_moved_on
):
    old = save(cluster, S0, 3)
    look(S0), shutil.copytree(S0, S1)
    if source == "damaged record":  # it led only at first
        (S1 / "registry.json").unlink()
        (S1 / "head.json").write_bytes(encode_sealed(read_commit(cluster.shared)[0]))
        shutil.rmtree(S1 / "checkpoints")
    kept = save(cluster, S0, 2 if source == "step back" else 4)
    if has_moved_on:
        job_folder(S1, next_job(cluster, 2)).mkdir(parents=True)
        save(cluster, S1, 1)
    if source == "damaged record":
        for each in kept:
            CheckpointStore(S1 / "checkpoints").write(
                each.reference, Folders([S0]).files(each.reference)
            )
    back_up(monkeypatch, S0, S1)
    on_all_servers(monkeypatch, *kept)
    lose(cluster)
    if source == "step back":
        assert recovered(S1, number=3) == old[-1:]
    else:
        recovered(S1, *[BACKUP] * (source == "old folder"))
        assert {5, 7} <= {*kept_checkpoints(Path("cluster"), 1)} <= {5, 6, 7}


def test_a_step_back_keeps_the_best_that_only_the_backup_has(cluster, monkeypatch):
    oldest, best, last = (write(S0, number) for number in (1, 2, 9))
    commit(cluster, oldest, best, last, verdict=Verdict(last.reference, 2, 9, 9))
    back_up(monkeypatch, S0)
    commit(cluster, last, newest := write(S0, 10))
    held = on_all_servers(monkeypatch, last, newest)
    with pytest.raises(UserError, match=f"copy checkpoints/{copy_name(best.reference)} to"):
        recovered(BACKUP, number=9)
    held.add(copy_name(best.reference))
    assert recovered(BACKUP, number=9) == (best, last)


def test_a_job_that_is_taken_back_to_before_its_start_gathers_its_offices_again(
    cluster, monkeypatch
):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, write(S0, 1), final=ENDED)
    job = next_job(cluster, 2)
    back_up(monkeypatch, S0)
    save(cluster, S0, 2), next_job(cluster, 3), look(S0)
    set_back(cluster, {})
    recovered(BACKUP, number=1)
    assert not is_resolved(JobRegistry(cluster.shared, job))
    assert not Gathering(look(S0)).over.is_set()


@pytest.mark.parametrize("is_stray", [False, True])
def test_an_unreadable_manifest_stops_no_record_and_costs_no_stray(cluster, is_stray):
    commit(cluster, first := write(S1, 1), second := write(S0, 2)), look(S0), look(S1)
    store = CheckpointStore(S0 / "checkpoints")
    manifest = store.path(second.reference) / "manifest.json"
    manifest.unlink(), manifest.symlink_to(manifest.name)
    if is_stray:
        recovered(S1, number=1)
    else:
        commit(cluster, first, write(S0, 3))
    record = look(S0).record
    assert record == read_copy(S0) and record.commit == read_commit(cluster.shared)[0]
    store.prune(Holding(replace(record.commit, generation=9), record.strays))
    assert manifest.parent.exists() == is_stray
    assert kept_checkpoints(S0) == ([1] if is_stray else [1, 3])


def test_a_backup_that_failed_still_restores_what_it_had(cluster, monkeypatch):
    commit(cluster, write(S0, 3))
    back_up(monkeypatch, S0)
    commit(cluster, write(S0, 10), final=ENDED)
    next_job(cluster, 2)
    with pytest.raises(UserError, match="job 1's model"):
        back_up(monkeypatch)
    lose(cluster)
    with pytest.raises(UserError, match=r"checkpoint 10 of job 1 was saved.*Here: 3 of job 1"):
        recovered(BACKUP)
    recovered(BACKUP, number=3)
    assert kept_checkpoints(Path("cluster"), 1) == [3]


def test_a_ruined_checkpoint_does_not_stand_in_for_a_best_that_a_backup_lacks(cluster, monkeypatch):
    best, ruined = write(S1, 8), write(S0, 20)
    commit(cluster, best, ruined, verdict=Verdict(ruined.reference, 8, 8, 8), final=ENDED)
    back_up(monkeypatch, S0, S1)
    shutil.rmtree(CheckpointStore(BACKUP / "checkpoints").path(best.reference))
    recovered(BACKUP, number=20)
    assert last_commit(Path("cluster")).preferred != ruined.reference


@pytest.mark.parametrize("proof", ["a checkpoint", "the address", None])
def test_a_cluster_of_the_first_release_moves_to_its_own_etcd_with_its_roster(cluster, proof):
    if proof == "a checkpoint":
        commit(cluster, write(S0, 1))
    write(S0, 1)
    cluster.shared.delete("cluster")
    for each in Path("cluster").glob("roster*.json"):
        each.unlink()
    moving = Cluster.open(Path("cluster"))
    moving.is_moving, moving._first_settings = True, RegistrySettings(endpoints=("http://a:1",))
    host = "a" if proof == "the address" else "b"
    moving._kept = replace(
        moving._kept, registry=RegistrySettings(endpoints=(f"https://{host}:1",))
    )
    with nullcontext() if proof else pytest.raises(UserError, match="another cluster"):
        recover(moving, [S0])
    assert cluster.roster.read().clients == {"office"}


def test_a_recovery_names_the_offices_that_no_roster_has(cluster, caplog):
    record = Record(number=1, accounts=dict.fromkeys(["office", "ashby"], Account("digest", 9)))
    files = {"job.json": msgspec.json.encode(JOB), "record.json": msgspec.json.encode(record)}
    CheckpointStore(S0 / "checkpoints").write(*seal(1, 1, files))
    lose(cluster)
    recovered(S0)
    assert "trained with 'ashby', which no copy" in caplog.text


def test_a_registry_that_is_lost_before_the_first_generation_is_recovered(cluster):
    cluster.shared.put(HEAD_KEY, msgspec.json.encode(Commit(model="its fingerprint")))
    look(S0)
    lose(cluster)
    recovered(S0)
    assert (look(S1).job, look(S1).commit.model) == (JOB, "its fingerprint")


@pytest.mark.parametrize("is_empty", [True, False])
def test_a_restore_does_not_undo_a_stop_that_saved_nothing_new(cluster, monkeypatch, is_empty):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    save(cluster, S0, 1)
    back_up(monkeypatch, S0)
    snapshot = {} if is_empty else cluster.shared.scan("")
    control.request_stop(Path("cluster"))
    leader = Watch(open_server(S0.with_suffix(".invite")), S0.resolve())
    asyncio.run(leader.take_commit())
    asyncio.run(leader.apply(End(replace(ENDED, ending="stopped"), JOB)))
    leader._disk.shutdown()
    set_back(cluster, snapshot)
    with pytest.raises(UserError, match="has seen the job end or stop"):
        recovered(BACKUP)
    recovered(BACKUP, S0)
    assert look(S0).commit.final.ending == "stopped"


@pytest.mark.parametrize("since", ["nothing", "a recovery", "the ending", "a resume"])
def test_a_recovery_keeps_a_stop_only_if_it_has_yet_to_be_obeyed(cluster, since):
    kept = write(S0, 1), write(S0, 2)
    commit(cluster, *kept)
    control.request_stop(Path("cluster"))
    if since in ("the ending", "a resume"):
        commit(cluster, *kept, final=replace(ENDED, ending="stopped"))
    snapshot = cluster.shared.scan("")
    if since == "a resume":
        control.resume(Path("cluster"), JOB)
    look(S0)
    for key, entry in snapshot.items():
        cluster.shared.put(key, entry.value)
    if since == "a recovery":
        recovered(S0)
    recovered(S0, number=1)
    assert look(S0).stop_requested == (since in ("nothing", "a recovery"))


def test_a_prefix_without_an_etcd_is_refused(cluster, capsys):
    commit(cluster, write(S0, 1)), look(S0)
    assert main(["recover", "cluster", "--from", "s0", "--etcd-prefix", "new/"]) == 2
    assert "need --etcd" in capsys.readouterr().err


def test_a_recovery_beside_a_silent_server_lists_nothing_that_was_pruned(cluster, monkeypatch):
    save(cluster, S0, 3)
    look(S0), shutil.copytree(S0, "old")
    kept = save(cluster, S0, 4)
    back_up(monkeypatch, S0)
    census = {"s0": {copy_name(each.reference) for each in kept}}
    monkeypatch.setattr(recovery.peers, "census", AsyncMock(return_value=census))
    lose(cluster)
    assert set(recovered(BACKUP, Path("old"))) <= set(kept)


def test_a_backup_outwaits_the_servers_restart_after_a_submit(cluster, monkeypatch):
    commit(cluster, first := write(S0, 1), final=ENDED)
    next_job(cluster, 2)
    up = []
    clock = Mock(wraps=recovery.time, sleep=lambda _: up.append(S0))  # other threads sleep too
    monkeypatch.setattr(recovery, "time", clock)
    monkeypatch.setattr(recovery, "RESTART_SECONDS", 600)
    monkeypatch.setattr(recovery, "fetch_copy", lambda _, it: Folders(up).files(it))
    recovery.back_up(Path("cluster"), BACKUP)
    assert Folders([BACKUP]).files(first.reference)


def test_a_cluster_of_the_first_release_keeps_its_offices_on_an_empty_etcd(cluster):
    commit(cluster, write(S0, 1))
    for each in Path("cluster").glob("roster*.json"):
        each.unlink()
    empty = RegistrySettings(path=str(Path("empty.sqlite").resolve()))
    recover(moving := Cluster.open(Path("cluster"), empty), [S0])
    assert moving.roster.read().clients == {"office"}


@pytest.mark.parametrize("number", [None, 1])
def test_a_backup_of_an_ended_job_does_not_undo_its_resume(cluster, monkeypatch, number):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, kept := write(S0, 1), final=ENDED, endings=1)
    back_up(monkeypatch, S0)
    control.resume(Path("cluster"), longer := replace(JOB, train=replace(JOB.train, epochs=3)))
    commit(cluster, kept, generation=2, endings=1), look(S0)
    set_back(cluster, {})
    recovered(BACKUP, number=number)
    watch = look(S0)
    assert (watch.commit.final, watch.job.train.epochs) == (None, longer.train.epochs)


def test_a_restore_keeps_a_resume_that_no_generation_has_followed(cluster, monkeypatch):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, write(S0, 1), final=ENDED, endings=1)
    back_up(monkeypatch, S0)
    longer = replace(JOB, train=replace(JOB.train, epochs=3))
    control.resume(Path("cluster"), longer), look(S0)
    for _ in range(2):
        set_back(cluster, {})
        recovered(BACKUP)
        watch = look(S0)
        assert (watch.commit.final, watch.job) == (None, longer)
        cluster.shared.release("ahead/s0", cluster.shared.holders("ahead/")["ahead/s0"])


def test_an_earlier_recovery_does_not_pass_for_a_resume(cluster, monkeypatch):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, write(S0, 1), final=ENDED, endings=1, orders=Orders(resume=5))
    back_up(monkeypatch, S0)
    lose(cluster)
    recovered(BACKUP), look(S0)
    set_back(cluster, {})
    recovered(BACKUP)
    assert look(S0).commit.final is not None


def test_a_leader_carries_on_past_a_resume_and_keeps_its_serial(cluster):
    commit(cluster, write(S0, 1))

    async def lead():
        watch = Watch(open_server(Path("s0.invite")), S0.resolve())
        await watch.take_commit()
        control.resume(Path("cluster"), JOB)
        serial = orders(cluster).resume
        for _ in range(2):
            await watch.apply(OPEN)
        assert read_commit(cluster.registry)[0] == watch.own_commit
        assert watch.own_commit.generation == 3 and watch.own_commit.orders.resume == serial > 0

    asyncio.run(lead())


def test_a_job_that_was_stopped_again_after_its_backup_stays_stopped(cluster, monkeypatch):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, kept := write(S0, 1), final=ENDED, endings=1)
    back_up(monkeypatch, S0)
    commit(cluster, kept, generation=2, final=ENDED, endings=2), look(S0)
    set_back(cluster, {})
    recovered(BACKUP, number=1)
    assert look(S0).commit.final is not None


@pytest.mark.parametrize("asks_again", [True, False])
@pytest.mark.parametrize("skew", [-3600, 0, 3600])  # of the server that ended it
def test_only_a_new_stop_outlives_a_recovery_that_resumes_the_job(
    cluster, monkeypatch, asks_again, skew
):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    control.request_stop(Path("cluster"))
    commit(cluster, kept := write(S0, 1), final=replace(ENDED, time=time.time() + skew), endings=1)
    back_up(monkeypatch, S0)
    snapshot = cluster.shared.scan("")
    control.resume(Path("cluster"), JOB)
    commit(cluster, kept, generation=2, endings=1), look(S0)
    lose(cluster)
    for key, entry in snapshot.items():
        cluster.shared.put(key, entry.value)
    if asks_again:
        assert main(["stop", "cluster"]) == 0
    set_back(cluster, cluster.shared.scan(""))
    recovered(BACKUP)
    assert orders(cluster).is_stopping == asks_again


def test_a_stop_that_was_withdrawn_does_not_come_back_with_a_snapshot(cluster, monkeypatch):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, first := write(S0, 1))
    control.request_stop(Path("cluster"))
    snapshot = cluster.shared.scan("")
    control.resume(Path("cluster"), JOB)
    commit(cluster, first, write(S0, 2)), look(S0)
    set_back(cluster, snapshot)
    recovered(S0)
    assert not orders(cluster).is_stopping


def test_a_generation_after_a_recovery_carries_its_mark(cluster, monkeypatch):
    commit(cluster, write(S0, 1))
    back_up(monkeypatch, S0)
    engine = Mock(fingerprint="", shape=Mock(width=1, client=Mock(size=1)))

    async def begin():
        await (watch := Watch(open_server(Path("s0.invite")), S0.resolve())).take_commit()
        return await open_generation(JOB, Mock(job=JOB, record=Record()), ["s0"], watch, engine)

    lose(cluster)
    recovered(BACKUP), recovered(BACKUP)
    (restore,) = read_commit(cluster.registry)[0].restores
    assert (restore.generation, restore.next_checkpoint) == (1, 2)
    assert asyncio.run(begin()).restore == restore.mark > 0


def test_a_job_that_was_given_more_to_do_is_not_complete_at_its_backup(cluster, monkeypatch):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    complete = replace(ENDED, ending="complete")
    commit(cluster, first := write(S0, 1), final=complete, endings=1)
    back_up(monkeypatch, S0)
    control.resume(Path("cluster"), longer := replace(JOB, train=replace(JOB.train, epochs=3)))
    commit(cluster, first, write(S0, 2, 2), final=complete, endings=2), look(S0)
    for _ in range(2):
        set_back(cluster, {})
        recovered(BACKUP, number=1)
        watch = look(S0)
        assert (watch.commit.final.ending, watch.job) == ("stopped", longer)
        cluster.shared.release("ahead/s0", cluster.shared.holders("ahead/")["ahead/s0"])


@pytest.mark.parametrize("ending", ["stopped", "complete"])
def test_a_step_back_undoes_an_ending_but_not_a_stop(cluster, monkeypatch, ending):
    commit(cluster, first := write(S0, 1))
    back_up(monkeypatch, S0)
    commit(cluster, first, write(S0, 2), final=replace(ENDED, ending=ending, checkpoint=2))
    recovered(BACKUP, number=1)
    stopped = Status(mode=JOB.train.mode, ending="stopped", checkpoint=1)
    assert read_commit(cluster.registry)[0].final == (stopped if ending == "stopped" else None)


@pytest.mark.parametrize("ending", ["stopped", "complete"])
def test_nor_a_stop_of_which_only_a_running_server_knows(cluster, monkeypatch, ending):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    commit(cluster, first := write(S0, 1))
    back_up(monkeypatch, S0)
    commit(cluster, first, write(S0, 2), final=replace(ENDED, ending=ending), endings=1), look(S0)
    set_back(cluster, {})
    recovered(BACKUP, number=1)
    final = read_commit(cluster.registry)[0].final
    assert (final and final.ending) == ("stopped" if ending == "stopped" else None)


def test_a_job_that_failed_has_not_obeyed_its_stop(cluster):
    commit(cluster, *(kept := (write(S0, 1), write(S0, 2))))
    control.request_stop(Path("cluster"))
    commit(cluster, *kept, final=replace(ENDED, ending="failed")), look(S0)
    recovered(S0, number=1)
    assert look(S0).stop_requested


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_server_does_not_follow_a_snapshot_that_lacks_only_a_resume(
    cluster, monkeypatch, has_begun
):
    monkeypatch.setattr("splitlap.server.witness.AHEAD_SECONDS", 600)
    if has_begun:
        commit(cluster, write(S0, 1))
    look(S1)
    snapshot = cluster.shared.scan("")
    control.resume(Path("cluster"), HELD), look(S0)
    set_back(cluster, snapshot)
    recovered(S0 if has_begun else S1)
    assert look(S0).job == look(S1).job == HELD


def test_a_resume_that_only_a_stopped_server_knows_outranks_a_recovery_without_it(
    cluster, monkeypatch
):
    commit(cluster, write(S0, 1))
    back_up(monkeypatch, S0)
    longer = replace(JOB, train=replace(JOB.train, epochs=3))
    control.resume(Path("cluster"), longer), look(S0)
    lose(cluster)
    recovered(BACKUP)
    recovered(S0)
    assert look(S0).job == longer


def test_a_resume_through_a_folder_that_has_counted_fewer_is_no_step_back(cluster):
    commit(cluster, write(S0, 1), orders=Orders(resume=3600)), look(S0)
    control.resume(Path("cluster"), HELD)
    assert look(S0).job == HELD


@pytest.mark.parametrize("asks_again", [True, False])
def test_a_stop_on_a_snapshot_from_before_a_submit_stops_the_later_job(cluster, asks_again):
    control.request_stop(Path("cluster"))
    commit(cluster, write(S0, 1), final=ENDED)
    snapshot = cluster.shared.scan("")
    next_job(cluster, 2), look(S0)
    lose(cluster)
    for key, entry in snapshot.items():
        cluster.shared.put(key, entry.value)
    if asks_again:
        assert main(["stop", "cluster"]) == 0
    recovered(S0)
    assert look(S0).stop_requested == asks_again


@pytest.mark.parametrize("cure", ["folder", "checkpoint"])
def test_saved_work_that_only_silent_servers_could_have_is_not_given_up_unasked(cluster, cure):
    *holders, spare = others = [Path(f"s{number}") for number in (2, 3, 4)]
    for server in others:
        cluster.invite_server(server.name, reserved_address(), server.with_suffix(".invite"))
    commit(cluster, first := write(S0, 1))
    look(S0), look(spare)
    commit(cluster, first, unseen := write(S1, 2))
    for server in S1, *holders:
        write(server, 2), look(server)
    lose(cluster)
    with pytest.raises(UserError, match="s1, s2, s3 do not answer"):
        recovered(S0, spare)
    assert not cluster.shared.get(HEAD_KEY)
    if cure == "folder":
        assert recovered(S0, spare, holders[0])[-1].reference == unseen.reference
    else:
        assert recovered(S0, spare, number=1)[-1].reference == first.reference


def test_the_status_of_a_doubted_model_says_when_it_is_approved(cluster):
    kept, final = write(S0, 1), replace(ENDED, is_doubted=True, notice="It is not handed over.")
    commit(cluster, kept, final=final, verdict=Verdict(kept.reference, 1, 1, 1, is_doubted=True))
    assert read_status(Path("cluster")).is_doubted and main(["approve", "cluster"]) == 0
    status = read_status(Path("cluster"))
    assert not status.is_doubted and "now approved" in status.notice
