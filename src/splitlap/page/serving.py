"""Serves the page on loopback, once for each home, and opens it in the browser."""

import sys
import threading
import time
import webbrowser
from collections.abc import Mapping
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from splitlap import host
from splitlap.errors import UserError
from splitlap.page.app import TEMPLATES, App
from splitlap.page.guard import Guard
from splitlap.page.office import Office
from splitlap.storage.files import locked, make_folder, write_file

# The browser is given this file, since every user could read an address on its command line.
DOOR = "Open splitlap.html"
STAND_IN = "standing-in"  # the process that stands in runs for as long as this file is there
LARGEST_REQUEST = 2**23
DOOR_SECONDS = 10.0


def serve(
    home: Path, variables: Mapping[str, str], opens_browser: bool, stands_in: bool = False
) -> None:
    """Returns at once if another process serves that home, unless that one only `stands_in`.

    Before anybody has signed in, a process lacks their shares. So it makes way for the next.
    """
    with ExitStack() as held:
        try:
            make_folder(home)
            if not _take(home, held, stands_in):
                _show(home / DOOR, opens_browser)
                return
        except OSError as error:
            raise UserError(f"cannot use {home}: {error.strerror}. Give another --home.") from error
        held.callback((home / DOOR).unlink, missing_ok=True)
        office = held.enter_context(closing(Office(home, variables)))
        door = TEMPLATES.get_template("door.html").render(url=_start_server(office))
        try:
            write_file(home / DOOR, door.encode())
        except OSError as error:
            raise UserError(f"cannot write in {home}: {error.strerror}. Make room.") from error
        # Some browsers return only when they are closed.
        threading.Thread(target=_show, args=(home / DOOR, opens_browser), daemon=True).start()
        while not stands_in or (home / STAND_IN).exists():
            if office.choices.data:
                office.look_at_folder()
            with office.lock, suppress(OSError):  # a full disk may have room later
                office.keep_client_running()
            host.stay_awake(office.has_work)
            time.sleep(1)


def _take(home: Path, held: ExitStack, stands_in: bool) -> bool:
    try:
        held.enter_context(locked(home, wait=False))
    except BlockingIOError:
        _wait_for(home / DOOR)
        if stands_in or not (home / STAND_IN).exists():
            return False
        (home / STAND_IN).unlink(missing_ok=True)
        held.enter_context(locked(home))
    if stands_in:
        (home / STAND_IN).touch()
    else:
        (home / STAND_IN).unlink(missing_ok=True)
    return True


def _start_server(office: Office) -> str:
    """Returns the page's address."""
    from waitress import create_server

    listener = host.listen_on_loopback()
    guard = Guard("{}:{}".format(*listener.getsockname()))
    # A large request or answer would go to a temporary file, with its real names.
    limits = {"max_request_body_size": LARGEST_REQUEST, "inbuf_overflow": LARGEST_REQUEST}
    limits["outbuf_overflow"] = sys.maxsize
    server = create_server(App(office, guard), sockets=[listener], threads=8, **limits)
    threading.Thread(target=server.run, name="page", daemon=True).start()
    return guard.url


def _wait_for(door: Path) -> None:
    """The other process may have only just started."""
    until = time.monotonic() + DOOR_SECONDS
    while not door.exists() and time.monotonic() < until:
        time.sleep(0.1)


def _show(door: Path, opens_browser: bool) -> None:
    print(f"The office's page is running. To see it, open {door.as_uri()}", flush=True)
    if opens_browser:
        webbrowser.open(door.as_uri())
