"""Servers with real doors, disks and a registry, whose rounds of upkeep the tests call."""

import asyncio
import errno
import fcntl
import itertools
import math
import os
import shutil
import threading
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
import uvloop
from msgspec.structs import replace
from ports import reserved_address
from registries import submit

from splitlap.cli.main import main
from splitlap.client import requests
from splitlap.client.dialler import FROM_SERVER, OfficeOptions
from splitlap.client.session import Office, lasting
from splitlap.errors import UserError
from splitlap.job import Job, Model
from splitlap.learning.model_files import ADAPTER_FILES, adapter_digest
from splitlap.operator import holdings
from splitlap.operator.cluster import init_cluster
from splitlap.operator.monitoring.fleet import joined, with_fleet
from splitlap.operator.recovery import recover
from splitlap.operator.status import read_status
from splitlap.protocol import messages as m
from splitlap.protocol import outage
from splitlap.protocol.generation import REGISTRY_SILENCE_SECONDS
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.lifecycle.commands import Open, Save
from splitlap.protocol.shard.effects import ToClient
from splitlap.protocol.status import Status
from splitlap.server import absentees, health, peers, upkeep, watch
from splitlap.server import node as node_module
from splitlap.server.committer import open_generation
from splitlap.server.enrol import open_server, serve
from splitlap.server.member import Member
from splitlap.server.poller import first_of
from splitlap.server.revocations import ask_peers
from splitlap.server.supplies import Supplies
from splitlap.storage.checkpoints import RECORD_FILE, seal
from splitlap.storage.commit import ALIVE_LEASES, HEAD_KEY, WANTS_LEASES, Commit, Kept, read_commit
from splitlap.storage.contents import WEIGHTS_FILE
from splitlap.storage.events import BackgroundLog
from splitlap.storage.files import locked
from splitlap.storage.interface import RegistryFull
from splitlap.storage.ownership import store_of
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable, open_registry
from splitlap.storage.registry_copy import read_copy, write_copy
from splitlap.storage.sightings import read_sightings
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.revocation import Revocation
from splitlap.wire.sockets import split_address

JOB, CLUSTER = Job(Model("m")), Path("cluster")
ENDED = Status(mode="async", ending="complete")
OLD, NEW = ("a", "b", "c"), ("x", "y", "z")


def opening(leader):
    return Open((leader,), "m", (1, 1), 0, 0)


def saving(kept):
    return Save(kept, 1, frozenset(), kept.number, frozenset(), has_work=True)


class Tier:
    def __init__(self, cleanup):
        registry = RegistrySettings(path="cluster/registry.sqlite")
        self.cluster = init_cluster(CLUSTER, JOB, registry, model="m")
        self.nodes, self.doors, self.kept, self._cleanup = {}, {}, [], cleanup

    async def start(self, *names):
        for name in names:
            if not (invite := Path(f"{name}.invite")).exists():
                self.cluster.invite_server(name, reserved_address(), invite)
            server, folder = open_server(invite), Path(name).absolute()
            server.note_start()
            server.sightings.write()
            await ask_peers(server, folder)
            view = watch.Watch(server, folder)
            log = self._cleanup.enter_context(closing(BackgroundLog(folder / "events.jsonl")))
            node = node_module.Node(view, log, Supplies(view, folder, None), None, folder)
            host, port = split_address(server.address)
            self.doors[name] = await serve(server, host, port, node.handle, lambda _: 60)
            self.nodes[name] = node
            await view.settled_record()
        await self.look()

    def stop(self, *names):
        for name in names:
            self.doors.pop(name).close()
            del self.nodes[name]

    async def look(self):
        for node in self.nodes.values():
            await node.watch.look()
            await node.watch.settled_record()

    def write(self, number, holders, generation=1):
        record = msgspec.json.encode(Record(number=number))
        reference, files = seal(
            number, generation, {WEIGHTS_FILE: b"%d" % number, RECORD_FILE: record}
        )
        for name in holders:
            store_of(Path(name), "1").write(reference, files)
        return Kept(reference, tuple(holders))

    def save(self, count, holders, **fields):
        first = self.kept[-1].reference.number + 1 if self.kept else 1
        self.kept += [self.write(number, holders) for number in range(first, first + count)]
        self.commit(**fields)

    def commit(self, **fields):
        after = self.kept[-1].reference.number + 1
        commit = Commit(generation=1, model="m", checkpoints=(*self.kept,), next_checkpoint=after)
        self.cluster.registry.put(HEAD_KEY, msgspec.json.encode(replace(commit, **fields)))

    async def round(self):
        await self.look()
        for node in self.nodes.values():
            await node.upkeep.repair()

    def copies(self):
        """For each kept checkpoint, the running servers that have a good one."""
        stores = {name: store_of(Path(name), "1") for name in self.nodes}
        return [{x for x in stores if stores[x].has(kept.reference)} for kept in self.kept]

    def damage(self, name, kept):
        (store_of(Path(name), "1").path(kept.reference) / WEIGHTS_FILE).write_bytes(b"?")

    async def run(self, words):
        return await asyncio.to_thread(main, words.split())

    async def notice(self):
        return (await asyncio.to_thread(with_fleet, CLUSTER, None, ENDED)).notice

    def office(self):
        self.cluster.invite_client("office", Path("office.invite"))
        return OfficeOptions(Path("office.invite"), Path("office"))

    def cut_off(self, name, monkeypatch):
        def silence(*_):
            raise RegistryUnavailable("no answer")

        for call in "get", "hold":
            monkeypatch.setattr(self.nodes[name].watch.server.registry, call, silence)


@pytest.fixture
def story(tmp_path, monkeypatch):
    """Runs a coroutine function on a new tier. No deadline passes while it does."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("no_proxy", "*")
    monkeypatch.setattr(watch, "ALIVE_SECONDS", 600)
    monkeypatch.setattr(node_module, "CUT_OFF_SECONDS", 600)
    monkeypatch.setattr(outage, "REGISTRY_SILENCE_SECONDS", 2400)
    for deadline in "CENSUS_SECONDS", "SILENCE_SECONDS":
        monkeypatch.setattr(peers, deadline, 600)

    async def tell(steps):
        with ExitStack() as cleanup:
            tier = Tier(cleanup)
            try:
                await steps(tier)
            finally:
                tier.stop(*tier.nodes)

    return lambda steps: uvloop.run(tell(steps))


def test_of_two_machines_with_one_invite_only_one_serves(story):
    @story
    async def _(tier):
        await tier.start("a")
        first = tier.nodes["a"].watch
        with pytest.raises(RegistryUnavailable, match="'a' also runs in"):
            watch.Watch(open_server(Path("a.invite")), Path("spare").absolute())
        watch.Watch(open_server(Path("a.invite")), Path("a").absolute())  # a restart need not wait

        ((lease, holder),) = first.registry.holders(ALIVE_LEASES).items()
        first.registry.release(lease, holder)  # as when it has been cut off for a while
        spare = watch.Watch(open_server(Path("a.invite")), Path("spare").absolute())
        with pytest.raises(watch.NameTaken, match="spare"):
            await first.look()
        await spare.look()


@pytest.mark.parametrize(("size", "holders"), [(10**6, {*OLD}), (10**9, {*OLD, "x"})])
def test_every_member_of_a_large_job_can_restart_from_its_own_disk(story, size, holders):
    @story
    async def _(tier):
        await tier.start(*OLD, "x", "y")
        tier.save(1, OLD)
        files = store_of(Path("a"), "1").read(reference := tier.kept[0].reference)
        tier.nodes["x"].copies._remember(reference, lambda: files)  # and y was no member
        for node in tier.nodes.values():
            node.copies.room.checkpoint_bytes = size
        await tier.round()
        assert tier.copies() == [holders]


@pytest.mark.parametrize("final", [None, ENDED])
def test_disks_may_be_replaced_in_turn(story, final):
    @story
    async def _(tier):
        await tier.start(*OLD)
        tier.save(6, OLD, final=final)
        for name in OLD:
            tier.stop(name)
            shutil.rmtree(f"{name}/checkpoints")
            await tier.start(name)
            assert "Copies are short: checkpoint 6 needs 3" in await tier.notice()
            await tier.round()
        assert tier.copies() == [{*OLD}] * 6 and not await tier.notice()


def test_a_lost_holders_copies_go_to_one_other_server_each(story):
    @story
    async def _(tier):
        await tier.start(*OLD, *NEW)
        tier.save(6, OLD)
        await tier.round()
        assert tier.copies() == [{*OLD}] * 6
        tier.stop("a")
        await tier.round()
        await tier.round()
        assert [len(each) for each in tier.copies()] == [3] * 6


def on_download(monkeypatch, action):
    real = peers.download

    async def download(address, *given):
        await action(address)
        return await real(address, *given)

    monkeypatch.setattr(peers, "download", download)


def test_the_copies_of_an_ending_come_from_all_their_holders(story, monkeypatch):
    monkeypatch.setattr(upkeep, "random", Random(0))
    on_download(monkeypatch, asked := AsyncMock())

    @story
    async def _(tier):
        await tier.start(*OLD, "x")
        tier.save(12, OLD, final=ENDED)
        await tier.round()
        assert tier.copies() == [{*OLD, "x"}] * 12
        assert len({each.args for each in asked.call_args_list}) == len(OLD)


def test_a_job_that_goes_on_is_spared_the_rest_of_its_endings_copies(story, monkeypatch):
    @story
    async def _(tier):
        async def resume(_):
            tier.commit()
            await tier.look()

        await tier.start(*OLD, "x")
        tier.save(3, OLD, final=ENDED)
        on_download(monkeypatch, resume)
        await tier.round()
        await tier.round()
        assert tier.copies() == [{*OLD}, {*OLD}, {*OLD, "x"}]


def test_a_full_disk_does_not_keep_its_turn(story):
    @story
    async def _(tier):
        await tier.start("a", "b", *NEW)
        for name in "xy":
            Path(name, "checkpoints").touch()
        tier.save(6, OLD[:2])
        for _ in NEW:
            await tier.round()
        assert tier.copies() == [{"a", "b", "z"}] * 6


def test_copies_that_are_not_kept_make_room_even_after_the_end(story, monkeypatch):
    @story
    async def _(tier):
        tier.save(1, "ax")
        await tier.start("a", "x")
        store, tier.kept = tier.nodes["x"].copies.store, [tier.write(9, "a")]
        tier.commit(final=ENDED)

        def write(*copy, real=store.write_verified):
            if store.names():
                raise OSError("No space left on device")
            real(*copy)

        monkeypatch.setattr(store, "write_verified", write)
        monkeypatch.setattr(upkeep, "LEAST_ROUND_SECONDS", 0)
        await tier.round()
        await tier.round()
        assert tier.copies() == [{"a", "x"}]


def test_a_damaged_copy_of_any_kept_checkpoint_is_replaced(story):
    @story
    async def _(tier):
        await tier.start(*OLD)
        tier.save(8, OLD)
        await tier.look()
        for name in OLD:
            tier.damage(name, tier.kept[2])
            await tier.nodes[name].upkeep.scrub()
            assert "checkpoint 3 needs 3" in await tier.notice()
            await tier.round()
        assert tier.copies() == [{*OLD}] * 8


def test_a_server_finds_and_replaces_a_damaged_copy_by_itself(story):
    @story
    async def _(tier):
        await tier.start("a", "b")
        tier.save(1, "ab")
        await tier.look()
        tier.damage("a", tier.kept[0])
        running = asyncio.create_task(tier.nodes["a"].upkeep.run())
        while tier.copies() != [{"a", "b"}]:
            assert not running.done()
            await asyncio.sleep(0.05)
        running.cancel()


def test_now_does_not_wait_for_another_revocation(story):
    @story
    async def _(tier):
        await tier.start("a")
        with locked(CLUSTER / "cluster.json"):
            assert await tier.run("revoke cluster a --now") == 0


def test_a_disk_that_cannot_be_read_may_still_have_the_only_copy(story):
    @story
    async def _(tier):
        await tier.start("a", "x")
        tier.save(1, "a")
        Path("a/checkpoints").rename("unmounted")
        assert await tier.run("revoke cluster a") == 2


def test_any_server_that_is_left_up_serves_the_model(story):
    @story
    async def _(tier):
        await tier.start(*OLD, "x")
        tier.save(2, OLD, final=ENDED)
        assert "yet to reach x" in await tier.notice()
        await tier.round()
        tier.stop(*OLD)
        assert (await requests.ask_weights(tier.office(), 2**20)).payload == b"2"


def test_an_earlier_jobs_checkpoints_are_looked_after_too(story):
    @story
    async def _(tier):
        await tier.start("a")
        tier.save(2, ["a"], final=ENDED)
        tier.stop("a")
        submit(tier.cluster.shared, JOB, model="m")
        await tier.start("a", "x")
        await tier.round()
        assert tier.copies() == [{"a", "x"}] * 2


def test_revoking_every_holder_moves_their_copies_first(story):
    @story
    async def _(tier):
        await tier.start(*OLD, *NEW)
        tier.save(4, OLD)
        await tier.look()
        tier.damage("b", tier.kept[0]), tier.damage("c", tier.kept[0])
        assert await asyncio.gather(*(tier.run(f"revoke cluster {x}") for x in OLD)) == [0] * 3
        tier.stop(*OLD)
        assert tier.copies() == [{*NEW}] * 4


def test_inviting_a_server_anew_moves_its_copies_first(story):
    @story
    async def _(tier):
        await tier.start("a", "x")
        tier.save(2, ["a"])
        assert await tier.run(f"invite cluster a --replace --server {reserved_address()}") == 0
        assert tier.copies() == [{"a", "x"}] * 2


@pytest.mark.parametrize("down", ["a", "x"])
def test_the_last_copy_is_given_up_only_with_now(story, capsys, down):
    @story
    async def _(tier):
        await tier.start("a", "x")
        tier.save(1, ["a"])
        tier.stop(down)
        tier.commit(checkpoints=(replace(tier.kept[0], holders=()),))  # as after a recovery
        tier.cluster.shared.delete("seen/a")
        assert await tier.run("revoke cluster a") == 2
        assert "only good copy of checkpoint 1" in capsys.readouterr().err
        assert "a" in tier.cluster.roster.servers()
        assert await tier.run("revoke cluster a --now") == 0
        assert "a" not in tier.cluster.roster.servers()


def test_a_revoked_servers_copy_does_not_count_towards_a_commit(story):
    @story
    async def _(tier):
        await tier.start(*OLD)
        leader = tier.nodes["a"].watch
        await leader.take_commit()
        kept = tier.write(1, OLD)
        tier.cluster.revoke("c")
        with pytest.raises(watch.GenerationOver, match="revoked"):
            await leader.apply(saving(kept))


def test_status_finds_a_leader_that_trains_on_after_its_lease_has_lapsed(story):
    @story
    async def _(tier):
        await tier.start(*OLD)
        tier.save(1, OLD, leader="b")
        assert await asyncio.to_thread(read_status, CLUSTER) is None
        tier.nodes["b"].tier.notices.publish(Status(mode="async", version=7))
        status = await asyncio.to_thread(read_status, CLUSTER)
        assert status and status.version == 7


@pytest.mark.parametrize(("generation", "ends"), [(1, False), (2, True)])
def test_a_member_without_the_registry_is_told_of_a_later_generation(
    story, monkeypatch, generation, ends
):
    @story
    async def _(tier):
        await tier.start("a", "b")
        rider, told, tell = tier.nodes["a"], asyncio.Event(), peers.tell
        rider.tier.member = SimpleNamespace(generation=1)
        monkeypatch.setattr(rider.tier._rules, "end", end := Mock())
        tier.cluster.shared.release(ALIVE_LEASES + "a", rider.watch._place)
        commit = Commit(generation=generation, model="m")
        tier.cluster.registry.put(HEAD_KEY, msgspec.json.encode(commit))
        await (other := tier.nodes["b"].watch).look()
        other._witness.record = replace(await other.settled_record(), endpoints=("etcd",))

        async def telling(*arguments):
            await tell(*arguments)
            told.set()

        monkeypatch.setattr(absentees, "TELL_SECONDS", 0)
        monkeypatch.setattr(peers, "tell", telling)
        await first_of(absentees.keep_telling(other), told.wait())
        assert end.called == ends


def test_a_commit_that_the_registry_refuses_says_why(story, monkeypatch):
    @story
    async def _(tier):
        await tier.start("a")
        leader, notices = tier.nodes["a"].watch, []

        def swap(*_):
            notices.append(leader.unwritten)
            if len(notices) == 1:
                raise RegistryUnavailable("database space exceeded")
            return 1

        monkeypatch.setattr(leader.server.registry, "swap", swap)
        await leader.take_commit()
        await leader.apply(opening("a"))
        assert "Nothing is being saved" in notices[1] and "space exceeded" in notices[1]
        assert not leader.unwritten


def test_a_server_that_waits_for_a_recovery_prunes_nothing(story, monkeypatch):
    @story
    async def _(tier):
        await tier.start("a")
        older = tier.write(1, ["a"])
        tier.kept = [tier.write(9, ["a"])]
        tier.commit()
        await tier.look()
        node, store = tier.nodes["a"], store_of(Path("a"), "1")
        for obstacle in "the registry is lost", "":
            node.watch.obstacle = obstacle
            with monkeypatch.context() as patch, pytest.raises(StopAsyncIteration):
                patch.setattr(upkeep, "asyncio", SimpleNamespace(sleep=AsyncMock(side_effect=[0])))
                await node.upkeep._keep_pruning()
            assert store.has(older.reference) == bool(obstacle)


def test_copies_of_generations_that_are_over_are_pruned(story):
    @story
    async def _(tier):
        await tier.start("a")
        tier.save(1, ["a"], generation=4)
        *_, open_one = [tier.write(2, ["a"], generation) for generation in (1, 2, 3, 4)]
        node = tier.nodes["a"]
        await upkeep.prune(node.watch, node.copies)
        assert {*node.copies.store.references()} == {tier.kept[0].reference, open_one.reference}


def test_a_server_back_with_an_old_folder_prunes_only_once_it_has_something_newer(story):
    @story
    async def _(tier):
        tier.save(1, ["a"])
        await tier.start("a")
        node, old = tier.nodes["a"], tier.kept.pop()
        for holders in [], ["a"]:
            tier.kept = [tier.write(9, holders)]
            tier.commit(generation=2)
            await upkeep.prune(node.watch, node.copies)
            assert node.copies.store.has(old.reference) == (not holders)


def test_pruning_is_over_before_an_ending_and_does_not_go_on_after_it(story):
    @story
    async def _(tier):
        await tier.start(*OLD)
        tier.save(3, OLD)
        del tier.kept[0]
        tier.commit()
        await upkeep.prune_everywhere(tier.nodes["a"].watch, tier.nodes["a"].copies)
        assert [len(each.copies.store.names()) for each in tier.nodes.values()] == [2] * 3
        late, node = tier.write(1, ["b"]), tier.nodes["b"]
        tier.commit(final=ENDED)
        await upkeep.prune(node.watch, node.copies)
        assert node.copies.store.has(late.reference)


def test_an_office_that_enrolled_after_the_backup_gets_in_on_its_certificate(story):
    @story
    async def _(tier):
        await tier.start("a")
        options = tier.office()
        await restored_without_the_enrolment(tier, options)
        assert (await requests.ask_settings(options)).job.model == JOB.model
        with pytest.raises(UserError, match="already used"):
            await requests.ask_settings(OfficeOptions(options.invite, Path("thief")))


def test_a_revoked_servers_signature_enrols_nobody(story):
    @story
    async def _(tier):
        await tier.start("a")
        options = tier.office()
        await restored_without_the_enrolment(tier, options)
        await tier.start("b")
        tier.cluster.revoke("a")
        dialler = await requests.open_dialler(options)
        with pytest.raises(UserError, match="did not enrol with this key"):
            await dialler.greet(tier.nodes["b"].watch.server.address)


async def restored_without_the_enrolment(tier, options):
    backup = tier.cluster.shared.scan("roster/")
    await requests.open_dialler(options)
    tier.stop("a")
    shutil.rmtree("a")
    for key, entry in backup.items():
        tier.cluster.shared.put(key, entry.value)
    await tier.start("a")


def test_a_folder_that_names_no_cluster_keeps_what_the_registry_does_not_list(story, caplog):
    @story
    async def _(tier):
        unknown = tier.write(1, ["a"])
        tier.kept = [tier.write(5, ["a"])]
        tier.commit()
        for _ in "first start", "second start":
            await tier.start("a")
            node = tier.nodes["a"]
            tier.save(1, ["a"])
            del tier.kept[0]
            tier.commit()
            await upkeep.prune(node.watch, node.copies)
            assert {*node.copies.store.references()} == {unknown.reference, tier.kept[0].reference}
            tier.stop("a")
        assert caplog.text.count("does not list checkpoints [1]") == 1


def test_a_folder_that_names_no_cluster_and_is_ahead_of_the_registry_is_refused(story):
    @story
    async def _(tier):
        tier.save(1, ["a"])
        tier.write(3, ["a"])
        with pytest.raises(UserError, match=r"checkpoint 3, which is newer.*splitlap recover"):
            await tier.start("a")


@pytest.mark.parametrize("before", [None, ENDED])
def test_a_server_that_is_cut_off_leaves_the_model_to_the_others(story, monkeypatch, before):
    @story
    async def _(tier):
        await tier.start("a")
        options = tier.office()
        await tier.start("b")
        await requests.ask_settings(options)
        tier.save(1, "ab", final=before)
        await tier.look()
        tier.cut_off("a", monkeypatch)
        tier.save(1, "b", final=ENDED)
        assert (await requests.ask_weights(options, 2**20)).checkpoint == 2


def test_a_server_that_is_cut_off_says_nothing_of_the_end_or_the_roster(story, monkeypatch):
    @story
    async def _(tier):
        tier.save(1, "a", final=ENDED)
        await tier.start("a")
        dialler = await requests.open_dialler(options := tier.office())
        await tier.look()
        tier.cut_off("a", monkeypatch)
        channel, _ = await dialler.greet(dialler.home)
        channel.send(m.Hello(0, None, (), "0" * 64, 1, 0, "0" * 64))
        with pytest.raises(ChannelClosed):
            await channel.receive(FROM_SERVER)

        monkeypatch.setattr(node_module, "CUT_OFF_SECONDS", 0)
        with pytest.raises(RegistryUnavailable):
            await tier.look()
        channel, settings = await dialler.greet(dialler.home)
        channel.close()
        assert (settings.is_current, settings.servers) == (False, [])
        with pytest.raises(UserError, match="cannot reach its registry"):
            await requests.ask_settings(options)


async def lead(tier, name, count, holders):
    """One generation, which saves `count` checkpoints and keeps only the newest."""
    leader = tier.nodes[name].watch
    await leader.take_commit()
    await leader.apply(opening(name))
    for _ in range(count):
        commit = leader.own_commit
        number = commit.next_checkpoint
        reference, files = seal(number, commit.generation, {WEIGHTS_FILE: name.encode()})
        for holder in holders:
            store_of(Path(holder), "1").write(reference, files)
        await leader.apply(saving(Kept(reference, holders)))
    await tier.look()
    return reference


@pytest.mark.parametrize("outdated", [True, False])
@pytest.mark.parametrize("generations", [1, 2])
def test_work_that_unaware_servers_saved_past_is_kept_and_reported(story, outdated, generations):
    @story
    async def _(tier):
        await tier.start("a", "x")
        await lead(tier, "a", 1, ("a", "x"))
        snapshot = tier.cluster.shared.get(HEAD_KEY).value
        tier.stop("x")
        work = await lead(tier, "a", 2, ("a",))
        tier.stop("a")
        if outdated:
            tier.cluster.shared.put(HEAD_KEY, snapshot)
        await tier.start("x")
        for _ in range(generations):
            await lead(tier, "x", 3, ("x",))
        for _ in "first start", "second start":
            await tier.start("a")
            await lead(tier, "x", 1, ("a", "x"))
            await upkeep.prune(tier.nodes["a"].watch, copies := tier.nodes["a"].copies)
            assert copies.store.has(work) == outdated
            assert ("up to number 3, are on a." in await tier.notice()) == outdated
            tier.stop("a")
        await tier.start("a")
        shutil.rmtree("a/checkpoints")
        assert "does not list" not in await tier.notice()


@pytest.mark.parametrize("outdated", [True, False])
def test_a_copy_is_kept_if_its_server_died_before_noting_the_commit(story, outdated):
    @story
    async def _(tier):
        await tier.start("a", "x")
        await lead(tier, "a", 1, ("a", "x"))
        snapshot = tier.cluster.shared.get(HEAD_KEY).value
        tier.stop("x")
        work = await lead(tier, "a", 1, ("x",))
        tier.stop("a")
        if outdated:
            tier.cluster.shared.put(HEAD_KEY, snapshot)
        await tier.start("x")
        await lead(tier, "x", 3, ("x",))
        await upkeep.prune(tier.nodes["x"].watch, copies := tier.nodes["x"].copies)
        assert copies.store.has(work) == outdated


def test_the_only_copy_of_unlisted_work_is_given_up_only_with_now(story, capsys):
    @story
    async def _(tier):
        stray = tier.write(1, "a")
        tier.kept = [tier.write(5, "a")]
        tier.commit()
        await tier.start("a", "x")
        assert await tier.run("revoke cluster a") == 2
        assert "does not list (1)" in capsys.readouterr().err
        shutil.rmtree(store_of(Path("a"), "1").path(stray.reference))
        assert await tier.run("revoke cluster a") == 0


def test_unlisted_work_holds_up_a_revocation_though_its_server_is_down(story, capsys):
    @story
    async def _(tier):
        tier.write(1, "a")
        tier.kept = [tier.write(5, "ax")]
        tier.commit()
        await tier.start("a", "x")
        await tier.nodes["a"].upkeep.note_strays()
        tier.nodes["a"].watch.server.sightings.write()
        tier.stop("a")
        assert await tier.run("revoke cluster a") == 2
        assert "does not list (1)" in capsys.readouterr().err


def test_a_revocation_passes_over_a_server_whose_writes_hang(story, monkeypatch):
    mended, sync = threading.Event(), os.fsync
    monkeypatch.setattr(health, "HUNG_SECONDS", 0.1)

    def hanging(file):
        if Path(f"/proc/self/fd/{file}").readlink().is_relative_to(Path("b").absolute()):
            mended.wait()
        sync(file)

    @story
    async def _(tier):
        await tier.start("a", "b", "c")
        tier.save(1, "a")
        await tier.look()
        monkeypatch.setattr(os, "fsync", hanging)
        trying = asyncio.create_task(tier.nodes["b"].health.run())
        try:
            assert await tier.run("revoke cluster a") == 0 and tier.copies() == [{"a", "c"}]
        finally:
            mended.set()
            trying.cancel()


def test_a_revocation_takes_no_lock_that_nfs_would_refuse(story, monkeypatch):
    def as_on_nfs(file, how, lock=fcntl.flock):
        if os.path.isfile(file) and not fcntl.fcntl(file, fcntl.F_GETFL) & os.O_ACCMODE:
            raise OSError(errno.EBADF, "Bad file descriptor")
        lock(file, how)

    @story
    async def _(tier):
        await tier.start("a", "b")
        monkeypatch.setattr(fcntl, "flock", as_on_nfs)
        assert await tier.run("revoke cluster a") == 0


@pytest.mark.parametrize(
    ("servers", "refused", "makes_way"),
    [("abc", "ab", True), ("abc", "abc", False), ("a", "a", False)],
)
def test_a_leader_that_cannot_commit_makes_way_only_if_another_could(
    story, monkeypatch, servers, refused, makes_way
):
    monkeypatch.setattr(watch, "INQUIRY_GAP_SECONDS", 0)
    asking = AsyncMock(side_effect=peers.none_can_write)
    monkeypatch.setattr(watch, "none_can_write", asking)

    @story
    async def _(tier):
        await tier.start(*servers)
        for name, call in itertools.product(refused, ["put", "swap"]):
            refusal = Mock(side_effect=RegistryUnavailable("database or disk is full"))
            monkeypatch.setattr(tier.nodes[name].watch.server.registry, call, refusal)
        leader = tier.nodes["a"]
        await leader.watch.take_commit()
        committing = asyncio.create_task(leader.watch.apply(opening("a")))
        while asking.await_count < 2:
            await asyncio.sleep(0.01)
        assert outage.Outage().cannot_commit(leader.tier._view(), math.inf) == makes_way
        committing.cancel()


@pytest.mark.parametrize("folder_too", [False, True])
def test_a_revocation_that_the_registry_refuses_still_shuts_the_office_out(
    story, monkeypatch, folder_too
):
    @story
    async def _(tier):
        await tier.start("a")
        office = (await requests.open_dialler(tier.office())).credentials.identity
        await tier.look()
        roster = tier.nodes["a"].watch.server.roster
        assert roster.vouches_for(office)
        with monkeypatch.context() as full:
            full.setattr(type(tier.cluster.shared), "swap", Mock(side_effect=RegistryUnavailable))
            if folder_too:
                full.setattr("splitlap.operator.cluster.write_file", Mock(side_effect=OSError))
            assert await tier.run("revoke cluster office") == 2
            assert not roster.vouches_for(office) and roster.objection(office)
            with pytest.raises(RegistryUnavailable):
                await tier.look()
        await tier.look()
        assert tier.cluster.roster.read().members["office"].state == "revoked"


def test_a_refused_revocation_that_no_server_kept_is_stored_by_the_next_command(story, monkeypatch):
    @story
    async def _(tier):
        await tier.start("a")
        tier.office()
        tier.stop("a")
        with monkeypatch.context() as full:
            full.setattr(type(tier.cluster.shared), "swap", Mock(side_effect=RegistryUnavailable))
            full.setattr("splitlap.operator.cluster._pause", Mock(side_effect=KeyboardInterrupt))
            assert await tier.run("revoke cluster office") == 130
            assert tier.cluster.refresh().members["office"].state == "active"
        await tier.run("status cluster")
        assert tier.cluster.roster.read().members["office"].is_signed_off
        tier.cluster.invite_client("office", Path("again.invite"))
        assert tier.cluster.refresh().members["office"].state == "active"


def test_a_server_that_starts_after_a_refused_revocation_shuts_the_office_out(story, monkeypatch):
    @story
    async def _(tier):
        await tier.start("a")
        office = (await requests.open_dialler(tier.office())).credentials.identity
        tier.stop("a")
        with monkeypatch.context() as full:
            full.setattr(type(tier.cluster.shared), "swap", Mock(side_effect=RegistryUnavailable))
            monkeypatch.setattr("splitlap.operator.cluster._pause", full.undo)  # it is mended
            assert await tier.run("revoke cluster office") == 0
        await tier.start("a")
        await tier.look()
        if tier.nodes["a"].watch.server.roster.vouches_for(office):
            pytest.fail("the revoked office is let in")


@pytest.mark.parametrize("source", ["its folder", "another server"])
def test_a_refused_revocation_outlasts_a_servers_restart(story, monkeypatch, source):
    @story
    async def _(tier):
        await tier.start("b", "a")
        office = (await requests.open_dialler(tier.office())).credentials.identity
        await tier.look()
        with monkeypatch.context() as full:
            full.setattr(type(tier.cluster.shared), "swap", Mock(side_effect=RegistryUnavailable))
            assert await tier.run("revoke cluster office") == 2
        tier.stop("a")
        if source == "its folder":
            tier.stop("b")
        else:
            shutil.rmtree("a")
            del tier.nodes["b"]  # it still answers, but does not look, and so stores nothing
        await tier.start("a")
        assert not tier.nodes["a"].watch.server.roster.vouches_for(office)
        assert tier.cluster.roster.read().members["office"].is_signed_off


def test_a_server_that_died_with_the_registry_is_dead_after_the_recovery(story):
    @story
    async def _(tier):
        await tier.start("a", "b")
        tier.save(1, "ab")
        await tier.look()
        tier.stop("a")
        tier.stop("b")
        for key in tier.cluster.shared.scan(""):
            tier.cluster.shared.delete(key)
        for lease in tier.cluster.shared.holders("").items():
            tier.cluster.shared.release(*lease)
        assert await tier.run("recover cluster --from a b") == 0
        tier.cluster.invite_server("c", reserved_address(), Path("c.invite"))
        status = await asyncio.to_thread(with_fleet, Path("cluster"), None, None)
        assert [each.state for each in status.servers] == ["dead", "dead", "invited"]


def test_going_back_gives_up_nothing_else_that_a_running_server_has(story):
    @story
    async def _(tier):
        await tier.start("a")
        tier.save(3, "a")
        await tier.look()
        shutil.copytree("a", "copied")
        shutil.rmtree(store_of(Path("copied"), "1").path(tier.kept[0].reference))
        write_copy(Path("copied"), replace(read_copy(Path("a")), commit=Commit()))
        assert await tier.run("recover cluster --from copied --checkpoint 2") == 0
        assert read_commit(tier.cluster.shared)[0].checkpoints == (*tier.kept[:2],)


class Training:
    """Stands in for a server's part in a generation."""

    job, generation = JOB, 2

    async def serve(self, channel, hello):
        channel.send(m.Redirect("taken on"))
        await channel.receive(FROM_SERVER)


HELLO = m.Hello(0, (1, 5), (), "0" * 64, 1, 0, "0" * 64)


def test_a_server_that_nobody_can_tell_of_a_revocation_serves_no_office(story, monkeypatch):
    @story
    async def _(tier):
        await tier.start("a")
        dialler, node = await requests.open_dialler(tier.office()), tier.nodes["a"]
        node.gathering.over.set()
        node.tier.member = Training()

        async def take_on():
            channel, _ = await dialler.greet(dialler.home)
            channel.send(replace(HELLO, generation=2))
            await channel.receive(FROM_SERVER)
            return channel

        channel = await take_on()
        tier.cut_off("a", monkeypatch)
        tier.cluster.revoke("office")
        node.watch.seen_at -= outage.REGISTRY_SILENCE_SECONDS
        with pytest.raises(ChannelClosed, match="cannot reach its registry"):
            await first_of(node.keep_looking(), channel.receive(FROM_SERVER))
        with pytest.raises(ChannelClosed, match="cannot reach its registry"):
            await take_on()


def test_a_server_that_is_cut_off_hears_of_a_revocation_from_the_others(story, monkeypatch):
    @story
    async def _(tier):
        await tier.start("a")
        dialler = await requests.open_dialler(tier.office())
        await tier.start("b")
        node, asked = tier.nodes["a"], asyncio.Event()
        node.gathering.over.set()
        node.tier.member = Training()
        channel, _ = await dialler.greet(dialler.home)
        channel.send(HELLO)
        await channel.receive(FROM_SERVER)
        tier.cut_off("a", monkeypatch)
        tier.cluster.revoke("office")
        await tier.nodes["b"].watch.look()

        def doubt(members, real=node.watch.server.roster.doubt):
            asked.set()
            return real(members)

        monkeypatch.setattr(node.watch.server.roster, "doubt", doubt)
        with closing(channel):
            await first_of(node.keep_looking(), asked.wait())
            assert all(each.closed for each in node._channels)
        with pytest.raises(ChannelClosed):
            await dialler.greet(dialler.home)


@pytest.mark.parametrize("command", ["revoke cluster office", "invite cluster office --replace"])
def test_the_operator_tells_a_server_that_is_cut_off(story, monkeypatch, command):
    @story
    async def _(tier):
        await tier.start("a")
        dialler = await requests.open_dialler(tier.office())
        await tier.look()
        channel, _ = await dialler.greet(dialler.home)
        tier.cut_off("a", monkeypatch)
        with closing(channel):
            assert await tier.run(command) == 0
            assert all(x.closed for x in tier.nodes["a"]._channels if x.peer.role == "client")
        with pytest.raises(ChannelClosed):
            await dialler.greet(dialler.home)


@pytest.mark.parametrize(
    "command",
    ["revoke cluster office", "invite cluster office --replace", "revoke cluster c --now"],
)
@pytest.mark.parametrize(("is_silent", "is_running"), [(True, True), (True, False), (False, True)])
def test_the_operator_outwaits_a_server_that_cannot_be_told(
    story, monkeypatch, command, is_silent, is_running
):
    slept = []
    monkeypatch.setattr(holdings, "time", SimpleNamespace(monotonic=lambda: 0, sleep=slept.append))

    @story
    async def _(tier):
        await tier.start(*"abc")
        tier.office()
        tier.save(1, "abc", running=is_running)
        if is_silent:
            tier.stop("b")
        assert await tier.run(command) == 0
        assert (sum(slept) > REGISTRY_SILENCE_SECONDS) == (is_silent and is_running)


@pytest.mark.parametrize(
    "command",
    ["revoke cluster a --now", "invite cluster a --replace --server {}"],
)
def test_a_server_with_its_own_copy_of_the_registry_is_told_of_its_revocation(story, command):
    @story
    async def _(tier):
        await tier.start("a")
        node = tier.nodes["a"]
        copy = open_registry(RegistrySettings(path="copy.sqlite"))
        for key, entry in tier.cluster.shared.scan("").items():
            copy.put(key, entry.value)
        node.watch.server.roster._registry = copy
        identity = node.watch.server.credentials.identity
        forged = Revocation.signed(node.watch.server.credentials.authority, identity.serial, "")
        claim = replace(node.watch.roster.members["a"], revocations=(forged,))
        node.watch.hear("another's serial", peers.TellKnown([claim], ()))
        await node.watch.look()
        assert node.watch.roster.allows(identity)
        assert await tier.run(command.format(reserved_address())) == 0
        await node.watch.look()
        assert not node.watch.roster.allows(identity)
        assert (await node.watch.settled_record()).members["a"].state == "revoked"


def test_a_server_with_no_room_for_a_jobs_model_stays_up_and_says_so(story, monkeypatch):
    Path("adapter").mkdir()
    for name in ADAPTER_FILES:
        Path("adapter", name).write_text("any")
    digest = adapter_digest(Path("adapter"))

    @story
    async def _(tier):
        await tier.start("a", "b")
        assert await tier.nodes["b"]._supplies._find(digest, Path("adapter"))
        (obstacle := Path("a/files")).touch()
        server, told = tier.nodes["a"].watch.server, []

        def hold(key, *more, real=server.registry.hold):
            if key.startswith(WANTS_LEASES) and not told:  # after its first try
                server.sightings.write()
                members, seen = server.roster.read().members, read_sightings(server.registry)
                told.append(joined(ENDED, members, seen, {"a"}, 0).servers[0].why)
                obstacle.unlink()
            return real(key, *more)

        monkeypatch.setattr(server.registry, "hold", hold)
        await tier.nodes["a"]._supplies._ask_around(digest, "adapter")
        assert adapter_digest(Path("a/files", digest)) == digest and "cannot write" in told[0]


@pytest.mark.parametrize(("last", "is_taken"), [(0, False), (1, True), (2, True), (3, False)])
def test_a_cut_off_member_takes_no_office_that_may_have_saved_since(story, last, is_taken):
    """`last` is the generation that the office was in. A new process does not know, and says 0."""

    @story
    async def _(tier):
        await tier.start("a")
        dialler, node = await requests.open_dialler(tier.office()), tier.nodes["a"]
        node.gathering.over.set()
        node.tier.member = Training()
        node.watch.seen_at -= 2 * node_module.CUT_OFF_SECONDS
        channel, _ = await dialler.greet(dialler.home)
        channel.send(replace(HELLO, generation=last))
        with closing(channel), ExitStack() if is_taken else pytest.raises(ChannelClosed):
            assert await channel.receive(FROM_SERVER) == m.Redirect("taken on")


@pytest.mark.parametrize("recovers", [True, False])
def test_an_office_that_was_greeted_before_a_recovery_is_greeted_again(story, recovers):
    """The recovery may use its block's id again, and only a greeting makes it forget that block."""

    @story
    async def _(tier):
        await tier.start("a")
        dialler = await requests.open_dialler(tier.office())
        tier.nodes["a"].gathering.over.set()
        channel, before = await dialler.greet(dialler.home)
        if recovers:
            await asyncio.to_thread(recover, tier.cluster, [Path("a")])
        await tier.look()
        tier.nodes["a"].tier.member = Training()
        channel.send(HELLO)
        with closing(channel), pytest.raises(ChannelClosed) if recovers else ExitStack():
            await channel.receive(FROM_SERVER)
        channel, after = await dialler.greet(dialler.home)
        channel.close()
        assert (lasting(after) != lasting(before)) == recovers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing that is left records it")
@pytest.mark.parametrize("lost", ["enrolment", "revocation"])
def test_an_invite_stays_ended_when_every_copy_of_the_roster_is_older(story, lost):
    @story
    async def _(tier):
        await tier.start("a")
        options = tier.office()
        backup = tier.cluster.shared.scan("roster/")
        if lost == "enrolment":
            await requests.open_dialler(options)
        else:
            tier.cluster.revoke("office")
        tier.stop("a")
        shutil.rmtree("a")
        for key, entry in backup.items():
            tier.cluster.shared.put(key, entry.value)
        await tier.start("a")
        with suppress(UserError):
            await requests.ask_settings(OfficeOptions(options.invite, Path("another")))
            raise AssertionError("the invite worked")


@pytest.mark.parametrize("outdated", [True, False])
def test_an_office_starts_afresh_if_a_generations_number_is_used_again(story, outdated):
    @story
    async def _(tier):
        office = Mock(_mark=(), is_astray=False, core=Mock(generation=1))
        office.learner.snapshot.manifest.is_overtaken.return_value = False
        snapshot = tier.cluster.shared.get(HEAD_KEY).value
        for name in "ax":
            await tier.start(name)
            leader, engine = tier.nodes[name].watch, Mock(fingerprint="m")
            engine.shape.width = engine.shape.client.size = 1
            await leader.take_commit()
            begin = await open_generation(
                JOB, Mock(job=JOB, record=Record()), [name], leader, engine
            )
            member = Mock(_channels={0: Mock()}, _marks=begin.marks, _lacking_start=())
            given = m.Welcome(begin.generation, 1, 0, None, Account("", 1))
            Member._to_office(member, ToClient(0, given))
            welcome = member._channels[0].send.call_args.args[0]
            channel = Mock(receive=AsyncMock(side_effect=[welcome, ChannelClosed("")]))
            office._take_welcome = partial(Office._take_welcome, office)
            with suppress(ChannelClosed):
                await Office._listen(office, channel)
            tier.stop(name)
            if outdated:
                tier.cluster.shared.put(HEAD_KEY, snapshot)
        assert (begin.generation, office.is_astray) == ((1, True) if outdated else (2, False))


def test_the_only_server_saves_its_work_before_its_invite_is_replaced(story):
    @story
    async def _(tier):
        await tier.start("a")
        node, was_member = tier.nodes["a"], []
        server = node.watch.server

        async def leave():
            was_member.append(server.roster.read().allows(server.credentials.identity))

        node.tier.leave = leave
        assert await tier.run(f"invite cluster a --replace --server {server.address}") == 0
        assert was_member == [True]


@pytest.mark.parametrize("failure", [RegistryFull, RegistryUnavailable])
def test_the_rules_are_told_while_a_commit_waits_for_room(story, monkeypatch, failure):
    @story
    async def _(tier):
        await tier.start("a")
        node, seen = tier.nodes["a"], []

        def change(command, real=node.watch._change):
            seen.append(node.tier._view().is_full)
            if len(seen) == 1:
                raise failure("no")
            return real(command)

        monkeypatch.setattr(node.watch, "_change", change)
        await node.watch.take_commit()
        await node.watch.apply(opening("a"))
        assert [*seen, node.tier._view().is_full] == [False, failure is RegistryFull, False]
