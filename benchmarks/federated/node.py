"""One Flower node, in Flower's environment. Its settings are one JSON argument."""

import json
import resource
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import flwr
import grpc
import rules
import torch
from flwr.common import FitIns, ndarrays_to_parameters, parameters_to_ndarrays
from peft import LoraConfig, get_peft_model
from safetensors.torch import save_file
from torch.nn.utils import parameters_to_vector
from transformers import AutoConfig, AutoModelForCausalLM

DTYPE = torch.bfloat16 if torch.cpu._is_avx512_bf16_supported() else torch.float32
given = SimpleNamespace(**json.loads(sys.argv[1]))


def with_lora(base):
    config = LoraConfig(r=given.rank, lora_alpha=given.rank, target_modules="all-linear")
    model = get_peft_model(base, config)
    trained = {name: each for name, each in model.named_parameters() if each.requires_grad}
    return model, list(trained.values()), {name: tuple(x.shape) for name, x in trained.items()}


class Client(flwr.client.NumPyClient):
    def __init__(self):
        config = AutoConfig.from_pretrained(given.model)
        if getattr(config, "hidden_act", "") == "gelu_new":
            config.hidden_act = "gelu_pytorch_tanh"  # the same function, fused
        base = AutoModelForCausalLM.from_pretrained(given.model, config=config, dtype=DTYPE)
        self.model, self.trained, self.shapes = with_lora(base)
        self.shared = rules.first_weights(given, self.shapes)
        self.office = rules.Office(given, given.data, len(self.shared), self.gradient)

    def gradient(self, weights, row):
        for each, piece in zip(self.trained, rules.pieces(weights, self.shapes), strict=True):
            each.data = piece
        with torch.autocast("cpu", torch.bfloat16, enabled=torch.bfloat16 == DTYPE):
            loss = self.model(row, labels=row, use_cache=False).loss
        return parameters_to_vector(torch.autograd.grad(loss, self.trained))

    def fit(self, parameters, config):
        began = time.monotonic()
        if parameters:
            self.shared += rules.decode(parameters)
        arrays = self.office.round(self.shared, config["round"], config["progress"])
        peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
        return arrays, 1, {"seconds": time.monotonic() - began, "peak_mib": peak}


class Rounds(flwr.server.strategy.FedAvg):
    def __init__(self):
        nothing = ndarrays_to_parameters([])
        super().__init__(fraction_evaluate=0, initial_parameters=nothing)
        with torch.device("meta"):
            base = AutoModelForCausalLM.from_config(AutoConfig.from_pretrained(given.model))
        self.model, _, self.shapes = with_lora(base)
        self.server, self.reports = rules.Server(given, self.shapes), []

    def configure_fit(self, server_round, parameters, client_manager):
        offices = client_manager.sample(given.offices, given.offices)
        if server_round == 1:
            self.began = time.monotonic()
        elapsed = time.monotonic() - self.began
        self.progress = max((server_round - 1) / given.rounds, elapsed / given.seconds)
        order = FitIns(parameters, {"round": server_round, "progress": self.progress})
        return [(office, order) for office in offices if self.progress < 1]

    def aggregate_fit(self, server_round, results, failures):
        assert not failures, failures
        self.reports += [result.metrics for _, result in results]
        messages = [parameters_to_ndarrays(each.parameters) for _, each in results]
        return ndarrays_to_parameters(self.server.round(messages, server_round, self.progress)), {}

    def save(self, out):
        self.model.peft_config["default"].save_pretrained(out / "model")
        names = (name.replace(".default", "") for name in self.shapes)
        tensors = (each.clone() for each in rules.pieces(self.server.weights, self.shapes))
        save_file(dict(zip(names, tensors, strict=True)), out / "model/adapter_model.safetensors")
        figures = {
            "tokens_saved": len(self.reports) * given.steps * given.length,
            "training_seconds": time.monotonic() - self.began,
            "office_seconds": sum(each["seconds"] for each in self.reports) / given.offices,
            "peak_office_mib": max(each["peak_mib"] for each in self.reports),
        }
        (out / "figures.json").write_text(json.dumps(figures))


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    if given.data:
        office = Client().to_client()
        with grpc.insecure_channel(given.address) as channel:  # Flower tries only once
            grpc.channel_ready_future(channel).result()
        flwr.client.start_client(server_address=given.address, client=office, insecure=True)
    else:
        rounds, config = Rounds(), flwr.server.ServerConfig(given.rounds)
        flwr.server.start_server(server_address=given.address, config=config, strategy=rounds)
        rounds.save(Path(given.out))
