"""What the commands that run on a node share."""

import argparse
import asyncio
import logging
import os
import sys
import threading
from collections.abc import Coroutine, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from queue import SimpleQueue
from typing import Any

from splitlap import host
from splitlap.cli.common import add_proxy_argument, positive_count, use_proxy
from splitlap.client.dialler import OfficeOptions
from splitlap.errors import UserError
from splitlap.lab.signals import end_if_singled_out
from splitlap.learning.hub_rate import downloading_at


def add_node_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("invite", type=Path, metavar="INVITE", help="the file from the operator")
    parser.add_argument(
        "--dir", type=Path, help="this node's own folder (default: beside INVITE, ending in .state)"
    )
    parser.add_argument("--model", type=Path, metavar="FOLDER", help="the base model, if local")
    parser.add_argument("--cores", type=positive_count, metavar="N", help="most cores to use")


def add_office_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser)
    add_proxy_argument(parser)
    parser.add_argument("--max-mbps", type=positive_rate, metavar="N", help="a cap, each way")


def positive_rate(text: str) -> float:
    with suppress(ValueError):
        if 0.01 <= float(text) <= 1e6:
            return float(text)
    raise argparse.ArgumentTypeError("give a number of Mbit/s from 0.01")


def node_folder(arguments: argparse.Namespace) -> Path:
    folder: Path = arguments.dir or arguments.invite.with_suffix(".state")
    return folder


def node_cores(arguments: argparse.Namespace) -> int:
    cores: int = arguments.cores or len(host.cores())
    return cores


def office_options(arguments: argparse.Namespace, **more: Any) -> OfficeOptions:
    if arguments.model is not None and not os.path.isdir(arguments.model):
        raise UserError(f"--model {arguments.model} is not a folder. Give the base model's.")
    proxy = use_proxy(arguments)
    if arguments.max_mbps:
        arguments.cleanup.enter_context(downloading_at(arguments.max_mbps))
    return OfficeOptions(
        arguments.invite,
        node_folder(arguments),
        model=arguments.model,
        proxy=proxy,
        max_mbps=arguments.max_mbps,
        cores=node_cores(arguments),
        **more,
    )


def run_node(work: Coroutine[Any, Any, Any], stop_seconds: float | None = None) -> Any:
    """Runs until the work ends. The result is None if SIGTERM or Ctrl-C cancels it.

    `stop_seconds` after SIGTERM the process ends, even if a thread waits for a disk that hangs.
    """
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%Y-%m-%d %H:%M:%S")
    logging.getLogger("splitlap").setLevel(logging.INFO)

    async def until_terminated() -> Any:
        task, loop = asyncio.create_task(work), asyncio.get_running_loop()

        def terminate() -> None:
            task.cancel()
            if stop_seconds is not None:
                deadline = threading.Timer(stop_seconds, os._exit, [1])
                deadline.daemon = True
                deadline.start()

        host.on_terminate(terminate)
        end_if_singled_out(lambda: loop.call_soon_threadsafe(task.cancel))
        with suppress(asyncio.CancelledError):
            return await task

    with _ending_if_memory_is_lost():
        return host.run_loop(until_terminated())


@contextmanager
def _ending_if_memory_is_lost() -> Iterator[None]:
    """Exits 1 at a `MemoryError` that Python would ignore.

    A thread that dies of one as it starts is awaited for ever. It can run no Python, so the hook is
    a queue's own method, and a thread that is already running does the rest.
    """
    ignored: SimpleQueue[sys.UnraisableHookArgs | None] = SimpleQueue()
    report = sys.unraisablehook

    def watch() -> None:
        while error := ignored.get():
            if error.exc_type is MemoryError:
                try:
                    os.write(2, b"splitlap: this node ran out of memory.\n")
                finally:
                    os._exit(1)
            report(error)
            del error

    threading.Thread(target=watch, name="memory", daemon=True).start()
    sys.unraisablehook = ignored.put
    try:
        yield
    finally:
        sys.unraisablehook = report
        ignored.put(None)
