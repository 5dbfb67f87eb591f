"""`splitlap check`: tests an office's box, link and files before it joins."""

import argparse

from splitlap.cli.common import clean_up_on_sigterm
from splitlap.cli.node import add_data_argument, add_office_arguments, office_options
from splitlap.client.checkup import examine
from splitlap.client.preparation import require_data
from splitlap.text import printable


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_office_arguments(parser)
    add_data_argument(parser)


def run(arguments: argparse.Namespace) -> int:
    options = office_options(arguments, data=arguments.data)
    require_data(options)
    clean_up_on_sigterm()
    failed = []
    for finding in examine(options):
        print(f"{finding.verdict:<7}{finding.subject:<13}{printable(finding.text)}", flush=True)
        if finding.details:
            print(f"\n{finding.details}")
        if finding.verdict == "FAILED":
            failed.append(finding.subject)
    if failed:
        print(f"\nFailed: {', '.join(dict.fromkeys(failed))}. Put that right, and check again.")
        return 1
    print("\nReady. Run the same command with `client` in place of `check`.")
    return 0
