"""The options that name an etcd, and a certificate for it."""

import argparse
import re
import time
from pathlib import Path
from urllib.parse import urlsplit

from splitlap.errors import UserError
from splitlap.operator.etcd_authority import EtcdAuthority
from splitlap.storage.commit import JOB_KEY
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable, open_registry

PREFIX = RegistrySettings().prefix
LOOK_SECONDS, NEWS_SECONDS = 0.5, 60


def add_etcd_arguments(parser: argparse.ArgumentParser, description: str) -> None:
    etcd = parser.add_argument_group("etcd", description)
    etcd.add_argument(
        "--etcd", nargs="+", action="extend", default=[], metavar="URL", help="its members"
    )
    etcd.add_argument(
        "--etcd-prefix", default=PREFIX, metavar="TEXT", help="where this cluster's keys go"
    )
    etcd.add_argument("--etcd-ca", type=Path, metavar="FILE", help="its authority, in PEM")
    etcd.add_argument("--etcd-cert", type=Path, metavar="FILE", help="a client certificate for it")
    etcd.add_argument("--etcd-key", type=Path, metavar="FILE", help="that certificate's key")
    etcd.add_argument(
        "--new-etcd",
        action="store_true",
        help="make the certificates for the members in --etcd, and wait until you start them",
    )


def etcd_settings(arguments: argparse.Namespace) -> RegistrySettings | None:
    files = [arguments.etcd_ca, arguments.etcd_cert, arguments.etcd_key]
    if arguments.new_etcd and (any(files) or not arguments.etcd):
        raise UserError("--new-etcd needs --etcd URL, and no --etcd-ca, --etcd-cert or --etcd-key.")
    if not arguments.etcd:
        if any(files) or arguments.etcd_prefix != PREFIX:
            raise UserError("--etcd-prefix, --etcd-ca, --etcd-cert and --etcd-key need --etcd URL.")
        return None
    ca, certificate, key = (read_pem(path) if path else None for path in files)
    return RegistrySettings(
        endpoints=tuple(url for given in arguments.etcd for url in given.split(",")),
        prefix=arguments.etcd_prefix,
        ca=ca,
        certificate=certificate,
        key=key,
    )


def new_etcd(cluster: Path, given: RegistrySettings) -> RegistrySettings:
    """Writes each member's files, and returns the operator's way in once etcd answers."""
    authority = EtcdAuthority.create(cluster)
    store, said_at = open_registry(settings := authority.access(given)), time.monotonic()
    for host in sorted({member_host(urlsplit(url).hostname or "") for url in given.endpoints}):
        authority.member_pair(host)
        print(f"Install the files of {authority.member_folder(host)} in /etc/etcd on {host}.")
    print("Waiting for etcd to start. After Ctrl-C, the same command carries on.", flush=True)
    while True:
        try:
            store.get(JOB_KEY)
            return settings
        except RegistryUnavailable as error:
            if time.monotonic() > said_at + NEWS_SECONDS:
                said_at = time.monotonic()
                print(f"Still waiting for etcd ({error}).", flush=True)
            time.sleep(LOOK_SECONDS)


def member_host(text: str) -> str:
    """Checks a member's host, which names a folder and goes into a certificate."""
    if not re.fullmatch(r"[0-9a-z][0-9a-z.-]{0,252}|([0-9a-f]{0,4}:){2,7}[0-9a-f]{0,4}", text):
        raise UserError(f"{text!r} is no host for etcd. Give one such as 10.0.0.1, with no port.")
    return text


def read_pem(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8")
    except (OSError, UnicodeDecodeError) as error:
        raise UserError(f"cannot read {path} ({error}). Give a PEM file.") from error
