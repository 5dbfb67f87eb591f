"""A checkpoint is given up only when every server is sure that it has no good copy."""

import asyncio
import shutil
from contextlib import suppress
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace
from registries import submit
from test_upkeep import CLUSTER, ENDED, JOB, OLD, story  # noqa: F401

from simulator.scenario import make_job
from splitlap.errors import UserError
from splitlap.job import Train
from splitlap.operator.checkpoints import kept_checkpoints, load_record
from splitlap.operator.control import request_stop
from splitlap.operator.monitoring.fleet import with_fleet
from splitlap.operator.recovery import recover
from splitlap.protocol.evaluation import Candidate, History, Sums
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.ranges import Ranges
from splitlap.server import committer, peers
from splitlap.server.committer import Committer
from splitlap.server.peers import Begin
from splitlap.server.poller import first_of
from splitlap.server.upkeep import find_lost
from splitlap.server.watch import GenerationOver
from splitlap.storage.commit import ALIVE_LEASES, JOB_KEY, Verdict, read_commit
from splitlap.storage.contents import WEIGHTS_FILE
from splitlap.storage.ownership import store_of
from splitlap.storage.registry import RegistryUnavailable

BACKUP, BACK_UP = Path("backup"), "backup cluster --out backup"


@pytest.fixture(autouse=True)
def no_deadline_passes(monkeypatch):
    for deadline in "CENSUS_SECONDS", "LOSS_GAP_SECONDS":
        monkeypatch.setattr(committer, deadline, 600)
    monkeypatch.setattr(peers, "PROBE_SECONDS", 600)


async def with_best(tier, best, preferred=5, **fields):
    await tier.start(*OLD)
    tier.save(5, OLD)
    tier.commit(verdict=Verdict(tier.kept[-1].reference, best, 5, preferred, **fields), final=ENDED)
    await tier.look()
    return tier.kept[best - 1]


@pytest.mark.parametrize("last", ["damaged", "good", "away", "unreadable", "unmounted"])
@pytest.mark.parametrize("preferred", [2, 5])
def test_only_what_no_server_can_have_is_lost(story, caplog, last, preferred):  # noqa: F811
    @story
    async def _(tier):
        best = await with_best(tier, 2, preferred)
        for name in "ab" + "c" * (last == "damaged"):
            tier.damage(name, best)
        if last == "away":
            tier.stop("c")
        elif last == "unmounted":
            Path("c/checkpoints").rename("unmounted")
        elif last == "unreadable":
            (weights := store_of(Path("c"), "1").path(best.reference) / WEIGHTS_FILE).unlink()
            weights.mkdir()
        for node in tier.nodes.values():
            await node.upkeep.scrub()
        node = tier.nodes["a"]
        lost = await find_lost(node.watch, node.copies, tier.kept)
        assert lost == [best.reference] * (last == "damaged")
        assert await tier.run(BACK_UP) == (0 if last in ("damaged", "good") else 2)
        assert ("checkpoint 2 of job 1, so the backup" in caplog.text) == (last == "damaged")


@pytest.mark.parametrize("unreadable", ["a", "c", None])
@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_job_waits_for_a_copy_that_cannot_be_read(story, unreadable, is_stopped):  # noqa: F811
    @story
    async def _(tier):
        await tier.start(*OLD)
        tier.save(1, OLD)
        await tier.look()
        for name in OLD:
            tier.damage(name, newest := tier.kept[-1])
            if name == unreadable:
                weights = store_of(Path(name), "1").path(newest.reference) / WEIGHTS_FILE
                weights.unlink(), weights.mkdir()
        watch, copies = tier.nodes["a"].watch, tier.nodes["a"].copies
        await watch.take_commit()
        watch.stop_requested = is_stopped
        sources = {name: watch.roster.servers[name] for name in "bc"}
        with suppress(GenerationOver):
            await committer.newest_files(JOB, watch, copies, sources, Mock())
        assert (watch.own_commit.final is None) == bool(unreadable and not is_stopped)


def test_no_copy_of_a_lost_checkpoint_is_removed(story):  # noqa: F811
    @story
    async def _(tier):
        best = await with_best(tier, 2)
        assert await tier.run(BACK_UP) == 0
        tier.kept.remove(best)
        tier.save(1, OLD, lost=(best.reference,))
        await tier.look()
        await tier.nodes["a"].copies.prune(tier.nodes["a"].watch.record)
        assert await tier.run(BACK_UP) == 0
        assert all(store_of(each, "1").has(best.reference) for each in (BACKUP, Path("a")))


async def with_lost_best(tier):
    """Only the backup has a good copy, and it has been written again since the loss."""
    best = await with_best(tier, 2)
    assert await tier.run(BACK_UP) == 0
    for name, node in tier.nodes.items():
        tier.damage(name, best)
        await node.upkeep.scrub()
    tier.kept.remove(best)
    tier.save(1, OLD, lost=(best.reference,))
    await tier.look()
    assert await tier.run(BACK_UP) == 0
    return best.reference


def put_back(lost):
    shutil.copytree(*(store_of(x, "1").path(lost) for x in (BACKUP, Path("a"))), dirs_exist_ok=True)


def test_a_good_copy_of_a_lost_checkpoint_is_read_if_it_is_named(story):  # noqa: F811
    @story
    async def _(tier):
        lost = await with_lost_best(tier)
        assert load_record(BACKUP, 2).number == 2
        with pytest.raises(UserError, match="no good copy of checkpoint 2"):
            await asyncio.to_thread(load_record, CLUSTER, 2)
        put_back(lost)
        assert (await asyncio.to_thread(load_record, CLUSTER, 2)).number == 2


@pytest.mark.parametrize("number", [2, 6, None])
def test_a_recovery_takes_up_a_lost_checkpoint_only_if_it_is_named(story, number):  # noqa: F811
    @story
    async def _(tier):
        lost = await with_lost_best(tier)
        go_back = partial(asyncio.to_thread, recover, tier.cluster, [BACKUP], number)
        if number == 2:
            with pytest.raises(UserError, match="copy checkpoints/00000002"):
                await go_back()
        put_back(lost)
        await tier.nodes["a"].upkeep.scrub()
        commit = await go_back()
        is_listed = any(each.reference == lost for each in commit.checkpoints)
        assert commit.start.number == (number or 6)
        assert (is_listed, commit.lost) == ((True, ()) if number == 2 else (False, (lost,)))


@pytest.mark.parametrize("is_earlier", [False, True])
@pytest.mark.parametrize("is_lost", [False, True])
def test_a_recovery_shows_no_figures_of_a_model_that_it_lacks(story, is_lost, is_earlier):  # noqa: F811
    @story
    async def _(tier):
        best, shared = await with_best(tier, 2, preferred=2), tier.cluster.shared
        final = replace(ENDED, loss_after=3.0, notice="Checkpoint 2 is handed over.")
        tier.commit(verdict=read_commit(shared)[0].verdict, final=final)
        for name in OLD * is_lost:
            tier.damage(name, best)
        assert await tier.run(BACK_UP) == 0
        tier.stop(*OLD)
        if is_earlier:
            submit(shared, JOB)
        await asyncio.to_thread(recover, tier.cluster, [BACKUP], 5)
        commit = tier.cluster.commits()[0]
        assert (commit.preferred, commit.final.ending, commit.final.loss_after) == (
            (None, "complete", None) if is_lost else (best.reference, "complete", 3.0)
        )
        assert ("handed over" in commit.final.notice) != is_lost


@pytest.mark.parametrize("fields", [{"spared": (3,)}, {"history": History(held=(3,))}])
def test_a_backup_has_the_checkpoints_that_are_held(story, fields):  # noqa: F811
    @story
    async def _(tier):
        await with_best(tier, 2, **fields)
        assert await tier.run(BACK_UP) == 0
        assert kept_checkpoints(BACKUP) == [1, 2, 3, 5]


async def leading(tier, **fields):
    """Checkpoint 2 is the best, and all three offices find the last one far worse."""
    node, history = tier.nodes["a"], History()
    for number, loss in (0, 9), (2, 3), (5, 4):
        scores = dict.fromkeys("xyz", Sums(300 * loss, 300))
        history = history.with_scores(Candidate(number, scores=scores), 3)
    accounts = dict.fromkeys("xyz", Account("digest", 9, Ranges.below(1), Ranges.below(1)))
    start = Mock(record=Record(number=5, accounts=accounts, history=history), client_optimizer={})
    tier.commit(**fields)
    tier.cluster.registry.put(JOB_KEY, msgspec.json.encode(make_job(Train())))
    await tier.look()
    await node.watch.take_commit()
    begin = Begin(1, node.watch.job, {"a": ""}, tier.kept[-1].reference, False)
    member = Mock(salvage=None)
    return Committer(begin, start, member, node.watch, Mock(), node.copies, Mock(), Mock())


@pytest.mark.parametrize("damaged", ["abc", "ab"])
def test_a_job_does_not_end_on_a_best_that_is_lost(story, damaged):  # noqa: F811
    @story
    async def _(tier):
        best = await with_best(tier, 2)
        for name in damaged:
            tier.damage(name, best)
        leader = await leading(tier)
        await first_of(leader.finished.wait(), leader.poller.failure())
        leader.poller.stop()
        commit = read_commit(tier.cluster.registry)[0]
        if damaged == "ab":
            assert (commit.final.ending, commit.preferred) == ("diverged", best.reference)
        else:
            assert (commit.final, commit.spared, commit.start.number) == (None, {5}, 5)
            assert best not in commit.checkpoints
            assert "No server had a good copy of checkpoint 2" in leader.status().notice


async def restored_without(tier, kept):
    """Only the backup has it, which the recovery cannot know, since one server is down."""
    assert await tier.run(BACK_UP) == 0
    tier.stop("c")
    for name in OLD:
        shutil.rmtree(store_of(Path(name), "1").path(kept.reference))
    assert await tier.run("recover cluster --from backup --checkpoint 5") == 0
    assert await tier.run("resume cluster") == 0
    tier.stop("a", "b")
    await tier.start(*OLD)
    return await tier.nodes["a"].watch.take_commit()


@pytest.mark.parametrize("then", ["copy", "stop"])
def test_a_job_waits_for_a_start_that_only_the_backup_has(story, then):  # noqa: F811
    @story
    async def _(tier):
        start = await with_best(tier, 5)
        await restored_without(tier, start)
        watch, copies, notices = tier.nodes["a"].watch, tier.nodes["a"].copies, Mock()
        sources = {name: watch.roster.servers[name] for name in "bc"}
        prepare = partial(committer.newest_files, JOB, watch, copies, sources, notices)
        assert await prepare() is None and watch.own_commit.final is None
        assert "checkpoints/00000005" in notices.publish.call_args.args[0].notice
        if then == "copy":
            put_back(start.reference)
            assert await prepare()
        else:
            await asyncio.to_thread(request_stop, CLUSTER), await tier.look()
            with pytest.raises(GenerationOver):
                await prepare()
            assert watch.own_commit.final.ending == "stopped"


def test_a_job_does_not_give_up_a_best_that_only_the_backup_has(story):  # noqa: F811
    @story
    async def _(tier):
        best = await with_best(tier, 2)
        leader = await leading(tier, **restored_fields(await restored_without(tier, best)))
        await first_of(leader.finished.wait(), leader.poller.failure())
        leader.poller.stop()
        commit = read_commit(tier.cluster.registry)[0]
        assert (commit.lost, commit.preferred) == ((), best.reference)
        assert "checkpoints/00000002" in leader.status().notice


def test_a_checkpoint_that_has_arrived_is_awaited_no_longer(story, monkeypatch):  # noqa: F811
    monkeypatch.setattr(History, "diverged", False)

    @story
    async def _(tier):
        best = await with_best(tier, 2)
        leader = await leading(tier, **restored_fields(await restored_without(tier, best)))
        leader.poller.stop()
        for awaited in (best.reference,), ():
            await leader._note_arrivals()
            assert read_commit(tier.cluster.registry)[0].awaited == awaited
            put_back(best.reference)


def restored_fields(commit):
    names = "awaited", "recovered_at", "resumed_at", "orders"
    return {name: getattr(commit, name) for name in names}


def test_a_silent_registry_is_not_stored_as_an_endings_notice(story, monkeypatch):  # noqa: F811
    async def look_fails(watch, _):
        watch.obstacle = "the registry cannot be used"

    monkeypatch.setattr(committer, "prune_everywhere", look_fails)

    @story
    async def _(tier):
        await with_best(tier, 2)
        leader = await leading(tier)
        await first_of(leader.finished.wait(), leader.poller.failure())
        leader.poller.stop()
        notice = read_commit(tier.cluster.registry)[0].final.notice
        assert "registry" in leader.status().notice and notice and "registry" not in notice


def test_a_running_job_gives_up_a_best_that_is_lost(story, monkeypatch):  # noqa: F811
    monkeypatch.setattr(committer, "LOSS_GAP_SECONDS", 0)
    monkeypatch.setattr(History, "diverged", False)

    @story
    async def _(tier):
        best = await with_best(tier, 2)
        for name, node in tier.nodes.items():
            tier.damage(name, best)
            await node.upkeep.scrub()
        leader = await leading(tier)
        await first_of(leader.finished.wait(), leader.poller.failure())
        leader.poller.stop()
        commit = read_commit(tier.cluster.registry)[0]
        assert (commit.final, commit.lost, commit.best) == (None, (best.reference,), 5)


def test_a_lost_copy_stays_though_it_was_out_of_sight_when_it_was_given_up(story):  # noqa: F811
    @story
    async def _(tier):
        best, store = await with_best(tier, 2), store_of(Path("a"), "1")
        store.path(best.reference).rename("unmounted")
        tier.kept.remove(best)
        tier.save(1, OLD, lost=(best.reference,))
        await tier.look()
        record = await tier.nodes["a"].watch.settled_record()
        Path("unmounted").rename(store.path(best.reference))
        await tier.nodes["a"].copies.prune(record)
        assert store.has(best.reference)


@pytest.mark.parametrize("damaged", ["abc", "ab", "bc"])
def test_a_lost_checkpoint_is_taken_back_if_any_server_has_it_whole(story, damaged):  # noqa: F811
    @story
    async def _(tier):
        await with_best(tier, 2)
        lost = tier.kept.pop(2)
        for name in damaged:
            tier.damage(name, lost)
        leader = await leading(tier, lost=(lost.reference,))
        await first_of(leader.finished.wait(), leader.poller.failure())
        leader.poller.stop()
        commit, is_whole = read_commit(tier.cluster.registry)[0], damaged != "abc"
        assert (3 in commit.spared, commit.final is None, not commit.lost) == (is_whole,) * 3
        assert any(each.reference == lost.reference for each in commit.checkpoints) == is_whole


def test_servers_with_no_lease_still_have_their_copies_and_say_why(story, monkeypatch):  # noqa: F811
    @story
    async def _(tier):
        await tier.start("a")
        tier.save(1, "a")
        watch = tier.nodes["a"].watch
        for lease in watch.registry.holders(ALIVE_LEASES).items():
            watch.registry.release(*lease)
        full = RegistryUnavailable("the disk is full")
        monkeypatch.setattr(watch.server.registry, "hold", Mock(side_effect=full))
        with pytest.raises(RegistryUnavailable):
            await watch.look()
        status = await asyncio.to_thread(with_fleet, CLUSTER, None, None)
        assert "the disk is full" in status.notice and "short" not in status.notice


def test_a_full_disk_is_named_though_it_lets_no_server_start(story, monkeypatch):  # noqa: F811
    @story
    async def _(tier):
        full = RegistryUnavailable("the disk is full")
        monkeypatch.setattr(type(tier.cluster.shared), "hold", Mock(side_effect=full))
        assert "disk is full" in (await asyncio.to_thread(with_fleet, CLUSTER, None, None)).notice
