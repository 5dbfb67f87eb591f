"""`splitlap install`: sets a server or an office up as a service of systemd."""

import argparse
import os
import pwd
import re
import subprocess
import sys
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from urllib.request import getproxies

from splitlap.cli import client, server
from splitlap.cli.common import use_proxy
from splitlap.cli.node import node_folder
from splitlap.cli.text_options import text_options
from splitlap.client.hours import Hours
from splitlap.client.policy import load_policy
from splitlap.errors import UserError
from splitlap.service import installer
from splitlap.wire.invite import Invite, read_invite
from splitlap.wire.sockets import proxy_for, split_address


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("invite", type=Path, metavar="INVITE", help="the file from the operator")
    parser.add_argument(
        "options",
        nargs=argparse.REMAINDER,
        metavar="OPTION",
        help="those of `server` or `client`. An office may add --upgrade-from SOURCE, a folder or "
        "web page of wheels from which to install the releases that the servers name",
    )


def run(arguments: argparse.Namespace) -> int:
    invite = read_invite(arguments.invite)
    parser = argparse.ArgumentParser(prog="splitlap install")
    (server if invite.role == "server" else client).add_arguments(parser)
    passed_on = list(parser._actions)
    if invite.role == "client":
        # With this, nobody need visit the office at a release. It is off since whoever can write to
        # the source can run anything on the box, and no source is right for every cluster. Turn it
        # on where the office trusts the operator's. See journal/rolling-upgrades.md.
        parser.add_argument("--upgrade-from", metavar="SOURCE", help="a folder or page of wheels")
    given = parser.parse_args([str(arguments.invite.absolute()), *arguments.options])
    given.cleanup, options = arguments.cleanup, list(_words(passed_on, given))
    installer.require_systemd()
    is_server = invite.role == "server"
    unit = _install_server(invite, given, options) if is_server else _install_office(given, options)
    if not installer.use_bbr():
        print("BBR could not be turned on now. Without it, a link that loses packets is slow.")
    print(f"{unit} is started, and starts with the machine. To watch it:")
    print(f"  sudo journalctl -u {unit} -f")
    return 0


def _words(actions: list[argparse.Action], given: argparse.Namespace) -> Iterator[str]:
    """Gives the options again with whole paths, since a service starts in another folder."""
    for action in actions:
        value = getattr(given, action.dest, action.default)
        if not action.option_strings or value == action.default:
            continue
        if action.nargs == 0:
            yield action.option_strings[-1]
            continue
        for each in value if isinstance(value, list) else [value]:
            whole = each.absolute() if isinstance(each, Path) else each
            yield f"{action.option_strings[-1]}={whole}"


def _require_visible(values: Iterable[object], hidden: Sequence[str]) -> None:
    for path in values:
        if isinstance(path, Path) and any(map(path.resolve().is_relative_to, hidden)):
            raise UserError(f"the service cannot see {path}. Move it, for example under /srv.")


def _require_access(user: str, test: str, path: Path) -> None:
    if subprocess.call(["runuser", "-u", user, "--", "test", test, path]):
        raise UserError(
            f"the service has the rights of {user!r}, who cannot "
            f"{'read' if test == '-r' else 'write to'} {path}. Check that path and its owner."
        )


def _wheels(source: str | None) -> str | None:
    """Checks that the timer's pip will look in this place. It passes over a page without TLS."""
    if not source or source.startswith("https://"):
        return source
    if not os.path.isdir(source):
        raise UserError(f"--upgrade-from {source} is neither a folder nor an https:// address.")
    _require_visible([Path(source)], installer.HIDDEN)
    return os.path.abspath(source)


def _install_server(invite: Invite, given: argparse.Namespace, options: list[str]) -> str:
    folder, kept = installer.SERVER_FOLDER, installer.server_invite()
    if given.dir or (node_folder(given).exists() and not folder.exists()):
        raise UserError(
            f"the service keeps its folder in {folder}. If this server has run, stop it, move "
            f"{node_folder(given)} there, and install it with no --dir."
        )
    if invite.registry.get("path"):
        raise UserError(
            "this cluster's registry is a file of the operator's, which the service may not write. "
            "Run `splitlap server` as the operator, or make a cluster with etcd."
        )
    if given.model and not given.model.is_dir():
        raise UserError(f"--model {given.model} is not a folder. Give the base model's.")
    program = installer.PREFIX, installer.FILES, Path(sys.executable).resolve()
    _require_visible([given.model, *program], (*installer.HIDDEN, *installer.HOMES))
    if kept.exists() and ((old := read_invite(kept)).root, old.name) != (invite.root, invite.name):
        raise UserError(
            f"another server, {old.name!r}, is installed here, and {folder} may hold saved work. "
            f"To replace it, stop it, and move that folder and {kept} away."
        )
    installer.add_server_user()
    if given.model:
        _require_access(installer.SERVER_USER, "-r", given.model.absolute())
    return installer.install_server(given.invite, options)


def _install_office(given: argparse.Namespace, options: list[str]) -> str:
    """Refuses now what the client would refuse where nobody watches."""
    if given.reread:
        raise UserError("a service would reread at each start. Give --reread to `splitlap client`.")
    user = pwd.getpwnam(os.environ.get("SUDO_USER") or pwd.getpwuid(os.geteuid()).pw_name)
    state, source = node_folder(given).absolute(), _wheels(given.upgrade_from)
    for path in vars(given).values():
        if isinstance(path, Path) and path not in (given.dir, given.fetch_to):
            _require_access(user.pw_name, "-r", path)
    for path in filter(None, [state, given.fetch_to]):
        nearest = next(each for each in (path, *path.absolute().parents) if each.exists())
        _require_access(user.pw_name, "-w", nearest)
    _require_visible(vars(given).values(), installer.HIDDEN)
    if given.hours:
        Hours.parse(given.hours)
    load_policy(given.policy)
    proxy = use_proxy(given)
    for address in read_invite(given.invite).servers:
        proxy_for(*split_address(address), proxy)
    text_options(given)
    # Every user can read a command line, so a proxy goes by the variables that are now set.
    proxies = {f"{x}_proxy": url for x, url in getproxies().items() if x in ("http", "https", "no")}
    words = [str(given.invite), *(x for x in options if not re.match("--proxy=.*://", x))]
    return installer.install_office(user.pw_name, words, state, source, proxies)
