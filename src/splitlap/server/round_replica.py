"""The server block in a round that trains only its first ranks: see `learning/first_ranks.py`.

Those have an optimizer of their own, at the rate of an adapter of their rank. Its state is saved
beside that of the whole block, which is carried along for the rest of the main pass.
"""

import torch
from msgspec.structs import replace
from torch import Tensor

from splitlap.job import Job
from splitlap.learning.first_ranks import FirstRanks
from splitlap.learning.kernels.buffers import empty_beside
from splitlap.planning.recipe import reach
from splitlap.server.collective import Collective
from splitlap.server.replica import FULLEST, Replica
from splitlap.server.salvaging import earlier_moments
from splitlap.storage.room import Room
from splitlap.storage.tensor_files import in_room

STEPS = "steps"


class RoundReplica(Replica):
    """Its `weights`, and the gradients that it is given, have only those ranks."""

    def __init__(
        self,
        ranks: FirstRanks,
        job: Job,
        collective: Collective,
        weights: Tensor,
        state: dict[str, Tensor],
        width: int,
    ) -> None:
        self.ranks, self._prefix = ranks, f"first {ranks.ranks}/"
        self._at_start = weights.to(collective.device, copy=True)
        saved = (x for x in state if x.startswith(self._prefix) or x == FULLEST)
        own = {label.removeprefix(self._prefix): state[label] for label in saved}
        at_rate, part = _at_rate_for(ranks.ranks, job, width), ranks.take(self._at_start)
        super().__init__(ranks.layout, at_rate, collective, part, own, upgraded=True)
        # The main pass's momentum would land long after its gradients, so it is let go.
        names, moments = set(ranks.layout.names), earlier_moments(state).items()
        self._carried = {x: it for x, it in moments if x.rpartition("/")[0] in names}
        self._other_steps = int(state.get(STEPS, 0)) - self._optimizer.steps

    def whole(self, part: Tensor, before: Tensor) -> Tensor:
        """Returns new weights: `before`, and then the whole block with that part in it."""
        both = empty_beside(part, len(before) + len(self._at_start))
        torch.cat([before.to(part.device), self._at_start], out=both)
        self.ranks.write(part, both)
        return both

    def own_part(self) -> dict[str, Tensor]:
        state = self._optimizer.state(is_lean=True)
        own = {self._prefix + label: tensor for label, tensor in state.items()}
        steps = torch.tensor(self._other_steps + self._optimizer.steps)
        return own | self._own_state() | {STEPS: steps}

    def _gather_state(
        self, state: dict[str, Tensor], room: Room | None, group: Collective
    ) -> dict[str, Tensor]:
        """Every server has the main pass's state, so only the round's own crosses."""
        whole = self._carried | super()._gather_state(state, room, group)
        whole = in_room(whole, room) if room else whole
        self._carried = {x: whole[x] for x in self._carried}  # so that the last copy can be freed
        return whole


def _at_rate_for(ranks: int, job: Job, width: int) -> Job:
    rate = job.server_rate * reach(job.model.rank, width) / reach(ranks, width)
    return replace(job, train=replace(job.train, server_learning_rate=rate))
