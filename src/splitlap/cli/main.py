"""Finds the command, and turns a user's mistake into one message and exit code 2."""

import argparse
import io
import os
import sys
from collections.abc import Sequence
from importlib.metadata import version

from splitlap.cli.importing import import_quickly
from splitlap.errors import RunError, UserError

# Each is a module of this package with `add_arguments` and `run`. Only the chosen one is imported,
# because importing torch takes seconds.
COMMANDS = {
    "demo": "train a small built-in model in both modes, with no download",
    "run": "run a whole job on this machine",
    "compare": "run a job in both modes and write a report",
    "plan": "estimate a job's days, bottleneck and traffic",
    "init": "make a cluster's credentials and store its job",
    "invite": "make the file with which one office or server joins",
    "revoke": "remove one office or server",
    "server": "run one server",
    "client": "run one office",
    "check": "test an office's box, link and files before it joins",
    "fetch": "download the finished model to an office",
    "leave": "take an office out of the job",
    "status": "look at a job",
    "stop": "end a job at a checkpoint",
    "resume": "continue a stopped or finished job",
    "export": "write a saved step as a model",
    "audit": "check a run's event logs against each promise",
}


def main(argv: Sequence[str] | None = None) -> int:
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(errors="backslashreplace")  # names and samples may be any text
    words = list(sys.argv[1:] if argv is None else argv)
    parser = argparse.ArgumentParser(prog="splitlap", description="Overlapped split fine-tuning.")
    parser.add_argument("--version", action="version", version=version("splitlap"))
    commands = parser.add_subparsers(metavar="COMMAND", required=True)
    for name, summary in COMMANDS.items():
        command = commands.add_parser(name, help=summary, description=summary)
        if words[:1] == [name]:
            module = import_quickly(f"splitlap.cli.{name}")
            module.add_arguments(command)
            command.set_defaults(run=module.run)
    arguments = parser.parse_args(words)
    try:
        return int(arguments.run(arguments))
    except (UserError, RunError) as error:
        print(f"splitlap: {error}", file=sys.stderr)
        return 2 if isinstance(error, UserError) else 1
    except KeyboardInterrupt:
        return 130
    except BrokenPipeError:  # as under `| head`
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        return 141
