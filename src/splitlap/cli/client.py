"""`splitlap client`"""

import argparse
from pathlib import Path

from splitlap.cli.node import add_office_arguments, office_options, run_node
from splitlap.client.hours import Hours
from splitlap.client.node import run_client


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_office_arguments(parser)
    parser.add_argument("--data", type=Path, required=True, metavar="FOLDER", help="your files")
    parser.add_argument("--hours", metavar="FROM-TO", help="local time, such as 19:00-07:00")


def run(arguments: argparse.Namespace) -> int:
    hours = Hours.parse(arguments.hours) if arguments.hours else Hours()
    if run_node(run_client(office_options(arguments, data=arguments.data, hours=hours))):
        print("The job has ended. `splitlap fetch` downloads the finished model.")
    return 0
