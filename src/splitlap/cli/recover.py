"""`splitlap recover`: rebuilds a lost or outdated registry from servers' folders."""

import argparse
from pathlib import Path

from splitlap.cli.common import add_cluster_argument
from splitlap.cli.etcd import add_etcd_arguments, etcd_settings, new_etcd
from splitlap.job import job_number
from splitlap.operator.cluster import Cluster, reaching_registry
from splitlap.operator.opening import cluster_folder
from splitlap.operator.recovery import recover
from splitlap.protocol.lifecycle.state import Commit
from splitlap.storage.commit import read_job
from splitlap.storage.jobs import JobRegistry
from splitlap.storage.ownership import awaited_notice
from splitlap.storage.registry import Registry


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_cluster_argument(parser)
    parser.add_argument(
        "--from",
        dest="folders",
        type=Path,
        nargs="+",
        action="extend",
        required=True,
        metavar="FOLDER",
        help="servers' folders, copies of them, or backups",
    )
    parser.add_argument(
        "--checkpoint", metavar="N", type=int, help="go back to this one (default: the newest)"
    )
    add_etcd_arguments(parser, "Only to move the cluster to another etcd. Stop the servers first.")


def _is_held(shared: Registry, commit: Commit) -> bool:
    return commit.awaits_approval(read_job(JobRegistry(shared, commit.job)))


def run(arguments: argparse.Namespace) -> int:
    moved_to = etcd_settings(arguments)
    cluster = Cluster.open(folder := cluster_folder(arguments.cluster), moved_to)
    if moved_to and arguments.new_etcd:
        cluster = Cluster.open(folder, new_etcd(folder, moved_to))
    commit = recover(cluster, arguments.folders, arguments.checkpoint)
    if moved_to:
        cluster.keep_settings()
    with reaching_registry():
        roster = cluster.roster.read()
        *earlier, _ = commits = cluster.commits()
        held = [each.job for each in commits if _is_held(cluster.shared, each)]
    number = commit.start.number if commit.start else 0
    print(
        f"The registry is at checkpoint {number}, with {len(roster.servers)} servers and "
        f"{len(roster.clients)} offices. Whoever was revoked stays out."
    )
    for each in earlier:
        if arguments.checkpoint is not None and each.recovered_at == commit.recovered_at:
            print(f"Job {job_number(each.job)} now ends at checkpoint {each.gone_back_to[-1]}.")
    if notice := awaited_notice(commits):
        print(notice)
    for name in held:
        print(f"Job {job_number(name)}'s model is held until `splitlap approve`.")
    if moved_to or not roster.servers:
        print("Invite each server again, and start it with the folder that it had.")
    if commit.final is not None:
        print(f"The job had ended ({commit.final.ending}). `splitlap resume` goes on with it.")
    elif commit.orders.is_stopping:
        print("The job has been asked to stop. `splitlap resume` goes on with it.")
    else:
        print("Training goes on once a server that has this checkpoint is up.")
    return 0
