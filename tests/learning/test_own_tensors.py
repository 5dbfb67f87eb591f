"""An office fetches only its own tensors, from a stand-in hub and a server's real supplies."""

import asyncio
import random
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest
import torch
from current_families import write_current
from test_hub import FIRST, NAME, hub  # noqa: F401 (a fixture)
from tiny_models import job_for, moved_weights, random_batch, write_model

from splitlap.client import requests
from splitlap.client.own_tensors import own_tensors
from splitlap.errors import RunError, UserError
from splitlap.learning import precision
from splitlap.learning.base import Base, open_weights
from splitlap.learning.blocks import ClientBlock
from splitlap.learning.export import export
from splitlap.learning.model_files import fingerprint
from splitlap.planning.profiles import Layer, Speed
from splitlap.server.supplies import Supplies
from splitlap.storage.commit import Commit
from splitlap.storage.profiles import note_server
from splitlap.storage.sqlite import SqliteRegistry
from splitlap.wire.channel import ChannelClosed


class End:
    """One end of a connection, which breaks once the server has sent `most_sent` bytes."""

    peer, bytes_received, last_progress = SimpleNamespace(role="client", name="office"), 0, 0

    def __init__(self, inbox, outbox, server):
        self.ended = asyncio.Future()
        self.inbox, self.outbox, self.server = inbox, outbox, server

    def send(self, message):
        self.outbox.put_nowait(msgspec.msgpack.encode(message))

    async def send_and_wait(self, message):
        data = message.data[: self.server.most_sent - self.server.sent]
        self.server.sent += len(data)
        self.send(type(message)(data))
        if data != message.data:
            raise ChannelClosed("broken")

    async def receive(self, decoder):
        if not (data := await self.inbox.get()):
            raise ChannelClosed("closed")
        return decoder.decode(data)

    def close(self):
        self.outbox.put_nowait(b"")


class Server:
    servers = ("here",)

    def __init__(self, model, folder):
        self.model, self.folder, self.sent, self.most_sent = model, folder, 0, 2**40
        watch = SimpleNamespace(job=job_for(model), commit=Commit(), other_jobs=())
        self.supplies, self.key = Supplies(watch, folder / "server", None), fingerprint(model)

    async def dial(self, *_):
        up, down = asyncio.Queue(), asyncio.Queue()
        self.serving = asyncio.create_task(self.supplies.serve(far := End(up, down, self)))
        self.serving.add_done_callback(lambda x: (x.cancelled() or x.exception(), far.close()))
        return End(down, up, self)

    def fetch(self, layers, on_hub=False):
        job = job_for(NAME, client_layers=layers, revision=FIRST)
        return own_tensors(self, SimpleNamespace(job=job, model=self.key), on_hub, 0)


@pytest.fixture
def serve(tmp_path, monkeypatch, request):
    def start(model):
        server = Server(model, tmp_path)
        server.hub = request.getfixturevalue("hub")
        server.hub.commits[FIRST] = {file.name: file.read_bytes() for file in model.iterdir()}
        monkeypatch.setattr(requests, "open_dialler", AsyncMock(return_value=server))
        return server

    return start


def tensors_in(folder):
    return {key: file.get_tensor(key).clone() for key, file in open_weights(folder).items()}


def computed_by(folder, layers):
    block, (ids, labels) = (
        ClientBlock(folder, job_for(folder, client_layers=layers)),
        random_batch(0),
    )
    return block.loss(block.run(torch.full([block.layout.size], 0.01), ids), labels)[1]


@pytest.mark.parametrize("family", ["gpt2", "phi", "gemma3", "qwen3_moe"])
def test_an_office_gets_only_its_layers_and_computes_the_same(serve, tmp_path, family):
    write = write_model if family in ("gpt2", "phi") else write_current
    server = serve(model := write(tmp_path / "base", family))
    for layers in 1, 2:
        own = tensors_in(folder := server.fetch(layers, on_hub=True))
        assert server.hub.sent == sum(each.nbytes for each in own.values()) and not server.sent
        unwanted = f"layers.{layers}.", f"h.{layers}.", "vision"
        assert not any(word in key for key in own for word in unwanted)
        assert torch.equal(computed_by(folder, layers), computed_by(model, layers))
    server.servers, server.hub.failures = None, [503]  # a restart asks neither
    assert server.fetch(2, on_hub=True) == folder and server.hub.failures


def test_a_layer_that_was_not_fetched_is_never_made_up(serve, model_folder, tmp_path):
    folder, job = serve(model := model_folder("phi")).fetch(1), job_for(model)
    with pytest.raises(UserError, match=r"no model\.layers\.1\."):
        computed_by(folder, 2)
    with pytest.raises(UserError, match="only an office's own layers"):
        export(folder, job, *moved_weights(model, job), tmp_path / "out", merged=True)


def test_each_source_carries_on_where_the_other_broke_off(serve, model_folder, monkeypatch):
    monkeypatch.setattr("splitlap.client.own_tensors.HUB_CONNECTIONS", 1)
    server = serve(model_folder("phi"))
    server.most_sent = server.hub.most_sent = 20_000  # both within the head
    for on_hub in False, True:
        with pytest.raises(RunError):
            server.fetch(1, on_hub)
    server.most_sent = 2**40
    needed = sum(each.nbytes for each in tensors_in(server.fetch(1)).values())
    needed += sum(each.stat().st_size for each in server.model.glob("*.json"))
    assert (server.hub.sent, server.sent) == (20_000, needed - 20_000)


@pytest.mark.parametrize("seed", range(6))
def test_breaks_and_damage_never_leave_a_wrong_byte(serve, model_folder, tmp_path, seed):
    server, draw = serve(model := model_folder("llama")), random.Random(seed)
    true = tensors_in(model)

    def damaged(data):
        at = draw.randrange(len(data) + 1)
        return data[:at] + draw.choice([b"", b"7" + data[at + 1 :], b"7" + data[at:]])

    for last in [False] * 8 + [True]:
        server.hub.failures = []
        server.hub.commits[FIRST]["model.safetensors"] = damaged(
            (model / "model.safetensors").read_bytes()
        )
        for source in server, server.hub:
            source.most_sent = 2**40 if last else source.sent + draw.randrange(60_000)
        kept = sorted(tmp_path.glob("files/*/*"))
        for file in draw.sample(kept, len(kept) // 4 * (not last)):
            file.write_bytes(damaged(file.read_bytes()))
        server.servers = ["here"] * (1 + len(kept) * last)  # each damaged draft costs one try
        try:
            folder = server.fetch(layers := draw.choice([1, 2]), draw.random() < 0.5)
        except RunError:
            assert not last
            continue
        assert all(torch.equal(each, true[key]) for key, each in tensors_in(folder).items())
        assert all(x.read_bytes() == (folder / x.name).read_bytes() for x in model.glob("*.json"))
        assert torch.equal(computed_by(folder, layers), computed_by(model, layers))


def test_a_server_whose_model_has_changed_vouches_for_none_of_it(serve, tmp_path):
    server = serve(model := write_model(tmp_path / "base", "phi"))
    (weights := model / "model.safetensors").write_bytes(weights.read_bytes()[:-4] + bytes(4))
    with pytest.raises(RunError, match="no server has a good copy"):
        server.fetch(1)


@pytest.mark.parametrize(("allowed", "dtype"), [(0, torch.int16), (100, torch.int8)])
def test_the_servers_run_the_int8_probe_for_an_office(serve, tmp_path, monkeypatch, allowed, dtype):
    model = write_model(tmp_path / "base", "phi", hidden_size=64, intermediate_size=64)
    job = job_for(model, client_layers=2, precision="auto", lora_rank=16)
    if not precision.allows_integers(Base(model, job), torch.device("cpu"), torch.int8):
        pytest.skip("needs the int8 kernel")
    monkeypatch.setattr(precision.wide, "has_vnni", lambda: True)
    monkeypatch.setattr(precision, "NARROWEST_FOR_16_BITS", 64)
    monkeypatch.setattr(precision, "LARGEST_DIVERGENCE", allowed)
    assert {ClientBlock(each, job).dtype for each in (model, serve(model).fetch(2))} == {dtype}


@pytest.mark.parametrize("int8", [Layer(), None])
def test_a_late_server_keeps_to_the_precision_that_the_cuts_were_sized_in(tmp_path, int8):
    model = write_model(tmp_path / "base", "phi")  # too narrow for its own probe to allow int8
    registry, job = SqliteRegistry(tmp_path / "registry"), job_for(model, client_layers=2)
    note_server(registry, "early", Speed(int8=int8))
    note_server(registry, "late", Speed())
    late = Supplies(SimpleNamespace(job=job, commit=Commit(), registry=registry), tmp_path, None)
    assert late._make_catalogue(2).int8 == bool(int8)
