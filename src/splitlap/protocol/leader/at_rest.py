"""A job's figures while no generation runs."""

from msgspec.structs import replace

from splitlap.job import Job
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.overview import overview
from splitlap.protocol.ledger import Record
from splitlap.protocol.status import Status


def saved_figures(job: Job, generation: int, record: Record, offices: frozenset[str]) -> Status:
    """Reads them from the record of the checkpoint that the job would go on from."""
    leader = Leader(job, generation, record, 0, [""], "", 0)
    leader.set_roster(offices)
    return replace(overview(leader, 0, 0), leader="", servers=[], notice="")
