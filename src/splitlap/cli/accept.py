"""`splitlap accept`: gives an office's consent to the current job."""

import argparse
import asyncio
from pathlib import Path

from splitlap.cli.node import add_office_arguments, office_options
from splitlap.client.policy import CURES, describe_job, give_consent
from splitlap.client.requests import ask_settings
from splitlap.protocol.terms import has_cover


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_office_arguments(parser)


def add_policy_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--policy", type=Path, metavar="FILE", help="the jobs that you will join")


def run(arguments: argparse.Namespace) -> int:
    options = office_options(arguments)
    settings = asyncio.run(ask_settings(options))
    give_consent(settings, options.folder)
    print(describe_job(settings))
    print("This office has accepted it. `client` joins it, within the rest of its policy.")
    if not has_cover(settings.job):
        print(f"Its merges may show your words to other offices. {CURES['cover']}")
    return 0
