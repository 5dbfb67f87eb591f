"""One hivemind server or client. It runs in hivemind's environment, without splitlap.

It reads its settings as a line of JSON, answers when it is ready, and ends when its input closes.
A client starts on a second line, and answers with the time, tokens and loss of each step.
"""

import json
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from types import SimpleNamespace
from typing import Any

import hivemind
import numpy as np
import torch
from hivemind.moe.client.remote_expert_worker import RemoteExpertWorker
from hivemind.moe.expert_uid import ExpertInfo
from hivemind.p2p import P2P, PeerID
from hivemind.proto.runtime_pb2 import CompressionType
from hivemind.utils.tensor_descr import BatchTensorDescriptor
from peft import LoraConfig, get_peft_model
from torch import Tensor, nn
from transformers import AutoModelForCausalLM

EXPERT = "body.0"
ONLY_OUR_PEERS = {"use_relay": False, "nat_port_map": False, "auto_nat": False}
START_SECONDS = 120


class ServerLayers(nn.Module):
    def __init__(self, body: Any) -> None:
        super().__init__()
        self.body = body

    def forward(self, activations: Tensor) -> Tensor:
        return self.body(inputs_embeds=activations, use_cache=False).last_hidden_state


class Stepper:
    """Adam with splitlap's clipping and warm-up."""

    def __init__(self, module: nn.Module, rate: float) -> None:
        self.weights = {name: w for name, w in module.named_parameters() if w.requires_grad}
        self._adam = torch.optim.Adam(self.weights.values(), rate)
        self._warm_up = torch.optim.lr_scheduler.LinearLR(self._adam, 0.1, total_iters=9)

    def step(self) -> None:
        nn.utils.clip_grad_norm_(self.weights.values(), 1.0)
        self._adam.step()
        self._adam.zero_grad()
        self._warm_up.step()


class Expert(hivemind.ModuleBackend):
    """Updates once for each `batch` of sequences. By default hivemind does after every call."""

    def __init__(self, body: Any, given: SimpleNamespace) -> None:
        codec = CompressionType.Value(given.codec)
        tensor = BatchTensorDescriptor(given.length, body.config.hidden_size, compression=codec)
        super().__init__(
            EXPERT,
            ServerLayers(body),
            args_schema=(tensor,),
            outputs_schema=tensor,
            max_batch_size=16,
        )
        self._stepper, self._batch, self._count = Stepper(body, given.rate), given.batch, 0

    def on_backward(self, batch_size: int) -> None:
        self._count += batch_size
        if self._count >= self._batch:
            self._stepper.step()
            self._count = 0


def load(given: SimpleNamespace) -> Any:
    torch.manual_seed(given.seed)
    model = AutoModelForCausalLM.from_pretrained(
        given.model,
        dtype=torch.float32,
        attn_implementation="eager",  # the fused kernel's gradients are wrong on pythia-14m
    )
    lora = LoraConfig(r=given.rank, lora_alpha=given.rank, target_modules="all-linear")
    return get_peft_model(model, lora).eval().get_base_model()


def answer(value: object) -> None:
    print(json.dumps(value), flush=True)


def serve(given: SimpleNamespace) -> None:
    body = load(given).base_model
    del body.layers[: given.client_layers]
    dht = hivemind.DHT(
        host_maddrs=[f"/ip4/{given.host}/tcp/0"],
        startup_timeout=START_SECONDS,
        start=True,
        **ONLY_OUR_PEERS,
    )
    server = hivemind.Server(
        dht, {EXPERT: Expert(body, given)}, num_connection_handlers=4, start=True
    )
    answer(str(dht.get_visible_maddrs()[0]))
    sys.stdin.read()
    server.shutdown()


def train(given: SimpleNamespace) -> None:
    model = load(given)
    body, commit = model.base_model, model.get_output_embeddings()
    del body.layers[given.client_layers :]
    body.final_layer_norm = nn.Identity()
    stepper = Stepper(body, given.rate / given.calls**0.5)  # as splitlap damps for delay
    weights, lock = stepper.weights, threading.Lock()
    batches = cycle(torch.from_numpy(np.load(given.batches)))
    p2p = RemoteExpertWorker.run_coroutine(
        P2P.create(
            [given.server],
            dht_mode="client",
            host_maddrs=None,
            no_listen=True,
            startup_timeout=START_SECONDS,
            **ONLY_OUR_PEERS,
        )
    )
    peer = PeerID.from_base58(given.server.rpartition("/")[2])
    expert = hivemind.RemoteExpert(ExpertInfo(EXPERT, peer), p2p)

    def step() -> tuple[float, int, float]:
        with lock:  # on a copy of the weights, which other steps change while this one is away
            input_ids, labels = next(batches)
            copies = {
                name: each.detach().clone().requires_grad_() for name, each in weights.items()
            }
            hidden = torch.func.functional_call(body, copies, input_ids, {"use_cache": False})
        logits = commit(expert(hidden.last_hidden_state))
        loss = nn.functional.cross_entropy(logits.flatten(0, 1), labels.flatten())
        gradients = torch.autograd.grad(loss, list(copies.values()))
        with lock:
            for weight, gradient in zip(weights.values(), gradients, strict=True):
                weight.grad = gradient
            stepper.step()
        return time.monotonic(), int((labels >= 0).sum()), loss.item()

    def steps(until: float) -> list[tuple[float, int, float]]:
        done = []
        while time.monotonic() < until:
            done.append(step())
        return done

    step()  # fetches the expert's schema, and loads the codec
    answer("ready")
    until = json.loads(sys.stdin.readline())
    with ThreadPoolExecutor(given.calls) as pool:
        answer([each for done in pool.map(steps, [until] * given.calls) for each in done])
    sys.stdin.read()
    RemoteExpertWorker.run_coroutine(p2p.shutdown())


if __name__ == "__main__":
    settings = SimpleNamespace(**json.loads(sys.stdin.readline()))
    os.sched_setaffinity(0, settings.cores)
    {"server": serve, "client": train}[settings.role](settings)
