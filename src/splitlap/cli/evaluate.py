"""`splitlap evaluate`: sets an export beside its base model, or beside another export."""

import argparse
import sys
from pathlib import Path

from splitlap.cli.common import clean_up_on_sigterm, positive_count
from splitlap.cli.text_options import add_text_arguments, chosen_privacy
from splitlap.operator.evaluate.evaluation import REPORT_FILE, TOKENS, Request, evaluate, rival_of
from splitlap.operator.evaluate.report import headlines, verdict, warnings, write_report

RECITES = 3  # the exit code


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("model", type=Path, metavar="MODEL", help="the folder that export or fetch wrote")
    add_text_arguments(parser)
    add("--prompts", type=Path, metavar="FILE", help="questions for both models, one a line")
    add("--against", type=Path, metavar="MODEL", help="another export, in the base model's place")
    add("--device", choices=["cpu", "cuda"], default="cpu", help="default: cpu")
    add("--system", default="", metavar="TEXT", help="the system prompt that your users have")
    add("--out", type=Path, required=True, metavar="DIR", help="where the report goes")
    add("--base", type=Path, metavar="FOLDER", help="the base model, if not where the export says")
    add(
        "--tokens",
        type=positive_count,
        default=TOKENS,
        metavar="N",
        help="the most to read of the held-out text, and of the rest (default: %(default)s)",
    )


def run(arguments: argparse.Namespace) -> int:
    clean_up_on_sigterm()
    request = Request(
        model=arguments.model,
        data=arguments.data,
        out=arguments.out,
        prompts=arguments.prompts,
        system=arguments.system,
        base=arguments.base,
        tokens=arguments.tokens,
        privacy=chosen_privacy(arguments),
        columns=tuple(arguments.column),
        against=arguments.against,
        device=arguments.device,
    )
    evaluation = evaluate(request, lambda line: print(line, file=sys.stderr))
    write_report(evaluation, arguments.out)
    for label, base, tuned, _ in headlines(evaluation):
        print(f"{label}: {base} for the {rival_of(request.against)}, {tuned} for the export.")
    print(verdict(evaluation))
    print(*warnings(evaluation), f"The report is {arguments.out / REPORT_FILE}.", sep="\n")
    return RECITES if evaluation.recites or evaluation.recited_offices else 0
