"""The links of one machine's offices, to servers at their real addresses."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import msgspec

from benchmarks.apart.prepare import role
from splitlap.job import Job
from splitlap.lab.network import LinkSettings, Network, draw_links
from splitlap.lab.network.namespaces import THIS_THREAD, create_device, create_namespace
from splitlap.lab.network.relays import share_out, start_relay
from splitlap.lab.network.router import Plan, Port
from splitlap.lab.network.stream import StreamNetwork

OFFICES = "198.19"  # kept for tests by RFC 2544
NAT = f"""table ip splitlap {{
    chain out {{ type nat hook postrouting priority srcnat; ip saddr {OFFICES}.0.0/16 masquerade; }}
}}"""
FORWARDING = Path("/proc/sys/net/ipv4/ip_forward")


def own_links(cleanup: ExitStack, job: Job, hosts: dict[str, str], address: str) -> Network:
    links = draw_links(job, [name for name in hosts if role(name) == "client"])
    own = {name: link for name, link in links.items() if hosts[name] == address}
    servers = {name: host for name, host in hosts.items() if name not in links}
    shaper = PacketLinks if job.local.shaper == "packet" else StreamLinks
    return shaper(cleanup, servers, own, job.seed)


class StreamLinks(StreamNetwork):
    def __init__(
        self, cleanup: ExitStack, servers: dict[str, str], links: dict[str, LinkSettings], seed: int
    ) -> None:
        self._servers = servers
        super().__init__(cleanup, list(servers), (), links, seed, None)

    def host(self, name: str) -> str:
        return self._servers[name]

    def can_save(self, name: str) -> bool:
        return role(name) == "client"

    def _fault(self, name: str, action: str) -> None:
        if name in self._places:
            super()._fault(name, action)


class PacketLinks(Network):
    """Each office has a namespace, and this machine is its gateway. It needs root and `nft`."""

    def __init__(
        self, cleanup: ExitStack, servers: dict[str, str], links: dict[str, LinkSettings], seed: int
    ) -> None:
        super().__init__(servers)
        self._namespaces: dict[str, str] = {}
        if not links:
            return
        cleanup.callback(FORWARDING.write_text, FORWARDING.read_text())
        FORWARDING.write_text("1")
        subprocess.run(["nft", "-f", "-"], input=NAT, text=True, check=True)
        cleanup.callback(subprocess.run, ["nft", "delete table ip splitlap"])
        for group, names in enumerate(share_out(list(links))):
            self._join(cleanup, group, {name: links[name] for name in names}, seed)

    def namespace(self, name: str) -> str | None:
        return self._namespaces.get(name)

    def _join(
        self, cleanup: ExitStack, group: int, links: dict[str, LinkSettings], seed: int
    ) -> None:
        subnet, here = f"{OFFICES}.{group}", os.open(THIS_THREAD, os.O_RDONLY)
        gateway = create_device(here, f"offices{group}", f"{subnet}.254", f"{subnet}.0/24")
        servers = enumerate(self._hosts.values())
        ports = [Port(host, gateway, read_here=not number) for number, host in servers]
        namespaces = {name: create_namespace() for name in links}
        for number, (name, link) in enumerate(links.items(), 1):
            device = create_device(namespaces[name], "uplink", f"{subnet}.{number}", "default")
            ports.append(Port(f"{subnet}.{number}", device, link, link))
        descriptors = [*namespaces.values(), *{port.device for port in ports}]
        relay = cleanup.enter_context(start_relay("splitlap.lab.network.router", None, descriptors))
        relay.ask(msgspec.json.encode(Plan(ports, seed)).decode())
        for name, descriptor in namespaces.items():
            self._namespaces[name] = f"/proc/{relay.pid}/fd/{descriptor}"
        for descriptor in here, *descriptors:
            os.close(descriptor)
