"""`splitlap page`: runs an office from a page in the browser."""

import argparse
from pathlib import Path

from splitlap import host
from splitlap.cli.common import clean_up_on_sigterm
from splitlap.page.serving import serve
from splitlap.page.shortcut import add_shortcuts
from splitlap.server.allocator import allocator_environment


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--home",
        type=Path,
        metavar="FOLDER",
        default=Path.home() / "splitlap-office",
        help="where the invite, the settings and the models are kept (default: ~/splitlap-office)",
    )
    parser.add_argument("--no-browser", action="store_true", help="do not open the page")
    parser.add_argument(
        "--stand-in",
        action="store_true",
        help="make way for the next `page`. For a task that runs while nobody is signed in",
    )
    # Gains an office that carries on after a restart. Off, since it changes the user's desktop.
    # Give it once on the box that will stay in the office: journal/office-page.md.
    parser.add_argument(
        "--add-shortcut",
        action="store_true",
        help="also put it in the desktop's menu, and start it at each sign-in",
    )


def run(arguments: argparse.Namespace) -> int:
    clean_up_on_sigterm()
    if arguments.add_shortcut:
        print("Wrote {} and {}.".format(*add_shortcuts(arguments.home.absolute())))
    variables = allocator_environment() if host.HAS_GNU_RUNTIME else {}
    serve(arguments.home.absolute(), variables, not arguments.no_browser, arguments.stand_in)
    return 0
