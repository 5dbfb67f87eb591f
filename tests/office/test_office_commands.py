"""The commands as a person at an office meets them, against a real server."""

import logging
import socket
import subprocess
import sys
import time
from contextlib import contextmanager, suppress

import pytest
from peft import AutoPeftModelForCausalLM

from splitlap.cli.main import main
from splitlap.client.snapshot import SNAPSHOT
from splitlap.wire.sockets import split_address


@contextmanager
def started(*words):
    command = [sys.executable, "-m", "splitlap", *map(str, words)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_until_listening(process, address):
    while process.poll() is None:
        with suppress(OSError), socket.create_connection(split_address(address)):
            return
        time.sleep(0.05)
    pytest.fail(process.stderr.read())


@pytest.mark.parametrize("command", ["client", "check"])
@pytest.mark.parametrize(("folder", "cause"), [("absent", "Check the path"), ("scans", "scan.pdf")])
def test_a_wrong_folder_is_named_before_anything_is_dialled(site, capsys, command, folder, cause):
    (site.folder / "scans").mkdir()
    (site.folder / "scans" / "scan.pdf").write_bytes(b"not a PDF")
    assert main(site.words(command, "--data", str(site.folder / folder))) == 2
    assert cause in capsys.readouterr().err
    assert not site.options.folder.exists()


def test_with_no_server_up_each_command_ends_and_names_the_cure(site, capsys):
    assert main(site.words("check", "--data", str(site.options.data))) == 1
    assert "firewall" in capsys.readouterr().out
    for words in (site.words("leave"), site.words("fetch", "--out", str(site.folder / "out"))):
        assert main(words) == 2
        assert "firewall" in capsys.readouterr().err


def test_an_office_checks_trains_fetches_and_leaves(site, capsys, caplog):
    caplog.set_level(logging.INFO, "splitlap")
    data, out = ("--data", str(site.options.data)), site.folder / "trained"
    (site.options.data / "latin.txt").write_bytes(b"caf\xe9")
    with started("server", site.folder / "server-0.invite", "--cores=1") as server:
        wait_until_listening(server, site.addresses[0])

        assert main(site.words("check", *data)) == 1
        lines = capsys.readouterr().out.splitlines()
        verdicts = [tuple(line.split()[:2]) for line in lines[:8]]
        assert verdicts == [
            *(("ok", "credentials"), ("ok", "reach"), ("FAILED", "reach"), ("ok", "link")),
            *(("ok", "base"), ("ok", "memory"), ("ok", "disk"), ("note", "files")),
        ]
        assert site.addresses[1] in lines[2]
        assert "    latin.txt" in lines and "A sample, as it is trained on:" in lines
        assert [path.name for path in site.options.folder.iterdir()] == ["credentials.json"]

        assert main(site.words("fetch", "--out", str(out))) == 2
        assert "no finished model yet" in capsys.readouterr().err

        site.cluster.revoke("server-1")
        assert main(site.words("client", *data)) == 0
        assert "The job has ended" in capsys.readouterr().out
        assert "latin.txt" in caplog.text and (site.options.folder / SNAPSHOT).exists()

        # As an office that was away, and whose files have moved since.
        assert main(site.words("client", "--data", str(site.folder / "moved"))) == 0
        assert "The job has ended" in capsys.readouterr().out

        assert main(site.words("fetch", "--out", str(out))) == 0
        trained = dict(AutoPeftModelForCausalLM.from_pretrained(out).named_parameters())
        assert all(tensor.any() for name, tensor in trained.items() if "lora_B" in name)

        assert main(site.words("leave")) == 0
        assert "office" not in site.cluster.roster.read().clients


def test_sigterm_ends_a_client_that_is_stuck_reading_its_files(site):
    stuck = (
        "import sys, threading, splitlap.client.node as node, splitlap.cli.main as cli\n"
        "async def work(options):\n"
        "    await node.asyncio.wrap_future(node.executor('stuck', 1).submit(block))\n"
        "def block():\n"
        "    print('stuck', flush=True), threading.Event().wait()\n"
        "node.run_client = work\n"
        "sys.exit(cli.main(sys.argv[1:]))\n"
    )
    command = [sys.executable, "-c", stuck, *site.words("client", "--data", site.options.data)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            assert process.stdout.readline() == b"stuck\n"
            process.terminate()
            assert b"carries on" in process.communicate(timeout=60)[1]
            assert process.returncode == 0
        finally:
            process.kill()
