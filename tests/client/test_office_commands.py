"""The commands as a person at an office meets them, against a real server."""

import dataclasses
import logging
import shutil
import socket
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from msgspec.structs import replace
from peft import AutoPeftModelForCausalLM

from splitlap.cli.main import main
from splitlap.client import checkup
from splitlap.client.node import TOOK_NO_PART
from splitlap.client.preparation import office_snapshot, reading_at_once
from splitlap.client.requests import ask_settings
from splitlap.errors import UserError
from splitlap.job import with_rank, with_settings
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.card import read_provenance
from splitlap.operator.control import resume
from splitlap.operator.status import read_status
from splitlap.records import batches, snapshot
from splitlap.records.snapshot import SNAPSHOT, Snapshot
from splitlap.records.split_digest import own_split
from splitlap.storage.commit import read_commit, swap_commit
from splitlap.storage.folder import occupy
from splitlap.wire.codec import Codec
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


def test_with_no_server_up_each_command_ends_and_names_the_cure(site, capsys, monkeypatch):
    monkeypatch.setattr("splitlap.client.checkup.RESTART_SECONDS", 0)
    assert main(site.words("check", "--data", str(site.options.data))) == 1
    assert "firewall" in capsys.readouterr().out
    for words in (site.words("leave"), site.words("fetch", "--out", str(site.folder / "out"))):
        assert main(words) == 2
        assert "firewall" in capsys.readouterr().err


def test_check_names_a_file_that_went_after_a_waiting_client_read_it(site, monkeypatch):
    def files():
        job, model = site.job, options.model
        return checkup._files(options, model, job, Codec(job, 32))[0]

    options = site.options
    monkeypatch.setattr(checkup, "_running_client_bytes", lambda folder: 1)
    monkeypatch.setattr(checkup, "_joined_with_other_text", lambda *_: False)
    (secret := options.data / "secret.txt").write_text("Not meant for the model.")
    with occupy(options.folder), reading_at_once(options) as waiting:
        waiting.early.take()
        assert files().verdict == "ok"
        secret.unlink()
        assert files().verdict == "STALE" and "1 file deleted (secret.txt)" in files().text
    assert files().verdict == "ok"


def test_check_says_which_program_a_file_needs(site, monkeypatch):
    options = site.options
    monkeypatch.setattr(checkup, "_joined_with_other_text", lambda *_: False)
    monkeypatch.setenv("PATH", str(site.folder))
    shutil.copy(Path(__file__).parents[1] / "records/samples/clauses.doc", options.data)
    with occupy(options.folder):
        found, _ = checkup._files(options, options.model, site.job, Codec(site.job, 32))
    assert found.verdict == "note" and "1 file needs the program LibreOffice" in found.text


def test_a_reading_that_failed_at_the_start_is_made_again(site):
    data = site.options.data
    away = data.rename(data.with_name("away"))
    with occupy(site.options.folder), reading_at_once(site.options) as options:
        with pytest.raises(UserError, match="cannot read the data"):
            office_snapshot(options, options.model, site.job)
        away.rename(data)
        assert office_snapshot(options, options.model, site.job).report.read


def test_an_office_checks_trains_fetches_and_leaves(site, capsys, caplog):
    caplog.set_level(logging.INFO, "splitlap")
    data, out = ("--data", str(site.options.data)), site.folder / "trained"
    (site.options.data / "scan.tiff").write_bytes(b"II")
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
        assert "    scan.tiff" in lines and "A sample, as it is trained on:" in lines
        left = [path.name for path in site.options.folder.rglob("*") if path.is_file()]
        assert left == ["credentials.json"]

        assert main(site.words("fetch", "--out", str(out))) == 2
        assert "no finished model yet" in capsys.readouterr().err

        site.cluster.revoke("server-1")
        assert main(site.words("client", *data)) == 0
        assert "The job has ended" in capsys.readouterr().out
        assert "scan.tiff" in caplog.text and (site.options.folder / SNAPSHOT).exists()

        # As an office that was away, whose files have moved since, and whose log was rotated.
        (site.options.folder / "events.jsonl").write_bytes(b"")
        assert main(site.words("client", "--data", str(site.folder / "moved"))) == 0
        assert "The job has ended" in capsys.readouterr().out

        assert TOOK_NO_PART not in caplog.text
        site.cluster.invite_client("late", late := site.folder / "late.invite")
        assert main(["client", str(late), *site.words("client", *data)[2:]]) == 0
        assert TOOK_NO_PART in caplog.text

        assert main(site.words("fetch", "--out", str(out))) == 0
        assert read_provenance(out).steps == {"office": read_status(site.cluster.folder).saved}
        text = Snapshot.load(site.options.folder)
        assert read_provenance(out).snapshots == (text.digest, own_split(text.manifest))
        trained = dict(AutoPeftModelForCausalLM.from_pretrained(out).named_parameters())
        assert all(tensor.any() for name, tensor in trained.items() if "lora_B" in name)

        assert main(site.words("leave")) == 0
        assert "office" not in site.cluster.roster.read().clients


async def at_twice_the_rank(*given):
    settings = await ask_settings(*given)
    return replace(settings, job=with_rank(settings.job, 2 * settings.job.model.rank))


@pytest.mark.parametrize("is_doubted", [False, True])
def test_a_held_model_is_fetched_only_once_it_is_approved(site, capsys, monkeypatch, is_doubted):
    write_builtin_model(deep := site.folder / "deep", layers=3, width=32)
    site.options = dataclasses.replace(site.options, model=deep)
    settings = ["train.max_tokens=2048", f"model.name='{deep}'"]
    settings += [] if is_doubted else ["clients.fetch=approved"]
    # The office sees another cut than the checkpoint has.
    settings += ["model.client_layers=2", "model.cuts=[{client='office',layers=1,window=2}]"]
    resume(site.cluster.folder, with_settings(site.job, settings))
    site.cluster.revoke("server-1")
    fetch = site.words("fetch", "--out", str(site.folder / "trained"))
    approve = ["approve", str(site.cluster.folder)]
    assert main(approve) == 2
    with started("server", site.folder / "server-0.invite", "--cores=1") as server:
        wait_until_listening(server, site.addresses[0])
        assert main(site.words("client", "--data", str(site.options.data))) == 0
        if is_doubted:
            commit, revision = read_commit(site.cluster.registry)
            verdict = replace(commit.verdict, is_doubted=True)
            assert swap_commit(site.cluster.registry, revision, replace(commit, verdict=verdict))
        assert main(fetch) == 2
        assert "yet to approve" in capsys.readouterr().err
        assert main(approve) == 0
        if is_doubted:  # and the job's rank has grown since this checkpoint
            monkeypatch.setattr("splitlap.cli.fetch.ask_settings", at_twice_the_rank)
        assert main(fetch) == 0
        assert main(["export", str(site.cluster.folder), "--out", str(site.folder / "true")]) == 0
    fetched, true = (site.folder / x / "adapter_model.safetensors" for x in ("trained", "true"))
    assert fetched.read_bytes() == true.read_bytes()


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


@pytest.mark.parametrize("loses_snapshot", [False, True])
def test_an_office_is_told_that_its_notes_changed_and_rereads_them(
    site, capsys, caplog, monkeypatch, loses_snapshot
):
    caplog.set_level(logging.INFO, "splitlap")
    monkeypatch.setattr(batches, "MOST_GAPS", 1)  # so that empty micro-batches are sent too
    notes, data = site.options.data, ("--data", str(site.options.data))
    for name in "gone", "new":
        text = "".join(f"The {name} matter had its hearing number {n} today.\n" for n in range(80))
        (site.folder / f"{name}.txt").write_text(text)
    (site.folder / "gone.txt").rename(notes / "gone.txt")
    site.cluster.revoke("server-1")
    resume(site.cluster.folder, with_settings(site.job, ["train.max_tokens=2000"]))
    with started("server", site.folder / "server-0.invite", "--cores=1") as server:
        wait_until_listening(server, site.addresses[0])
        assert main(site.words("client", *data)) == 0
        (notes / "gone.txt").unlink()
        (site.folder / "new.txt").rename(notes / "new.txt")
        resume(site.cluster.folder, with_settings(site.job, ["train.max_tokens=10000000"]))
        if loses_snapshot:
            (site.options.folder / SNAPSHOT).unlink()
            assert main(site.words("check", *data)) == 1
            assert "`client` would be refused" in capsys.readouterr().out
            assert main(site.words("client", *data)) == 2
            assert "give --reread" in capsys.readouterr().err
        else:
            assert main(site.words("check", *data)) == 0
            said = capsys.readouterr().out
            assert "1 file deleted (gone.txt), 1 file added" in said and "Ready" not in said
        assert main(site.words("client", *data, "--reread")) == 0
        status = read_status(site.folder / "cluster")
        assert status.ending == "complete" and status.saved == status.micro_batches
        nodes = site.cluster.folder / "nodes"
        changing = shutil.ignore_patterns(".*", "checkpoints")  # the server is still running
        shutil.copytree(site.folder / "server-0.state", nodes / "server-0", ignore=changing)
        assert main(["ledger", str(site.options.invite), "--out", str(nodes / "a.ledger")]) == 0
        capsys.readouterr()
        assert main(["audit", str(site.folder / "cluster")]) == 0
        said = capsys.readouterr().out
        assert "once      held: " in said and "withdrawn" in said


def test_a_new_box_that_the_old_one_overtook_teaches_only_after_a_reread(site, capsys, caplog):
    options, data = site.options, ("--data", str(site.options.data))
    site.cluster.revoke("server-1")
    resume(site.cluster.folder, with_settings(site.job, ["train.max_tokens=2000"]))
    with started("server", site.folder / "server-0.invite", "--cores=1") as server:
        wait_until_listening(server, site.addresses[0])
        assert main(site.words("client", *data)) == 0
        taught = read_status(site.folder / "cluster").saved
        first = snapshot.Snapshot.load(options.folder)
        before = first.account(site.job.train.epochs)
        office_snapshot(options, options.model, site.job, other=before)
        resume(site.cluster.folder, with_settings(site.job, ["train.max_tokens=10000000"]))
        assert main(site.words("client", *data)) == 2
        assert "would be learnt twice" in capsys.readouterr().err
        assert read_status(site.folder / "cluster").saved == taught
        assert main(site.words("client", *data, "--reread")) == 0
        assert "may be learnt twice" in caplog.text
        new = snapshot.Snapshot.load(options.folder)
        added = new.account(site.job.train.epochs).size(site.job.train.epochs)
        assert added >= before.size(site.job.train.epochs) - taught > 0 and not new.held_out
        assert new.tokens <= first.tokens + first.manifest.held_out.tokens
        assert added <= (first.per_epoch + first.held_out) * site.job.train.epochs
        status = read_status(site.folder / "cluster")
        assert (status.ending, status.saved) == ("complete", taught + added)


def test_the_rightful_office_teaches_all_its_text_after_a_stranger(site, capsys):
    (other := site.folder / "other.txt").write_text(
        "".join(f"The stranger's remark number {n} is of no use.\n" for n in range(200))
    )
    stranger = site.words("client", "--data", str(other), "--dir", str(site.folder / "stranger"))
    rightful = site.words("client", "--data", str(site.options.data))
    site.cluster.revoke("server-1")
    resume(site.cluster.folder, with_settings(site.job, ["train.max_tokens=2000"]))
    with started("server", site.folder / "server-0.invite", "--cores=1") as server:
        wait_until_listening(server, site.addresses[0])
        assert main(stranger) == 0
        stolen = read_status(site.folder / "cluster").saved
        site.cluster.invite_client("office", site.options.invite)
        resume(site.cluster.folder, with_settings(site.job, ["train.max_tokens=10000000"]))
        assert main(rightful) == 2 and "give --reread-all" in capsys.readouterr().err
        assert main([*rightful, "--reread-all"]) == 0
        own = snapshot.Snapshot.load(site.options.folder).account(1).rereads.added
        status = read_status(site.folder / "cluster")
        assert own and (status.ending, status.saved) == ("complete", stolen + own)
