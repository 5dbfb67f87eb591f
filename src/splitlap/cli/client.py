"""`splitlap client`: run one office."""

import argparse
import logging
import os
from dataclasses import replace
from functools import partial
from pathlib import Path
from tempfile import TemporaryFile
from typing import NoReturn

from splitlap.cli.accept import add_policy_argument
from splitlap.cli.node import add_office_arguments, node_folder, office_options, run_node
from splitlap.cli.text_options import add_text_arguments, text_options
from splitlap.client.dialler import OfficeOptions
from splitlap.client.fetcher import Fetcher
from splitlap.client.hours import Hours
from splitlap.client.node import run_client
from splitlap.client.patience import reached_among, start_patiently
from splitlap.client.policy import load_policy
from splitlap.client.preparation import require_data
from splitlap.errors import UserError
from splitlap.records.dataset import require_apart
from splitlap.storage.lookout import real_path

PATHS = "data", "test_data", "names", "keep_words", "detector", "model", "policy", "fetch_to"
HOW_IT_ENDED = {
    "complete": "it has learnt the text of the offices that took part",
    "limit": "it has reached the size or the time that the operator set",
    "incomplete": "it went without offices that were away, were paused or declined it",
    "stopped": "the operator has started another, which this command joins if you run it again",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_office_arguments(parser)
    add_text_arguments(parser)
    add_policy_argument(parser)
    parser.add_argument(
        "--hours", help="local time, such as 19:00-07:00 or 'Mon-Fri 19:00-07:00; Sat,Sun'"
    )
    parser.add_argument(
        "--stay", action="store_true", help="join each later job too, instead of exiting"
    )
    parser.add_argument(
        "--fetch-to", type=Path, metavar="FOLDER", help="with --stay, fetch each finished model"
    )
    for flag, kind, meaning in (
        ("--reread", "changes", "take the folder as it is now for the rest of this job"),
        ("--reread-all", "all", "the same, and add all of it if the snapshot is lost"),
    ):
        parser.add_argument(flag, dest="reread", action="store_const", const=kind, help=meaning)


def run(arguments: argparse.Namespace) -> int:
    node, given = node_folder(arguments), [*filter(None, map(vars(arguments).get, PATHS))]
    options = start_patiently(partial(_checked_options, arguments), node, given)
    read = [each for each in given if each not in (arguments.policy, arguments.fetch_to)]
    ending = run_node(run_client(replace(options, reached=reached_among(read, node))))
    if ending is None:
        _stop_at_once()
    print(f"The job has ended: {HOW_IT_ENDED[ending]}. `splitlap fetch` downloads the model.")
    return 0


def _checked_options(arguments: argparse.Namespace, away: list[Path]) -> OfficeOptions:
    hours = Hours.parse(arguments.hours) if arguments.hours else Hours()
    if arguments.test_data:
        written = filter(None, [node_folder(arguments), arguments.fetch_to])
        require_apart(arguments.test_data, *written)
    options = office_options(
        arguments,
        **text_options(arguments, away),
        hours=hours,
        policy=load_policy(arguments.policy),
        stay=arguments.stay,
        fetcher=_fetcher(arguments) if arguments.fetch_to else None,
        reread=arguments.reread or "",
    )
    require_data(options)
    return options


def _fetcher(arguments: argparse.Namespace) -> Fetcher:
    """Checks the folder now, since the first model may be weeks away."""
    to: Path = arguments.fetch_to
    if not arguments.stay:
        raise UserError("--fetch-to goes with --stay. Add that, or use `splitlap fetch`.")
    if real_path(to).is_relative_to(real_path(arguments.data)):
        raise UserError(f"--fetch-to {to} is within --data, and would be learnt. Choose another.")
    try:
        to.mkdir(parents=True, exist_ok=True)
        TemporaryFile(dir=to).close()
    except OSError as error:
        raise UserError(
            f"cannot write to --fetch-to {to}: {error.strerror}. Choose another folder."
        ) from error
    given = {x: getattr(arguments, x) for x in ("dir", "model", "cores", "proxy", "max_mbps")}
    words = [f"--{key.replace('_', '-')}={value}" for key, value in given.items() if value]
    return Fetcher(to, node_folder(arguments), [*words, "--", str(arguments.invite)])


def _stop_at_once() -> NoReturn:
    """A usual exit would wait for a thread that may be reading files or downloading for minutes."""
    logging.getLogger(__name__).info("Stopped. The same command carries on from what is saved.")
    os._exit(0)
