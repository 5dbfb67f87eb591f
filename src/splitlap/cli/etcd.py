"""The options that name an etcd, and a certificate for it."""

import argparse
import re
from pathlib import Path

from splitlap.errors import UserError
from splitlap.storage.registry import RegistrySettings

PREFIX = RegistrySettings().prefix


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


def etcd_settings(arguments: argparse.Namespace) -> RegistrySettings | None:
    files = [arguments.etcd_ca, arguments.etcd_cert, arguments.etcd_key]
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
