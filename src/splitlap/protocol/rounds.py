"""What a job remembers of its rounds, in which offices teach their chats again.

`leader/rounds.py` decides who is called to one, and `ledger.round_numbers` numbers its trips.
"""

from collections.abc import Mapping
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from splitlap.job import MOST_ROUNDS
from splitlap.protocol.ranges import Ranges

MOST_EDGES = 2048  # two for each part of a snapshot, with room to spare


class Offer(Struct, frozen=True, array_like=True):
    """What an office can teach again, and how often its terms allow that."""

    chats: Ranges = Ranges()  # the indices of a round's micro-batches
    most_rounds: Annotated[int, Meta(ge=0, le=MOST_ROUNDS)] = 0

    def __post_init__(self) -> None:
        if len(self.chats.edges) > MOST_EDGES:
            raise ValueError("an office's chats have too many ranges")


class RoundBook(Struct, frozen=True, omit_defaults=True):
    offers: dict[str, Offer] = {}  # of each office with chats, when it last came
    calls: dict[str, int] = {}  # the rounds to which each has been called, finished or not
    sizes: dict[str, int] = {}  # the micro-batches that each had to send, at its last call
    pupils: tuple[str, ...] = ()  # of the round that is open. With none, the main pass is
    ended_at: int = 0  # the checkpoint that first had the weights that the last round left
    marks: int = 0  # of those at which a job with a lag looks for pupils, the ones behind it
    # Offices that are paused as faulty: why, the seconds for which each is still awaited, and its
    # merged micro-batches. Each round is a generation, and must not begin that wait again.
    suspects: dict[str, tuple[str, float, int]] = {}

    def calling(self, pupils: Mapping[str, int]) -> "RoundBook":
        """Closes the open round, and opens one for these offices, if there are any.

        Each comes with the micro-batches of its last round that it goes on with, or 0 for its next.
        """
        calls = self.calls | {x: self.calls.get(x, 0) + 1 for x, rest in pupils.items() if not rest}
        sizes = self.sizes | {x: rest or len(self.chats_of(x)) for x, rest in pupils.items()}
        return replace(self, calls=calls, sizes=sizes, pupils=tuple(sorted(pupils)))

    def with_offer(self, office: str, offer: Offer) -> "RoundBook":
        others = {name: each for name, each in self.offers.items() if name != office}
        return replace(self, offers=others | {office: offer} if offer.chats.edges else others)

    def chats_of(self, office: str) -> Ranges:
        return self.offers.get(office, Offer()).chats

    def rounds_left(self, office: str, most: int) -> int:
        """`most` is the job's own bound, which holds whatever an office offers."""
        allowed = min(most, self.offers.get(office, Offer()).most_rounds)
        return max(0, allowed - self.calls.get(office, 0))
