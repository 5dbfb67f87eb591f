"""`splitlap check`: tests an office's box, link and files before it joins."""

import argparse

from splitlap.cli.accept import add_policy_argument
from splitlap.cli.common import clean_up_on_sigterm
from splitlap.cli.node import add_office_arguments, office_options
from splitlap.cli.text_options import add_text_arguments, text_options
from splitlap.client.checkup import examine
from splitlap.client.news import tell
from splitlap.client.policy import load_policy
from splitlap.client.preparation import require_data
from splitlap.text import printable

STALE = (
    "\nThe folder differs from the snapshot. `client` trains on the text as it was, and "
    "`client --reread` on the folder as it is now. `check --reread` shows that."
)


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_office_arguments(parser)
    add_text_arguments(parser)
    add_policy_argument(parser)
    meaning = "show what `client --reread` would teach, and change nothing"
    parser.add_argument("--reread", action="store_const", const="changes", default="", help=meaning)


def run(arguments: argparse.Namespace) -> int:
    policy = load_policy(arguments.policy)
    options = office_options(
        arguments, **text_options(arguments), policy=policy, reread=arguments.reread
    )
    require_data(options)
    clean_up_on_sigterm()
    failed, stale = [], False
    for finding in examine(options):
        tell(finding)
        print(f"{finding.verdict:<7}{finding.subject:<13}{printable(finding.text)}", flush=True)
        if finding.details:
            print(f"\n{finding.details}")
        stale = stale or finding.verdict == "STALE"
        if finding.verdict == "FAILED":
            failed.append(finding.subject)
    if failed:
        print(f"\nFailed: {', '.join(dict.fromkeys(failed))}. Put that right, and check again.")
        return 1
    print(STALE if stale else "\nReady. Run the same command with `client` in place of `check`.")
    return 0
