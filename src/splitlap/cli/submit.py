"""`splitlap submit`: checks a job, and starts it on a cluster whose last job has ended."""

import argparse
from pathlib import Path

from splitlap.cli.common import add_cluster_argument, add_job_arguments
from splitlap.cli.main import import_quickly
from splitlap.job import load_job
from splitlap.operator import control
from splitlap.server.model_check import check_new_job
from splitlap.storage.etcd_reads import read_in_bursts


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    add_job_arguments(parser)
    parser.add_argument(
        "--model", metavar="FOLDER", type=Path, help="the base model, if not where the job says"
    )


@read_in_bursts()
def run(arguments: argparse.Namespace) -> int:
    job = load_job(arguments.job, arguments.set)
    control.require_ended(arguments.cluster)  # before the model is downloaded
    import_quickly("splitlap.learning.model")
    job, base = check_new_job(job, arguments.model)
    number = control.submit(arguments.cluster, job, base, bool(arguments.model))
    control.confirm_if_in_doubt(arguments.cluster)
    print(
        f"Job {number} is now the current one. The servers go on to it, and so do offices that "
        "run with --stay. Other offices join it when they are next started."
    )
    if job.train.epochs > 1 and not job.train.scored_batches:
        print(
            "With `train.held_out_batches = 0`, nothing shows if several epochs learn the text by "
            "heart. Use `evaluate` on new files before you use the model."
        )
    return 0
