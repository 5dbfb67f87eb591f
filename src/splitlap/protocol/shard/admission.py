"""What a server can take on: the bytes of its budget, and the trips that its speed allows."""

from collections import deque
from dataclasses import dataclass
from math import ceil, inf

from msgspec import UNSET

from splitlap.job import Job

BACKLOG_SECONDS = 1.5  # of accepted work, beyond what is on the links
HEADROOM = 1.5  # for uneven round trips
STEPS_TIMED = 3  # the quickest counts, since one may have waited for a checkpoint or a pause
CHECKPOINTS_HELD = 3  # the committed one, the open one, and the files of one that is being copied
FEWEST_TRIPS = 128  # that checkpoints leave room for. The rest of them is then held on the disk


@dataclass(frozen=True)
class Costs:
    """Sizes that follow from the model and the codec. Those of tensors are for prose."""

    trip_bytes: int
    evaluation_bytes: int
    gradient_bytes: int
    contribution_bytes: int
    pass_size: int  # micro-batches in the largest pass
    lanes: int = 1  # passes that can run at once
    anchor_bytes: int = 0  # with its target, if not a trip's
    checkpoint_bytes: int = 0  # at most
    input_bytes: int = 0  # of tensor 1
    most_scale: int = 1  # of any session
    weights_bytes: int = 0  # of one version, at most
    is_queued: bool = False  # the lanes are places in the queue of one device
    feedback_scale: int = 2  # times the bytes of a plain trip or score, that one of feedback takes

    @property
    def largest_message(self) -> int:
        tensors = self.most_scale * max(self.trip_bytes, self.evaluation_bytes)
        return max(tensors, self.contribution_bytes)

    @property
    def sum_bytes(self) -> int:
        """A pass's summed gradient, at most: a checkpoint has the weights and two moments."""
        return self.checkpoint_bytes // 3


class Budget:
    """A server's bytes of memory, and how many are reserved.

    `total` and `held` are for accepted work. `limit` and `peak` include what is set aside for
    checkpoints and old weights.
    """

    def __init__(self, limit: int, costs: Costs | None = None) -> None:
        self.limit, self.checkpoints, self.held, self._least = limit, 0, 0, 0
        self.excess = 0  # of checkpoints over their share, while the disk cannot take them
        self.old_weights = 0  # copies that room is set aside for
        if costs:
            needed = CHECKPOINTS_HELD * costs.checkpoint_bytes
            usual = FEWEST_TRIPS * costs.trip_bytes + costs.contribution_bytes
            self._least = max(usual, costs.largest_message)
            self.checkpoints = max(0, min(needed, limit - self._least))
        self.total, self.peak = limit - self.checkpoints, self.checkpoints

    @classmethod
    def of(cls, job: Job, costs: Costs) -> "Budget":
        """By default checkpoints are extra, or a large adapter's would crowd out the graphs."""
        keeps_graphs = costs.pass_size == 1
        limit = int(job.server.budget_mib(costs.lanes if keeps_graphs else 0) * 2**20)
        if job.server.given_mib is UNSET:
            limit += CHECKPOINTS_HELD * costs.checkpoint_bytes
        budget = cls(limit, costs)
        if job.train.bound and costs.weights_bytes and not job.train.refreshes:
            budget._set_aside(job.train.bound, costs.weights_bytes)
        return budget

    def _set_aside(self, most: int, size: int) -> None:
        """Gives old weights up to half of what can be spared. One copy is a pass's, and extra."""
        further = min(most - 1, max(0, self.total - self._least) // 2 // size)
        self.old_weights = 1 + further
        self.total -= further * size
        self.peak = self.in_use

    @property
    def free(self) -> int:
        return max(self.total - self.excess, min(self.total, self._least)) - self.held

    @property
    def in_use(self) -> int:
        return self.limit - self.total + self.excess + self.held

    def reserve(self, size: int) -> bool:
        """Enforces *accepted*: a trip's bytes are reserved before its first one may be sent."""
        if size > self.free:
            return False
        self.held += size
        self.peak = max(self.peak, self.in_use)
        return True

    def release(self, size: int) -> None:
        self.held -= size


class Workload:
    """How much work a server takes on, by Little's law.

    Its lanes bound its pace, and so do the tier's steps, each of which takes one batch. A longer
    queue adds no speed, delays the office that the job waits for, and traps its clients if the
    server slows.
    """

    def __init__(self, lanes: int) -> None:
        self.lanes = lanes  # with those that it borrows
        self.own_pace = 0.0  # the server's seconds for a trip; the shell measures it
        self.reach = 1.0  # borrowed lanes multiply its speed by this
        self.turnaround = 1.0  # seconds from an Output to its Gradient, over all clients
        self.answering = 1.0  # and from a credit to its Activation
        self.slots = inf  # its part of a batch, where trips wait for slots
        self.step_seconds = deque[float](maxlen=STEPS_TIMED)
        self.is_in_round = False  # whose batches are too small to keep the lanes busy
        self._joined = 0.0  # gradients that this server has lately given a version

    @property
    def pace(self) -> float:
        return self.own_pace / self.reach

    @property
    def most_open(self) -> int:
        """Trips with credit: those at the clients, and enough to keep the lanes busy.

        More would only wait here, and a client whose window cannot cover that wait falls behind.
        """
        away = self.answering + self.turnaround
        by_lanes = max(
            2 * self.lanes + self._trips_in(away), self._trips_in(away + BACKLOG_SECONDS)
        )
        if self.is_in_round and self.slots < inf:
            return min(by_lanes, self._taken_in(away))
        return int(min(by_lanes, 2 * self.lanes + self._stepped_in(away + BACKLOG_SECONDS)))

    def note_pace(self, seconds: float) -> None:
        self.own_pace = seconds

    def note_slots(self, slots: float) -> None:
        self.slots = slots

    def note_version(self, joined: int) -> None:
        self._joined += 0.25 * (joined - self._joined)

    def note_loans(self, reach: float, lanes: int) -> None:
        self.reach, self.lanes = reach, lanes

    def note_answer(self, seconds: float) -> None:
        self.answering += 0.05 * (seconds - self.answering)

    def note_turnaround(self, seconds: float) -> None:
        self.turnaround += 0.05 * (seconds - self.turnaround)

    def most_forwarded(self, slots: int) -> int:
        """Counts the trips that keep the link full, with one version's `slots` in hand."""
        in_hand = min(slots, self._trips_in(BACKLOG_SECONDS))
        return self.lanes + in_hand + self._trips_in(HEADROOM * self.turnaround)

    def _stepped_in(self, seconds: float) -> float:
        """Counts the trips that steps take in that time, and one version's more."""
        if self.slots == inf or 0 in self.step_seconds:
            return inf
        if not self.step_seconds:
            return FEWEST_TRIPS
        return self.slots * (1 + seconds / min(self.step_seconds))

    def _taken_in(self, seconds: float) -> int:
        """Counts a round's trips for the open version, and for those that may close in that time.

        Each takes a pass and a step, one after the other. Any more trips would only age here.
        """
        slots, version = max(self.slots, self._joined), self.pace + min(self.step_seconds or [0])
        return ceil(slots) + ceil(HEADROOM * slots * (seconds / version if version else 1))

    def _trips_in(self, seconds: float) -> int:
        return ceil(seconds / self.pace) if self.pace else 0
