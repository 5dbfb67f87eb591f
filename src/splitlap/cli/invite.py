"""`splitlap invite`: writes the one file with which an office or a server joins."""

import argparse
import os
import shlex
from pathlib import Path

from splitlap.cli.common import add_cluster_argument
from splitlap.errors import UserError
from splitlap.lab.operator import Cluster
from splitlap.wire.credentials import INVITE_LIFETIME
from splitlap.wire.invite import check_name, is_invite_for


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    parser.add_argument(
        "names",
        nargs="+",
        metavar="NAME",
        help="who is invited; inviting a name again ends its earlier credential",
    )
    parser.add_argument(
        "--server", metavar="HOST:PORT", help="invite a server, which others reach at this address"
    )
    parser.add_argument("--out", type=Path, metavar="FILE", help="default: NAME.invite")


def run(arguments: argparse.Namespace) -> int:
    if len(arguments.names) > 1 and (arguments.out or arguments.server):
        raise UserError("--out and --server go with one NAME. Quote a name that has spaces.")
    cluster = Cluster.open(arguments.cluster)
    files = {name: arguments.out or Path(f"{name}.invite") for name in arguments.names}
    for name, out in files.items():
        check_name(name)
        if os.path.lexists(out) and not is_invite_for(out, name):
            raise UserError(f"{out} exists and is not {name!r}'s invite. Choose another --out.")
    quoted = shlex.quote(str(files[arguments.names[0]])) if len(files) == 1 else "NAME.invite"
    if arguments.server is not None:
        cluster.invite_server(arguments.names[0], arguments.server, *files.values())
        print(f"Wrote {quoted}. Keep it secret. On the server: splitlap server {quoted} --dir DIR")
    else:
        cluster.invite_clients(files)
        written = quoted if len(files) == 1 else f"{len(files)} invites"
        print(
            f"Wrote {written}. An invite works once, within {INVITE_LIFETIME.days} days. "
            f"At the office: splitlap client {quoted} --data FOLDER"
        )
    return 0
