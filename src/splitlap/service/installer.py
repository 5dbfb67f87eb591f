"""Writes a node's units and their options, and starts them."""

import os
import pwd
import re
import shutil
import subprocess
import sys
from collections.abc import Mapping, Sequence
from pathlib import Path

from splitlap.errors import UserError

FILES = Path(__file__).parent
USUAL_PREFIX = "/opt/splitlap"  # as in the units
SERVER_USER, SERVER_FOLDER = "splitlap", Path("/var/lib/splitlap/server")  # as in its unit
HIDDEN: tuple[str, ...] = ("/tmp", "/var/tmp")  # from every unit
HOMES: tuple[str, ...] = ("/home", "/root")  # hidden from the server's too
ETC = Path("/etc")
PREFIX = Path(re.sub("/releases/[^/]+$", "", sys.prefix))  # as the timer lays releases out


def server_invite() -> Path:
    return ETC / "splitlap/server.invite"


def require_systemd() -> None:
    if os.geteuid():
        raise UserError("installing a service needs root. Run the same command with sudo.")
    if not os.path.isdir("/run/systemd/system"):
        raise UserError(
            "systemd does not run this machine. Have its own supervisor run `splitlap server`, "
            "or `splitlap client --stay`."
        )


def add_server_user() -> None:
    if SERVER_USER not in {user.pw_name for user in pwd.getpwall()}:
        _run("useradd", "--system", "--no-create-home", SERVER_USER)


def install_server(invite: Path, options: Sequence[str]) -> str:
    """Returns the unit's name."""
    _write(server_invite(), invite.read_bytes(), mode=0o600)
    _run("chown", SERVER_USER, str(server_invite()))
    _write_variables("server.env", OPTIONS=_joined(options))
    return _start("splitlap-server.service")


def install_office(
    user: str, options: Sequence[str], state: Path, source: str | None, proxies: Mapping[str, str]
) -> str:
    """Returns the unit's name. With a `source` of wheels, a timer installs later releases."""
    timer = f"splitlap-upgrade@{user}.timer"
    upgrades = ETC / f"splitlap/upgrade-{user}.env"
    if source and PREFIX.stat().st_uid != os.geteuid():
        raise UserError(
            f"root would run the upgrades from {PREFIX}, which another user can change. Install "
            f"splitlap in {USUAL_PREFIX} with sudo, or leave out --upgrade-from."
        )
    _write_variables(f"client-{user}.env", OPTIONS=_joined(options), **proxies)
    if source:
        _write(PREFIX / "bin/splitlap-upgrade", (FILES / "upgrader.py").read_bytes(), mode=0o755)
        _write_variables(upgrades.name, SOURCE=source, STATE=str(state), **proxies)
        _copy_unit("splitlap-upgrade@.service")
        _start(timer)
    elif upgrades.exists():
        _run("systemctl", "disable", "--now", timer)
        upgrades.unlink()
    return _start(f"splitlap-client@{user}.service")


def use_bbr() -> bool:
    """Tells whether the kernel took it at once, as it does not in a container."""
    path = ETC / "sysctl.d/90-splitlap.conf"
    _write(path, (FILES / path.name).read_bytes())
    return bool(shutil.which("sysctl")) and not subprocess.call(["sysctl", "-q", "-p", path])


def _start(unit: str) -> str:
    _copy_unit(re.sub(r"@.*\.", "@.", unit))
    _run("systemctl", "daemon-reload")
    _run("systemctl", "enable", unit)
    _run("systemctl", "restart", unit)
    return unit


def _copy_unit(name: str) -> None:
    text = (FILES / name).read_text().replace(USUAL_PREFIX, str(PREFIX))
    _write(ETC / "systemd/system" / name, text.encode())


def _joined(words: Sequence[str]) -> str:
    """Quotes words for systemd's splitting of `$OPTIONS`."""
    return " ".join(word if re.fullmatch(r"[\w./:=,-]+", word) else _quoted(word) for word in words)


def _quoted(text: str) -> str:
    return '"' + re.sub(r'(["\\])', r"\\\1", text) + '"'


def _write_variables(name: str, **variables: str) -> None:
    """Only root may read them, since a proxy's address can hold a password."""
    text = "".join(f"{key}={_quoted(value)}\n" for key, value in variables.items())
    _write(ETC / "splitlap" / name, os.fsencode(text), mode=0o600)


def _write(path: Path, data: bytes, mode: int = 0o644) -> None:
    _run("install", "-D", f"--mode={mode:o}", "/dev/stdin", str(path), data=data)


def _run(*command: str, data: bytes = b"") -> None:
    done = subprocess.run(command, input=data, capture_output=True)
    if done.returncode:
        said = done.stderr.decode(errors="replace").strip()
        raise UserError(f"`{' '.join(command)}` failed: {said}")
