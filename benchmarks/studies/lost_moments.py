"""What a job gains if deaths take its optimizers back to an earlier state, and leave its weights.

It is `learning_rule.py` with both blocks' optimizers replaced. Prints one JSON line.
"""

import json
from typing import Any
from unittest.mock import patch

import torch
from torch import Tensor

from benchmarks.studies import learning_rule
from splitlap.learning.optimizer import BlockOptimizer
from splitlap.server.salvaging import earlier_moments


def main() -> None:
    parser = learning_rule.make_parser()
    parser.add_argument("--gatherings", type=int, nargs="*", default=(), help="versions")
    parser.add_argument("--deaths", type=int, nargs="*", default=(), help="versions")
    options = parser.parse_intermixed_args()
    study = learning_rule.Study(options)

    class Mortal:
        def __init__(self, *arguments: Any) -> None:
            self._arguments, self._optimizer = arguments, BlockOptimizer(*arguments)
            self._saved: dict[str, Tensor] = {}
            self._version = 0

        def change(self, *arguments: Any) -> Tensor:
            change = self._optimizer.change(*arguments)
            self._version += (study.job.train.merge_every or 1) if self._arguments[2:] else 1
            if self._version in options.deaths:
                self._optimizer = BlockOptimizer(*self._arguments)
                self._optimizer.load(earlier_moments(self._saved))
            if self._version in options.gatherings:
                self._saved = self._optimizer.state()
            return change

    with patch.object(learning_rule, "BlockOptimizer", Mortal):
        gains = study.run()
    print(json.dumps({k: v for k, v in vars(options).items() if k != "corpus"} | {"gains": gains}))


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    main()
