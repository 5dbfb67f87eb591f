"""Tiny random models in the form in which current families are published."""

import torch
from tiny_models import GROUPED, SIZES, VOCABULARY, WINDOWS, save_model, write_model
from transformers import AutoConfig, AutoModelForImageTextToText

TEXT = SIZES | GROUPED | {"head_dim": 8, "vocab_size": VOCABULARY}
TEXT |= dict.fromkeys(["bos_token_id", "eos_token_id", "pad_token_id"], 0)
VISION = {"hidden_size": 16, "intermediate_size": 16, "patch_size": 4}
VIT = VISION | {"num_hidden_layers": 1, "num_attention_heads": 2, "image_size": 8}
LINEAR = {f"linear_{part}_head_dim": 8 for part in ("key", "value")}
LINEAR |= {"linear_num_key_heads": 2, "linear_num_value_heads": 4}
LINEAR |= {"layer_types": ["linear_attention"] * 2 + ["full_attention"]}
EXPERTS = {"num_experts": 4, "num_experts_per_tok": 2, "moe_intermediate_size": 16}
WITH_IMAGES = {
    "gemma3": {"text_config": TEXT | WINDOWS, "vision_config": VIT, "mm_tokens_per_image": 4},
    "qwen3_5": {
        "text_config": TEXT | LINEAR,
        "vision_config": VISION | {"depth": 1, "num_heads": 2, "out_hidden_size": 32},
    },
    "mistral3": {
        "text_config": TEXT | {"model_type": "ministral3"},
        "vision_config": VIT | {"head_dim": 8},
    },
}
TEXT_ONLY = {
    "gemma2": GROUPED | WINDOWS | {"head_dim": 8, "final_logit_softcapping": 1.0},
    "qwen3_moe": GROUPED | EXPERTS | {"num_experts": 12},  # as text, 10 sorts before 2
    "qwen2_moe": GROUPED
    | EXPERTS
    | {"shared_expert_intermediate_size": 16, "mlp_only_layers": [1]},
    "mixtral": GROUPED,
}


def write_current(folder, family, dtype=torch.bfloat16):
    if family in TEXT_ONLY:
        return write_model(folder, family, "50KB", dtype, **TEXT_ONLY[family])
    torch.manual_seed(0)
    config = AutoConfig.for_model(family, **WITH_IMAGES[family])
    return save_model(AutoModelForImageTextToText.from_config(config), folder, "50KB", dtype)
