"""A small random GPT-NeoX with a byte-level tokenizer, for runs that download nothing."""

from pathlib import Path

import torch
from tokenizers import Tokenizer, decoders, models, pre_tokenizers
from transformers import GPTNeoXConfig, GPTNeoXForCausalLM, PreTrainedTokenizerFast

from splitlap.learning.stock import quiet

END_OF_TEXT = "<|endoftext|>"
HEAD_WIDTH = 32


def byte_tokenizer() -> PreTrainedTokenizerFast:
    symbols = [END_OF_TEXT, *sorted(pre_tokenizers.ByteLevel.alphabet())]
    tokenizer = Tokenizer(models.BPE({symbol: i for i, symbol in enumerate(symbols)}, []))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False)
    tokenizer.decoder = decoders.ByteLevel()
    return PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token=END_OF_TEXT)


def write_builtin_model(out: Path, layers: int = 4, width: int = 128, seed: int = 1) -> None:
    tokenizer = byte_tokenizer()
    config = GPTNeoXConfig(
        vocab_size=len(tokenizer),
        hidden_size=width,
        intermediate_size=4 * width,
        num_hidden_layers=layers,
        num_attention_heads=max(1, width // HEAD_WIDTH),
        max_position_embeddings=8192,
        bos_token_id=tokenizer.eos_token_id,
        eos_token_id=tokenizer.eos_token_id,
    )
    with torch.random.fork_rng(devices=[]), quiet():
        torch.manual_seed(seed)
        model = GPTNeoXForCausalLM(config)
        # These two never train, so they must be large enough to carry a token and be sure of one.
        embedding, head = model.get_input_embeddings(), model.get_output_embeddings()
        torch.nn.init.normal_(embedding.get_parameter("weight"), std=0.1)
        torch.nn.init.normal_(head.get_parameter("weight"), std=1.5 * width**-0.5)
        model.save_pretrained(out)
        tokenizer.save_pretrained(out)
