"""Sums the steps that one block takes in shift 1's turns, so that they can be given more weight.

Every server does the same elementwise arithmetic on the same weights, so replicas stay identical.
"""

from torch import Tensor, tensor, zeros_like

from splitlap.protocol.shifts import Blend
from splitlap.protocol.tier_messages import Close

# Beside the optimizer's state in a checkpoint, if the job has two shifts.
TURN = "turn_"
SHIFT, BEGAN, EARLIER = f"{TURN}shift", f"{TURN}began", f"{TURN}earlier"


class Turns:
    def __init__(self, saved: dict[str, Tensor]) -> None:
        """Takes from a saved state the shift at work, and the weights that a blend needs.

        Those are its turn's first weights, and shift 1's earlier steps.
        """
        self.state = {key: saved[key].clone() for key in (SHIFT, BEGAN, EARLIER) if key in saved}

    def before_step(self, close: Close, weights: Tensor) -> Tensor:
        """Notes whose turn it is, and returns the weights to step from: these, or their blend."""
        if close.shift is None:
            self.state = {}
            return weights
        new = self.blended(close.blend, weights) if close.blend else weights
        if close.blend or not self.state or close.shift != self.state[SHIFT]:
            earlier = self._steps(weights.cpu()) if self.state else zeros_like(new.cpu())
            self.state = {SHIFT: tensor(close.shift), BEGAN: new.cpu(), EARLIER: earlier}
        return new

    def blended(self, blend: Blend, weights: Tensor) -> Tensor:
        last = weights.cpu()
        change = blend.boost * self._steps(last) - blend.undo * (last - self.state[BEGAN])
        return (last + change).to(weights.device)

    def _steps(self, weights: Tensor) -> Tensor:
        return self.state[EARLIER] + self.state[SHIFT] * (weights - self.state[BEGAN])
