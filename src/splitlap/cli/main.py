"""Finds the command, and turns a user's mistake into one message and exit code 2."""

import argparse
import gc
import importlib
import io
import os
import sys
import tempfile
from collections.abc import Sequence
from contextlib import ExitStack
from importlib.metadata import version
from types import ModuleType

from splitlap.errors import RunError, UserError, is_disk_full
from splitlap.host import OUTPUT_ENCODING
from splitlap.learning.contention import watch_default_threads
from splitlap.server.allocator import restart_with_allocator_settings

# Each is a module of this package with `add_arguments` and `run`. Only the chosen one is imported,
# because importing torch takes seconds.
COMMANDS = {
    "demo": "train a small built-in model in both modes, with no download",
    "run": "run a whole job on this machine",
    "compare": "run a job in both modes and write a report",
    "plan": "estimate a job's days, bottleneck and traffic",
    "init": "make a cluster's credentials and store its job",
    "submit": "start the next job on a cluster",
    "invite": "make the file with which one office or server joins",
    "revoke": "remove one office or server",
    "remove": "withdraw every model that an office has taught, and train again without it",
    "dismiss": "stop waiting for offices in this job",
    "install": "set a server or an office up as a service",
    "server": "run one server",
    "client": "run one office",
    "page": "run one office from a page in the browser",
    "accept": "give an office's consent to the current job",
    "prepare": "find the names in an office's files ahead of a job",
    "check": "test an office's box, link and files before it joins",
    "preview": "show what a folder of files would teach",
    "fetch": "download the finished model to an office",
    "ledger": "write the part of an office's log that an audit needs",
    "leave": "take an office out of the job",
    "status": "look at a job",
    "stop": "end a job at a checkpoint",
    "resume": "continue a stopped or finished job",
    "upgrade": "move a cluster to a new release while it trains",
    "backup": "copy a job's newest checkpoint and registry, while it runs",
    "recover": "rebuild a lost or outdated registry from servers' folders",
    "export": "write a saved step as a model",
    "evaluate": "set an export beside its base model",
    "approve": "let the offices fetch a model that is held back",
    "audit": "check a run's event logs against each promise",
}


def main(argv: Sequence[str] | None = None) -> int:
    if isinstance(sys.stdout, io.TextIOWrapper):
        # Names and samples may be any text.
        sys.stdout.reconfigure(encoding=OUTPUT_ENCODING, errors="backslashreplace")
    words = list(sys.argv[1:] if argv is None else argv)
    is_node = words[:1] in (["server"], ["client"])
    if argv is None and is_node:  # before the slow import of torch
        restart_with_allocator_settings()
    try:
        tempfile.gettempdir()  # importing torch's compiler asks for it
    except FileNotFoundError:  # every disk is full
        tempfile.tempdir = "/dev/shm"
    parser = argparse.ArgumentParser(prog="splitlap", description="Overlapped split fine-tuning.")
    parser.add_argument("--version", action="version", version=version("splitlap"))
    commands = parser.add_subparsers(metavar="COMMAND", required=True)
    for name, summary in COMMANDS.items():
        command = commands.add_parser(name, help=summary, description=summary)
        if words[:1] == [name]:
            try:
                module = import_quickly(f"splitlap.cli.{name}")
            except ModuleNotFoundError as error:
                cure = "Install splitlap again, without SPLITLAP_FOR=office."
                print(f"splitlap: `{name}` needs {error.name}. {cure}", file=sys.stderr)
                return 2
            module.add_arguments(command)
            command.set_defaults(run=module.run)
    arguments = parser.parse_args(words, argparse.Namespace(words=words, cleanup=ExitStack()))
    if words[0] != "server":  # which forks before any thread, and sets each one's cores
        watch_default_threads()
    try:
        with arguments.cleanup:
            return int(arguments.run(arguments))
    except (UserError, RunError) as error:
        print(f"splitlap: {error}", file=sys.stderr)
        # systemd gives up on a node that exits 2, and a full disk can be mended while it retries.
        return 2 if isinstance(error, UserError) and not (is_node and is_disk_full(error)) else 1
    except KeyboardInterrupt:
        return 130
    except BrokenPipeError:  # as under `| head`
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return 141


def import_quickly(name: str) -> ModuleType:
    """Modules never become garbage, so later collections skip them too, and so does the exit."""
    gc.disable()
    try:
        return importlib.import_module(name)
    finally:
        gc.freeze()
        gc.enable()
