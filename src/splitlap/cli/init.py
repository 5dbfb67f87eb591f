"""`splitlap init`: checks a job, makes a cluster's root key, and stores the job in the registry."""

import argparse
import shlex
from pathlib import Path

from splitlap.cli.common import add_job_arguments
from splitlap.cli.etcd import add_etcd_arguments, etcd_settings, new_etcd
from splitlap.cli.main import import_quickly
from splitlap.job import load_job
from splitlap.learning.start import job_fingerprint
from splitlap.operator.cluster import init_cluster, make_cluster_folder, reaching_registry
from splitlap.operator.delivery import keep_start, note_given
from splitlap.server.model_check import check_new_job
from splitlap.storage.commit import JOB_KEY
from splitlap.storage.registry import RegistrySettings, open_registry


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_job_arguments(parser)
    parser.add_argument(
        "--out", type=Path, required=True, metavar="CLUSTER", help="the operator's new folder"
    )
    parser.add_argument(
        "--model", metavar="FOLDER", type=Path, help="the base model, if not where the job says"
    )
    add_etcd_arguments(parser, "Without etcd, all servers must run on this machine.")


def run(arguments: argparse.Namespace) -> int:
    job = load_job(arguments.job, arguments.set)
    in_a_file = RegistrySettings(path=str(arguments.out / "registry.sqlite"))
    registry = etcd_settings(arguments) or in_a_file
    store = open_registry(registry)  # mistakes are found before the model is downloaded
    if arguments.etcd and not arguments.new_etcd:
        with reaching_registry():
            store.get(JOB_KEY)
    make_cluster_folder(arguments.out)
    import_quickly("splitlap.learning.model")
    job, base = check_new_job(job, arguments.model)
    keep_start(arguments.out, job)
    model = job_fingerprint(job, base)
    if arguments.model:
        note_given(arguments.out, model, base)
    if arguments.new_etcd:
        registry = new_etcd(arguments.out, registry)
    init_cluster(arguments.out, job, registry, model)
    folder = shlex.quote(str(arguments.out))
    print(f"Made {folder}. It holds the cluster's root key: keep it private, and back it up.")
    if not arguments.etcd:
        print("Its registry is a file there. Servers on other machines would need --etcd.")
    more = " --etcd-member HOST" * arguments.new_etcd
    print(f"Next, for each server: splitlap invite {folder} NAME --server HOST:PORT{more}")
    return 0
