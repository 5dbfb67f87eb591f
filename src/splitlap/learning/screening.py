"""Checks what an office sends, so that one faulty box cannot undo what all the others teach.

1. Fit. An honest tensor 3 is m(h) - W[label], so m(h) - g is a row of the head but for the codec's
   noise, and noise averages out. That takes a sweep of the head, so it is checked only when the
   shard asks, and whenever a gradient is long or one-sided enough to do harm on its own. Among
   answers a few tokens may be all that is left to learn, so each of the longest must always fit.
   One too short to misfit still shows its sign, which is always checked.
2. Surprise. <g, h> is a token's loss less the model's entropy. It is large for labels that do not
   belong to the text, which fit as well as true ones. But so it is for a rare answer. So it counts
   only deep in a run of learnt tokens, and only if the base model is surprised too. An answer of
   any length, however rare, ends in a stop token, and one with wrong labels does not. A list of
   keywords surprises any model, but each of its labels is the token that tensor 1 has next.
3. Growth. Tensor 4 is about as many times longer than tensor 3 for one trip as for another.
4. A contribution is cut to a few times the offices' usual length, unless the server's own gradient
   for its text was as unusual, and may not repeat the last one. With too few offices to know what
   is usual, the server block's own gradients still bound it.
5. An office gives its layers' answer to fixed public tokens (known_answer.py).
6. Feedback's sign comes apart from tensor 3, which passes all of the above, and its size is
   bounded (preference.py).

The nearest row is as telling as the label. It lives only inside `fits`, and nothing that is formed
here is stored, sent or logged: a check gives a fixed sentence, or none.
"""

import math
from collections import defaultdict, deque
from collections.abc import Iterable, Sequence
from statistics import median, median_high

import torch
from torch import Tensor
from torch.nn.functional import normalize

from splitlap.learning.capped_head import CappedHead
from splitlap.learning.head import Head

# Each completes "declined, because ...".
SURPRISE = "its labels did not belong to its text"
REPEAT = "it sent the same contribution for different text"
ABSURD = "its contribution was absurdly large"

# Squared lengths, in mean squared rows of the head.
ONE_SIDED, LONG = 8, 3  # of a trip's sum over the root of its tokens, and of a row; prose has 1
ROUNDING, SHARED_ROUNDING = 5e-3, 1e-4  # between unlike machines: at each token, and alike at all
FIT_TOKENS, FIT_DEVIATIONS = 256, 7
SURPRISE_NATS, SURPRISE_SPREAD = 2, 12
OPENING_TOKENS = 16  # of an answer, which may be a code, a list of tags or anything else
PROMPT_TOKENS = 3  # at least. Prose has only a tokenizer's start tokens between its documents.
FEWEST_TO_FOLLOW = 128  # tokens: with fewer, `follows_text` may miss that true labels are true
SAME_LABEL = 0.6  # the cosine between two codings of one row of the head
RARE_LABEL = 4  # times in a trip, at most
NEIGHBOURS = 4  # tokens this near are alike for being near
LOUD_DIRECTIONS, QUIET_DIRECTION = 32, 0.01  # the mean direction has 1
CHANCE_DEVIATIONS, CHANCE_LIKENESS = 3, 0.02
TOKEN_NOISE = 2  # times the codec's usual, that one token may have
PREDICTED_ERROR = 0.15  # of a trip's squared length, where no row predicts another
CLIPPED = 0.2  # of a token's squared length: the codec now and then cuts one large value short
END_ROUNDING = 0.1  # in rows; another row is about 2 off
LONGEST_TOKENS, TOKEN_ROUNDING = 4, 0.03  # in rows: ten times the most seen between unlike machines
GROWTH_FACTOR = 100
RECENT_TRIPS = 64
CONTRIBUTION_FACTOR, ABSURD_FACTOR = 4, 100
OFFICES_COMPARED = 128  # the latest to contribute, whose median length is the usual one
SKETCH_VALUES = 4096


class Calmest:
    """The least surprise of recent trips. An untrained model is surprised by every office."""

    def __init__(self) -> None:
        self._recent: deque[float] = deque(maxlen=RECENT_TRIPS)

    def note(self, surprises: Iterable[float]) -> None:
        self._recent += surprises

    @property
    def surprise(self) -> float:
        """Infinite if none is known. Any under `SURPRISE_NATS` sets the same bar."""
        return max(SURPRISE_NATS, min(self._recent, default=math.inf))


class TripScreen:
    """Tensors are [trips, sequences, tokens, width], and 0 where a token has no loss."""

    def __init__(self, head: Head, codec_error: float, predicted: bool = False) -> None:
        """`codec_error` is the squared error of a coded tensor 3, over its squared length."""
        self._head, self._codec_error = head, codec_error
        self._most_error = PREDICTED_ERROR if predicted else 0
        self.calmest = Calmest()
        self.tiers_calmest = math.inf  # or an office with a server to itself would set its own bar
        self._growths: deque[float] = deque(maxlen=RECENT_TRIPS)

    def too_long(self, sent: Tensor) -> bool:
        """Whether any row is longer than a loss could make it, with room for the codec."""
        return not sent.norm(dim=-1).max() <= 2 * self._head.gradient_limit

    def could_harm(self, gradients: Tensor, mask: Tensor) -> list[bool]:
        """Which trips must be shown to fit."""
        scale = mask.sum((1, 2)) * self._head.mean_square
        one_sided = gradients.sum((1, 2)).square().sum(1) > ONE_SIDED * scale
        return (one_sided | (_lengths(gradients).square() > LONG * scale)).tolist()

    def fits(self, sent: Tensor, expected: Tensor) -> bool:
        """For [tokens, width] of one trip: its tensor 3, and m(h) as the office should have it."""
        (tokens, width), points = sent.shape, expected - sent
        errors, power = points - self._head.nearest(points), sent.square().sum()
        error, row = errors.sum(0).square().sum(), self._head.mean_square
        # Predicted rows err by how well they predict each other, so their own scatter is the bar.
        scatter = (errors.square().sum() - error / max(1, tokens)).minimum(self._most_error * power)
        noise = scatter.maximum(self._codec_error * power) + ROUNDING * row * tokens
        margin = 1 + FIT_DEVIATIONS * math.sqrt(2 / width)
        clipped = CLIPPED * sent.square().sum(1).max() if tokens else 0
        return bool(error <= margin * noise + clipped + SHARED_ROUNDING * row * tokens**2)

    def each_fits(self, sent: Tensor, expected: Tensor) -> bool:
        """Whether every token, given as for `fits`, fits by itself and has the right sign.

        `fits` leaves room for the rounding of many tokens, which could hide one. The test of the
        sign is relative to the token's length, so it holds however certain the model is.
        """
        points, noise = torch.cat([expected - sent, expected + sent]), self._noise(sent)

        def fits_only_negated(errors: Tensor) -> bool:
            as_sent, negated = errors.chunk(2)
            return bool(((negated < noise) & (as_sent > 2 * noise)).any())

        errors = (points - self._head.nearest(points)).square().sum(1)
        if not self._beyond_noise(errors[: len(sent)], sent).max() <= TOKEN_ROUNDING:
            return False
        # `nearest` blends rows that are nearly equal, so an honest label of those can look negated.
        return not (fits_only_negated(errors) and fits_only_negated(self._head.gaps(points)))

    def ends_in(self, stops: Sequence[int], sent: Tensor, expected: Tensor) -> bool:
        """Whether at least half of these tokens, given as for `fits`, are labelled as stops."""
        errors = torch.cdist(expected - sent, self._head.rows(stops)).amin(1).square()
        return bool(self._beyond_noise(errors, sent).median() <= END_ROUNDING)

    def _beyond_noise(self, errors: Tensor, sent: Tensor) -> Tensor:
        """What the codec cannot explain of each token's squared error, in rows."""
        return (errors - self._noise(sent)) / self._head.mean_square

    def _noise(self, sent: Tensor) -> Tensor:
        return (TOKEN_NOISE * self._codec_error + CLIPPED) * sent.square().sum(1)

    def surprised(
        self, gradients: Tensor, outputs: Tensor, mask: Tensor, label_rows: Tensor | None = None
    ) -> set[int]:
        """By which trips. A capped head needs `label_rows`: m(h) less tensor 3 as it was sent."""
        inner = torch.constant_pad_nd(mask, (OPENING_TOKENS, 0))
        inner = inner.unfold(-1, OPENING_TOKENS + 1, 1).all(-1)
        each = torch.linalg.vecdot(gradients, outputs).masked_fill_(~inner, math.nan)
        if isinstance(self._head, CappedHead):
            assert label_rows is not None
            each[inner] = self._head.surprise(outputs[inner], label_rows[inner])
        typical, spread = each.flatten(1).nanmedian(1).values, inner.sum((1, 2)).rsqrt()
        lows = (typical - SURPRISE_SPREAD * spread).tolist()
        highs = (typical + SURPRISE_SPREAD * spread).tolist()
        known = [x for x in (self.tiers_calmest, self.calmest.surprise, *highs) if x < math.inf]
        limit = SURPRISE_NATS + 2 * max(0, min(known, default=0) - SURPRISE_NATS)
        self.calmest.note(high for low, high in zip(lows, highs, strict=True) if low <= limit)
        return {trip for trip, low in enumerate(lows) if low > limit}

    def overflowed(self, gradients: Tensor, returned: Tensor) -> bool:
        """Whether any trip's gradient blew up on its way down to tensor 4."""
        growths = (_lengths(returned) / _lengths(gradients).clamp_min(1e-12)).tolist()
        self._growths += (growth for growth in growths if 0 < growth < math.inf)
        limit = GROWTH_FACTOR * median(self._growths or [0])
        return not all(growth <= limit for growth in growths)


class ContributionScreen:
    """One server's. It remembers a length and a few of the numbers for each of its offices."""

    def __init__(self, codec_error: float) -> None:
        self._same = 1 - 1.5 * codec_error - 1e-4  # the cosine between two codings of one vector
        self._lengths: dict[str, tuple[float, ...]] = {}
        self._passes: defaultdict[str, dict[int, float]] = defaultdict(dict)  # lengths, by seq
        self._last: dict[str, tuple[int | None, Tensor]] = {}
        self._longest_pass = 0.0

    def note_pass(self, length: float, trips: Iterable[tuple[str, int]] = ()) -> None:
        """Of the server block's gradient for these offices' micro-batches."""
        self._longest_pass = max(self._longest_pass, length)
        for office, seq in trips:
            self._passes[office][seq] = length

    def refusal(self, office: str, gradient: Tensor, epoch: int | None, trips: int) -> str:
        """`epoch` is None if it spans several. Only within one is the text sure to be different."""
        if 0 < ABSURD_FACTOR * trips * self._longest_pass < gradient.norm():
            return ABSURD
        if epoch is None or office not in self._last or self._last[office][0] != epoch:
            return ""
        cosine = torch.cosine_similarity(_sketch(gradient), self._last[office][1], 0)
        return REPEAT if cosine > self._same else ""

    def take(
        self,
        office: str,
        gradient: Tensor,
        epoch: int | None,
        trips: int,
        tokens: int,
        seqs: Iterable[int] = (),
    ) -> float:
        """Notes a contribution that joins a merge, and returns the share of it that may.

        It goes by the kindest of three measures: a micro-batch may have 2 tokens to learn or 512,
        and the model may know its answers already or be sure of the wrong ones.
        """
        self._last[office] = (epoch, _sketch(gradient).clone())
        length = float(gradient.norm())
        ours = math.hypot(*(self._passes[office].pop(seq, 0) for seq in seqs))
        scales = math.sqrt(trips), math.sqrt(tokens or 1), ours or math.sqrt(trips)
        self._lengths.pop(office, None)
        if len(self._lengths) >= OFFICES_COMPARED:
            del self._lengths[next(iter(self._lengths))]
        own = self._lengths[office] = tuple(length / scale for scale in scales)
        usual = map(median_high, zip(*self._lengths.values(), strict=True))
        shares = [
            CONTRIBUTION_FACTOR * u / o if o and u else 1 for u, o in zip(usual, own, strict=True)
        ]
        return min(1, max(shares))


def follows_text(labels: Tensor, activations: Tensor, at: tuple[Tensor, ...]) -> bool:
    """Whether `labels`, the rows of one trip's tokens `at`, are those of the text's next tokens.

    If so, two labels are alike where tensor 1 is alike one place later. Shifted labels show that
    at another place, and random ones at none. Within a run of one token, as of dots, true labels
    and shifted ones are the same, so the rarer labels may show it alone.
    """
    if _follows(labels, activations, at):
        return True
    units = normalize(labels)
    rest = (units @ units.T > SAME_LABEL).sum(1) <= RARE_LABEL
    return _follows(labels[rest], activations, tuple(each[rest] for each in at))


def _follows(labels: Tensor, activations: Tensor, at: tuple[Tensor, ...]) -> bool:
    (rows, places), last = at, activations.shape[1] - 1
    pairs = torch.triu_indices(len(labels), len(labels), NEIGHBOURS, device=labels.device).unbind()
    if not len(pairs[0]):
        return False

    def likenesses(vectors: Tensor) -> Tensor:
        units = normalize(vectors - vectors.median(0).values)  # one token may be very long
        units = _without_loud_directions(normalize(units - units.mean(0)))
        cosines = (units @ units.T)[pairs]
        return normalize(cosines - cosines.mean(), dim=0)

    theirs = (activations[rows, (places + later).clamp_max(last)] for later in range(3))
    here, next_, after = (torch.stack([*map(likenesses, theirs)]) @ likenesses(labels)).tolist()
    chance = CHANCE_LIKENESS + CHANCE_DEVIATIONS / math.sqrt(len(pairs[0]))
    # A deep layer also holds the token before, and foresees the one after.
    return bool(next_ > max(max(0, 2 * here) + chance, after / 1.4))


def _without_loud_directions(units: Tensor) -> Tensor:
    """The same likenesses, with the loudest directions turned down: they can drown the token."""
    loudness, axes = torch.linalg.eigh((units @ units.T).nan_to_num().double())
    most = loudness[-LOUD_DIRECTIONS:][0].clamp_min(QUIET_DIRECTION)
    return normalize(axes * loudness.clamp_min(0).minimum(most).sqrt()).float()


def tokens_to_fit(mask: Tensor) -> tuple[Tensor, ...]:
    """Indices of those with a loss, thinned evenly."""
    found = mask.nonzero()
    return found[:: max(1, math.ceil(len(found) / FIT_TOKENS))].unbind(1)


def longest_tokens(sent: Tensor, mask: Tensor) -> tuple[Tensor, ...]:
    """Indices of those with a loss whose tensor 3 is longest."""
    order = sent[mask].norm(dim=1).argsort(descending=True)
    return mask.nonzero()[order[:LONGEST_TOKENS]].unbind(1)


def ends_of_answers(mask: Tensor) -> tuple[Tensor, ...]:
    """Indices of the last token of each run with a loss that follows a prompt."""
    before = torch.constant_pad_nd(mask, (PROMPT_TOKENS, 0), True)[:, :-1]
    prompted = ~before.unfold(1, PROMPT_TOKENS, 1).any(2)
    edges = torch.constant_pad_nd(mask, (1, 1)).diff()
    firsts, lasts = mask & edges[:, :-1], mask & edges[:, 1:]
    return lasts.nonzero()[prompted[firsts]].unbind(1)


def _sketch(flat: Tensor) -> Tensor:
    return flat[:: math.ceil(len(flat) / SKETCH_VALUES) | 1]  # odd, so not one column of a matrix


def _lengths(tensors: Tensor) -> Tensor:
    lengths: Tensor = torch.linalg.vector_norm(tensors.flatten(1), dim=1)
    return lengths
