"""Times the stages of a few consecutive trips now and then, for the report's timeline."""

from typing import Any

from splitlap.protocol import client as c

SKIPPED, TRACED, PERIOD = 20, 48, 1000
STAGES = {c.Forward: "forward", c.Loss: "loss", c.Backward: "backward"}


class Tracer:
    def __init__(self) -> None:
        self._trips = 0
        self._traces: dict[int, dict[str, Any]] = {}

    def begin(self, seq: int) -> None:
        self._traces.pop(seq, None)
        if 0 <= self._trips % PERIOD - SKIPPED < TRACED:
            self._traces[seq] = {}
        self._trips += 1

    def note(self, seq: int, name: str, value: float | tuple[float, float]) -> bool:
        """Returns whether this trip is traced. For any thread."""
        if (trace := self._traces.get(seq)) is not None:
            trace[name] = value
        return trace is not None

    def end(self, seq: int) -> dict[str, Any] | None:
        return self._traces.pop(seq, None)
