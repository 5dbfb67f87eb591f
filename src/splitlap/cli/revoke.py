"""`splitlap revoke`: removes one office or server, and leaves the others alone."""

import argparse

from splitlap.cli.common import add_cluster_argument
from splitlap.errors import UserError
from splitlap.operator.cluster import Cluster
from splitlap.operator.etcd_authority import EtcdAuthority
from splitlap.operator.holdings import revoke
from splitlap.storage.etcd_reads import read_in_bursts


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    parser.add_argument("name", metavar="NAME", help="the office or server")
    parser.add_argument(
        "--erased",
        action="store_true",
        help="no copy of this server's invite is left, so etcd need not refuse its certificate",
    )
    parser.add_argument(
        "--now",
        action="store_true",
        help="shut this server out at once, even if it has the only copy of a checkpoint",
    )


@read_in_bursts()
def run(arguments: argparse.Namespace) -> int:
    cluster = Cluster.open(arguments.cluster)
    cluster.require_obeyed(but=arguments.name)
    revoke(cluster, arguments.name, arguments.now)
    is_server = cluster.roster.last_read().members[arguments.name].role == "server"
    if is_server and (authority := EtcdAuthority.of(cluster)):
        print(f"{authority.revoked_file} now lists its certificates. Install it on etcd's members.")
    if not arguments.erased and cluster.can_reach_etcd(arguments.name):
        raise UserError(
            f"{arguments.name!r} is off the roster, but etcd still accepts the certificate in its "
            "invite, with which it could change the roster and the job. Shut that out as "
            "docs/security.md says, and run this again. If the invite is destroyed, add --erased."
        )
    if cluster.settings.path:  # which a clone has too. A revocation outlives any restore
        cluster.require_confirmed()
    print(f"Revoked {arguments.name!r}. The servers end its connections within seconds.")
    return 0
