"""What several commands share."""

import argparse
import os
import re
import signal
from pathlib import Path

from splitlap.host import STOP_SIGNALS
from splitlap.lab.signals import leave
from splitlap.wire.sockets import ENVIRONMENT_PROXY, check_proxy


def add_job_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("job", type=Path, metavar="JOB", help="the job file")
    add_settings_argument(parser)


def add_settings_argument(
    parser: argparse.ArgumentParser,
    option: str = "--set",
    meaning: str = "change a key of the job, such as train.epochs=2",
) -> None:
    parser.add_argument(option, action="append", default=[], metavar="KEY=VALUE", help=meaning)


def add_folder_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("dir", type=Path, metavar="DIR", help="a run's or a cluster's folder")


def add_cluster_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cluster", type=Path, metavar="CLUSTER", help="the folder that init made")


def add_job_number_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--job", type=positive_count, metavar="N", help="an earlier job (default: the current one)"
    )


def add_export_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--out", type=Path, required=True, metavar="FOLDER", help="where the model goes"
    )
    parser.add_argument(
        "--merged", action="store_true", help="write a whole model instead of an adapter"
    )


def add_proxy_argument(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--proxy",
        metavar="URL",
        default=ENVIRONMENT_PROXY,
        help="such as http://proxy:3128, or none (default: the https_proxy variable)",
    )


def use_proxy(arguments: argparse.Namespace) -> str | None:
    """Also for downloads, until the command ends. The hub's clients read only the environment."""
    proxy = None if arguments.proxy == "none" else str(arguments.proxy)
    names = [name for name in os.environ if name.lower().endswith("_proxy")]
    if proxy == ENVIRONMENT_PROXY:  # the hub's client fails on SOCKS even where it would not use it
        others = (name for name in names if name.lower() in ("all_proxy", "http_proxy"))
        names = [name for name in others if re.match(r"socks\w*://", os.environ[name], re.I)]
    arguments.cleanup.callback(os.environ.update, {x: os.environ.pop(x) for x in names})
    if proxy is not None and proxy != ENVIRONMENT_PROXY:
        check_proxy(proxy)
        for name in ("https_proxy", "http_proxy"):
            os.environ[name] = proxy
            arguments.cleanup.callback(os.environ.pop, name)
    return proxy


def positive_count(text: str) -> int:
    if not text.isdecimal() or int(text) < 1:
        raise argparse.ArgumentTypeError("give a whole number of at least 1")
    return int(text)


def clean_up_on_sigterm() -> None:
    """SIGTERM and its like then unwind the stack, so that nodes and temporary files go too."""
    for number in STOP_SIGNALS:
        if signal.getsignal(number) is signal.SIG_DFL:
            signal.signal(number, leave)
