"""Finds tokens that the frozen head cannot give, however the layers under it are tuned.

Pretraining pushes the rows of all the tokens that it never sees in the same direction, so they end
up as near copies of each other. A row added later starts at the mean of the others. A token can
lead such a twin by no more than the distance between their rows times the length of the head's
input, which the final norm fixes.
"""

import re
from pathlib import Path

import torch

from splitlap.learning.base import FINAL_NORMS, open_weights
from splitlap.learning.model_files import INDEX

HEADS = ("lm_head", "embed_out", "embed_tokens", "embed_in", "wte")  # the last three if tied
# <|im_end|> can lead by 2 nats in SmolLM2-135M, by 8 in SmolLM2-360M and by 20 in 135M-Instruct.
LEAST_LEAD = 10.0
LEAST_SHARE = 0.1  # of a usual row's distance from the mean: a random model's leads are all small
ROWS_AT_ONCE = 4096


def untrained_tokens(folder: Path, tokens: set[int]) -> set[int]:
    if not any((folder / name).is_file() for name in ("model.safetensors", INDEX)):
        return set()
    files = open_weights(folder)
    head, norm = (_named(list(files), names) for names in (HEADS, FINAL_NORMS))
    if head is None or norm is None:
        return set()  # the split check refuses this model
    rows, gain = files[head].get_tensor(head), files[norm].get_tensor(norm).float()
    scale = gain * len(gain) ** 0.5
    asked = sorted(token for token in tokens if token < len(rows))
    if rows.shape[1:] != scale.shape or not asked:
        return set()
    parts = rows.split(ROWS_AT_ONCE)
    mean = torch.stack([part.float().sum(0) for part in parts]).sum(0) / len(rows)
    own = (rows[asked].float() - mean) * scale
    distances, lengths = [own.norm(dim=1, keepdim=True)], []
    for part in parts:
        others = (part.float() - mean) * scale
        distances.append(torch.cdist(own, others))
        lengths.append(others.norm(dim=1))
    leads = torch.cat(distances, dim=1)
    leads[range(len(asked)), [token + 1 for token in asked]] = torch.inf
    least = min(LEAST_LEAD, LEAST_SHARE * float(torch.cat(lengths).median()))
    return {token for token, lead in zip(asked, leads.amin(1), strict=True) if lead < least}


def _named(keys: list[str], names: tuple[str, ...]) -> str | None:
    """The weight of the first of these modules that there is outside the layers."""
    keys = [x for x in keys if not re.search("vision|visual|projector", x)]  # those have norms too
    patterns = (rf"(\D*\.)?{name}\.weight" for name in names)
    return next((key for each in patterns for key in keys if re.fullmatch(each, key)), None)
