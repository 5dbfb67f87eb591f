"""Times the leader's work that grows with the offices: reports, sweeps, statuses and checkpoints.

python -m benchmarks.studies.leader_load 400 5000 10000

The real leader runs a minute of virtual time with 16 servers, and commits every 30 s.
"""

import sys
import time

import msgspec

from splitlap.job import Job, Model, with_settings
from splitlap.protocol import tier_messages as t
from splitlap.protocol.leader.checkpointing import OpenCheckpoint
from splitlap.protocol.leader.core import Leader
from splitlap.protocol.leader.overview import overview
from splitlap.protocol.ledger import Account, Record
from splitlap.protocol.ranges import Ranges
from splitlap.protocol.status import ClientLoad, ServerLoad
from splitlap.storage.files import encode_sealed

SECONDS, CHECKPOINT_SECONDS = 60, 30
SERVERS = [f"server-{number}" for number in range(16)]


def measure(offices: int) -> float:
    """Returns the share of a core."""
    owners = {f"office-{n:05}": SERVERS[n % len(SERVERS)] for n in range(offices)}

    def accounts(done: int) -> dict[str, Account]:
        sets = Ranges.below(done + 2), Ranges.below(done)
        return {name: Account("digest" * 10, 100_000, *sets) for name in owners}

    def report(server: str) -> bytes:
        loads = {x: ClientLoad(0.1, 0.2, 0.1, 0.2, 1) for x in owners if owners[x] == server}
        return msgspec.msgpack.encode(t.Report(ServerLoad(seconds_per_micro_batch=0.1), loads))

    job = with_settings(Job(model=Model(name="any")), ["train.batch=32", "train.max_staleness=10"])
    leader = Leader(job, 2, Record(number=1, accounts=accounts(500)), 2, SERVERS, "", 0)
    leader.evaluator.is_owed, leader.evaluator.due_at = False, 1e9
    leader.set_roster(frozenset(owners))
    leader.directory.owners |= owners
    leader.directory.answered |= owners.keys()
    reports = {server: report(server) for server in SERVERS}
    began, status_at = time.process_time(), 0.0
    for now in range(1, SECONDS + 1):
        for server, coded in reports.items():
            leader.from_shard(server, msgspec.msgpack.decode(coded, type=t.Report), now)
        leader.poll(now)
        if now >= status_at:
            encode_sealed(overview(leader, 1, 1e-6))
            status_at = now + getattr(leader.measures, "sweep_seconds", 1)  # 1 in older commits
        if now % CHECKPOINT_SECONDS == 0:
            leader.open = OpenCheckpoint(now, now, now, now, accounts(500 + now), 1)
            leader.open.assemble(2, leader.measures, leader.history)
            leader.committed(now)
    return (time.process_time() - began) / SECONDS


if __name__ == "__main__":
    for count in map(int, sys.argv[1:]):
        print(f"{count:,} offices: {measure(count):.3f} of a core", flush=True)
