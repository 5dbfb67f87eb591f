"""`splitlap run` for a job whose keys come on the standard input. The release can run this too.

Arguments: the run's folder, and how many cores the largest office has to itself.
"""

import sys

import msgspec

import splitlap
from splitlap.job import Local
from splitlap.lab.local_cluster import LocalCluster

LARGEST = "client-0"


def set_cores_aside(count: int) -> None:
    """`run` deals its offices equal threads on shared cores, and has no key for anything else."""
    shared = LocalCluster._launch

    def launch(cluster, name, folder):
        plan = shared(cluster, name, folder)
        if name == LARGEST:
            plan.cores = plan.cores[-count:]
            plan.arguments[plan.arguments.index("--cores") + 1] = str(count)
        elif name.startswith("client"):
            plan.cores = plan.cores[:-count]
        return plan

    LocalCluster._launch = launch


if __name__ == "__main__":
    table = msgspec.json.decode(sys.stdin.read())
    if "pseudonymise" not in Local.__struct_fields__:  # the release keeps names anyway
        table["local"].pop("pseudonymise", None)
    if own_cores := int(sys.argv[2]):
        set_cores_aside(own_cores)
    splitlap.run(msgspec.convert(table, splitlap.Job), sys.argv[1], progress=True)
