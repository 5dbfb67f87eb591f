"""The byte budget, and the sizes of what it covers."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Costs:
    """Sizes that follow from the model and the codec."""

    trip_bytes: int
    evaluation_bytes: int
    gradient_bytes: int
    contribution_bytes: int
    pass_size: int  # micro-batches in the largest pass
    prepared_bytes: int = 0  # of m(ĥ) for one micro-batch; 0 where nothing is refreshed
    lanes: int = 1  # passes that can run at once


class Budget:
    def __init__(self, total: int) -> None:
        self.total = total
        self.held = self.peak = 0

    @property
    def free(self) -> int:
        return self.total - self.held

    def reserve(self, size: int) -> bool:
        """Enforces *accepted*: a trip's bytes are reserved before its first one may be sent."""
        if size > self.free:
            return False
        self.held += size
        self.peak = max(self.peak, self.held)
        return True

    def release(self, size: int) -> None:
        self.held -= size
