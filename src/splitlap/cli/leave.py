"""`splitlap leave`: takes an office out of the job."""

import argparse
import asyncio

from splitlap.cli.node import add_office_arguments, office_options
from splitlap.client.requests import leave


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_office_arguments(parser)


def run(arguments: argparse.Namespace) -> int:
    options = office_options(arguments)
    asyncio.run(leave(options))
    print(
        "This office has left the job, and a running client stops by itself. What the model has "
        f"already learnt stays in it.\n{options.folder} still holds a copy of your text: delete "
        "it, unless you mean to ask the operator for a new invite."
    )
    return 0
