"""The stream shaper: client links as proxies on loopback. It needs no root."""

from collections.abc import Sequence
from contextlib import ExitStack

import msgspec

from splitlap.lab.network import proxy
from splitlap.lab.network.base import Network, loopback_hosts
from splitlap.lab.network.links import LinkSettings
from splitlap.lab.network.relays import Relay, share_out, start_relay


class StreamNetwork(Network):
    def __init__(
        self,
        cleanup: ExitStack,
        servers: Sequence[str],
        extra_hosts: Sequence[str],
        links: dict[str, LinkSettings],
        seed: int,
        cores: Sequence[int] | None,
    ) -> None:
        super().__init__(loopback_hosts([*servers, *extra_hosts]))
        self._ports: dict[str, str] = {}
        self._places: dict[str, tuple[Relay, int]] = {}
        shares = share_out(list(links))
        relays = [
            cleanup.enter_context(start_relay("splitlap.lab.network.proxy", cores)) for _ in shares
        ]
        hosts = [self.host(server) for server in servers]
        for relay, names in zip(relays, shares, strict=True):
            plan = proxy.Plan({name: links[name] for name in names}, hosts, seed)
            ports = relay.ask(msgspec.json.encode(plan).decode()).split()
            self._ports.update(zip(names, ports, strict=True))
            self._places.update({name: (relay, index) for index, name in enumerate(names)})

    def proxy(self, client: str) -> str:
        return f"http://127.0.0.1:{self._ports[client]}"

    def can_save(self, name: str) -> bool:
        return name in self._places

    def _fault(self, name: str, action: str) -> None:
        if not self.can_save(name):
            super()._fault(name, action)
        relay, index = self._places[name]
        relay.ask(f"{action} {index}")
