"""Which of this machine's cores each node runs on."""

import os
from dataclasses import dataclass

from splitlap.errors import UserError
from splitlap.job import Local


@dataclass(frozen=True)
class CorePlan:
    servers: list[list[int]]
    others: list[int]  # clients, shapers and etcd share these

    def client_threads(self, clients: int) -> int:
        return max(1, len(self.others) // clients)


def usable_cores() -> list[int]:
    return sorted(os.sched_getaffinity(0))


def plan_cores(local: Local, cores: list[int]) -> CorePlan:
    """By default the servers divide half of the cores. Where there are too few, nodes share."""
    each = local.server_cores or max(1, len(cores) // (2 * local.servers))
    if each > len(cores):
        raise UserError(
            f"local.server_cores is {each}, but this run may use only {len(cores)} cores. "
            "Lower it, or leave it out for a fair share."
        )
    wanted = each * local.servers
    if wanted < len(cores):
        return CorePlan([cores[at : at + each] for at in range(0, wanted, each)], cores[wanted:])
    wrapped = [cores[index % len(cores)] for index in range(wanted)]
    return CorePlan([wrapped[at : at + each] for at in range(0, wanted, each)], cores)
