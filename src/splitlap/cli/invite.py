"""`splitlap invite`: writes the one file with which an office or a server joins."""

import argparse
import os
import shlex
from functools import partial
from pathlib import Path

from splitlap.cli.common import add_cluster_argument
from splitlap.cli.etcd import member_host, read_pem
from splitlap.errors import UserError
from splitlap.job.selection import included, unmatched
from splitlap.operator.cluster import Cluster, reaching_registry
from splitlap.operator.control import supply_servers
from splitlap.operator.etcd_authority import EtcdAuthority
from splitlap.operator.etcd_keys import has_key
from splitlap.operator.holdings import announce, before_replacing
from splitlap.operator.opening import require_current
from splitlap.storage.commit import read_job
from splitlap.storage.etcd_reads import read_in_bursts
from splitlap.text import counted
from splitlap.wire.credentials import INVITE_LIFETIME
from splitlap.wire.invite import check_name


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    parser.add_argument(
        "names",
        nargs="+",
        metavar="NAME",
        help="who is invited; inviting a name again ends its earlier invite",
    )
    parser.add_argument(
        "--replace", action="store_true", help="also for a name in use, which shuts out its box"
    )
    parser.add_argument(
        "--server", metavar="HOST:PORT", help="invite a server, which others reach at this address"
    )
    parser.add_argument(
        "--site",
        metavar="NAME",
        help="the server's failure domain; each checkpoint is kept at two (default: as before)",
    )
    parser.add_argument("--out", type=Path, metavar="FILE", help="default: NAME.invite")
    parser.add_argument(
        "--etcd-cert", type=Path, metavar="FILE", help="this server's own certificate for etcd"
    )
    parser.add_argument("--etcd-key", type=Path, metavar="FILE", help="that certificate's key")
    parser.add_argument(
        "--etcd-member",
        metavar="HOST",
        help="after `init --new-etcd`: the member of etcd on this server's machine, or none",
    )


@read_in_bursts()
def run(arguments: argparse.Namespace) -> int:
    if len(arguments.names) > 1 and (arguments.out or arguments.server):
        raise UserError("--out and --server go with one NAME. Quote a name that has spaces.")
    if arguments.site is not None:
        if arguments.server is None:
            raise UserError("only a server has a site. Give --server, or leave out --site.")
        if not (
            arguments.site.strip() and arguments.site.isprintable() and len(arguments.site) <= 64
        ):
            raise UserError("--site needs a name of 1 to 64 printable characters.")
    pair = None
    if arguments.etcd_cert or arguments.etcd_key:
        if not (arguments.etcd_cert and arguments.etcd_key and arguments.server):
            raise UserError("--etcd-cert and --etcd-key go together, and with --server.")
        pair = read_pem(arguments.etcd_cert), read_pem(arguments.etcd_key)
    cluster = Cluster.open(arguments.cluster)
    if not (arguments.server and arguments.replace):  # which moves it to this folder's registry
        cluster.require_obeyed()
    authority = EtcdAuthority.of(cluster) if arguments.server and not pair else None
    if arguments.etcd_member is not None and not authority:
        raise UserError(
            "--etcd-member goes with --server and no --etcd-cert, after `init --new-etcd`."
        )
    files = {name: arguments.out or Path(f"{name}.invite") for name in arguments.names}
    for name, out in files.items():
        check_name(name)
        if os.path.lexists(out) and not cluster.has_written(out, name):
            raise UserError(
                f"{out} exists and is not {name!r}'s invite to this cluster. Choose another --out, "
                "or run this in another folder."
            )
    with reaching_registry():
        read_job(cluster.registry)  # no server obeys an empty registry
        if not arguments.replace:
            require_current(cluster)  # or it may have forgotten that a name is in use
    if not arguments.replace and (in_use := cluster.in_use(files)):
        raise UserError(
            f"already in use: {', '.join(map(repr, in_use))}. A new invite would shut out the box "
            "that has the old one, so none was written. Leave out those names, or give --replace."
        )
    with reaching_registry():
        earlier = sorted(files.keys() & cluster.roster.read().members.keys())
    quoted = shlex.quote(str(files[arguments.names[0]])) if len(files) == 1 else "NAME.invite"
    if arguments.server is not None:
        (name,) = arguments.names
        host = _member(authority, arguments.etcd_member) if authority else ""
        issued = partial(authority.server_pair, cluster, name, host) if authority else pair
        stranded = before_replacing(cluster, name)
        cluster.invite_server(name, arguments.server, files[name], issued, arguments.site)
        if earlier:
            with reaching_registry():
                _shut_out_earlier(cluster, name, host)
        if stranded:
            print(f"Start it with the folder that it had, which may have the only {stranded[0]}.")
        print(f"Wrote {quoted}. Keep it secret. On the server: splitlap server {quoted} --dir DIR")
    else:
        cluster.invite_clients(files)
        supply_servers(arguments.cluster)  # which were not yet up at `init`
        written = quoted if len(files) == 1 else f"{len(files)} invites"
        print(
            f"Wrote {written}. An invite works once, within {INVITE_LIFETIME.days} days. "
            f"At the office: splitlap client {quoted} --data FOLDER"
        )
        _tell_of_selection(cluster, arguments.names)
    if earlier:
        announce(cluster, earlier)
        print(
            f"The earlier invites of {', '.join(map(repr, earlier))} have ended. Send the new ones."
        )
    return 0


def _shut_out_earlier(cluster: Cluster, server: str, host: str) -> None:
    if authority := EtcdAuthority.of(cluster):
        if host:
            authority.note_member(cluster, server, host)
        print(f"Install {authority.revoked_file} on etcd's members again.")
    if has_key(cluster.settings) and not (
        authority and authority.ends_earlier_invites(cluster, server)
    ):
        print(
            "An earlier invite may still open etcd. Shut its certificate out, as docs/security.md "
            "says, and give this one another."
        )


def _member(authority: EtcdAuthority, member: str | None) -> str:
    """Returns the host of the member that is shut out with this server, if there is one."""
    if member is None:
        raise UserError(
            "say which member of etcd runs on this server's machine, so that `revoke` can shut out "
            "both: --etcd-member HOST, or --etcd-member none."
        )
    if member == "none":
        return ""
    folder = authority.member_folder(host := member_host(member.lower()))
    whose = "its member" if folder.exists() else "a new member, which `init` was not given,"
    authority.member_pair(host)
    print(f"The files for {whose} are in {folder}.")
    return host


def _tell_of_selection(cluster: Cluster, names: list[str]) -> None:
    """`init` knows no offices, so this is the first chance to show a slip in `clients.only`."""
    with reaching_registry():
        job, offices = read_job(cluster.registry), cluster.roster.read().clients
    if others := {*names} - included(job, names):
        print(f"clients.only leaves {counted(len(others), 'office')} of these out of this job.")
    if problem := unmatched(job, offices):
        print(f"So far, {problem}")
