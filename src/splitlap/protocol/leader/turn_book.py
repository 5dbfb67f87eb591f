"""Records which offices train apart, and which miss such a turn. `protocol/turns.py` judges that.

A box that is switched off seems to stay a moment longer. So both are counted back, from the steps
that each office has made.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from splitlap.protocol.ledger import Record
from splitlap.protocol.turns import LITTLE, Turns


class TurnBook:
    def __init__(self, start: Record) -> None:
        self.steps = start.steps
        self.by_office = dict(start.turns) or _from_shifts(start)
        self._unmixed: Counter[str] = Counter()  # steps since most of the text last made any
        self._versions = 0
        self._last_made_at: Counter[str] = Counter()  # each one's last step, in those versions
        self._missing: dict[str, bool] = {}  # the open turn, and whether anchors hold each
        self._lacking_since: dict[str, tuple[int, float]] = {}  # all steps then, and the rate
        self._forgone: set[str] = set()  # finished, and the crew trains without their anchors

    @property
    def are_taken(self) -> bool:
        return any(map(self.is_apart, self.by_office))

    def is_apart(self, office: str) -> bool:
        own = self.by_office.get(office)
        return own is not None and own.is_apart(self.steps.get(office, 0))

    def has_missed_one(self, office: str) -> bool:
        return self._of(office).last_mended_at > 0

    def is_unmended(self, office: str) -> bool:
        """Tells whether it has yet to teach enough for a job that ends at its limit."""
        return self.steps.get(office, 0) < self._of(office).mended_at("limit")

    def note_made(self, office: str, steps: int) -> None:
        self._unmixed[office] += steps
        self._last_made_at[office] = self._versions

    def note_totals(self, steps: Mapping[str, int]) -> None:
        self.steps |= steps

    def note_version(self) -> None:
        self._versions += 1
        self._count_missed(self._missing)

    def count_alone(self, only: Collection[str] | None = None) -> None:
        """Counts the latest steps as made apart."""
        for office, made in self._unmixed.items():
            if only is None or office in only:
                own = self._of(office)
                self.by_office[office] = replace(own, alone=max(0, own.alone + made))
        self._unmixed.clear()

    def count_mixed(self, sizes: Mapping[str, int]) -> None:
        """Counts them as mixed, once most of the text has made some."""
        if 2 * sum(sizes.get(office, 0) for office in self._unmixed) > sum(sizes.values()):
            self._unmixed.clear()

    def unheld(self, lacking: set[str], text: int, rate: float) -> set[str]:
        """Leaves out those that the crew has hardly trained without, as when all reconnect.

        Steps count by the share of the `rate` that is left, since the last ones change little.
        """
        steps = sum(self.steps.values())
        began = {x: self._lacking_since.get(x, (steps, rate)) for x in lacking}
        self._lacking_since = {x: (since, max(most, rate)) for x, (since, most) in began.items()}
        moved = {x: (steps - since) * most for x, (since, most) in self._lacking_since.items()}
        return {office for office in lacking if moved[office] > LITTLE * text}

    def note_missing(self, offices: set[str], unheld: set[str], forgone: set[str]) -> None:
        """These offices miss each version from now on."""
        self._missing = {office: office not in unheld for office in sorted(offices)}
        self._forgone = forgone

    def count_back(self, former: Collection[str], here: Iterable[str]) -> None:
        """Those who have just left the crew may have missed some versions already."""
        latest = max((self._last_made_at[x] for x in here if self.is_apart(x)), default=0)
        left = (office for office in self._missing if office in former)
        self._count_missed(office for office in left if self._last_made_at[office] < latest)

    def _count_missed(self, offices: Iterable[str]) -> None:
        for office in offices:
            is_held, is_needed = self._missing[office], office in self._forgone
            own = self._of(office).missing_one(self.steps[office], is_held, is_needed)
            self.by_office[office] = own

    def _of(self, office: str) -> Turns:
        return self.by_office.get(office, Turns())


def _from_shifts(start: Record) -> dict[str, Turns]:
    """Carries on the doubt of a checkpoint of release 0.3.0, which recorded only the groups."""
    steps = start.steps
    doubted = (office for group in start.history.unbalanced for office in group if office in steps)
    return {office: Turns(steps[office]).missing_one(steps[office], False) for office in doubted}
