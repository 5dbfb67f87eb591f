"""`splitlap leave`: takes an office out of the job."""

import argparse
import asyncio

from splitlap.cli.node import add_office_arguments, office_options
from splitlap.client.requests import leave

KEPT = "What the model has already learnt stays in it, unless you ask the operator to remove it."
REMOVED = (
    "The servers no longer hand out any model that it taught. Copies that others have already "
    "cannot be recalled: ask the operator for the record of the removal, which lists them."
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_office_arguments(parser)
    parser.add_argument(
        "--remove-text",
        action="store_true",
        help="also withdraw, for good, every model that this office has taught",
    )


def run(arguments: argparse.Namespace) -> int:
    options = office_options(arguments)
    asyncio.run(leave(options, arguments.remove_text))
    print(
        "This office has left the job, and a running client stops by itself. "
        f"{REMOVED if arguments.remove_text else KEPT}\n{options.folder} still holds a copy of "
        "your text: delete it, unless you mean to ask the operator for a new invite."
    )
    return 0
