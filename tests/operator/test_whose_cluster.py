"""A command never replaces another cluster's job or invite, nor an invite that is in use."""

import asyncio
import dataclasses
import shutil
from contextlib import closing, nullcontext
from pathlib import Path
from unittest.mock import AsyncMock

import pytest
from ports import reserved_address

from splitlap.cli.main import main
from splitlap.errors import UserError
from splitlap.job import Job, Model
from splitlap.operator.cluster import Cluster, init_cluster
from splitlap.operator.control import request_stop
from splitlap.server import peers
from splitlap.server.enrol import open_server, serve
from splitlap.server.watch import ALIVE_SECONDS
from splitlap.storage.commit import JOB_KEY, Commit, read_commit, read_job
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable, open_registry
from splitlap.storage.registry_copy import RegistryCopy, write_copy
from splitlap.storage.sightings import note_place
from splitlap.storage.sqlite import SqliteRegistry
from splitlap.wire.credentials import Identity
from splitlap.wire.invite import read_invite
from splitlap.wire.sockets import split_address

SHARED = RegistrySettings(path="shared.sqlite")


@pytest.fixture(autouse=True)
def in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def init(name, registry=SHARED):
    return init_cluster(Path(name), Job(model=Model(name=name)), registry)


def entries():
    return open_registry(SHARED).scan("")


@pytest.mark.parametrize("by_first_release", [False, True])
def test_a_second_init_leaves_the_first_clusters_job(by_first_release):
    first = init("first")
    for key in entries().keys() - {JOB_KEY} if by_first_release else ():
        first.shared.delete(key)
    before = entries()
    with pytest.raises(UserError, match="another cluster"):
        init("second")
    assert entries() == before and not Path("second/cluster.json").exists()


@pytest.mark.parametrize("write", ["swap", "put"])
def test_of_two_inits_at_once_one_wins(monkeypatch, write):
    real, won = getattr(SqliteRegistry, write), []

    def attempt(name):
        try:
            won.append(init(name).folder.name)
        except UserError as error:
            assert "another cluster" in str(error)

    def overtaken(*arguments):
        monkeypatch.setattr(SqliteRegistry, write, real)
        attempt("second")
        return real(*arguments)

    monkeypatch.setattr(SqliteRegistry, write, overtaken)
    attempt("first")
    assert won == [read_job(open_registry(SHARED)).model.name]


@pytest.mark.parametrize("write", ["swap", "put"])
def test_an_init_whose_answer_was_lost_can_be_run_again(monkeypatch, write):
    real = getattr(SqliteRegistry, write)

    def unanswered(*arguments):
        real(*arguments)
        raise RegistryUnavailable

    with monkeypatch.context() as patch, pytest.raises(UserError, match="run this again"):
        patch.setattr(SqliteRegistry, write, unanswered)
        init("first")
    assert init("first").id == Cluster.open(Path("first")).id


def test_a_cluster_does_not_write_to_a_registry_that_has_become_anothers(capsys):
    first = init("first")
    first.invite_server("server", "127.0.0.1:1", Path("server.invite"))
    job, members = read_job(first.registry), first.refresh().members
    copy = RegistryCopy(cluster=first.id, commit=Commit(), job=job, members=members)
    write_copy(Path("backup"), copy)
    for key in entries():
        first.shared.delete(key)
    init("second")
    before = entries()
    with pytest.raises(UserError, match="another cluster"):
        Cluster.open(Path("first")).refresh()
    for words in ("invite first office", "revoke first server", "stop first", "resume first"):
        assert main(words.split()) == 2 and "another cluster" in capsys.readouterr().err
    assert main(["recover", "first", "--from", "backup"]) == 2
    assert "already serves another cluster" in capsys.readouterr().err
    assert entries() == before


@pytest.mark.parametrize("words", [["server", "--server", "127.0.0.1:2"], ["office"]])
def test_another_clusters_invite_is_never_overwritten(words, capsys):
    for name in ("first", "second"):
        cluster = init(name, RegistrySettings(path=f"{name}/registry.sqlite"))
        cluster.invite_server("any", "127.0.0.1:1", Path(name, "any.invite"))
    assert main(["invite", "first", *words]) == 0
    before = (file := Path(f"{words[0]}.invite")).read_bytes()
    assert main(["invite", "second", *words, "--replace"]) == 2
    assert "to this cluster" in capsys.readouterr().err and file.read_bytes() == before
    assert main(["invite", "first", *words]) == 0


def test_a_repeated_invite_line_leaves_an_enrolled_office_in(capsys):
    cluster = init("first")
    cluster.invite_server("server", "127.0.0.1:1", Path("server.invite"))
    assert main(["invite", "first", "ashby"]) == 0
    invite = read_invite(Path("ashby.invite"))
    assert cluster.roster.claim(identity := Identity("invite", "ashby", invite.serial), "k") is None
    assert main(["invite", "first", "hale", "ashby"]) == 2
    assert "--replace" in capsys.readouterr().err and not Path("hale.invite").exists()
    assert cluster.roster.read().allows(identity) and read_invite(Path("ashby.invite")) == invite
    assert main(["invite", "first", "ashby", "--replace"]) == 0
    assert not cluster.roster.read().allows(identity)


def copied_cluster():
    cluster = init("first", RegistrySettings(path="first/registry.sqlite"))
    cluster.invite_server("server", "127.0.0.1:1", Path("server.invite"))
    cluster.invite_client("office", Path("office.invite"))
    shutil.copytree("first", "copy")


@pytest.mark.parametrize(
    "command",
    [
        "revoke copy office",
        "stop copy",
        "resume copy",
        "dismiss copy office",
        "approve copy",
        "invite copy other",
        "upgrade copy --to 9.0.0",
        "invite copy another --server 127.0.0.1:2",
    ],
)
def test_a_copy_whose_registry_no_server_reads_takes_no_command(command, capsys):
    copied_cluster()
    assert main(command.split()) == 2
    assert str(Path("first/registry.sqlite").resolve()) in capsys.readouterr().err


@pytest.mark.parametrize("how", ["the first is lost", "the server is invited from it"])
def test_a_copy_can_take_the_first_folders_place(how):
    copied_cluster()
    if how == "the first is lost":
        shutil.rmtree("first")
    else:
        assert main(["invite", "copy", "server", "--server", "127.0.0.1:1", "--replace"]) == 0
    assert main(["stop", "copy"]) == 0


def test_a_copy_on_another_machine_takes_no_command(monkeypatch, capsys):
    copied_cluster()
    shutil.rmtree("first")
    monkeypatch.setattr("socket.gethostname", lambda: "a-laptop")
    assert main(["revoke", "copy", "office"]) == 2 and "is a copy" in capsys.readouterr().err
    assert main(["invite", "copy", "server", "--server", "127.0.0.1:1", "--replace"]) == 0
    assert main(["revoke", "copy", "office"]) == 0


def test_at_the_same_path_on_another_machine_it_takes_none_until_a_server_runs_there(monkeypatch):
    copied_cluster()
    monkeypatch.setattr("socket.gethostname", lambda: "a-spare")
    assert main(["revoke", "first", "office"]) == 2
    registry = Cluster.open(Path("first")).shared
    monkeypatch.setattr("splitlap.operator.cluster.ALIVE_SECONDS", 0)
    registry.hold("alive/server", "it", 600)
    assert main(["revoke", "first", "office"]) == 0
    registry.release("alive/server", "it")
    assert main(["stop", "first"]) == 0


@pytest.mark.parametrize("command", ["stop first", "revoke first office"])
def test_a_copy_with_the_first_ones_path_and_host_name_confirms_no_command(
    command, monkeypatch, capsys
):
    monkeypatch.setattr("splitlap.operator.cluster.RESTART_SECONDS", 0)
    monkeypatch.setattr("splitlap.operator.cluster.ALIVE_SECONDS", 0)
    copied_cluster()  # and nothing tells `first` from such a copy
    (server := open_server(Path("server.invite"))).note_start()
    server.sightings.write()
    assert main(command.split()) == 2 and "no server has confirmed" in capsys.readouterr().err
    server.registry.hold("alive/server", "it", 600)
    assert main(command.split()) == 0


@pytest.mark.parametrize("clone", ["of the disk", "of the files"])
@pytest.mark.parametrize("command", ["remove first office", "resume first", "dismiss first office"])
def test_nor_any_other_though_the_real_machine_takes_them_with_its_servers_down(
    command, clone, monkeypatch, capsys
):
    monkeypatch.setattr("splitlap.operator.cluster.RESTART_SECONDS", 0)
    monkeypatch.setattr("splitlap.operator.cluster.ALIVE_SECONDS", 0)
    copied_cluster()
    (server := open_server(Path("server.invite"))).note_start()
    server.sightings.write()
    note_place(server.registry)
    shutil.copytree("first", "clone")
    assert main(command.split()) == 0
    if clone == "of the disk":
        monkeypatch.setattr("splitlap.storage.sqlite.boot_id", lambda: "another")
    else:
        Path("first").rename("out of reach")
        Path("clone").rename("first")
    assert main(command.split()) == 2 and "no server has confirmed" in capsys.readouterr().err
    Cluster.open(Path("first")).shared.hold("alive/server", "it", 600)
    assert main(command.split()) == 0


def copy_a_lease():
    Cluster.open(Path("first")).shared.hold("alive/server", "it", ALIVE_SECONDS)


def test_a_lease_that_was_copied_with_the_folder_shows_no_server(monkeypatch, capsys):
    copied_cluster()
    monkeypatch.setattr("socket.gethostname", lambda: "a-clone")
    copy_a_lease()
    Cluster.open(Path("first")).refresh()
    assert main(["stop", "first"]) == 2 and "is a copy" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("read", "code", "is_fresh"), [("first", 0, False), ("copy", 2, False), ("copy", 2, True)]
)
def test_servers_are_asked_if_the_folder_cannot_tell_that_it_is_a_copy(
    read, code, is_fresh, monkeypatch
):
    """As with the same path on another machine, or a folder from before a move to another etcd."""
    monkeypatch.setattr(peers, "CENSUS_SECONDS", 50)
    cluster = init("first", RegistrySettings(path="first/registry.sqlite"))
    cluster.invite_server("server", address := reserved_address(), Path("server.invite"))
    shutil.copytree("first", "copy")
    registry = open_registry(RegistrySettings(path=f"{read}/registry.sqlite"))
    server = dataclasses.replace(open_server(Path("server.invite")), registry=registry)

    async def stop():
        with closing(await serve(server, *split_address(address), None, lambda _: 60)):
            if is_fresh:
                copy_a_lease()
            await asyncio.to_thread(request_stop, Path("first"))

    with pytest.raises(UserError, match="is a copy") if code else nullcontext():
        asyncio.run(stop())
    assert read_commit(cluster.shared)[0].orders.is_stopping == (not code)


def test_a_copy_takes_no_command_while_one_server_still_reads_the_first():
    copied_cluster()
    assert main(["invite", "copy", "another", "--server", "127.0.0.1:2", "--replace"]) == 0
    assert main(["stop", "copy"]) == 2


def test_a_new_invite_that_the_registry_refuses_leaves_the_working_one(monkeypatch):
    init("first")
    words = ["invite", "first", "a", "--server", "127.0.0.1:1"]
    assert main(words) == 0
    working = Path("a.invite").read_bytes()

    def refuse(*_):
        raise RegistryUnavailable("no space")

    monkeypatch.setattr("splitlap.storage.roster.Roster.add", refuse)
    assert main([*words, "--replace"]) != 0
    assert Path("a.invite").read_bytes() == working


def test_a_folder_without_its_roster_file_asks_the_servers_where_etcd_has_gone(monkeypatch):
    init("first")
    main(["invite", "first", "s", "--server", "127.0.0.1:1"])
    Path("first/roster.json").unlink()
    monkeypatch.setattr("splitlap.operator.cluster.has_cluster", lambda _: False)
    monkeypatch.setattr(peers, "ask_known", AsyncMock(return_value=peers.TellKnown([], ())))
    Cluster.open(Path("first"))._find_etcd()
    assert peers.ask_known.called
