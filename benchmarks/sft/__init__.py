"""TRL's trainers on all the offices' rows in one place. They need their own environment:

python -m venv ~/trl
~/trl/bin/pip install -r benchmarks/sft/requirements.txt
export TRL_PYTHON=~/trl/bin/python
"""

import os
import subprocess
from pathlib import Path

from splitlap.errors import UserError

PYTHON = "TRL_PYTHON"


def run_trl(folder: Path, loss: str, base: Path, rows: Path, seed: int) -> None:
    """Trains in that environment, and keeps the `model` and its output in a new `folder`."""
    if PYTHON not in os.environ:
        raise UserError(f"Set {PYTHON} as benchmarks/sft/__init__.py describes.")
    folder.mkdir()
    environment = os.environ | {"HF_HUB_OFFLINE": "1", "HF_HUB_DISABLE_TELEMETRY": "1"}
    with (folder / "output.log").open("w") as log:
        words = Path(__file__).with_name("train.py"), loss, base, rows, folder / "model", seed
        command = [os.environ[PYTHON], *map(str, words)]
        subprocess.run(command, stdout=log, stderr=log, env=environment, check=True)
