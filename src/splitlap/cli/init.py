"""`splitlap init`: makes a cluster's root key, and stores its job in the registry."""

import argparse
import shlex
from pathlib import Path

from splitlap.cli.common import add_job_arguments
from splitlap.errors import UserError
from splitlap.job import load_job
from splitlap.lab.operator import init_cluster
from splitlap.storage.registry import RegistrySettings


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_job_arguments(parser)
    parser.add_argument(
        "--out", type=Path, required=True, metavar="CLUSTER", help="the operator's new folder"
    )
    etcd = parser.add_argument_group("etcd", "Without etcd, all servers must run on this machine.")
    etcd.add_argument(
        "--etcd", nargs="+", action="extend", default=[], metavar="URL", help="its members"
    )
    etcd.add_argument(
        "--etcd-prefix", default="splitlap/", metavar="TEXT", help="where this cluster's keys go"
    )
    etcd.add_argument("--etcd-ca", type=Path, metavar="FILE", help="its authority, in PEM")
    etcd.add_argument("--etcd-cert", type=Path, metavar="FILE", help="a client certificate for it")
    etcd.add_argument("--etcd-key", type=Path, metavar="FILE", help="that certificate's key")


def run(arguments: argparse.Namespace) -> int:
    init_cluster(arguments.out, load_job(arguments.job, arguments.set), _registry(arguments))
    folder = shlex.quote(str(arguments.out))
    print(f"Made {folder}. It holds the cluster's root key: keep it private, and back it up.")
    if not arguments.etcd:
        print("Its registry is a file there. Servers on other machines would need --etcd.")
    print(f"Next, for each server: splitlap invite {folder} NAME --server HOST:PORT")
    return 0


def _registry(arguments: argparse.Namespace) -> RegistrySettings:
    files = [arguments.etcd_ca, arguments.etcd_cert, arguments.etcd_key]
    if not arguments.etcd:
        if any(files):
            raise UserError("--etcd-ca, --etcd-cert and --etcd-key need --etcd URL too.")
        return RegistrySettings(path=str(arguments.out / "registry.sqlite"))
    ca, certificate, key = (_read_pem(path) if path else None for path in files)
    return RegistrySettings(
        endpoints=tuple(url for given in arguments.etcd for url in given.split(",")),
        prefix=arguments.etcd_prefix,
        ca=ca,
        certificate=certificate,
        key=key,
    )


def _read_pem(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8")
    except (OSError, UnicodeDecodeError) as error:
        raise UserError(f"cannot read {path} ({error}). Give a PEM file.") from error
