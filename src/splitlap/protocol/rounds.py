"""What a job remembers of its rounds, in which offices teach some of their chats again.

`leader/rounds.py` decides who is called to one, and `client/lessons.py` what each then sends.
"""

from collections.abc import Mapping
from itertools import chain
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from splitlap.job import MOST_ROUNDS
from splitlap.protocol.ranges import Ranges

MOST_EDGES = 2048  # two for each part of a snapshot, with room to spare
ROUNDS_FROM, MOST_IN_ROUND = 2**49, 2**37  # see `ledger.py`
SHORT_LESSON = 32  # micro-batches, and the most times that a lesson has one chat
FACT_PASSES = 8  # over its chats, in which an answer that has a few wordings is learnt


def round_numbers(round_: int, size: int) -> Ranges:
    """Numbers the micro-batches of a lesson in that round, which counts from 1."""
    start = ROUNDS_FROM + round_ * MOST_IN_ROUND
    return Ranges((start, start + size) if size else ())


class Offer(Struct, frozen=True, array_like=True):
    """What an office can teach again, and how often its terms allow that."""

    chats: Annotated[int, Meta(ge=0, lt=2**36 >> MOST_ROUNDS)] = (
        0  # the micro-batches that they fill
    )
    most_rounds: Annotated[int, Meta(ge=0, le=MOST_ROUNDS)] = 0
    is_bounded: bool = False  # its terms count passes, so anchors may not teach it any further

    def longest_lesson(self, round_: int) -> int:
        """Bounds the micro-batches of that round, at the leader and again at the office."""
        passes = min(SHORT_LESSON, FACT_PASSES << (round_ - 1))
        return 2 * max(SHORT_LESSON, self.chats * passes)

    @property
    def numbers(self) -> Ranges:
        """Those of all the lessons that it allows."""
        rounds = range(1, 1 + self.most_rounds)
        lessons = (round_numbers(each, self.longest_lesson(each)).edges for each in rounds)
        return Ranges(tuple(chain(*lessons)))


class RoundBook(Struct, frozen=True, omit_defaults=True):
    offers: dict[str, Offer] = {}  # of each office with chats, when it last came
    lessons: dict[str, tuple[int, ...]] = {}  # the size of each one's, finished or not
    sizes: dict[str, int] = {}  # the micro-batches that each had to send, at its last call
    pupils: tuple[str, ...] = ()  # of the round that is open. With none, the main pass is
    began_at: int = 0  # the checkpoint that first had the weights that the main pass last left
    ended_at: int = 0  # the checkpoint that first had the weights that the last round left
    marks: int = 0  # of those at which a job with a lag looks for pupils, the ones behind it
    # Offices that are paused as faulty: why, the seconds for which each is still awaited, and its
    # merged micro-batches. Each round is a generation, and must not begin that wait again.
    suspects: dict[str, tuple[str, float, int]] = {}

    def calling(self, lessons: Mapping[str, int], rests: Mapping[str, int]) -> "RoundBook":
        """Closes the open round, and opens one for these offices, if there are any.

        Some ask for a new lesson of so many micro-batches, and some go on with the rest of one.
        """
        longest = {x: self.offers[x].longest_lesson(1 + self.calls(x)) for x in lessons}
        new = {x: min(size or self.offers[x].chats, longest[x]) for x, size in lessons.items()}
        every = self.lessons | {x: (*self.lessons.get(x, ()), size) for x, size in new.items()}
        pupils = tuple(sorted({*new, *rests}))
        return replace(self, lessons=every, sizes={**self.sizes, **new, **rests}, pupils=pupils)

    def with_offer(self, office: str, offer: Offer) -> "RoundBook":
        others = {name: each for name, each in self.offers.items() if name != office}
        return replace(self, offers=others | {office: offer} if offer.chats else others)

    def calls(self, office: str) -> int:
        return len(self.lessons.get(office, ()))

    def numbers(self, office: str) -> list[Ranges]:
        """Numbers the micro-batches of each of its lessons."""
        return [round_numbers(*each) for each in enumerate(self.lessons.get(office, ()), 1)]

    def rounds_left(self, office: str, most: int) -> int:
        """`most` is the job's own bound, which holds whatever an office offers."""
        allowed = min(most, self.offers.get(office, Offer()).most_rounds)
        return max(0, allowed - self.calls(office))
