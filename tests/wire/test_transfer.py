"""Folders between nodes, and the way to a host that has a silent address."""

import random
import socket
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest
import uvloop
from wire_helpers import HOST, credentials_for, identity

from splitlap.cli import main
from splitlap.wire import transfer
from splitlap.wire.channel import ChannelClosed
from splitlap.wire.connect import dial, listen

DATA = random.Random(0).randbytes(3_000_000)


def download(source, folder, is_right=lambda _: True, host=HOST):
    """Returns the bytes that crossed."""

    async def both():
        listing = transfer.list_files(source, filter(Path.is_file, source.rglob("*")))
        server = credentials_for(identity("server"))
        listener = await listen(
            HOST, 0, server, lambda link: transfer.send_folder(link, source, listing), lambda _: 30
        )
        with closing(listener):
            client = credentials_for(identity("client"))
            with closing(await dial(f"{host}:{listener.port}", client, silence=30)) as channel:
                await transfer.receive_folder(channel, folder, is_right)
                return channel.bytes_received

    return uvloop.run(both())


@pytest.fixture
def source(tmp_path):
    for name in "source", "copy.partial":
        (tmp_path / name).mkdir()
    (tmp_path / "source/weights").write_bytes(DATA)
    (tmp_path / "source/empty").touch()
    return tmp_path / "source"


def test_a_transfer_that_broke_off_carries_on(source, tmp_path):
    (tmp_path / "copy.partial/weights").write_bytes(DATA[:2_000_000])
    assert download(source, tmp_path / "copy") < 1_100_000
    assert (tmp_path / "copy/weights").read_bytes() == DATA


def test_a_template_in_a_sub_folder_crosses_too(source, tmp_path):
    (source / "templates").mkdir()
    (source / "templates/tool use.jinja").write_text("{{ tools }}")
    download(source, tmp_path / "copy")
    assert (tmp_path / "copy/templates/tool use.jinja").read_text() == "{{ tools }}"


@pytest.mark.parametrize("name", ["../a.jinja", "/a.jinja", "a/../../b.jinja", "a/.."])
def test_no_listed_name_leads_out_of_the_folder(name):
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert(name, transfer.Name)


@pytest.mark.parametrize(("had", "is_right"), [(b"damaged", True), (b"", False)])
def test_a_wrong_copy_is_never_kept(source, tmp_path, had, is_right):
    (tmp_path / "copy.partial/weights").write_bytes(had)
    with pytest.raises(ChannelClosed, match="digest"):
        download(source, tmp_path / "copy", lambda _: is_right)
    assert not [*tmp_path.glob("copy*")]


@pytest.mark.timeout(30)
def test_a_file_that_has_shrunk_since_it_was_listed_ends_the_transfer(
    source, tmp_path, monkeypatch
):
    listing = transfer.list_files(source, source.iterdir())
    monkeypatch.setattr(transfer, "list_files", lambda *_: listing)
    (source / "weights").write_bytes(DATA[:1000])
    with pytest.raises(ChannelClosed):
        download(source, tmp_path / "copy")


def test_a_silent_address_does_not_hold_up_the_next(source, tmp_path, monkeypatch):
    real = uvloop.Loop.getaddrinfo

    async def addresses(loop, host, port, **more):
        if host != "localhost":
            return await real(loop, host, port, **more)
        return [
            *await real(loop, *silent.getsockname(), **more),
            *await real(loop, HOST, port, **more),
        ]

    monkeypatch.setattr(uvloop.Loop, "getaddrinfo", addresses)
    # A listener whose queue is full answers nothing.
    with (
        socket.create_server((HOST, 0), backlog=0) as silent,
        socket.create_connection(silent.getsockname()),
    ):
        assert download(source, tmp_path / "copy", host="localhost") > len(DATA)


@pytest.mark.parametrize(("command", "code"), [("server", 1), ("client", 1), ("fetch", 2)])
def test_a_node_with_a_full_disk_is_left_for_systemd_to_start_again(
    command, code, source, tmp_path, monkeypatch, capsys
):
    monkeypatch.setattr(transfer.shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
    downloading = SimpleNamespace(
        add_arguments=lambda _: None, run=lambda _: download(source, tmp_path / "copy")
    )
    monkeypatch.setattr(main, "import_quickly", lambda _: downloading)
    assert main.main([command]) == code
    assert "needs 3 MiB. Make room." in capsys.readouterr().err
