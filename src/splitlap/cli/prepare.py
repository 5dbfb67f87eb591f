"""`splitlap prepare`: finds the names in an office's files, with no job and no server."""

import argparse
from pathlib import Path

from splitlap.cli.common import add_proxy_argument, clean_up_on_sigterm, positive_count, use_proxy
from splitlap.cli.text_options import add_text_arguments, chosen_privacy
from splitlap.errors import UserError
from splitlap.records.dataset import find_names_ahead


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--dir",
        type=Path,
        required=True,
        help="the folder that `client` will use: office.state, for an invite named office.invite",
    )
    add_text_arguments(parser)
    add_proxy_argument(parser)
    parser.add_argument("--cores", type=positive_count, metavar="N", help="most cores to use")


def run(arguments: argparse.Namespace) -> int:
    privacy = chosen_privacy(arguments)
    if privacy.keep_names:
        raise UserError("with --keep-names there is nothing to prepare. Go on to `splitlap check`.")
    use_proxy(arguments)
    clean_up_on_sigterm()
    print(
        find_names_ahead(arguments.data, arguments.dir, arguments.cores, privacy, arguments.column)
    )
    print(f"Prepared. With {arguments.dir}, `check` and `client` search only text that is new.")
    return 0
