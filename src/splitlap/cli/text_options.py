"""The options of the commands that read an office's files."""

import argparse
from collections.abc import Collection
from pathlib import Path
from typing import Any

from splitlap.records.dataset import require_usable
from splitlap.records.documents import Privacy


def add_text_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--data", type=Path, required=True, metavar="FOLDER", help="your files")
    parser.add_argument(
        "--test-data", type=Path, metavar="FOLDER", help="files scored in every job, never learnt"
    )
    parser.add_argument(
        "--column", action="append", default=[], metavar="NAME", help="a table's column to learn"
    )
    parser.add_argument(
        "--exclude",
        action="append",
        default=[],
        metavar="PATTERN",
        help="files never to read, like a line of .splitlapignore",
    )
    names = parser.add_mutually_exclusive_group()
    names.add_argument(
        "--keep-names", action="store_true", help="teach real names and numbers, not pseudonyms"
    )
    names.add_argument(
        "--names", type=Path, metavar="FILE", help="your clients and other parties, one a line"
    )
    parser.add_argument(
        "--keep-words", type=Path, metavar="FILE", help="words that are not names, one a line"
    )
    parser.add_argument(
        "--skip-doubtful", action="store_true", help="leave out what can be read in two ways"
    )
    parser.add_argument(
        "--detector", type=Path, metavar="FOLDER", help="the model that finds names, if local"
    )


def text_options(arguments: argparse.Namespace, away: Collection[Path] = ()) -> dict[str, Any]:
    """As fields of an office's options."""
    privacy, columns = chosen_privacy(arguments, away), tuple(arguments.column)
    return {"data": arguments.data, "privacy": privacy, "columns": columns}


def chosen_privacy(arguments: argparse.Namespace, away: Collection[Path] = ()) -> Privacy:
    privacy = Privacy(
        arguments.keep_names,
        arguments.names,
        arguments.detector,
        tuple(arguments.exclude),
        arguments.test_data,
        arguments.keep_words,
        arguments.skip_doubtful,
    )
    require_usable(privacy, arguments.data, arguments.column, away)
    return privacy
