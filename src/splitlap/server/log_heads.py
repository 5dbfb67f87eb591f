"""Writes the job's ledger near the head of each part of a server's log.

Old parts are deleted, and `audit` then takes up the history from the first ledger that is left.
"""

from collections.abc import Mapping

from splitlap.server.peers import Begin
from splitlap.storage.checkpoints import RECORD_FILE
from splitlap.storage.events import EventLog
from splitlap.storage.migration import read_record


class LogHeads:
    """Logs the ledger in each part of the log, and always for a generation's first checkpoint."""

    def __init__(self, log: EventLog, begin: Begin) -> None:
        self._log, self._begin = log, begin
        self._part_at_barrier, self._part_with_ledger = 0, -1

    def before_barrier(self) -> None:
        """Notes the log's part, since a ledger is of use only in the part that has its barrier."""
        self._part_at_barrier = self._log.rotations

    def sealed(self, files: Mapping[str, bytes]) -> None:
        if self._part_at_barrier == self._part_with_ledger:
            return
        self._part_with_ledger, begin = self._part_at_barrier, self._begin
        record = read_record(files[RECORD_FILE])
        accounts = record.accounts.items()
        self._log.write(
            "ledger",
            begin.generation,
            checkpoint=record.number,
            cut_at=record.version,
            restore=begin.restore,
            members=list(begin.members),
            bound=begin.job.train.bound,
            sets={name: (x.server_set.edges, x.client_set.edges) for name, x in accounts},
        )
