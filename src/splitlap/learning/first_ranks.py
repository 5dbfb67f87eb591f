"""The part of a large adapter that a round trains: the first ranks of every A and B.

Facts need many small steps, and few weights. A step's time is in proportion to the weights that it
exchanges and turns, so a round moves only as many as cross in a fraction of a second. They are an
adapter of that lower rank, and learn as one does. See journal/quick-rounds.md.
"""

from collections.abc import Iterator

from torch import Tensor

from splitlap.job import Job
from splitlap.learning.kernels.buffers import empty_beside
from splitlap.learning.layout import Layout, is_a
from splitlap.learning.start import first_ranks

MOST_WEIGHTS = 2**25
FEWEST_RANKS = 16


def ranks_of_round(job: Job, block: Layout) -> int:
    """Returns how many a round trains, or 0 for the whole block.

    Only SOAP's steps were scored so, and a correction other than the refresh needs whole gradients.
    """
    if job.model.adapter != "lora" or job.train.optimizer != "soap" or not job.train.refreshes:
        return 0
    ranks = whole = job.model.rank
    while ranks // 2 >= FEWEST_RANKS and block.size * ranks > MOST_WEIGHTS * whole:
        ranks //= 2
    return ranks if ranks < whole else 0


class FirstRanks:
    def __init__(self, whole: Layout, ranks: int) -> None:
        self.whole, self.ranks = whole, ranks
        shapes = zip(whole.names, whole.shapes, strict=True)
        cut = ((ranks, wide) if is_a(name) else (high, ranks) for name, (high, wide) in shapes)
        self.layout = Layout(whole.names, tuple(cut))

    def take(self, flat: Tensor) -> Tensor:
        """Copies them out of weights or a gradient that end with the block."""
        part = empty_beside(flat, self.layout.size)
        for of_whole, of_part in self._pairs(flat, part):
            of_part.copy_(of_whole)
        return part

    def write(self, part: Tensor, flat: Tensor) -> None:
        """Copies them into weights that end with the block."""
        for of_whole, of_part in self._pairs(flat, part):
            of_whole.copy_(of_part)

    def _pairs(self, flat: Tensor, part: Tensor) -> Iterator[tuple[Tensor, Tensor]]:
        parts = self.layout.views(part)
        for name, matrix in self.whole.views(flat[-self.whole.size :]).items():
            yield first_ranks(name, matrix, self.ranks), parts[name]
