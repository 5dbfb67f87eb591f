"""`splitlap init`: checks a job, makes a cluster's root key, and stores the job in the registry."""

import argparse
import shlex
import time
from pathlib import Path
from urllib.parse import urlsplit

from splitlap.cli.common import add_job_arguments
from splitlap.cli.etcd import add_etcd_arguments, etcd_settings, member_host
from splitlap.cli.main import import_quickly
from splitlap.errors import UserError
from splitlap.job import load_job
from splitlap.learning.start import job_fingerprint
from splitlap.operator.cluster import init_cluster, make_cluster_folder, reaching_registry
from splitlap.operator.delivery import keep_start, note_given
from splitlap.operator.etcd_authority import EtcdAuthority
from splitlap.server.model_check import check_new_job
from splitlap.storage.commit import JOB_KEY
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable, open_registry

LOOK_SECONDS, NEWS_SECONDS = 0.5, 60


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_job_arguments(parser)
    parser.add_argument(
        "--out", type=Path, required=True, metavar="CLUSTER", help="the operator's new folder"
    )
    parser.add_argument(
        "--model", metavar="FOLDER", type=Path, help="the base model, if not where the job says"
    )
    add_etcd_arguments(parser, "Without etcd, all servers must run on this machine.")
    parser.add_argument(
        "--new-etcd",
        action="store_true",
        help="make the certificates for the members in --etcd, and wait until you start them",
    )


def run(arguments: argparse.Namespace) -> int:
    job = load_job(arguments.job, arguments.set)
    in_a_file = RegistrySettings(path=str(arguments.out / "registry.sqlite"))
    registry = etcd_settings(arguments) or in_a_file
    if arguments.new_etcd and (
        registry.path or registry.ca or registry.certificate or registry.key
    ):
        raise UserError("--new-etcd needs --etcd URL, and no --etcd-ca, --etcd-cert or --etcd-key.")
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
        registry = _new_etcd(arguments.out, registry)
    init_cluster(arguments.out, job, registry, model)
    folder = shlex.quote(str(arguments.out))
    print(f"Made {folder}. It holds the cluster's root key: keep it private, and back it up.")
    if not arguments.etcd:
        print("Its registry is a file there. Servers on other machines would need --etcd.")
    more = " --etcd-member HOST" * arguments.new_etcd
    print(f"Next, for each server: splitlap invite {folder} NAME --server HOST:PORT{more}")
    return 0


def _new_etcd(cluster: Path, given: RegistrySettings) -> RegistrySettings:
    """Writes each member's files, and returns the operator's way in once etcd answers."""
    authority = EtcdAuthority.create(cluster)
    store, said_at = open_registry(settings := authority.access(given)), time.monotonic()
    for host in sorted({member_host(urlsplit(url).hostname or "") for url in given.endpoints}):
        authority.member_pair(host)
        print(f"Install the files of {authority.member_folder(host)} in /etc/etcd on {host}.")
    print("Waiting for etcd to start. After Ctrl-C, the same command carries on.", flush=True)
    while True:
        try:
            store.get(JOB_KEY)
            return settings
        except RegistryUnavailable as error:
            if time.monotonic() > said_at + NEWS_SECONDS:
                said_at = time.monotonic()
                print(f"Still waiting for etcd ({error}).", flush=True)
            time.sleep(LOOK_SECONDS)
