"""`splitlap preview`: shows what a folder would teach, with no invite and no server."""

import argparse
import json
from collections.abc import Iterable
from pathlib import Path
from tempfile import TemporaryDirectory

from splitlap.cli.common import (
    add_job_arguments,
    add_proxy_argument,
    clean_up_on_sigterm,
    use_proxy,
)
from splitlap.cli.text_options import add_text_arguments, chosen_privacy
from splitlap.job import Job, load_job
from splitlap.learning.model_files import base_folder
from splitlap.learning.start_text import text_folder, with_start_text
from splitlap.records.dataset import Decoded, Options, open_snapshot
from splitlap.records.documents import NoUsableText, Privacy, Report


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_job_arguments(parser)
    add_text_arguments(parser)
    add_proxy_argument(parser)
    parser.add_argument("--json", action="store_true", help="print one JSON object")


def run(arguments: argparse.Namespace) -> int:
    use_proxy(arguments)
    job, privacy = load_job(arguments.job, arguments.set), chosen_privacy(arguments)
    model = base_folder(job)
    clean_up_on_sigterm()
    with text_folder(with_start_text(job, model), model) as text:
        return _show(arguments, job, text, privacy)


def _show(arguments: argparse.Namespace, job: Job, model: Path, privacy: Privacy) -> int:
    try:
        with TemporaryDirectory(prefix="splitlap-preview-") as scratch:
            snapshot = open_snapshot(
                arguments.data,
                Path(scratch),
                model,
                job,
                Options(privacy=privacy, columns=arguments.column),
            )
    except NoUsableText as error:
        if arguments.json:  # a script still learns why
            _print_json([], error.report)
        raise
    if arguments.json:
        _print_json(snapshot.sequences(model), snapshot.report)
        return 0
    for number, sequence in enumerate(snapshot.sequences(model), 1):
        print(f"── sequence {number:,}{', held out' if sequence.held_out else ''} ──")
        print(f"{sequence.marked}\n")
    print("Text in ⟦brackets⟧ is read but not learnt.\n")
    print(snapshot.describe_replaced() + snapshot.describe())
    return 0


def _print_json(decoded: Iterable[Decoded], report: Report) -> None:
    sequences = [
        {"text": each.text, "learnt": each.learnt, "held_out": each.held_out} for each in decoded
    ]
    skipped = [
        {"file": file, "reason": reason + (f" ({', '.join(each.places)})" if each.places else "")}
        for file, reasons in report.skipped.items()
        for reason, each in reasons.items()
    ]
    print(json.dumps({"sequences": sequences, "skipped": skipped, "replaced": report.replaced}))
