"""Tiny random models of each family, and stock peft as the reference for their gradients."""

import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoConfig, AutoModelForCausalLM

from splitlap.job import Job, Model, Train
from splitlap.learning.builtin import byte_tokenizer
from splitlap.learning.model import describe, initial_weights

VOCABULARY, LENGTH, RANK = 257, 12, 4
SIZES = {"hidden_size": 32, "num_hidden_layers": 3, "num_attention_heads": 4}
GROUPED = {"intermediate_size": 48, "num_key_value_heads": 2}
FAMILIES = {
    "gpt_neox": {"intermediate_size": 48, "hidden_dropout": 0.1},
    "llama": {**GROUPED, "tie_word_embeddings": True},
    "gpt2": {"scale_attn_by_inverse_layer_idx": True},
    "phi": {"intermediate_size": 48},
    "qwen2": {**GROUPED, "use_sliding_window": True, "sliding_window": 4, "max_window_layers": 2},
    "granite": {**GROUPED, "logits_scaling": 4.0, "attention_multiplier": 0.125},
}
WINDOWS = {"sliding_window": 4, "layer_types": ["sliding_attention"] * 2 + ["full_attention"]}
RELATIVES = {
    "mistral": {},
    "qwen3": {},
    "phi3": {},
    "gemma3_text": WINDOWS | {"head_dim": 8},
    "smollm3": {"no_rope_layer_interval": 3},
    "olmo2": {},
    "cohere": {"logit_scale": 0.25},
    "cohere2": WINDOWS,
    "opt": {"ffn_dim": 48},
}


def write_model(folder, family, shard_size="1GB", dtype=torch.float32, **settings):
    settings = SIZES | FAMILIES.get(family, {}) | settings
    tokens = {"vocab_size": VOCABULARY, "bos_token_id": 0, "eos_token_id": 0, "pad_token_id": 0}
    torch.manual_seed(0)
    model = AutoModelForCausalLM.from_config(AutoConfig.for_model(family, **tokens | settings))
    return save_model(model, folder, shard_size, dtype)


def save_model(model, folder, shard_size, dtype):
    with torch.no_grad():
        for parameter in model.parameters():  # so that no bias is zero and no norm is one
            parameter += 0.1 * torch.randn_like(parameter)
    model.to(dtype).save_pretrained(folder, max_shard_size=shard_size)
    byte_tokenizer().save_pretrained(folder)
    return folder


def job_for(folder, length=LENGTH, **model):
    model = {"lora_rank": RANK, "precision": "fp32"} | model
    return Job(model=Model(name=str(folder), **model), train=Train(sequence_length=length))


def random_batch(seed, rows=2, length=LENGTH):
    generator = torch.Generator().manual_seed(seed)
    input_ids, labels = torch.randint(VOCABULARY, (2, rows, length), generator=generator)
    labels[0, :3] = labels[-1, -4:] = -100
    return input_ids, labels


def moved_weights(folder, job):
    torch.manual_seed(1)
    return [flat + 0.05 * torch.randn_like(flat) for flat in initial_weights(folder, job)]


def relative_error(got, true):
    return float((got - true).norm() / true.norm())


class Unsplit:
    """Uses none of the project's code but the names in its layouts."""

    def __init__(self, folder, job, loader=AutoModelForCausalLM, targets="all-linear"):
        self.model = loader.from_pretrained(folder, dtype=torch.float32)
        if job.model.adapter == "lora":
            rank, transposed = job.model.lora_rank, self.model.config.model_type == "gpt2"
            lora = LoraConfig(
                r=rank, lora_alpha=rank, target_modules=targets, fan_in_fan_out=transposed
            )
            get_peft_model(self.model, lora)
        self.model.eval()
        self.shape = describe(folder, job)
        self.parameters = [
            self.model.get_parameter(
                name.replace(".weight", ".default.weight") if "lora_" in name else name
            )
            for name in self.shape.client.names + self.shape.server.names
        ]

    def loss_and_gradients(self, client, server, input_ids, labels):
        torch.nn.utils.vector_to_parameters(torch.cat([client, server]), self.parameters)
        logits = self.model(input_ids).logits.flatten(0, 1)
        loss = torch.nn.functional.cross_entropy(logits, labels.flatten(), reduction="sum")
        flat = torch.nn.utils.parameters_to_vector(torch.autograd.grad(loss, self.parameters))
        return loss.item(), *flat.split([len(client), len(server)])
