"""A share, a disk or a hub that fails for a while neither ends a client nor weakens its terms."""

import asyncio
import errno
import os
import threading
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from unittest.mock import patch

import pytest
from test_office_client import in_turn, welcome, with_servers

from splitlap.cli import client as command
from splitlap.cli.main import main
from splitlap.client import dialler, node, patience, policy, preparation, requests
from splitlap.client.own_tensors import own_tensors
from splitlap.errors import UserError
from splitlap.job import with_settings
from splitlap.learning.catalogue import Catalogue, catalogue_path
from splitlap.learning.model_files import fingerprint
from splitlap.protocol import messages as m
from splitlap.records.snapshot_file import ACCEPTED
from splitlap.storage import lookout
from splitlap.storage.events import LOG_NAME
from splitlap.storage.files import encode_sealed, write_file
from splitlap.wire.transfer import FILES_FOLDER

FULL = OSError(errno.ENOSPC, "No space left on device")


@pytest.fixture(autouse=True)
def _no_pauses(monkeypatch):
    monkeypatch.setattr(patience, "FIRST_SECONDS", 0)


@contextmanager
def no_room_for(names):
    def rename(draft, path, real=os.replace):
        if os.path.basename(path) in names:
            raise FULL
        real(draft, path)

    with patch("os.replace", rename):
        yield


def run_job(site, before_the_end=lambda: None):
    async def script(channel, hello):
        if isinstance(hello, m.Hello):
            channel.send(welcome(site, hello, 0.0)[0])
            while b'"joined"' not in (site.options.folder / LOG_NAME).read_bytes():
                await asyncio.sleep(0.01)
            before_the_end()
            channel.send(m.Ended("complete"))

    return with_servers(site, script, lambda: node.run_client(site.options))


def test_a_disk_that_was_full_as_the_job_began_lifts_no_term(site):
    with no_room_for({policy.JOINED}):
        run_job(site)
    policy._unwritten.clear()  # as in another process
    with (site.options.folder / LOG_NAME).open("a") as log:
        log.write('{"event": "apply"}\n')
    more = m.Settings(
        with_settings(site.job, ["train.epochs=4"]), fingerprint(site.options.model), []
    )
    assert policy.objection_to(more, policy.Policy(max_epochs=1), site.options.folder) == "epochs"


@pytest.mark.parametrize("record", [policy.JOINED, ACCEPTED])
def test_a_record_is_written_once_there_is_room(site, record):
    with no_room_for(names := {record}):
        run_job(site, names.clear)
    assert (site.options.folder / record).exists()


def test_a_client_outlasts_a_disk_that_is_full_as_it_sets_up(site, monkeypatch):
    faults = [FULL, FULL]

    def rename(draft, path, real=os.replace):
        if os.path.basename(path) == "tokens.bin" and faults:
            raise faults.pop()
        real(draft, path)

    monkeypatch.setattr(os, "replace", rename)
    assert run_job(site) == "complete"
    assert not faults


def test_an_office_that_has_its_tensors_needs_no_room(site):
    settings = m.Settings(site.job, "f1", [])
    folder = site.options.folder / FILES_FOLDER / "f1.own"
    write_file(
        catalogue_path(folder, site.job.model.cut), encode_sealed(Catalogue(files={}, int8=False))
    )
    own_tensors(site.options, settings, False, 0)
    with patch("os.replace", side_effect=FULL):
        assert own_tensors(site.options, settings, False, 0) == folder


def test_a_chore_that_fails_ends_its_session(site, monkeypatch):
    async def fail(_):
        raise UserError("it cannot be renewed")

    monkeypatch.setattr(dialler.Dialler, "keep_renewed", fail)
    with pytest.raises(UserError, match="cannot be renewed"):
        with_servers(site, in_turn(lambda _: []), lambda: node.run_client(site.options))


@pytest.fixture
def start(site, monkeypatch):
    """Runs `client` up to its first call, and returns the exit code."""

    async def ended(_):
        return "complete"

    monkeypatch.setattr(command, "run_client", ended)
    return lambda *more: main(site.words("client", f"--data={site.options.data}", *more))


@pytest.fixture
def share(site):
    (share := site.folder / "share").mkdir()
    (share / "policy").write_text("max_epochs = 1")
    (share / "test").mkdir()
    (share / "test/a.txt").write_text("The hearing was moved to the spring term.")
    return share


def test_a_test_folder_that_is_away_is_a_mistake_only_if_it_was_never_there(start, share):
    assert start(f"--test-data={share}/test") == 0
    share.rename(share.with_name("away"))
    assert start(f"--test-data={share}/test") == 0
    assert start(f"--test-data={share}/tset") == 2
    assert start(f"--test-data={share}/test", "--exclude='quoted'") == 2


def test_an_office_with_a_snapshot_joins_though_its_share_hangs_as_it_starts(
    site, start, share, monkeypatch
):
    more = f"--test-data={share}/test", "--stay", f"--fetch-to={share}/models"
    assert start(*more) == 0
    preparation.office_snapshot(site.options, site.options.model, site.job)
    back = threading.Event()

    def hanging(real, path, *given, **named):
        if str(path).startswith(str(site.options.data)) and not back.is_set():
            assert threading.current_thread().name == "lookout"
            back.wait()
        return real(path, *given, **named)

    monkeypatch.setattr(lookout, "DOUBT_SECONDS", 0.01)
    monkeypatch.setattr(lookout, "HUNG_SECONDS", 0.3)
    for name in "stat", "lstat", "statvfs", "scandir", "listdir":
        monkeypatch.setattr(os, name, partial(hanging, getattr(os, name)))
    try:
        assert start(*more) == 0 and run_job(site) == "complete"
    finally:
        back.set()


def test_a_policy_that_is_away_is_waited_for(start, share, monkeypatch):
    assert start(f"--policy={share}/policy") == 0
    away = share.rename(share.with_name("away"))
    monkeypatch.setattr(patience._log, "warning", lambda *_: away.rename(share))
    assert start(f"--policy={share}/policy") == 0
    assert share.exists()


def test_a_detector_that_nobody_supplies_is_asked_for_again(site, monkeypatch):
    async def unanswered(_):
        raise requests.ChannelClosed("refused")

    monkeypatch.setattr(requests, "open_dialler", unanswered)
    monkeypatch.setattr(preparation, "detector_from_servers", lambda: site.folder / "detector")
    options = replace(site.options, privacy=replace(site.options.privacy, keep_names=False))
    with patch.object(preparation, "find_detector", side_effect=[UserError("429"), None]) as hub:
        patience.start_patiently(lambda _: preparation.require_data(options), options.folder, [])
    assert hub.call_count == 2


@pytest.mark.parametrize("content", ["", "\ufeff\r\n"])
@pytest.mark.parametrize(("option", "cause"), [("policy", "no term"), ("names", "nobody")])
def test_an_empty_policy_or_list_of_names_is_refused(site, start, capsys, content, option, cause):
    (path := site.folder / "empty").write_text(content)
    words = site.words("client", f"--data={site.options.data}", f"--{option}={path}")
    assert main(words[:-1] if option == "names" else words) == 2
    assert cause in capsys.readouterr().err


@pytest.mark.parametrize("must_wait", [False, True])
def test_a_look_at_a_hung_share_is_given_up_and_made_again_on_its_return(
    tmp_path, monkeypatch, must_wait
):
    back, asked = threading.Event(), []

    def is_in_doubt():
        asked.append(True)
        if must_wait and len(asked) == 3:
            back.set()
        return must_wait or back.is_set()

    monkeypatch.setattr(lookout, "DOUBT_SECONDS", 0.01)
    monkeypatch.setattr(lookout, "HUNG_SECONDS", 0.01)
    monkeypatch.setattr(os, "statvfs", lambda _: back.wait())
    watch = lookout.Lookout(tmp_path, is_in_doubt)
    assert watch.ask(back.wait) is watch.ask(back.wait) is (must_wait or None)
    back.set()
    lookout.wait(watch._hung)
    assert watch.ask(lambda: "anew") == "anew"


def test_a_slow_look_at_a_share_that_answers_is_awaited(tmp_path, monkeypatch):
    probes = threading.Semaphore(0)
    monkeypatch.setattr(lookout, "DOUBT_SECONDS", 0.01)
    monkeypatch.setattr(lookout, "HUNG_SECONDS", 60)
    monkeypatch.setattr(os, "statvfs", lambda _: probes.release())
    assert lookout.Lookout(tmp_path).ask(lambda: all(probes.acquire() for _ in range(5)))
