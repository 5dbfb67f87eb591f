"""`splitlap remove`: withdraws every model that an office has taught, and trains again."""

import argparse
import time
from pathlib import Path

from splitlap.cli.common import add_cluster_argument
from splitlap.operator.cluster import writing
from splitlap.operator.control import confirm_if_in_doubt
from splitlap.operator.removal import retrain, withdraw
from splitlap.operator.removal_record import in_words
from splitlap.storage.etcd_reads import read_in_bursts
from splitlap.storage.files import write_file

RECORDS_FOLDER = "removals"  # in the cluster's


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    parser.add_argument("name", metavar="NAME", help="the office. This cannot be undone")
    parser.add_argument(
        "--no-retrain",
        action="store_true",
        help="neither stop the current job nor submit it again",
    )


@read_in_bursts()
def run(arguments: argparse.Namespace) -> int:
    cluster: Path = arguments.cluster
    findings = withdraw(cluster, arguments.name)
    confirm_if_in_doubt(cluster)  # or the record could say in vain that models are withdrawn
    try:
        if findings.needs_retraining and not arguments.no_retrain:
            retrain(cluster, findings)
            findings = withdraw(cluster, arguments.name)
    finally:  # the models are withdrawn, whatever became of that
        record = in_words(findings, time.time())
        path = cluster / RECORDS_FOLDER / f"{arguments.name}.txt"
        print(record)
        with writing(path):
            write_file(path, f"{record}\n".encode())
        print(f"\nThis record is in {path}. Run this again to bring it up to date.")
    return 0
