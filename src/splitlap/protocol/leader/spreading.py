"""In the last scoring, a server that has finished takes offices from the one that would end last.

Training places them by their text, so one server may have a large office and another fifty small
ones. But each office scores as much as any other, and goes on from where it was. See
journal/phases.md.
"""

from collections import defaultdict
from collections.abc import Collection

from splitlap.protocol import tier_messages as t
from splitlap.protocol.leader.effects import ToShard
from splitlap.protocol.leader.evaluator import ARRIVAL_SECONDS, Evaluator
from splitlap.protocol.leader.placement import BUSY_SHARE, Placement
from splitlap.protocol.recital import RECITED_BATCHES

SHARE_OF_TRIP = 0.25  # that a held-out pass takes, at least
LEAST_SAVED_SECONDS = 3  # a move takes some ten round trips


class Spreading:
    def __init__(self, evaluator: Evaluator, placement: Placement) -> None:
        self._evaluator, self._placement = evaluator, placement
        self._awaiting: dict[str, tuple[set[str], float]] = {}  # by server: whom, and until when

    def review(self, now: float) -> None:
        evaluator, owners = self._evaluator, self._evaluator.directory.owners
        for server, (offices, until) in list(self._awaiting.items()):
            if now > until or all(owners.get(office) == server for office in offices):
                del self._awaiting[server]
        for server in evaluator.servers if evaluator.at_work else ():
            if server not in self._awaiting:
                evaluator.ask_at(server)
        if owing := evaluator.owing:
            self._move(owing, now)

    def _move(self, owing: set[str], now: float) -> None:
        evaluator, reports = self._evaluator, self._placement.reports
        owners = evaluator.directory.owners
        left = (evaluator.measures.job.train.scored_batches + RECITED_BATCHES) / 2  # as a rule
        paces = {x: each.load.seconds_per_micro_batch for x, each in reports.items()}
        paces = {x: pace * SHARE_OF_TRIP * left for x, pace in paces.items() if pace}
        busy = {x for x in paces if reports[x].load.busy_share > BUSY_SHARE} & evaluator.at_work
        queues = defaultdict[str, list[str]](list)
        for office in sorted(owing - evaluator.moved):
            if owners[office] in busy:
                queues[owners[office]].append(office)
        free = sorted(paces.keys() - evaluator.at_work - self._awaiting.keys())
        for office, server in even_out(queues, free, paces).items():
            self._awaiting.setdefault(server, (set(), now + ARRIVAL_SECONDS))[0].add(office)
            evaluator.note_moves([office])
            evaluator.core.emit(ToShard(owners[office], t.Move(office, server, urgent=True)))


def even_out(
    queues: dict[str, list[str]], free: Collection[str], paces: dict[str, float]
) -> dict[str, str]:
    """Moves an office of the server that would end last to a free one, for as long as that helps.

    `paces` has each server's seconds for one office.
    """
    ends = {server: paces[server] * len(queue) for server, queue in queues.items()}
    taken, moves = dict.fromkeys(free, 0.0), {}
    while taken and ends:
        fullest = max(ends, key=ends.__getitem__)
        end, emptiest = min((taken[server] + paces[server], server) for server in taken)
        if end >= ends[fullest]:
            break
        ends[fullest] -= paces[fullest]
        taken[emptiest], moves[queues[fullest].pop()] = end, emptiest
    return moves if sum(taken.values()) >= LEAST_SAVED_SECONDS else {}
