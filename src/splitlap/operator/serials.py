"""Numbers the operator's commands. The cluster folder counts too, in case of a restore."""

from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from splitlap.protocol.lifecycle.commands import Order
from splitlap.protocol.lifecycle.orders import serial_after
from splitlap.storage.changes import change, newest_serial
from splitlap.storage.commit import Commit, JobRegistry
from splitlap.storage.files import locked, write_file
from splitlap.storage.registry import Registry
from splitlap.storage.roster import Roster

SERIAL_FILE = "serial"


def last_serial(folder: Path) -> int:
    """Reads the number of the last command that was given through this cluster folder."""
    with suppress(OSError, ValueError):
        return int((folder / SERIAL_FILE).read_text())
    return 0


def next_serial(folder: Path, shared: Registry) -> int:
    """Takes a number above all that the folder, the registry and waiting servers know of."""
    serial = serial_after(max(newest_serial(shared), last_serial(folder)), shared.now())
    _note(folder, serial)
    return serial


def give(folder: Path, registry: JobRegistry, roster: Roster, order: Order) -> Commit:
    """Numbers an order, and applies it."""
    serial = next_serial(folder, registry.shared)
    commit = change(registry, roster.read, replace(order, serial=serial))[0]
    _note(folder, commit.orders.serial)  # which is higher if another command came between
    return commit


def _note(folder: Path, serial: int) -> None:
    with suppress(OSError), locked(folder):  # a full disk must not keep a job from stopping
        if serial > last_serial(folder):
            write_file(folder / SERIAL_FILE, b"%d" % serial)
