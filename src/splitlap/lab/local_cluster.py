"""A job's nodes on this machine: their names, registry, invites and command lines."""

import re
import socket
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from splitlap.client.enrol import CREDENTIALS_FILE
from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.job.selection import among
from splitlap.lab import forkserver
from splitlap.lab.cores import CorePlan
from splitlap.lab.etcd import LocalEtcd
from splitlap.lab.forkserver import Launch
from splitlap.lab.launcher import Launcher
from splitlap.lab.network import draw_links, open_network
from splitlap.lab.nodes import LOG, Node, Role, Supervisor
from splitlap.operator.cluster import CLUSTER_FILE, Cluster, init_cluster
from splitlap.records.documents import local_privacy
from splitlap.storage.registry import RegistrySettings, RegistryUnavailable
from splitlap.storage.rollout import use_newest_formats
from splitlap.wire.invite import check_name
from splitlap.wire.sockets import split_address

FIRST_PORT = 7443
ETCD_MEMBERS = 3
ANY_JOB = Path(__file__).with_name("any_job.toml")
LISTEN_SECONDS = 2
RESERVED_NAME = re.compile(r"(server|etcd)(-\d+)?|client|leader")


def name_nodes(job: Job, offices: dict[str, Path]) -> dict[str, Role]:
    for name in offices:
        check_name(name)
        if RESERVED_NAME.fullmatch(name):
            raise UserError(f"a run keeps the name {name!r} for itself. Rename {offices[name]}.")
    members = ETCD_MEMBERS if job.local.registry == "etcd" else 0
    roles: dict[str, Role] = {f"etcd-{index}": "etcd" for index in range(members)}
    roles |= {f"server-{index}": "server" for index in range(job.local.servers)}
    roles |= dict.fromkeys(offices, "client")
    return roles


def local_sites(servers: list[str], count: int) -> dict[str, str]:
    """Gives the first of `count` equal parts of the servers the first site, and so on."""
    if count > len(servers):
        raise UserError(f"local.sites is {count}, with {len(servers)} in local.servers. Lower it.")
    parts = {name: at * count // len(servers) for at, name in enumerate(servers)}
    return {name: f"site-{part}" if count else "" for name, part in parts.items()}


class LocalCluster:
    """Making one opens the network and the registry. Servers and clients start with `tend`."""

    def __init__(
        self,
        cleanup: ExitStack,
        job: Job,
        out: Path,
        offices: dict[str, Path],
        cores: CorePlan,
        launcher: Launcher,
        tests: dict[str, Path],
    ) -> None:
        # Each office has the link that it would have in a job of all.
        links, offices = among(job, draw_links(job, list(offices))), among(job, offices)
        self._out, self._offices, self._cores, self._tests = out, offices, cores, tests
        self._device, self._privacy = job.local.device, local_privacy(job)
        roles = name_nodes(job, offices)
        self._servers = [name for name in roles if roles[name] == "server"]
        self._sites = local_sites(self._servers, job.local.sites or 0)
        members = [name for name in roles if roles[name] == "etcd"]
        self.network = cleanup.enter_context(
            open_network(job, self._servers, links, members, cores.others)
        )
        self.supervisor = Supervisor(self._enrol, self._is_member)
        self._invited: set[str] = set()
        if members:
            registry = self._start_etcd(cleanup, members)
        else:
            registry = RegistrySettings(path=str(out / "cluster" / "registry.sqlite"))
        self._operator = _open_operator(out / "cluster", job, registry)
        for name in [*self._servers, *offices]:
            folder = out / "nodes" / name
            launch = self._launch(name, folder)
            self.supervisor.add(Node(name, roles[name], folder, launcher, launch))

    def invite_all(self) -> None:
        """Addresses differ from run to run, so each run invites every node again."""
        members = self._operator.roster.read().members
        offices = {}
        for node in self.supervisor.nodes.values():
            if node.name in members and members[node.name].state != "active":
                node.held = True
            if node.role == "server" and not node.held:
                self._invite(node)
            elif node.role == "client" and not node.held:
                offices[node.name] = self._invite_file(node.name)
        self._operator.invite_clients(offices)
        self._invited.update(offices)

    def use_model(self, folder: str) -> None:
        for node in self.supervisor.nodes.values():
            if node.role != "etcd":
                node.launch.arguments += ["--model", folder]

    def start_servers(self) -> None:
        """Ahead of the offices, since one that finds its own server shut goes to another."""
        self.supervisor.tend(time.monotonic(), "server")
        deadline = time.monotonic() + LISTEN_SECONDS
        for name in self._invited.intersection(self._servers):
            while time.monotonic() < deadline and not _listens(self._address(name)):
                time.sleep(0.01)

    def _launch(self, name: str, folder: Path) -> Launch:
        if name in self._offices:
            cores, threads = self._cores.others, self._cores.client_threads(len(self._offices))
            words = ["client", str(self._invite_file(name)), "--data", str(self._offices[name])]
            words += ["--proxy", self.network.proxy(name) or "none"]
            words += ["--policy", str(ANY_JOB)]
            if self._privacy.keep_names:
                words.append("--keep-names")
            words += ["--detector", str(self._privacy.detector)] if self._privacy.detector else []
            words += ["--test-data", str(self._tests.get(name))] if name in self._tests else []
        else:
            cores = self._cores.servers[self._servers.index(name)]
            threads = len(cores)
            words = ["server", str(self._invite_file(name)), "--listen", self._address(name)]
            words += ["--device", self._device]
        words += ["--dir", str(folder), "--cores", str(threads)]
        return Launch(
            "splitlap.cli.main:main",
            words,
            str(folder / LOG),
            cores,
            self.network.namespace(name),
            {"RAYON_NUM_THREADS": str(threads)},  # the tokenizer's pool
            shielded=True,
        )

    def _start_etcd(self, cleanup: ExitStack, members: list[str]) -> RegistrySettings:
        etcd = LocalEtcd(self._out / "etcd", [self.network.host(name) for name in members])
        launcher = cleanup.enter_context(Launcher())  # the other one is busy importing
        entry = f"{forkserver.__name__}:{forkserver.execute.__name__}"
        for index, name in enumerate(members):
            folder = etcd.folder / name
            namespace = self.network.namespace(name)
            launch = Launch(
                entry, etcd.command(index), str(folder / LOG), self._cores.others, namespace
            )
            self.supervisor.add(Node(name, "etcd", folder, launcher, launch))
        self.supervisor.tend(time.monotonic())
        etcd.wait_until_ready()
        return etcd.settings

    def _address(self, server: str) -> str:
        return f"{self.network.host(server)}:{FIRST_PORT + self._servers.index(server)}"

    def _invite_file(self, name: str) -> Path:
        return self._out / "cluster" / "invites" / name

    def _invite(self, node: Node) -> None:
        invite = self._invite_file(node.name)
        if node.role == "server":
            address, site = self._address(node.name), self._sites[node.name]
            self._operator.invite_server(node.name, address, invite, site=site)
        else:
            self._operator.invite_client(node.name, invite)
        self._invited.add(node.name)

    def _enrol(self, node: Node) -> bool:
        emptied = node.started_at and not (node.folder / CREDENTIALS_FILE).exists()
        lost_invite = node.role == "client" and (emptied or node.refused)
        late = node.role != "etcd" and node.name not in self._invited
        if (lost_invite or late) and self._is_member(node):
            try:
                self._invite(node)
            except UserError as error:
                if isinstance(error.__cause__, RegistryUnavailable):
                    return False
                raise
        return True

    def _is_member(self, node: Node) -> bool:
        """False only for a node that is known to be revoked, or to have left."""
        try:
            member = self._operator.roster.read().members.get(node.name)
        except RegistryUnavailable:
            return True
        return member is None or member.state == "active"


def _listens(address: str) -> bool:
    with suppress(OSError), socket.create_connection(split_address(address), LISTEN_SECONDS):
        return True
    return False


def _open_operator(folder: Path, job: Job, registry: RegistrySettings) -> Cluster:
    if not (folder / CLUSTER_FILE).exists():
        return init_cluster(folder, job, registry)
    if registry.endpoints:  # this run's etcd has new addresses and a new certificate
        Cluster.open(folder, registry).keep_settings()
    cluster = Cluster.open(folder)
    use_newest_formats(cluster.shared)
    return cluster
