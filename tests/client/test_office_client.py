"""An office against scripted servers, which have real credentials and a real roster."""

import asyncio
import errno
import logging
import math
from contextlib import asynccontextmanager
from dataclasses import replace
from time import mktime, monotonic, sleep
from unittest.mock import Mock

import msgspec
import pytest
import torch

from splitlap.client import commentary, dialler, learner, node, requests
from splitlap.client.hours import Hours
from splitlap.errors import UserError
from splitlap.learning.model import describe
from splitlap.learning.model_files import fingerprint
from splitlap.protocol import messages as m
from splitlap.protocol.leader.directory import SUPERSEDED
from splitlap.protocol.ledger import Account
from splitlap.records.snapshot import SNAPSHOT, Snapshot
from splitlap.server.enrol import open_server, serve
from splitlap.wire import connect, credentials, probe
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.codec import Codec
from splitlap.wire.sockets import ENVIRONMENT_PROXY, split_address

FROM_CLIENT = msgspec.msgpack.Decoder(m.FromClient)


@asynccontextmanager
async def servers(site, script, addresses=()):
    """`script(channel, request)` answers each connection's first request."""
    settings = m.Settings(site.job, fingerprint(site.options.model), [*site.addresses, *addresses])

    async def handle(channel):
        channel.send(settings)
        while isinstance(request := await probe.after_probes(channel, FROM_CLIENT), m.Arrive):
            pass
        if not isinstance(request, m.Probe):
            await script(channel, request)

    listeners = [
        await serve(open_server(site.folder / f"server-{n}.invite"), *where, handle, lambda _: 30)
        for n, where in enumerate(map(split_address, site.addresses))
    ]
    try:
        async with asyncio.timeout(60):
            yield
    finally:
        for listener in listeners:
            listener.close()


def in_turn(*answers):
    """One list of messages for each connection."""
    waiting = list(answers)

    async def script(channel, request):
        answer = waiting.pop(0)
        for message in answer(request) if callable(answer) else answer:
            channel.send(message)
        if callable(answer):
            await asyncio.Event().wait()

    return script


def with_servers(site, script, work, **more):
    async def both():
        async with servers(site, script, **more):
            return await work()

    return asyncio.run(both())


def welcome(site, hello, value):
    shape = describe(site.options.model, site.job)
    block = Codec(site.job, shape.width).encode_block(torch.full((shape.client.size,), value))
    return [
        m.Welcome(1, 1, 0, None, Account(hello.digest, hello.per_epoch)),
        m.Block((0, 0), block, True, True),
    ]


@pytest.fixture(autouse=True)
def _hear_everything(caplog, monkeypatch):
    caplog.set_level(logging.INFO, "splitlap")
    monkeypatch.setattr(node, "BAD_PAYLOAD_SECONDS", 0)
    monkeypatch.setattr("splitlap.client.session.LOAD_SECONDS", 0.01)


def test_fetch_tries_the_next_server_when_one_has_no_copy(site):
    script = in_turn([], [m.Weights(7, b"weights")])
    weights = with_servers(site, script, lambda: requests.ask_weights(site.options, 1000))
    assert weights == m.Weights(7, b"weights")


def test_fetch_names_every_server_when_none_can_help(site):
    script = in_turn([], [m.Weights(7, bytes(2000))])
    with pytest.raises(UserError, match="larger than the limit") as raised:
        with_servers(site, script, lambda: requests.ask_weights(site.options, 1000))
    assert all(address in str(raised.value) for address in site.addresses)


@pytest.mark.parametrize("enrolled", [False, True])
def test_an_office_names_the_release_that_it_needs_and_waits(site, caplog, monkeypatch, enrolled):
    needed, real = site.options.folder / "needed-release", connect._require_our_version

    def until_it_has_asked(headers, peer):
        if not needed.exists() and (peer.role == "client" or not enrolled):
            headers["Splitlap-Version"] = "0"
        real(headers, peer)

    monkeypatch.setattr(connect, "_require_our_version", until_it_has_asked)
    monkeypatch.setattr(dialler, "UPGRADE_SECONDS", 0)

    async def call():
        (await (await dialler.Dialler.open(site.options)).connect())[0].close()

    with_servers(site, in_turn(), call)
    assert f"The servers run release {connect.RELEASE}" in caplog.text
    assert not needed.exists()


def test_a_server_that_is_cut_off_does_not_take_an_office_back_to_an_old_job(site, monkeypatch):
    real, greetings = dialler.Dialler.greet, iter([False, True, False, True])

    async def greet(self, address):
        channel, settings = await real(self, address)
        change = {"id": "2-abcdef"} if next(greetings) else {"is_current": False}
        return channel, msgspec.structs.replace(settings, **change)

    monkeypatch.setattr(dialler.Dialler, "greet", greet)
    script = in_turn([], [m.Ended("limit")])
    assert with_servers(site, script, lambda: node.run_client(site.options)) == "limit"


@pytest.mark.parametrize("waits_for", ["its hours", "the next job"])
def test_the_text_is_that_of_the_first_start(site, monkeypatch, caplog, waits_for):
    real, stay, late = node._connect, waits_for == "the next job", site.options.data / "late.txt"

    async def connect_later(dialler, *more):
        channel, settings = await real(dialler, *more)
        if not late.exists():
            if dialler.options.early:
                await asyncio.to_thread(dialler.options.early.take)
            late.write_text("Filed while the office was waiting.")
            settings = msgspec.structs.replace(settings, ending="complete" if stay else None)
        return channel, settings

    monkeypatch.setattr(node, "_connect", connect_later)
    monkeypatch.setattr(node, "WAIT_SECONDS", 0)
    options = replace(site.options, stay=stay)
    monkeypatch.setattr(node.Office, "session", Mock(side_effect=ZeroDivisionError))
    with pytest.raises(ZeroDivisionError):
        with_servers(site, in_turn([]), lambda: node.run_client(options))
    assert ("late.txt" in Snapshot.load(options.folder).report.read) == stay
    assert ("1 file added (late.txt)" in caplog.text) != stay


@pytest.mark.parametrize("next_job", [False, True])
def test_a_reread_after_the_end_is_of_the_folder_at_its_start(site, monkeypatch, next_job):
    real, data, seen = node._connect, site.options.data, []

    async def connect_later(dialler, *more):
        channel, settings = await real(dialler, *more)
        if (data / "late.txt").exists():
            return channel, msgspec.structs.replace(settings, id="2") if next_job else settings
        await asyncio.to_thread(dialler.options.early.take)
        (data / "late.txt").write_text("Filed while the office was waiting.")
        return channel, msgspec.structs.replace(settings, ending="complete")

    def session(office, channel):
        seen.extend(office.learner.snapshot.report.read)
        raise ZeroDivisionError

    monkeypatch.setattr(node, "_connect", connect_later)
    monkeypatch.setattr(node, "WAIT_SECONDS", 0)
    monkeypatch.setattr(node.Office, "session", session)
    options = replace(site.options, stay=True, reread="changes")
    with pytest.raises(ZeroDivisionError):
        with_servers(site, in_turn([]), lambda: node.run_client(options))
    assert seen and ("late.txt" in seen) == next_job


def test_a_second_copy_that_stays_does_not_push_out_the_first_again(site):
    script, options = in_turn([m.Refused(SUPERSEDED)]), replace(site.options, stay=True)
    with pytest.raises(UserError, match="Run only one"):
        with_servers(site, script, lambda: node.run_client(options))


def test_an_office_that_stays_does_not_join_again_the_job_that_has_just_ended(site, caplog):
    async def until_it_waits():
        office = asyncio.create_task(node.run_client(replace(site.options, stay=True)))
        while "Waiting for the next" not in caplog.text:
            await asyncio.sleep(0.01)
        office.cancel()

    with_servers(site, in_turn([m.Ended("complete")]), until_it_waits)  # these never say so again
    assert caplog.text.count("Joining job") == 1


@pytest.mark.parametrize(
    ("error", "kind"),
    [(OSError(errno.ENOSPC, "full"), "disk"), (MemoryError(), "memory"), (KeyError("x"), "other")],
)
def test_an_office_reports_only_the_kind_of_what_stopped_it(site, monkeypatch, error, kind):
    heard = []

    async def script(channel, request):
        heard.append(request)

    monkeypatch.setattr(node, "prepare", Mock(side_effect=error))
    # A full disk is waited out, so the first pause ends the test.
    monkeypatch.setattr(node, "pauses", lambda: iter(Mock(side_effect=error), None))
    with pytest.raises(type(error)):
        with_servers(site, script, lambda: node.run_client(site.options))
    assert heard == [m.Trouble(kind)]


def test_a_bad_payload_is_named_and_the_office_starts_afresh(site, caplog):
    hellos = []

    def bad(hello):
        hellos.append(hello)
        return welcome(site, hello, math.nan)

    def ended(hello):
        hellos.append(hello)
        return [m.Ended("limit")]

    assert with_servers(site, in_turn(bad, ended), lambda: node.run_client(site.options)) == "limit"
    assert "sent something unusable" in caplog.text
    # It is the same process, but does not claim to hold the block that it could not read.
    timed = hellos[1].compute_seconds
    assert hellos[1] == msgspec.structs.replace(hellos[0], incarnation=1, compute_seconds=timed)


def test_a_resume_makes_no_second_reread_and_no_new_process(site, monkeypatch):
    real, hellos = node._connect, []

    async def connect_again(dialler, *more):
        channel, settings = await real(dialler, *more)
        return channel, msgspec.structs.replace(settings, resumed_at=len(hellos))

    async def script(channel, hello):
        hellos.append(hello)
        (site.options.data / "late.txt").write_text("Filed after the reread.")
        channel.send(m.Welcome(1, 7, 0, None, Account(hello.digest, hello.per_epoch)))
        channel.send(m.Ended("stopped" if len(hellos) == 1 else "limit"))
        await asyncio.Event().wait()

    monkeypatch.setattr(node, "_connect", connect_again)
    with_servers(site, script, lambda: node.run_client(replace(site.options, reread="changes")))
    assert "late.txt" not in Snapshot.load(site.options.folder).report.read
    assert [(each.incarnation, each.may_reread) for each in hellos] == [(0, True), (7, False)]


@pytest.mark.parametrize("was_accepted", [False, True])
def test_a_refusal_costs_only_a_snapshot_that_was_never_accepted(site, was_accepted):
    afresh = [lambda hello: welcome(site, hello, math.nan)] * was_accepted  # as after a `resume`
    script = in_turn(*afresh, [m.Refused("no.")])
    with pytest.raises(UserError, match="no"):
        with_servers(site, script, lambda: node.run_client(site.options))
    assert (site.options.folder / SNAPSHOT).exists() == was_accepted


def test_a_refusal_costs_the_snapshot_that_replaced_a_damaged_one(site):
    (snapshot := site.options.folder / SNAPSHOT).parent.mkdir(parents=True)
    snapshot.write_bytes(b"damaged")
    with pytest.raises(UserError, match="no"):
        with_servers(site, in_turn([m.Refused("no.")]), lambda: node.run_client(site.options))
    assert not snapshot.exists()


def test_text_that_a_reread_erased_is_not_called_learnt(caplog):
    caplog.set_level("INFO")
    commentary.Commentary().progress(9, 9, 0.5, was_reread=True)
    assert "waits for the next job" in caplog.text and "is learnt" not in caplog.text


def test_an_office_that_is_stuck_in_a_step_asks_for_no_more(site, caplog, monkeypatch):
    def stuck(*_):
        while "stuck in a step" not in caplog.text and len(said) < 2:
            sleep(0.01)

    async def script(channel, hello):
        answer = [m.Ended("limit")] if hello.incarnation else welcome(site, hello, 0)
        said.append("stuck in a step" in caplog.text)
        for message in answer:
            channel.send(message)

    said = []
    monkeypatch.setattr("splitlap.client.session.STUCK_SECONDS", 0.05)
    monkeypatch.setattr(learner.Learner, "carry_out", stuck)
    assert with_servers(site, script, lambda: node.run_client(site.options)) == "limit"
    assert said == [False, True]


def test_an_office_says_how_long_it_computes_and_counts_a_step_that_was_slow(site, monkeypatch):
    """Or a slow box would be cut off as hung before its first result, on every connection."""

    def slow(*_):
        ahead[0] += 1000

    async def script(channel, hello):
        said.append(hello.compute_seconds)
        if hello.incarnation:
            channel.send(m.Ended("limit"))
            return await asyncio.Event().wait()
        for message in (*welcome(site, hello, 0)[:2], m.Redirect(site.addresses[0])):
            channel.send(message)
        await asyncio.Event().wait()

    said, ahead = [], [0]
    monkeypatch.setattr(learner, "time", Mock(monotonic=lambda: monotonic() + ahead[0]))
    monkeypatch.setattr(learner.Learner, "_carry_out", slow)
    assert with_servers(site, script, lambda: node.run_client(site.options)) == "limit"
    assert 0 < said[0] < 1000 <= said[1]


def test_the_certificate_is_renewed_during_a_long_connection(site, monkeypatch):
    monkeypatch.setattr(dialler, "RENEWAL_SECONDS", 0.01)
    kept = site.options.folder / "credentials.json"

    async def script(channel, hello):
        before = kept.read_bytes()
        monkeypatch.setattr(credentials.Credentials, "due", True)
        while kept.read_bytes() == before:
            await asyncio.sleep(0.01)
        channel.send(m.Ended("complete"))

    assert with_servers(site, script, lambda: node.run_client(site.options)) == "complete"


def test_a_malformed_message_is_named(site, caplog):
    script = in_turn([m.Echo(b"", 0)], [m.Ended("complete")])
    assert with_servers(site, script, lambda: node.run_client(site.options)) == "complete"
    assert "a malformed message" in caplog.text


def test_a_refusal_cannot_steer_the_terminal(site):
    with pytest.raises(UserError, match=r"no\\x1b\[2J"):
        with_servers(site, in_turn([m.Refused("no\x1b[2J")]), lambda: node.run_client(site.options))


def test_the_office_hangs_up_when_its_hours_end_and_returns_when_they_begin(
    site, caplog, monkeypatch
):
    working = [True]
    monkeypatch.setattr(Hours, "are_now", lambda _: working[0])
    monkeypatch.setattr(Hours, "next_start", lambda *_: mktime((2027, 1, 8, 19, 0, 0, 0, 0, -1)))

    async def script(channel, hello):
        assert working[0]
        if "Waiting until" in caplog.text:
            channel.send(m.Ended("complete"))
            return
        for message in welcome(site, hello, 0.0):
            channel.send(message)
        working[0] = False
        with pytest.raises(ChannelClosed):
            while True:
                await channel.receive(FROM_CLIENT)
        while "Waiting until 19:00" not in caplog.text:
            await asyncio.sleep(0.01)
        working[0] = True

    options = replace(site.options, hours=Hours.parse("19:00-07:00"))
    assert with_servers(site, script, lambda: node.run_client(options)) == "complete"
    assert "Lost" not in caplog.text


@pytest.mark.parametrize(
    ("text", "inside", "outside"),
    [("19:00-07:00", [19, 23, 0, 6], [7, 12, 18]), (" 9:00 - 17:00", [9, 16], [8, 17, 0])],
)
def test_hours(text, inside, outside):
    assert all(60 * hour in Hours.parse(text).minutes for hour in inside)
    assert not any(60 * hour in Hours.parse(text).minutes for hour in outside)


@pytest.mark.parametrize(
    "text",
    ["7pm-7am", "19:00", "19:00-25:00", "1:00-2:00-3:00", "Mon;", "MonTue", "Mon 1:00-2:00, Sat"],
)
def test_unreadable_hours_are_refused(text):
    with pytest.raises(UserError, match="19:00-07:00"):
        Hours.parse(text)


def test_https_proxy_and_no_proxy_are_honoured(site, monkeypatch):
    asked = []

    async def refuse(reader, writer):
        asked.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(b"HTTP/1.1 407 Who are you\r\n\r\n")
        writer.close()

    async def work():
        options = replace(site.options, proxy=ENVIRONMENT_PROXY)
        async with await asyncio.start_server(refuse, "127.0.0.1", 0) as proxy:
            port = proxy.sockets[0].getsockname()[1]
            monkeypatch.setenv("https_proxy", f"http://127.0.0.1:{port}")
            with pytest.raises(UserError, match="407 Who are you"):
                await requests.ask_settings(options)
            monkeypatch.setenv("no_proxy", "127.0.0.1")
            return await requests.ask_settings(options)

    assert with_servers(site, in_turn(), work).job == site.job
    assert {request.split()[1].decode() for request in asked} == set(site.addresses)


def test_the_office_passes_a_paused_server_by_and_grows_patient_with_a_slow_link(site, monkeypatch):
    real_greet, tried = dialler.Dialler.greet, []

    async def greet(self, address):
        tried.append(address)
        await asyncio.sleep(3600 if address == tried[0] else 0.05)
        return await real_greet(self, address)

    async def work():
        office = await requests.open_dialler(site.options)
        (await office.connect())[0].close()
        return office.address

    monkeypatch.setattr(dialler, "GREETING_SECONDS", 0.01)
    monkeypatch.setattr(dialler.Dialler, "greet", greet)
    assert {with_servers(site, in_turn(), work), tried[0]} == set(site.addresses)


def test_a_full_disk_does_not_keep_the_office_from_new_addresses(site, monkeypatch):
    def full(*_):
        raise UserError("No space left on device")

    async def work():
        office = await requests.open_dialler(site.options)
        channel, _ = await office.connect()
        channel.close()
        return office.servers

    monkeypatch.setattr(dialler, "remember_servers", full)
    added = site.addresses[0].replace("127.0.0.1", "localhost")
    assert added in with_servers(site, in_turn(), work, addresses=[added])


def test_a_server_ends_a_probe_that_asks_for_too_much(site, monkeypatch):
    monkeypatch.setattr(probe, "MOST_PIECES", 3)

    async def echoes(*probes):
        office = await requests.open_dialler(site.options)
        (channel, _), count = await office.greet(site.addresses[0]), 0
        for each in probes:
            channel.send(each)
        with pytest.raises(ChannelClosed):
            while await channel.receive(msgspec.msgpack.Decoder(m.Echo)):
                count += 1
        return count

    async def work():
        too_many = await echoes(*[m.Probe(b"", 10)] * 10)
        return too_many, await echoes(m.Probe(b"", m.PROBE_BYTES + 1))

    assert with_servers(site, in_turn(), work) == (3, 0)


def test_progress_is_told_now_and_then_and_the_end_once(caplog):
    told = commentary.Commentary()
    told.progress(5, 40, None)
    for saved in (0, 10, 20, 30, 40, 40):
        told.progress(saved, 40, 0.5)
    assert [message.split(".")[0] for message in caplog.messages] == [
        "Saved 10 of this office's 40 steps (25%)",
        "All of this office's text is learnt and saved",
    ]


@pytest.mark.parametrize("dead", [True, False])
def test_a_silent_connection_is_replaced_only_if_a_new_one_overtakes_it(site, monkeypatch, dead):
    monkeypatch.setattr(dialler, "DOUBT_SECONDS", 0.05)
    monkeypatch.setattr(dialler, "DOUBT_GAP_SECONDS", 0)
    far_ends, greeted = [], asyncio.Event()

    async def script(channel, _):
        far_ends.append(channel)
        greeted.set()
        await asyncio.Event().wait()

    async def work():
        office = await dialler.Dialler.open(site.options)
        first, _ = await office.connect()
        first.send(m.Fetch())
        await greeted.wait()
        greet, tried = office.greet, asyncio.Event()

        async def greet_after_the_backlog(address):
            far_ends[0].send(m.Busy())
            await first.receive(dialler.FROM_SERVER)
            tried.set()
            return await greet(address)

        if dead:
            monkeypatch.setattr(far_ends[0]._stream, "write", lambda _: None)
            await office.replace_if_dead(first)
            monkeypatch.setattr(office, "greet", None)
            second, _ = await office.connect()
            assert first.closed and not second.closed
        else:
            monkeypatch.setattr(office, "greet", greet_after_the_backlog)
            watcher = asyncio.create_task(office.replace_if_dead(first))
            for _ in range(2):
                await tried.wait()
                tried.clear()
            assert not first.closed
            watcher.cancel()

    with_servers(site, script, work)


def test_an_office_leaves_a_frozen_server_once_the_tier_would_and_another_answers(
    site, monkeypatch
):
    monkeypatch.setattr(dialler, "DOUBT_SECONDS", 0.01)
    monkeypatch.setattr(dialler, "TIERS_SILENCE_SECONDS", 0.05)
    monkeypatch.setattr(dialler, "SILENCE_SECONDS", 1000)

    async def script(channel, _):
        await asyncio.Event().wait()

    async def work():
        office = await dialler.Dialler.open(site.options)
        first, _ = await office.connect()
        frozen, greet = office.address, office.greet

        async def greet_unless_frozen(address):
            if address == frozen:
                await asyncio.Event().wait()
            return await greet(address)

        monkeypatch.setattr(office, "greet", greet_unless_frozen)
        await office.replace_if_dead(first)
        second, _ = await office.connect()
        assert first.closed and not second.closed
        assert office.address != frozen and second.peer.name != first.peer.name

    with_servers(site, script, work)


def test_an_office_does_not_wait_out_the_silence_of_a_dead_connection(site, monkeypatch):
    monkeypatch.setattr(dialler, "DOUBT_SECONDS", 0.05)
    monkeypatch.setattr(dialler, "SILENCE_SECONDS", 1000)
    channels = []

    async def script(channel, _):
        channels.append(channel)
        if len(channels) == 1:
            monkeypatch.setattr(channel._stream, "write", lambda _: None)
            await asyncio.Event().wait()
        channel.send(m.Ended("limit"))

    assert with_servers(site, script, lambda: node.run_client(site.options)) == "limit"
