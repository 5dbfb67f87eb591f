"""Models of real shapes with random weights, for runs in which only speed matters."""

from dataclasses import dataclass, field
from itertools import islice
from pathlib import Path
from statistics import NormalDist
from typing import Any

import numpy as np

from splitlap.records.folder import read_documents
from splitlap.records.report import Report

CHAT_TEMPLATE = (
    "{% for turn in messages %}<{{ turn.role }}>\n{{ turn.content }}{{ eos_token }}{% endfor %}"
    "{% if add_generation_prompt %}<assistant>\n{% endif %}"
)
SMALL = dict(hidden_size=128, intermediate_size=512, num_hidden_layers=3, num_attention_heads=2)
TINY = dict(SMALL, hidden_size=32, intermediate_size=128, num_attention_heads=1, vocab_size=257)
LLAMA_1B = dict(
    hidden_size=2048,
    intermediate_size=8192,
    num_hidden_layers=16,
    num_attention_heads=32,
    num_key_value_heads=8,
    vocab_size=128256,
    max_position_embeddings=8192,
    tie_word_embeddings=True,
)
# Llama's last layer adds about half of each value's size, as a constant, with weights so shifted.
CONSTANT_SHIFT, CONSTANT_SHARE = 2**-10, 0.5


@dataclass(frozen=True)
class Shape:
    family: str = "phi"
    config: dict[str, Any] = field(default_factory=dict)  # the default is phi-1_5's
    is_assistant: bool = False


SHAPES = {  # by model.name
    "random": Shape(),
    "random-small": Shape(config=SMALL),
    "random-short": Shape(config=dict(num_hidden_layers=3, vocab_size=512)),
    "random-short-narrow": Shape(
        config=dict(num_hidden_layers=3, vocab_size=512, hidden_size=512, intermediate_size=2048)
    ),
    "random-hollow": Shape(config=dict(TINY, num_hidden_layers=24)),
    "random-assistant": Shape(is_assistant=True),
    "random-small-assistant": Shape(config=SMALL, is_assistant=True),
    "random-tiny-assistant": Shape(config=TINY, is_assistant=True),
    "random-llama-assistant": Shape("llama", LLAMA_1B, is_assistant=True),
}


def write_random_model(name: str, corpus: Path, out: Path) -> None:
    """Writes the same bytes on any processor, so that no machine need be sent them.

    It knows how common each token is in the corpus, or servers would check all trips as one-sided.
    """
    import torch  # seconds of imports
    from transformers import AutoConfig, AutoModelForCausalLM

    from splitlap.learning.builtin import byte_tokenizer

    shape, tokenizer = SHAPES[name], byte_tokenizer()
    tokenizer.chat_template = CHAT_TEMPLATE if shape.is_assistant else None
    end = tokenizer.eos_token_id
    config = AutoConfig.for_model(shape.family, bos_token_id=end, eos_token_id=end, **shape.config)
    with torch.device("meta"):
        model = AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16)
    model.to_empty(device="cpu").tie_weights()
    # Integers pick quantiles, since torch's normal draws round differently on each instruction set.
    quantiles = torch.tensor(NormalDist(0, config.initializer_range).quantiles(257)).bfloat16()
    draws = np.random.default_rng(0)
    for key, weights in model.named_parameters():
        if weights.dim() == 2:
            weights.data = quantiles[torch.from_numpy(draws.integers(256, size=weights.shape))]
        else:
            weights.data.fill_(key.endswith("weight"))
    texts = read_documents(corpus, Report(), lambda document: getattr(document, "text", " "))
    ids = torch.tensor(tokenizer("".join(islice(texts, 100)), verbose=False).input_ids)
    logits = (ids.bincount(minlength=config.vocab_size).double() + 1e-3).log()
    if shape.family == "phi":
        model.lm_head.bias.data[:] = logits
        model.model.final_layernorm.weight.data /= 4  # or its random logits would outweigh those
    else:  # it has no bias, but neurons that gate themselves are positive on average
        last = model.model.layers[-1].mlp
        last.up_proj.weight.data = last.gate_proj.weight.data.clone()
        last.down_proj.weight.data += CONSTANT_SHIFT
        shifts = (logits - logits.min()) / (CONSTANT_SHARE * config.hidden_size)
        model.lm_head.weight.data += shifts[:, None].bfloat16()
    model.save_pretrained(out)
    tokenizer.save_pretrained(out)
