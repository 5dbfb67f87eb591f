"""The packet shaper: a network namespace for each node, and relays between their TUN devices."""

import os
import shutil
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import msgspec

from splitlap.errors import UserError
from splitlap.job import Job
from splitlap.lab.network.base import Network
from splitlap.lab.network.links import LinkSettings
from splitlap.lab.network.namespaces import create_device, create_namespace, inside
from splitlap.lab.network.relays import Relay, share_out, start_relay
from splitlap.lab.network.router import Plan, Port

# From the range that RFC 2544 keeps for tests, so that no name server's address leads here.
TIER = "198.18.0"
OFFICES = "198.19"
OPERATOR = "the operator"


class PacketNetwork(Network):
    """Only the relays hold the namespaces and devices open, so everything ends with them."""

    def __init__(
        self,
        cleanup: ExitStack,
        servers: Sequence[str],
        extra_hosts: Sequence[str],
        links: dict[str, LinkSettings],
        job: Job,
        cores: Sequence[int] | None,
    ) -> None:
        _require_support()
        hosts = [*servers, *extra_hosts, OPERATOR]
        super().__init__({name: f"{TIER}.{index}" for index, name in enumerate(hosts, 1)})
        self._cleanup, self._cores, self._seed = cleanup, cores, job.seed
        self._namespaces: dict[str, str] = {}
        self._plans: dict[Relay, Plan] = {}
        local = job.local
        tier_link = LinkSettings(local.tier_mbps, local.tier_rtt_ms, local.tier_loss_percent)
        with ExitStack() as ours:
            tier = _create_namespaces(ours, hosts)
            self._join_tier(tier, tier_link)
            for group, names in enumerate(share_out(list(links))):
                offices = {name: links[name] for name in names}
                self._join_offices(group, offices, {name: tier[name] for name in servers})
        for relay, plan in self._plans.items():
            relay.ask(msgspec.json.encode(plan).decode())
        cleanup.enter_context(inside(self._namespaces[OPERATOR]))

    def namespace(self, name: str) -> str:
        return self._namespaces[name]

    def can_save(self, name: str) -> bool:
        return name in self._namespaces

    def change_speed(self, name: str, factor: float) -> None:
        """Multiplies the rate of a node's link, each way."""
        self._fault(name, f"speed-{factor}")

    def _fault(self, name: str, action: str) -> None:
        if not self.can_save(name):
            super()._fault(name, action)
        for relay in self._plans:
            relay.ask(f"{action} {self._hosts[name]}")

    def _join_tier(self, tier: dict[str, int], link: LinkSettings) -> None:
        """Every relay writes to every host, but reads and shapes only its own share."""
        with ExitStack() as ours:
            devices = self._create_devices(ours, tier, "tier", f"{TIER}.0/24")
            for share in share_out(list(tier)):
                ports = [
                    Port(self._hosts[name], device, up=link, read_here=name in share)
                    for name, device in devices.items()
                ]
                self._start_router(ports, {name: tier[name] for name in share})

    def _join_offices(
        self, group: int, links: dict[str, LinkSettings], servers: dict[str, int]
    ) -> None:
        """Each server gets one more device, which leads to this group's relay."""
        subnet = f"{OFFICES}.{group}"
        self._hosts.update({name: f"{subnet}.{index}" for index, name in enumerate(links, 1)})
        with ExitStack() as ours:
            offices = _create_namespaces(ours, list(links))
            devices = self._create_devices(ours, offices, "uplink", f"{TIER}.0/24")
            devices |= self._create_devices(ours, servers, f"offices{group}", f"{subnet}.0/24")
            ports = [
                Port(self._hosts[name], device, up=links.get(name), down=links.get(name))
                for name, device in devices.items()
            ]
            self._start_router(ports, offices)

    def _create_devices(
        self, ours: ExitStack, namespaces: dict[str, int], device_name: str, route: str
    ) -> dict[str, int]:
        def create(name: str) -> int:
            device = create_device(namespaces[name], device_name, self._hosts[name], route)
            ours.callback(os.close, device)
            return device

        with ThreadPoolExecutor(4) as pool:
            return dict(zip(namespaces, pool.map(create, namespaces), strict=True))

    def _start_router(self, ports: list[Port], namespaces: dict[str, int]) -> None:
        descriptors = [*namespaces.values(), *(port.device for port in ports)]
        relay = self._cleanup.enter_context(
            start_relay("splitlap.lab.network.router", self._cores, descriptors)
        )
        self._plans[relay] = Plan(ports, self._seed)
        for name, descriptor in namespaces.items():
            self._namespaces[name] = f"/proc/{relay.pid}/fd/{descriptor}"


def _create_namespaces(ours: ExitStack, names: Sequence[str]) -> dict[str, int]:
    namespaces = {}
    for name in names:
        namespaces[name] = create_namespace()
        ours.callback(os.close, namespaces[name])
    return namespaces


def missing_support() -> str | None:
    """What this machine lacks for the packet shaper, if anything."""
    try:
        os.close(create_namespace())
    except OSError:
        return "Linux and root (in a container, CAP_SYS_ADMIN and CAP_NET_ADMIN)"
    if not os.access("/dev/net/tun", os.R_OK | os.W_OK):
        return "the device /dev/net/tun"
    return None if shutil.which("ip") else "the `ip` command (the iproute2 package)"


def _require_support() -> None:
    if missing := missing_support():
        raise UserError(f'the packet shaper needs {missing}. local.shaper = "stream" does not.')
