"""How many tokens a model reads at once, by its config.json."""

import json
from pathlib import Path

# Past the last, a model encodes positions in another way than for short text.
KEYS = ("max_position_embeddings", "n_positions", "original_max_position_embeddings")
SECTIONS = ("rope_scaling", "rope_parameters")


def longest_input(folder: Path) -> int:
    """Returns the least limit that the model names, or 0 if it names none."""
    file = folder / "config.json"
    config = json.loads(file.read_bytes()) if file.exists() else {}
    config = config.get("text_config") or config
    tables = [config, *(config.get(name) or {} for name in SECTIONS)]
    return min((int(table[key]) for table in tables for key in KEYS if table.get(key)), default=0)
