"""Models by name, from a stand-in for the hub on this machine."""

import hashlib
import json
import os
import shutil
import socket
import threading
from argparse import ArgumentParser, Namespace
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from types import SimpleNamespace
from urllib.parse import unquote

import msgspec
import pytest
from huggingface_hub import close_session, constants, hf_hub_download

from splitlap.cli.common import use_proxy
from splitlap.cli.main import main
from splitlap.cli.node import add_office_arguments, office_options
from splitlap.errors import RunError, UserError
from splitlap.job import Job, Model
from splitlap.learning import hub as module
from splitlap.learning import hub_rate
from splitlap.learning.builtin import write_builtin_model
from splitlap.learning.card import PROVENANCE_FILE, Provenance
from splitlap.learning.model_files import (
    INDEX,
    base_folder,
    fingerprint,
    pinned,
    resolve_model,
    shared_files,
)
from splitlap.operator.control import current_job
from splitlap.server.model_check import check_new_job

NAME, FIRST, SECOND = "maker/model", "1" * 40, "2" * 40


def blob_id(data):
    return hashlib.sha1(b"blob %d\0" % len(data) + data).hexdigest()


class Hub(BaseHTTPRequestHandler):
    def do_GET(self):
        hub, parts = self.server, self.path.partition("?")[0].strip("/").split("/")
        commit = next((part for part in parts if part in hub.commits), [*hub.commits][-1])
        files, headers = hub.commits[commit], {"X-Repo-Commit": commit}
        if NAME not in self.path:
            status, body, headers = 404, b"", {"X-Error-Code": "RepoNotFound"}
        elif hub.failures:
            status, body, headers = hub.failures.pop(), b"", {}
        elif "tree" in parts:
            tree = [
                {"type": "file", "path": name, "size": len(data), "oid": blob_id(data)}
                for name, data in files.items()
            ]
            status, body = 200, json.dumps(tree).encode()
        elif "resolve" in parts:
            status, body = 200, files[unquote(parts[-1])]
            headers["ETag"] = blob_id(body)
            if asked := self.headers["Range"]:
                first, last = asked.removeprefix("bytes=").split("-")
                headers["Content-Range"] = f"bytes {first}-{last or len(body) - 1}/{len(body)}"
                status, body = hub.range_status, body[int(first) : int(last or len(body)) + 1]
        else:
            status, body = 200, json.dumps({"id": NAME, "sha": commit}).encode()
        self.send_response(status)
        for key, value in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(key, value)
        self.end_headers()
        if self.command == "GET" and parts[-1].endswith(".safetensors"):
            with hub.counting:
                whole, body = body, body[: hub.most_sent - hub.sent]
                hub.sent += len(body)
                hub.failures += [503] * 100 * (body != whole)
        self.wfile.write(body if self.command == "GET" else b"")

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


@pytest.fixture
def hub(tmp_path, monkeypatch):
    write_builtin_model(tmp_path / "model", layers=2, width=32)
    with ThreadingHTTPServer(("127.0.0.1", 0), Hub) as server:
        server.commits = {FIRST: {f.name: f.read_bytes() for f in (tmp_path / "model").iterdir()}}
        server.failures, server.fingerprint = [], fingerprint(tmp_path / "model")
        server.sent, server.most_sent, server.counting = 0, 2**40, threading.Lock()  # of weights
        server.range_status = 206
        url = f"http://127.0.0.1:{server.server_port}"
        template = constants.HUGGINGFACE_CO_URL_TEMPLATE.replace(constants.ENDPOINT, url)
        monkeypatch.setattr(constants, "HUGGINGFACE_CO_URL_TEMPLATE", template)
        monkeypatch.setattr(constants, "ENDPOINT", url)
        monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "cache"))
        monkeypatch.setattr(module, "PAUSES_SECONDS", (0, 0, 0))
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        yield server
        server.shutdown()


def test_init_pins_the_model_so_that_an_edit_on_the_hub_reaches_no_node(hub, tmp_path, capsys):
    (tmp_path / "job.toml").write_text(f'model.name = "{NAME}"')
    init = ["init", str(tmp_path / "job.toml"), "--out", str(tmp_path / "cluster")]
    assert main([*init, "--set", "model.name=maker/mistyped"]) == 2
    assert main(init) == 0
    hub.commits[SECOND] = hub.commits[FIRST] | {"config.json": b"{}"}
    shutil.rmtree(tmp_path / "cache")
    job = current_job(tmp_path / "cluster")
    assert job.model.revision == FIRST and fingerprint(base_folder(job)) == hub.fingerprint
    assert pinned(Job(Model(NAME)))[0].model.revision == SECOND
    assert main(["resume", init[-1], "--set", f"model.revision='{SECOND}'"]) == 2
    assert FIRST in capsys.readouterr().err


@pytest.mark.parametrize("status", [429, 503])
def test_a_busy_hub_is_tried_again_and_is_never_the_users_mistake(hub, status):
    hub.failures = [status] * 100
    with pytest.raises(RunError, match=str(status)):
        resolve_model(NAME)
    hub.failures = [status] * 2
    assert fingerprint(resolve_model(NAME)) == hub.fingerprint and not hub.failures


def test_a_cache_that_another_program_began_is_not_taken_as_whole(hub):
    for name in hub.commits[FIRST].keys() - {"tokenizer_config.json"}:
        hf_hub_download(NAME, name)
    with pytest.raises(UserError):
        resolve_model(NAME, download=False)
    hub.failures = [503] * 2
    assert fingerprint(resolve_model(NAME)) == hub.fingerprint
    hub.failures = [503]
    assert resolve_model(NAME) == resolve_model(NAME, FIRST) and hub.failures == [503]


def test_a_whole_cache_with_no_list_of_files_is_used_while_the_hub_is_down(hub):
    for name in hub.commits[FIRST].keys() - {"model.safetensors"}:
        hf_hub_download(NAME, name)
    hub.failures = [503] * 100
    with pytest.raises(RunError, match="did not supply"):
        resolve_model(NAME)
    hub.failures = []
    hf_hub_download(NAME, "model.safetensors")
    hub.failures = [503] * 100
    assert fingerprint(resolve_model(NAME)) == hub.fingerprint


def test_a_broken_download_carries_on(hub, tmp_path, monkeypatch):
    monkeypatch.setattr(constants, "DOWNLOAD_CHUNK_SIZE", 1024)
    hub.most_sent = 40 * 1024
    with pytest.raises(RunError):
        resolve_model(NAME)
    hub.failures, hub.most_sent = [], 2**40
    assert fingerprint(resolve_model(NAME)) == hub.fingerprint
    assert hub.sent == len(hub.commits[FIRST]["model.safetensors"])
    assert not any(tmp_path.rglob("*.incomplete"))


def test_a_flipped_bit_in_the_cache_is_healed(hub):
    file = resolve_model(NAME, FIRST) / "model.safetensors"
    good = file.read_bytes()
    file.write_bytes(good[:-1] + bytes([good[-1] ^ 1]))
    assert (resolve_model(NAME, FIRST) / file.name).read_bytes() == good


def test_a_file_that_its_owner_linked_into_the_cache_is_not_taken_for_a_damaged_one(hub, tmp_path):
    file, own = (
        resolve_model(NAME, FIRST) / "model.safetensors",
        tmp_path / "model/model.safetensors",
    )
    file.unlink()
    file.symlink_to(own)
    assert fingerprint(resolve_model(NAME, FIRST)) == hub.fingerprint and own.exists()


@pytest.mark.timeout(30)
def test_a_hub_that_never_answers_is_not_waited_for(hub, monkeypatch):
    assert pinned(Job(Model(NAME)))[0].model.revision == FIRST
    monkeypatch.setattr(module, "KNOCK_SECONDS", 0.05)
    with socket.create_server(("127.0.0.1", 0)) as silent:
        monkeypatch.setattr(constants, "ENDPOINT", f"http://127.0.0.1:{silent.getsockname()[1]}")
        assert pinned(Job(Model(NAME)))[0].model.revision == FIRST
        with pytest.raises(RunError, match="did not supply"):
            pinned(Job(Model(NAME, revision="unseen")))
        with pytest.raises(RunError, match="did not supply"):
            resolve_model(NAME, SECOND)


def test_the_cap_of_an_office_covers_its_downloads(hub, tmp_path, monkeypatch):
    """By a clock that only the waiting moves."""
    slept, parser = [0.0], ArgumentParser()
    clock = SimpleNamespace(sleep=slept.append, monotonic=lambda: sum(slept))
    monkeypatch.setattr(hub_rate, "time", clock)
    add_office_arguments(parser)
    with ExitStack() as cleanup:
        office_options(parser.parse_args(["invite", "--max-mbps=0.08"], Namespace(cleanup=cleanup)))
        assert constants.HF_HUB_DISABLE_XET
        assert fingerprint(folder := resolve_model(NAME)) == hub.fingerprint
        module.knock(NAME, None)  # a piece is paid for by the next
    assert sum(slept) >= sum(each.stat().st_size for each in folder.iterdir()) / 10_000


def test_the_proxy_of_an_office_covers_its_downloads(hub, monkeypatch):
    """The stand-in answers as a proxy too. The hub's own address is one where nothing listens."""
    proxy = constants.ENDPOINT
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        nowhere = f"http://127.0.0.1:{closed.getsockname()[1]}"
        for name in "ENDPOINT", "HUGGINGFACE_CO_URL_TEMPLATE":
            monkeypatch.setattr(constants, name, getattr(constants, name).replace(proxy, nowhere))
        monkeypatch.setenv("no_proxy", "127.0.0.1")
        before = dict(os.environ)
        with ExitStack() as cleanup:
            use_proxy(Namespace(proxy=proxy, cleanup=cleanup))
            close_session()  # an earlier test's has read the environment
            cleanup.callback(close_session)
            assert (resolve_model(NAME, patient=False) / "config.json").exists()
        assert os.environ == before


@pytest.mark.parametrize("fault", ["overlong draft", "range sent as the whole"])
def test_a_download_that_cannot_carry_on_begins_again(hub, tmp_path, monkeypatch, fault):
    monkeypatch.setattr(constants, "DOWNLOAD_CHUNK_SIZE", 1024)
    hub.most_sent = 40 * 1024
    with pytest.raises(RunError):
        resolve_model(NAME)
    hub.failures, hub.most_sent = [], 2**40
    if fault == "overlong draft":
        (draft,) = tmp_path.rglob("*.incomplete")
        draft.write_bytes(hub.commits[FIRST]["model.safetensors"] + b"more")
    else:
        hub.range_status = 200
    assert fingerprint(resolve_model(NAME)) == hub.fingerprint


def test_the_caches_branch_moves_only_to_a_commit_that_it_has_whole(hub):
    _, first = pinned(Job(Model(NAME)))
    hub.commits[SECOND] = hub.commits[FIRST] | {"model.safetensors": b"newer weights"}
    assert module.has_moved_on(NAME, FIRST)
    hub.most_sent = hub.sent + 1
    with pytest.raises(RunError):
        pinned(Job(Model(NAME)))
    assert resolve_model(NAME, download=False) == first
    hub.failures, hub.most_sent = [], 2**40
    assert pinned(Job(Model(NAME)))[1] == resolve_model(NAME, download=False) != first


def test_the_shards_are_those_that_the_index_names(hub):
    files = hub.commits[FIRST]
    files["part[1].safetensors"] = files["model.fp16.safetensors"] = files.pop("model.safetensors")
    files[INDEX] = json.dumps({"weight_map": {"any": "part[1].safetensors"}}).encode()
    hf_hub_download(NAME, INDEX)
    folder = resolve_model(NAME)
    assert fingerprint(folder) == hub.fingerprint and resolve_model(NAME, download=False) == folder
    assert [file.name for file in folder.glob("*.safetensors")] == ["part[1].safetensors"]


def test_a_merged_export_on_a_hub_keeps_its_teachers_and_its_card_goes_to_no_node(hub):
    card = Provenance("maker/base", None, "", 1, {"north": 5}, {}, taught=())
    hub.commits[FIRST][PROVENANCE_FILE] = msgspec.json.encode(card)
    job, base = check_new_job(Job(Model(NAME)))
    assert job.model.start_offices == ("north",)
    assert base / PROVENANCE_FILE not in shared_files(base)
