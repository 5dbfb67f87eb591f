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


def load(given: SimpleNamespace) -> Any:
    torch.manual_seed(given.seed)
    model = AutoModelForCausalLM.from_pretrained(given.model, dtype=torch.float32)
    lora = LoraConfig(r=given.rank, lora_alpha=given.rank, target_modules="all-linear")
    return get_peft_model(model, lora).eval().get_base_model()


def trainable(module: nn.Module) -> dict[str, nn.Parameter]:
    return {name: each for name, each in module.named_parameters() if each.requires_grad}


def answer(value: object) -> None:
    print(json.dumps(value), flush=True)


def serve(given: SimpleNamespace) -> None:
    body = load(given).base_model
    del body.layers[: given.client_layers]
    tensor = BatchTensorDescriptor(
        given.length, body.config.hidden_size, compression=CompressionType.Value(given.codec)
    )
    backend = hivemind.ModuleBackend(
        EXPERT,
        ServerLayers(body),
        optimizer=torch.optim.Adam(trainable(body).values(), given.rate),
        args_schema=(tensor,),
        outputs_schema=tensor,
        max_batch_size=16,
    )
    dht = hivemind.DHT(
        host_maddrs=[f"/ip4/{given.host}/tcp/0"],
        startup_timeout=START_SECONDS,
        start=True,
        **ONLY_OUR_PEERS,
    )
    server = hivemind.Server(dht, {EXPERT: backend}, num_connection_handlers=4, start=True)
    answer(str(dht.get_visible_maddrs()[0]))
    sys.stdin.read()
    server.shutdown()


def train(given: SimpleNamespace) -> None:
    model = load(given)
    body, head = model.base_model, model.get_output_embeddings()
    del body.layers[given.client_layers :]
    body.final_layer_norm = nn.Identity()
    weights, lock = trainable(body), threading.Lock()
    optimizer = torch.optim.Adam(weights.values(), given.rate)
    batches = cycle(torch.from_numpy(np.load(given.batches)))
    p2p = RemoteExpertWorker.run_coroutine(
        hivemind.P2P.create(
            [given.server],
            dht_mode="client",
            host_maddrs=None,
            no_listen=True,
            startup_timeout=START_SECONDS,
            **ONLY_OUR_PEERS,
        )
    )
    peer = hivemind.PeerID.from_base58(given.server.rpartition("/")[2])
    expert = hivemind.RemoteExpert(ExpertInfo(EXPERT, peer), p2p)

    def step() -> tuple[float, int, float]:
        with lock:  # on a copy of the weights, which other steps change while this one is away
            input_ids, labels = next(batches)
            copies = {
                name: each.detach().clone().requires_grad_() for name, each in weights.items()
            }
            hidden = torch.func.functional_call(body, copies, input_ids, {"use_cache": False})
        logits = head(expert(hidden.last_hidden_state))
        loss = nn.functional.cross_entropy(logits.flatten(0, 1), labels.flatten())
        gradients = torch.autograd.grad(loss, list(copies.values()))
        with lock:
            for weight, gradient in zip(weights.values(), gradients, strict=True):
                weight.grad = gradient
            optimizer.step()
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
